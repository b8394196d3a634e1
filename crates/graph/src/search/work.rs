//! Counts the work of searches. Unlike times, the counts do not depend on the machine or its load.

/// How a search found its results, from the cheapest method to the costliest.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum SearchMethod {
    /// It followed links by code, and read full vectors in one round.
    CodeTraversal,
    /// It read the codes of a filter's matches in the nearest cells, and followed the links among them.
    CellSearch,
    /// It followed links by full vector.
    VectorTraversal,
    /// It read the codes of all candidates, and full vectors in one round.
    CodeScan,
    /// It read the full vector of each candidate that no code excludes.
    VectorScan,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SearchWork {
    /// Rows whose links were followed.
    pub expansion_count: usize,
    /// Distances estimated from codes.
    pub code_count: usize,
    /// Full vectors read.
    pub vector_count: usize,
    /// The budget of an escalation has ended it before it converged.
    pub is_exhausted: bool,
    /// The costliest method that was used.
    pub method: Option<SearchMethod>,
}

impl SearchWork {
    pub fn record_method(&mut self, method: SearchMethod) {
        self.method = self.method.max(Some(method));
    }
}
