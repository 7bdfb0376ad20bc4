//! Which partitions hold which values of one column.
//!
//! What partitions tell is first set aside as [`Arrivals`], and counts only once it has been
//! [merged](super::merge). So a value that two registered partitions share is a stray of both.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_host::Reservation;
use tallyfold_model::{KeySet, PartitionId, Snapshot};

use super::{merge::Merged, run::Run};
use crate::{
    fingerprint::SAMPLED_ONE_IN,
    tuning::directory::{FEW_STRAYS, STALE_AT_ONE_IN},
};

/// Fingerprints are only ever added, so a value that is a stray stays one.
pub struct Register {
    runs: Vec<Arc<Run>>,
    holders: BTreeMap<PartitionId, Holder>,
    values: u64,
    strays: u64,
    /// It has all that the ledger tells of its table as a whole, through this snapshot.
    pub(super) ledger_read: Snapshot,
    strays_memory: Reservation,
}

#[derive(Default)]
struct Holder {
    registered: Snapshot,
    values: u64,
    /// Those of its values that another partition holds too, in the order they were found.
    strays: Vec<Stray>,
    /// So many of those have been named in a piece.
    named: usize,
    /// How many of its values it no longer held at its last directory refresh.
    expired: u64,
    /// The values of its zone map, when those were last registered.
    listed: KeySet,
}

/// A fingerprint in no more memory than it needs.
#[derive(Clone, Copy)]
pub struct Stray([u8; 6]);

impl From<u64> for Stray {
    fn from(fingerprint: u64) -> Self {
        Self(std::array::from_fn(|at| fingerprint.to_le_bytes()[at]))
    }
}

impl From<Stray> for u64 {
    fn from(Stray(bytes): Stray) -> Self {
        bytes.iter().rfold(0, |high, &byte| high << 8 | Self::from(byte))
    }
}

/// What has been told and is yet to be merged. Told twice, or of too much, a register is none the worse.
#[derive(Default)]
pub struct Arrivals {
    pub runs: Vec<Arc<Run>>,
    pub reports: BTreeMap<PartitionId, Report>,
    /// See [`Register::ledger_read`].
    pub ledger_read: Snapshot,
}

/// The end of what a partition has told.
#[derive(Default)]
pub struct Report {
    /// With the earlier ones, its values are all that it held at this snapshot.
    pub through: Snapshot,
    /// How many it holds in all, if it has said.
    pub held: Option<u64>,
    /// Its values, if they come from its zone map.
    pub listed: KeySet,
}

impl Register {
    pub(super) fn new(strays_memory: Reservation) -> Self {
        let (runs, holders, values, strays, ledger_read) = Default::default();
        Self { runs, holders, values, strays, ledger_read, strays_memory }
    }

    /// Takes in some arrivals, given the merge of their runs into its own.
    pub(super) fn take_in(&mut self, arrivals: Arrivals, merged: Merged) {
        self.runs = merged.runs;
        self.values += merged.new_values;
        self.strays += merged.new_strays;
        self.ledger_read = self.ledger_read.max(arrivals.ledger_read);
        for (partition, gain) in merged.gains {
            let Holder { values, strays, .. } = self.holders.entry(partition).or_default();
            *values += gain.values;
            if strays.capacity() < strays.len() + gain.strays.len() {
                strays.reserve_exact(gain.strays.len() + strays.len() / 8);
            }
            strays.extend(gain.strays);
        }
        for (partition, Report { through, held, listed }) in arrivals.reports {
            let holder = self.holders.entry(partition).or_default();
            holder.registered = holder.registered.max(through);
            holder.expired = held.map_or(holder.expired, |it| holder.values.saturating_sub(it));
            holder.listed = listed;
        }
        let listed: usize = self.holders.values().map(|it| it.strays.capacity()).sum();
        self.strays_memory.set(listed * size_of::<Stray>());
    }

    /// Notes that a partition has nothing to tell through a snapshot.
    pub(super) fn pass_over(&mut self, partition: PartitionId, through: Snapshot) {
        let registered = &mut self.holders.entry(partition).or_default().registered;
        *registered = through.max(*registered);
    }

    /// The snapshot through which all of a partition's values are here.
    pub fn registered(&self, partition: PartitionId) -> Snapshot {
        self.holders.get(&partition).map_or(Snapshot::EMPTY, |holder| holder.registered)
    }

    /// The same for each partition.
    pub(super) fn progress(&self) -> BTreeMap<PartitionId, Snapshot> {
        self.holders.iter().map(|(&partition, holder)| (partition, holder.registered)).collect()
    }

    /// Whether a partition last registered by a zone map with just these values.
    pub(super) fn has_listed(&self, partition: PartitionId, keys: &KeySet) -> bool {
        self.holders.get(&partition).is_some_and(|holder| holder.listed == *keys)
    }

    /// Whether so many values have expired that it pays to take the directory refresh anew.
    pub(super) fn is_stale(&self) -> bool {
        let expired: u64 = self.holders.values().map(|holder| holder.expired).sum();
        expired > FEW_STRAYS && expired * STALE_AT_ONE_IN >= self.values
    }

    pub(super) fn runs(&self) -> Vec<Arc<Run>> {
        self.runs.clone()
    }

    pub fn strays(&self, partition: PartitionId) -> &[Stray] {
        self.holders.get(&partition).map_or(&[], |holder| &holder.strays)
    }

    /// Those of a partition's first so many strays that no piece has named, as one now does.
    pub fn take_unnamed(&mut self, partition: PartitionId, end: usize) -> &[Stray] {
        match self.holders.get_mut(&partition).filter(|holder| holder.named < end) {
            Some(Holder { strays, named, .. }) => &strays[std::mem::replace(named, end)..end],
            None => &[],
        }
    }

    /// How many values there are, and how many of them are strays.
    pub fn counts(&self) -> (u64, u64) {
        (self.values, self.strays)
    }

    /// Where most values stray, a directory proves little and costs much.
    pub(super) fn is_worthwhile(&self, is_of_a_sample: bool) -> bool {
        let weight = if is_of_a_sample { SAMPLED_ONE_IN } else { 1 };
        self.strays * weight <= FEW_STRAYS.max(self.values * weight / 2)
    }
}
