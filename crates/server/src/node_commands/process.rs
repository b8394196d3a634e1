//! The commands that concern only this process, which can be a node or a router.

use crate::server::Server;
use bytes::Bytes;
use std::time::SystemTime;
use vecgraft_model::{GlobPattern, Reply};
use vecgraft_protocol::{ConfigChange, build_map, build_text};

pub fn list_clients<B>(server: &Server<B>) -> String {
    let clients = server.clients.list_clients();
    clients.iter().map(|client| client.format_line()).collect()
}

pub fn kill_client<B>(server: &Server<B>, client_id: u64) -> Reply {
    let client = server.clients.find_client(client_id);
    let is_found = client.inspect(|client| client.request_close()).is_some();
    Reply::Integer(is_found.into())
}

pub fn get_time() -> Reply {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Reply::Array(vec![
        build_text(time.as_secs()),
        build_text(time.subsec_micros()),
    ])
}

pub fn set_config<B>(server: &Server<B>, changes: &[ConfigChange]) -> Reply {
    for change in changes {
        match *change {
            ConfigChange::SlowLogThresholdUs(threshold_us) => {
                server.slow_log.set_threshold_us(threshold_us)
            }
            ConfigChange::SlowLogEntryLimit(limit) => server.slow_log.set_entry_limit(limit),
        }
    }
    Reply::OK
}

/// Reports the Redis parameters that have a counterpart here. `redis-benchmark` reads the first two.
pub fn get_config<B>(server: &Server<B>, patterns: &[Bytes]) -> Reply {
    let parameters = [
        ("save", build_text("")),
        ("appendonly", build_text("yes")),
        ("appendfsync", build_text("always")),
        ("databases", build_text(1)),
        ("maxclients", build_text(server.settings.max_client_count)),
        ("maxmemory", build_text(server.settings.max_memory_bytes)),
        ("maxmemory-policy", build_text("noeviction")),
        ("port", build_text(server.port)),
        (
            "slowlog-log-slower-than",
            build_text(server.slow_log.get_threshold_us()),
        ),
        (
            "slowlog-max-len",
            build_text(server.slow_log.get_entry_limit()),
        ),
    ];
    // A pattern that is too long matches nothing.
    let globs: Vec<_> = (patterns.iter())
        .flat_map(|pattern| GlobPattern::compile_pattern(&pattern.to_ascii_lowercase()))
        .collect();
    let is_requested = |name: &str| globs.iter().any(|glob| glob.matches_text(name.as_bytes()));
    build_map(
        parameters
            .into_iter()
            .filter(|(name, _)| is_requested(name)),
    )
}
