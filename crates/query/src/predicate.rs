//! The predicate of a `DELETE`, on its way into the ledger and out of it.

use std::sync::Arc;

use datafusion::logical_expr::{Expr, lit, when};
use tallyfold_codec::Condition;
use tallyfold_model::{Catalog, Extent, Predicate, Result, Table, TimeSpan};
use tallyfold_sql::{Fragment, Planner, error_of};

use crate::{fold::condition, region::Region};

/// A fragment's filter as a predicate, unless all rows pass it.
pub fn predicate_of(fragment: &Fragment, table: &Table) -> Result<Option<Predicate>> {
    if fragment.filter.is_empty() {
        return Ok(None);
    }
    let Region { times, keys } = Region::of(&fragment.filter, &table.spec);
    let extent = Extent { times: times.or(Some(TimeSpan::ALL)), keys };
    Ok(Some(Predicate { fragment: fragment.encode(table)?.into(), extent }))
}

/// The conditions that a row must all meet to match a predicate.
pub fn compile_predicate(
    planner: &Planner,
    table: &Table,
    predicate: &Predicate,
) -> Result<Vec<Condition>> {
    let schema = table.spec.arrow_schema();
    let conjuncts = conjuncts_of(planner, table, predicate)?;
    conjuncts.iter().map(|conjunct| condition(planner, &schema, conjunct)).collect()
}

/// The test that a row does not match a predicate. It is never NULL.
pub fn mismatch(planner: &Planner, table: &Table, predicate: &Predicate) -> Result<Expr> {
    let conjuncts = conjuncts_of(planner, table, predicate)?;
    conjuncts.into_iter().try_rfold(lit(false), |rest, conjunct| {
        when(conjunct, rest).otherwise(lit(true)).map_err(error_of)
    })
}

fn conjuncts_of(planner: &Planner, table: &Table, predicate: &Predicate) -> Result<Vec<Expr>> {
    let tables = [(table.id, Arc::new(table.clone()))].into();
    Ok(planner.decode(&predicate.fragment, &Catalog { tables, ..Catalog::default() })?.filter)
}
