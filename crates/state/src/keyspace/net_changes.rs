//! The net effect of consecutive records on each key, which is found without changing anything.
//!
//! In a torn copy, a patch is skipped if the copy has a later version of its document.

use super::{KeyLocation, Keyspace, PREFETCH_GROUP_SIZE, ShardLayout};
use crate::document::Document;
use crate::record::{DocumentChange, DocumentPatch};
use crate::record_check::hash_references;
use crate::replay::{Entry, map_tasks};
use std::borrow::Cow;
use std::num::Wrapping;

/// The effects that one thread looks up at a time: about 50 µs of work.
const TASK_EFFECT_COUNT: usize = 128;

pub(crate) struct NetChange<'a> {
    pub location: KeyLocation,
    /// That of the stored document.
    pub old_slot_index: Option<u32>,
    /// The size of the old and the new document.
    pub byte_count: usize,
    bytes: Option<Cow<'a, [u8]>>,
}

impl NetChange<'_> {
    /// Returns `None` for a deletion.
    #[inline]
    pub fn get_document(&self) -> Option<Document<'_>> {
        self.bytes.as_deref().map(Document::from_valid_bytes)
    }
}

#[derive(Default)]
pub(crate) struct NetChanges<'a> {
    /// Sorted by stripe. Each key occurs once, and none deletes an absent key.
    pub changes: Vec<NetChange<'a>>,
    /// What `changes` add to the sums of `compute_digest` and of `hash_references`.
    pub digest_change: Wrapping<u64>,
    pub reference_change: Wrapping<u64>,
    pub replaced_bytes: usize,
    /// Whether a patch has met another version of its document, or is malformed.
    pub has_unapplied_patch: bool,
}

#[derive(Clone, Copy)]
enum Effect<'a> {
    Change(&'a DocumentChange<'a>),
    Patch(&'a DocumentPatch<'a>),
}

#[derive(Clone, Copy)]
struct KeyEffect<'a> {
    location: KeyLocation,
    key: &'a [u8],
    effect: Effect<'a>,
}

impl KeyEffect<'_> {
    fn has_same_key(&self, other: &Self) -> bool {
        self.location.stripe_hash == other.location.stripe_hash && self.key == other.key
    }
}

fn list_effects<'a>(layout: ShardLayout, Entry { record, .. }: &'a Entry) -> Vec<KeyEffect<'a>> {
    let changes = (record.changes.iter()).map(|change| (change.get_key(), Effect::Change(change)));
    let patches = (record.patches.iter()).map(|patch| (patch.get_key(), Effect::Patch(patch)));
    Vec::from_iter(changes.chain(patches).map(|(key, effect)| KeyEffect {
        location: layout.locate_key(key),
        key,
        effect,
    }))
}

impl Keyspace {
    /// Only the first record of `run` may clear the keyspace.
    pub(crate) fn find_net_changes<'a>(
        &self,
        run: &'a [Entry],
        is_parallel: bool,
    ) -> NetChanges<'a> {
        let effects = map_tasks(run, is_parallel, |entry| list_effects(self.layout, entry));
        let effect_count: usize = effects.iter().map(Vec::len).sum();
        let task_count = (effect_count / TASK_EFFECT_COUNT).clamp(1, self.stripes.len());
        let mut tasks = vec![Vec::new(); task_count];
        for effect in effects.into_iter().flatten() {
            let stripe_index = effect.location.stripe_index as usize;
            tasks[stripe_index * task_count / self.stripes.len()].push(effect);
        }
        let is_cleared = run[0].record.clears_keyspace;
        let mut total = NetChanges::default();
        total.changes.reserve_exact(effect_count);
        for part in map_tasks(tasks, is_parallel, |task| {
            self.fold_effects(task, is_cleared)
        }) {
            total.changes.extend(part.changes);
            total.digest_change += part.digest_change;
            total.reference_change += part.reference_change;
            total.replaced_bytes += part.replaced_bytes;
            total.has_unapplied_patch |= part.has_unapplied_patch;
        }
        total
    }

    /// The lookups also load what the writes will touch into the CPU cache.
    fn fold_effects<'a>(
        &self,
        mut effects: Vec<KeyEffect<'a>>,
        is_cleared: bool,
    ) -> NetChanges<'a> {
        effects.sort_by_key(|own| (own.location.stripe_index, own.location.stripe_hash, own.key));
        let histories = Vec::from_iter(effects.chunk_by(KeyEffect::has_same_key));
        let mut changes = NetChanges::default();
        changes.changes.reserve_exact(histories.len());
        for histories in histories.chunks(PREFETCH_GROUP_SIZE) {
            self.prefetch_lookups(histories.iter().map(|history| history[0].location));
            for history in histories {
                let KeyEffect { location, key, .. } = history[0];
                let stripe = &self.stripes[location.stripe_index as usize];
                let stored = (stripe.get_documents()).find_document(location.stripe_hash, key);
                if let Some(change) = changes.add_history(history, stored.filter(|_| !is_cleared)) {
                    stripe.prefetch_write(change.old_slot_index, change.get_document());
                }
            }
        }
        changes
    }
}

impl<'a> NetChanges<'a> {
    /// `history` has the effects on one key in order. A key whose document stays is stored again,
    /// which in a torn copy sets the labels that an earlier record may have cleared.
    fn add_history(
        &mut self,
        history: &[KeyEffect<'a>],
        stored: Option<(u32, Document)>,
    ) -> Option<&NetChange<'a>> {
        let (old_slot_index, old_document) = stored.unzip();
        let mut written: Option<Option<Cow<[u8]>>> = None;
        for KeyEffect { effect, .. } in history {
            let patch = match effect {
                Effect::Change(change) => {
                    written = Some((change.get_document()).map(|own| own.get_bytes().into()));
                    continue;
                }
                Effect::Patch(patch) => patch,
            };
            let current = (written.as_ref()).map_or(old_document, |bytes| {
                bytes.as_deref().map(Document::from_valid_bytes)
            });
            let mut bytes = Vec::with_capacity(patch.new_byte_count);
            match current.map(|current| (current, current.compute_digest())) {
                Some((current, digest))
                    if digest == patch.old_digest
                        && patch.apply_to(current, &mut bytes).is_some() =>
                {
                    written = Some(Some(bytes.into()));
                    continue;
                }
                Some((current, digest)) if digest == patch.new_digest => {
                    written = Some(Some(current.get_bytes().to_vec().into()));
                }
                _ => {}
            }
            self.has_unapplied_patch = true;
        }
        let bytes = written.filter(|bytes| bytes.is_some() || stored.is_some())?;
        let mut byte_count = 0;
        if let Some(document) = old_document {
            self.digest_change -= document.compute_digest();
            self.reference_change -= hash_references(document);
            byte_count += document.get_bytes().len();
        }
        self.replaced_bytes += byte_count;
        if let Some(document) = bytes.as_deref().map(Document::from_valid_bytes) {
            self.digest_change += document.compute_digest();
            self.reference_change += hash_references(document);
            byte_count += document.get_bytes().len();
        }
        self.changes.push(NetChange {
            location: history[0].location,
            old_slot_index,
            byte_count,
            bytes,
        });
        self.changes.last()
    }
}
