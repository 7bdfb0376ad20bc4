//! A look back at a view, some of whose rows have expired into its states since.
//!
//! Under the present watermark, the old snapshot lacks those rows. If the folds since have taken nothing else,
//! the view is what remains of that snapshot's rows, with the states as the last fold has left them.

use tallyfold_model::{Snapshot, TableId, TimeSpan};
use tallyfold_sql::PlannedQuery;

use super::{OnUnreachable, run::Run};
use crate::region::Region;

/// The two tables of a view that is read so.
#[derive(Clone, Copy)]
pub struct LaterFolds {
    pub table: TableId,
    pub states: TableId,
    /// The snapshot at which the states are read.
    pub last: Snapshot,
}

impl Run<'_> {
    /// `None` unless the query reads one view once, and nothing else: any other reading of the view's table
    /// would lack the rows. A partial answer could not say what it lacks of two snapshots.
    pub(super) fn find_later_folds(&mut self, query: &PlannedQuery) -> Option<LaterFolds> {
        let [rows, states] = &query.fragments[..] else { return None };
        let catalog = self.catalog.clone();
        let table = &catalog.tables[&rows.table];
        let source = catalog.tables[&states.table].state_source()?;
        let times = Region::of(&rows.filter, &table.spec).times.unwrap_or(TimeSpan::ALL);
        let is_exact = source.table == table.id
            && query.is_at_last_stage()
            && query.join_inputs().is_empty()
            && rows.grouping_sets.is_empty()
            && self.on_unreachable != OnUnreachable::Partial
            && self.check_retained(states, &catalog.tables[&states.table]).is_ok()
            && self.gateway.ledger.has_folded_exactly(states.table, self.snapshot, times);
        let last = table.last_rise.max(self.snapshot);
        is_exact.then_some(LaterFolds { table: table.id, states: states.table, last })
    }
}
