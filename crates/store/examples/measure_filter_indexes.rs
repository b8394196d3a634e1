//! Measures what the filter indexes cost a sync, a redo, an apply and a search, in one process.
//! Documents have two tags, two numbers, a 12-word title and a `FLAT` vector of one element.
//!
//! `cargo run --release -p vecgraft-store --example measure_filter_indexes -- --count 20000000`

use bytes::Bytes;
use clap::Parser;
use rand::prelude::*;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::ops::Bound::Included;
use std::time::Instant;
use vecgraft_model::*;
use vecgraft_store::*;

/// The allocator of the server.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_WRITE_COUNT: usize = 256;
/// The writes in one batch of a replica's redo, at 128 dimensions.
const REDO_WRITE_COUNT: usize = 30_000;
const WORD_COUNT: f64 = 100_000.0;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2_000_000)]
    count: usize,
    #[arg(long)]
    without_vectors: bool,
    #[arg(long)]
    without_fields: bool,
}

fn main() {
    let arguments = Arguments::parse();
    let mut random = SmallRng::seed_from_u64(1);
    let (primary, mut planner) = (Store::create(create_options(16)).unwrap(), Planner::new());
    let mut commit_batch = |commands: Vec<WriteCommand>| {
        let create_transaction = |command| vec![DataCommand::Write(command)];
        let transactions = Vec::from_iter(commands.into_iter().map(create_transaction));
        let record = planner
            .plan(&primary, &transactions, &[], 1)
            .record
            .unwrap();
        let log_index = primary.get_cursor().log_index + 1;
        primary.apply(log_index, &record).unwrap();
        (log_index, record)
    };
    commit_batch(vec![create_index(&arguments)]);
    for first_index in (0..arguments.count).step_by(4096) {
        let key_indexes = first_index..arguments.count.min(first_index + 4096);
        commit_batch(
            key_indexes
                .map(|index| create_write(&arguments, &mut random, index))
                .collect(),
        );
    }
    println!(
        "bytes per document: {}",
        primary.get_memory_bytes() / arguments.count as u64
    );
    let manifest = primary.begin_snapshot();
    let read_chunk = |chunk_id| {
        let mut bytes = Vec::new();
        (
            chunk_id,
            primary.read_chunk(&manifest, chunk_id, &mut bytes).unwrap(),
            bytes,
        )
    };
    let chunks = Vec::from_iter(manifest.list_chunks().into_iter().map(read_chunk));
    let load_replica = || {
        let loader = Loader::new(
            create_options(24),
            LoaderOptions::default(),
            manifest.clone(),
        )
        .unwrap();
        chunks
            .par_iter()
            .for_each(|(chunk_id, upper_bound, bytes)| {
                loader.load_chunk(*chunk_id, *upper_bound, bytes).unwrap();
            });
        loader.finish().unwrap().store
    };
    (0..2).for_each(|_| drop(measure_step("load", load_replica)));
    let replica = measure_step("load", load_replica);
    let mut write_entries = |write_count: usize| {
        let generate_batch = |_| {
            let generate_write = |_| {
                let key_index = random.random_range(0..arguments.count * 5 / 4);
                create_write(&arguments, &mut random, key_index)
            };
            commit_batch((0..BATCH_WRITE_COUNT).map(generate_write).collect())
        };
        Vec::from_iter((0..write_count / BATCH_WRITE_COUNT).map(generate_batch))
    };
    let entries = write_entries(10 * REDO_WRITE_COUNT);
    measure_step("redo 300,000", || {
        let mut batches = entries.chunks(REDO_WRITE_COUNT / BATCH_WRITE_COUNT);
        batches
            .try_for_each(|entries| replica.redo(entries))
            .unwrap();
    });
    replica.verify().unwrap();
    let entries = write_entries(100_000);
    measure_step("apply 100,000", || {
        (entries.iter()).for_each(|(index, record)| _ = replica.apply(*index, record).unwrap());
    });
    if !arguments.without_fields {
        measure_searches(&arguments, &replica);
    }
}

fn measure_step<Output>(name: &str, run_step: impl FnOnce() -> Output) -> Output {
    let get_cpu_seconds = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let (start, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
    let output = run_step();
    let (seconds, cpu_seconds) = (
        start.elapsed().as_secs_f64(),
        get_cpu_seconds() - start_cpu_seconds,
    );
    println!("{name}: {seconds:.3} s, {cpu_seconds:.3} s of CPU");
    output
}

fn measure_searches(arguments: &Arguments, store: &Store) {
    let create_range = |upper| Filter::Numeric {
        attribute: "price".into(),
        lower: Included(0.0),
        upper: Included(upper),
    };
    let tag = Filter::Tag {
        attribute: "brand".into(),
        tags: vec!["w300".into()],
    };
    let filters = [
        ("*", Filter::All),
        ("10% range", create_range(0.1)),
        ("0.1% range", create_range(0.001)),
        ("0.04% tag", tag),
    ];
    for (name, filter) in filters {
        let unsorted = SearchRequest {
            index_name: "index".into(),
            filter,
            knn: None,
            projection: Projection::KeysOnly,
            timeout: None,
            scoring: Default::default(),
            sort_order: None,
            offset: 0,
            limit: 10,
        };
        let (mut sorted, mut nearest) = (unsorted.clone(), unsorted.clone());
        sorted.sort_order = Some(SortOrder {
            attribute: "stock".into(),
            is_descending: false,
        });
        nearest.knn = Some(KnnClause {
            attribute: "vector".into(),
            neighbor_count: 10,
            vector: Bytes::copy_from_slice(&0.5_f32.to_le_bytes()),
            score_field: None,
            ef_runtime: None,
            epsilon: 0.0,
        });
        let requests = [("unsorted", unsorted), ("SORTBY", sorted), ("KNN", nearest)];
        for (kind, request) in &requests[..3 - usize::from(arguments.without_vectors)] {
            let (mut context, mut response) = Default::default();
            measure_step(&format!("20 searches, {name}, {kind}"), || {
                (0..20).for_each(|_| store.search(request, &mut context, &mut response).unwrap());
            });
        }
    }
}

fn create_options(shard_count: u32) -> StoreOptions {
    StoreOptions {
        shard_count,
        vector_storage: Default::default(),
        memory_limit_bytes: u64::MAX,
    }
}

fn create_index(arguments: &Arguments) -> WriteCommand {
    let tag = FieldKind::Tag {
        separator: b',',
        is_case_sensitive: false,
    };
    let vector = FieldKind::Vector(VectorOptions {
        algorithm: VectorAlgorithm::Flat,
        format: VectorFormat {
            element_type: ElementType::Float32,
            dimension: 1,
        },
        metric: Metric::L2,
        target_recall: DEFAULT_TARGET_RECALL,
        m: None,
        ef_construction: None,
        compression: None,
        ef_runtime: None,
    });
    let kinds = [
        tag.clone(),
        tag,
        FieldKind::Numeric,
        FieldKind::Numeric,
        FieldKind::Text,
        vector,
    ];
    let fields = select_fields(arguments, kinds).map(|(name, kind)| FieldDefinition {
        identifier: name.clone(),
        attribute: name,
        kind,
        options: Default::default(),
    });
    WriteCommand::CreateIndex(Box::new(IndexDefinition {
        name: "index".into(),
        prefixes: Vec::new(),
        fields: fields.collect(),
        skips_initial_scan: false,
        options: Default::default(),
    }))
}

fn select_fields<Value>(
    arguments: &Arguments,
    values: [Value; 6],
) -> impl Iterator<Item = (Bytes, Value)> {
    let names = ["category", "brand", "price", "stock", "title", "vector"].map(Bytes::from);
    (names.into_iter().zip(values))
        .take(6 - usize::from(arguments.without_vectors))
        .skip(5 * usize::from(arguments.without_fields))
}

/// Terms follow Zipf's law.
fn create_write(arguments: &Arguments, random: &mut SmallRng, key_index: usize) -> WriteCommand {
    let mut generate_term =
        |term_count: f64| format!("w{}", term_count.powf(random.random()) as u32);
    let (category, brand) = (generate_term(100.0), generate_term(5000.0));
    let title = [(); 12].map(|()| generate_term(WORD_COUNT)).join(" ");
    let [price, stock] = [(); 2].map(|()| format!("{:.6}", random.random::<f64>()));
    let vector = random.random::<f32>().to_le_bytes().to_vec();
    let values = [
        category.into_bytes(),
        brand.into(),
        price.into(),
        stock.into(),
        title.into(),
        vector,
    ];
    WriteCommand::HashSet {
        key: format!("product:{key_index}").into(),
        fields: select_fields(arguments, values.map(Bytes::from)).collect(),
        replies_ok: false,
    }
}
