//! How the gap of a removal is narrowed to the rows that its partitions have found.
//!
//! Until a partition has told, a *provisional* gap covers all that it may have lost. That partition is
//! [held back](tallyfold_model::Removals::held_back), so it still has the rows when it is asked, however late.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_model::{KeySet, PartitionId, RemovalId, Taken, TimeSpans, ZoneMap};

use super::gaps::{Gap, GapDetail, Gaps};

/// The removals of which each partition has yet to tell.
pub type Questions = BTreeMap<PartitionId, BTreeSet<RemovalId>>;
/// What has been told of each removal.
pub type Findings = BTreeMap<RemovalId, RowsFound>;

/// What some removals take from some partitions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowsFound {
    /// The partitions.
    pub by: BTreeSet<PartitionId>,
    /// `None` if they lose no row.
    pub taken: Option<Taken>,
}

impl RowsFound {
    /// Takes in what another partition has told.
    pub fn include(&mut self, partition: PartitionId, taken: Option<Taken>) {
        self.by.insert(partition);
        self.taken = self.taken.take().into_iter().chain(taken).reduce(Taken::hull);
    }
}

/// What a provisional gap waits for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Awaited {
    pub removal: RemovalId,
    pub partitions: BTreeSet<PartitionId>,
}

impl Gap {
    /// Whether it will be narrowed once a partition has told which rows it loses.
    pub fn is_provisional(&self) -> bool {
        self.detail.awaited.is_some()
    }

    /// The final gap of the rows that were found within this provisional one, if it needs any.
    fn narrowed(&self, removal: RemovalId, taken: Option<Taken>) -> Option<Self> {
        let detail = GapDetail { awaited: None, ..self.detail.clone() };
        if removal.retracted.is_none() {
            let Taken { first_saved, times, keys } = taken?;
            let rows = ZoneMap { times: times.hull(), keys };
            let detail = GapDetail { times: Some(times), remaining_keys: None, ..detail };
            return Some(Self { first_saved, rows, detail, ..*self });
        }
        // Other rules learn of a retraction from its gap, so that keeps the times of the whole batch.
        let (times, keys) =
            taken.map_or((TimeSpans::default(), KeySet::default()), |it| (it.times, it.keys));
        let mut gap = Self { detail: GapDetail { times: Some(times), ..detail }, ..self.clone() };
        if keys != KeySet::Any {
            (gap.rows.keys, gap.detail.remaining_keys) = (keys, None);
        }
        Some(gap)
    }
}

impl Gaps {
    /// What the provisional ones wait for.
    pub(super) fn awaited(&self) -> impl Iterator<Item = &Awaited> {
        self.0.iter().filter_map(|gap| gap.detail.awaited.as_ref())
    }

    /// Narrows the provisional ones by some findings. `keys_in` gives the `cluster_by` values that the partitions
    /// which have yet to tell may have lost.
    pub(super) fn note_findings(
        &mut self,
        findings: &Findings,
        keys_in: impl Fn(&Awaited) -> KeySet,
    ) {
        for mut gap in std::mem::take(&mut self.0) {
            if let Some(Awaited { removal, mut partitions }) = gap.detail.awaited.clone() {
                if let Some(found) =
                    findings.get(&removal).filter(|it| !it.by.is_disjoint(&partitions))
                {
                    self.0.extend(gap.narrowed(removal, found.taken.clone()).map(Arc::new));
                    partitions = &partitions - &found.by;
                }
                if partitions.is_empty() {
                    continue;
                }
                let (gap, rest) = (Arc::make_mut(&mut gap), Awaited { removal, partitions });
                if let KeySet::Only(mut keys) = keys_in(&rest) {
                    keys.retain(|key| gap.rows.keys.may_have(key));
                    (gap.rows.keys, gap.detail.remaining_keys) = (KeySet::Only(keys), None);
                }
                gap.detail.awaited = Some(rest);
            }
            self.0.push(gap);
        }
        self.limit();
    }

    /// Makes some provisional ones final, as wide as they are.
    pub(super) fn stop_waiting(&mut self, is_given_up: impl Fn(&Awaited) -> bool) {
        for gap in
            self.0.iter_mut().filter(|it| it.detail.awaited.as_ref().is_some_and(&is_given_up))
        {
            Arc::make_mut(gap).detail.awaited = None;
        }
        self.limit();
    }
}
