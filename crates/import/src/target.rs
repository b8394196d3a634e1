//! One pipelined connection to the primary.
//!
//! Invariant: a batch is kept until all of its writes are acknowledged. After a failover the kept
//! batches are sent again in their order, which repeats only writes that overwrite.

use crate::ImportOptions;
use crate::progress::{Cursor, Progress};
use anyhow::{Context, Result, anyhow};
use redis::{
    Client, Connection, IntoConnectionInfo, RedisError, RedisResult, TlsCertificates, cmd,
};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use vecgraft_model::quote_bytes;

/// Enough rows in flight that the primary plans full batches.
const MAX_PENDING_BATCH_COUNT: usize = 16;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than an election and a restart of a small node.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Errors that a new or recovered primary does not give.
const TRANSIENT_ERROR_CODES: [&str; 4] = ["READONLY", "NOREPLICAS", "TIMEOUT", "LOADING"];
/// `MULTI`, `HSET`, `PEXPIREAT` and `EXEC`.
const EXPIRING_REPLY_COUNT: usize = 4;

pub(crate) struct Write {
    pub key: Vec<u8>,
    pub bytes: Vec<u8>,
    pub has_expiry: bool,
}

pub(crate) struct Target<'a> {
    options: &'a ImportOptions,
    password: Option<String>,
    authority: Option<Vec<u8>>,
    connection: Option<Connection>,
    /// Each batch with the cursor after it, oldest first.
    pending_batches: VecDeque<(Vec<Write>, Cursor)>,
    /// How many of them `connection` has carried.
    sent_count: usize,
    /// When the attempts since the last acknowledged batch began to fail.
    failure_time: Option<Instant>,
}

pub(crate) fn open_connection(client: &Client) -> Result<Connection> {
    let address = client.get_connection_info().addr();
    let connection = (client.get_connection_with_timeout(CONNECT_TIMEOUT))
        .with_context(|| format!("cannot connect to {address}"))?;
    connection.set_read_timeout(Some(REPLY_TIMEOUT))?;
    connection.set_write_timeout(Some(REPLY_TIMEOUT))?;
    Ok(connection)
}

/// Returns a server's error as the server wrote it.
pub(crate) fn format_error(error: &RedisError) -> String {
    match (error.code(), error.detail()) {
        (Some(code), Some(detail)) => format!("{code} {detail}"),
        _ => error.to_string(),
    }
}

fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref::<RedisError>().is_some_and(|error| {
        error.is_io_error()
            || error
                .code()
                .is_some_and(|code| TRANSIENT_ERROR_CODES.contains(&code))
    })
}

impl<'a> Target<'a> {
    pub fn connect_primary(options: &'a ImportOptions) -> Result<Self> {
        let mut target = Self {
            options,
            password: options.connection.create_cluster()?.password,
            authority: options.tls_ca_file.as_ref().map(fs_err::read).transpose()?,
            connection: None,
            pending_batches: VecDeque::new(),
            sent_count: 0,
            failure_time: None,
        };
        // A wrong address, password or certificate fails at once.
        target
            .try_addresses(|address| Ok(cmd("PING").exec(&mut target.connect_node(address)?)?))?;
        while let Err(error) = target.get_idle_connection() {
            target.prepare_retry(error)?;
        }
        Ok(target)
    }

    /// No write may be pending.
    pub fn get_idle_connection(&mut self) -> Result<&mut Connection> {
        let connection = self.take_connection()?;
        Ok(self.connection.insert(connection))
    }

    pub fn send_writes(
        &mut self,
        writes: Vec<Write>,
        cursor: Cursor,
        progress: &mut Progress,
    ) -> Result<()> {
        if !writes.is_empty() {
            self.pending_batches.push_back((writes, cursor));
        }
        self.wait_for_replies(MAX_PENDING_BATCH_COUNT, progress)
    }

    /// Returns once at most `max_pending_count` batches lack their replies.
    pub fn wait_for_replies(
        &mut self,
        max_pending_count: usize,
        progress: &mut Progress,
    ) -> Result<()> {
        while self.sent_count < self.pending_batches.len()
            || self.pending_batches.len() > max_pending_count
        {
            if let Err(error) = self.exchange_batch(progress) {
                self.prepare_retry(error)?;
            }
        }
        Ok(())
    }

    /// Sends the next batch, or else receives the replies to the oldest. An error closes the connection.
    fn exchange_batch(&mut self, progress: &mut Progress) -> Result<()> {
        let mut connection = self.take_connection()?;
        if let Some((writes, _)) = self.pending_batches.get(self.sent_count) {
            let commands = Vec::from_iter(writes.iter().map(|write| &write.bytes[..]));
            connection.send_packed_command(&commands.concat())?;
            self.sent_count += 1;
        } else {
            for write in &self.pending_batches[0].0 {
                let describe_key = || format!("cannot write the key {}", quote_bytes(&write.key));
                receive_replies(&mut connection, write).with_context(describe_key)?;
            }
            let (_, cursor) = self
                .pending_batches
                .pop_front()
                .expect("a batch is pending");
            (self.sent_count, self.failure_time) = (self.sent_count - 1, None);
            progress.record_cursor(cursor);
        }
        self.connection = Some(connection);
        Ok(())
    }

    fn prepare_retry(&mut self, error: anyhow::Error) -> Result<()> {
        self.sent_count = 0;
        let failure_time = *self.failure_time.get_or_insert_with(Instant::now);
        if !is_transient(&error) || failure_time.elapsed() > FAILOVER_TIMEOUT {
            self.pending_batches.clear();
            return Err(error);
        }
        std::thread::sleep(RETRY_DELAY);
        Ok(())
    }

    fn take_connection(&mut self) -> Result<Connection> {
        if let Some(connection) = self.connection.take() {
            return Ok(connection);
        }
        let connect_primary = |address: &str| {
            let mut connection = self.connect_node(address)?;
            let info: redis::InfoDict = cmd("INFO").arg("replication").query(&mut connection)?;
            if info
                .get::<String>("role")
                .is_some_and(|role| role == "master")
            {
                return Ok(connection);
            }
            let mut discovery = cmd("SENTINEL");
            discovery.arg(&["get-master-addr-by-name", "vecgraft"]);
            let primary: Option<(String, u16)> = discovery.query(&mut connection)?;
            let no_primary = std::io::Error::other(format!("{address} knows no primary"));
            match primary.ok_or(RedisError::from(no_primary))? {
                (host, port) if host.contains(':') => {
                    self.connect_node(&format!("[{host}]:{port}"))
                }
                (host, port) => self.connect_node(&format!("{host}:{port}")),
            }
        };
        self.try_addresses(connect_primary)
    }

    /// Returns the first success, or the last address's error.
    fn try_addresses<Output>(&self, attempt: impl Fn(&str) -> Result<Output>) -> Result<Output> {
        let mut result = Err(anyhow!("no address was given"));
        for address in &self.options.connection.addresses {
            result = result.or_else(|_| attempt(address));
        }
        result
    }

    fn connect_node(&self, address: &str) -> Result<Connection> {
        let scheme = if self.authority.is_some() {
            "rediss"
        } else {
            "redis"
        };
        let info = (format!("{scheme}://{address}").into_connection_info())
            .with_context(|| format!("--address is {address:?}: expected HOST:PORT"))?;
        let mut settings = info.redis_settings().clone();
        if let Some(user) = &self.options.user {
            settings = settings.set_username(user);
        }
        if let Some(password) = &self.password {
            settings = settings.set_password(password);
        }
        let info = info.set_redis_settings(settings);
        open_connection(&match self.authority.clone() {
            None => Client::open(info)?,
            root_cert => Client::build_with_tls(
                info,
                TlsCertificates {
                    client_tls: None,
                    root_cert,
                },
            )?,
        })
    }
}

fn receive_replies(connection: &mut Connection, write: &Write) -> RedisResult<()> {
    let reply_count = if write.has_expiry {
        EXPIRING_REPLY_COUNT
    } else {
        1
    };
    (0..reply_count).try_for_each(|_| connection.recv_response()?.extract_error().map(drop))
}
