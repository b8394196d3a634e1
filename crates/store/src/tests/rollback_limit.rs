//! Until an upgrade is finalized, the memory limit counts the sizes of release 0.4.0.

use super::fixture::*;
use crate::{Maintenance, Planner};
use rand::prelude::*;
use vecgraft_model::*;

const MIB: f64 = (1 << 20) as f64;

struct DataShape {
    index_count: usize,
    field_count: usize,
    /// The fields of each document.
    value_count: usize,
    word_count: usize,
    /// The occurrences of each word in its value.
    repetition_count: usize,
    vocabulary_size: usize,
    document_count: usize,
    /// The `used_memory` that a node of 0.4.0 with four shards reported for such documents.
    version_4_mib: f64,
}

const SPARSE_WORDS: DataShape = DataShape {
    index_count: 1,
    field_count: 200,
    value_count: 10,
    word_count: 1,
    repetition_count: 1,
    vocabulary_size: 300,
    document_count: 10_000,
    version_4_mib: 29.9,
};
const MOSTLY_EMPTY_FIELDS: DataShape = DataShape {
    index_count: 10,
    field_count: 50,
    value_count: 1,
    document_count: 5000,
    version_4_mib: 30.2,
    ..SPARSE_WORDS
};
const SENTENCES: DataShape = DataShape {
    index_count: 1,
    field_count: 3,
    value_count: 3,
    word_count: 10,
    repetition_count: 1,
    vocabulary_size: 5000,
    document_count: 5000,
    version_4_mib: 11.3,
};
const REPEATED_WORDS: DataShape = DataShape {
    field_count: 1,
    value_count: 1,
    repetition_count: 8,
    vocabulary_size: 100_000,
    version_4_mib: 28.7,
    ..SENTENCES
};
const FLAGS: DataShape = DataShape {
    field_count: 20,
    value_count: 20,
    vocabulary_size: 2,
    document_count: 20_000,
    version_4_mib: 13.7,
    ..SPARSE_WORDS
};

impl DataShape {
    fn create_primary(&self) -> Primary {
        self.create_primary_with_shards(4)
    }

    fn create_primary_with_shards(&self, shard_count: u32) -> Primary {
        let names = Vec::from_iter((0..self.field_count).map(|number| format!("f{number}")));
        let mut primary = Primary::new(shard_count);
        primary.write_all((0..self.index_count).map(|number| {
            let fields = names.iter().map(|name| (&name[..], FieldKind::Text));
            let (name, prefix) = (format!("i{number}"), format!("t{number}:"));
            WriteCommand::CreateIndex(create_definition(&name, &prefix, fields.collect()).into())
        }));
        primary
    }

    fn generate_document(&self, number: usize) -> WriteCommand {
        let random = &mut StdRng::seed_from_u64(number as u64);
        let field_indexes = rand::seq::index::sample(random, self.field_count, self.value_count);
        let fields = field_indexes.into_iter().map(|field_index| {
            let words = (0..self.word_count)
                .map(|_| format!("w{:x}", random.random_range(0..self.vocabulary_size)));
            let value = vec![Vec::from_iter(words).join(" "); self.repetition_count].join(" ");
            (to_bytes(format!("f{field_index}")), to_bytes(value))
        });
        WriteCommand::HashSet {
            key: to_bytes(format!("t{}:{number}", number % self.index_count)),
            fields: fields.collect(),
            replies_ok: false,
        }
    }

    /// Returns the first refusal.
    fn write_until_refused(&self, primary: &mut Primary) -> Reply {
        let mut replies = (0..).step_by(100).flat_map(|first_number| {
            let numbers = first_number..first_number + 100;
            primary.write_all(numbers.map(|number| self.generate_document(number)))
        });
        (replies.find(|reply| matches!(reply, Reply::Error(_)))).unwrap()
    }
}

fn estimate_former_bytes(primary: &Primary) -> u64 {
    let state = primary.store.state.read();
    state.get_memory_bytes() + state.keyspace.estimate_version_4_excess(&state.catalog).0 as u64
}

#[test]
fn estimate_the_memory_of_the_former_release() {
    for shape in [
        SPARSE_WORDS,
        MOSTLY_EMPTY_FIELDS,
        SENTENCES,
        REPEATED_WORDS,
        FLAGS,
    ] {
        let mut primary = shape.create_primary();
        primary.write_all((0..shape.document_count).map(|own| shape.generate_document(own)));
        let estimated_mib = estimate_former_bytes(&primary) as f64 / MIB;
        assert!(
            (0.95..1.05).contains(&(estimated_mib / shape.version_4_mib)),
            "estimated_mib is {estimated_mib}: expected about {}",
            shape.version_4_mib
        );
    }
}

#[test]
fn admit_what_the_former_release_holds_until_the_upgrade_is_finalized() {
    let (shape, mut primary) = (SPARSE_WORDS, SPARSE_WORDS.create_primary());
    primary.store.options.memory_limit_bytes = (shape.version_4_mib * MIB) as u64;
    primary.planner = Planner::new();
    let refusal = shape.write_until_refused(&mut primary);
    let key_count = primary.store.get_key_count() as usize;
    let expected_counts = shape.document_count..shape.document_count * 23 / 20;
    assert!(expected_counts.contains(&key_count), "{key_count}");
    assert_error_contains(refusal, "UPGRADE FINALIZE");

    // The limit outlasts a failover, and a delete ends the refusals.
    primary.planner = Planner::new();
    let write_document = |primary: &mut Primary| primary.write_one(shape.generate_document(1));
    assert_error_contains(write_document(&mut primary), "UPGRADE FINALIZE");
    primary.write_all((0..key_count / 4).map(|number| delete_key(&format!("t0:{number}"))));
    assert_eq!(write_document(&mut primary), Reply::Integer(10));

    primary.run_batch(&[], &[Maintenance::RaiseClusterVersion(ClusterVersion::V5)]);
    shape.write_until_refused(&mut primary);
    assert!(primary.store.get_key_count() as usize > 2 * shape.document_count);
}

#[test]
fn admit_writes_to_data_that_the_former_release_could_never_hold() {
    let (shape, mut primary) = (SPARSE_WORDS, SPARSE_WORDS.create_primary());
    primary.write_all((1..shape.document_count).map(|own| shape.generate_document(own)));
    primary.store.options.memory_limit_bytes = (shape.version_4_mib * MIB * 0.7) as u64;
    primary.planner = Planner::new();
    assert_eq!(
        primary.write_one(shape.generate_document(0)),
        Reply::Integer(10)
    );
}

#[test]
fn charge_the_empty_fields_of_each_stripe_at_their_former_size() {
    const LIMIT_BYTES: u64 = 64 << 20;
    let shape = DataShape {
        index_count: 40,
        field_count: 100,
        ..MOSTLY_EMPTY_FIELDS
    };
    let mut primary = shape.create_primary_with_shards(256);
    primary.store.options.memory_limit_bytes = LIMIT_BYTES;
    primary.planner = Planner::new();
    shape.write_until_refused(&mut primary);
    let estimated_bytes = estimate_former_bytes(&primary);
    assert!(
        (LIMIT_BYTES..LIMIT_BYTES * 5 / 4).contains(&estimated_bytes),
        "{estimated_bytes}"
    );

    // 250 further fields take 200 MiB in 1,024 stripes.
    let mut primary = SENTENCES.create_primary_with_shards(1024);
    primary.write_all((0..2000).map(|number| SENTENCES.generate_document(number)));
    primary.store.options.memory_limit_bytes = LIMIT_BYTES;
    let names = Vec::from_iter((0..250).map(|number| format!("g{number}")));
    let fields = names.iter().map(|name| (&name[..], FieldKind::Text));
    let reply = primary.write_one(WriteCommand::AddFields {
        index_name: to_bytes("i0"),
        fields: create_definition("i0", "", fields.collect()).fields,
    });
    assert_error_contains(reply, "OOM");
}
