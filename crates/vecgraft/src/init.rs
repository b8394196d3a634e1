//! `vecgraft init`: sends `INIT`, which creates a cluster.

use anyhow::Result;
use std::time::Duration;
use vecgraft_client::{ConnectionOptions, wait_until};

/// Lets a script run the command directly after it has started the node.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub fn run_init(options: &ConnectionOptions) -> Result<()> {
    let cluster = options.create_cluster()?;
    let mut connection = wait_until("a node", CONNECT_TIMEOUT, || cluster.connect_any_node())?;
    let reply = loop {
        match connection.call_command(&["INIT"]) {
            // The node has waited for its backup before this reply, so the loop needs no delay.
            Err(error) if error.to_string().contains("is still loading its backup") => {}
            result => break result?,
        }
    };
    println!("{}", reply.get_text()?);
    Ok(())
}
