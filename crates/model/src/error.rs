//! Errors that clients see. `Display` gives the RESP error line, prefix included.

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error, serde::Serialize, serde::Deserialize)]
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
    /// The node is not serving reads yet. redis-py takes it for a lost connection.
    #[error("LOADING {0}")]
    Loading(String),
    /// The data that this request needs, such as an index, are not ready. Nothing changed.
    #[error("LOADINGDATA {0}")]
    LoadingData(String),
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
    /// The transaction was not applied. Its client gets a nil reply to `EXEC` instead.
    #[error("ERR a watched key has changed")]
    WatchedKeyChanged,
}

impl CommandError {
    pub fn is_loading(&self) -> bool {
        matches!(self, Self::Loading(_) | Self::LoadingData(_))
    }

    pub fn provokes_resend(&self) -> bool {
        matches!(self, Self::Loading(_) | Self::ReadOnly(_))
    }

    /// Replaces an error after which stock clients resend their whole pipeline by one that they
    /// report. Both mean that this request was not applied.
    pub fn prevent_resend(self) -> Self {
        match self {
            Self::Loading(text) => Self::LoadingData(text),
            Self::ReadOnly(text) => Self::NoReplicas(format!("{text}; the write was not applied")),
            error => error,
        }
    }
}

/// Formats a client's bytes for an error message: quoted, escaped and cut to 64 bytes.
pub fn quote_bytes(bytes: &[u8]) -> String {
    let (shown, omitted) = bytes.split_at(bytes.len().min(64));
    let ellipsis = if omitted.is_empty() { "" } else { "..." };
    format!("'{}{ellipsis}'", shown.escape_ascii())
}
