//! The documents and queries of a benchmark. Every value is a function of a row index, so a
//! history names vectors by row and the checker recomputes them.

mod catalog;
pub mod files;
pub mod filter;
pub mod marketplace;
mod matrix;
mod taxonomy;
mod text;
pub mod truth;
mod words;

pub use catalog::{NUMERIC_LIMIT, find_category};

use anyhow::{Result, ensure};
use catalog::{Catalog, Stream, add_noise, draw_numeric, hash_row};
use files::MatrixFile;
use filter::{Filter, FilterKind};
use marketplace::QueryClass;
use matrix::{compute_dot_product, sum_terms};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use taxonomy::TaxonomyTree;
use text::Text;
use words::{TITLE_WORD_COUNT, compute_zipf_rank, create_prose, draw_words, format_title};

/// Length of the noise that turns a file's row into a new vector, relative to the row's length.
const FILE_NOISE_NORM: f32 = 0.2;
const BRAND_COUNT: u32 = 10_000;
/// Marketplace documents of at least this dimension have `MARKETPLACE_PAYLOAD_BYTES`.
const MIN_PAYLOAD_DIMENSION: u32 = 768;
const MARKETPLACE_PAYLOAD_BYTES: u32 = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Workload {
    /// The other flags define the documents and the searches
    #[default]
    Basic,
    /// Text with fields and payload; K is 10 or 100, 70% of the searches have a filter, and each returns two fields
    Marketplace,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Distribution {
    /// Low-rank vectors; queries are like documents and equally frequent
    #[default]
    Catalog,
    /// Like sentence embeddings; queries are unlike documents and have Zipf frequencies
    Text,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Metric {
    #[default]
    L2,
    Ip,
    Cosine,
}

impl Metric {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::L2 => "L2",
            Self::Ip => "IP",
            Self::Cosine => "COSINE",
        }
    }

    /// Returns the score that `FT.SEARCH` must report.
    pub fn compute_distance(self, query: &[f32], vector: &[f32]) -> f32 {
        match self {
            Self::L2 => sum_terms(query, vector, |a, b| (a - b) * (a - b)),
            Self::Ip => 1.0 - compute_dot_product(query, vector),
            Self::Cosine => {
                let norms = compute_dot_product(query, query) * compute_dot_product(vector, vector);
                1.0 - compute_dot_product(query, vector) / norms.sqrt()
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Compression {
    Sq4,
    Sq8,
}

impl Compression {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Sq4 => "SQ4",
            Self::Sq8 => "SQ8",
        }
    }

    /// Returns the documented bound on the standard deviation of a score's error. It takes the mean of
    /// all vectors as 0, which only raises the bound for most vectors.
    pub fn compute_score_deviation(self, metric: Metric, query: &[f32], vector: &[f32]) -> f32 {
        let factor = match self {
            Self::Sq4 => 0.1,
            Self::Sq8 => 0.01,
        };
        let compute_norm = |vector| compute_dot_product(vector, vector).sqrt();
        let distance = metric.compute_distance(query, vector).max(0.0);
        let scale = match metric {
            Metric::L2 => 2.0 * distance.sqrt() * compute_norm(vector),
            Metric::Ip => compute_norm(query) * compute_norm(vector),
            Metric::Cosine => (2.0 * distance).sqrt(),
        };
        factor * scale / (vector.len() as f32).sqrt()
    }
}

/// Defines a dataset completely. `bench load` stores it on the server for the other commands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct DatasetSpec {
    /// Kind of documents and searches
    #[arg(long, value_enum, default_value_t)]
    #[serde(default)]
    pub workload: Workload,
    /// Number of documents to load; with --base-file, at most the rows of the file
    #[arg(long = "rows", default_value = "1m", value_parser = crate::parse_count)]
    pub row_count: u32,
    /// Distribution of the generated vectors
    #[arg(
        long,
        value_enum,
        default_value_t,
        conflicts_with = "base_file",
        default_value_if("workload", "marketplace", "text")
    )]
    pub distribution: Distribution,
    /// Dimension of the generated vectors
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u32).range(1..=4096))]
    pub dimension: u32,
    /// Selects the distribution and its samples
    #[arg(long = "data-seed", id = "data_seed", default_value_t = 1)]
    pub seed: u64,
    #[arg(long, value_enum, default_value_t)]
    pub metric: Metric,
    /// The index's COMPRESSION; scores are then checked within its stated error
    #[arg(long, value_enum, ignore_case = true)]
    pub compression: Option<Compression>,
    /// Adds the fields `cat` and `brand` (TAG), `price` and `taxonomy` (NUMERIC), and `title` (TEXT);
    /// with --base-file, `cat` and `taxonomy` follow a clustering of its vectors
    #[arg(long = "fields")]
    pub has_fields: bool,
    /// Words of `title`, up to 12; with 0, the documents have no title [default: 12]
    #[arg(long = "title-words", value_parser = clap::value_parser!(u8).range(..=TITLE_WORD_COUNT as i64))]
    pub title_word_count: Option<u8>,
    /// Size of the unindexed field `payload` [default: 1024 for the marketplace from 768 dimensions on, otherwise 0]
    #[arg(long)]
    pub payload_bytes: Option<u32>,
    /// Replaces every category's center once per this many vectors written after the load
    #[arg(long = "drift-rows", value_parser = crate::parse_count)]
    pub drift_row_count: Option<u32>,
    /// Reads the vectors from a .fbin or .npy file; later writes are its rows plus noise
    #[arg(long, requires = "query_file")]
    pub base_file: Option<PathBuf>,
    /// Reads the queries from a .fbin or .npy file
    #[arg(long)]
    pub query_file: Option<PathBuf>,
}

impl DatasetSpec {
    /// Returns the spec of the `catalog` distribution with default settings.
    pub fn create_catalog(row_count: u32, dimension: u32) -> Self {
        Self {
            workload: Workload::Basic,
            row_count,
            distribution: Distribution::Catalog,
            dimension,
            seed: 1,
            metric: Metric::L2,
            has_fields: false,
            title_word_count: None,
            payload_bytes: None,
            compression: None,
            drift_row_count: None,
            base_file: None,
            query_file: None,
        }
    }
}

enum VectorSource {
    Catalog(Catalog),
    Text(Text),
    File(MatrixFile),
}

pub struct Dataset {
    pub spec: DatasetSpec,
    source: VectorSource,
    /// Present if the vectors come from files and have fields.
    file_taxonomies: Option<FileTaxonomies>,
}

/// The `taxonomy` value of each row of the base file and of the query file.
struct FileTaxonomies {
    documents: Vec<u32>,
    queries: Vec<u32>,
}

impl FileTaxonomies {
    fn from_files(base_file: &MatrixFile, query_file: &MatrixFile, seed: u64) -> Result<Self> {
        let tree = TaxonomyTree::from_file(base_file)?;
        Ok(Self {
            documents: tree
                .classify_rows(base_file, |row| hash_row(seed, Stream::Documents, row))?,
            queries: tree.classify_rows(query_file, |row| hash_row(seed, Stream::Queries, row))?,
        })
    }
}

fn open_query_file(path: &Path, dimension: usize) -> Result<MatrixFile> {
    let file = MatrixFile::open(path)?;
    ensure!(
        file.column_count == dimension && file.row_count > 0,
        "{} has {} rows of dimension {}: expected at least 1 row of dimension {dimension}",
        path.display(),
        file.row_count,
        file.column_count
    );
    Ok(file)
}

impl Dataset {
    pub fn open(mut spec: DatasetSpec) -> Result<Self> {
        for path in [&mut spec.base_file, &mut spec.query_file]
            .into_iter()
            .flatten()
        {
            *path = fs_err::canonicalize(&path)?;
        }
        let source = match &spec.base_file {
            Some(path) => {
                let file = MatrixFile::open(path)?;
                ensure!(file.row_count > 0, "{} has no rows", path.display());
                spec.row_count = spec.row_count.min(file.row_count);
                spec.dimension = file.column_count as u32;
                VectorSource::File(file)
            }
            None => match spec.distribution {
                Distribution::Catalog => {
                    VectorSource::Catalog(Catalog::new(spec.dimension as usize, spec.seed))
                }
                Distribution::Text => {
                    VectorSource::Text(Text::new(spec.dimension as usize, spec.seed))
                }
            },
        };
        if spec.workload == Workload::Marketplace {
            spec.has_fields = true;
            if spec.dimension >= MIN_PAYLOAD_DIMENSION {
                spec.payload_bytes.get_or_insert(MARKETPLACE_PAYLOAD_BYTES);
            }
        }
        let file_taxonomies = match (&source, &spec.query_file) {
            (VectorSource::File(base_file), Some(path)) if spec.has_fields => {
                let query_file = open_query_file(path, base_file.column_count)?;
                Some(FileTaxonomies::from_files(
                    base_file,
                    &query_file,
                    spec.seed,
                )?)
            }
            _ => None,
        };
        Ok(Self {
            spec,
            source,
            file_taxonomies,
        })
    }

    pub fn get_dimension(&self) -> usize {
        self.spec.dimension as usize
    }

    /// Sets `output` to the vectors of `rows`. Panics if the base file became unreadable.
    pub fn fill_vectors(&self, rows: &[u32], output: &mut Vec<f32>) {
        output.clear();
        let get_drift_angle = |row| self.get_drift_angle(row);
        match &self.source {
            VectorSource::Text(text) => {
                text.append_vectors(Stream::Documents, rows, get_drift_angle, output);
            }
            VectorSource::Catalog(catalog) => {
                catalog.append_vectors(Stream::Documents, rows, get_drift_angle, output);
            }
            VectorSource::File(file) => {
                let is_consecutive =
                    |row: &u32, next: &u32| row + 1 == *next && *next < file.row_count;
                for run in rows.chunk_by(is_consecutive) {
                    let start = output.len();
                    file.append_rows(run[0] % file.row_count, run.len(), output)
                        .expect("base_file must stay readable");
                    if run[0] >= file.row_count {
                        let vector = &mut output[start..];
                        let norm = compute_dot_product(vector, vector).sqrt();
                        let row_seed = hash_row(self.spec.seed, Stream::Documents, run[0]);
                        let mut rng = Xoshiro256PlusPlus::seed_from_u64(row_seed);
                        add_noise(vector, FILE_NOISE_NORM * norm, &mut rng);
                    }
                }
            }
        }
    }

    pub fn get_taxonomy(&self, row: u32) -> u32 {
        match &self.file_taxonomies {
            Some(FileTaxonomies { documents, .. }) => documents[row as usize % documents.len()],
            None => draw_numeric(self.spec.seed, Stream::Documents, row),
        }
    }

    /// Returns the price that a write of `row` sets.
    pub fn get_price(&self, row: u32) -> u32 {
        draw_numeric(self.spec.seed, Stream::Prices, row)
    }

    /// Returns a Zipf-distributed number that is independent of the vector.
    pub fn get_brand(&self, row: u32) -> u32 {
        self.draw_zipf_rank(Stream::Brands, row, BRAND_COUNT)
    }

    pub fn create_title(&self, row: u32) -> String {
        let category = find_category(self.get_taxonomy(row));
        let words = draw_words(self.spec.seed, Stream::Documents, row, category);
        format_title(&words[..(self.spec.title_word_count).map_or(words.len(), usize::from)])
    }

    /// Returns an empty string if the documents have no payload.
    pub fn create_payload(&self, row: u32) -> String {
        let byte_count = self.spec.payload_bytes.unwrap_or(0) as usize;
        create_prose(hash_row(self.spec.seed, Stream::Payloads, row), byte_count)
    }

    /// Returns the index of the query that request `request_index` of an endless series sends.
    pub fn select_query(&self, request_index: u64, queries: &Queries) -> u32 {
        if self.spec.distribution == Distribution::Catalog && queries.classes.is_empty() {
            return (request_index % u64::from(queries.get_count())) as u32;
        }
        self.draw_zipf_rank(Stream::Traffic, request_index as u32, queries.get_count())
    }

    fn draw_zipf_rank(&self, stream: Stream, index: u32, rank_count: u32) -> u32 {
        let uniform = hash_row(self.spec.seed, stream, index) as f64 / u64::MAX as f64;
        compute_zipf_rank(uniform, rank_count)
    }

    /// Returns up to `query_count` queries, from the distribution as it has drifted at `drift_row`.
    pub fn create_queries(&self, query_count: u32, drift_row: u32) -> Result<Queries> {
        let dimension = self.get_dimension();
        let mut elements = Vec::new();
        if let Some(path) = &self.spec.query_file {
            let file = open_query_file(path, dimension)?;
            file.append_rows(0, query_count.min(file.row_count) as usize, &mut elements)?;
        } else {
            let rows: Vec<u32> = (0..query_count).collect();
            let drift_angle = self.get_drift_angle(drift_row);
            match &self.source {
                VectorSource::Catalog(catalog) => {
                    catalog.append_vectors(Stream::Queries, &rows, |_| drift_angle, &mut elements);
                }
                VectorSource::Text(text) => {
                    text.append_vectors(Stream::Queries, &rows, |_| drift_angle, &mut elements);
                }
                VectorSource::File(_) => {}
            }
        }
        Ok(Queries {
            dimension,
            elements,
            classes: Vec::new(),
        })
    }

    pub fn create_filter(&self, kind: FilterKind, query_index: u32) -> Filter {
        let taxonomy = match &self.file_taxonomies {
            Some(FileTaxonomies { queries, .. }) => queries[query_index as usize % queries.len()],
            None => draw_numeric(self.spec.seed, Stream::Queries, query_index),
        };
        kind.create_filter(taxonomy, self.get_price(!query_index))
    }

    fn get_drift_angle(&self, row: u32) -> f64 {
        self.spec.drift_row_count.map_or(0.0, |drift_row_count| {
            let written_row_count = row.saturating_sub(self.spec.row_count);
            std::f64::consts::FRAC_PI_2 * f64::from(written_row_count) / f64::from(drift_row_count)
        })
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Queries {
    dimension: usize,
    pub elements: Vec<f32>,
    /// One for each query in the marketplace workload, otherwise none.
    pub classes: Vec<QueryClass>,
}

impl Queries {
    pub fn get_count(&self) -> u32 {
        (self.elements.len() / self.dimension) as u32
    }

    pub fn get_vector(&self, query_index: u32) -> &[f32] {
        &self.elements[query_index as usize * self.dimension..][..self.dimension]
    }
}
