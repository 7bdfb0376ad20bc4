//! A look back at a view, some of whose rows have expired into its states since.
//!
//! Under the present watermark, the old snapshot lacks those rows. If the folds since have taken nothing else,
//! the view is what remains of that snapshot's rows, with the states as the last fold has left them.

use tallyfold_model::{Snapshot, TableId, TimeSpan};
use tallyfold_sql::{Fragment, PlannedQuery};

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
    /// `None` unless the query reads one view, and nothing else: any other reading of the view's table
    /// would lack the rows. A partial answer could not say what it lacks of two snapshots.
    pub(super) fn find_later_folds(&mut self, query: &PlannedQuery) -> Option<LaterFolds> {
        let catalog = self.catalog.clone();
        let views =
            Vec::from_iter(query.names.relations.iter().filter_map(|name| catalog.view(name)));
        let [view] = views[..] else { return None };
        let states = catalog.states_of(view)?;
        let table = &catalog.tables[&states.state_source()?.table];
        // The fragments of later stages are not known yet, nor those of joins that are still to be placed.
        let all_rows = [table, states].map(|it| Fragment::count(it.id, Vec::new()));
        let are_known = query.is_at_last_stage() && query.join_inputs().is_empty();
        let fragments = if are_known { &query.fragments[..] } else { &all_rows };
        let is_exact = query.names.has_only_lasting_views
            && self.on_unreachable != OnUnreachable::Partial
            && fragments.iter().all(|fragment| {
                if fragment.table == states.id {
                    return self.check_retained(fragment, states).is_ok();
                }
                let times =
                    Region::of(&fragment.filter, &table.spec).times.unwrap_or(TimeSpan::ALL);
                self.gateway.ledger.has_folded_exactly(states.id, self.snapshot, times)
            });
        let last = table.last_rise.max(self.snapshot);
        is_exact.then_some(LaterFolds { table: table.id, states: states.id, last })
    }
}
