//! The steps of a key's replay, and the parts of the history that they refer to.

use super::Checker;
use super::deadlines::Deadlines;
use crate::history::timeline::PositionTimeline;
use crate::history::{ABSENT, Change, Document, Effect, Event, EventKind};
use parking_lot::Mutex;
use std::collections::HashMap;

/// One key's part of an event. The field order is the replay order.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct Step {
    pub key: u32,
    /// 0 for a write with an unknown outcome, so that it is pending from the beginning.
    pub position: u64,
    pub is_observation: bool,
    pub event_index: u32,
    /// Index of the effect, hit or document in the event.
    pub element_index: u32,
}

/// For each unknown transaction, by event index: a position at which it had been applied.
pub type AppliedPositions = HashMap<u32, u64>;

pub struct Replay<'a> {
    pub checker: &'a Checker<'a>,
    pub known_positions: &'a PositionTimeline,
    pub deadlines: &'a Deadlines,
    pub applied_positions: Mutex<AppliedPositions>,
}

impl Replay<'_> {
    pub fn get_event(&self, step: &Step) -> &Event {
        &self.checker.history.events[step.event_index as usize]
    }

    pub fn get_effect(&self, step: &Step) -> Option<Effect> {
        match &self.get_event(step).kind {
            EventKind::Write { effects, .. } => Some(effects[step.element_index as usize]),
            _ => None,
        }
    }

    /// Returns the document that an observation returned, unless it returned only a score.
    pub fn get_document(&self, step: &Step) -> Option<Document> {
        let index = step.element_index as usize;
        match &self.get_event(step).kind {
            EventKind::Search(search) => search.contents.get(index).map(|content| content.document),
            EventKind::Read { content, .. } => Some(content.document),
            EventKind::Audit { documents, .. } => Some(documents[index]),
            _ => None,
        }
    }

    /// Returns the highest position at which an unknown write was certainly not applied.
    pub fn get_lower_bound(&self, event: &Event) -> u64 {
        let known = self.known_positions.find_highest_before(event.sent_us);
        known.map_or(0, |(position, _)| position)
    }

    /// Returns the values that `change` writes to the `row`, `price` and `stock` registers.
    pub fn get_values(&self, change: Change) -> [Option<u32>; 3] {
        let dataset = &self.checker.dataset;
        match change {
            Change::Put { row } | Change::PutExpiring { row, .. } if dataset.spec.has_fields => {
                [Some(row), Some(dataset.get_price(row)), None]
            }
            Change::Put { row } | Change::PutExpiring { row, .. } => {
                [Some(row), Some(ABSENT), None]
            }
            Change::SetPrice { price } => [None, Some(price), None],
            Change::SetPriceAndStock { price, stock } => [None, Some(price), Some(stock)],
            Change::Delete => [Some(ABSENT); 3],
        }
    }
}
