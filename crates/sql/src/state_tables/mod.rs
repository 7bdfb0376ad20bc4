//! Materialized views with a retention of their own, and their [state tables](tallyfold_model::StateSource).
//!
//! | module | does |
//! | --- | --- |
//! | `layout` | derives a state table's columns from its view's query |
//! | `statements` | plans `CREATE`, `ALTER`, `DROP … PURGE` and `UNDROP` |
//! | `groups` | finds how much of a query is only a filter or a coarser grouping of a view's groups |
//! | `reading` | plans those groups as the merge of two aggregates, one of the rows and one of the states |
//! | `trial` | refuses new rows on which a view's query would fail |
//! | `functions` | `merged`, and the function that finishes merged states |

mod functions;
mod groups;
mod layout;
mod reading;
mod statements;
mod trial;

use std::sync::Arc;

use datafusion::{
    common::TableReference,
    error::Result,
    logical_expr::{LogicalPlan, SubqueryAlias},
    sql::sqlparser::ast::Query,
};
use tallyfold_model::{Catalog, StateSource, Table, TableId};

use crate::{planner::guarded, syntax};

pub(crate) use self::{
    functions::{MERGED, finish, finished_statistic, merged},
    layout::Layout,
    reading::with_states,
    statements::{alter, check_dropped_views, create, purge, undrop},
    trial::CompiledTrials,
};

/// No client can give a table a name that begins like this.
const PREFIX: &str = "\u{2}states ";

/// The name by which generated SQL reads a state table. As an alias it marks the plan of its view.
pub(crate) fn internal_name(states: &Table) -> String {
    format!("{PREFIX}{}", states.id)
}

/// The inverse of [`internal_name`].
pub(crate) fn named<'a>(name: &str, catalog: &'a Catalog) -> Option<&'a Arc<Table>> {
    let states = catalog.tables.get(&TableId(name.strip_prefix(PREFIX)?.parse().ok()?))?;
    catalog.states_named(&states.spec.name).filter(|it| it.id == states.id)
}

/// Parses a view's query. Stored states cannot be worked out again, so the query of a view that has a `source`
/// keeps the meaning that it had when they were made.
pub(crate) fn parse_view(select: &str, source: Option<&StateSource>) -> Result<Box<Query>> {
    let mut query = syntax::parse_query(select)?;
    if source.is_some_and(|it| !it.is_since_v13) {
        syntax::respell_version_12(&mut *query);
    }
    Ok(query)
}

/// A text that means by today's rules what the query of a view with states means.
pub fn meant_text(select: &str, source: &StateSource) -> String {
    let respelt = guarded(select, || {
        let meant = parse_view(select, Some(source))?;
        Ok((meant != syntax::parse_query(select)?).then(|| syntax::sql_of(&*meant)))
    });
    respelt.ok().flatten().unwrap_or_else(|| select.into())
}

/// The plan of a view, marked as having this state table.
pub(crate) fn marked(view: LogicalPlan, states: &Table) -> Result<LogicalPlan> {
    SubqueryAlias::try_new(view.into(), TableReference::bare(internal_name(states)))
        .map(LogicalPlan::SubqueryAlias)
}

/// Whether [`marked`] has made a step.
pub(crate) fn is_mark(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::SubqueryAlias(it) if it.alias.table().starts_with(PREFIX))
}

/// Whether a step is the scan of a state table.
pub(crate) fn reads_states(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::TableScan(scan) if crate::table_of(scan).is_some_and(|it| it.state_source().is_some()))
}
