//! What the names of tables and views may have stood for under format 3, which kept no history of them.
//!
//! Any `ALTER TABLE` of that time may have been a rename, whatever else it changed, and nothing says from
//! which name. So a name counts as having passed to its holder then, unless no other can have had it. A look
//! back to before that is refused.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_ledger::rules::State;
use tallyfold_model::{Snapshot, Table, TableId};

/// Adds to a state's history of names all that may have happened through the snapshot `until`.
pub fn reconstruct(state: &mut State, until: Snapshot) {
    let catalog = state.definitions.catalog.clone();
    let last_altered = |table: &Table| {
        table.history.alterations.iter().map(|it| it.snapshot).rfind(|&at| at <= until)
    };
    let views = catalog.views.values().map(|view| (view.name.as_str(), view.id.0));
    let views =
        views.chain(catalog.plain_views.iter().map(|(name, view)| (name.as_str(), view.id.0)));

    // Tables and views take their ids from one count. These have had no other name than the one they have.
    let mut accounted_for = BTreeSet::from_iter(views.clone().map(|(_, id)| id));
    let mut dropped_names = BTreeSet::new();
    for table in catalog.tables.values() {
        accounted_for.extend(table.history.alterations.is_empty().then_some(table.id.0));
        if !table.is_visible() {
            let views = table.dropped_views().unwrap_or_default();
            accounted_for.extend(views.iter().map(|view| view.id.0));
            dropped_names.extend(views.iter().map(|view| &*view.name).chain([&*table.spec.name]));
        }
    }
    let rivals =
        Vec::from_iter((0..state.definitions.names_made).filter(|id| !accounted_for.contains(id)));

    let mut names = catalog.names.clone();
    let mut note = |name: &str, holder: u32, passed: Snapshot, rivals_below: u32| {
        if dropped_names.contains(name)
            || rivals.iter().any(|&id| id != holder && id < rivals_below)
        {
            Arc::make_mut(&mut names).note_passed(name, holder, passed);
        }
    };
    for table in catalog.tables.values() {
        if let Some(altered) = last_altered(table) {
            note(&table.spec.name, table.id.0, altered, u32::MAX);
        }
    }
    // A view has its name from the start, and was made before the next table was.
    for (name, id) in views.filter(|_| catalog.tables.values().any(|table| table.created <= until))
    {
        let next_table = catalog.tables.range(TableId(id)..).next();
        note(name, id, next_table.map_or(catalog.version, |(_, it)| it.created).min(until), id);
    }
    if names != catalog.names {
        Arc::make_mut(&mut state.definitions.catalog).names = names;
    }
}
