//! Some rows that take effect together, with a marker from which a later connection learns whether they have.
//!
//! The marker is the version of a key that never exists, so no read sees it. The transaction sets the last
//! version of its range. A probe tries the next of the lower ones, and so is skipped only after the transaction.

use super::encoder::{Write, check_field};
use crate::schema::Index;
use crate::session::{is_transient, receive_success};
use crate::source::Input;
use anyhow::{Context, Result};
use vecgraft_client::resp::{Reply, encode_command};
use vecgraft_client::{Connection, Refusal};

/// The size of a transaction's range of versions. An import gives up after far fewer probes.
const VERSION_COUNT: u64 = 1 << 20;

/// One transaction at a time uses a marker.
pub struct Marker {
    key: String,
    last_version: u64,
    probe_version: u64,
}

impl Marker {
    pub fn new(key: String) -> Self {
        Self {
            key,
            last_version: VERSION_COUNT,
            probe_version: 0,
        }
    }

    pub fn into_next_range(self) -> Self {
        Self {
            last_version: self.last_version + VERSION_COUNT,
            probe_version: self.last_version,
            ..self
        }
    }

    /// A node also refuses the transaction from then on, if it has seen the close of its connection.
    pub fn encode_probe(&mut self, output: &mut Vec<u8>) {
        self.probe_version += 1;
        self.encode_version(output, &[b"WITHPOSITION"], self.probe_version);
    }

    fn encode_version(&self, output: &mut Vec<u8>, prefix: &[&[u8]], version: u64) {
        let (version, key) = (version.to_string(), self.key.as_bytes());
        let command = [b"WITHVERSION", version.as_bytes(), b"DEL", key];
        encode_command(output, &[prefix, &command].concat());
    }
}

pub struct Transaction<'a> {
    input: &'a Input,
    pub writes: Vec<Write>,
    /// Set once the transaction may have been sent.
    pub marker: Option<Marker>,
    /// Set once it is known to have been applied.
    pub position: Option<u64>,
    /// A permanent error has refused all of its rows together.
    pub is_refused: bool,
}

impl<'a> Transaction<'a> {
    pub fn new(input: &'a Input, writes: Vec<Write>) -> Self {
        Self {
            input,
            position: writes.is_empty().then_some(0),
            writes,
            marker: None,
            is_refused: false,
        }
    }

    pub fn split_rows(self) -> impl DoubleEndedIterator<Item = Self> {
        (self.writes.into_iter()).map(|write| Self::new(self.input, vec![write]))
    }

    pub fn count_bytes(&self) -> usize {
        self.writes.iter().map(|write| write.commands.len()).sum()
    }

    /// Calls `create_marker` unless the transaction has been sent before.
    pub fn send_commands(
        &mut self,
        connection: &mut Connection,
        create_marker: impl FnOnce() -> Marker,
    ) -> Result<()> {
        let mut request = Vec::with_capacity(self.count_bytes() + 256);
        encode_command(&mut request, &[b"MULTI"]);
        for write in &self.writes {
            request.extend_from_slice(&write.commands);
        }
        let marker = self.marker.get_or_insert_with(create_marker);
        marker.encode_version(&mut request, &[], marker.last_version);
        encode_command(&mut request, &[b"WITHPOSITION", b"EXEC"]);
        connection.send_bytes(&request)
    }

    pub fn receive_replies(&mut self, connection: &mut Connection) -> Result<()> {
        let list_command_writes = || {
            (self.writes.iter()).flat_map(|write| std::iter::repeat_n(write, write.command_count))
        };
        let (first, last) = (&self.writes[0], &self.writes[self.writes.len() - 1]);
        for write in [first]
            .into_iter()
            .chain(list_command_writes())
            .chain([last])
        {
            receive_success(connection).with_context(|| self.describe_write(write))?;
        }
        let reply = connection.receive_reply()?;
        let (position, results) = match &reply {
            Reply::Error(_) => (0, std::slice::from_ref(&reply)),
            _ => {
                let (position, results) = reply.split_position()?;
                (position, results.get_elements()?)
            }
        };
        for (result, write) in results.iter().zip(list_command_writes().chain([last])) {
            if let Some(message) = result.find_error() {
                let error = Refusal::new(message).into();
                // The last result is the marker's, which fails only with the whole transaction.
                self.is_refused = !is_transient(&error) && matches!(results, [.., Reply::Error(_)]);
                return Err(error.context(self.describe_write(write)));
            }
        }
        self.position = Some(position);
        Ok(())
    }

    /// The replies of an applied transaction are lost, so this fails if one of `indexes` refuses a value.
    pub fn receive_probe(&mut self, connection: &mut Connection, indexes: &[Index]) -> Result<()> {
        let reply = receive_success(connection)?;
        let (position, Reply::Nil) = reply.split_position()? else {
            return Ok(());
        };
        for write in &self.writes {
            for (name, value) in write.decode_checked_fields()? {
                check_field(indexes, &write.key, &name, &value)
                    .map_err(|error| Refusal::new(&format!("ERR {error}")))
                    .with_context(|| self.describe_write(write))?;
            }
        }
        self.position = Some(position);
        Ok(())
    }

    fn describe_write(&self, write: &Write) -> String {
        let row = self.input.describe_row(write.row_number, Some(&write.key));
        format!("cannot import {}: {row}", self.input)
    }
}
