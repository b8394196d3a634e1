//! Text scores, and a parsed `FT.HYBRID` request.

use crate::{AggregateResponse, Analyzer, IndexDefinition, Pipeline, SearchRequest};
use bytes::Bytes;
use std::time::Duration;

/// The property that holds the score of `ADDSCORES` and of `FT.HYBRID`.
pub const SCORE_FIELD: &[u8] = b"__score";

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum ScoreFunction {
    /// `BM25STD`.
    #[default]
    Bm25,
    /// `BM25STD.TANH`: tanh(score / 4).
    Bm25Tanh,
    /// `BM25STD.NORM`: the score divided by the highest one.
    Bm25Normalized,
    /// `BM25`: Redis's earlier variant, which ignores the length of the document.
    LegacyBm25,
    /// `TFIDF`: divided by the frequency of the document's most frequent word.
    TfIdf,
    /// `TFIDF.DOCNORM`: divided by the document's length.
    TfIdfByLength,
    /// `DOCSCORE`: the `SCORE` of the index.
    Constant,
}

/// What a search needs its scores for. With any, they order the hits unless something else does.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum ScoreUse {
    #[default]
    None,
    /// Only if the query has a word and the index's analyzer ranks.
    DefaultOrder,
    /// `SCORER`.
    Order,
    /// `WITHSCORES`.
    Reply,
    /// `ADDSCORES`: each hit has `SCORE_FIELD`.
    Field,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Scoring {
    pub function: ScoreFunction,
    pub usage: ScoreUse,
}

impl SearchRequest {
    /// Returns whether text scores order the hits.
    pub fn is_ranked(&self, definition: &IndexDefinition) -> bool {
        match self.scoring.usage {
            ScoreUse::None => false,
            _ if self.limit == 0 || self.sort_order.is_some() || self.has_vector_clause() => false,
            ScoreUse::DefaultOrder => {
                definition.options.analyzer != Analyzer::Version1 && self.filter.has_scored_text()
            }
            ScoreUse::Order | ScoreUse::Reply | ScoreUse::Field => true,
        }
    }
}

/// How `FT.HYBRID` computes a document's score from its two results.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fusion {
    ReciprocalRank {
        constant: f64,
    },
    Linear {
        text_weight: f64,
        vector_weight: f64,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct HybridRequest {
    /// Has no vector clause. Its `limit` is the `WINDOW`.
    pub text_search: SearchRequest,
    /// Has one vector clause, the same `limit`, and the command's `TIMEOUT`.
    pub vector_search: SearchRequest,
    pub fusion: Fusion,
    /// The `YIELD_SCORE_AS` names.
    pub text_score_name: Option<Bytes>,
    pub vector_score_name: Option<Bytes>,
    pub fused_score_name: Option<Bytes>,
    pub pipeline: Pipeline,
}

#[derive(Clone, Debug, PartialEq)]
pub struct HybridResponse {
    pub rows: AggregateResponse,
    pub execution_time: Duration,
}
