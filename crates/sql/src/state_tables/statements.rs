//! The statements that make, alter, purge and bring back a view with a retention of its own.

use std::{sync::Arc, time::Duration};

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, AlterTableOperation as Operation},
};
use tallyfold_model::{
    Catalog, Code, Error, StateSource, Table, TableSpec, View, ViewChange, ViewId,
};

use super::{Layout, layout::former_table};
use crate::{
    Statement, ddl,
    error::{bad_sql, carry, unsupported},
    syntax,
};

fn statement(change: ViewChange) -> Result<Statement> {
    Ok(Statement::ChangeView(change.into()))
}

fn require_free(name: &str, catalog: &Catalog) -> Result<()> {
    let taken = || carry(Error::new(Code::AlreadyExists, format!("{name:?} already exists")));
    (!catalog.has_name(name)).then_some(()).ok_or_else(taken)
}

fn retention_in(options: &[ast::SqlOption]) -> Result<Option<Duration>> {
    match options {
        [only]
            if let (key, value) = ddl::key_and_value(only)?
                && key == "retention" =>
        {
            ddl::retention(&value)
        }
        _ => Err(bad_sql("the only option of a materialized view is \"retention\"")),
    }
}

/// A group stays until the end of its bucket of time is as old as the view's retention.
fn with_retention(spec: TableSpec, layout: &Layout, retention: Option<Duration>) -> TableSpec {
    TableSpec { retention: retention.map(|it| it.saturating_add(layout.bucket)), ..spec }
}

/// Gives a planned `CREATE MATERIALIZED VIEW` its options, if it has any.
pub(crate) fn create(
    plain: Statement,
    options: &ast::CreateTableOptions,
    catalog: &Catalog,
) -> Result<Statement> {
    let retention = match options {
        ast::CreateTableOptions::None => return Ok(plain),
        ast::CreateTableOptions::With(options) => retention_in(options)?,
        _ => return Err(bad_sql("options are written WITH (name = 'value', ...)")),
    };
    let Statement::CreateView { name, table, alterations, select, if_not_exists } = plain else {
        return Err(carry(Error::met_a_bug()));
    };
    if if_not_exists && catalog.has_name(&name) {
        return Ok(Statement::Nothing);
    }
    require_free(&name, catalog)?;
    let first_spec = catalog.tables[&table].spec.clone().into();
    let is_since_v13 = syntax::retyped_form_in(&*syntax::parse_query(&select)?).is_some();
    let source =
        StateSource { table, select, first_spec, retention, is_dropped: false, is_since_v13 };
    let layout = Layout::derive(&source, &catalog.tables[&table], tallyfold_summary::draw_seed())?;
    statement(ViewChange::Create {
        spec: with_retention(layout.spec(name)?, &layout, retention),
        source,
        alterations,
    })
}

/// `ALTER MATERIALIZED VIEW`, of the view with this state table.
pub(crate) fn alter(
    states: &Table,
    operations: &[Operation],
    catalog: &Catalog,
) -> Result<Statement> {
    let layout = Layout::of(states, catalog.origin_of(states))?;
    let [Operation::SetOptionsParens { options }] = operations else {
        return Err(unsupported(
            "ALTER MATERIALIZED VIEW can RENAME TO, or SET (retention = '...')",
        ));
    };
    let (retention, alterations) = (retention_in(options)?, states.history.alterations.len());
    let spec = with_retention(states.spec.clone(), &layout, retention);
    statement(ViewChange::Alter { states: states.id, alterations, spec, retention })
}

/// `DROP MATERIALIZED VIEW … PURGE`, if there are states under that name.
pub(crate) fn purge(name: &str, catalog: &Catalog) -> Option<Result<Statement>> {
    let was_dropped = !catalog.has_name(name);
    let is_named = |it: &&Arc<Table>| it.spec.name == name && it.state_source().is_some();
    if was_dropped
        && catalog.dropped_states(name).is_none()
        && let Some(states) =
            catalog.tables.values().filter(|it| !catalog.conceals(it.id)).find(is_named)
    {
        return Some(Err(unsupported(format!(
            "the view has been dropped with the table {:?}; purge that, or bring it back first",
            catalog.origin_of(states).spec.name
        ))));
    }
    let states =
        if was_dropped { catalog.dropped_states(name) } else { catalog.states_named(name) }?.id;
    Some(statement(ViewChange::Drop {
        states,
        name: name.into(),
        was_dropped,
        grace: Duration::ZERO,
    }))
}

/// `UNDROP MATERIALIZED VIEW`.
pub(crate) fn undrop(name: String, catalog: &Catalog) -> Result<Statement> {
    let unknown = |message: String| carry(Error::new(Code::UnknownTable, message));
    let found = catalog.dropped_states(&name).and_then(|it| Some((it, it.state_source()?.clone())));
    let (states, source) = found.ok_or_else(|| {
        unknown(format!(
            "no view {name:?} with a retention has been dropped within its grace period"
        ))
    })?;
    let table = catalog.origin_of(states);
    if !table.is_visible() {
        return Err(unknown(format!(
            "the view's table {:?} has been dropped too; bring that back first",
            table.spec.name
        )));
    }
    require_free(&name, catalog)?;
    let select = select_over(table, &name, &source)?;
    statement(ViewChange::Attach {
        states: states.id,
        name,
        select,
        source,
        alterations: table.history.alterations.len(),
    })
}

/// The query of a dropped view, by the names that its table has now.
fn select_over(table: &Table, name: &str, source: &StateSource) -> Result<String> {
    let first =
        View { id: ViewId(0), name: name.into(), table: table.id, select: source.select.clone() };
    crate::alter::rewritten(&first, Some(source), &former_table(source, table), table)
}

/// Fails if a change to a table would keep one of its dropped views from being brought back.
pub(crate) fn check_dropped_views(
    former: &Table,
    altered: &Table,
    catalog: &Catalog,
) -> Result<()> {
    for states in catalog.state_tables(former.id) {
        let name = &states.spec.name;
        if let Some(source) = states.state_source().filter(|it| it.is_dropped)
            && select_over(altered, name, source).is_err()
            && select_over(former, name, source).is_ok()
        {
            return Err(bad_sql(format!(
                "the dropped view \"{name}\" could not be brought back after this change; drop it with PURGE first"
            )));
        }
    }
    Ok(())
}
