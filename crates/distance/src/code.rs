//! A code: one or more cache lines that hold the rounded components of a vector, and a few scalars.

mod error_model;
mod factors;
pub(crate) mod layout;
mod line;
mod pairs;
mod projection;
mod query;
mod short_code;
mod short_query;
mod sum;

pub use error_model::{DistancePredictions, is_outside_basis};
pub use layout::{CodeLayout, CodeShape};
pub use line::CodeLine;
pub use pairs::CodeMatrix;
pub(crate) use projection::Projection;
pub use query::CodeQuery;
pub use short_code::{ShortEncoder, ShortPage};
pub use short_query::{ShortQuery, ShortTest};
pub use sum::CodeSum;
