//! Changes to the catalog. Each becomes a step of the client's transaction, or commits by itself.

use std::time::Duration;

use tallyfold_ledger::{AlterTable, Dependencies, Step};
use tallyfold_model::{Catalog, Code, Error, Result, ViewChange};
use tallyfold_sql::Statement;

/// What a statement does to this catalog. `IF EXISTS` and `IF NOT EXISTS` may make that nothing.
pub fn step_of(
    statement: &Statement,
    catalog: &Catalog,
    undrop_grace: Duration,
) -> Result<Option<Step>> {
    let is_free = |name: &str, if_not_exists: bool| match catalog.has_name(name) {
        true if !if_not_exists => {
            Err(Error::new(Code::AlreadyExists, format!("{name:?} already exists")))
        }
        is_taken => Ok(!is_taken),
    };
    match statement {
        Statement::CreateTable { spec, if_not_exists } => {
            Ok(is_free(&spec.name, *if_not_exists)?.then(|| Step::CreateTable(spec.clone())))
        }
        Statement::CreateView { name, table, alterations, select, if_not_exists } => {
            let step = Step::CreateView {
                name: name.clone(),
                table: *table,
                alterations: *alterations,
                select: select.clone(),
            };
            Ok(is_free(name, *if_not_exists)?.then_some(step))
        }
        Statement::CreatePlainView {
            name,
            select,
            or_replace,
            is_materialized,
            security,
            if_not_exists,
            ..
        } => {
            let (or_replace, is_materialized) = (*or_replace, *is_materialized);
            let replaces = or_replace && catalog.plain_views.contains_key(name);
            let step = Step::CreatePlainView {
                name: name.clone(),
                select: select.clone(),
                or_replace,
                is_materialized,
                security: *security,
            };
            Ok((replaces || is_free(name, *if_not_exists)?).then_some(step))
        }
        Statement::DropView { name, if_exists }
            if let Some(view) = catalog.plain_views.get(name) =>
        {
            let (id, name) = (view.id, name.clone());
            Ok(Some(if *if_exists {
                Step::DropViewIfExists { id, name }
            } else {
                Step::DropView { id, name }
            }))
        }
        Statement::ChangeView(change) => Ok(Some(Step::ChangeView(ViewChange::clone(change)))),
        Statement::DropView { name, .. } if let Some(states) = catalog.states_named(name) => {
            let (states, name) = (states.id, name.clone());
            Ok(Some(Step::ChangeView(ViewChange::Drop {
                states,
                name,
                was_dropped: false,
                grace: undrop_grace,
            })))
        }
        Statement::DropTable { name, if_exists, purge } => {
            let dropped = catalog.dropped_table(name).filter(|_| *purge);
            let name = name.clone();
            match catalog.table(&name).or_else(|unknown| dropped.ok_or(unknown)) {
                Ok(table) if *purge || undrop_grace.is_zero() => {
                    Ok(Some(Step::DropTable { id: table.id, name }))
                }
                Ok(table) => {
                    Ok(Some(Step::SoftDropTable { id: table.id, name, grace: undrop_grace }))
                }
                Err(_) if *if_exists => Ok(None),
                Err(error) => Err(error),
            }
        }
        Statement::Declare(declaration) => Ok(Some(Step::Declare(declaration.clone()))),
        Statement::UndropTable(name) => undrop(name, catalog).map(Some),
        Statement::AlterTable { id, alterations, spec, views, only_renames, .. } => {
            Ok(Some(Step::AlterTable(AlterTable {
                id: *id,
                alterations: *alterations,
                spec: spec.clone(),
                views: views.clone(),
                only_renames: *only_renames,
            })))
        }
        Statement::DropView { name, if_exists } => match catalog.view(name) {
            Some(view) => Ok(Some(Step::DropView { id: view.id, name: name.clone() })),
            None if *if_exists => Ok(None),
            None => Err(Error::new(Code::UnknownTable, format!("there is no view {name:?}"))),
        },
        Statement::Nothing
        | Statement::Several(..)
        | Statement::Write(_)
        | Statement::Truncate(_)
        | Statement::Query(_)
        | Statement::Explain { .. } => Ok(None),
    }
}

/// What a statement's checks of plain views rest on.
pub fn dependencies_of(
    statement: &Statement,
    catalog: &Catalog,
    committed: &Catalog,
) -> Dependencies {
    match statement {
        Statement::CreatePlainView { name, reads, or_replace, .. } => {
            Dependencies::new(committed, reads, or_replace.then_some(name))
        }
        Statement::DropTable { name, .. } | Statement::DropView { name, .. } => {
            // Others know it by the name that it had before this transaction.
            let id = catalog.noted_id(name);
            let former = committed.relation_ids().into_iter().find(|it| Some(it.1) == id);
            Dependencies::new(committed, [], Some(&former.map_or(name.clone(), |it| it.0.into())))
        }
        Statement::ChangeView(change) if change.gives_up_name() => {
            Dependencies::new(committed, [], Some(&change.name().into()))
        }
        _ => Dependencies::default(),
    }
}

fn undrop(name: &str, catalog: &Catalog) -> Result<Step> {
    let table = catalog.dropped_table(name).ok_or_else(|| {
        let message = format!("no table {name:?} has been dropped within its grace period");
        Error::new(Code::UnknownTable, message)
    })?;
    let views = table.dropped_views().unwrap_or_default().iter().map(|view| view.name.as_str());
    if let Some(taken) = views.chain([name]).rfind(|name| catalog.has_name(name)) {
        let message = format!("{taken:?} already exists; rename or drop it first");
        return Err(Error::new(Code::AlreadyExists, message));
    }
    Ok(Step::UndropTable { id: table.id, name: name.into() })
}
