//! `TRUNCATE`, and the `DELETE`s that move no rows. Each becomes a step of the client's transaction, or
//! commits by itself.
//!
//! Such a `DELETE` counts its rows. Its step then removes the matching rows of the batches through the
//! snapshot of that count, so it takes just those, and its predicate has been tried on all of them.

use std::sync::Arc;

use arrow::{array::AsArray, datatypes::Int64Type};
use futures::TryStreamExt;
use tallyfold_ledger::{CountedRows, Step, TestedBy};
use tallyfold_model::{Code, Error, Result, Snapshot, Span, Table, TableId, Version};
use tallyfold_sql::{Fragment, Planned, PlannedQuery, Shape, Verb, Weight, Write};

use super::{
    Answer, Binding, Change, QueryRequest, ReadAt, statement::Statement, validity::Footprint,
};
use crate::predicate::{criterion_of, mismatch, predicate_of};

/// A `DELETE` of more keys than this does not read them, and so conflicts with any `UPDATE` of its table.
const MOST_KEYS_READ: u64 = 100_000;

pub fn truncate(statement: &Statement<'_>, id: TableId) -> Result<Change> {
    require_present(statement.binding.at)?;
    let name = statement.catalog.tables[&id].spec.name.clone();
    let since = statement.request.transaction.is_some().then(|| statement.newest());
    Ok(alone(Step::Truncate { id, name, since }))
}

/// Carries out a `DELETE` that needs only a count. Any other write is left to the caller.
pub async fn run_or_pass_on(
    statement: &Statement<'_>,
    write: Box<Write>,
) -> Result<(Answer, Option<Change>)> {
    let table = &statement.catalog.tables[&write.table];
    if write.verb != Verb::Insert {
        require_present(statement.binding.at)?;
    }
    let answer = Answer { tables: vec![table.clone()], ..statement.nothing() };
    let Some((rows, count)) = count_rows(statement, table, &write).await? else {
        return Ok((answer, Some(Change::Write(table.clone(), write))));
    };
    let snapshot = rows.as_ref().map_or(answer.snapshot, |rows| rows.through);
    let rows = rows.filter(|it| it.predicate.partitions.as_ref().is_none_or(|it| !it.is_empty()));
    let trimming =
        || statement.gateway.ledger.trimming(table.id, statement.request.transaction.as_ref());
    let session = statement.session.after(snapshot, std::iter::empty()).to_string();
    let (rows_affected, counted_through) = (Some(count), Some(snapshot));
    let answer = Answer { rows_affected, counted_through, snapshot, session, ..answer };
    Ok((answer, rows.map(Step::DeleteCounted).or_else(trimming).map(alone)))
}

fn alone(step: Step) -> Change {
    Change::Step(step.into(), Default::default(), Vec::new())
}

fn require_present(at: ReadAt) -> Result<()> {
    let refusal = || {
        Error::new(Code::BadRequest, "rows cannot be changed or removed as_of an earlier snapshot")
    };
    at.look_back().is_none().then_some(()).ok_or_else(refusal)
}

/// Counts a statement's rows, less those that its transaction has removed already. It names no rows if
/// none can match. `None` if the rows themselves are needed.
async fn count_rows(
    statement: &Statement<'_>,
    table: &Arc<Table>,
    write: &Write,
) -> Result<Option<(Option<CountedRows>, u64)>> {
    let Statement { gateway, binding, request, .. } = statement;
    let transaction = request.transaction.clone().unwrap_or_default();
    let is_keyed = table.spec.primary_key.is_some();
    let needs_rows = write.verb != Verb::Delete
        || write.returning.is_some()
        || transaction.has_inserted(table.id)
        || is_keyed && transaction.deletions(table.id).next().is_some();
    if needs_rows {
        return Ok(None);
    }
    let Some(query) = binding.plan_count(request, table, write).await? else {
        return Ok(None);
    };
    let (Some(fragment), false) = (query.fragments.first(), transaction.has_truncated(table.id))
    else {
        return Ok(Some((None, 0)));
    };
    let mut rows = counted_rows(fragment, table, Snapshot::EMPTY, gateway.net.versions().in_use())?;
    let earlier =
        transaction.deletions(table.id).filter(|it| it.predicate.may_overlap(&rows.predicate));
    let counter = Counter { statement, query: &query, footprint: Footprint::of(table, fragment) };
    let earlier = Vec::from_iter(earlier);
    let (count, through) = counter.count_after(&earlier).await?;
    // No count sees the rows of lost batches, and a retry must not bring back those that match.
    let newest = gateway.ledger.catalog().tables.get(&table.id).cloned();
    let has_losses = newest.is_none_or(|table| table.real_losses().next().is_some());
    if earlier.is_empty() && !rows.are_all && !has_losses {
        rows.predicate.partitions = statement.stats.costs().partitions_with_rows.take();
    }
    rows.through = through;
    rows.tested_by.iter_mut().for_each(|it| it.at = through);
    Ok(match count {
        0 if is_keyed && !has_losses => Some((None, 0)),
        ..=MOST_KEYS_READ if is_keyed => None,
        _ => Some((Some(rows), count)),
    })
}

fn counted_rows(
    fragment: &Fragment,
    table: &Table,
    through: Snapshot,
    version: Version,
) -> Result<CountedRows> {
    let (id, name, are_all) = (table.id, table.spec.name.clone(), fragment.filter.is_empty());
    let criterion = criterion_of(&fragment.filter, &table.spec, version);
    let tested_by = criterion.map(|criterion| TestedBy { criterion, at: through });
    Ok(CountedRows {
        id,
        name,
        predicate: predicate_of(fragment, table)?,
        are_all,
        through,
        tested_by,
    })
}

impl Binding {
    /// The rows that a write has found at a snapshot, by its own `WHERE`, if the ledger can keep that.
    pub async fn rows_by_where(
        &self,
        request: &QueryRequest,
        table: &Table,
        write: &Write,
        through: Snapshot,
    ) -> Result<Option<CountedRows>> {
        let query = self.plan_count(request, table, write).await?;
        let fragment = query.as_ref().and_then(|it| it.fragments.first());
        let version = self.gateway.0.net.versions().in_use();
        fragment.map(|it| counted_rows(it, table, through, version)).transpose()
    }

    /// The query that counts a write's rows, if its `WHERE` can be a predicate in the ledger. That reads only
    /// committed columns. It is true of all versions of a key or of none, so it reads only the key, if there is one.
    async fn plan_count(
        &self,
        request: &QueryRequest,
        table: &Table,
        write: &Write,
    ) -> Result<Option<PlannedQuery>> {
        let (gateway, catalog) = (&self.gateway.0, &request.catalog(self.committed.clone())?);
        let clock = gateway.clock_at(gateway.tree.host.wall_clock_micros(), request);
        let (key, width) = (&table.spec.primary_key, self.gateway.committed_width(table));
        let may_read =
            |at: &usize| *at < width && key.as_ref().is_none_or(|it| it.columns.contains(at));
        let Some(count) =
            write.count.as_ref().filter(|_| write.tested_columns.iter().all(may_read))
        else {
            return Ok(None);
        };
        let planned = gateway.planner.sandboxed().plan(&count.sql, catalog, clock, false).await?;
        let Planned::Query(query) = planned else { return Err(Error::met_a_bug()) };
        let is_one_pass = query.is_at_last_stage() && query.fragments.len() <= 1;
        Ok((is_one_pass && query.fragments.iter().all(|it| is_plain_count(it, table)))
            .then_some(query))
    }
}

/// Counts the rows that match one `WHERE`.
struct Counter<'a> {
    statement: &'a Statement<'a>,
    query: &'a PlannedQuery,
    footprint: Footprint,
}

impl Counter<'_> {
    /// How many rows some earlier `DELETE`s of the transaction have left, and at which snapshot.
    async fn count_after(&self, earlier: &[&CountedRows]) -> Result<(u64, Snapshot)> {
        let Statement { gateway, binding, .. } = self.statement;
        let (unmatched, newest) = self.count(earlier, binding.at.fixed()).await?;
        let Some(first) = earlier.first() else { return Ok((unmatched, newest)) };
        let since_first = Span { after: first.through, through: newest };
        let count = async |earlier, at| match self.count(earlier, Some(at)).await {
            Ok((rows, _)) => Ok(rows),
            Err(Error { code: Code::Expired, .. }) => Err(self.footprint.changed_meanwhile()),
            Err(error) => Err(error),
        };
        let effect = gateway.effect(&self.footprint, since_first)?;
        if !effect.lacks_rows || count(&[], newest).await? == unmatched {
            return Ok((unmatched, newest));
        }
        // A batch has lost rows only to the deletions that were counted after it came. So the
        // batches between each two are counted apart, as the difference of two snapshots.
        if effect.has_stale_rows() {
            return Err(self.footprint.changed_meanwhile());
        }
        let mut rows = count(earlier, first.through).await?;
        for (nth, deletion) in earlier.iter().enumerate() {
            let later = &earlier[nth + 1..];
            let through = later.first().map_or(newest, |next| next.through);
            let between = Span { after: deletion.through, through };
            if gateway.effect(&self.footprint, between)?.lacks_rows {
                let before = count(later, deletion.through).await?;
                rows += count(later, through).await?.saturating_sub(before);
            }
        }
        Ok((rows, newest))
    }

    /// How many rows match none of some other predicates, at a given snapshot or else the newest.
    async fn count(
        &self,
        others: &[&CountedRows],
        pinned: Option<Snapshot>,
    ) -> Result<(u64, Snapshot)> {
        let Statement { gateway, request, session, .. } = self.statement;
        if others.iter().any(|other| other.are_all) {
            return Ok((0, pinned.unwrap_or_else(|| self.statement.newest())));
        }
        let mut query = self.query.clone();
        let mismatch =
            |it: &&CountedRows| mismatch(&gateway.planner, &self.footprint.table, &it.predicate);
        let mismatches: Vec<_> = others.iter().map(mismatch).collect::<Result<_>>()?;
        query.fragments[0].filter.splice(..0, mismatches);
        Weight::of(&query.fragments).check()?;

        let mut run = self.statement.start(&query)?;
        run.may_cache = false;
        run.on_unreachable = request.on_unreachable.never_partial();
        run.snapshot = pinned.unwrap_or(run.snapshot);
        run.at = ReadAt::present(pinned);
        let Answer { rows, snapshot, .. } = run.answer(&query, request, session.clone()).await?;
        let rows: Vec<_> = rows.try_collect().await?;
        let counts = rows.iter().flat_map(|it| it.column(0).as_primitive::<Int64Type>().values());
        Ok((counts.sum::<i64>() as u64, snapshot))
    }
}

/// Whether all of the `WHERE` is in its filter, and means the same on every replica.
fn is_plain_count(fragment: &Fragment, table: &Table) -> bool {
    fragment.table == table.id
        && matches!(&fragment.shape, Shape::Groups { keys, .. } if keys.is_empty())
        && !fragment.filter.iter().any(|conjunct| conjunct.is_volatile())
}
