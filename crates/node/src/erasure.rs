//! A gateway's part in an erasure: it holds the erasure up while an unread result has rows of it, and
//! then ends that result.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyfold_ingest::ProbeKeyErasure;
use tallyfold_model::{Error, Result, Snapshot, TableId};
use tokio::time::Instant;

use crate::Front;

/// How far the open results of a gateway have let one table's erasure come.
#[derive(Default)]
struct Progress {
    /// No result has a row that was removed through this snapshot.
    cleared: Snapshot,
    /// The round that some hold up, and since when. Later rounds do not move it, so they cannot starve it.
    awaited: Option<(Snapshot, Instant)>,
}

type ByTable = Mutex<BTreeMap<TableId, Progress>>;

impl Front {
    /// Answers the leader's probes. A result may hold up an erasure for as long as `grace`.
    pub(crate) fn serve_erasures(&self, grace: Duration) {
        let (front, tables) = (self.clone(), Arc::<ByTable>::default());
        self.net.serve(move |_, ProbeKeyErasure(table)| {
            let (front, tables) = (front.clone(), tables.clone());
            async move { front.erased_through(table, &tables, grace).await }
        });
    }

    async fn erased_through(
        &self,
        table: TableId,
        tables: &ByTable,
        grace: Duration,
    ) -> Result<Snapshot> {
        let may_linger = self.controller.may_have_quarantined(table);
        let erased = self.gateway.erase_keys(table).await?;
        if may_linger {
            return Ok(Snapshot::EMPTY);
        }
        let (mut tables, catalog) = (tables.lock(), self.ledger.catalog());
        tables.retain(|id, _| catalog.tables.contains_key(id));
        let Progress { cleared, awaited } = tables.entry(table).or_default();
        let erasing = self.ledger.removals(table).erasing();
        while *cleared < erasing {
            let (goal, since) = *awaited.get_or_insert((erasing, Instant::now()));
            let holds_rows = |query: &_| self.gateway.holds_erased_rows(query, table, goal);
            let holders = self.activity.statements_with(holds_rows);
            if !holders.is_empty() {
                if since.elapsed() >= grace {
                    let message = "rows of this result have been erased before it was read";
                    // It may only have been held up by a fault, and a new snapshot will answer it.
                    holders.iter().for_each(|it| it.overtake(Error::unavailable(message)));
                }
                return Ok(erased.min(*cleared));
            }
            (*cleared, *awaited) = (goal, None);
        }
        Ok(erased)
    }
}
