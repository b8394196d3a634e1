//! `bench upgrade`: replaces every node and router under load, rolls them back, replaces them again
//! and finalizes the upgrade. The failpoint `next-version` stands for the next release.

use super::campaign::{Campaign, CampaignOptions};
use super::injector::Injector;
use crate::client::driver::Target;
use crate::process::Signal;
use anyhow::{Result, ensure};

const NEXT_RELEASE_FLAGS: &str = "--failpoints next-version";

#[derive(Debug, clap::Args)]
#[command(mut_arg("router_count", |argument| argument.default_value("2")))]
pub struct UpgradeOptions {
    /// Limit on the time between two acknowledged writes of the router that gets the main load
    #[arg(long, default_value_t = 500)]
    max_write_gap_ms: u64,
    #[command(flatten)]
    campaign: CampaignOptions,
}

pub fn run_upgrade(options: UpgradeOptions) -> Result<()> {
    ensure!(
        options.campaign.router_count > 0,
        "--routers must be 1 or more"
    );
    let mut campaign = Campaign::create(&options.campaign, false)?;
    campaign.injector.log_retention = "1gb";
    // It stands for a load balancer's other routers, so it is upgraded before the load starts.
    let main_router = campaign.injector.local.cluster.list_routers().end - 1;
    campaign.write_target = Target::Node(main_router);
    campaign.run_histories(|campaign| {
        replace_process(&mut campaign.injector, main_router, NEXT_RELEASE_FLAGS)?;
        campaign.injector.events.clear();
        let availability =
            campaign.check_history(|injector| replace_releases(injector, main_router))?;
        let router = &availability.routers[availability.routers.len() - 1];
        ensure!(
            router.failed_search_count + router.failed_write_count == 0
                && router.longest_write_gap_ms <= options.max_write_gap_ms,
            "the clients of the last router noticed the upgrade: {router:?}"
        );
        let rebuilds = availability.unforced_rebuilds;
        ensure!(
            rebuilds.is_empty(),
            "nodes rebuilt their graphs: {rebuilds:?}"
        );
        Ok(())
    })
}

fn replace_releases(injector: &mut Injector, main_router: usize) -> Result<()> {
    let first_version = list_cluster_versions(injector)?[0];
    for (name, flags) in [
        ("upgrade", NEXT_RELEASE_FLAGS),
        ("rollback", ""),
        ("upgrade", NEXT_RELEASE_FLAGS),
    ] {
        // Routers, read replicas and followers precede the primary.
        let (primary, mut nodes) = (
            injector.local.cluster.find_primary()?,
            Vec::from_iter((0..main_router).rev()),
        );
        nodes.sort_by_key(|node| *node == primary);
        for node in nodes {
            injector.run_fault(name, |injector| replace_process(injector, node, flags))?;
        }
        ensure_cluster_version(injector, first_version)?;
    }
    injector.run_fault("finalize", |injector| {
        injector.call_primary("UPGRADE FINALIZE")
    })?;
    // Reads the new formats from its directory and from the stream.
    let read_replica = injector.list_read_replicas().start;
    injector.run_fault("restart", |injector| {
        replace_process(injector, read_replica, NEXT_RELEASE_FLAGS)
    })?;
    ensure_cluster_version(injector, first_version + 1)
}

fn replace_process(injector: &mut Injector, node: usize, flags: &str) -> Result<()> {
    let is_primary = node == injector.local.cluster.get_primary();
    (
        injector.fault.needs_election,
        injector.fault.is_single_failover,
    ) = (is_primary, is_primary);
    injector.stop_nodes(&[node], Signal::SIGTERM)?;
    match injector.list_nodes().contains(&node) {
        true => injector.start_node_with_flags(node, flags),
        false => injector.local.start_router_with_flags(node, None, flags),
    }
}

fn list_cluster_versions(injector: &Injector) -> Result<Vec<u64>> {
    let fetch_version =
        |node| (injector.local.cluster.fetch_info(node)?).get_integer("cluster_version");
    injector.list_nodes().map(fetch_version).collect()
}

fn ensure_cluster_version(injector: &Injector, expected: u64) -> Result<()> {
    let versions = list_cluster_versions(injector)?;
    ensure!(
        versions.iter().all(|version| *version == expected),
        "the nodes have the cluster versions {versions:?}: expected {expected}"
    );
    Ok(())
}
