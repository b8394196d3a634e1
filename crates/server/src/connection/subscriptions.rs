//! `SUBSCRIBE` and `PSUBSCRIBE`. The only messages are Sentinel events.

use super::Connection;
use super::session::is_ioredis;
use crate::backend::Backend;
use crate::sentinel::{SWITCH_CHANNEL, SentinelEvent};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::sync::broadcast;
use tokio::time::{Instant, sleep_until};
use vecgraft_model::{Reply, matches_glob};
use vecgraft_protocol::{ReplyWriter, RespVersion, build_text};

/// With `MAX_NAME_BYTES`, bounds a subscriber's memory. Sentinel clients use a few channels.
const MAX_SUBSCRIPTION_COUNT: usize = 128;
/// Far above the length of any Sentinel channel.
const MAX_NAME_BYTES: usize = 256;
/// The failover detector of ioredis 5 and iovalkey ends its client for good if `SWITCH_CHANNEL` interrupts a
/// discovery. A client whose connection has closed repeats that every second, so it has ended by this time.
const DETECTOR_DELAY: Duration = Duration::from_millis(1500);

pub struct Subscriptions {
    events: broadcast::Receiver<SentinelEvent>,
    /// Pairs of (is a pattern, name).
    entries: BTreeSet<(bool, Bytes)>,
    /// The client has not named itself as a library without such a detector.
    may_be_ioredis: bool,
    /// An event, and when it is due.
    delayed_event: Option<(SentinelEvent, Instant)>,
}

impl Subscriptions {
    /// Returns an upper bound.
    pub fn get_memory_bytes(&self) -> usize {
        self.entries.len() * (size_of::<(bool, Bytes)>() + MAX_NAME_BYTES)
    }

    /// Skips the events that a slow connection has missed. It is cancel safe.
    pub async fn receive_event(&mut self) -> SentinelEvent {
        loop {
            if let Some((_, due_time)) = self.delayed_event {
                sleep_until(due_time).await;
                return self.delayed_event.take().expect("it was matched").0;
            }
            match self.events.recv().await {
                Ok(event) if event.channel == SWITCH_CHANNEL && self.is_failover_detector() => {
                    self.delayed_event = Some((event, Instant::now() + DETECTOR_DELAY));
                }
                Ok(event) => return event,
                Err(broadcast::error::RecvError::Lagged(_)) => {}
                Err(broadcast::error::RecvError::Closed) => std::future::pending().await,
            }
        }
    }

    fn is_failover_detector(&self) -> bool {
        self.may_be_ioredis && self.entries.iter().all(|(_, name)| name == SWITCH_CHANNEL)
    }

    pub fn write_event(&self, event: &SentinelEvent, writer: &mut ReplyWriter) {
        for (is_pattern, name) in &self.entries {
            let (channel, message) = (build_text(event.channel), build_text(&event.message));
            if *is_pattern && matches_glob(name, event.channel.as_bytes()) {
                writer.write_push(&[
                    build_text("pmessage"),
                    Reply::Bulk(name.clone()),
                    channel,
                    message,
                ]);
            } else if !is_pattern && name == event.channel {
                writer.write_push(&[build_text("message"), channel, message]);
            }
        }
    }
}

impl<B: Backend> Connection<B> {
    /// RESP2 cannot tell messages from replies, so it allows few commands while subscribed.
    pub(super) fn is_in_resp2_subscriber_mode(&self) -> bool {
        self.subscriptions.is_some() && self.channel.replies.version == RespVersion::Resp2
    }

    pub(super) fn add_subscriptions(&mut self, names: &[Bytes], is_pattern: bool) {
        let count = self
            .subscriptions
            .as_ref()
            .map_or(0, |subscriptions| subscriptions.entries.len());
        if count + names.len() > MAX_SUBSCRIPTION_COUNT
            || names.iter().any(|name| name.len() > MAX_NAME_BYTES)
        {
            return self.write_invalid(format!(
                "subscriptions exceed the limit of {MAX_SUBSCRIPTION_COUNT} names of {MAX_NAME_BYTES} bytes"
            ));
        }
        let library_name = self.channel.get_client().labels.lock().library_name.clone();
        let subscriptions = self.subscriptions.get_or_insert_with(|| Subscriptions {
            may_be_ioredis: library_name.is_empty() || is_ioredis(&library_name),
            delayed_event: None,
            events: B::subscribe_to_events(&self.server),
            entries: BTreeSet::new(),
        });
        let kind = if is_pattern {
            "psubscribe"
        } else {
            "subscribe"
        };
        let mut writer = self.channel.replies.get_writer();
        for name in names {
            subscriptions
                .entries
                .insert((is_pattern, Bytes::copy_from_slice(name)));
            let count = subscriptions.entries.len();
            write_confirmation(&mut writer, kind, Reply::Bulk(name.clone()), count);
        }
    }

    pub(super) fn remove_subscriptions(&mut self, mut names: Vec<Bytes>, is_pattern: bool) {
        let mut no_entries = BTreeSet::new();
        let entries = self
            .subscriptions
            .as_mut()
            .map_or(&mut no_entries, |subscriptions| &mut subscriptions.entries);
        if names.is_empty() {
            names.extend(
                entries
                    .iter()
                    .filter(|entry| entry.0 == is_pattern)
                    .map(|entry| entry.1.clone()),
            );
        }
        let kind = if is_pattern {
            "punsubscribe"
        } else {
            "unsubscribe"
        };
        let mut writer = self.channel.replies.get_writer();
        if names.is_empty() {
            write_confirmation(&mut writer, kind, Reply::Nil, entries.len());
        }
        for name in names {
            entries.remove(&(is_pattern, name.clone()));
            write_confirmation(&mut writer, kind, Reply::Bulk(name), entries.len());
        }
        if entries.is_empty() {
            self.subscriptions = None;
        }
    }
}

fn write_confirmation(writer: &mut ReplyWriter, kind: &str, name: Reply, count: usize) {
    writer.write_push(&[build_text(kind), name, Reply::Integer(count as i64)]);
}
