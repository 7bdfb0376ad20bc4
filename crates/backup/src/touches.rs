//! What may have changed the batches of an earlier backup, as far as the ledger can tell.
//!
//! A saved batch changes only by a removal, an expiry, a loss or a change to its table. A part that none of those
//! has touched is kept without a look at its batches, so a backup's work follows what is new.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfold_model::{PartitionId, Result, Snapshot, Table, TableId, TimeSpan};

use crate::{Backups, Part};

/// All that may have happened to one table's batches since a snapshot.
#[derive(Serialize, Deserialize)]
pub struct Touches(Vec<Touch>);

/// Bounds on some rows that may have changed. By default they may be any.
#[derive(Default, Serialize, Deserialize)]
struct Touch {
    first_saved: Snapshot,
    times: Option<TimeSpan>,
    partitions: Option<BTreeSet<PartitionId>>,
}

impl Touches {
    /// Whether one of them may concern a part.
    pub fn meet(&self, part: &Part) -> bool {
        self.0.iter().any(|Touch { first_saved, times, partitions }| {
            *first_saved <= part.file.through.snapshot
                && times.zip(part.times).is_none_or(|(ours, its)| ours.overlaps(its))
                && partitions.as_ref().is_none_or(|all| all.contains(&part.file.partition))
        })
    }
}

impl Backups {
    /// Those of each table, from a snapshot until some time after the call began.
    pub async fn touches_since(&self, since: Snapshot) -> Result<BTreeMap<TableId, Touches>> {
        self.ledger.newest().await?;
        let catalog = self.ledger.catalog();
        Ok(catalog.tables_in_use().map(|it| (it.id, self.touches_of(it, since))).collect())
    }

    fn touches_of(&self, table: &Table, since: Snapshot) -> Touches {
        let alterations = table.history.alterations.iter().map(|it| it.snapshot);
        if alterations.chain(table.losses.iter().map(|it| it.snapshot())).any(|at| since < at) {
            return Touches(vec![Touch::default()]);
        }
        // A deletion becomes a gap before it is forgotten, so this order cannot miss one.
        let removals = self.ledger.removals(table.id);
        let state = removals.state().unwrap_or_default();
        let deletions = state.deletions.iter().filter(|it| since < it.snapshot).map(|it| Touch {
            first_saved: Snapshot::EMPTY,
            times: it.zone_map().times,
            partitions: it.partitions().cloned(),
        });
        // A gap's times leave out rows without one, and versions of a key that have never counted.
        let are_times_whole = match table.is_keyed() {
            true => table.spec.key_time_column().is_some(),
            false => table.spec.time_column.is_some_and(|at| !table.spec.columns[at].nullable),
        };
        let gaps = removals.gaps_since(since).into_iter().map(|gap| Touch {
            first_saved: gap.first_saved,
            times: gap.rows.times.filter(|_| are_times_whole),
            partitions: None,
        });
        let may_have_expired = since < table.last_rise;
        let expired = Touch { times: Some(table.watermark.times_below()), ..Touch::default() };
        Touches(deletions.chain(gaps).chain(may_have_expired.then_some(expired)).collect())
    }
}
