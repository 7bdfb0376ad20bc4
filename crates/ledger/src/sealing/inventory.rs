//! What the workers say that they have of a shard.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Attempt, Entry, Error, NodeId, Result, Shard, Snapshot, Span};
use tallyfold_net::{Method, Purpose, Request};

use crate::storage::EpochTimeline;

/// Asks a worker what it has of a shard in a span, and if the flag is set, for its entries too.
#[derive(Serialize, Deserialize)]
pub struct TakeInventory(pub Shard, pub Span, pub bool);

impl Request for TakeInventory {
    type Reply = Inventory;
    const METHOD: Method = Method { id: 44, purpose: Purpose::Maintenance, cancellable: true };
}

/// What a worker has of a shard in some span.
#[derive(Default, Serialize, Deserialize)]
pub struct Inventory {
    /// It has every batch through this snapshot.
    pub followed: Snapshot,
    /// It has every manifest through this snapshot.
    pub manifested: Snapshot,
    /// If it has not followed the whole span, the attempts of which it has a good copy. Some may lie outside.
    pub attempts: BTreeSet<Attempt>,
    /// If they were asked for, the batches that it knows of, held or not.
    pub entries: Vec<Entry>,
    /// How many of the shard's files it keeps although it cannot use them.
    pub files_quarantined: u64,
    /// What it has apart from all that, in stores that it quarantined when a loss was accepted, or
    /// from when it held the partition.
    pub quarantined: Quarantined,
}

impl Inventory {
    /// Whether the worker has a good copy of the batch that an attempt committed at a snapshot of the span.
    pub fn holds(&self, snapshot: Snapshot, attempt: Attempt) -> bool {
        snapshot <= self.followed || self.attempts.contains(&attempt)
    }
}

/// What some stores that were quarantined have of a shard in a span. The ledger may have forgotten
/// any of it.
#[derive(Default, Serialize, Deserialize)]
pub struct Quarantined {
    /// The attempts of which there is a copy. Some may lie outside the span.
    pub attempts: BTreeSet<Attempt>,
    /// If they were asked for, the batches that the stores know of.
    pub entries: Vec<Entry>,
}

/// What the holders of a shard have said of one span.
pub(super) struct Inventories {
    pub heard: Vec<Inventory>,
    /// Those that have answered.
    pub holders: Vec<NodeId>,
    /// An error if some holder has not answered.
    pub silence: Result<()>,
}

impl Inventories {
    pub async fn of<Taking: Future<Output = Result<Inventory>>>(
        holders: &[NodeId],
        take: impl Fn(NodeId) -> Taking,
    ) -> Self {
        let mut all = Self { heard: Vec::new(), holders: Vec::new(), silence: Ok(()) };
        for (holder, reply) in
            holders.iter().zip(join_all(holders.iter().map(|&it| take(it))).await)
        {
            match reply {
                Ok(inventory) => {
                    all.heard.push(inventory);
                    all.holders.push(*holder);
                }
                Err(error) => all.silence = Err(may_have_copies(*holder, &error)),
            }
        }
        all
    }

    /// Leaves out the copies of those batches from before the last erasure whose entries their workers lack.
    /// Such a worker has missed that erasure, so its copy can never be taken back.
    pub fn disregard_unerased<'a>(
        &mut self,
        batches: impl Iterator<Item = &'a Entry>,
        erased: Snapshot,
    ) {
        let old =
            BTreeSet::from_iter(batches.filter(|it| it.snapshot < erased).map(|it| it.attempt));
        for Inventory { attempts, quarantined, .. } in &mut self.heard {
            let unerased = &old - &quarantined.entries.iter().map(|it| it.attempt).collect();
            attempts.retain(|attempt| !unerased.contains(attempt));
            quarantined.attempts.retain(|attempt| !unerased.contains(attempt));
        }
    }

    /// Adds the copies of which released holders have no entry, since they stopped before it came.
    pub fn include_released(&mut self, workers: &Self) {
        for (&worker, inventory) in workers.holders.iter().zip(&workers.heard) {
            let mut attempts = inventory.attempts.clone();
            inventory.entries.iter().for_each(|entry| _ = attempts.remove(&entry.attempt));
            if !attempts.is_empty() && !self.holders.contains(&worker) {
                self.holders.push(worker);
                self.heard.push(Inventory { attempts, ..Inventory::default() });
            }
        }
    }

    /// Adds the batches that workers have quarantined or kept since their release, as far as the ledger is
    /// known not to have forgotten them. An epoch's fingerprints show that. Without those, it takes the list
    /// of a store that is in use. Fails if a worker has not answered.
    pub fn include_quarantined(
        &mut self,
        workers: &Self,
        timeline: Option<&EpochTimeline>,
    ) -> Result<()> {
        workers.silence.clone()?;
        let Some(any) = self.heard.first_mut() else { return Ok(()) };
        let is_listed = workers.listing();
        for entry in workers.heard.iter().flat_map(|it| &it.quarantined.entries) {
            let is_remembered = timeline.map_or_else(|| is_listed(entry), |it| it.has(entry));
            if is_remembered && workers.have_quarantined(entry) {
                any.attempts.insert(entry.attempt);
                any.entries.push(entry.clone());
            }
        }
        Ok(())
    }

    pub fn followed(&self) -> Snapshot {
        self.heard.iter().map(|it| it.followed).max().unwrap_or_default()
    }

    pub fn manifested(&self) -> Snapshot {
        self.heard.iter().map(|it| it.manifested).max().unwrap_or_default()
    }

    pub fn hold(&self, entry: &Entry) -> bool {
        self.heard.iter().any(|it| it.holds(entry.snapshot, entry.attempt))
    }

    /// A test of whether a store that is in use lists a batch.
    fn listing(&self) -> impl Fn(&Entry) -> bool {
        let name = |it: &Entry| (it.snapshot, it.attempt, it.digest.0);
        let listed = BTreeSet::from_iter(self.heard.iter().flat_map(|it| &it.entries).map(name));
        move |entry| listed.contains(&name(entry))
    }

    pub fn have_quarantined(&self, entry: &Entry) -> bool {
        self.heard.iter().any(|it| it.quarantined.attempts.contains(&entry.attempt))
    }

    /// Each batch that their stores which were quarantined know of, in order.
    pub fn quarantined_entries(&self) -> Vec<Entry> {
        let all = self.heard.iter().flat_map(|it| &it.quarantined.entries);
        let by_position = all.map(|it| ((it.snapshot, it.attempt), it.clone()));
        BTreeMap::from_iter(by_position).into_values().collect()
    }

    /// Fails if any has quarantined a copy of a batch that no store in use lists, or has not answered.
    pub fn check_none_quarantined(&self, span: Span) -> Result<()> {
        let is_listed = self.listing();
        for (worker, Inventory { quarantined, .. }) in self.holders.iter().zip(&self.heard) {
            if quarantined
                .entries
                .iter()
                .any(|it| quarantined.attempts.contains(&it.attempt) && !is_listed(it))
            {
                return Err(Error::unavailable(format!(
                    "{worker} has batches of snapshots {span} under `set-aside`, whose manifest is \
                     lacking, so the ledger cannot tell whether it has forgotten them: put back that \
                     manifest, or move `set-aside` away to give them up"
                )));
            }
        }
        self.silence.clone()
    }

    /// Each batch that any of them knows of and that passes a test, in order.
    pub fn entries(&self, passes: impl Fn(&Entry) -> bool) -> Vec<Entry> {
        let all = self.heard.iter().flat_map(|it| &it.entries).filter(|entry| passes(entry));
        let by_position = all.map(|it| ((it.snapshot, it.attempt), it.clone()));
        BTreeMap::from_iter(by_position).into_values().collect()
    }
}

pub(super) fn may_have_copies(holder: NodeId, error: &Error) -> Error {
    Error::unavailable(format!(
        "{holder} may have what the others lack, and does not answer ({error}); if its disk is gone, \
         start it on an empty one"
    ))
}
