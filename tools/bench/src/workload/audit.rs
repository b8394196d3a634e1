//! Reads every document of a node: as the initial state of a history, or as its final audit.

use super::schema::{
    CONTENT_FIELDS, DOCUMENT_FIELD_COUNT, compute_row_hash, encode_read, fetch_key_count,
    fetch_match_count, format_key, parse_read,
};
use crate::client::{Cluster, Connection};
use crate::create_progress_bar;
use crate::dataset::filter::Filter;
use crate::dataset::{Dataset, NUMERIC_LIMIT};
use crate::history::{ABSENT, Document, Event, EventKind, get_time_us};
use anyhow::{Result, bail};

/// A node in disk mode reads one vector at a time for each connection.
const CONNECTION_COUNT: u32 = 32;
const BLOCK_KEY_COUNT: u32 = 512;
/// After this many absent keys in a row, the documents not yet found are reported as missing.
const MAX_GAP_KEY_COUNT: u32 = 4 << 20;
/// One filter on each field. A search could hide a stale or missing entry of its index.
const COUNTED_FILTERS: [Filter; 3] = [
    Filter::Price(0, NUMERIC_LIMIT / 2),
    Filter::Taxonomy(0, NUMERIC_LIMIT / 2),
    Filter::Categories(0, 99),
];

pub struct Audit<'a> {
    pub cluster: &'a Cluster,
    pub dataset: &'a Dataset,
    pub node: usize,
    /// Also compares each vector with the dataset, and the filter indexes with the documents.
    pub verifies_contents: bool,
}

impl Audit<'_> {
    /// Returns a position and the documents there, by key. No other client may be writing.
    pub fn read_documents(&self) -> Result<(u64, Vec<Document>)> {
        let (mut first_position, mut documents) = (None, Vec::new());
        for event in self.read_events(0)? {
            if let EventKind::Malformed(message) = &event.kind {
                bail!("{message}: no other client may write during a run");
            }
            if let EventKind::Audit {
                position,
                documents: run,
                ..
            } = event.kind
            {
                first_position.get_or_insert(position);
                documents.extend(run);
            }
        }
        let key_count = documents
            .iter()
            .rposition(|document| *document != Document::ABSENT);
        documents.truncate(key_count.map_or(0, |key| key + 1));
        Ok((first_position.unwrap_or(0), documents))
    }

    /// Reads at least the keys below `min_key_count`, in key order, and goes on until all of the
    /// node's documents are found. Deleted and expired keys leave gaps in the key range.
    pub fn read_events(&self, min_key_count: u32) -> Result<Vec<Event>> {
        let connect = |_| self.cluster.connect_node(self.node);
        let mut connections = (0..CONNECTION_COUNT)
            .map(connect)
            .collect::<Result<Vec<_>>>()?;
        let expected_count = fetch_match_count(&mut connections[0], Filter::All)?;
        let progress = create_progress_bar("read all keys", expected_count as u64);
        let block_count =
            (expected_count as u32 / (16 * CONNECTION_COUNT * BLOCK_KEY_COUNT)).max(1);
        let (mut events, mut next_key, mut found_count, mut gap_start) = (Vec::new(), 0, 0, 0);
        loop {
            let round_events = self.read_round(&mut connections, next_key, block_count)?;
            next_key += CONNECTION_COUNT * block_count * BLOCK_KEY_COUNT;
            let round_count = list_documents(&round_events).count();
            events.extend(round_events);
            found_count += round_count;
            progress.set_position(found_count as u64);
            if round_count > 0 {
                gap_start = next_key;
            }
            let is_past_end = next_key - gap_start > MAX_GAP_KEY_COUNT;
            if next_key >= min_key_count && (found_count >= expected_count || is_past_end) {
                break;
            }
        }
        let connection = &mut connections[0];
        let mut counts = vec![("FT.SEARCH *".to_owned(), expected_count, found_count)];
        if self.verifies_contents {
            counts.push(("DBSIZE".into(), fetch_key_count(connection)?, found_count));
        }
        if self.verifies_contents && self.dataset.spec.has_fields {
            for filter in COUNTED_FILTERS {
                let count = fetch_match_count(connection, filter)?;
                let matches =
                    list_documents(&events).filter(|document| self.is_match(filter, document));
                counts.push((format!("FT.SEARCH {filter}"), count, matches.count()));
            }
        }
        for (command, count, read_count) in counts {
            if count != read_count {
                let message =
                    format!("{command} counts {count} documents, but {read_count} were read");
                events.push(Event::create_now(self.node, EventKind::Malformed(message)));
            }
        }
        Ok(events)
    }

    /// `filter` is one of `COUNTED_FILTERS`. A document without a row has only a price.
    fn is_match(&self, filter: Filter, document: &Document) -> bool {
        match filter {
            Filter::Price(..) => filter.matches_price(document.price),
            _ => {
                document.row != ABSENT
                    && filter.matches_taxonomy(self.dataset.get_taxonomy(document.row))
            }
        }
    }

    /// Reads `block_count` consecutive blocks on each connection, from `first_key` on.
    fn read_round(
        &self,
        connections: &mut [Connection],
        first_key: u32,
        block_count: u32,
    ) -> Result<Vec<Event>> {
        let read_blocks = |connection_index: u32, connection: &mut Connection| {
            let mut events = Vec::new();
            for block in (connection_index * block_count..).take(block_count as usize) {
                events.extend(self.read_block(connection, first_key + block * BLOCK_KEY_COUNT)?);
            }
            anyhow::Ok(events)
        };
        std::thread::scope(|scope| {
            let spawn_reader =
                |(index, connection)| scope.spawn(move || read_blocks(index, connection));
            let mut events = Vec::new();
            for thread in Vec::from_iter((0..).zip(connections).map(spawn_reader)) {
                events.extend(thread.join().expect("an audit thread panicked")?);
            }
            Ok(events)
        })
    }

    fn read_block(&self, connection: &mut Connection, first_key: u32) -> Result<Vec<Event>> {
        let field_count = if self.verifies_contents {
            CONTENT_FIELDS.len()
        } else {
            DOCUMENT_FIELD_COUNT
        };
        let keys = first_key..first_key + BLOCK_KEY_COUNT;
        let mut request = Vec::new();
        keys.clone()
            .for_each(|key| encode_read(&mut request, &[b"WITHPOSITION"], key, field_count));
        let sent_us = get_time_us();
        connection.send_bytes(&request)?;
        let (mut kinds, mut vector) = (Vec::new(), Vec::new());
        for key in keys {
            let (position, content) = parse_read(&connection.receive_reply()?, field_count)?;
            match kinds.last_mut() {
                Some(EventKind::Audit {
                    position: last_position,
                    documents,
                    ..
                }) if *last_position == position => {
                    documents.push(content.document);
                }
                _ => kinds.push(EventKind::Audit {
                    position,
                    first_key: key,
                    documents: vec![content.document],
                }),
            }
            if self.verifies_contents {
                let row = content.document.row;
                self.dataset
                    .fill_vectors((row != ABSENT).then_some(row).as_slice(), &mut vector);
                if content.row_hash != compute_row_hash(self.dataset, row, &vector) {
                    let message = format!(
                        "the fields of {} are not those of row {row}",
                        format_key(key)
                    );
                    kinds.push(EventKind::Malformed(message));
                }
            }
        }
        let create_event = |kind| Event::create_since(self.node, sent_us, kind);
        Ok(kinds.into_iter().map(create_event).collect())
    }
}

/// Returns the documents that were present.
fn list_documents(events: &[Event]) -> impl Iterator<Item = &Document> {
    let documents = events.iter().flat_map(|event| match &event.kind {
        EventKind::Audit { documents, .. } => &documents[..],
        _ => &[],
    });
    documents.filter(|document| **document != Document::ABSENT)
}
