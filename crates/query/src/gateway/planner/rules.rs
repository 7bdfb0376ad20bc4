//! The rules that choose steps. Each gives `None` where it does not apply.

use std::{cmp::Reverse, sync::Arc};

use tallyfold_model::{Result, TimeSpan};
use tallyfold_sql::sides_of;

use super::{Context, Step, constants::Varied};
use crate::{
    gateway::cache::{CachedPartial, Definition, Key, Projection},
    tuning::cache::{ALIGNMENTS, EXTENSIONS_BEFORE_OWN_PARTIAL, LONGEST_FRAGMENT_BYTES},
};

/// Tests set `splits_every_set` to send small sets the way of huge ones.
pub fn split_every_set(context: &Context) -> Result<Option<Step>> {
    let has_rounds = context.plan.groups().is_some_and(|groups| groups.rounds.is_some());
    let applies =
        context.statistics.rounds.splits_every_set && context.plan.has_sets() && !has_rounds;
    Ok(applies.then_some(Step::CountByValue))
}

/// Serves many dashboards that differ in one constant from one partial that is grouped by it.
pub fn group_by_constant(context: &Context) -> Result<Option<Step>> {
    let Context { compiler, statistics, compiled, key, .. } = context;
    let varied = Varied::find(key, statistics).filter(|it| it.is_worth_grouping(statistics));
    let Some(Varied { grouped, .. }) = varied.filter(|_| context.may_cache()) else {
        return Ok(None);
    };
    let is_usable = |cached: &&CachedPartial| context.can_wait_for(cached);
    for cached in statistics.family_of(&grouped).filter(is_usable) {
        if let Some(projection) = compiled.projection(compiler, &cached.definition) {
            return context.project(cached.definition.clone(), projection, true).map(Some);
        }
    }
    if statistics.cached_as(&grouped).is_some() { Ok(None) } else { context.project_from(&grouped) }
}

/// Reads a partial that the cache keeps up to date already. Of those that can serve, the one with
/// the most values is chosen, so that as many queries as possible share its refreshes.
pub fn reuse_partial(context: &Context) -> Result<Option<Step>> {
    if !context.may_cache() {
        return Ok(None);
    }
    let by_bucket = context.key.by_bucket();
    let is_own = |key: &Key| match &by_bucket {
        Some(own) if own.family == key.family => true,
        _ => *key == context.key,
    };
    let is_candidate = |cached: &&CachedPartial| {
        // The refreshes of a wider partial cost more, so it serves only while it is needed anyway.
        let is_wanted = cached.is_popular || is_own(&cached.definition.key);
        cached.takes_deltas
            && is_wanted
            && context.holds_sides_of(cached)
            && context.can_wait_for(cached)
    };
    let mut candidates = Vec::from_iter(context.statistics.cached.iter().filter(is_candidate));
    candidates.sort_by_key(|cached| Reverse(cached.sheet.as_ref().map_or(0, |it| it.values())));
    for CachedPartial { definition, sheet, .. } in candidates {
        if definition.key == context.key {
            return Ok(Some(Step::ReadPartial(definition.clone())));
        }
        let is_own = is_own(&definition.key);
        let Some(projection) = context.compiled.projection(context.compiler, definition) else {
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
    if plan.groups().is_none_or(|it| it.rounds.is_none()) {
        return Ok(None);
    }
    let rows = Vec::from_iter(statistics.shards_in(&plan.region).map(|it| plan.region.rows_in(it)));
    let is_large = rows.iter().any(|&rows| rows >= statistics.rounds.from_entries as f64);
    if rows.len() < 2 || !is_large {
        return Ok(None);
    }
    if !context.may_cache() {
        return Ok(Some(Step::Rounds));
    }
    let history = statistics.family_of(key).filter_map(|it| it.history.clone()).last();
    let is_merged = statistics.family_of(key).any(|it| it.takes_deltas && it.is_popular);
    let merge_is_due = history.as_ref().is_some_and(|it| it.would_have_paid_for_a_merge())
        && statistics.family_of(key).all(|it| !it.has_failed);
    if is_merged || merge_is_due {
        return Ok(None);
    }
    Ok(Some(Step::ReadRounds(context.own_definition(), history)))
}

/// Caches a fragment that groups by time as whole buckets, which every later window can read.
pub fn cache_by_bucket(context: &Context) -> Result<Option<Step>> {
    let key = context.key.by_bucket().filter(|_| context.may_cache());
    key.map_or(Ok(None), |key| context.project_from(&key))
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

    /// Whether the partial's last refresh lacked nothing, or a partition for which the fragment must wait anyway.
    /// Otherwise each of a hundred dashboards would make a partial of its own, just as the workers return.
    fn can_wait_for(&self, cached: &CachedPartial) -> bool {
        let mut needed = self.statistics.shards_in(&self.plan.region);
        cached.lacking.is_empty() || needed.any(|it| cached.lacking.contains(&it.partition))
    }

    /// Workers fetch small sides from the gateway, which is sure to have only those of this query.
    fn holds_sides_of(&self, cached: &CachedPartial) -> bool {
        let is_held =
            |version| sides_of(&self.plan.fragment).iter().any(|it| it.version == version);
        sides_of(&cached.definition.plan.fragment).iter().all(|side| is_held(side.version))
    }

    fn project_from(&self, key: &Key) -> Result<Option<Step>> {
        let definition = self.statistics.definition(self.compiler, key)?;
        let projection = self.compiled.projection(self.compiler, &definition);
        projection.map(|projection| self.project(definition, projection, true)).transpose()
    }

    /// Projects whole buckets from a partial. Each bucket that the window cuts is planned apart.
    fn project(
        &self,
        definition: Arc<Definition>,
        projection: Arc<Projection>,
        is_own: bool,
    ) -> Result<Step> {
        let edges = projection.edges().to_vec();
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
