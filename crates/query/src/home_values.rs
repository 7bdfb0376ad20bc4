//! Quantiles of groups that one partition has nearly all of.
//!
//! A few meters that have moved put each district on many partitions, so no worker can finish it. But its
//! *home*, to which all its producers write, still has nearly all its rows. The others can then shift a
//! quantile by only a few ranks, and the home sends an [abridged](tallyfold_summary::States::abridged)
//! sample: about 15 values in the place of 175.
//!
//! That is only a bet. If a merged quantile falls in a gap, its group is void and is gathered again.
//! This module is what both ends share, and `gateway::abridging` decides when to bet.

use arrow::array::Array;
use serde::{Deserialize, Serialize};
use tallyfold_ledger::value_of;
use tallyfold_model::ClusterKey;
use tallyfold_summary::{Kind, Statistic};

use crate::{
    fold::identifying_column,
    plan::{GroupPlan, Plan},
};

/// A short hash of a `cluster_by` value. A clash can only lose a bet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HomeValue([u8; 2]);

impl HomeValue {
    /// From the hash by which the ledger knows the value.
    pub fn of(hash: u32) -> Self {
        Self((hash as u16).to_le_bytes())
    }

    pub fn at(column: &dyn Array, row: usize) -> Option<Self> {
        ClusterKey::at(column, row).map(|key| Self::of(value_of(&key)))
    }
}

/// The position of the table's `cluster_by` column among a plan's keys.
pub fn cluster_key(plan: &Plan) -> Option<usize> {
    let (spec, column) = (&plan.table.spec, plan.table.spec.cluster_by?);
    plan.groups()?
        .grouping
        .keys
        .iter()
        .position(|key| identifying_column(key, spec) == Some(column))
}

/// The quantiles that are taken of a state, if it is a sample and has no other use.
pub fn quantiles_of(plan: &GroupPlan, state: usize) -> Option<Vec<Statistic>> {
    (plan.types.states[state].0 == Kind::Quantiles).then_some(())?;
    let taken = plan.grouping.statistics.iter().filter(|(_, of)| *of == state);
    taken.map(|(it, _)| matches!(it, Statistic::ApproxQuantile(_)).then(|| it.clone())).collect()
}
