//! A client that pipelines writes, point reads and searches on one connection, none with `MIN`. Its
//! history shows whether a connection reads its own writes.

use super::reader::Reader;
use super::searcher::Searcher;
use super::writer::Writer;
use crate::client::driver::Client;
use crate::client::resp::Reply;
use crate::history::EventKind;
use anyhow::Result;
use rand::RngExt;

pub struct Session {
    pub writer: Writer,
    pub reader: Reader,
    pub searcher: Searcher,
}

pub enum SessionRequest {
    Write(<Writer as Client>::Request),
    Read(<Reader as Client>::Request),
    Search(<Searcher as Client>::Request),
}

impl Client for Session {
    type Request = SessionRequest;

    fn encode_request(
        &mut self,
        scheduled_us: u64,
        output: &mut Vec<u8>,
    ) -> Option<(Self::Request, usize)> {
        match self.reader.rng.random_range(0..4) {
            0 => (self.writer.encode_request(scheduled_us, output))
                .map(|(request, count)| (SessionRequest::Write(request), count)),
            1 => (self.reader.encode_request(scheduled_us, output))
                .map(|(request, count)| (SessionRequest::Read(request), count)),
            _ => (self.searcher.encode_request(scheduled_us, output))
                .map(|(request, count)| (SessionRequest::Search(request), count)),
        }
    }

    fn handle_reply(&mut self, request: Self::Request, reply: &Reply) -> Result<Option<EventKind>> {
        match request {
            SessionRequest::Write(request) => self.writer.handle_reply(request, reply),
            SessionRequest::Read(request) => self.reader.handle_reply(request, reply),
            SessionRequest::Search(request) => self.searcher.handle_reply(request, reply),
        }
    }
}
