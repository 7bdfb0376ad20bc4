//! The rows that an unread result is made of. A sort may have spilled them to the gateway's disk, so an
//! erasure has to know.

use std::{collections::BTreeSet, sync::Arc};

use futures::StreamExt;
use tallyfold_model::{Snapshot, Span, TableId};
use tallyfold_sql::{Fragment, PlannedQuery};

use super::{Gateway, Stats, run::Run};
use crate::{region::Region, stream::Rows};

#[derive(Debug)]
pub(crate) struct Sources {
    snapshot: Snapshot,
    regions: Vec<(TableId, Region)>,
}

impl Run<'_> {
    /// A fragment's table, and those of its rows that the fragment may read.
    pub(super) fn region_of(&self, fragment: &Fragment) -> Option<(TableId, Region)> {
        let table = self.catalog.tables.get(&fragment.table)?;
        Some((table.id, Region::of(&fragment.filter, &table.spec)))
    }

    /// Has the query's stats name its sources for as long as its rows exist.
    pub(super) fn with_sources(&mut self, query: &PlannedQuery, rows: Rows) -> Rows {
        let mut regions = std::mem::take(&mut self.regions);
        regions.extend(query.join_inputs().iter().filter_map(|it| self.region_of(&it.count)));
        let known = BTreeSet::from_iter(regions.iter().map(|(id, _)| *id));
        regions.extend(self.tables.difference(&known).map(|&id| (id, Region::ALL)));
        let sources = Arc::new(Sources { snapshot: self.snapshot, regions });
        self.stats.costs().sources = Arc::downgrade(&sources);
        rows.inspect(move |_| {
            let _until_the_rows_are_dropped = &sources;
        })
        .boxed()
    }
}

impl Gateway {
    /// Whether a query's unread result may have rows that were removed from a table through a snapshot,
    /// whose erasure must have begun.
    pub fn holds_erased_rows(&self, query: &Stats, table: TableId, through: Snapshot) -> bool {
        let sources = query.costs().sources.upgrade();
        sources.filter(|it| it.snapshot < through).is_some_and(|sources| {
            let mut regions = sources.regions.iter().filter(|(id, _)| *id == table);
            let (at, removals) = (sources.snapshot, self.0.ledger.removals(table).state());
            // A `DELETE` cannot tell which expired rows it would have taken, so it has them all trimmed off.
            let later = removals.iter().flat_map(|it| it.deletions_in(Span { after: at, through }));
            let trims = later.flat_map(|it| &it.predicate).any(|it| it.is_expiry);
            regions.any(|(_, region)| {
                !self.0.gaps(table, region, at).is_empty()
                    || trims && self.0.has_lost(table, region, at) != Ok(false)
            })
        })
    }
}
