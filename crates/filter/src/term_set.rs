//! The tags or words of which a document must have one.

use crate::fingerprint::SEVERAL_TERMS;
use crate::term::Term;
use smallvec::SmallVec;

#[derive(Clone, Debug, Default)]
pub(crate) struct TermSet {
    /// Distinct, and ordered by their bytes.
    terms: SmallVec<[Term; 1]>,
    /// Ascending, each with the index of its term.
    fingerprints: SmallVec<[(u16, u32); 2]>,
}

impl FromIterator<Term> for TermSet {
    fn from_iter<Terms: IntoIterator<Item = Term>>(terms: Terms) -> Self {
        let mut terms = SmallVec::<[Term; 1]>::from_iter(terms);
        terms.sort_unstable_by(|left, right| left.bytes.cmp(&right.bytes));
        terms.dedup_by(|later, earlier| later.bytes == earlier.bytes);
        let mut fingerprints: SmallVec<[_; 2]> =
            terms.iter().map(Term::get_fingerprint).zip(0..).collect();
        fingerprints.sort_unstable();
        Self {
            terms,
            fingerprints,
        }
    }
}

impl TermSet {
    pub fn get_terms(&self) -> &[Term] {
        &self.terms
    }

    pub fn into_terms(self) -> impl Iterator<Item = Term> {
        self.terms.into_iter()
    }

    pub fn find_index(&self, bytes: &[u8]) -> Option<usize> {
        (self
            .terms
            .binary_search_by(|term| term.bytes[..].cmp(bytes)))
        .ok()
    }

    /// Returns whether `is_stored` holds for one of the terms that a row with `fingerprint` can have.
    #[inline(always)]
    pub fn check_candidates(&self, fingerprint: u16, is_stored: impl FnMut(&Term) -> bool) -> bool {
        if fingerprint >= SEVERAL_TERMS {
            return (self.terms.iter())
                .filter(|term| term.signature & !fingerprint == 0)
                .any(is_stored);
        }
        let start = (self.fingerprints).partition_point(|&(own, _)| own < fingerprint);
        (self.fingerprints[start..].iter())
            .take_while(|&&(own, _)| own == fingerprint)
            .map(|&(_, index)| &self.terms[index as usize])
            .any(is_stored)
    }
}
