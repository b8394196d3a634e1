//! A blocking connection, and the one function that opens it.

use crate::resp::{Reply, ReplyBuffer, encode_command, parse_number};
use crate::stream::{Stream, TlsSettings};
use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeMap;
use std::io::Write;
use std::time::Duration;

/// The credentials and TLS settings of `AccessOptions`. The default has neither.
#[derive(Clone, Default)]
pub struct Connector {
    pub(crate) user: Option<String>,
    pub(crate) password: Option<Vec<u8>>,
    pub(crate) cluster_name: Option<String>,
    pub(crate) tls: Option<TlsSettings>,
}

impl Connector {
    pub fn with_password(mut self, password: Vec<u8>) -> Self {
        self.password = Some(password);
        self
    }

    /// Connects, authenticates and checks the cluster name. `timeout` limits each read and write.
    pub fn connect(&self, address: &str, timeout: Duration) -> Result<Connection> {
        let stream = Stream::open(address, self.tls.as_ref(), timeout)
            .with_context(|| format!("cannot connect to {address}"))?;
        let mut connection = Connection {
            address: address.to_owned(),
            stream,
            input: ReplyBuffer::default(),
        };
        if let Some(password) = &self.password {
            let mut command = vec![&b"AUTH"[..]];
            command.extend(self.user.as_deref().map(str::as_bytes));
            command.push(password);
            connection.call_binary_command(&command)?;
        }
        if let Some(expected_name) = &self.cluster_name {
            let info = connection.fetch_info()?;
            let name = info.get_text("cluster_name");
            ensure!(
                name == expected_name,
                "{address} has the cluster name {name:?}, but --cluster-name is {expected_name:?}"
            );
        }
        Ok(connection)
    }
}

/// An error reply, as opposed to a failure of the connection.
#[derive(Debug, thiserror::Error)]
#[error("{origin}{message}")]
pub struct Refusal {
    /// Names the command and the address, or is empty.
    origin: String,
    pub message: String,
}

impl Refusal {
    pub fn new(message: &str) -> Self {
        Self {
            origin: String::new(),
            message: message.to_owned(),
        }
    }
}

pub struct Connection {
    address: String,
    stream: Stream,
    input: ReplyBuffer,
}

impl Connection {
    pub fn get_address(&self) -> &str {
        &self.address
    }

    pub fn into_stream(self) -> Stream {
        self.stream
    }

    /// Replaces the limit on each wait for a reply. `None` removes it.
    pub fn set_reply_timeout(&self, timeout: Option<Duration>) -> Result<()> {
        Ok(self.stream.get_socket().set_read_timeout(timeout)?)
    }

    /// Makes the kernel drop the unsent requests when the connection is closed or the process ends. It
    /// would otherwise deliver them for minutes, after those of a later connection.
    pub fn discard_requests_on_close(&self) -> Result<()> {
        Ok(socket2::SockRef::from(self.stream.get_socket()).set_linger(Some(Duration::ZERO))?)
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        (self
            .stream
            .write_all(bytes)
            .and_then(|()| self.stream.flush()))
        .with_context(|| format!("cannot send to {}", self.address))
    }

    /// Returns the next reply, which may be `Reply::Error`.
    pub fn receive_reply(&mut self) -> Result<Reply> {
        loop {
            if let Some(reply) = self.input.pop_reply()? {
                return Ok(reply);
            }
            match self.input.fill_from(&mut self.stream) {
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
                    bail!("no reply from {}: timed out", self.address)
                }
                result => result.with_context(|| format!("no reply from {}", self.address))?,
            }
        }
    }

    /// Sends one command. An error reply becomes a `Refusal`.
    pub fn call_command(&mut self, arguments: &[&str]) -> Result<Reply> {
        self.call_binary_command(&Vec::from_iter(
            arguments.iter().map(|text| text.as_bytes()),
        ))
    }

    /// Like `call_command`, for arguments that need not be text.
    pub fn call_binary_command(&mut self, arguments: &[&[u8]]) -> Result<Reply> {
        let mut request = Vec::new();
        encode_command(&mut request, arguments);
        self.send_bytes(&request)?;
        match self.receive_reply()? {
            Reply::Error(message) => {
                let origin = format!("{} on {}: ", arguments[0].escape_ascii(), self.address);
                Err(Refusal { origin, message }.into())
            }
            reply => Ok(reply),
        }
    }

    pub fn fetch_info(&mut self) -> Result<Info> {
        let reply = self.call_command(&["INFO"])?;
        let fields = reply
            .get_text()?
            .lines()
            .filter_map(|line| line.split_once(':'));
        Ok(Info(
            fields
                .map(|(name, value)| (name.into(), value.into()))
                .collect(),
        ))
    }

    pub fn fetch_primary_address(&mut self) -> Result<String> {
        let reply = self.call_command(&["SENTINEL", "GET-MASTER-ADDR-BY-NAME", "vecgraft"])?;
        match reply.get_elements()? {
            [host, port] => Ok(format!("{}:{}", host.get_text()?, port.get_text()?)),
            other => bail!("expected [host, port], got {other:?}"),
        }
    }

    /// Returns the node's position and the text of its digest there.
    pub fn fetch_digest(&mut self) -> Result<(u64, String)> {
        let reply = self.call_command(&["WITHPOSITION", "DEBUG", "DIGEST"])?;
        let (position, digest) = reply.split_position()?;
        Ok((position, digest.get_text()?.to_owned()))
    }
}

/// The fields of an `INFO` reply.
#[derive(Clone, Debug, Default)]
pub struct Info(BTreeMap<String, String>);

impl Info {
    /// Returns an empty string for a missing field.
    pub fn get_text(&self, name: &str) -> &str {
        self.0.get(name).map_or("", String::as_str)
    }

    pub fn get_integer(&self, name: &str) -> Result<u64> {
        parse_number(self.get_text(name).as_bytes()).with_context(|| format!("INFO field {name}"))
    }

    pub fn is_primary(&self) -> bool {
        self.get_text("role") == "master"
    }

    pub fn is_serving(&self) -> bool {
        self.get_text("state") == "serving"
    }
}
