//! The flags of `vecgraft server` and `vecgraft router`. Each can also be set as `VECGRAFT_<FLAG>`.

use std::net::IpAddr;
use std::path::PathBuf;
use vecgraft_store::VersionRetention;
use vecgraft_transport::parse_cluster_name;

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum VectorStorage {
    Memory,
    Disk,
    /// On other nodes; only for a read replica, which then ignores --data-dir.
    Remote,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum Durability {
    /// A lone primary acknowledges a write once it is fsynced on this node.
    Local,
    /// A write is refused unless a second voter can hold it.
    Durable,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum Failpoint {
    /// Renumbering fails, so the node rebuilds its graphs.
    Renumber,
    /// The second stage of a sync waits for the file `fetch-vectors` in the data directory.
    SecondStage,
    /// The process supports one more cluster version, whose files no release can read.
    NextVersion,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ServerOptions {
    /// Address at which clients and other nodes reach this node [default: the bound address]
    #[arg(long, env = "VECGRAFT_ADVERTISE", value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise: Option<String>,

    /// Directory for the log and checkpoints; optional only on a read replica
    #[arg(
        long,
        env = "VECGRAFT_DATA_DIR",
        required_unless_present = "replica_of"
    )]
    pub data_dir: Option<PathBuf>,

    /// Number of key partitions, 1 to 1024; may change between restarts [default: the core count]
    #[arg(long, env = "VECGRAFT_SHARDS", value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub shards: Option<u32>,

    /// Run as a read replica of the cluster that has any of these nodes
    #[arg(long, env = "VECGRAFT_REPLICA_OF", value_name = "HOST:PORT", value_delimiter = ',',
        value_parser = parse_address, conflicts_with = "voters")]
    pub replica_of: Vec<String>,

    /// Run as one of these voters; give the same list to each
    #[arg(long, env = "VECGRAFT_VOTERS", value_name = "HOST:PORT", value_delimiter = ',',
        value_parser = parse_address)]
    pub voters: Vec<String>,

    /// What a lone primary does with writes; two or more voters are always durable
    #[arg(long, env = "VECGRAFT_DURABILITY", value_enum, default_value_t = Durability::Local)]
    pub durability: Durability,

    /// Where full-precision vectors live
    #[arg(long, env = "VECGRAFT_VECTOR_STORAGE", value_enum, default_value_t = VectorStorage::Memory)]
    pub vector_storage: VectorStorage,

    /// Size of the data at which writes get OOM, such as 64gb [default: what the machine or cgroup has room for]
    #[arg(long, env = "VECGRAFT_MAX_MEMORY", value_name = "SIZE", value_parser = parse_byte_count)]
    pub max_memory: Option<u64>,

    /// Log kept beyond the last checkpoint, so that replicas can resume without a snapshot [default: 1gb]
    #[arg(long, env = "VECGRAFT_LOG_RETENTION", value_name = "SIZE", value_parser = parse_byte_count)]
    pub log_retention: Option<u64>,

    /// Time for which a deleted or expired key keeps its WITHVERSION version
    #[arg(
        long,
        env = "VECGRAFT_VERSION_RETENTION_SECONDS",
        value_name = "SECONDS",
        default_value_t = VersionRetention::default().0.as_secs() as u32,
        value_parser = clap::value_parser!(u32).range(1..)
    )]
    pub version_retention_seconds: u32,

    /// Lag above which /ready fails and Sentinel discovery omits a replica [default: 5000, but
    /// without a primary the most current read replicas stay ready]
    #[arg(long, env = "VECGRAFT_READY_MAX_LAG_MS", value_name = "MS")]
    pub ready_max_lag_ms: Option<u64>,

    /// Execute every search here, also while this node is busy and others are idle
    #[arg(long, env = "VECGRAFT_NO_FORWARDING", value_parser = clap::builder::BoolishValueParser::new())]
    pub no_forwarding: bool,

    #[command(flatten)]
    pub process: ProcessOptions,

    #[command(flatten)]
    pub backup: vecgraft_backup::RepositoryOptions,

    /// Limit on the bytes that a backup uploads each second, such as 100mb [default: none]
    #[arg(long, env = "VECGRAFT_BACKUP_MAX_RATE", value_name = "SIZE", value_parser = parse_byte_count)]
    pub backup_max_rate: Option<u64>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct RouterOptions {
    /// Any nodes of the cluster, such as its voters; the router finds the others
    #[arg(long, env = "VECGRAFT_CLUSTER", value_name = "HOST:PORT", value_delimiter = ',',
        value_parser = parse_address, required = true)]
    pub cluster: Vec<String>,

    #[command(flatten)]
    pub process: ProcessOptions,
}

// The flags that nodes and routers share. A doc comment would replace the help text of both commands.
#[derive(Clone, Debug, clap::Args)]
pub struct ProcessOptions {
    /// Port for clients and, on a node, for replication and consensus
    #[arg(long, env = "VECGRAFT_PORT", default_value_t = 6379)]
    pub port: u16,

    /// Address to listen on
    #[arg(
        long,
        env = "VECGRAFT_BIND",
        value_name = "IP",
        default_value = "127.0.0.1"
    )]
    pub bind: IpAddr,

    /// Name that all nodes of this cluster share, and no other cluster has; optional only on loopback addresses
    #[arg(long, env = "VECGRAFT_CLUSTER_NAME", value_name = "NAME", value_parser = parse_cluster_name)]
    pub cluster_name: Option<String>,

    /// Port for /health, /ready, /metrics and the status page
    #[arg(long, env = "VECGRAFT_HTTP_PORT")]
    pub http_port: Option<u16>,

    /// File with the nodes' secret, which is also the password of the operator `default`
    #[arg(long, env = "VECGRAFT_PASSWORD_FILE", value_name = "FILE")]
    pub password_file: Option<PathBuf>,

    /// File with a line NAME ROLE PASSWORD for each user; ROLE is read-only, read-write or operator
    #[arg(
        long,
        env = "VECGRAFT_USERS_FILE",
        value_name = "FILE",
        requires = "password_file"
    )]
    pub users_file: Option<PathBuf>,

    /// Allow a non-loopback --bind without --password-file
    #[arg(long, env = "VECGRAFT_INSECURE_NO_AUTH", value_parser = clap::builder::BoolishValueParser::new())]
    pub insecure_no_auth: bool,

    /// PEM certificate chain; makes TLS mandatory for clients, other nodes and HTTP
    #[arg(
        long,
        env = "VECGRAFT_TLS_CERT_FILE",
        value_name = "FILE",
        requires = "tls_key_file"
    )]
    pub tls_cert_file: Option<PathBuf>,

    /// PEM private key of --tls-cert-file
    #[arg(
        long,
        env = "VECGRAFT_TLS_KEY_FILE",
        value_name = "FILE",
        requires = "tls_cert_file"
    )]
    pub tls_key_file: Option<PathBuf>,

    /// PEM authority that signed the other nodes' certificates [default: --tls-cert-file]
    #[arg(
        long,
        env = "VECGRAFT_TLS_CA_FILE",
        value_name = "FILE",
        requires = "tls_cert_file"
    )]
    pub tls_ca_file: Option<PathBuf>,

    /// Number of event loops, which on a node also execute searches [default: the core count]
    #[arg(long, env = "VECGRAFT_THREADS", value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,

    /// Limit on client connections; other nodes do not count
    #[arg(long, env = "VECGRAFT_MAX_CLIENTS", default_value_t = 10_000,
        value_parser = clap::value_parser!(u32).range(1..))]
    pub max_clients: u32,

    /// Limit on the buffers of all clients together [default: 1/8 of the memory, at most 4gb]
    #[arg(long, env = "VECGRAFT_MAX_CLIENT_MEMORY", value_name = "SIZE", value_parser = parse_byte_count)]
    pub max_client_memory: Option<u64>,

    /// Time after which a client that reads none of its pending replies is disconnected
    #[arg(
        long,
        env = "VECGRAFT_CLIENT_OUTPUT_TIMEOUT_MS",
        value_name = "MS",
        default_value_t = 60_000
    )]
    pub client_output_timeout_ms: u64,

    /// SLOWLOG keeps the commands that take at least this long
    #[arg(
        long,
        env = "VECGRAFT_SLOWLOG_MS",
        value_name = "MS",
        default_value_t = 10
    )]
    pub slowlog_ms: u32,

    /// Format of the log lines on standard error
    #[arg(long, env = "VECGRAFT_LOG_FORMAT", value_enum, default_value_t = LogFormat::Text)]
    pub log_format: LogFormat,

    /// Log filter: a level, or directives such as info,vecgraft_cluster=debug
    #[arg(long, env = "VECGRAFT_LOG_LEVEL", default_value = "info,openraft=off")]
    pub log_level: String,

    /// Faults to inject, for tests
    #[arg(long, env = "VECGRAFT_FAILPOINTS", value_enum, value_delimiter = ',')]
    pub failpoints: Vec<Failpoint>,
}

fn parse_address(text: &str) -> Result<String, String> {
    match text.trim().rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok_and(|p| p > 0) => {
            Ok(text.trim().to_owned())
        }
        _ => Err("expected HOST:PORT with a port from 1 to 65535".to_owned()),
    }
}

/// Parses a size such as `4096`, `512mb` or `64GiB`. All units are powers of 1,024.
fn parse_byte_count(text: &str) -> Result<u64, String> {
    let digit_count = text.bytes().take_while(u8::is_ascii_digit).count();
    let (digits, unit) = text.split_at(digit_count);
    let shift = match unit.to_ascii_lowercase().as_str() {
        "" | "b" => 0,
        "k" | "kb" | "ki" | "kib" => 10,
        "m" | "mb" | "mi" | "mib" => 20,
        "g" | "gb" | "gi" | "gib" => 30,
        "t" | "tb" | "ti" | "tib" => 40,
        _ => return Err(format!("unknown unit '{unit}': expected kb, mb, gb or tb")),
    };
    let count = digits.parse::<u64>().ok();
    count
        .and_then(|count| count.checked_mul(1 << shift))
        .ok_or_else(|| "expected an integer size below 2^64, such as 512mb".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_sizes_with_binary_units() {
        assert_eq!(parse_byte_count("4096"), Ok(4096));
        assert_eq!(parse_byte_count("512mb"), Ok(512 << 20));
        assert_eq!(parse_byte_count("64GiB"), Ok(64 << 30));
        for text in ["", "gb", "1.5gb", "-1", "99999999999tb"] {
            assert!(parse_byte_count(text).is_err(), "{text}");
        }
    }

    #[test]
    fn reject_address_without_host_or_port() {
        assert!(parse_address("[::1]:7000").is_ok());
        for text in ["host", ":7000", "host:0", "host:70000"] {
            assert!(parse_address(text).is_err(), "{text}");
        }
    }
}
