//! The possible states of one key, which is three registers: `row`, `price` and `stock`.

use super::Promise;
use super::answers::is_score_of_row;
use super::deadlines::{CLOCK_SKEW_US, MAX_EXPIRY_DELAY_US};
use super::register::{PendingValue, Register};
use super::replay::{Replay, Step};
use crate::dataset::truth::Version;
use crate::history::{ABSENT, Change, Document, Effect, Event, EventKind};
use crate::workload::schema::format_key;

pub struct KeyModel<'a> {
    replay: &'a Replay<'a>,
    key: u32,
    row: Register,
    price: Register,
    stock: Register,
    last_write: Option<&'a Event>,
    /// Audits from this time on must find the key expired.
    overdue_us: u64,
    /// Any observation from this position on must find the key expired.
    overdue_position: u64,
    version_start: u64,
    /// From this position on, a pending write may have changed the key.
    uncertain_position: u64,
    versions: Vec<Version>,
}

impl<'a> KeyModel<'a> {
    pub fn new(replay: &'a Replay<'a>, key: u32) -> Self {
        let documents = &replay.checker.history.initial_documents;
        let document = documents.get(key as usize).unwrap_or(&Document::ABSENT);
        Self {
            replay,
            key,
            row: Register::new(document.row),
            price: Register::new(document.price),
            stock: Register::new(document.stock),
            last_write: None,
            overdue_us: u64::MAX,
            overdue_position: u64::MAX,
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
            let earliest_us = (event.sent_us + lifetime_us).saturating_sub(CLOCK_SKEW_US);
            self.add_pending_change(step, Change::Delete, lower_bound, earliest_us);
            if event.get_position().is_some() {
                let deadline_us = event.received_us + lifetime_us;
                self.overdue_us = deadline_us + MAX_EXPIRY_DELAY_US;
                self.overdue_position = self.replay.deadlines.find_overdue_position(deadline_us);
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
        let registers = [&mut self.row, &mut self.price, &mut self.stock];
        for (register, value) in registers.into_iter().zip(self.replay.get_values(change)) {
            (register.pending_values).extend(value.map(create_pending_value));
        }
        self.uncertain_position = self.uncertain_position.min(lower_bound + 1);
    }

    fn apply_acknowledged_effect(&mut self, step: &Step, effect: Effect) {
        let event = self.replay.get_event(step);
        // With fields, every document has a price, but `SetPrice` can create one without a row.
        let is_about_price = self.replay.checker.dataset.spec.has_fields
            && matches!(
                effect.change,
                Change::SetPrice { .. } | Change::SetPriceAndStock { .. } | Change::Delete
            );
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
        let registers = [&mut self.row, &mut self.price, &mut self.stock];
        for (register, value) in registers
            .into_iter()
            .zip(self.replay.get_values(effect.change))
        {
            if let Some(value) = value {
                (register.value, register.position) = (value, step.position);
            }
        }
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
        let is_overdue = position >= self.overdue_position
            || matches!(event.kind, EventKind::Audit { .. }) && event.sent_us > self.overdue_us;
        if is_overdue && self.replay.get_document(step) != Some(Document::ABSENT) {
            return self.report_mismatch(step, "outlived its deadline");
        }
        if let Some(document) = self.replay.get_document(step) {
            let row_result = self
                .row
                .observe_value(position, time_us, |row| row == document.row);
            let price_result = self
                .price
                .observe_value(position, time_us, |price| price == document.price);
            let stock_result = self
                .stock
                .observe_value(position, time_us, |stock| stock == document.stock);
            if row_result.is_err() || price_result.is_err() || stock_result.is_err() {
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
            let fields = search.indexed_fields.get(step.element_index as usize);
            let matches_row = |row| {
                row != ABSENT
                    && fields.is_none_or(|fields| fields.brand == checker.dataset.get_brand(row))
                    && search
                        .filter
                        .matches_taxonomy(checker.dataset.get_taxonomy(row))
                    && is_score_of_row(checker, search, score, row)
            };
            let matches_price = |price| {
                search.filter.matches_price(price)
                    && fields.is_none_or(|fields| fields.price == price)
            };
            if self
                .row
                .observe_value(position, time_us, matches_row)
                .is_err()
                || !self.price.allows_value(position, time_us, matches_price)
            {
                self.report_mismatch(step, &format!("score {score} and fields {fields:?}"));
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
