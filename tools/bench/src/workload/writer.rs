//! Mixed writes on Zipf-distributed keys.
//!
//! Invariants: each key belongs to one writer, and each vector is written at most once. The list
//! of live keys assumes that every write succeeds; only the history says which ones did.

use super::SharedState;
use super::schema::{encode_put, format_key};
use crate::client::driver::{CONNECTION_ERROR, Client};
use crate::client::resp::{Reply, encode_command, get_error_prefix};
use crate::dataset::NUMERIC_LIMIT;
use crate::history::{Change, Document, Effect, EventKind, Outcome};
use anyhow::{Context, Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const ZIPF_EXPONENT: f64 = 0.99;
/// Deleted keys wait in a queue of this length before they are inserted again.
const KEY_REUSE_DELAY: usize = 1000;
pub const MAX_LIFETIME_MS: u32 = 2000;
/// Part of the error of a write that exceeds a limit.
const LIMIT_ERROR_TEXT: &str = "expected at most";
/// Exclusive upper bound of `stock`.
const STOCK_LIMIT: u32 = 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum WriteMix {
    /// 40% inserts, 30% updates and 30% deletes
    #[default]
    Churn,
    /// 90% updates of one or two small fields, and 10% churn
    Price,
    /// Only updates of one or two small fields
    Fields,
}

/// The writes that `WriteMix` leaves to churn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ChurnPattern {
    /// 40% inserts, 30% updates and 30% deletes.
    Standard,
    /// 30% updates; the rest deletes each key in turn and inserts another, so the count is level.
    /// Keys that still hold a row below `first_new_row` go first.
    Turnover { first_new_row: u32 },
    /// `Standard`, of which some writes become field updates, transactions and expiring keys.
    /// Half of the deletes are uniform, and the key count levels off, so that a run can be long.
    AllFeatures,
}

pub struct Writer {
    shared: Arc<SharedState>,
    pattern: ChurnPattern,
    rng: SmallRng,
    /// By popularity, hottest first.
    live_keys: Vec<u32>,
    deleted_keys: VecDeque<u32>,
    rank_distribution: Zipf<f64>,
    /// Above this number of live keys, deletes are as frequent as inserts.
    max_key_count: usize,
    next_new_key: u32,
    key_step: u32,
    /// Twice the number of keys replaced by `Turnover`, plus one between a delete and its insert.
    turnover_step: usize,
    vector: Vec<f32>,
}

impl Writer {
    /// Creates the writer that owns the keys equal to `writer_index` modulo `writer_count`.
    pub fn new(
        shared: Arc<SharedState>,
        documents: &[Document],
        pattern: ChurnPattern,
        writer_index: u32,
        writer_count: u32,
    ) -> Self {
        let mut rng = SmallRng::seed_from_u64(shared.seed ^ u64::from(writer_index) << 32);
        let keys = (writer_index..documents.len() as u32).step_by(writer_count as usize);
        let (deleted_keys, mut live_keys): (Vec<u32>, Vec<u32>) =
            keys.partition(|&key| documents[key as usize] == Document::ABSENT);
        live_keys.shuffle(&mut rng);
        if let ChurnPattern::Turnover { first_new_row } = pattern {
            live_keys.sort_by_cached_key(|&key| documents[key as usize].row < first_new_row);
        }
        Self {
            pattern,
            rng,
            rank_distribution: Zipf::new(live_keys.len().max(1) as f64, ZIPF_EXPONENT)
                .expect("parameters must be positive"),
            next_new_key: writer_index
                + (live_keys.len() + deleted_keys.len()) as u32 * writer_count,
            max_key_count: match pattern {
                ChurnPattern::AllFeatures => {
                    (shared.dataset.spec.row_count / writer_count) as usize / 2 * 3
                }
                _ => usize::MAX,
            },
            live_keys,
            deleted_keys: deleted_keys.into(),
            key_step: writer_count,
            turnover_step: 0,
            vector: Vec::new(),
            shared,
        }
    }

    fn draw_effects(&mut self) -> Vec<(u32, Change)> {
        let is_field_update = match self.shared.write_mix {
            WriteMix::Churn => false,
            WriteMix::Price => self.rng.random_ratio(9, 10),
            WriteMix::Fields => true,
        };
        if is_field_update && !self.live_keys.is_empty() {
            return vec![self.draw_field_update()];
        }
        if self.pattern != ChurnPattern::AllFeatures || self.live_keys.is_empty() {
            return vec![self.draw_effect()];
        }
        match self.rng.random_range(0..100) {
            0..5 => {
                let mut effects: Vec<(u32, Change)> = Vec::new();
                for _ in 0..self.rng.random_range(2..=4) {
                    let effect = self.draw_effect();
                    effects.retain(|other| other.0 != effect.0);
                    effects.push(effect);
                }
                effects
            }
            5 => {
                let lifetime_ms = self.rng.random_range(MAX_LIFETIME_MS / 4..=MAX_LIFETIME_MS);
                let row = self.shared.allocate_row();
                vec![(
                    self.allocate_key(),
                    Change::PutExpiring { row, lifetime_ms },
                )]
            }
            6..12 if self.shared.dataset.spec.has_fields => {
                let (rank, price) = (self.draw_rank(), self.rng.random_range(0..NUMERIC_LIMIT));
                vec![(self.live_keys[rank], Change::SetPrice { price })]
            }
            _ => vec![self.draw_effect()],
        }
    }

    fn draw_field_update(&mut self) -> (u32, Change) {
        let (rank, price) = (self.draw_rank(), self.rng.random_range(0..NUMERIC_LIMIT));
        let stock = self.rng.random_range(0..STOCK_LIMIT);
        let change = match self.rng.random() {
            true => Change::SetPrice { price },
            false => Change::SetPriceAndStock { price, stock },
        };
        (self.live_keys[rank], change)
    }

    fn draw_effect(&mut self) -> (u32, Change) {
        let percentile = if self.live_keys.is_empty() {
            100
        } else {
            self.rng.random_range(0..100)
        };
        let key = match percentile {
            0..30 => {
                let rank = self.draw_rank();
                self.live_keys[rank]
            }
            30..100 if matches!(self.pattern, ChurnPattern::Turnover { .. }) => {
                // The coldest keys go first, so that the hot ones stay hot for most of a turnover.
                let rank = self.live_keys.len() - 1 - self.turnover_step / 2 % self.live_keys.len();
                self.turnover_step += 1;
                if self.turnover_step % 2 == 1 {
                    return self.delete_key(self.live_keys[rank]);
                }
                self.live_keys[rank] = self.choose_absent_key();
                self.live_keys[rank]
            }
            30..65 if percentile < 60 || self.live_keys.len() > self.max_key_count => {
                let is_uniform = self.pattern == ChurnPattern::AllFeatures && self.rng.random();
                let rank = if is_uniform {
                    self.rng.random_range(0..self.live_keys.len())
                } else {
                    self.draw_rank()
                };
                let key = self.live_keys.swap_remove(rank);
                return self.delete_key(key);
            }
            _ => {
                let key = self.choose_absent_key();
                self.live_keys.push(key);
                key
            }
        };
        let row = self.shared.allocate_row();
        (key, Change::Put { row })
    }

    fn draw_rank(&mut self) -> usize {
        (self.rng.sample(self.rank_distribution) as usize - 1) % self.live_keys.len()
    }

    fn delete_key(&mut self, key: u32) -> (u32, Change) {
        self.deleted_keys.push_back(key);
        self.shared.delete_count.fetch_add(1, Relaxed);
        (key, Change::Delete)
    }

    fn choose_absent_key(&mut self) -> u32 {
        let reused_key = if self.rng.random_ratio(1, 20) {
            self.deleted_keys.pop_back()
        } else if self.deleted_keys.len() > KEY_REUSE_DELAY {
            self.deleted_keys.pop_front()
        } else {
            None
        };
        reused_key.unwrap_or_else(|| self.allocate_key())
    }

    fn allocate_key(&mut self) -> u32 {
        let key = self.next_new_key;
        self.next_new_key += self.key_step;
        self.shared.key_count.fetch_max(key + 1, Relaxed);
        key
    }

    /// Returns the number of commands appended.
    fn encode_change(
        &mut self,
        output: &mut Vec<u8>,
        prefix: &[&[u8]],
        key: u32,
        change: Change,
    ) -> usize {
        let (dataset, key_text) = (&self.shared.dataset, format_key(key));
        let key_bytes = key_text.as_bytes();
        match change {
            Change::Put { row } | Change::PutExpiring { row, .. } => {
                dataset.fill_vectors(&[row], &mut self.vector);
                encode_put(output, prefix, dataset, key, row, &self.vector);
            }
            Change::SetPrice { price } => {
                encode_command(
                    output,
                    &[
                        prefix,
                        &[b"HSET", key_bytes, b"price", price.to_string().as_bytes()],
                    ]
                    .concat(),
                );
            }
            Change::SetPriceAndStock { price, stock } => {
                let [price, stock] = [price, stock].map(|number| number.to_string());
                let arguments = ["HSET", &key_text, "price", &price, "stock", &stock];
                encode_command(output, &[prefix, &arguments.map(str::as_bytes)].concat());
            }
            Change::Delete => encode_command(output, &[prefix, &[b"DEL", key_bytes]].concat()),
        }
        if let Change::PutExpiring { lifetime_ms, .. } = change {
            encode_command(
                output,
                &[b"PEXPIRE", key_bytes, lifetime_ms.to_string().as_bytes()],
            );
            return 2;
        }
        1
    }
}

fn is_transaction(changes: &[(u32, Change)]) -> bool {
    changes.len() > 1 || matches!(changes[0].1, Change::PutExpiring { .. })
}

/// Returns `None` for an acknowledgement under `WITHPOSITION`. Fails on an error that a valid write
/// cannot get, and on a transaction of which only some commands failed.
pub fn classify_refusal(reply: &Reply) -> Result<Option<Outcome>> {
    let Some(message) = reply.find_error() else {
        return Ok(None);
    };
    if let Reply::Array(_) = reply {
        let (position, replies) = reply.split_position()?;
        let is_error = |reply: &Reply| matches!(reply, Reply::Error(_));
        ensure!(
            replies.get_elements()?.iter().all(is_error),
            "a part of the transaction was applied at position {position}, despite \"{message}\""
        );
    }
    match get_error_prefix(message) {
        "READONLY" | "NOREPLICAS" | "OOM" | "LOADING" => Ok(Some(Outcome::Refused)),
        "ERR" if message.contains(LIMIT_ERROR_TEXT) => Ok(Some(Outcome::Refused)),
        "TIMEOUT" | CONNECTION_ERROR => Ok(Some(Outcome::Unknown)),
        _ => bail!("a valid write got the error \"{message}\""),
    }
}

impl Client for Writer {
    type Request = Vec<(u32, Change)>;

    fn encode_request(
        &mut self,
        _scheduled_us: u64,
        output: &mut Vec<u8>,
    ) -> Option<(Self::Request, usize)> {
        let changes = self.draw_effects();
        if !is_transaction(&changes) {
            self.encode_change(output, &[b"WITHPOSITION"], changes[0].0, changes[0].1);
            return Some((changes, 1));
        }
        encode_command(output, &[b"MULTI"]);
        let encode_change =
            |&(key, change): &(u32, Change)| self.encode_change(output, &[], key, change);
        let command_count: usize = changes.iter().map(encode_change).sum();
        encode_command(output, &[b"WITHPOSITION", b"EXEC"]);
        Some((changes, command_count + 2))
    }

    fn handle_reply(&mut self, changes: Self::Request, reply: &Reply) -> Result<Option<EventKind>> {
        let create_effect = |&(key, change): &(u32, Change)| Effect {
            key,
            change,
            existed: false,
        };
        let mut effects: Vec<Effect> = changes.iter().map(create_effect).collect();
        if let Some(outcome) = classify_refusal(reply).with_context(|| format!("{changes:?}"))? {
            return Ok(Some(EventKind::Write { effects, outcome }));
        }
        let (position, reply) = reply.split_position()?;
        let replies = if is_transaction(&changes) {
            reply.get_elements()?
        } else {
            std::slice::from_ref(reply)
        };
        ensure!(
            replies.len() >= effects.len(),
            "{changes:?} got the replies {replies:?}"
        );
        for (effect, reply) in effects.iter_mut().zip(replies) {
            let count = reply.get_integer()?;
            effect.existed = match effect.change {
                Change::Delete => count != 0,
                // An existing document may lack `stock`.
                Change::SetPriceAndStock { .. } => count < 2,
                _ => count == 0,
            };
        }
        *self.shared.latest_write.lock() = (effects[0].key, position);
        let outcome = Outcome::Acknowledged { position };
        Ok(Some(EventKind::Write { effects, outcome }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reject_a_transaction_of_which_only_some_commands_failed() {
        let classify_replies = |replies: [&Reply; 2]| {
            let replies = Reply::Array(replies.map(Reply::clone).into());
            classify_refusal(&Reply::Array(vec![Reply::Integer(9), replies])).ok()
        };
        let success = Reply::Integer(1);
        assert_eq!(classify_replies([&success, &success]), Some(None));
        for message in ["OOM limit", "ERR 70000 keys: expected at most 65536"] {
            let error = Reply::Error(message.into());
            assert_eq!(
                classify_replies([&error, &error]),
                Some(Some(Outcome::Refused))
            );
            assert_eq!(classify_replies([&success, &error]), None);
        }
    }
}
