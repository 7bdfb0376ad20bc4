//! Chooses how a fragment is answered. [`plan`] is a pure function of the fragment and some
//! [`Statistics`]: it reads no clock, takes no lock and calls no node.
//!
//! Planning has three phases, and the two lists below are all of its rules.
//!
//! 1. Each of the [`WINDOW_RULES`] may move an end of the time window over times that have no rows,
//!    so that more queries ask for the same partial.
//! 2. The [`RULES`] are tried in order, until one gives a step that does not usually give up.
//! 3. The steps that can answer anything are added as fallbacks.
//!
//! Two statistics come from the data, and only when a rule could use them: see [`gap_probe`] and
//! [`count_probe`]. Each is an ordinary cached partial, which the executor reads before it plans.

mod constants;
mod rules;
mod step;
#[cfg(test)]
mod tests;
mod window;

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_ledger::{ShardStatus, Statuses};
use tallyfold_model::{PartitionId, Result, Table, TimeSpan};
use tallyfold_sql::{Fragment, Planner as Compiler};

pub use self::{
    constants::count_probe,
    step::{Reason, Step},
    window::{gap_end, gap_probe},
};
use super::{
    cache::{CachedPartial, Compiled, CompiledFragments, Definition, Key},
    directory::Holders,
};
use crate::{RoundsConfig, plan::Plan, region::Region};

/// Gives an equivalent fragment, and the times whose emptiness makes it so.
type WindowRule = fn(&Fragment, &Statistics) -> Option<(Fragment, TimeSpan)>;
type Rule = fn(&Context) -> Result<Option<Step>>;

const WINDOW_RULES: [WindowRule; 2] = [window::drop_idle_end, window::skip_gap];

const RULES: [Rule; 7] = [
    rules::split_every_set,
    rules::group_by_constant,
    rules::reuse_partial,
    rules::use_rounds,
    rules::cache_by_bucket,
    rules::extend_aligned_window,
    rules::cache_as_written,
];
/// The other rules rest on what single rows give.
const RULES_OF_PAIRS: [Rule; 1] = [rules::cache_as_written];

/// All that the planner knows besides the fragment.
pub struct Statistics {
    pub table: Arc<Table>,
    /// Every shard of the table at the query's snapshot.
    pub shards: Statuses,
    /// Which of them may have the keys that the fragment names.
    pub holders: Holders,
    /// The partitions that a partial answer does without.
    pub left_out: BTreeSet<PartitionId>,
    /// Whether the query may use the cache.
    pub may_cache: bool,
    /// The cached partials of the table that leave out the same partitions.
    pub cached: Vec<CachedPartial>,
    /// Spares compiling a fragment again, and has no bearing on its plan.
    pub fragments: Option<Arc<CompiledFragments>>,
    /// What the [`gap_probe`] found: no row passes the filter from the window's start until then.
    pub gap_end: Option<i64>,
    pub rounds: RoundsConfig,
}

/// How to answer one fragment.
pub struct FragmentPlan {
    /// The fragment after the window rules, compiled.
    pub plan: Arc<Plan>,
    /// The plan answers the fragment only at snapshots that have no rows in these regions.
    pub assumed_empty: Vec<Region>,
    pub root: Step,
}

/// The rows that a step has to read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unread {
    /// Only the newest, since its partial is kept up to date.
    Few,
    /// This share of each shard's, which has come while nobody read its partial.
    Share(f64),
    /// All that its fragment spans.
    All,
}

/// What a rule works from.
struct Context<'a> {
    compiler: &'a Compiler,
    statistics: &'a Statistics,
    plan: &'a Arc<Plan>,
    compiled: &'a Compiled,
    /// The key under which the fragment would be cached as it is.
    key: Key,
}

pub fn plan(
    compiler: &Compiler,
    fragment: &Fragment,
    statistics: &Statistics,
) -> Result<FragmentPlan> {
    let mut fragment = fragment.clone();
    let mut empty_times = Vec::new();
    for rule in WINDOW_RULES {
        if let Some((rewritten, times)) = rule(&fragment, statistics) {
            fragment = rewritten;
            empty_times.push(times);
        }
    }
    let key = statistics.key_of(&fragment);
    let compiled = match &statistics.fragments {
        Some(fragments) => fragments.get(compiler, &statistics.table, fragment)?,
        None => Compiled::new(compiler, &statistics.table, fragment)?,
    };
    let plan = compiled.plan.clone();

    let context = Context { compiler, statistics, plan: &plan, compiled: &compiled, key };
    let mut steps = Vec::new();
    for rule in if plan.selection.makes_pairs() { &RULES_OF_PAIRS[..] } else { &RULES } {
        steps.extend(rule(&context)?);
        if steps.last().is_some_and(|step| !step.often_gives_up()) {
            break;
        }
    }
    steps.push(plan.stream().cloned().map_or(Step::Gather, Step::Stream));

    let mut steps = Vec::from_iter(steps.into_iter().map(|step| (Reason::GaveUp, step)));
    if plan.has_sets() {
        steps.extend([(Reason::TooLarge, Step::CountByValue), (Reason::GaveUp, Step::Shuffle)]);
    } else if plan.groups().is_some() {
        steps.push((Reason::TooLarge, Step::Shuffle));
    }
    let assumed_empty = empty_times.into_iter().map(|times| plan.region.during(times)).collect();
    Ok(FragmentPlan { root: Step::with_fallbacks(steps), assumed_empty, plan })
}

impl Statistics {
    /// The shards that must be asked about a region.
    pub fn shards_in<'a>(&'a self, region: &'a Region) -> impl Iterator<Item = &'a ShardStatus> {
        let shards = self.holders.shards_in(region, &self.shards);
        shards.filter(|shard| !self.left_out.contains(&shard.partition))
    }

    /// Which rows a step has to read.
    pub fn unread(&self, step: &Step) -> Unread {
        match step {
            Step::ReadPartial(definition)
            | Step::ReadRounds(definition, _)
            | Step::ExtendPartial(definition, _)
            | Step::ProjectPartial { definition, .. } => match self.cached_as(&definition.key) {
                Some(it) if it.is_refreshing || it.sheet.is_some() && it.is_popular => Unread::Few,
                Some(it) if it.sheet.is_some() => {
                    let rows: u64 = self.shards.iter().map(|shard| shard.rows).sum();
                    match rows.saturating_sub(it.table_rows) {
                        0 => Unread::Few,
                        new => Unread::Share(new as f64 / rows as f64),
                    }
                }
                _ => Unread::All,
            },
            // The later parts are the edges of a window, which are short.
            Step::Union(parts) => parts.first().map_or(Unread::Few, |first| self.unread(first)),
            Step::Fallback(first, _) => self.unread(first),
            _ => Unread::All,
        }
    }

    fn latest_row_time(&self) -> Option<i64> {
        self.shards.iter().filter_map(|shard| Some(shard.zone_map.times?.last)).max()
    }

    fn key_of(&self, fragment: &Fragment) -> Key {
        Key::new(&self.table, fragment, &self.left_out)
    }

    fn cached_as(&self, key: &Key) -> Option<&CachedPartial> {
        self.cached.iter().find(|it| it.definition.key == *key)
    }

    /// The cached partials that differ from a key at most in their window, oldest first.
    fn family_of(&self, key: &Key) -> impl Iterator<Item = &CachedPartial> {
        self.cached.iter().filter(|it| it.definition.key.family == key.family)
    }

    /// Whether the fragment has lately been asked with another window.
    fn is_sliding(&self, key: &Key) -> bool {
        self.family_of(key).any(|it| it.definition.key.window != key.window)
    }

    /// The definition of a partial, which is compiled only if the cache does not have it.
    fn definition(&self, compiler: &Compiler, key: &Key) -> Result<Arc<Definition>> {
        if let Some(cached) = self.cached_as(key) {
            return Ok(cached.definition.clone());
        }
        let plan = Plan::compile(compiler, self.table.clone(), key.fragment())?;
        Ok(Definition::new(key.clone(), Arc::new(plan)))
    }
}
