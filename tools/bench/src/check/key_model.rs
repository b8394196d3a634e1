//! The possible states of one key.
//!
//! A key is two registers, `row` and `price`. Its acknowledged writes and its observations are
//! replayed in position order. A write with an unknown outcome is *pending*: it may take effect
//! once, at any position above the highest one known when it was sent. It is applied only when an
//! observation needs it, which leaves the most freedom for later observations.

use super::Promise;
use super::answers::is_score_of_row;
use super::documents::{Replay, Step};
use crate::dataset::truth::Version;
use crate::history::{ABSENT, Change, Document, Effect, Event, EventKind};
use crate::workload::schema::format_key;

/// Allows for the clocks of successive primaries on separate machines.
const EXPIRY_CLOCK_SKEW_US: u64 = 100_000;
/// An audit this long after the deadline must not find the key.
const MAX_EXPIRY_DELAY_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug)]
struct PendingValue {
    value: u32,
    /// The value cannot be seen at this position or below.
    lower_bound: u64,
    /// The value cannot be seen before this time.
    earliest_us: u64,
    event_index: u32,
}

#[derive(Debug)]
struct Register {
    value: u32,
    /// The register is known to hold `value` at this position.
    position: u64,
    pending_values: Vec<PendingValue>,
}

impl Register {
    /// Returns the index of a pending value that explains an observation.
    fn find_pending_value(
        &self,
        position: u64,
        time_us: u64,
        matches: impl Fn(u32) -> bool,
    ) -> Option<usize> {
        self.pending_values.iter().position(|pending| {
            position > self.position.max(pending.lower_bound)
                && time_us >= pending.earliest_us
                && matches(pending.value)
        })
    }

    /// For an observation that does not identify the value.
    fn allows_value(&self, position: u64, time_us: u64, matches: impl Fn(u32) -> bool) -> bool {
        matches(self.value)
            || self
                .find_pending_value(position, time_us, matches)
                .is_some()
    }

    /// Returns the pending value that had to be applied, if any, or `Err` if none explains it.
    fn observe_value(
        &mut self,
        position: u64,
        time_us: u64,
        matches: impl Fn(u32) -> bool,
    ) -> Result<Option<PendingValue>, ()> {
        let mut applied_value = None;
        if !matches(self.value) {
            let index = self
                .find_pending_value(position, time_us, matches)
                .ok_or(())?;
            self.value = self.pending_values[index].value;
            applied_value = Some(self.pending_values.swap_remove(index));
        }
        self.position = position;
        Ok(applied_value)
    }
}

pub struct KeyModel<'a> {
    replay: &'a Replay<'a>,
    key: u32,
    row: Register,
    price: Register,
    last_write: Option<&'a Event>,
    /// Audits from this time on must find the key expired.
    overdue_us: u64,
    version_start: u64,
    /// From this position on, a pending write may have changed the key.
    uncertain_position: u64,
    versions: Vec<Version>,
}

impl<'a> KeyModel<'a> {
    pub fn new(replay: &'a Replay<'a>, key: u32) -> Self {
        let documents = &replay.checker.history.initial_documents;
        let document = documents.get(key as usize).unwrap_or(&Document::ABSENT);
        let create_register = |value| Register {
            value,
            position: 0,
            pending_values: Vec::new(),
        };
        Self {
            replay,
            key,
            row: create_register(document.row),
            price: create_register(document.price),
            last_write: None,
            overdue_us: u64::MAX,
            version_start: 0,
            uncertain_position: u64::MAX,
            versions: Vec::new(),
        }
    }

    pub fn apply_effect(&mut self, step: &Step, effect: Effect) {
        let event = self.replay.get_event(step);
        let lower_bound = event
            .get_position()
            .unwrap_or_else(|| self.replay.get_lower_bound(event));
        if event.get_position().is_some() {
            self.apply_acknowledged_effect(step, effect);
        } else {
            self.add_pending_change(step, effect.change, lower_bound, 0);
        }
        if let Change::PutExpiring { lifetime_ms, .. } = effect.change {
            let lifetime_us = u64::from(lifetime_ms) * 1000;
            let earliest_us = (event.sent_us + lifetime_us).saturating_sub(EXPIRY_CLOCK_SKEW_US);
            self.add_pending_change(step, Change::Delete, lower_bound, earliest_us);
            if event.get_position().is_some() {
                self.overdue_us = event.received_us + lifetime_us + MAX_EXPIRY_DELAY_US;
            }
        }
    }

    fn add_pending_change(
        &mut self,
        step: &Step,
        change: Change,
        lower_bound: u64,
        earliest_us: u64,
    ) {
        let create_pending_value = |value| PendingValue {
            value,
            lower_bound,
            earliest_us,
            event_index: step.event_index,
        };
        let (row, price) = self.replay.get_values(change);
        self.row
            .pending_values
            .extend(row.map(create_pending_value));
        self.price.pending_values.push(create_pending_value(price));
        self.uncertain_position = self.uncertain_position.min(lower_bound + 1);
    }

    fn apply_acknowledged_effect(&mut self, step: &Step, effect: Effect) {
        let event = self.replay.get_event(step);
        // With fields, every document has a price, but `SetPrice` can create one without a row.
        let is_about_price = self.replay.checker.dataset.spec.has_fields
            && matches!(effect.change, Change::SetPrice { .. } | Change::Delete);
        let register = if is_about_price {
            &self.price
        } else {
            &self.row
        };
        if !register.allows_value(step.position, event.received_us, |value| {
            (value != ABSENT) == effect.existed
        }) {
            self.report_mismatch(step, &format!("existed = {}", effect.existed));
        }
        self.end_version(step.position);
        let (row, price) = self.replay.get_values(effect.change);
        if let Some(row) = row {
            (self.row.value, self.row.position) = (row, step.position);
        }
        (self.price.value, self.price.position) = (price, step.position);
        self.last_write = Some(event);
    }

    /// Returns the versions that were certainly live during their ranges of positions.
    pub fn into_versions(mut self) -> Vec<Version> {
        self.end_version(u64::MAX);
        self.versions
    }

    fn end_version(&mut self, position: u64) {
        let positions = self.version_start..position.min(self.uncertain_position);
        if self.row.value != ABSENT && !positions.is_empty() {
            self.versions.push(Version {
                key: self.key,
                row: self.row.value,
                price: self.price.value,
                positions,
            });
        }
        self.version_start = position;
    }

    pub fn check_observation(&mut self, step: &Step) {
        let (checker, event) = (self.replay.checker, self.replay.get_event(step));
        let (position, time_us) = (step.position, event.received_us);
        if position >= self.uncertain_position {
            self.end_version(position);
        }
        if let Some(document) = self.replay.get_document(step) {
            let row_result = self
                .row
                .observe_value(position, time_us, |row| row == document.row);
            let price_result = self
                .price
                .observe_value(position, time_us, |price| price == document.price);
            let is_overdue = matches!(event.kind, EventKind::Audit { .. })
                && event.sent_us > self.overdue_us
                && document != Document::ABSENT;
            if row_result.is_err() || price_result.is_err() || is_overdue {
                self.report_mismatch(step, &format!("{document:?}"));
            }
            if let Ok(Some(pending)) = row_result
                && pending.value != ABSENT
                && let EventKind::Write { effects, .. } =
                    &checker.history.events[pending.event_index as usize].kind
                && effects.len() > 1
            {
                let mut applied_positions = self.replay.applied_positions.lock();
                let applied_position = applied_positions
                    .entry(pending.event_index)
                    .or_insert(position);
                *applied_position = position.min(*applied_position);
            }
        } else if let EventKind::Search(search) = &event.kind {
            let score = search.hits[step.element_index as usize].score;
            let matches_row = |row| {
                row != ABSENT
                    && search
                        .filter
                        .matches_taxonomy(checker.dataset.get_taxonomy(row))
                    && is_score_of_row(checker, search, score, row)
            };
            let matches_price = |price| search.filter.matches_price(price);
            if self
                .row
                .observe_value(position, time_us, matches_row)
                .is_err()
                || !self.price.allows_value(position, time_us, matches_price)
            {
                self.report_mismatch(step, &format!("score {score}"));
            }
        }
    }

    fn report_mismatch(&self, step: &Step, observation: &str) {
        let (checker, event) = (self.replay.checker, self.replay.get_event(step));
        let promise = match event.kind {
            EventKind::Search(_) => Promise::P3,
            EventKind::Read { .. } => Promise::P2,
            _ => Promise::P1,
        };
        checker.report_violation(promise, || {
            format!(
                "{}: {} has {observation}; the model has row {}, price {} ({ABSENT} is absent) and {} pending writes, after {}",
                checker.describe_event(event),
                format_key(self.key),
                self.row.value,
                self.price.value,
                self.price.pending_values.len(),
                self.last_write.map_or("the load".into(), |write| checker.describe_event(write))
            )
        });
    }
}
