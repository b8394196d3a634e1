//! A catalog as its difference from the one before it, so that a record does not grow with the indexes
//! that it leaves unchanged.
//!
//! A record takes effect only after its parent, and a snapshot has the exact catalog of its cursor. So
//! every node has the catalog that a change refers to.

use crate::catalog::{Catalog, IndexEntry, IndexId, TableEntry};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use vecgraft_model::{ClusterVersion, Lineage};

#[derive(Debug, Serialize, Deserialize)]
pub struct CatalogChange {
    /// The new catalog, in which the following lists are empty.
    header: Catalog,
    indexes: Vec<ListPart<IndexEntry>>,
    aliases: Vec<ListPart<(Bytes, IndexId)>>,
    tables: Vec<ListPart<TableEntry>>,
}

#[derive(Debug, Serialize, Deserialize)]
enum ListPart<Element> {
    /// Elements of the old list. The ranges of a list ascend.
    Kept(Range<usize>),
    New(Element),
}

impl CatalogChange {
    pub fn new(old: &Catalog, mut new: Catalog) -> Self {
        use std::mem::take;
        Self {
            indexes: compare_lists(&old.indexes, take(&mut new.indexes)),
            aliases: compare_lists(&old.aliases, take(&mut new.aliases)),
            tables: compare_lists(&old.tables, take(&mut new.tables)),
            header: new,
        }
    }

    pub fn get_lineage(&self) -> &Lineage {
        &self.header.lineage
    }

    /// Fails unless the result has the invariants of a catalog.
    pub fn build_catalog(&self, old: &Catalog) -> Result<Catalog, String> {
        let catalog = Catalog {
            indexes: build_list(&old.indexes, &self.indexes)?,
            aliases: build_list(&old.aliases, &self.aliases)?,
            tables: build_list(&old.tables, &self.tables)?,
            ..self.header.clone()
        };
        catalog.check_invariants().map(|()| catalog)
    }

    pub(super) fn encode_change(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a catalog has no unserializable value")
    }

    pub(super) fn decode_change(bytes: &[u8], version: ClusterVersion) -> Result<Self, String> {
        let mut change: Self = postcard::from_bytes(bytes).map_err(|error| error.to_string())?;
        change.header.cluster_version = version;
        Ok(change)
    }
}

fn compare_lists<Element: PartialEq>(old: &[Element], new: Vec<Element>) -> Vec<ListPart<Element>> {
    let (mut parts, mut next_index) = (Vec::new(), 0);
    for element in new {
        let Some(offset) = old[next_index..].iter().position(|own| *own == element) else {
            parts.push(ListPart::New(element));
            continue;
        };
        next_index += offset + 1;
        match parts.last_mut() {
            Some(ListPart::Kept(indexes)) if offset == 0 => indexes.end = next_index,
            _ => parts.push(ListPart::Kept(next_index - 1..next_index)),
        }
    }
    parts
}

fn build_list<Element: Clone>(
    old: &[Element],
    parts: &[ListPart<Element>],
) -> Result<Vec<Element>, String> {
    let (mut list, mut next_index) = (Vec::with_capacity(old.len()), 0);
    for part in parts {
        match part {
            ListPart::New(element) => list.push(element.clone()),
            ListPart::Kept(indexes) => {
                let elements = (old.get(indexes.clone())).filter(|_| indexes.start >= next_index);
                list.extend_from_slice(elements.ok_or_else(|| {
                    let unused_indexes = next_index..old.len();
                    format!(
                        "a catalog keeps entries {indexes:?}: expected some of {unused_indexes:?}"
                    )
                })?);
                next_index = indexes.end;
            }
        }
    }
    Ok(list)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn build_any_list_from_its_difference() {
        // Every list of up to four digits below 3.
        let lists = (0..=4).flat_map(|length| {
            (0..3_u32.pow(length))
                .map(move |own| Vec::from_iter((0..length).map(|index| own / 3_u32.pow(index) % 3)))
        });
        for old in lists.clone() {
            for new in lists.clone() {
                let parts = compare_lists(&old, new.clone());
                assert_eq!(build_list(&old, &parts), Ok(new));
            }
        }
    }

    #[test]
    fn refuse_entries_that_are_absent_or_kept_twice() {
        assert!(build_list(&[1, 2], &[ListPart::Kept(1..3)]).is_err());
        assert!(build_list(&[1, 2], &[ListPart::Kept(0..2), ListPart::Kept(1..2)]).is_err());
    }
}
