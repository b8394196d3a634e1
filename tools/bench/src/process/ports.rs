//! Chooses the loopback ports of a local cluster.

use anyhow::{Context, Result, ensure};
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;

/// Below the ephemeral range, so that no outgoing connection takes a stopped node's port.
const PORT_RANGE: std::ops::Range<u16> = 10_000..32_000;

/// Voters store each other's addresses, so a directory keeps the ports that it was first used with.
pub fn choose_ports(
    directory: &Path,
    first_port: Option<u16>,
    node_count: usize,
) -> Result<Vec<u16>> {
    if let Some(first_port) = first_port {
        let ports: Vec<u16> = (first_port..=u16::MAX).take(node_count).collect();
        ensure!(
            ports.len() == node_count,
            "port {first_port} is too high for {node_count} nodes"
        );
        // Otherwise another program on such a port would be taken for the node.
        for &port in &ports {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port))
                .with_context(|| format!("port {port} is not available: choose another --port"))?;
        }
        return Ok(ports);
    }
    let path = directory.join("ports.json");
    let mut ports: Vec<u16> = if path.exists() {
        serde_json::from_slice(&fs_err::read(&path)?)?
    } else {
        Vec::new()
    };
    while ports.len() < node_count {
        let port = rand::random_range(PORT_RANGE);
        match TcpListener::bind((Ipv4Addr::LOCALHOST, port)) {
            Ok(_) if !ports.contains(&port) => ports.push(port),
            Err(error) if error.kind() != std::io::ErrorKind::AddrInUse => return Err(error.into()),
            _ => {}
        }
    }
    fs_err::write(path, serde_json::to_vec(&ports)?)?;
    ports.truncate(node_count);
    Ok(ports)
}
