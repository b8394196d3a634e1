//! Compares what the allocator hands out with what writes are charged and what the store counts.
//!
//! The allocator is global, so these tests have a binary of their own and run one at a time.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vecgraft_model::*;
use vecgraft_store::*;

#[allow(dead_code, unused_imports)]
#[path = "../src/tests/fixture.rs"]
mod fixture;
mod heap;

use fixture::{Primary, create_definition, create_options, encode_vector, to_bytes};
use heap::{MEASUREMENT_LOCK, measure_heap};

const SHARD_COUNTS: [u32; 3] = [4, 48, 256];
/// What a record may add beyond its charge: the steps in which the buffers of a few stripes grow.
const STEP_BYTES: usize = 128 << 10;
/// The heap bytes of a store that it does not count: its catalog, and the empty parts of 256 stripes.
const UNCOUNTED_BYTES: usize = 2 << 20;

#[derive(Clone, Debug)]
struct Workload {
    index_count: usize,
    /// Whether every index has every document.
    shares_prefix: bool,
    kinds: Vec<FieldKind>,
    field_count: usize,
    vector_field_count: usize,
    /// The fields of each document.
    value_count: usize,
    word_count: usize,
    vocabulary_size: u32,
    /// Follows each word, and so determines the script of a text.
    separator: &'static str,
    document_count: usize,
}

impl Workload {
    fn generate_workload(random: &mut StdRng) -> Self {
        let mut choose = |values: &[usize]| *values.choose(random).unwrap();
        let (index_count, field_count) = (choose(&[1, 3, 40]), choose(&[3, 20, 120]));
        let (shares_prefix, vector_field_count) = (choose(&[0, 1]) == 1, choose(&[0, 0, 1, 2]));
        let value_count = field_count.min(choose(&[2, 10, 120]));
        let word_count = choose(&[1, 2, 4, 12, 60]);
        let copy_count = vector_field_count.max(1) * if shares_prefix { index_count } else { 1 };
        let tag = FieldKind::Tag {
            separator: b',',
            is_case_sensitive: false,
        };
        let kinds = [FieldKind::Text, tag, FieldKind::Numeric];
        Self {
            index_count,
            shares_prefix,
            kinds: (0..3).map(|_| kinds[choose(&[0, 1, 2])].clone()).collect(),
            field_count,
            vector_field_count,
            value_count,
            word_count,
            vocabulary_size: choose(&[2, 1000, 1 << 30]) as u32,
            separator: [" ", ",", "ing,", "，"][choose(&[0, 1, 2, 3])],
            document_count: (100_000 / (copy_count * value_count * word_count)).clamp(4, 4000),
        }
    }

    fn get_prefix(&self, number: usize) -> String {
        format!(
            "t{}:",
            number % self.index_count * usize::from(!self.shares_prefix)
        )
    }

    fn define_index(
        &self,
        number: usize,
        field_indexes: std::ops::Range<usize>,
    ) -> IndexDefinition {
        let vector_count = self.vector_field_count * usize::from(field_indexes.start == 0);
        let mut vector_kind = fixture::create_vector_kind(ElementType::Float32, 2, Metric::L2);
        if let FieldKind::Vector(options) = &mut vector_kind {
            options.algorithm = VectorAlgorithm::Flat;
        }
        let fields = Vec::from_iter(
            (field_indexes.map(|own| {
                (
                    format!("f{own}"),
                    self.kinds[own % self.kinds.len()].clone(),
                )
            }))
            .chain((0..vector_count).map(|own| (format!("v{own}"), vector_kind.clone()))),
        );
        let fields = fields.iter().map(|(name, kind)| (&name[..], kind.clone()));
        create_definition(
            &format!("i{number}"),
            &self.get_prefix(number),
            fields.collect(),
        )
    }

    fn create_indexes(&self) -> Vec<WriteCommand> {
        (0..self.index_count)
            .map(|number| self.define_index(number, 0..self.field_count))
            .map(|definition| WriteCommand::CreateIndex(Box::new(definition)))
            .collect()
    }

    fn add_fields(&self) -> Vec<WriteCommand> {
        (0..self.index_count)
            .map(|number| self.define_index(number, self.field_count..self.field_count + 100))
            .map(|definition| WriteCommand::AddFields {
                index_name: definition.name,
                fields: definition.fields,
            })
            .collect()
    }

    fn generate_document(&self, number: usize, random: &mut StdRng) -> WriteCommand {
        let first_index = random.random_range(0..self.field_count);
        let mut fields =
            Vec::from_iter((first_index..first_index + self.value_count).map(|index| {
                let index = index % self.field_count;
                let mut draw_word = || random.random_range(0..self.vocabulary_size);
                let value: String = match self.kinds[index % self.kinds.len()] {
                    FieldKind::Numeric => draw_word().to_string(),
                    _ => (0..self.word_count)
                        .map(|_| format!("w{}{}", draw_word(), self.separator))
                        .collect(),
                };
                (to_bytes(format!("f{index}")), to_bytes(value))
            }));
        let vector = encode_vector(&[number as f32, 1.0]);
        fields.extend(
            (0..self.vector_field_count).map(|own| (to_bytes(format!("v{own}")), vector.clone())),
        );
        WriteCommand::HashSet {
            key: to_bytes(format!("{}{number}", self.get_prefix(number))),
            fields,
            replies_ok: false,
        }
    }
}

/// Checks each record against its charges, and returns the heap bytes that applying them has added.
fn write_and_check(primary: &mut Primary, commands: &[WriteCommand], workload: &Workload) -> isize {
    let create_transaction = |command: &WriteCommand| vec![DataCommand::Write(command.clone())];
    let transactions = Vec::from_iter(commands.iter().map(create_transaction));
    let (mut first_index, mut heap_bytes) = (0, 0);
    while first_index < transactions.len() {
        let batch = primary.plan_batch(&transactions[first_index..], &[]);
        first_index += batch.results.len();
        let mut replies = batch.results.iter().flat_map(|result| &result.replies);
        assert_eq!(replies.find(|reply| matches!(reply, Reply::Error(_))), None);
        let (record, store) = (batch.record.unwrap(), &primary.store);
        let charged_bytes = primary.planner.get_pending_growth_bytes(store);
        // The least estimate, which the planner uses too before it refuses a write.
        let records = [Record::decode_record(&record).unwrap()];
        let max_bytes = record.len() + store.state.read().refine_row_bytes(&records, usize::MAX);
        let (old_bytes, log_index) = (store.get_used_bytes(), store.get_cursor().log_index + 1);
        let (_, added_bytes, peak_bytes) =
            measure_heap(|| store.apply(log_index, &record).unwrap());
        let counted_bytes = store.get_used_bytes().saturating_sub(old_bytes) as usize;
        let sizes = format!(
            "record {}, charged {charged_bytes}, refined {max_bytes}, counted {counted_bytes}, heap \
             {added_bytes}, peak {peak_bytes}: {workload:?}",
            record.len()
        );
        assert!(counted_bytes <= charged_bytes + STEP_BYTES, "{sizes}");
        assert!(counted_bytes <= max_bytes + 4 * STEP_BYTES, "{sizes}");
        assert!(
            peak_bytes <= max_bytes + 4 * record.len() + UNCOUNTED_BYTES,
            "{sizes}"
        );
        heap_bytes += added_bytes;
    }
    heap_bytes
}

/// Returns the heap bytes that the store of `primary` has.
fn write_documents(primary: &mut Primary, workload: &Workload, random: &mut StdRng) -> isize {
    let documents = (0..workload.document_count).map(|own| workload.generate_document(own, random));
    let documents = Vec::from_iter(documents);
    let batches = documents.chunks(workload.document_count.div_ceil(4));
    write_and_check(primary, &workload.create_indexes(), workload)
        + (batches.map(|commands| write_and_check(primary, commands, workload))).sum::<isize>()
}

/// Loads a snapshot of `source` as a restart does.
fn restart_and_check(source: &Store, shard_count: u32, workload: &Workload) {
    let manifest = source.begin_snapshot();
    let (store, heap_bytes, peak_bytes) = measure_heap(|| {
        let options = create_options(shard_count);
        let loader = Loader::new(options, LoaderOptions::default(), manifest.clone()).unwrap();
        for chunk_id in manifest.list_chunks() {
            let mut bytes = Vec::new();
            let upper_bound = source.read_chunk(&manifest, chunk_id, &mut bytes).unwrap();
            loader.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
        }
        loader.finish().unwrap().store
    });
    let (counted_bytes, source_bytes) = (
        store.get_used_bytes() as usize,
        source.get_used_bytes() as usize,
    );
    let sizes = format!(
        "{shard_count} shards: source {source_bytes}, counted {counted_bytes}, heap {heap_bytes}, peak \
         {peak_bytes}: {workload:?}"
    );
    assert!(
        heap_bytes as usize <= counted_bytes * 9 / 8 + UNCOUNTED_BYTES,
        "{sizes}"
    );
    assert!(
        counted_bytes <= source_bytes * 9 / 8 + 4 * STEP_BYTES,
        "{sizes}"
    );
    assert!(peak_bytes <= 3 * counted_bytes + UNCOUNTED_BYTES, "{sizes}");
}

#[test]
fn allocate_no_more_than_the_charge_in_apply_and_in_a_restart() {
    let _lock = MEASUREMENT_LOCK.lock();
    let seed_count = std::env::var("VECGRAFT_SEED_COUNT").map_or(18, |own| own.parse().unwrap());
    for seed in 0..seed_count {
        let random = &mut StdRng::seed_from_u64(seed as u64);
        let workload = &Workload::generate_workload(random);
        let primary = &mut Primary::new(SHARD_COUNTS[seed % SHARD_COUNTS.len()]);
        // Before that, the charge for a rollback could hide a missing one.
        primary.run_batch(&[], &[Maintenance::RaiseClusterVersion(ClusterVersion::V5)]);
        let mut heap_bytes = write_documents(primary, workload, random);
        heap_bytes += write_and_check(primary, &workload.add_fields(), workload);
        let updates =
            (0..workload.document_count / 4).map(|own| workload.generate_document(own, random));
        heap_bytes += write_and_check(primary, &Vec::from_iter(updates), workload);
        let counted_bytes = primary.store.get_used_bytes() as usize;
        assert!(
            heap_bytes as usize <= counted_bytes * 9 / 8 + UNCOUNTED_BYTES,
            "counted {counted_bytes}, heap {heap_bytes}: {workload:?}"
        );
        for shard_count in SHARD_COUNTS {
            restart_and_check(&primary.store, shard_count, workload);
        }
    }
}

#[test]
fn index_short_texts_in_a_few_bytes_each_whether_dense_or_sparse() {
    let _lock = MEASUREMENT_LOCK.lock();
    for (field_count, word_count, max_value_bytes) in [(4, 1, 10), (4, 2, 14), (20, 1, 30)] {
        let workload = &Workload {
            index_count: 1,
            shares_prefix: true,
            kinds: vec![FieldKind::Text],
            field_count,
            vector_field_count: 0,
            value_count: if field_count == 4 { 4 } else { 1 },
            word_count,
            vocabulary_size: 2,
            separator: " ",
            document_count: 100_000,
        };
        let (random, mut primary) = (&mut StdRng::seed_from_u64(0), Primary::new(4));
        primary.write_all(workload.create_indexes());
        primary.write_all(
            (0..workload.document_count).map(|own| workload.generate_document(own, random)),
        );
        let state = primary.store.state.read();
        let filters = state.keyspace.list_filters(&state.catalog.indexes[0]);
        let byte_count: usize = filters.map(|filter| filter.get_memory_bytes()).sum();
        let value_bytes = byte_count / (workload.document_count * workload.value_count);
        assert!(
            value_bytes <= max_value_bytes,
            "{value_bytes}: {workload:?}"
        );
    }
}

/// Returns `used_memory` for the documents of `workload`, in MiB.
fn measure_used_mib(workload: &Workload, repetition_count: usize) -> u64 {
    let _lock = MEASUREMENT_LOCK.lock();
    let (random, mut primary) = (&mut StdRng::seed_from_u64(0), Primary::new(4));
    primary.write_all(workload.create_indexes());
    primary.write_all((0..workload.document_count).map(|number| {
        let mut command = workload.generate_document(number, random);
        if let WriteCommand::HashSet { fields, .. } = &mut command {
            (fields.iter_mut())
                .for_each(|(_, value)| *value = to_bytes(value.repeat(repetition_count)));
        }
        command
    }));
    primary.store.get_used_bytes() >> 20
}

fn create_text_workload(field_count: usize, word_count: usize, vocabulary_size: u32) -> Workload {
    Workload {
        index_count: 1,
        shares_prefix: false,
        kinds: vec![FieldKind::Text],
        field_count,
        vector_field_count: 0,
        value_count: field_count,
        word_count,
        vocabulary_size,
        separator: " ",
        document_count: 100_000,
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn index_tiny_indexes_in_the_memory_of_release_0_3() {
    const VERSION_3_MIB: u64 = 49;
    let workload = Workload {
        index_count: 500,
        document_count: 5000,
        ..create_text_workload(20, 3, 300)
    };
    let used_mib = measure_used_mib(&workload, 1);
    assert!(
        used_mib <= VERSION_3_MIB * 9 / 8,
        "known issue: {used_mib} MiB"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn index_repeated_frequent_words_in_the_memory_of_release_0_3() {
    const VERSION_3_MIB: u64 = 44;
    let used_mib = measure_used_mib(&create_text_workload(1, 10, 300), 8);
    assert!(
        used_mib <= VERSION_3_MIB * 9 / 8,
        "known issue: {used_mib} MiB"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn index_one_word_texts_in_the_memory_of_release_0_3() {
    const VERSION_3_DOCUMENT_BYTES: u64 = 344;
    let workload = create_text_workload(20, 1, 2);
    let document_bytes = (measure_used_mib(&workload, 1) << 20) / workload.document_count as u64;
    assert!(
        document_bytes <= VERSION_3_DOCUMENT_BYTES * 9 / 8,
        "known issue: {document_bytes} bytes for each document"
    );
}

#[test]
fn index_repeated_rare_words_in_about_the_memory_of_single_ones() {
    let [single_bytes, repeated_bytes] = [1, 8].map(|repetition_count| {
        let _lock = MEASUREMENT_LOCK.lock();
        let mut primary = Primary::new(4);
        let definition = create_definition("i", "", vec![("t", FieldKind::Text)]);
        primary.write_one(WriteCommand::CreateIndex(definition.into()));
        primary.write_all((0..10_000).map(|number| {
            let text = format!("w{number} ").repeat(repetition_count);
            fixture::set_field(&number.to_string(), "t", text)
        }));
        primary.store.get_used_bytes()
    });
    assert!(
        repeated_bytes < single_bytes * 3 / 2,
        "{repeated_bytes} against {single_bytes}"
    );
}
