//! The predicate of a `DELETE`, on its way into the ledger and out of it.

use std::sync::Arc;

use tallyfold_codec::Condition;
use tallyfold_model::{Catalog, Extent, Predicate, Result, Table, TimeSpan};
use tallyfold_sql::{Fragment, Planner};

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
    let tables = [(table.id, Arc::new(table.clone()))].into();
    let fragment = planner.decode(&predicate.fragment, &Catalog { tables, ..Catalog::default() })?;
    let schema = table.spec.arrow_schema();
    fragment.filter.iter().map(|conjunct| condition(planner, &schema, conjunct)).collect()
}
