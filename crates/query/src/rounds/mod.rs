//! Exact answers in rounds, for groups that every partition may hold a part of.
//!
//! The top hundred of a million groups depend on few of them, and a median on few of the values.
//! But no partition knows which. So each first sends a short *note*, and from the notes the gateway
//! works out what to ask for. Every round is an ordinary gathering at the query's snapshot, with a
//! [`Focus`]. A round that would spare too little is not run, and the groups are merged in full.
//!
//! This module is what both ends share. `gateway::rounds` leads, and `worker::focus` answers.

pub mod samples;
pub mod scores;

use arrow::array::ArrayRef;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;
use tallyfold_sql::{Fragment, Statistic};
use tallyfold_summary::Kind;

use self::scores::{Bar, Goal};
use crate::plan::GroupPlan;

/// When rounds are worth their while.
#[derive(Clone, Copy, Debug)]
pub struct RoundsConfig {
    /// A partition with fewer groups, or fewer values in its histograms, simply sends them.
    pub from_entries: usize,
    /// Rounds go on only while they can be expected to move this many times less than a full merge.
    pub least_gain: usize,
    /// The chance that any percentile of a query lies outside its first brackets.
    pub miss_chance: f64,
    /// Whether distinct values are counted by mergers even where a gateway could hold the sets.
    pub splits_every_set: bool,
}

impl Default for RoundsConfig {
    fn default() -> Self {
        Self { from_entries: 2048, least_gain: 2, miss_chance: 0.05, splits_every_set: false }
    }
}

impl RoundsConfig {
    /// For tests: rounds however small the table, and first brackets that often miss.
    pub const EAGER: Self =
        Self { from_entries: 0, least_gain: 0, miss_chance: f64::INFINITY, splits_every_set: true };

    /// Whether to move about `cost` entries in the hope of sparing a merge of `entries`.
    pub(crate) fn pays(&self, cost: usize, entries: usize) -> bool {
        entries >= self.from_entries && cost.saturating_mul(self.least_gain) <= entries
    }
}

/// What one round asks of each partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Focus {
    /// A note: its best scores, or its samples. Unless the caller insists, a partition whose groups
    /// are better sent as they are leaves its note empty.
    Survey { insists: bool },
    /// A note with all its scores above a bar. It is empty if they are too many.
    Above(Bar),
    /// The groups that have these keys.
    Only(Bytes),
    /// A note with its scores above a bar, or else its best, and the groups that have these keys.
    Resume(Option<Bar>, Bytes),
    /// All groups, with their histograms collapsed outside these [`samples::Histograms`].
    Within(Bytes),
}

/// The kind of rounds that could answer a query.
pub enum Method {
    Thresholds(Goal),
    /// The position of each state that is a histogram, with the percentiles taken of it.
    Narrowing(Vec<(usize, Vec<Statistic>)>),
}

impl Method {
    pub fn of(fragment: &Fragment, plan: &GroupPlan) -> Option<Self> {
        if plan.pushdown.as_ref().is_some_and(|pushdown| pushdown.is_by_keys) {
            return None;
        }
        let taken_of = |state| {
            let ours = plan.grouping.statistics.iter().filter(|(_, of)| *of == state);
            (state, ours.map(|(percentile, _)| percentile.clone()).collect())
        };
        let states = 0..plan.types.states.len();
        let histograms = states.filter(|&state| plan.types.states[state].0 == Kind::Histogram);
        let mut histograms: Vec<(usize, Vec<_>)> = histograms.map(taken_of).collect();
        // The mode may lie anywhere, and a state that is merged later needs all its values.
        histograms.retain(|(_, statistics)| statistics.iter().all(Statistic::is_exact_percentile));
        let narrowing = (!histograms.is_empty()).then_some(Self::Narrowing(histograms));
        Goal::of(&fragment.pushdown, plan).map(Self::Thresholds).or(narrowing)
    }
}

pub fn write_keys(keys: &[ArrayRef], out: &mut Writer) -> Result<()> {
    out.varint(keys[0].len() as u64);
    keys.iter().try_for_each(|column| out.column(column))
}

pub fn read_keys(plan: &GroupPlan, input: &mut Reader) -> Result<Vec<ArrayRef>> {
    let count = input.count()?;
    plan.types.keys.iter().map(|key| input.column(key, count)).collect()
}
