//! How the words of TEXT values and queries are compared.

use crate::ClusterVersion;
use serde::{Deserialize, Serialize};

pub const MAX_STOP_WORD_COUNT: usize = 1024;
pub const MAX_STOP_WORD_BYTES: usize = 64;

/// Stored indexes name a language by its position here, so append new ones.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub enum Language {
    Arabic,
    Chinese,
    Danish,
    Dutch,
    #[default]
    English,
    Finnish,
    French,
    German,
    Greek,
    Hungarian,
    Italian,
    Norwegian,
    Portuguese,
    Romanian,
    Russian,
    Spanish,
    Swedish,
    Tamil,
    Turkish,
}

impl Language {
    /// In the order of the variants.
    pub const NAMES: [(Self, &str); 19] = [
        (Self::Arabic, "arabic"),
        (Self::Chinese, "chinese"),
        (Self::Danish, "danish"),
        (Self::Dutch, "dutch"),
        (Self::English, "english"),
        (Self::Finnish, "finnish"),
        (Self::French, "french"),
        (Self::German, "german"),
        (Self::Greek, "greek"),
        (Self::Hungarian, "hungarian"),
        (Self::Italian, "italian"),
        (Self::Norwegian, "norwegian"),
        (Self::Portuguese, "portuguese"),
        (Self::Romanian, "romanian"),
        (Self::Russian, "russian"),
        (Self::Spanish, "spanish"),
        (Self::Swedish, "swedish"),
        (Self::Tamil, "tamil"),
        (Self::Turkish, "turkish"),
    ];

    pub fn get_name(self) -> &'static str {
        Self::NAMES[self as usize].1
    }
}

/// An index keeps the version with which it was created, and so its results.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub enum Analyzer {
    /// No stemming, no stop words, and no order by score unless a search names scores.
    #[default]
    Version1,
    /// The stems of the earlier Snowball rules in rust-stemmers 1.3.
    Version2(Language),
    /// The stems of Snowball 3.2. It needs cluster version 5.
    Version3(Language),
}

impl Analyzer {
    pub fn get_language(self) -> Option<Language> {
        match self {
            Self::Version1 => None,
            Self::Version2(language) | Self::Version3(language) => Some(language),
        }
    }

    /// Returns the latest analyzer up to this one that all nodes of `cluster_version` have.
    pub fn limit_to_version(self, cluster_version: ClusterVersion) -> Self {
        match self {
            Self::Version3(language) if cluster_version < ClusterVersion::V5 => {
                Self::Version2(language)
            }
            _ => self,
        }
    }
}

/// The options of a search that apply to its unquoted words.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct WordOptions {
    /// `VERBATIM`.
    pub skips_stemming: bool,
    /// `NOSTOPWORDS`.
    pub keeps_stop_words: bool,
    /// `LANGUAGE`, if given.
    pub language: Option<Language>,
}

/// The part of a word or tag that a term with `*` gives.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub enum Affix {
    Prefix,
    Suffix,
    Infix,
}

/// How a query spells a text term.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum TextForm {
    Quoted,
    Unquoted(WordOptions),
    Partial(Affix),
}
