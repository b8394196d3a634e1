//! A loaded cluster on this machine, on which histories are recorded and checked.
//!
//! The seed fixes the faults, their durations and the roles of their targets. It cannot fix thread
//! timing, so a failed campaign keeps its logs, data and history.

use super::injector::Injector;
use crate::client::driver::Target;
use crate::commands::record::{combine_results, report_history};
use crate::dataset::{DatasetSpec, Distribution, Workload};
use crate::history::availability::Availability;
use crate::process::{LocalCluster, LocalOptions, Placement, list_files};
use crate::workload::Recording;
use crate::workload::loader::{LoadOptions, load_unless_present};
use crate::workload::stress::{StressLoad, StressOptions, record_final_state};
use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use rand::SeedableRng;
use std::path::PathBuf;
use std::time::Duration;

#[derive(Debug, clap::Args)]
pub struct CampaignOptions {
    /// Selects the faults, the data and the writes
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(
        long = "voters",
        default_value = "3",
        value_parser = PossibleValuesParser::new(["3", "5"]).try_map(|text| text.parse::<usize>())
    )]
    voter_count: usize,
    #[arg(long = "read-replicas", default_value = "2", value_parser = crate::parse_positive_count)]
    read_replica_count: usize,
    /// Routers, each of which gets the same load as a node
    #[arg(long = "routers", default_value_t = 0)]
    pub router_count: usize,
    /// Gives the read replicas no data directory; the faults of disks then fail on them
    #[arg(long)]
    diskless_read_replicas: bool,
    /// Keeps every node's vectors in memory, which makes the audit of many documents much faster
    #[arg(long)]
    no_disk_mode: bool,
    /// Number of documents to load first, unless `node-0` in --data-dir is the data directory of a
    /// lone primary that `bench load` has filled
    #[arg(long = "rows", default_value = "100k", value_parser = crate::parse_count)]
    row_count: u32,
    /// Dimension of the vectors
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u32).range(1..=4096))]
    dimension: u32,
    /// Kind of documents and searches
    #[arg(long, value_enum, default_value_t)]
    workload: Workload,
    /// Reads the vectors from a .fbin or .npy file; later writes are its rows plus noise
    #[arg(long, requires = "query_file")]
    base_file: Option<PathBuf>,
    /// Reads the queries from a .fbin or .npy file
    #[arg(long)]
    query_file: Option<PathBuf>,
    #[command(flatten)]
    stress: StressOptions,
    #[command(flatten)]
    local: LocalOptions,
    /// Limit for the cluster to recover from one fault
    #[arg(long = "recovery-seconds", default_value = "120", value_parser = crate::parse_seconds)]
    recovery_timeout: Duration,
}

pub struct Campaign<'a> {
    pub injector: Injector,
    /// Gets the main load of writes.
    pub write_target: Target,
    options: &'a CampaignOptions,
}

impl<'a> Campaign<'a> {
    /// Starts no node yet.
    pub fn create(options: &'a CampaignOptions, allows_partitions: bool) -> Result<Self> {
        let placement = if allows_partitions {
            Placement::Namespaces {
                link_mbit_per_second: None,
            }
        } else {
            Placement::Loopback { first_port: None }
        };
        let node_count = options.voter_count + options.read_replica_count;
        let local = LocalCluster::create_with_routers(
            &options.local,
            placement,
            options.voter_count,
            node_count,
            options.router_count,
        )?;
        let rng = SeedableRng::seed_from_u64(options.seed);
        let mut injector = Injector::new(local, rng, options.recovery_timeout);
        injector.has_diskless_read_replicas = options.diskless_read_replicas;
        injector.allows_disk_mode = !options.no_disk_mode;
        Ok(Self {
            injector,
            write_target: Target::Primary,
            options,
        })
    }

    /// Starts and loads the cluster, then calls `check_histories`.
    pub fn run_histories(
        mut self,
        check_histories: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let result = self
            .start_cluster()
            .and_then(|()| self.start_routers())
            .and_then(|()| check_histories(&mut self));
        result.with_context(|| {
            let local = &mut self.injector.local;
            local.keep_directory();
            format!(
                "seed {} failed, see {}",
                self.options.seed,
                local.directory.display()
            )
        })
    }

    fn start_cluster(&mut self) -> Result<()> {
        let (injector, options) = (&mut self.injector, self.options);
        let is_loaded = !list_files(&injector.local.get_data_directory(0)).is_empty();
        for node in injector.list_nodes().skip(1) {
            let directory = injector.local.get_data_directory(node);
            ensure!(
                list_files(&directory).is_empty(),
                "{} is not empty: --data-dir must hold no earlier run",
                directory.display()
            );
        }
        if is_loaded {
            return injector.grow_lone_primary();
        }
        injector.restore_cluster()?;
        let spec = DatasetSpec {
            seed: options.seed,
            has_fields: true,
            workload: options.workload,
            distribution: match options.workload {
                Workload::Basic => Distribution::Catalog,
                Workload::Marketplace => Distribution::Text,
            },
            base_file: options.base_file.clone(),
            query_file: options.query_file.clone(),
            ..DatasetSpec::create_catalog(options.row_count, options.dimension)
        };
        load_unless_present(&mut injector.local, &spec, LoadOptions::default())?;
        injector.wait_for_recovery()
    }

    fn start_routers(&mut self) -> Result<()> {
        let local = &mut self.injector.local;
        (local.cluster.list_routers()).try_for_each(|router| local.start_router(router, None))
    }

    /// Keeps the load running during `inject_faults`, audits all nodes, and prints one summary line.
    pub fn check_history(
        &mut self,
        inject_faults: impl FnOnce(&mut Injector) -> Result<()>,
    ) -> Result<Availability> {
        let (injector, options) = (&mut self.injector, self.options);
        let mut recording = Recording::begin_workload(
            &injector.local.cluster,
            options.workload,
            options.stress.write_mix,
            options.seed,
        )?;
        let load = StressLoad::start(&mut recording, options.stress, self.write_target)?;
        let result = inject_faults(injector);
        load.stop_clients(&mut recording);
        let result =
            result.and_then(|()| record_final_state(&mut recording, options.recovery_timeout));
        let result = combine_results(result, injector.local.ensure_no_exit());
        recording.events.append(&mut injector.events);
        let history = recording.into_history();
        let result = combine_results(
            report_history(&history, options.stress.recall_sample_count),
            result,
        );
        if result.is_err() {
            let path = injector.local.directory.join("history.bin");
            return combine_results(result, history.write_file(&path));
        }
        result
    }
}
