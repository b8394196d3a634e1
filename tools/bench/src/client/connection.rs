//! A blocking connection, for commands outside a measurement.

use super::resp::{Reply, ReplyBuffer, encode_command, parse_number};
use anyhow::{Context, Result, bail};
use std::collections::BTreeMap;
use std::io::Write;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Connection {
    address: String,
    stream: TcpStream,
    input: ReplyBuffer,
}

impl Connection {
    /// Connects and authenticates. `timeout` limits each later read and write.
    pub fn open(address: &str, password: Option<&str>, timeout: Duration) -> Result<Self> {
        let stream = connect_stream(address, timeout.min(CONNECT_TIMEOUT))
            .with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        let mut connection = Self {
            address: address.to_owned(),
            stream,
            input: ReplyBuffer::default(),
        };
        if let Some(password) = password {
            connection.call_command(&["AUTH", password])?;
        }
        Ok(connection)
    }

    pub fn into_stream(self) -> TcpStream {
        self.stream
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        (self.stream.write_all(bytes)).with_context(|| format!("cannot send to {}", self.address))
    }

    /// Returns the next reply, which may be `Reply::Error`.
    pub fn receive_reply(&mut self) -> Result<Reply> {
        loop {
            if let Some(reply) = self.input.pop_reply()? {
                return Ok(reply);
            }
            match self.input.fill_from(&self.stream) {
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
                result => result.with_context(|| format!("no reply from {}", self.address))?,
            }
        }
    }

    /// Sends one command. An error reply becomes `Err`.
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
            Reply::Error(message) => bail!(
                "{} on {}: {message}",
                arguments[0].escape_ascii(),
                self.address
            ),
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

fn connect_stream(address: &str, timeout: Duration) -> std::io::Result<TcpStream> {
    let mut result = Err(std::io::ErrorKind::AddrNotAvailable.into());
    for socket_address in address.to_socket_addrs()? {
        result = result.or_else(|_| TcpStream::connect_timeout(&socket_address, timeout));
    }
    result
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
