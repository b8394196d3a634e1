//! `vecgraft init`: sends `INIT`, which creates a cluster.

use anyhow::Result;
use std::time::Duration;
use vecgraft_bench::client::ConnectionOptions;
use vecgraft_bench::wait_until;

/// Lets a script run the command directly after it has started the node.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub fn run_init(options: &ConnectionOptions) -> Result<()> {
    let cluster = options.create_cluster()?;
    let mut connection = wait_until("a node", CONNECT_TIMEOUT, || cluster.connect_any_node())?;
    println!("{}", connection.call_command(&["INIT"])?.get_text()?);
    Ok(())
}
