//! `bench faults`: a seeded sequence of faults under load, checked in histories of bounded size.

mod campaign;
mod disks;
mod injector;
mod scenarios;
mod sequences;
mod soak;
mod upgrade;

pub use soak::{SoakOptions, run_soak};
pub use upgrade::{UpgradeOptions, run_upgrade};

use anyhow::{Result, ensure};
use campaign::{Campaign, CampaignOptions};
use clap::ValueEnum;
use injector::Injector;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use scenarios::Scenario;

#[derive(Debug, clap::Args)]
pub struct FaultOptions {
    /// Number of faults; each kind occurs once before any is repeated
    #[arg(long = "faults", default_value = "200", value_parser = crate::parse_positive_count)]
    fault_count: usize,
    /// Kinds of fault to draw from [default: all]
    #[arg(long = "only", value_enum, value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    /// Kinds of fault to leave out
    #[arg(long = "except", value_enum, value_delimiter = ',')]
    excluded_scenarios: Vec<Scenario>,
    /// Runs on loopback and leaves out the partitions, which need root and iproute2
    #[arg(long)]
    no_partitions: bool,
    /// Faults in each history, which ends with an audit of all nodes and one summary line
    #[arg(long, default_value = "50", value_parser = crate::parse_positive_count)]
    faults_per_history: usize,
    #[command(flatten)]
    campaign: CampaignOptions,
}

pub fn run_faults(options: FaultOptions) -> Result<()> {
    let mut campaign = Campaign::create(&options.campaign, !options.no_partitions)?;
    let scenarios = draw_scenarios(&options, &mut campaign.injector.rng)?;
    campaign.run_histories(|campaign| {
        for scenarios in scenarios.chunks(options.faults_per_history) {
            let run_scenarios = |injector: &mut Injector| {
                scenarios
                    .iter()
                    .try_for_each(|&scenario| scenario.run_scenario(injector))
            };
            campaign.check_history(run_scenarios)?;
        }
        Ok(())
    })
}

fn draw_scenarios(options: &FaultOptions, rng: &mut Xoshiro256PlusPlus) -> Result<Vec<Scenario>> {
    let mut kinds = if options.scenarios.is_empty() {
        Scenario::value_variants().to_vec()
    } else {
        options.scenarios.clone()
    };
    kinds.retain(|kind| !options.excluded_scenarios.contains(kind));
    kinds.retain(|kind| !(options.no_partitions && kind.needs_partitions()));
    kinds.retain(|kind| !kind.needs_router() || options.campaign.router_count > 0);
    ensure!(
        !kinds.is_empty(),
        "--only, --except, --routers and --no-partitions leave no kind of fault"
    );
    let shuffle_kinds = || {
        kinds.shuffle(rng);
        kinds.clone()
    };
    Ok(std::iter::repeat_with(shuffle_kinds)
        .flatten()
        .take(options.fault_count)
        .collect())
}
