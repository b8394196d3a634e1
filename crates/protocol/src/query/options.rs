//! The options of a command that change how its query is parsed.

use vecgraft_model::WordOptions;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Dialect {
    Version1,
    /// The default. Dialects 3 and 4 have the same grammar.
    #[default]
    Version2,
}

/// The options of a command that apply to its query.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct QueryOptions {
    pub dialect: Dialect,
    pub words: WordOptions,
}
