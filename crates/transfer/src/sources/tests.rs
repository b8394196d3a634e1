use super::seeds::{FIRST_TRIAL_DELAY, MAX_SEED_COUNT};
use super::*;

const VOTERS: [&str; 3] = ["voter:1", "voter:2", "voter:3"];

fn list_donors(replica_count: usize) -> Vec<Donor> {
    let replicas = (0..replica_count).map(|index| (format!("replica:{index}"), true));
    let donors = replicas.chain(VOTERS.map(|address| (address.to_owned(), false)));
    Vec::from_iter(donors.map(|(address, is_preferred)| Donor {
        address,
        is_preferred,
    }))
}

fn create_sources(member_count: usize, now: Instant) -> Sources {
    let mut sources = Sources::new("own:1", VOTERS[0], 1, now);
    sources.add_members(&Vec::from_iter(
        (0..member_count).map(|index| format!("member:{index}")),
    ));
    sources
}

fn create_demand(donors: &[Donor]) -> Demand<'_> {
    Demand {
        donors,
        connection_count: 1,
        lacks_documents: false,
        is_starved: false,
    }
}

/// Returns the sources of the new connections whose addresses start with `prefix`.
fn filter_sources(sources: &Sources, indexes: &[SourceIndex], prefix: &str) -> Vec<SourceIndex> {
    Vec::from_iter(
        (indexes.iter().copied()).filter(|&i| sources.get_address(i).starts_with(prefix)),
    )
}

#[test]
fn bound_the_sources_whatever_the_number_of_members_and_replicas() {
    let (now, donors) = (Instant::now(), list_donors(300));
    let mut sources = create_sources(300, now);
    let indexes = sources.plan_connections(&create_demand(&donors), now);
    assert_eq!(
        filter_sources(&sources, &indexes, "member").len(),
        MIN_PEER_COUNT
    );
    assert_eq!(
        filter_sources(&sources, &indexes, "replica").len(),
        MAX_SEED_COUNT
    );
    assert_eq!(filter_sources(&sources, &indexes, "voter"), []);
    (0..300).for_each(|index| sources.add_peer(&format!("member:{index}"), now));
    let indexes = sources.plan_connections(&create_demand(&donors), now);
    assert_eq!(indexes.len(), MAX_PEER_COUNT - MIN_PEER_COUNT);
    assert_eq!(sources.sources.len(), MAX_SOURCE_COUNT);
}

#[test]
fn use_one_voter_beside_peers_and_another_only_once_it_fails() {
    let (now, donors) = (Instant::now(), list_donors(0));
    let demand = create_demand(&donors);
    assert_eq!(
        create_sources(0, now).plan_connections(&demand, now).len(),
        VOTERS.len()
    );
    let mut sources = create_sources(10, now);
    let indexes = sources.plan_connections(&demand, now);
    assert_eq!(filter_sources(&sources, &indexes, "voter"), [ORIGIN_INDEX]);

    let retry_delay = Duration::from_secs(5);
    let busy = TransferError::Refused(Refusal::Busy { retry_delay });
    sources.record_failure(ORIGIN_INDEX, false, &busy, now);
    let later = now + STARVED_RETRY_DELAY;
    assert_eq!(sources.plan_connections(&demand, later), []);
    let starved_demand = Demand {
        is_starved: true,
        ..demand
    };
    assert_eq!(
        sources.plan_connections(&starved_demand, later),
        [ORIGIN_INDEX]
    );

    sources.record_failure(ORIGIN_INDEX, false, &TransferError::NoDonor, later);
    let indexes = sources.plan_connections(&demand, later);
    assert_eq!(
        Vec::from_iter(indexes.iter().map(|&i| sources.get_address(i))),
        [VOTERS[1]]
    );
}

#[test]
fn replace_a_peer_that_supplies_little() {
    let (mut now, donors) = (Instant::now(), list_donors(0));
    let mut sources = create_sources(10, now);
    let indexes = sources.plan_connections(&create_demand(&donors), now);
    let peers = filter_sources(&sources, &indexes, "member");
    (peers.iter()).for_each(|&index| sources.record_connection(index, SourceRole::Relay));
    for expected_count in [0, 1] {
        (peers[1..].iter()).for_each(|&index| sources.record_chunk(index, 1000));
        now += PEER_REVIEW_INTERVAL;
        assert_eq!(
            sources.plan_connections(&create_demand(&donors), now).len(),
            expected_count
        );
    }
    let is_closing = Vec::from_iter(
        peers
            .iter()
            .map(|&index| sources.has_excess_connection(index)),
    );
    assert_eq!(is_closing, [true, false, false, false]);
}

#[test]
fn keep_a_voter_beside_a_replica_only_while_it_is_much_faster() {
    let (start_time, donors) = (Instant::now(), list_donors(1));
    let demand = create_demand(&donors);
    let mut sources = Sources::new("own:1", &donors[0].address, 1, start_time);
    assert_eq!(
        sources.plan_connections(&demand, start_time),
        [ORIGIN_INDEX]
    );
    sources.record_connection(ORIGIN_INDEX, SourceRole::Origin);
    let now = start_time + FIRST_TRIAL_DELAY;
    let indexes = sources.plan_connections(&demand, now);
    let voter_index = filter_sources(&sources, &indexes, VOTERS[0])[0];
    sources.record_connection(voter_index, SourceRole::Donor);
    for (replica_bytes, is_closing) in [(100, false), (100, false), (400, false), (2000, true)] {
        sources.record_chunk(ORIGIN_INDEX, replica_bytes);
        sources.record_chunk(voter_index, 1000);
        sources.plan_connections(&demand, now);
        assert_eq!(sources.has_excess_connection(voter_index), is_closing);
    }
}
