//! Measures plan, apply, redo, reads and index maintenance in one process, without log or sockets.
//!
//! `cargo run --release -p vecgraft-store --example measure_store -- --count 1000000`

use bytes::Bytes;
use clap::Parser;
use rand::prelude::*;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use vecgraft_model::*;
use vecgraft_store::*;

/// The allocator of the server.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    count: usize,
    #[arg(long, default_value_t = 128)]
    dimension: u32,
    /// An .fbin file of `dimension`. Without it the vectors are uniform random.
    #[arg(long)]
    vectors: Option<PathBuf>,
    /// Uses a FLAT index, which leaves only the cost of the store itself.
    #[arg(long)]
    flat: bool,
    /// Gives each document a TAG and a NUMERIC field too.
    #[arg(long)]
    filters: bool,
    #[arg(long, default_value_t = 16)]
    shards: u32,
    #[arg(long, default_value_t = 4096)]
    load_batch_size: usize,
    /// Writes in each of the phases after the load.
    #[arg(long, default_value_t = 100_000)]
    write_count: usize,
}

struct Benchmark {
    arguments: Arguments,
    random: SmallRng,
    vectors: Bytes,
    next_vector_index: usize,
    key_count: usize,
    store: Store,
    planner: Planner,
    log: Vec<(LogIndex, Bytes)>,
}

#[derive(Default)]
struct Timings {
    plan: Duration,
    apply: Duration,
    longest_batch: Duration,
    record_bytes: usize,
}

fn main() -> std::io::Result<()> {
    let arguments = Arguments::parse();
    let (count, write_count) = (arguments.count, arguments.write_count);
    let mut benchmark = Benchmark::new(arguments)?;
    let old_resident_bytes = read_resident_bytes()?;
    benchmark.run_phase("create index", 1, 1, Benchmark::create_index);
    benchmark.run_phase(
        "load",
        count,
        benchmark.arguments.load_batch_size,
        Benchmark::create_insert,
    );
    let log_bytes: usize = benchmark.log.iter().map(|(_, record)| record.len()).sum();
    println!(
        "bytes per document: {} counted, {} resident",
        benchmark.store.get_memory_bytes() as usize / count,
        (read_resident_bytes()? - old_resident_bytes).saturating_sub(log_bytes) / count
    );
    let follower = create_store(24);
    benchmark.measure_follower("redo load", &follower, count, true);
    for (batch_size, uses_redo) in [(1, false), (16, false), (256, false), (16, true)] {
        let name = format!("mixed, batch {batch_size}");
        let write_count = write_count.min(5000 * batch_size);
        benchmark.run_phase(
            &name,
            write_count,
            batch_size,
            Benchmark::create_mixed_write,
        );
        benchmark.measure_follower(
            if uses_redo { "  redo" } else { "  follow" },
            &follower,
            write_count,
            uses_redo,
        );
    }
    drop(follower);
    for batch_size in [1, 256] {
        benchmark.run_phase(
            &format!("field only, batch {batch_size}"),
            write_count,
            batch_size,
            Benchmark::create_field_write,
        );
    }
    benchmark.measure_reads();
    benchmark.measure_maintenance("drop index", |_| drop_index(false));
    benchmark.measure_maintenance("backfill", Benchmark::create_index);
    benchmark.measure_maintenance("drop index and documents", |_| drop_index(true));
    Ok(())
}

impl Benchmark {
    fn new(arguments: Arguments) -> std::io::Result<Self> {
        let mut random = SmallRng::seed_from_u64(1);
        let vectors = match &arguments.vectors {
            Some(path) if path.extension().is_none_or(|name| name != "fbin") => {
                return Err(std::io::Error::other("--vectors is not a .fbin file"));
            }
            Some(path) => Bytes::from(std::fs::read(path)?).slice(8..),
            None => (0..arguments.dimension * 200_003)
                .flat_map(|_| random.random::<f32>().to_le_bytes())
                .collect(),
        };
        Ok(Self {
            store: create_store(arguments.shards),
            arguments,
            random,
            vectors,
            next_vector_index: 0,
            key_count: 0,
            planner: Planner::new(),
            log: Vec::new(),
        })
    }

    fn run_batch(&mut self, transactions: &[Transaction], timings: &mut Timings) {
        let start = Instant::now();
        let batch = self.planner.plan(&self.store, transactions, &[], 0);
        let plan_time = start.elapsed();
        if let Some(record) = batch.record {
            let log_index = self.store.get_cursor().log_index + 1;
            self.store
                .apply(log_index, &record)
                .expect("the record must apply");
            timings.record_bytes += record.len();
            self.log.push((log_index, record));
        }
        let batch_time = start.elapsed();
        timings.plan += plan_time;
        timings.apply += batch_time - plan_time;
        timings.longest_batch = timings.longest_batch.max(batch_time);
        assert!(
            !batch
                .results
                .iter()
                .any(|result| matches!(result.replies[0], Reply::Error(_)))
        );
    }

    fn run_phase(
        &mut self,
        name: &str,
        write_count: usize,
        batch_size: usize,
        create_write: fn(&mut Self) -> WriteCommand,
    ) {
        let mut timings = Timings::default();
        for start in (0..write_count).step_by(batch_size) {
            let transactions: Vec<_> = (start..write_count.min(start + batch_size))
                .map(|_| vec![DataCommand::Write(create_write(self))])
                .collect();
            self.run_batch(&transactions, &mut timings);
        }
        timings.print_summary(name, write_count);
    }

    fn measure_follower(
        &mut self,
        name: &str,
        follower: &Store,
        write_count: usize,
        uses_redo: bool,
    ) {
        let (log, start) = (std::mem::take(&mut self.log), Instant::now());
        if uses_redo {
            let entries_per_call = (log.len() * 200_000 / write_count).max(1);
            log.chunks(entries_per_call)
                .for_each(|entries| follower.redo(entries).expect("redo must succeed"));
        } else {
            log.iter().for_each(|(index, record)| {
                _ = follower.apply(*index, record).expect("apply must succeed")
            });
        }
        println!(
            "{name}: {:.3} µs per write",
            divide_microseconds(start.elapsed(), write_count)
        );
        assert_eq!(
            follower.read(&[ReadCommand::Digest]),
            self.store.read(&[ReadCommand::Digest])
        );
    }

    fn measure_reads(&mut self) {
        let commands: Vec<_> = (0..200_000)
            .map(|_| ReadCommand::HashGet {
                key: self.choose_key(),
                field: "v".into(),
            })
            .collect();
        let start = Instant::now();
        commands
            .chunks(1)
            .for_each(|command| _ = self.store.read(command));
        println!(
            "HGET of a vector: {:.3} µs",
            divide_microseconds(start.elapsed(), commands.len())
        );
        let (mut cursor, mut key_count, start) = (0, 0, Instant::now());
        while key_count == 0 || (cursor != 0 && key_count < 1_000_000) {
            let result = self.store.read(&[ReadCommand::Scan {
                cursor,
                pattern: None,
                count: 1000,
            }]);
            let Reply::Array(parts) = &result.replies[0] else {
                panic!("SCAN failed")
            };
            let [Reply::Bulk(text), Reply::Array(keys)] = &parts[..] else {
                panic!("SCAN failed")
            };
            cursor = String::from_utf8_lossy(text)
                .parse()
                .expect("the cursor must be an integer");
            key_count += keys.len();
        }
        println!(
            "SCAN: {:.3} µs per key",
            divide_microseconds(start.elapsed(), key_count)
        );
    }

    fn measure_maintenance(&mut self, name: &str, create_write: fn(&mut Self) -> WriteCommand) {
        let (mut timings, key_count) = (Timings::default(), self.store.get_key_count());
        let transaction = vec![DataCommand::Write(create_write(self))];
        self.run_batch(&[transaction], &mut timings);
        while self.planner.has_pending_work(&self.store, 0) {
            self.log.clear();
            self.run_batch(&[], &mut timings);
        }
        timings.print_summary(name, key_count as usize);
    }

    fn create_index(&mut self) -> WriteCommand {
        let vector_kind = FieldKind::Vector(VectorOptions {
            algorithm: if self.arguments.flat {
                VectorAlgorithm::Flat
            } else {
                VectorAlgorithm::Graph
            },
            format: VectorFormat {
                element_type: ElementType::Float32,
                dimension: self.arguments.dimension,
            },
            metric: Metric::L2,
            target_recall: DEFAULT_TARGET_RECALL,
            m: None,
            ef_construction: None,
            compression: None,
            ef_runtime: None,
        });
        let tag_kind = FieldKind::Tag {
            separator: b',',
            is_case_sensitive: false,
        };
        let fields = [
            ("v", vector_kind),
            ("cat", tag_kind),
            ("price", FieldKind::Numeric),
        ]
        .into_iter();
        let define_field = |(name, kind): (&'static str, _)| FieldDefinition {
            identifier: name.into(),
            attribute: name.into(),
            kind,
            options: Default::default(),
        };
        WriteCommand::CreateIndex(Box::new(IndexDefinition {
            name: "products".into(),
            prefixes: vec!["p:".into()],
            fields: fields
                .take(if self.arguments.filters { 3 } else { 1 })
                .map(define_field)
                .collect(),
            skips_initial_scan: false,
            options: Default::default(),
        }))
    }

    fn create_insert(&mut self) -> WriteCommand {
        self.key_count += 1;
        self.create_vector_write(format!("p:{}", self.key_count).into())
    }

    fn create_vector_write(&mut self, key: Bytes) -> WriteCommand {
        let vector_bytes = 4 * self.arguments.dimension as usize;
        let offset = self.next_vector_index * vector_bytes % self.vectors.len();
        self.next_vector_index += 1;
        let mut fields = vec![(
            "v".into(),
            Bytes::copy_from_slice(&self.vectors[offset..][..vector_bytes]),
        )];
        if self.arguments.filters {
            fields.push((
                "cat".into(),
                format!("c{}", self.random.random_range(0..1000)).into(),
            ));
            fields.push(self.create_price_field());
        }
        WriteCommand::HashSet {
            key,
            fields,
            replies_ok: false,
        }
    }

    fn create_mixed_write(&mut self) -> WriteCommand {
        let key = self.choose_key();
        match self.random.random_range(0..10) {
            0..4 => self.create_insert(),
            4..7 => self.create_vector_write(key),
            _ => WriteCommand::Delete { keys: vec![key] },
        }
    }

    fn create_field_write(&mut self) -> WriteCommand {
        WriteCommand::HashSet {
            key: self.choose_key(),
            fields: vec![self.create_price_field()],
            replies_ok: false,
        }
    }

    fn create_price_field(&mut self) -> (Bytes, Bytes) {
        (
            "price".into(),
            self.random.random_range(0..100_000).to_string().into(),
        )
    }

    /// Uniform, which is the worst case for caches.
    fn choose_key(&mut self) -> Bytes {
        format!("p:{}", self.random.random_range(1..=self.key_count)).into()
    }
}

impl Timings {
    fn print_summary(&self, name: &str, write_count: usize) {
        println!(
            "{name}: plan {:.3} µs, apply {:.3} µs, {} record bytes per document; {:.3} s in all, longest batch {:.1?}",
            divide_microseconds(self.plan, write_count),
            divide_microseconds(self.apply, write_count),
            self.record_bytes / write_count,
            (self.plan + self.apply).as_secs_f64(),
            self.longest_batch
        );
    }
}

fn create_store(shard_count: u32) -> Store {
    let options = StoreOptions {
        shard_count,
        vector_storage: Default::default(),
        memory_limit_bytes: u64::MAX,
    };
    Store::create(options).expect("--shards must be 1 to 1024")
}

fn drop_index(deletes_documents: bool) -> WriteCommand {
    WriteCommand::DropIndex {
        index_name: "products".into(),
        deletes_documents,
    }
}

fn divide_microseconds(duration: Duration, count: usize) -> f64 {
    duration.as_secs_f64() * 1e6 / count as f64
}

fn read_resident_bytes() -> std::io::Result<usize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let kibibytes = (status.lines()).find_map(|line| {
        line.strip_prefix("VmRSS:")?
            .trim_end_matches("kB")
            .trim()
            .parse::<usize>()
            .ok()
    });
    Ok(1024 * kibibytes.ok_or_else(|| std::io::Error::other("/proc/self/status has no VmRSS"))?)
}
