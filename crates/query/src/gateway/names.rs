//! Keeps a statement's names and its snapshot together.
//!
//! A statement is planned under one catalog. It may read any later snapshot that no `CREATE`, `ALTER`
//! or `DROP` has come before, and an earlier one only if each of its names meant the same there.

use std::collections::BTreeSet;

use tallyfold_model::{Catalog, Code, Error, Result, Snapshot};
use tallyfold_sql::NamesRead;

use super::{Question, Shared};

impl Shared {
    /// Whether a plan holds at every snapshot that this gateway has had since its catalog's.
    pub(super) fn has_no_ddl_after(&self, last_ddl: Snapshot) -> bool {
        self.ledger.catalog().last_ddl == last_ddl
    }
}

/// What ends a statement that can be answered neither at its catalog's snapshots nor at a later one.
/// No client sees it, since the statement begins again.
pub fn plan_again() -> Error {
    Error::unavailable("the catalog has changed under this statement")
}

/// Fails if the question reads an earlier snapshot, at which one of its names stood for something else.
/// The catalog is the committed one, since a transaction knows what its own renames mean.
pub fn check_names(question: &Question, committed: &Catalog, names: &NamesRead) -> Result<()> {
    let Some(at) = question.as_of.or(question.pinned).filter(|&at| at < committed.last_ddl) else {
        return Ok(());
    };
    let refuse = |code, message: String| {
        let code = if question.as_of.is_some() { code } else { Code::SerializationFailure };
        Err(Error::new(code, message))
    };
    let refusal = |code, what: &str, name: &str| {
        refuse(code, format!("the name {name:?} has passed to another {what} since snapshot {at}"))
    };
    if let Some(name) = names.relations.iter().find(|it| committed.names.has_passed_since(it, at)) {
        return refusal(Code::UnknownTable, "table or view", name);
    }
    for (table, name) in &names.columns {
        if committed.tables.get(table).is_some_and(|table| table.had_other_column(name, at)) {
            return refusal(Code::BadRequest, "column", name);
        }
    }
    binding_doubt(committed, names, at).map_or(Ok(()), |doubt| refuse(Code::BadRequest, doubt))
}

/// Why a name without a table may have been bound to another table at a snapshot, if one may.
fn binding_doubt(committed: &Catalog, names: &NamesRead, at: Snapshot) -> Option<String> {
    let (mut gone, mut come) = (BTreeSet::new(), BTreeSet::new());
    for table in names.tables.iter().filter_map(|id| committed.tables.get(id)) {
        let then = BTreeSet::from_iter(table.column_names_at(at));
        let now = BTreeSet::from_iter(table.spec.columns.iter().map(|it| it.name.as_str()));
        gone.extend(then.difference(&now).copied());
        come.extend(now.difference(&then).copied());
    }
    let bare = &names.bare;
    // Outside a subquery only one table can have a name, so it must have gone from one to another.
    let (name, advice) = gone.union(&come).find_map(|&name| {
        let has_moved = gone.contains(name) && come.contains(name);
        if bare.nested.contains(name) || (has_moved && bare.all.contains(name)) {
            return Some((name, "write its table's name before it"));
        }
        bare.has_natural_join.then_some((name, "join by USING or ON, not NATURAL"))
    })?;
    Some(format!("a column {name:?} has been added or renamed since snapshot {at}: {advice}"))
}
