//! The rules that choose steps. Each gives `None` where it does not apply.

use std::{cmp::Reverse, sync::Arc};

use tallyfold_model::{Result, TimeSpan};
use tallyfold_sql::{Shape, Sieve};

use super::{Context, Step};
use crate::{
    fold::identifying_column,
    gateway::cache::{CachedPartial, Definition, Key, Projection},
    grain::Grain,
    tuning::cache::{ALIGNMENTS, EXTENSIONS_BEFORE_OWN_PARTIAL, LONGEST_FRAGMENT_BYTES},
};

/// Tests set `splits_every_set` to send small sets the way of huge ones.
pub fn split_every_set(context: &Context) -> Result<Option<Step>> {
    let has_rounds = context.plan.groups().is_some_and(|groups| groups.rounds.is_some());
    let applies =
        context.statistics.rounds.splits_every_set && context.plan.has_sets() && !has_rounds;
    Ok(applies.then_some(Step::CountByValue))
}

/// Reads a partial that the cache keeps up to date already. Of those that can serve, the one with
/// the most values is chosen, so that as many queries as possible share its refreshes.
pub fn reuse_partial(context: &Context) -> Result<Option<Step>> {
    if !context.may_cache() {
        return Ok(None);
    }
    let by_bucket = context.key_by_bucket();
    let is_own = |key: &Key| match &by_bucket {
        Some(own) if own.family == key.family => true,
        _ => *key == context.key,
    };
    let needs = |partition| {
        context.statistics.shards_in(&context.plan.region).any(|it| it.partition == partition)
    };
    let is_candidate = |cached: &&CachedPartial| {
        // The refreshes of a wider partial cost more, so it serves only while it is needed anyway.
        let is_wanted = cached.is_popular || is_own(&cached.definition.key);
        cached.takes_deltas && is_wanted && cached.lacking.iter().copied().all(needs)
    };
    let mut candidates = Vec::from_iter(context.statistics.cached.iter().filter(is_candidate));
    candidates.sort_by_key(|cached| Reverse(cached.sheet.as_ref().map_or(0, |it| it.values())));
    for CachedPartial { definition, sheet, .. } in candidates {
        if definition.key == context.key {
            return Ok(Some(Step::ReadPartial(definition.clone())));
        }
        let is_own = is_own(&definition.key);
        let Some(projection) = Projection::find(context.compiler, definition, context.plan) else {
            continue;
        };
        if is_own || sheet.as_ref().is_some_and(|sheet| projection.is_one_to_one(sheet)) {
            return context.project(definition.clone(), projection, is_own).map(Some);
        }
    }
    Ok(None)
}

/// Finds the first groups or exact percentiles in rounds, if several partitions have many rows,
/// and unless a full merge of the same fragment has turned out cheaper.
pub fn use_rounds(context: &Context) -> Result<Option<Step>> {
    let Context { statistics, plan, key, .. } = context;
    let rows = Vec::from_iter(statistics.shards_in(&plan.region).map(|it| plan.region.rows_in(it)));
    let is_large = rows.iter().any(|&rows| rows >= statistics.rounds.from_entries as f64);
    if plan.groups().is_none_or(|it| it.rounds.is_none()) || rows.len() < 2 || !is_large {
        return Ok(None);
    }
    if !context.may_cache() {
        return Ok(Some(Step::Rounds));
    }
    let history = statistics.family_of(key).filter_map(|it| it.history.clone()).last();
    let is_merged = statistics.family_of(key).any(|it| it.takes_deltas && it.is_popular);
    if is_merged || history.as_ref().is_some_and(|it| it.would_have_paid_for_a_merge()) {
        return Ok(None);
    }
    Ok(Some(Step::ReadRounds(context.own_definition(), history)))
}

/// Caches a fragment that groups by time as whole buckets, which every later window can read.
pub fn cache_by_bucket(context: &Context) -> Result<Option<Step>> {
    let Some(key) = context.key_by_bucket().filter(|_| context.may_cache()) else {
        return Ok(None);
    };
    let definition = context.statistics.definition(context.compiler, &key)?;
    let projection = Projection::find(context.compiler, &definition, context.plan);
    projection.map(|projection| context.project(definition, projection, true)).transpose()
}

/// Serves a sliding window from the partial of an aligned window just inside it.
pub fn extend_aligned_window(context: &Context) -> Result<Option<Step>> {
    if context.may_cache() { context.extend(&context.key) } else { Ok(None) }
}

/// Caches the fragment as it is.
pub fn cache_as_written(context: &Context) -> Result<Option<Step>> {
    Ok(context.may_cache().then(|| Step::ReadPartial(context.own_definition())))
}

impl Context<'_> {
    fn may_cache(&self) -> bool {
        self.statistics.may_cache
            && self.plan.groups().is_some()
            && self.plan.encoded.len() <= LONGEST_FRAGMENT_BYTES
    }

    fn own_definition(&self) -> Arc<Definition> {
        Definition::new(self.key.clone(), self.plan.clone())
    }

    /// The fragment keyed first by the start of its bucket of time, over whole buckets only. Every
    /// way of writing the bucket then gives the same family.
    fn key_by_bucket(&self) -> Option<Key> {
        let spec = &self.plan.table.spec;
        let column = self.key.timestamp_column()?;
        let mut fragment = self.plan.fragment.clone();
        let Shape::Groups { keys, .. } = &mut fragment.shape else { return None };
        let (at, grain) =
            (0..).zip(&*keys).find_map(|(at, key)| Some((at, Grain::naming(key, column)?)))?;
        keys.remove(at);
        // `HAVING` and `LIMIT` would keep the partial from sliding. They are left to the gateway
        // if the groups are few, as they are by bucket and `cluster_by`.
        let is_cluster_by =
            |key| identifying_column(key, spec).is_some_and(|it| Some(it) == spec.cluster_by);
        let has_few_groups = grain.width > 1 && keys.iter().all(is_cluster_by);
        if !fragment.sieve.is_open() && !has_few_groups {
            return None;
        }
        fragment.sieve = Sieve::default();
        keys.insert(0, grain.start_of(column));
        let key = self.statistics.key_of(&fragment);
        match key.window {
            Some(times) => Some(key.during(grain.cut(times)?.0)),
            None => Some(key),
        }
    }

    /// Projects whole buckets from a partial. Each bucket that the window cuts is planned apart.
    fn project(
        &self,
        definition: Arc<Definition>,
        projection: Projection,
        is_own: bool,
    ) -> Result<Step> {
        let edges = projection.edges().to_vec();
        let projection = Arc::new(projection);
        let whole_buckets = Step::ProjectPartial { definition, projection, is_own };
        if edges.is_empty() {
            return Ok(whole_buckets);
        }
        let mut parts = vec![whole_buckets];
        for edge in edges {
            let key = self.key.during(edge);
            parts.push(match self.extend(&key)? {
                Some(step) => step,
                None => Step::ReadPartial(self.statistics.definition(self.compiler, &key)?),
            });
        }
        Ok(Step::Union(parts))
    }

    fn extend(&self, key: &Key) -> Result<Option<Step>> {
        let statistics = self.statistics;
        let cut = |times: TimeSpan| {
            let last = times.last.min(statistics.latest_row_time()?);
            let length = last.saturating_sub(times.first);
            let (_, grain) = ALIGNMENTS.iter().find(|(shortest, _)| *shortest <= length)?;
            grain.cut(times).filter(|(_, edges)| !edges.is_empty())
        };
        let has_own = statistics.cached_as(key).is_some_and(|it| it.takes_deltas);
        let window = key.window.filter(|_| !has_own && statistics.is_sliding(key));
        let Some((aligned, extension)) = window.and_then(cut) else { return Ok(None) };
        let aligned = key.during(aligned);
        let repeats = statistics.cached_as(&aligned).map_or(0, |it| it.times_extended(&extension));
        if repeats >= EXTENSIONS_BEFORE_OWN_PARTIAL {
            return Ok(None);
        }
        Ok(Some(Step::ExtendPartial(statistics.definition(self.compiler, &aligned)?, extension)))
    }
}
