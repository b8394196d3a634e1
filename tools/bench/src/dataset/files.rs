//! Matrix files: .fbin and .ibin (u32 row count, u32 column count, 4-byte elements, all
//! little-endian), and two-dimensional floating-point NumPy .npy arrays.

use anyhow::{Context, Result, bail, ensure};
use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use std::io::{BufReader, Seek};
use std::path::Path;

const BIN_HEADER_BYTES: u64 = 8;
const NPY_MAGIC: &[u8] = b"\x93NUMPY";

/// Extensions of other element types or layouts. No header tells them from .fbin and .ibin.
const FOREIGN_EXTENSIONS: [&str; 9] = [
    "u8bin", "i8bin", "f16bin", "hbin", "ivecs", "fvecs", "bvecs", "hdf5", "npz",
];
/// The number of leading elements that reveal the type of a file with a misleading name.
const SAMPLE_ELEMENT_COUNT: usize = 4096;
/// The bits of 2^-63. Vector elements are seldom smaller, and row indexes seldom larger.
const MIN_FLOAT_BITS: u32 = 1 << 29;

pub struct MatrixFile {
    file: File,
    pub row_count: u32,
    pub column_count: usize,
    data_offset: u64,
    pub element_bytes: usize,
    is_big_endian: bool,
    /// The file has one column after another.
    is_fortran_order: bool,
}

impl MatrixFile {
    /// Opens vectors: a .npy file, recognized by its magic bytes, or else a .fbin file.
    pub fn open(path: &Path) -> Result<Self> {
        let matrix = Self::open_matrix(path, "ibin").and_then(|matrix| {
            let is_integer = |bits| bits < MIN_FLOAT_BITS;
            ensure!(
                matrix.is_npy() || !matrix.matches_sample(is_integer)?,
                "the elements are integers: expected float32"
            );
            Ok(matrix)
        });
        matrix.with_context(|| format!("{} is not a valid .fbin or .npy matrix", path.display()))
    }

    /// Opens the row indexes of an .ibin file.
    pub fn open_integers(path: &Path) -> Result<Self> {
        let matrix = Self::open_matrix(path, "fbin").and_then(|matrix| {
            ensure!(
                !matrix.is_npy() && !matrix.matches_sample(|bits| bits >= MIN_FLOAT_BITS)?,
                "the elements are floating-point numbers: expected uint32"
            );
            Ok(matrix)
        });
        matrix.with_context(|| format!("{} is not a valid .ibin matrix", path.display()))
    }

    fn is_npy(&self) -> bool {
        self.data_offset != BIN_HEADER_BYTES
    }

    /// Returns whether the leading elements other than 0 and -1 exist and all satisfy `is_match`.
    fn matches_sample(&self, is_match: impl Fn(u32) -> bool) -> Result<bool> {
        let element_count = self.row_count as usize * self.column_count;
        let mut sample = Vec::new();
        for start in (0..element_count).step_by(SAMPLE_ELEMENT_COUNT) {
            let mut block = vec![0u32; SAMPLE_ELEMENT_COUNT.min(element_count - start)];
            let offset = self.data_offset + (start * size_of::<u32>()) as u64;
            (self.file).read_exact_at(bytemuck::cast_slice_mut(&mut block), offset)?;
            sample.extend((block.into_iter()).filter(|&bits| bits != 0 && bits != u32::MAX));
            if sample.len() >= SAMPLE_ELEMENT_COUNT {
                break;
            }
        }
        Ok(!sample.is_empty() && sample.into_iter().all(is_match))
    }

    fn open_matrix(path: &Path, refused_extension: &str) -> Result<Self> {
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        ensure!(
            extension != refused_extension
                && FOREIGN_EXTENSIONS.iter().all(|&name| extension != name),
            "the extension .{} denotes another element type or layout",
            extension.display()
        );
        let file = File::open(path)?;
        let file_bytes = file.metadata()?.len();
        Self::parse_header(file).and_then(|matrix| {
            let (row_count, column_count) = (matrix.row_count, matrix.column_count);
            ensure!(column_count > 0, "column count is 0");
            let expected_bytes = u128::from(matrix.data_offset)
                + u128::from(row_count) * column_count as u128 * matrix.element_bytes as u128;
            ensure!(
                u128::from(file_bytes) == expected_bytes,
                "the header declares {row_count} rows of {column_count} columns: expected \
                 {expected_bytes} bytes, found {file_bytes}"
            );
            Ok(matrix)
        })
    }

    fn parse_header(file: File) -> Result<Self> {
        let mut header = [0u32; 2];
        file.read_exact_at(bytemuck::cast_slice_mut(&mut header), 0)
            .context("expected a header of at least 8 bytes")?;
        if bytemuck::cast_slice(&header).starts_with(NPY_MAGIC) {
            return Self::parse_npy_header(file);
        }
        Ok(Self {
            file,
            row_count: header[0],
            column_count: header[1] as usize,
            data_offset: BIN_HEADER_BYTES,
            element_bytes: 4,
            is_big_endian: false,
            is_fortran_order: false,
        })
    }

    fn parse_npy_header(file: File) -> Result<Self> {
        let mut reader = BufReader::new(file.file());
        let header = npyz::NpyHeader::from_reader(&mut reader)?;
        let data_offset = reader.stream_position()?;
        let &[row_count, column_count] = header.shape() else {
            bail!("shape is {:?}: expected (rows, dimension)", header.shape());
        };
        let (element_bytes, is_big_endian) = match header.dtype() {
            npyz::DType::Plain(element)
                if element.type_char() == npyz::TypeChar::Float && element.size_field() <= 8 =>
            {
                let is_big_endian = element.endianness() == npyz::Endianness::Big;
                (element.size_field() as usize, is_big_endian)
            }
            other => bail!(
                "dtype is {}: expected float16, float32 or float64",
                other.descr()
            ),
        };
        Ok(Self {
            file,
            row_count: u32::try_from(row_count).context("row count exceeds 2^32 - 1")?,
            column_count: column_count as usize,
            data_offset,
            element_bytes,
            is_big_endian,
            is_fortran_order: header.order() == npyz::Order::Fortran,
        })
    }

    /// Appends `row_count` rows from `first_row` on to `output`, converted to `f32`.
    pub fn append_rows(
        &self,
        first_row: u32,
        row_count: usize,
        output: &mut Vec<f32>,
    ) -> Result<()> {
        self.append_converted_rows(first_row, row_count, output, |element| element as f32)
    }

    /// Like `append_rows`, for any element type.
    pub fn append_converted_rows<Element>(
        &self,
        first_row: u32,
        row_count: usize,
        output: &mut Vec<Element>,
        convert: impl Fn(f64) -> Element,
    ) -> Result<()> {
        let mut bytes = self.read_row_bytes(first_row, row_count)?;
        if self.is_big_endian {
            bytes
                .chunks_mut(self.element_bytes)
                .for_each(<[u8]>::reverse);
        }
        match self.element_bytes {
            2 => output.extend(
                bytes
                    .as_chunks()
                    .0
                    .iter()
                    .map(|b| convert(half::f16::from_le_bytes(*b).into())),
            ),
            4 => output.extend(
                bytes
                    .as_chunks()
                    .0
                    .iter()
                    .map(|b| convert(f32::from_le_bytes(*b).into())),
            ),
            _ => output.extend(
                bytes
                    .as_chunks()
                    .0
                    .iter()
                    .map(|b| convert(f64::from_le_bytes(*b))),
            ),
        }
        Ok(())
    }

    /// Returns the elements of one row after another.
    fn read_row_bytes(&self, first_row: u32, row_count: usize) -> Result<Vec<u8>> {
        let (element_bytes, first_row) = (self.element_bytes, u64::from(first_row));
        let row_bytes = self.column_count * element_bytes;
        let mut bytes = vec![0; row_count * row_bytes];
        let read_elements = |output: &mut [u8], first_index: u64| {
            (self.file).read_exact_at(
                output,
                self.data_offset + first_index * element_bytes as u64,
            )
        };
        if !self.is_fortran_order {
            read_elements(&mut bytes, first_row * self.column_count as u64)?;
            return Ok(bytes);
        }
        let mut column = vec![0; row_count * element_bytes];
        for column_index in 0..self.column_count {
            read_elements(
                &mut column,
                column_index as u64 * u64::from(self.row_count) + first_row,
            )?;
            for (row, element) in bytes
                .chunks_mut(row_bytes)
                .zip(column.chunks(element_bytes))
            {
                row[column_index * element_bytes..][..element_bytes].copy_from_slice(element);
            }
        }
        Ok(bytes)
    }

    /// Reads all rows of an .ibin file.
    pub fn read_integers(&self) -> Result<Vec<u32>> {
        let mut integers = vec![0u32; self.row_count as usize * self.column_count];
        self.file
            .read_exact_at(bytemuck::cast_slice_mut(&mut integers), self.data_offset)?;
        Ok(integers)
    }
}

/// Writes a .fbin or .ibin file, from any number of threads and in any row order.
pub struct MatrixWriter {
    file: File,
    column_count: usize,
}

impl MatrixWriter {
    pub fn create(path: &Path, row_count: u32, column_count: usize) -> Result<Self> {
        let file = File::create(path)?;
        file.write_all_at(bytemuck::cast_slice(&[row_count, column_count as u32]), 0)?;
        Ok(Self { file, column_count })
    }

    pub fn write_rows<T: bytemuck::Pod>(&self, first_row: u32, elements: &[T]) -> Result<()> {
        let row_bytes = (self.column_count * size_of::<T>()) as u64;
        let offset = BIN_HEADER_BYTES + u64::from(first_row) * row_bytes;
        Ok(self
            .file
            .write_all_at(bytemuck::cast_slice(elements), offset)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_all_rows(content: &[u8]) -> Result<Vec<f32>> {
        let file = tempfile::NamedTempFile::new()?;
        fs_err::write(file.path(), content)?;
        let matrix = MatrixFile::open(file.path())?;
        let mut rows = Vec::new();
        matrix.append_rows(0, matrix.row_count as usize, &mut rows)?;
        Ok(rows)
    }

    fn create_npy(descr: &str, fortran_order: &str, shape: &str, data: &[u8]) -> Vec<u8> {
        let header =
            format!("{{'descr': '{descr}', 'fortran_order': {fortran_order}, 'shape': {shape}}}\n");
        let header_length = (header.len() as u16).to_le_bytes();
        [NPY_MAGIC, &[1, 0], &header_length, header.as_bytes(), data].concat()
    }

    #[test]
    fn read_back_rows_written_out_of_order() -> Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        let writer = MatrixWriter::create(file.path(), 2, 2)?;
        writer.write_rows(1, &[3.0f32, 4.0])?;
        writer.write_rows(0, &[1.0f32, 2.0])?;
        assert_eq!(
            read_all_rows(&fs_err::read(file.path())?)?,
            [1.0, 2.0, 3.0, 4.0]
        );
        Ok(())
    }

    #[test]
    fn refuse_files_of_another_element_type() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let (integers, floats) = ([7, 0], [1.5f32, 0.0].map(f32::to_bits));
        for (name, elements, expected_results) in [
            ("a.fbin", floats, (true, false)),
            ("a.bin", floats, (true, false)),
            ("b.bin", integers, (false, true)),
            ("c.bin", [19_999_999, 7], (false, true)),
            ("a.ibin", integers, (false, true)),
            ("b.fbin", integers, (false, false)),
            ("b.IBIN", floats, (false, false)),
            ("a.u8bin", floats, (false, false)),
            ("a.ivecs", integers, (false, false)),
        ] {
            let path = directory.path().join(name);
            MatrixWriter::create(&path, 1, 2)?.write_rows(0, &elements)?;
            let results = (
                MatrixFile::open(&path).is_ok(),
                MatrixFile::open_integers(&path).is_ok(),
            );
            assert_eq!(results, expected_results, "{name}");
        }
        Ok(())
    }

    #[test]
    fn refuse_integers_that_follow_rows_of_zeros() -> Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        let writer = MatrixWriter::create(file.path(), 10_001, 2)?;
        writer.write_rows(10_000, &[7u32, 9])?;
        assert!(MatrixFile::open(file.path()).is_err());
        writer.write_rows(10_000, &[7.0f32, 9.0])?;
        assert!(MatrixFile::open(file.path()).is_ok());
        Ok(())
    }

    #[test]
    fn convert_every_npy_float_type() -> Result<()> {
        let encodings: [(&str, &[u8]); 4] = [
            ("<f2", &half::f16::from_f32(1.5).to_le_bytes()),
            ("<f4", &1.5f32.to_le_bytes()),
            (">f4", &1.5f32.to_be_bytes()),
            ("<f8", &1.5f64.to_le_bytes()),
        ];
        for (descr, data) in encodings {
            assert_eq!(
                read_all_rows(&create_npy(descr, "False", "(1, 1)", data))?,
                [1.5]
            );
        }
        Ok(())
    }

    #[test]
    fn read_the_rows_of_a_matrix_in_fortran_order() -> Result<()> {
        let columns = bytemuck::cast_slice(&[1f32, 3.0, 5.0, 2.0, 4.0, 6.0]);
        let rows = read_all_rows(&create_npy("<f4", "True", "(3, 2)", columns))?;
        assert_eq!(rows, [1.0, 2.0, 3.0, 4.0, 5.0, 6.0]);
        Ok(())
    }

    #[test]
    fn name_the_cause_of_each_invalid_file() {
        let cases = [
            (vec![1, 0, 0], "at least 8 bytes"),
            (
                vec![2, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0],
                "expected 16 bytes, found 12",
            ),
            (vec![0; 8], "column count is 0"),
            (
                create_npy("<i4", "False", "(1, 1)", &[0; 4]),
                "dtype is '<i4'",
            ),
            (create_npy("<f4", "False", "(1,)", &[0; 4]), "shape is [1]"),
        ];
        for (content, expected_text) in cases {
            let message = format!("{:#}", read_all_rows(&content).unwrap_err());
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
