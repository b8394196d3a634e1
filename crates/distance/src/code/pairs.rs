//! Estimates the distances among some codes, as a pruning needs them.
//!
//! The 32-bit words of 16 codes are interleaved in a *block*, so each SIMD lane accumulates the dot
//! product of one code and no horizontal sum is needed.
//!
//! A *row* holds the distances from one code to the later ones. Several rows are computed together, so
//! that they share the unpacking of each block. The estimates equal those of `estimate_distances`.

use super::layout::{CodeLayout, MIXED, UNIFORM};
use super::{CodeLine, CodeQuery};
use crate::Measure;
use crate::kernels::{BLOCK_CODE_COUNT, BlockLine, KernelTask, Kernels, TILE_ROW_COUNT, run_task};
use bytemuck::Zeroable;

/// The estimates of some rows for one block.
type Tile = [[f32; BLOCK_CODE_COUNT]; TILE_ROW_COUNT];

/// It is reusable without allocation.
#[derive(Default)]
pub struct CodeMatrix {
    line_count: usize,
    /// Concatenated, and padded to whole blocks with arbitrary codes.
    codes: Vec<CodeLine>,
    /// `line_count` lines for each block.
    block_lines: Vec<BlockLine>,
    queries: [CodeQuery; TILE_ROW_COUNT],
    /// Only the first `tile_count` are valid.
    tiles: Vec<Tile>,
    tile_count: usize,
    /// By code, if its row is computed: the tile of its own block, and the row in that tile.
    row_locations: Vec<Option<(u32, u8)>>,
}

impl CodeMatrix {
    /// Replaces the contents by `code_count` codes, which have `line_count` lines each.
    #[inline]
    pub fn load_codes<'a>(
        &mut self,
        line_count: usize,
        code_count: usize,
        get_code: impl Fn(usize) -> &'a [CodeLine],
    ) {
        (self.line_count, self.tile_count) = (line_count, 0);
        self.row_locations.clear();
        self.row_locations.resize(code_count, None);
        let block_line_count = self.count_blocks() * line_count;
        if self.block_lines.len() < block_line_count {
            (self.block_lines).resize(block_line_count, BlockLine::zeroed());
            (self.codes).resize_with(block_line_count * BLOCK_CODE_COUNT, CodeLine::default);
        }
        run_task(LoadTask(self, get_code));
    }

    #[inline(always)]
    fn count_blocks(&self) -> usize {
        self.row_locations.len().div_ceil(BLOCK_CODE_COUNT)
    }

    #[inline(always)]
    pub fn has_row(&self, index: usize) -> bool {
        self.row_locations[index].is_some()
    }

    /// Computes the rows of `indexes`, which may repeat, under any measure but the inner product.
    pub fn compute_rows(&mut self, indexes: [usize; TILE_ROW_COUNT], measure: Measure) {
        let first_block = indexes.into_iter().fold(usize::MAX, usize::min) / BLOCK_CODE_COUNT;
        for ((query, index), row) in self.queries.iter_mut().zip(indexes).zip(0..) {
            query.set_code(
                &self.codes[index * self.line_count..][..self.line_count],
                measure,
            );
            let tile_index = self.tile_count + index / BLOCK_CODE_COUNT - first_block;
            self.row_locations[index] = Some((tile_index as u32, row));
        }
        let tile_count = self.tile_count + self.count_blocks() - first_block;
        if self.tiles.len() < tile_count {
            self.tiles.resize(tile_count, Tile::zeroed());
        }
        run_task(RowTask(self, first_block));
        self.tile_count = tile_count;
    }

    /// Lists the computed row of code `index`, from its own block on. Lane `i` of block `b` is code
    /// `b × BLOCK_CODE_COUNT + i`; lanes beyond the last code hold arbitrary values.
    #[inline(always)]
    pub fn list_blocks(&self, index: usize) -> impl Iterator<Item = &[f32; BLOCK_CODE_COUNT]> {
        let (tile_index, row) = self.row_locations[index].expect("the row must be computed");
        let tiles =
            &self.tiles[tile_index as usize..][..self.count_blocks() - index / BLOCK_CODE_COUNT];
        tiles
            .iter()
            .map(move |tile| &tile[usize::from(row) % TILE_ROW_COUNT])
    }
}

struct LoadTask<'m, GetCode>(&'m mut CodeMatrix, GetCode);

impl<'a, GetCode: Fn(usize) -> &'a [CodeLine]> KernelTask for LoadTask<'_, GetCode> {
    type Output = ();

    #[inline(always)]
    fn run(self, kernels: impl Kernels) {
        let Self(matrix, get_code) = self;
        let (line_count, block_count) = (matrix.line_count, matrix.count_blocks());
        for index in 0..matrix.row_locations.len() {
            for (copy, line) in matrix.codes[index * line_count..]
                .iter_mut()
                .zip(get_code(index))
            {
                copy.set_bytes(kernels.load_code_line(line));
            }
        }
        let blocks = (matrix.block_lines.chunks_exact_mut(line_count))
            .zip(matrix.codes.chunks_exact(BLOCK_CODE_COUNT * line_count));
        for (block_lines, codes) in blocks.take(block_count) {
            for (line_index, block_line) in block_lines.iter_mut().enumerate() {
                kernels.interleave_lines(
                    #[inline(always)]
                    |lane| &codes[lane * line_count + line_index],
                    block_line,
                );
            }
        }
    }
}

/// Computes the tiles from a block on.
struct RowTask<'m>(&'m mut CodeMatrix, usize);

impl KernelTask for RowTask<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, kernels: impl Kernels) {
        match self.0.queries[0].shape.layout {
            CodeLayout::Uniform => self.compute_tiles::<UNIFORM>(kernels),
            CodeLayout::Mixed => self.compute_tiles::<MIXED>(kernels),
        }
    }
}

impl RowTask<'_> {
    #[inline(always)]
    fn compute_tiles<const P: usize>(self, kernels: impl Kernels) {
        let Self(matrix, first_block) = self;
        let (line_count, block_count) = (matrix.line_count, matrix.count_blocks());
        let mut queries = [&matrix.queries[0]; TILE_ROW_COUNT];
        let mut weights = [&[][..]; TILE_ROW_COUNT];
        for row in 0..TILE_ROW_COUNT {
            // The code of a free slot can seem to have another layout. Its row is then arbitrary.
            if matrix.queries[row].shape == queries[0].shape {
                queries[row] = &matrix.queries[row];
            }
            weights[row] = queries[row].weights.as_chunks::<P>().0;
        }
        let blocks = matrix.block_lines[first_block * line_count..block_count * line_count]
            .chunks_exact(line_count);
        for (tile, lines) in matrix.tiles[matrix.tile_count..].iter_mut().zip(blocks) {
            let dots = kernels.compute_tile_dots::<P>(weights, lines);
            let [.., low_words, high_words] = lines[0].0;
            for row in 0..TILE_ROW_COUNT {
                tile[row] = queries[row].convert_dots::<P>(
                    dots[row],
                    #[inline(always)]
                    |lane| {
                        [
                            u32::from_le_bytes(low_words[lane]),
                            u32::from_le_bytes(high_words[lane]),
                        ]
                    },
                );
            }
        }
    }
}
