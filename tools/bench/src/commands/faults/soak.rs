//! `bench soak`: one long history without a pause in the load, with occasional failovers and
//! replicas that leave and join.

use super::campaign::{Campaign, CampaignOptions};
use super::injector::Injector;
use super::scenarios::Scenario;
use crate::summary::wait_with_progress;
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};

const SCENARIOS: [Scenario; 4] = [
    Scenario::ReplaceReadReplica,
    Scenario::KillPrimary,
    Scenario::ReplaceReadReplica,
    Scenario::PlannedFailover,
];

#[derive(Debug, clap::Args)]
pub struct SoakOptions {
    /// Time under load. The history takes about 10 GB of memory an hour, and more while it is checked
    #[arg(long = "seconds", default_value = "3600", value_parser = crate::parse_seconds)]
    duration: Duration,
    /// Time from one recovery to the next fault; every second fault is a failover
    #[arg(long = "pause-seconds", default_value = "60", value_parser = crate::parse_seconds)]
    pause_duration: Duration,
    #[command(flatten)]
    campaign: CampaignOptions,
}

pub fn run_soak(options: SoakOptions) -> Result<()> {
    let mut campaign = Campaign::create(&options.campaign, false)?;
    let injector = &mut campaign.injector;
    injector.log_retention = "1gb";
    let last_of_several_read_replicas = injector.list_read_replicas().skip(1).last();
    injector.long_running_nodes =
        Vec::from_iter([0].into_iter().chain(last_of_several_read_replicas));
    campaign.run_histories(|campaign| {
        let availability = campaign.check_history(|injector| inject_faults(injector, &options))?;
        let rebuilds = availability.unforced_rebuilds;
        ensure!(
            rebuilds.is_empty(),
            "nodes rebuilt their graphs: {rebuilds:?}"
        );
        Ok(())
    })
}

fn inject_faults(injector: &mut Injector, options: &SoakOptions) -> Result<()> {
    let start = Instant::now();
    for scenario in SCENARIOS.into_iter().cycle() {
        let remaining = options.duration.saturating_sub(start.elapsed());
        wait_with_progress("soak", remaining.min(options.pause_duration), || {
            format!(
                "{} s of {} s",
                start.elapsed().as_secs(),
                options.duration.as_secs()
            )
        });
        if remaining <= options.pause_duration {
            break;
        }
        // A long-running primary hands over, so that its successor is killed instead.
        let primary = injector.local.cluster.get_primary();
        if scenario == Scenario::KillPrimary && injector.long_running_nodes.contains(&primary) {
            Scenario::PlannedFailover.run_scenario(injector)?;
        }
        scenario.run_scenario(injector)?;
    }
    Ok(())
}
