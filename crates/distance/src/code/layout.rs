//! The positions of the components in a code.
//!
//! A *plane* is one bit field of each of a line's 64 bytes. A component of value `u` stands for
//! `(u − max_level / 2) × step`. The 4-bit components are the code's *head* and the 2-bit components its
//! *tail*; each of the two parts has its own step. The last bytes of the first line hold the factors.
//!
//! ```text
//! bits       7 6 5 4    3 2       1 0       factors
//! Uniform    plane 1    plane 0             4 bytes
//! Mixed      plane 2    plane 1   plane 0   8 bytes
//! ```

use super::CodeLine;
use super::factors::is_mixed;
use crate::kernels::PLANE_LENGTH;

/// Indexes of the parts of a code.
pub(crate) const HEAD: usize = 0;
pub(crate) const TAIL: usize = 1;
/// The largest value of a component, by part.
pub(crate) const MAX_LEVELS: [u8; 2] = [15, 3];

/// The discriminant is the number of planes in a line.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum CodeLayout {
    #[default]
    Uniform = 2,
    Mixed = 3,
}

/// The values of a generic parameter `P`, the number of planes in a line.
pub(crate) const UNIFORM: usize = CodeLayout::Uniform as usize;
pub(crate) const MIXED: usize = CodeLayout::Mixed as usize;

#[derive(Clone, Copy)]
pub(crate) struct Plane {
    pub part: usize,
    /// The position of the component in its byte.
    pub shift: u32,
}

impl Plane {
    #[inline(always)]
    pub fn extract_level(self, byte: u8) -> u8 {
        byte >> self.shift & MAX_LEVELS[self.part]
    }

    /// Kernels leave a component at its position within its half of the byte, which multiplies it by this.
    #[inline(always)]
    pub fn get_kernel_scale(self) -> i32 {
        1 << (self.shift % 4)
    }
}

impl CodeLayout {
    #[inline(always)]
    pub(crate) const fn from_plane_count(plane_count: usize) -> Self {
        match plane_count {
            UNIFORM => Self::Uniform,
            _ => Self::Mixed,
        }
    }

    #[inline(always)]
    pub(crate) fn get_plane_count(self) -> usize {
        self as usize
    }

    /// Describes plane `index` of a code, whose planes are numbered line by line.
    #[inline(always)]
    pub(crate) fn get_plane(self, index: usize) -> Plane {
        let (part, shift) = match (self, index % self.get_plane_count()) {
            (Self::Uniform, 0) => (HEAD, 0),
            (Self::Mixed, 0) => (TAIL, 0),
            (Self::Mixed, 1) => (TAIL, 2),
            _ => (HEAD, 4),
        };
        Plane { part, shift }
    }

    /// Returns the offset of the factors in the first line. The values and weights of the components
    /// from there on are zero.
    #[inline(always)]
    pub(crate) const fn get_factor_offset(self) -> usize {
        match self {
            Self::Uniform => PLANE_LENGTH - size_of::<u32>(),
            Self::Mixed => PLANE_LENGTH - size_of::<u64>(),
        }
    }

    /// Returns the number of components in plane `index` of a code.
    #[inline(always)]
    pub(crate) fn get_plane_length(self, index: usize) -> usize {
        match index < self.get_plane_count() {
            true => self.get_factor_offset(),
            false => PLANE_LENGTH,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct CodeShape {
    pub layout: CodeLayout,
    pub line_count: usize,
}

impl CodeShape {
    #[inline(always)]
    pub(crate) fn from_code(code: &[CodeLine]) -> Self {
        let layout = match is_mixed(code[0].load_factors()) {
            true => CodeLayout::Mixed,
            false => CodeLayout::Uniform,
        };
        Self {
            layout,
            line_count: code.len(),
        }
    }

    /// Returns an equal shape whose layout is a constant for the compiler.
    #[inline(always)]
    pub(crate) fn fix_layout<const P: usize>(self) -> Self {
        Self {
            layout: CodeLayout::from_plane_count(P),
            ..self
        }
    }

    #[inline(always)]
    pub(crate) fn count_planes(self) -> usize {
        self.line_count * self.layout.get_plane_count()
    }

    /// Returns the numbers of components in the head and in the tail.
    #[inline(always)]
    pub fn count_components(self) -> [usize; 2] {
        let byte_count = (self.line_count - 1) * PLANE_LENGTH + self.layout.get_factor_offset();
        match self.layout {
            CodeLayout::Uniform => [2 * byte_count, 0],
            CodeLayout::Mixed => [byte_count, 2 * byte_count],
        }
    }
}
