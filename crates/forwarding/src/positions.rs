//! The positions that one connection of a router has seen, across changes of the history. No I/O.

use std::ops::Range;
use vecgraft_model::{CommandError, Position};

/// For each history that a router has left, in order, its positions after the fork. A position is only
/// compared with the ranges that were added after it was seen, because a later history can reuse it.
pub type AbandonedPositions = [Range<Position>];

#[derive(Default)]
pub struct ConnectionPositions {
    /// The number of ranges of the history to which the positions belong.
    range_count: usize,
    position: Position,
    written_position: Position,
    has_abandoned_write: bool,
    /// An abandoned position of which the client has not been told.
    abandoned_position: Option<Position>,
}

impl ConnectionPositions {
    /// Call it before a request goes to the history of `abandoned`, or a position of that is recorded.
    pub fn follow_history(&mut self, abandoned: &AbandonedPositions) {
        for range in abandoned.iter().skip(self.range_count) {
            self.has_abandoned_write |= range.contains(&self.written_position);
            if range.contains(&self.position) {
                self.abandoned_position.get_or_insert(self.position);
                self.position = Position(range.start.0 - 1);
            }
            self.range_count += 1;
        }
    }

    /// Returns the least position of the next read.
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Returns the position of the last write, unless a write has been abandoned.
    pub fn get_written_position(&self) -> Option<Position> {
        (!self.has_abandoned_write).then_some(self.written_position)
    }

    pub fn record_read(&mut self, position: Position) {
        self.position = self.position.max(position);
    }

    pub fn record_write(&mut self, position: Position) {
        self.record_read(position);
        self.written_position = position;
        self.has_abandoned_write &= self.abandoned_position.is_some();
    }

    /// Returns, once, the reply to a read that would lack what the connection has seen.
    pub fn take_abandonment_error(&mut self) -> Option<CommandError> {
        self.abandoned_position.take().map(|position| {
            CommandError::Invalid(format!(
                "position {position}, which this connection has seen, belongs to another history \
                 than the router now uses, which lacks its writes"
            ))
        })
    }
}
