//! Which right each kind of statement needs.
//!
//! Every plan passes through [`authorize`] before it is carried out, and every commit through
//! [`authorize_step`]. Neither match has a default arm, so a new statement does not compile until it
//! has a right. Which *tables* a token may use needs no check here, since a statement is planned
//! against [a catalog](super::QueryRequest::catalog) that has no others.

use std::sync::Arc;

use tallyfold_ledger::{AlterTable, CountedRows, Ledger, Step};
use tallyfold_model::{
    Catalog, Code, Declaration, Error, PUBLIC, Result, Right, Rights, Table, ViewChange,
};
use tallyfold_sql::{Planned, PlannedQuery, Statement};

pub fn authorize(
    rights: &Rights,
    planned: &Planned,
    catalog: &Catalog,
    committed: &Catalog,
) -> Result<()> {
    match planned {
        Planned::Query(query) | Planned::Explain(query, _) => authorize_query(rights, query),
        Planned::Change(statement) => authorize_change(rights, statement, catalog, committed),
    }
}

/// Any token may run a query that reads no table, as a connection pool's `SELECT 1` does.
pub fn authorize_query(rights: &Rights, query: &PlannedQuery) -> Result<()> {
    if query.fragments.is_empty() && query.later_tables().is_empty() {
        return Ok(());
    }
    rights.require(Right::Read)
}

/// Fails unless a client with these rights may commit the step.
pub fn authorize_step(rights: &Rights, step: &Step) -> Result<()> {
    match step {
        // A client that may only write still reads the keys that its rows meet.
        Step::Unchanged { .. } | Step::SameNames { .. } => {
            rights.require(Right::Read).or_else(|_| rights.require_somewhere(Right::Write))
        }
        Step::SameDependencies(_)
        | Step::SameSchema { .. }
        | Step::Checked(_)
        | Step::NoRetraction { .. }
        | Step::NoLoss { .. } => rights.require(Right::Read),
        Step::StillLocked(_)
        | Step::MoveRows { .. }
        | Step::NoteCriterion(..)
        | Step::TrimExpired(_) => rights.require_somewhere(Right::Write),
        Step::Insert { name, .. } | Step::Advance { name, .. } => {
            rights.require_on(Right::Write, name)
        }
        Step::CreateTable(spec) | Step::AlterTable(AlterTable { spec, .. }) => {
            rights.require_on(Right::Admin, &spec.name)
        }
        Step::ChangeView(change) => rights.require_on(Right::Admin, change.name()),
        Step::Declare(declaration) => rights.require_on(Right::Admin, &declaration.subject()),
        Step::CreatePlainView { security, .. } if security.is_barrier => {
            rights.require(Right::Admin)
        }
        Step::SoftDropTable { name, .. }
        | Step::BarRetractions { name, .. }
        | Step::UndropTable { name, .. }
        | Step::DropTable { name, .. }
        | Step::CreateView { name, .. }
        | Step::DropView { name, .. }
        | Step::DropViewIfExists { name, .. }
        | Step::CreatePlainView { name, .. }
        | Step::DropPlainView(name) => rights.require_on(Right::Admin, name),
        Step::InheritWatermark { .. }
        | Step::InheritFloor(..)
        | Step::InheritIdentities(..)
        | Step::CatalogWithin(_)
        | Step::KeepPurged => rights.require(Right::Admin),
        Step::Delete { name, .. }
        | Step::DeleteCounted(CountedRows { name, .. })
        | Step::Truncate { name, .. } => rights.require_on(Right::Remove, name),
    }
}

/// Fails if a step gives a committed table or plain view a name by which a limited token would newly reach it.
pub fn check_renames(ledger: &Ledger, steps: &[Step]) -> Result<()> {
    let (catalog, tokens) = (ledger.catalog(), ledger.tokens());
    for step in steps {
        let (former, name) = match step {
            Step::AlterTable(AlterTable { id, spec, .. }) => {
                (catalog.tables.get(id).map(|table| &table.spec.name), &spec.name)
            }
            Step::Declare(Declaration::RenameView { id, new_name, .. }) => {
                (catalog.plain_views.iter().find(|it| it.1.id == *id).map(|it| it.0), new_name)
            }
            _ => continue,
        };
        if let Some(former) = former {
            tokens.values().try_for_each(|token| token.check_rename(former, name))?;
        }
    }
    Ok(())
}

/// The materialized views that go and come with a table, also those that can still be brought back.
fn views_along<'a>(table: &'a Table, catalog: &'a Catalog) -> impl Iterator<Item = &'a str> {
    let views = catalog.views_of(table.id).chain(table.dropped_views().unwrap_or_default());
    let states = catalog.state_tables(table.id).map(|states| &*states.spec.name);
    views.map(|view| &*view.name).chain(states)
}

fn authorize_change(
    rights: &Rights,
    statement: &Statement,
    catalog: &Catalog,
    committed: &Catalog,
) -> Result<()> {
    let name_of = |table| &catalog.tables[table].spec.name;
    // While a schema is absent, a name that begins with it lies in `public`.
    let own = |name: &str| match catalog.split(name).0 {
        PUBLIC => rights.require(Right::Admin),
        _ => rights.require_on(Right::Admin, name),
    };
    // The ledger would take such a view for a rival's, and the statement would be tried again in vain.
    let is_hidden_view = |name: &str| {
        let table = committed.view(name).and_then(|view| committed.tables.get(&view.table));
        table.is_some_and(|it| rights.require_table(&it.spec.name).is_err())
    };
    let create = |name: &str| {
        own(name)?;
        match is_hidden_view(name) {
            true => Err(Error::new(
                Code::Forbidden,
                format!("{name:?} is a view that this token is not for"),
            )),
            false => Ok(()),
        }
    };
    let own_views = |table: Option<&Arc<Table>>| {
        table.into_iter().flat_map(|it| views_along(it, catalog)).try_for_each(own)
    };
    // The statement was planned without the views that its token cannot see, and might break them.
    let change = |name: &str| {
        create(name)?;
        let mut unseen =
            committed.plain_views.iter().filter(|(view, _)| rights.require_table(view).is_err());
        let id = unseen.clone().next().and_then(|_| catalog.noted_id(name));
        let former = id.and_then(|id| committed.relation_ids().into_iter().find(|it| it.1 == id));
        match former.is_some_and(|(former, _)| unseen.any(|(_, view)| view.may_read(former))) {
            true => Err(Error::new(
                Code::Forbidden,
                format!("a view that this token is not for may read {name:?}"),
            )),
            false => Ok(()),
        }
    };
    match statement {
        Statement::Query(_) | Statement::Explain { .. } => rights.require(Right::Read),
        // Each part is authorized by itself.
        Statement::Several(right, _) => rights.require_somewhere(*right),
        Statement::Nothing => rights.require_somewhere(Right::Admin),
        Statement::Write(write) => {
            let needed = write.rights(&catalog.tables[&write.table].spec);
            needed.into_iter().try_for_each(|right| rights.require_on(right, name_of(&write.table)))
        }
        Statement::Truncate(id) => rights.require_on(Right::Remove, name_of(id)),
        Statement::CreateTable { spec, .. } => create(&spec.name),
        Statement::UndropTable(name) => create(name).and(own_views(catalog.dropped_table(name))),
        Statement::CreateView { name, .. } => create(name),
        Statement::AlterTable { id, spec, only_renames: true, .. } => {
            create(name_of(id)).and_then(|()| create(&spec.name))
        }
        Statement::AlterTable { id, .. } => change(name_of(id)),
        Statement::Declare(Declaration::RenameView { name, new_name, .. }) => {
            create(name).and_then(|()| create(new_name))
        }
        Statement::ChangeView(view) if view.gives_up_name() => change(view.name()),
        Statement::ChangeView(view) => {
            // Such a view keeps what its table lets expire, and that expiry waits for it.
            if let ViewChange::Create { source, .. } | ViewChange::Attach { source, .. } = &**view {
                create(name_of(&source.table))?;
            } else if let ViewChange::Alter { states, .. } = &**view
                && let Some(source) = catalog.tables[states].state_source()
            {
                create(name_of(&source.table))?;
            }
            create(view.name())
        }
        Statement::Declare(declaration @ Declaration::DropSchema(schema)) => {
            rights.require_on(Right::Admin, &declaration.subject())?;
            let mut names = committed.relation_names();
            if names.any(|name| committed.split(name).0 == schema && is_hidden_view(name)) {
                let message =
                    format!("the schema {schema:?} has a view that this token is not for");
                return Err(Error::new(Code::Forbidden, message));
            }
            Ok(())
        }
        Statement::Declare(declaration) => rights.require_on(Right::Admin, &declaration.subject()),
        // There is nothing to drop, perhaps not even a schema yet.
        Statement::DropTable { name, purge: false, .. } | Statement::DropView { name, .. }
            if !catalog.has_name(name) =>
        {
            rights.require_on(Right::Admin, name)
        }
        Statement::DropTable { name, .. } => {
            change(name).and(own_views(catalog.table(name).ok().or(catalog.dropped_table(name))))
        }
        // It lends its readers every table.
        Statement::CreatePlainView { security, .. } if security.is_barrier => {
            rights.require(Right::Admin)
        }
        Statement::DropView { name, .. } | Statement::CreatePlainView { name, .. } => change(name),
    }
}
