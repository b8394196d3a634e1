//! `vecgraft status`: the reply of `NODES` as a tree, each node below the one that feeds it.

use anyhow::Result;
use vecgraft_client::ConnectionOptions;
use vecgraft_model::{NodeRole, NodeStatus, ServingState};

const HEADER: [&str; 11] = [
    "NODE",
    "ROLE",
    "STATE",
    "SHARDS",
    "KEYS",
    "POSITION",
    "LAG",
    "SEARCHES/S",
    "LAST SYNC",
    "AGE",
    "",
];

type Row = [String; HEADER.len()];

#[derive(Debug, clap::Args)]
pub struct StatusOptions {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Prints JSON instead of a table
    #[arg(long)]
    json: bool,
}

pub fn run_status(options: StatusOptions) -> Result<()> {
    let reply = options
        .connection
        .connect_any_node()?
        .call_command(&["NODES"])?;
    if options.json {
        println!("{}", reply.get_text()?);
    } else {
        let nodes: Vec<NodeStatus> = serde_json::from_slice(reply.get_bytes()?)?;
        let problems = list_problems(&nodes);
        print!("{}", format_table(nodes));
        for problem in problems {
            println!("warning: {problem}");
        }
    }
    Ok(())
}

fn is_lagging(node: &NodeStatus) -> bool {
    node.state == ServingState::Serving && !node.is_ready
}

fn list_problems(nodes: &[NodeStatus]) -> Vec<String> {
    let mut problems = Vec::new();
    if nodes.iter().all(|node| node.role != NodeRole::Primary) {
        problems.push("no primary: writes are refused".to_owned());
    }
    for node in nodes {
        if !node.is_reachable() {
            problems.push(format!("the voter {} is unreachable", node.address));
        } else if is_lagging(node) {
            problems.push(format!("{} lags and fails /ready", node.address));
        }
    }
    problems.extend(describe_unfinished_upgrade(nodes));
    problems
}

fn describe_unfinished_upgrade(nodes: &[NodeStatus]) -> Option<String> {
    let running = || nodes.iter().filter(|node| node.is_reachable());
    let cluster_version = running().map(|node| node.cluster_version).max()?;
    let max_version = running().map(|node| node.max_cluster_version).max()?;
    let outdated: Vec<_> = (running().filter(|node| node.max_cluster_version < max_version))
        .map(|node| format!("{} ({})", node.address, node.release))
        .collect();
    let next_step = match outdated.is_empty() {
        true => "upgrade the routers too, then run `vecgraft finalize-upgrade`".to_owned(),
        false => format!("these nodes lack it: {}", outdated.join(", ")),
    };
    (cluster_version < max_version).then(|| {
        format!("the upgrade from cluster version {cluster_version} to {max_version} is not finalized; {next_step}")
    })
}

fn format_table(mut nodes: Vec<NodeStatus>) -> String {
    nodes.sort_by_key(|node| (node.role != NodeRole::Primary, node.address.clone()));
    let mut rows = vec![HEADER.map(String::from)];
    while !nodes.is_empty() {
        // Reports of different ages can form a cycle, in which no node is a root.
        let is_root = |node: &NodeStatus| {
            nodes
                .iter()
                .all(|other| node.upstream_address.as_ref() != Some(&other.address))
        };
        let root = nodes.remove(nodes.iter().position(is_root).unwrap_or(0));
        append_subtree(&root, 0, &mut nodes, &mut rows);
    }
    let widths: [usize; HEADER.len()] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| row[column].chars().count())
            .max()
            .unwrap_or(0)
    });
    let format_line = |row: &Row| {
        let line: String = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}  "))
            .collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(format_line).collect()
}

fn append_subtree(
    node: &NodeStatus,
    depth: usize,
    remaining_nodes: &mut Vec<NodeStatus>,
    rows: &mut Vec<Row>,
) {
    rows.push(format_row(node, depth));
    let is_child = |other: &mut NodeStatus| other.upstream_address.as_ref() == Some(&node.address);
    for child in remaining_nodes.extract_if(.., is_child).collect::<Vec<_>>() {
        append_subtree(&child, depth + 1, remaining_nodes, rows);
    }
}

fn format_row(node: &NodeStatus, depth: usize) -> Row {
    let role = match node.role {
        NodeRole::Primary => "primary",
        NodeRole::Voter => "voter",
        NodeRole::ReadReplica => "read replica",
    };
    let progress = node.sync_progress.map(|progress| {
        let (received_mb, total_mb) = (
            progress.received_bytes / 1_000_000,
            progress.total_bytes / 1_000_000,
        );
        format!(
            "{received_mb} of {total_mb} MB in {:.1} s ",
            progress.elapsed_ms as f64 / 1e3
        )
    });
    let vector_percent = node.get_reported_vector_percent();
    let vector_text = match node.state == ServingState::Serving && vector_percent < 100 {
        true => format!("{vector_percent}% of the vectors "),
        false => String::new(),
    };
    let indent = depth
        .checked_sub(1)
        .map(|level| format!("{}└ ", "  ".repeat(level)));
    let format_if_reachable = |text: &dyn ToString| match node.is_reachable() {
        true => text.to_string(),
        false => "-".to_owned(),
    };
    [
        indent.unwrap_or_default() + &node.address,
        role.to_owned(),
        match is_lagging(node) {
            true => "serving, not ready".to_owned(),
            false => node.state.get_name().to_owned(),
        },
        format_if_reachable(&node.shard_count),
        format_if_reachable(&node.key_count),
        format_if_reachable(&node.position),
        format_if_reachable(&format!("{} ms", node.lag_ms)),
        format_if_reachable(&node.searches_per_second),
        format_if_reachable(&node.last_sync_mode.get_name()),
        format!("{:.1} s", node.age_ms as f64 / 1e3),
        vector_text + &progress.unwrap_or_default() + &node.detail,
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_each_node_once_below_its_upstream_even_in_a_cycle() {
        let create_node = |(address, upstream): (&str, Option<&str>)| NodeStatus {
            address: address.into(),
            upstream_address: upstream.map(String::from),
            ..NodeStatus::default()
        };
        let links = [
            ("a:1", Some("b:1")),
            ("b:1", Some("c:1")),
            ("c:1", None),
            ("x:1", Some("y:1")),
            ("y:1", Some("x:1")),
        ];
        let table = format_table(links.map(create_node).into());
        let names: Vec<&str> = table
            .lines()
            .skip(1)
            .map(|line| line.split(":1").next().unwrap())
            .collect();
        assert_eq!(names, ["c", "└ b", "  └ a", "x", "└ y"]);
    }
}
