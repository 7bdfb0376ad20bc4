//! The section of the state that version 11 has added, and the layout of the state as a whole.
//!
//! The state is stored and sent by position. Until version 11 is active, an older binary must be able to
//! read it, so the [`Extension`] is neither filled nor written. Afterwards it follows the other fields,
//! and a reader knows that from the version among them. Last comes the [`GapDetail`] of each gap.

use std::{collections::BTreeMap, fmt, sync::Arc};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
    ser::SerializeTuple,
};
use tallyfold_model::{Snapshot, TableId, Version};

use super::State;
use crate::rules::{
    cascaded_views::CascadedViews,
    expiries::Expiries,
    gaps::{GapDetail, Gaps},
    moments::Idleness,
    removals::WaitingDeletions,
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
}

impl State {
    /// Whether the rules and the [`Extension`] of version 11 are in use.
    pub fn is_extended(&self) -> bool {
        self.membership.version.has(Version::V11)
    }

    /// Notes that the answers at a snapshot may differ from those at the one before.
    pub(super) fn note_change(&mut self, at: Snapshot) {
        if self.is_extended() {
            self.extension.idleness.since = at;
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

/// The fields of version 10.
#[derive(Serialize)]
struct BaseRef<'a>(#[serde(with = "State")] &'a State);

#[derive(Deserialize)]
struct Base(#[serde(with = "State")] State);

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sections = serializer.serialize_tuple(1 + 2 * usize::from(self.is_extended()))?;
        sections.serialize_element(&BaseRef(self))?;
        if self.is_extended() {
            sections.serialize_element(&self.extension)?;
            let details = self.removals.gaps.values().flat_map(|gaps| gaps.details());
            sections.serialize_element(&Vec::from_iter(details))?;
        }
        sections.end()
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Sections)
    }
}

struct Sections;

impl<'de> Visitor<'de> for Sections {
    type Value = State;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the sections of the ledger's state")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sections: A) -> Result<State, A::Error> {
        let missing = |nth| A::Error::invalid_length(nth, &self);
        let Base(mut state) = sections.next_element()?.ok_or_else(|| missing(0))?;
        if state.is_extended() {
            state.extension = sections.next_element()?.ok_or_else(|| missing(1))?;
            let details: Vec<GapDetail> = sections.next_element()?.ok_or_else(|| missing(2))?;
            let gaps = state.removals.gaps.values_mut().map(Arc::make_mut);
            gaps.flat_map(Gaps::details_mut).zip(details).for_each(|(place, it)| *place = it);
        }
        Ok(state)
    }
}
