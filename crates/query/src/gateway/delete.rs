//! `DELETE` and `TRUNCATE`. Each becomes a step of the client's transaction, or commits by itself.
//!
//! The rows are counted first, at the statement's snapshot. The step then removes the matching rows of
//! all batches before its own snapshot, so it may take some that were saved after the count.

use arrow::{array::AsArray, datatypes::Int64Type};
use futures::TryStreamExt;
use tallyfold_ledger::{Step, Transaction};
use tallyfold_model::{Code, Error, Predicate, Result, Table};
use tallyfold_sql::{Delete, Fragment, Planned, Shape};

use super::{Answer, statement::Statement};
use crate::predicate::{mismatch, predicate_of};

pub async fn run(statement: &Statement<'_>, Delete { table, count }: Delete) -> Result<Answer> {
    let Statement { question, catalog, session, stats, .. } = statement;
    let table = &catalog.tables[&table];
    let name = table.spec.name.clone();
    let earlier = question.transaction.clone().unwrap_or_default();
    if question.as_of.is_some() {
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
    // Taken before the count, since a transaction may hold its commit to this snapshot.
    let snapshot = statement.newest();
    let (removal, rows_affected) = match count {
        Some(count) => count_rows(statement, table, &count, &earlier).await?,
        None => (Removal::Rows(None), None),
    };
    let uncommitted = match removal {
        Removal::Nothing => None,
        Removal::Rows(predicate) => Some(Step::Delete { id: table.id, name, predicate }),
    };
    let answer = Answer::without_rows(snapshot, session.to_string(), stats.clone());
    Ok(Answer { uncommitted, rows_affected, tables, ..answer })
}

enum Removal {
    /// No row can match.
    Nothing,
    /// Those that match the predicate, or all.
    Rows(Option<Predicate>),
}

/// Plans and runs the query that counts a statement's rows, less those of the `earlier` deletions.
async fn count_rows(
    statement: &Statement<'_>,
    table: &Table,
    count: &str,
    earlier: &Transaction,
) -> Result<(Removal, Option<u64>)> {
    let Statement { gateway, question, catalog, session, now_micros, .. } = statement;
    let planned = gateway.planner.sandboxed().plan(count, catalog, *now_micros, false).await?;
    let Planned::Query(mut query) = planned else { return Err(Error::met_a_bug()) };
    let is_one_pass = query.is_at_last_stage();
    let fragment = match &mut query.fragments[..] {
        [] if is_one_pass => return Ok((Removal::Nothing, Some(0))),
        [fragment] if is_one_pass && is_plain_count(fragment, table) => fragment,
        _ => {
            let message = "the WHERE of a DELETE must depend on nothing but the row";
            return Err(Error::new(Code::Unsupported, message));
        }
    };
    let removal = Removal::Rows(predicate_of(fragment, table)?);
    for predicate in earlier.deletions(table.id) {
        let Some(predicate) = predicate else { return Ok((Removal::Nothing, Some(0))) };
        fragment.filter.insert(0, mismatch(&gateway.planner, table, predicate)?);
    }
    let mut run = statement.start(&query)?;
    run.may_cache = false;
    let rows: Vec<_> =
        run.answer(&query, question, session.clone()).await?.rows.try_collect().await?;
    let counts = rows.iter().flat_map(|rows| rows.column(0).as_primitive::<Int64Type>().values());
    Ok((removal, Some(counts.sum::<i64>() as u64)))
}

/// Whether all of the `WHERE` is in its filter, and means the same on every replica.
fn is_plain_count(fragment: &Fragment, table: &Table) -> bool {
    fragment.table == table.id
        && matches!(&fragment.shape, Shape::Groups { keys, .. } if keys.is_empty())
        && !fragment.filter.iter().any(|conjunct| conjunct.is_volatile())
}
