//! The section of the state that version 11 has added. It is empty while a log of version 10 is replayed.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Snapshot, TableId, Version};

use super::State;
use crate::rules::{
    cascaded_views::CascadedViews,
    expiries::Expiries,
    gaps::Gaps,
    moments::{Idleness, Moment},
    removals::WaitingDeletions,
    stamps::StampPage,
    used_identities::UsedIdentities,
};

/// What the ledger keeps only once version 11 is active. A rule must not change it before then.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Extension {
    /// The snapshot at which an older cluster took up version 11.
    pub(super) finalized: Snapshot,
    /// For each table that has had a row with a time.
    pub(super) expiries: BTreeMap<TableId, Expiries>,
    /// The snapshot of each table's last [`crate::Step::BarRetractions`].
    pub(super) retractions_barred: BTreeMap<TableId, Snapshot>,
    /// When, and at which times, updates have moved rows out of their batches.
    pub(super) moves: BTreeMap<TableId, Arc<Gaps>>,
    pub(super) cascaded_views: CascadedViews,
    pub(super) waiting_deletions: BTreeMap<TableId, Arc<WaitingDeletions>>,
    pub(super) idleness: Idleness,
    pub(super) used_identities: BTreeMap<TableId, UsedIdentities>,
    /// Those that have yet to fill a page. There are none before version 13.
    #[serde(default, with = "tallyfold_model::since_v12")]
    pub(super) stamps: StampPage,
}

impl State {
    /// Whether the rules and the [`Extension`] of version 11 are in use.
    pub fn is_extended(&self) -> bool {
        self.membership.version.has(Version::V11)
    }

    /// Whether a table is old enough to have come through a migration, which only version 10 had.
    pub(crate) fn may_be_migrated(&self, table: TableId) -> bool {
        self.definitions.table(table).is_some_and(|it| it.created <= self.moves_noted_after())
    }

    /// Notes that the answers at a snapshot may differ from those at the one before.
    pub(super) fn note_change(&mut self, at: Snapshot) {
        if self.is_extended() {
            self.extension.idleness.since = at;
        }
    }

    pub(crate) fn last_moment(&self) -> Option<Moment> {
        self.extension.idleness.last_moment()
    }

    /// The stamps that the index lacks, which reach to the newest change.
    pub(crate) fn newest_stamps(&self) -> StampPage {
        match self.extension.stamps.all.is_empty() {
            true => StampPage { after: self.extension.idleness.since, ..StampPage::default() },
            false => self.extension.stamps.clone(),
        }
    }

    /// Fills the [`Extension`] from the other fields, as version 11 becomes active.
    pub(super) fn extend(&mut self, at: Snapshot) {
        self.extension.finalized = at;
        self.note_change(at);
        let gaps = self.removals.gaps.values_mut().map(Arc::make_mut);
        gaps.flat_map(Gaps::details_mut).for_each(|detail| detail.is_final = true);
        self.definitions.rename_twin_indexes(at, &self.definitions.catalog.clone());
        for table in self.definitions.catalog.clone().tables.values() {
            let expiries = Expiries::of_older_table(at, table, self.shards.in_table(table.id));
            self.extension.expiries.insert(table.id, expiries);
            self.find_future_rows(table.id);
            self.note_unknown_identities(table);
        }
    }
}
