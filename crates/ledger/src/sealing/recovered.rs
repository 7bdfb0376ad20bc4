//! Batches of which a copy is left, but no entry.
//!
//! A store writes a batch's entry up to a second after its copy. If the manifest is lost too, only the
//! fingerprint in the epoch's timeline shows that such a copy was committed. The batch then counts on
//! under a new identity, which has its snapshot and its digest, so that it can be found by either.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Attempt, BatchId, Code, Digest, Entry, Error, KeySet, Result, Shard, Snapshot, TimeSpan,
    ZoneMap,
};
use tallyfold_net::{Method, Purpose, Request};

use super::{
    inventory::{Inventories, may_have_copies},
    lookup::{Candidates, Sought},
    messages::TIMEOUT,
};
use crate::{
    Epoch, Parts,
    node::Node,
    storage::{Fingerprint, Mark, View, fingerprint, fingerprint_of},
};

const PRODUCER_PREFIX: &str = BatchId::RECOVERED_PREFIX;

/// Asks a holder for its copies that have certain fingerprints, and no entry.
#[derive(Serialize, Deserialize)]
pub struct FindUnlisted {
    /// Where they would be.
    pub shard: Shard,
    fingerprints: BTreeSet<Fingerprint>,
}

impl FindUnlisted {
    /// Whether it asks for the copy with this name.
    pub fn wants(&self, attempt: Attempt, digest: Digest) -> bool {
        self.fingerprints.contains(&fingerprint_of(attempt, digest))
    }
}

impl Request for FindUnlisted {
    type Reply = Vec<UnlistedCopy>;
    const METHOD: Method = Method { id: 211, purpose: Purpose::Maintenance, cancellable: true };
}

/// What a copy that matches its digest tells of its batch.
#[derive(Serialize, Deserialize)]
pub struct UnlistedCopy {
    /// The attempt that has made it.
    pub attempt: Attempt,
    /// The digest of its rows.
    pub digest: Digest,
    /// Their times.
    pub times: Option<TimeSpan>,
}

/// What a manifest is searched for, to find the recovered batches with some digest.
pub(super) fn pattern_for(digest: Digest) -> BatchId {
    // Clients read a seq as a JSON number, which is exact up to 53 bits.
    let seq = u128::from_le_bytes(digest.0) as u64 >> 11;
    BatchId { producer: String::new(), seq }
}

/// Whether a search for one producer finds another. No batch has the producer of a [pattern](pattern_for).
pub(super) fn finds(sought: &str, producer: &str) -> bool {
    sought == producer || sought.is_empty() && producer.starts_with(PRODUCER_PREFIX)
}

/// The snapshot of the recovered batch that would have this identity.
pub(super) fn snapshot_of(batch: &BatchId) -> Option<Snapshot> {
    batch.producer.strip_prefix(PRODUCER_PREFIX)?.split_once('.')?.0.parse().ok().map(Snapshot)
}

impl UnlistedCopy {
    fn entry(self, Mark { snapshot, rows, .. }: Mark) -> Entry {
        let Self { attempt, digest, times } = self;
        let producer =
            format!("{PRODUCER_PREFIX}{snapshot}.{}.{}", attempt.writer.0, attempt.serial);
        let (batch, zone_map) =
            (BatchId { producer, ..pattern_for(digest) }, ZoneMap { times, keys: KeySet::Any });
        Entry { batch, snapshot, attempt, digest, rows, zone_map, part: None }
    }
}

impl Node {
    /// Fails if a manifest that has lost a batch's identity has its rows under another.
    pub(super) async fn require_unrecovered(
        &self,
        view: &View,
        manifests: Candidates,
        parts: &Parts,
    ) -> Result<()> {
        for pattern in Vec::from_iter(parts.iter().map(|part| pattern_for(part.digest))) {
            if let Some((_, twin)) =
                self.search(Sought::Taken, view, manifests.clone(), &pattern).await?
            {
                let message = format!(
                    "batch {} was saved and has lost its identity, but these very rows count as {}",
                    parts.batch(),
                    twin.batch
                );
                return Err(Error::new(Code::Conflict, message));
            }
        }
        Ok(())
    }

    /// Adds to the holders' lists of an epoch the batches of which they have only copies. Gives the batches of
    /// the same snapshots of which they have nothing at all, each with its place in the epoch.
    pub(super) async fn recover_unlisted(
        &self,
        view: &View,
        shard: Shard,
        epoch: &Epoch,
        all: &mut Inventories,
    ) -> Result<Vec<(u64, Mark)>> {
        let Some(timeline) = view.timeline(shard, epoch)? else { return Ok(Vec::new()) };
        let listed = all.entries(|_| true);
        let known = BTreeSet::from_iter(listed.iter().map(|it| (it.snapshot, fingerprint(it))));
        let explained = BTreeSet::from_iter(listed.iter().map(|it| it.attempt));
        let batches = timeline.fingerprints.into_iter().zip((0..).zip(timeline.marks));
        let unknown =
            batches.filter(|(print, (_, mark))| !known.contains(&(mark.snapshot, *print)));
        let mut unknown = BTreeMap::from_iter(unknown);
        // An expiry that the ledger has forgotten may have left a store only some batches of a snapshot.
        let held = listed.iter().filter(|it| all.followed() < it.snapshot && all.hold(it));
        let mut snapshots = BTreeSet::from_iter(held.map(|entry| entry.snapshot));
        let state = &view.head.state;
        let holders = self.cluster.holders(&state.membership.layout, shard);
        let erased = state.removals.of(shard.table).map(|it| it.erased).unwrap_or_default();
        for (&holder, inventory) in all.holders.iter().zip(&mut all.heard) {
            if unknown.is_empty() || inventory.attempts.is_subset(&explained) {
                continue;
            }
            // A former holder that lacks a batch's entry has missed every later erasure.
            let usable = unknown
                .iter()
                .filter(|(_, (_, mark))| erased <= mark.snapshot || holders.contains(&holder));
            let find =
                FindUnlisted { shard, fingerprints: usable.map(|(print, _)| *print).collect() };
            let copies = self.cluster.net.call(holder, &find, TIMEOUT).await;
            for copy in copies.map_err(|error| may_have_copies(holder, &error))? {
                if let Some((_, mark)) = unknown.remove(&fingerprint_of(copy.attempt, copy.digest))
                {
                    snapshots.insert(mark.snapshot);
                    inventory.entries.push(copy.entry(mark));
                }
            }
        }
        Ok(unknown.into_values().filter(|(_, mark)| snapshots.contains(&mark.snapshot)).collect())
    }
}
