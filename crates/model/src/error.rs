//! Errors that clients see. `Display` gives the RESP error line, prefix included.

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum CommandError {
    /// Bad input or an unsupported feature. Nothing changed.
    #[error("ERR {0}")]
    Invalid(String),
    /// A size or count is above its fixed limit. A transaction that writes is refused whole.
    #[error("ERR {0}")]
    LimitExceeded(String),
    /// Clients match this exact text.
    #[error("Unknown Index name")]
    UnknownIndex,
    /// Clients match this exact text.
    #[error("Index already exists")]
    DuplicateIndex,
    /// The node or the index is not serving reads yet.
    #[error("LOADING {0}")]
    Loading(String),
    /// The node is not the primary. The write was not applied.
    #[error("READONLY {0}")]
    ReadOnly(String),
    /// No caught-up voter could hold a durable write. It was not applied.
    #[error("NOREPLICAS {0}")]
    NoReplicas(String),
    /// The memory or disk limit is reached. The write was not applied.
    #[error("OOM {0}")]
    OutOfMemory(String),
    /// A wait ended. For a write, the outcome is unknown.
    #[error("TIMEOUT {0}")]
    Timeout(String),
}

/// Formats a client's bytes for an error message: quoted, escaped and cut to 64 bytes.
pub fn quote_bytes(bytes: &[u8]) -> String {
    let (shown, omitted) = bytes.split_at(bytes.len().min(64));
    let ellipsis = if omitted.is_empty() { "" } else { "..." };
    format!("'{}{ellipsis}'", shown.escape_ascii())
}
