//! The same searches on every node with the shared graph, while no write is in flight.

use super::Recording;
use super::monitor::holds_shared_graph;
use super::probes::call_with_position;
use super::schema::INDEX_NAME;
use crate::client::resp::{Reply, parse_number};
use crate::dataset::filter::FilterKind;
use crate::history::probes::IdleAnswer;
use crate::history::{Event, EventKind, get_time_us};
use anyhow::{Context, Result, ensure};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const QUERY_COUNT: u32 = 40;
/// Changes nothing, but returns the position after every write that the primary has planned.
const EMPTY_WRITE: &str = "DEL probe:absent";

/// The writers must have stopped. The primary's background work can go on, so each search is sent
/// to all nodes at once, and repeated until they answer at one position.
pub fn record_idle_answers(recording: &mut Recording, timeout: Duration) -> Result<()> {
    let cluster = &recording.cluster;
    let min_position = crate::wait_until("the primary's position", timeout, || {
        let mut primary = cluster.connect_node(cluster.find_primary()?)?;
        call_with_position(&mut primary, EMPTY_WRITE)
    })?;
    let (dataset, queries) = (&recording.shared.dataset, &recording.shared.queries);
    let (filter_kind, sort_field) = match dataset.spec.has_fields {
        true => (FilterKind::Mixed, " SORTBY price DESC"),
        false => (FilterKind::None, ""),
    };
    let prefix = format!("WITHPOSITION MIN {min_position} FT.SEARCH {INDEX_NAME}");
    let mut events = Vec::new();
    for query_index in 0..QUERY_COUNT.min(queries.get_count()) {
        let filter = dataset.create_filter(filter_kind, query_index);
        let mut fetch_answer = |query: &str, options: &str| {
            let mut arguments = Vec::from_iter(prefix.split(' ').map(str::as_bytes));
            arguments.push(query.as_bytes());
            arguments.extend(options.split(' ').map(str::as_bytes));
            let vector = bytemuck::cast_slice(queries.get_vector(query_index));
            arguments.extend([b"PARAMS", &b"2"[..], b"q", vector]);
            crate::wait_until("answers at one position", timeout, || {
                let sent_us = get_time_us();
                let mut replies = fetch_replies(recording, &arguments)?;
                let mut positions = Vec::new();
                for (node, reply) in &replies {
                    let answer = IdleAnswer {
                        request: format!("{query} {options}"),
                        query_index,
                        position: reply.split_position()?.0,
                        reply_hash: xxh3_64(format!("{reply:?}").as_bytes()),
                    };
                    positions.push(answer.position);
                    let kind = EventKind::IdleAnswer(answer.into());
                    events.push(Event::create_since(*node, sent_us, kind));
                }
                ensure!(
                    positions.iter().all(|position| *position == positions[0]),
                    "positions are {positions:?}"
                );
                Ok(replies.pop().map(|(_, reply)| reply))
            })
        };
        let create_knn =
            |neighbor_count| format!("{filter}=>[KNN {neighbor_count} @v $q AS score]");
        fetch_answer(&create_knn(10), "RETURN 2 score row")?;
        if let Some(reply) = fetch_answer(&create_knn(100), "LIMIT 80 20 RETURN 1 score")?
            && let Some(radius) = parse_first_score(reply.split_position()?.1)?
        {
            let query = format!("@v:[VECTOR_RANGE {} $q]", radius.max(0.0));
            fetch_answer(&query, "LIMIT 0 100 NOCONTENT")?;
        }
        let page = format!("LIMIT {} 20 NOCONTENT", query_index % 3 * 20);
        fetch_answer(&filter.to_string(), &page)?;
        fetch_answer(&filter.to_string(), &(page + sort_field))?;
    }
    recording.events.extend(events);
    Ok(())
}

/// Returns the reply of each node with the shared graph.
fn fetch_replies(recording: &Recording, arguments: &[&[u8]]) -> Result<Vec<(usize, Reply)>> {
    let mut connections = Vec::new();
    for node in 0..recording.cluster.addresses.len() {
        let mut connection = recording.cluster.connect_node(node)?;
        if holds_shared_graph(&connection.fetch_info()?) {
            connections.push((node, connection));
        }
    }
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(connections.into_iter().map(|(node, mut connection)| {
            scope.spawn(move || Ok((node, connection.call_binary_command(arguments)?)))
        }));
        (threads.into_iter())
            .map(|thread| thread.join().expect("a search thread panicked"))
            .collect()
    })
}

fn parse_first_score(reply: &Reply) -> Result<Option<f32>> {
    let parse_score = |fields: &Reply| {
        let score = fields.get_elements()?.get(1).context("hit has no score")?;
        parse_number(score.get_bytes()?)
    };
    reply.get_elements()?.get(2).map(parse_score).transpose()
}
