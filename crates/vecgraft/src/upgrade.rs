//! `vecgraft finalize-upgrade`: sends `UPGRADE FINALIZE` to the primary.

use anyhow::Result;
use vecgraft_client::ConnectionOptions;

pub fn run_finalize_upgrade(options: &ConnectionOptions) -> Result<()> {
    let reply = (options.connect_primary()?).call_command(&["UPGRADE", "FINALIZE"])?;
    println!("the cluster version is {}", reply.get_integer()?);
    Ok(())
}
