//! When a gateway bets that a partition has nearly all the rows of a value: see [`crate::home_values`].

use std::collections::BTreeMap;

use arrow::array::ArrayRef;
use parking_lot::Mutex;
use tallyfold_model::TableId;
use tokio::time::Instant;

use super::{Shared, explain::best_view, scope::Scope};
use crate::{
    home_values::{HomeValue, cluster_key, quantiles_of},
    messages::Piece,
    plan::Plan,
    tuning::gateway::PAUSE_AFTER_LOST_BET,
};

/// When a bet on each value was last lost, as it is after its producers have moved.
#[derive(Default)]
pub struct LostBets(Mutex<BTreeMap<(TableId, HomeValue), Instant>>);

impl LostBets {
    /// `keys` are those of the groups whose quantiles have fallen in a gap.
    pub fn note(&self, plan: &Plan, keys: &[ArrayRef]) {
        let Some(values) = cluster_key(plan).map(|key| &keys[key]) else { return };
        let values = (0..values.len()).filter_map(|row| HomeValue::at(values, row));
        self.0.lock().extend(values.map(|value| ((plan.table.id, value), Instant::now())));
    }
}

/// Tells the first pieces of a gathering which values are at home in them, and says whether any is.
pub fn name_home_values(
    gateway: &Shared,
    (plan, is_cached): (&Plan, bool),
    scope: &Scope,
    pieces: &mut [Piece],
) -> bool {
    // A partial of a view is likely to be refreshed for long, and its quantiles would drift into the gaps.
    let may_pay = pieces.len() > 1
        && plan.groups().is_some_and(|groups| {
            let mut states = 0..groups.types.states.len();
            groups.pushdown.is_none() && states.any(|state| quantiles_of(groups, state).is_some())
        })
        && cluster_key(plan).is_some()
        && !(is_cached && best_view(gateway, &gateway.ledger.catalog(), plan).is_some());
    if !may_pay {
        return false;
    }
    let (table, spec) = (plan.table.id, &plan.table.spec);
    let directory =
        scope.directories.iter().position(|it| Some(it.subject.column) == spec.cluster_by);
    let (homes, mut lost) = (gateway.ledger.values_by_home(table), gateway.lost_bets.0.lock());
    lost.retain(|_, at| at.elapsed() < PAUSE_AFTER_LOST_BET);
    for piece in pieces.iter_mut() {
        let Some(values) = homes.get(&piece.partition) else { continue };
        // Where only the split values stray, the groups of the others are finished anyway.
        if directory.is_none_or(|at| values.split < piece.listings[at].strays) {
            let whole = values.whole.iter().copied().map(HomeValue::of);
            piece.home_values = whole.filter(|&it| !lost.contains_key(&(table, it))).collect();
            piece.home_values.sort_unstable();
        }
    }
    pieces.iter().any(|piece| !piece.home_values.is_empty())
}
