//! The hashes of a running Redis, with their expiry times. An offset is a `SCAN` cursor.

use super::batch::{Batch, Source};
use crate::row::{Row, Value};
use crate::scan::{Dialect, Document, Page, Scanner};
use crate::session::{REPLY_TIMEOUT, retry_attempt};
use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;
use std::path::PathBuf;
use vecgraft_client::{AccessOptions, Connection, Connector, Refusal};

/// The offset after the last page, whose cursor is that of the first.
const END_OFFSET: u64 = u64::MAX;
const DEFAULT_PORT: u16 = 6379;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Import from Redis")]
pub struct RedisOptions {
    /// Copies the hashes of a running Redis: redis://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE], or rediss:// for TLS
    #[arg(
        long = "from-redis",
        env = "VECGRAFT_FROM_REDIS",
        hide_env_values = true,
        value_name = "URL"
    )]
    pub redis_url: Option<String>,
    /// File that holds the password of that Redis, which then need not be in the URL
    #[arg(long, env = "VECGRAFT_REDIS_PASSWORD_FILE", value_name = "FILE")]
    redis_password_file: Option<PathBuf>,
    /// PEM authorities for rediss://
    #[arg(
        long,
        env = "VECGRAFT_REDIS_TLS_CA_FILE",
        value_name = "FILE",
        default_value = "/etc/ssl/certs/ca-certificates.crt"
    )]
    redis_tls_ca_file: PathBuf,
    /// PEM client certificate for rediss://
    #[arg(
        long,
        env = "VECGRAFT_REDIS_TLS_CERT_FILE",
        value_name = "FILE",
        requires = "redis_tls_key_file"
    )]
    redis_tls_cert_file: Option<PathBuf>,
    /// PEM private key of --redis-tls-cert-file
    #[arg(
        long,
        env = "VECGRAFT_REDIS_TLS_KEY_FILE",
        value_name = "FILE",
        requires = "redis_tls_cert_file"
    )]
    redis_tls_key_file: Option<PathBuf>,
}

#[derive(Debug, Default, PartialEq)]
struct RedisUrl {
    uses_tls: bool,
    user: Option<String>,
    password: Option<Vec<u8>>,
    address: String,
    database: u32,
}

/// The messages omit the URL, which can hold a password.
fn parse_url(url: &str) -> Result<RedisUrl> {
    const EXPECTED_FORM: &str =
        "--from-redis is invalid: expected redis://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE]";
    let (scheme, rest) = url.split_once("://").unwrap_or(("redis", url));
    let (credentials, location) = rest.rsplit_once('@').unwrap_or(("", rest));
    // As in redis-cli, credentials without a colon are a password.
    let (user, password) = credentials.split_once(':').unwrap_or(("", credentials));
    let (address, database) = location.split_once('/').unwrap_or((location, ""));
    ensure!(
        matches!(scheme, "redis" | "rediss") && !address.is_empty(),
        EXPECTED_FORM
    );
    Ok(RedisUrl {
        uses_tls: scheme == "rediss",
        user: (!user.is_empty()).then(|| percent_decode_str(user).decode_utf8_lossy().into()),
        password: (!password.is_empty()).then(|| percent_decode_str(password).collect()),
        address: match address.ends_with(']') || !address.contains(':') {
            true => format!("{address}:{DEFAULT_PORT}"),
            false => address.to_owned(),
        },
        database: match database {
            "" => 0,
            _ => database.parse().context(EXPECTED_FORM)?,
        },
    })
}

#[derive(Clone)]
pub struct RedisInput {
    pub address: String,
    pub version: String,
    connector: Connector,
    database: u32,
    /// A cursor is valid only for the process that issued it.
    run_id: String,
    dialect: Dialect,
    key_prefix: String,
}

impl RedisInput {
    pub fn connect(url: &str, options: &RedisOptions, key_prefix: &str) -> Result<Self> {
        let url = parse_url(url)?;
        ensure!(
            url.uses_tls || options.redis_tls_cert_file.is_none(),
            "--redis-tls-cert-file needs a rediss:// URL"
        );
        let access = AccessOptions {
            user: url.user,
            password_file: options.redis_password_file.clone(),
            tls_ca_file: url.uses_tls.then(|| options.redis_tls_ca_file.clone()),
            tls_cert_file: options.redis_tls_cert_file.clone(),
            tls_key_file: options.redis_tls_key_file.clone(),
            ..AccessOptions::default()
        };
        let mut connector = access.create_connector()?;
        if let Some(password) = url.password.filter(|_| access.password_file.is_none()) {
            connector = connector.with_password(password);
        }
        let mut connection = open_database(&connector, &url.address, url.database)?;
        let info = connection.fetch_info()?;
        if info.get_text("cluster_enabled") == "1" {
            eprintln!(
                "{} is one node of a Redis Cluster: repeat the import for each primary.",
                url.address
            );
        }
        ensure!(
            info.get_text("master_link_status") != "down",
            "{} is a replica without a link to its primary, so its keys may be missing or outdated: \
             import from the primary, or promote it with REPLICAOF NO ONE",
            url.address
        );
        // Any other error, such as the MOVED of a cluster, shows that this user has the command.
        let is_unknown = |refusal: &Refusal| {
            let message = &refusal.message;
            message.starts_with("ERR unknown command") || message.contains("'pexpiretime' command")
        };
        let has_expiry_times = match connection.call_binary_command(&[b"PEXPIRETIME", b"key"]) {
            Ok(_) => true,
            Err(error) => !is_unknown(&error.downcast()?),
        };
        let run_id = info.get_text("run_id").to_owned();
        Ok(Self {
            version: format!("{} {} {run_id}", url.address, url.database),
            address: url.address,
            connector,
            database: url.database,
            run_id,
            dialect: if has_expiry_times {
                Dialect::Redis
            } else {
                Dialect::RedisBefore7
            },
            key_prefix: key_prefix.to_owned(),
        })
    }

    pub fn open_source(&self, offset: u64) -> RedisSource {
        RedisSource {
            input: self.clone(),
            scanner: Scanner::new(self.dialect, &self.key_prefix),
            connection: None,
            offset,
        }
    }

    fn reconnect(&self) -> Result<Connection> {
        let mut connection = open_database(&self.connector, &self.address, self.database)?;
        ensure!(
            connection.fetch_info()?.get_text("run_id") == self.run_id,
            Refusal::new(
                "the Redis has restarted, so its SCAN cursor is invalid: repeat the import"
            )
        );
        Ok(connection)
    }
}

fn open_database(connector: &Connector, address: &str, database: u32) -> Result<Connection> {
    let mut connection = connector.connect(address, REPLY_TIMEOUT)?;
    if database != 0 {
        connection.call_command(&["SELECT", &database.to_string()])?;
    }
    Ok(connection)
}

pub struct RedisSource {
    input: RedisInput,
    scanner: Scanner,
    connection: Option<Connection>,
    offset: u64,
}

impl RedisSource {
    fn read_page(&mut self) -> Result<Page> {
        let mut connection = self
            .connection
            .take()
            .map_or_else(|| self.input.reconnect(), Ok)?;
        let page = self.scanner.read_page(&mut connection, self.offset)?;
        self.connection = Some(connection);
        Ok(page)
    }
}

impl Source for RedisSource {
    fn read_batch(&mut self) -> Result<Option<Batch>> {
        if self.offset == END_OFFSET {
            return Ok(None);
        }
        let page = retry_attempt(|| self.read_page())?;
        self.offset = page.next_cursor.unwrap_or(END_OFFSET);
        let create_row = |document: Document| Row {
            number: 0,
            key: Some(document.key),
            expiry_unix_ms: document.expiry_unix_ms,
            values: Vec::from_iter(
                (document.fields.into_iter()).map(|(name, bytes)| (name, Value::Bytes(bytes))),
            ),
            ..Row::default()
        };
        Ok(Some(Batch {
            row_count: page.documents.len(),
            skipped_count: page.skipped_count,
            decode_rows: Box::new(move || Ok(page.documents.into_iter().map(create_row).collect())),
            end_offset: self.offset,
            // Redis increments its cursor from the highest bit down.
            fraction: self.offset.reverse_bits() as f64 / u64::MAX as f64,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_each_part_of_a_url() -> Result<()> {
        let expected_url = RedisUrl {
            uses_tls: true,
            user: Some("app".into()),
            password: Some(b"a@b:/ c".into()),
            address: "[::1]:6379".into(),
            database: 3,
        };
        assert_eq!(parse_url("rediss://app:a@b:/%20c@[::1]/3")?, expected_url);
        let expected_url = RedisUrl {
            address: "host:7000".into(),
            ..RedisUrl::default()
        };
        for url in ["host:7000", "redis://host:7000/"] {
            assert_eq!(parse_url(url)?, expected_url);
        }
        for url in ["http://host", "redis://", "redis://:secret@host/first"] {
            assert!(!format!("{:#}", parse_url(url).unwrap_err()).contains("secret"));
        }
        Ok(())
    }
}
