//! The events of running clients.
//!
//! Invariant: adding an event never copies earlier ones. Reallocating one long vector would stall
//! a client, which would count as the server's latency, and would double the memory of a history.

use super::Event;

const CHUNK_EVENT_COUNT: usize = 1024;

#[derive(Default)]
pub struct EventBuffer {
    chunks: Vec<Vec<Event>>,
}

impl EventBuffer {
    pub fn push(&mut self, event: Event) {
        match self.chunks.last_mut() {
            Some(chunk) if chunk.len() < chunk.capacity() => chunk.push(event),
            _ => {
                self.chunks.push(Vec::with_capacity(CHUNK_EVENT_COUNT));
                self.push(event);
            }
        }
    }

    pub fn append_buffer(&mut self, other: Self) {
        self.chunks.extend(other.chunks);
    }

    /// Leaves spare capacity in `events`, which is not resident, for the audit that follows.
    pub fn move_into(self, events: &mut Vec<Event>) {
        events.reserve(2 * self.chunks.iter().map(Vec::len).sum::<usize>());
        events.extend(self.chunks.into_iter().flatten());
    }
}

impl Extend<Event> for EventBuffer {
    fn extend<Events: IntoIterator<Item = Event>>(&mut self, events: Events) {
        events.into_iter().for_each(|event| self.push(event));
    }
}
