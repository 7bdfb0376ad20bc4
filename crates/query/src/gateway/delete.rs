//! `DELETE` and `TRUNCATE`. Each becomes a step of the client's transaction, or commits by itself.
//!
//! A `DELETE` first counts its rows. Its step then removes the matching rows of the batches through
//! the snapshot of that count, so it takes just those, and its predicate has been tried on all of them.

use std::sync::Arc;

use arrow::{array::AsArray, datatypes::Int64Type};
use futures::TryStreamExt;
use tallyfold_ledger::{CountedRows, Step, Transaction};
use tallyfold_model::{Code, Error, Result, Snapshot, Span, Table};
use tallyfold_sql::{Delete, Fragment, Planned, PlannedQuery, Shape, Weight};

use super::{Answer, QueryRequest, statement::Statement, validity::Footprint};
use crate::predicate::{mismatch, predicate_of};

pub async fn run(statement: &Statement<'_>, Delete { table, count }: Delete) -> Result<Answer> {
    let Statement { request, catalog, session, stats, .. } = statement;
    let table = &catalog.tables[&table];
    let name = table.spec.name.clone();
    let earlier = request.transaction.clone().unwrap_or_default();
    if request.as_of.is_some() {
        return Err(Error::new(
            Code::BadRequest,
            "rows cannot be removed as_of an earlier snapshot",
        ));
    }
    if earlier.has_inserted(table.id) {
        let message = format!(
            "a transaction cannot remove rows from {name:?} after it has inserted some; remove first"
        );
        return Err(Error::new(Code::Unsupported, message));
    }
    if count.is_some() && statement.committed_width(table) < table.spec.columns.len() {
        let message =
            format!("a transaction cannot DELETE from {name:?} after it has added a column");
        return Err(Error::new(Code::Unsupported, message));
    }
    let tables = Vec::from_iter(count.is_some().then(|| table.clone()));
    let newest = statement.newest();
    let (uncommitted, counted) = match count {
        Some(count) => {
            let (rows, count) = count_rows(statement, table, &count, &earlier).await?;
            let through = rows.as_ref().map_or(newest, |rows| rows.through);
            (rows.map(Step::DeleteCounted), Some((count, through)))
        }
        None => {
            let since = request.transaction.is_some().then_some(newest);
            (Some(Step::Truncate { id: table.id, name, since }), None)
        }
    };
    let (rows_affected, counted_through) = counted.unzip();
    let snapshot = counted_through.unwrap_or(newest);
    let answer = Answer::without_rows(snapshot, session.to_string(), stats.clone());
    Ok(Answer { uncommitted, rows_affected, counted_through, tables, ..answer })
}

/// Plans and runs the query that counts a statement's rows, less those that its transaction has
/// removed already. It names no rows if none can match.
async fn count_rows(
    statement: &Statement<'_>,
    table: &Arc<Table>,
    count: &str,
    transaction: &Transaction,
) -> Result<(Option<CountedRows>, u64)> {
    let Statement { gateway, catalog, .. } = statement;
    let planned =
        gateway.planner.sandboxed().plan(count, catalog, statement.clock(), false).await?;
    let Planned::Query(query) = planned else { return Err(Error::met_a_bug()) };
    let is_one_pass = query.is_at_last_stage();
    let fragment = match &query.fragments[..] {
        [] if is_one_pass => return Ok((None, 0)),
        [fragment] if is_one_pass && is_plain_count(fragment, table) => fragment,
        _ => {
            let message = "the WHERE of a DELETE must depend on nothing but the row";
            return Err(Error::new(Code::Unsupported, message));
        }
    };
    if transaction.has_truncated(table.id) {
        return Ok((None, 0));
    }
    let predicate = predicate_of(fragment, table)?;
    let earlier = transaction.deletions(table.id).filter(|it| it.predicate.may_overlap(&predicate));
    let counter = Counter { statement, query: &query, footprint: Footprint::of(table, fragment) };
    let (count, through) = counter.count_after(&Vec::from_iter(earlier)).await?;
    let (id, name, are_all) = (table.id, table.spec.name.clone(), fragment.filter.is_empty());
    Ok((Some(CountedRows { id, name, predicate, are_all, through }), count))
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
        let Statement { gateway, request, .. } = self.statement;
        let (unmatched, newest) = self.count(earlier, request.pinned).await?;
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
        let request = QueryRequest { pinned, ..QueryRequest::clone(request) };
        let Answer { rows, snapshot, .. } = run.answer(&query, &request, session.clone()).await?;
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
