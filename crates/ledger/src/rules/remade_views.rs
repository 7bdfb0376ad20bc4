//! Keeps the past of a materialized view that is made anew.
//!
//! A view gets a new id whenever its rollup must begin again: after a column of its table was renamed, and when it
//! is brought back around its states. It means what it did, so its name has not passed to another.

use std::sync::Arc;

use tallyfold_model::{Catalog, Declaration, View};

use super::step::Step;

/// Tells the history of names which of a transaction's new views are such.
pub(super) fn pass_names_to_remade_views(steps: &[Step], before: &Catalog, after: &mut Catalog) {
    let new = after.views.values().filter(|view| !before.views.contains_key(&view.id));
    let remade =
        new.filter(|it| follows_a_rename(it, steps, before) || is_undropped(it, before, after));
    for view in Vec::from_iter(remade.cloned()) {
        Arc::make_mut(&mut after.names).note_successor(&view.name, view.id.0);
    }
}

fn follows_a_rename(view: &View, steps: &[Step], before: &Catalog) -> bool {
    let gives_its_name = |step: &Step| match step {
        Step::CreateView { name, .. }
        | Step::Declare(Declaration::RenameView { new_name: name, .. }) => *name == view.name,
        Step::ChangeView(change) => change.name() == view.name,
        _ => false,
    };
    before.view(&view.name).is_some_and(|former| former.table == view.table)
        && !steps.iter().any(gives_its_name)
}

/// Whether its states are those of the dropped view that was the last to have its name.
fn is_undropped(view: &View, before: &Catalog, after: &Catalog) -> bool {
    let states = after.states_of(view).and_then(|it| before.tables.get(&it.id));
    let Some((states, hidden)) = states.and_then(|it| Some((it, it.history.hidden.as_ref()?)))
    else {
        return false;
    };
    states.state_source().is_some_and(|source| source.is_dropped)
        && states.spec.name == view.name
        && states.created.max(states.history.last_altered()) < hidden.since
        && before.names.is_unused_since(&view.name, hidden.since)
}
