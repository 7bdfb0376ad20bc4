//! Shows that a look back wants no erased row, though nobody remembers whose rows were erased.
//!
//! Of `DELETE … WHERE meter = 7` the ledger keeps only that it went by `meter`. So it took all the rows of
//! a meter or none, and one *survivor*, a row from before it that is still there, clears that row's meter.
//! A query that names its meters is answered if each has a survivor. One that names the erased meter is
//! refused just like one that names a meter which never was, so refusals do not give the erased one away.
//!
//! A gap also forgets each `cluster_by` value of which no row is left. A value with a survivor of any time is
//! none of those.

use std::collections::{BTreeMap, HashSet};

use datafusion::{
    logical_expr::{Expr, lit},
    scalar::ScalarValue,
};
use futures::TryStreamExt;
use tallyfold_ledger::Gap;
use tallyfold_model::{Criterion, Result, Snapshot, Table, TableId};
use tallyfold_sql::{Fragment, Shape};

use super::run::Run;
use crate::{
    predicate::{criterion_at, values_named},
    region::{Region, column_within},
};

/// The query for a survivor of each of the values that some filter names.
#[derive(Clone, PartialEq)]
struct Search {
    /// It has one group for each value that has a survivor.
    fragment: Fragment,
    snapshot: Snapshot,
    values: usize,
}

impl Search {
    /// Those of which any one, if it finds all its survivors, shows that a filter passes none of a gap's rows.
    /// The search of the query's own times comes before that of all times, since it needs no other rows.
    fn that_clear(gap: &Gap, filter: &[Expr], table: &Table, at: Snapshot) -> Vec<Self> {
        let Region { times, keys } = Region::of(filter, &table.spec);
        let tested = gap.detail.criterion.as_ref().and_then(|it| criterion_at(it, table, at));
        let mut criteria = Vec::from_iter(tested);
        if let Some(column) = table.spec.cluster_by
            && gap.detail.remaining_keys.as_ref().is_some_and(|known| !known.overlaps(&keys))
        {
            criteria.extend([times, None].map(|times| Criterion { columns: vec![column], times }));
        }
        let by = |criterion| Self::by(criterion, filter, table, gap.tested_through(at));
        let mut searches = Vec::from_iter(criteria.iter().filter_map(by));
        searches.dedup();
        searches
    }

    /// `None` unless the filter names values of all the criterion's columns.
    fn by(
        criterion: &Criterion,
        filter: &[Expr],
        table: &Table,
        snapshot: Snapshot,
    ) -> Option<Self> {
        let Criterion { columns, times } = criterion;
        let (mut tests, mut keys, mut values) = (Vec::new(), Vec::new(), 1usize);
        for &position in columns {
            let (value, named) = values_named(filter, &table.spec, position)?;
            let distinct = |mut all: Vec<ScalarValue>| {
                let mut seen = HashSet::new();
                all.retain(|value| seen.insert(value.clone()));
                all
            };
            let named = named.into_iter().map(distinct).min_by_key(Vec::len)?;
            values = values.checked_mul(named.len())?;
            tests.push(is_among(&value, named));
            keys.push(value);
        }
        if let Some(times) = times {
            tests.extend(column_within(&table.spec.columns[table.spec.time_column?], *times));
        }
        let fragment = Fragment::new(table.id, tests, Shape::Groups { keys, measures: Vec::new() });
        Some(Self { fragment, snapshot, values })
    }
}

/// The test that a column has one of some values, of which one may be NULL.
fn is_among(column: &Expr, values: Vec<ScalarValue>) -> Expr {
    let is_null = values.iter().any(ScalarValue::is_null).then(|| column.clone().is_null());
    let others = Vec::from_iter(values.into_iter().filter(|it| !it.is_null()).map(lit));
    let is_other = (!others.is_empty()).then(|| column.clone().in_list(others, false));
    is_other.into_iter().chain(is_null).reduce(Expr::or).unwrap_or(lit(false))
}

/// What one query has found out about survivors.
#[derive(Default)]
pub struct Survivors {
    /// For each gap, the searches that may clear it.
    wanted: Vec<Vec<Search>>,
    found: Vec<Search>,
    /// For each table, the last removal whose erased rows the latest fragment is known not to want.
    cleared: BTreeMap<TableId, Snapshot>,
    /// Whether the last refusal may be lifted once a provisional gap is narrowed.
    pub is_provisional: bool,
    /// Whether it is running a search, which may read around any rows that are gone.
    pub is_searching: bool,
}

impl Survivors {
    pub fn cleared(&self, table: &Table) -> Snapshot {
        self.cleared.get(&table.id).copied().unwrap_or_default()
    }
}

impl Run<'_> {
    /// Fails if an erased row may pass a filter. If searches may yet show that none does, they become wanted.
    pub(super) fn check_gaps(&mut self, filter: &[Expr], table: &Table) -> Result<()> {
        let (at, erasing) = (self.snapshot, self.gateway.ledger.removals(table.id).erasing());
        if erasing <= at {
            return Ok(());
        }
        let gaps = self.gateway.gaps(table.id, &Region::of(filter, &table.spec), at);
        // A survivor says nothing of an erasure that began after it was found.
        self.check_not_overtaken(table)?;
        let survivors = &mut self.survivors;
        if !survivors.is_searching {
            let searches =
                Vec::from_iter(gaps.iter().map(|gap| Search::that_clear(gap, filter, table, at)));
            let is_hopeless = searches.iter().any(Vec::is_empty);
            let may_be_lifted = gaps.iter().any(|gap| gap.is_provisional())
                && gaps
                    .iter()
                    .zip(&searches)
                    .all(|(gap, own)| gap.is_provisional() || !own.is_empty());
            survivors.wanted = if is_hopeless { Vec::new() } else { searches };
            survivors.wanted.retain(|own| !own.iter().any(|it| survivors.found.contains(it)));
            if is_hopeless || !survivors.wanted.is_empty() {
                survivors.is_provisional = may_be_lifted;
                return self.gateway.check_unerased(table, at);
            }
        }
        survivors.cleared.insert(table.id, erasing);
        Ok(())
    }

    /// Makes the wanted searches, and says whether the query should be tried again.
    pub(super) async fn find_survivors(&mut self) -> Result<bool> {
        let wanted = std::mem::take(&mut self.survivors.wanted);
        let is_any_wanted = !wanted.is_empty();
        let mut fruitless = Vec::new();
        'gaps: for searches in wanted {
            if searches.iter().any(|it| self.survivors.found.contains(it)) {
                continue;
            }
            for search in searches {
                if !fruitless.contains(&search)
                    && self.catalog.tables[&search.fragment.table].was_visible_at(search.snapshot)
                    && search.values <= self.count_survivors(&search).await?
                {
                    self.survivors.found.push(search);
                    continue 'gaps;
                }
                fruitless.push(search);
            }
            return Ok(false);
        }
        Ok(is_any_wanted)
    }

    async fn count_survivors(&mut self, search: &Search) -> Result<usize> {
        self.recall_table(search.fragment.table, search.snapshot).await?;
        let own_snapshot = std::mem::replace(&mut self.snapshot, search.snapshot);
        self.survivors.is_searching = true;
        let groups = self.fragment(&search.fragment).await;
        (self.snapshot, self.survivors.is_searching) = (own_snapshot, false);
        groups?.try_fold(0, |count, batch| std::future::ready(Ok(count + batch.num_rows()))).await
    }
}
