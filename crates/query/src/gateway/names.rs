//! Keeps a statement's names and its snapshot together.
//!
//! A statement is planned under one catalog. It may read any later snapshot that no `CREATE`, `ALTER`
//! or `DROP` has come before, and an earlier one only if each of its names meant the same there.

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
    let refusal = |code, what: &str, name: &str| {
        let code = if question.as_of.is_some() { code } else { Code::SerializationFailure };
        let message = format!("the name {name:?} has passed to another {what} since snapshot {at}");
        Err(Error::new(code, message))
    };
    if let Some(name) = names.relations.iter().find(|it| committed.names.has_passed_since(it, at)) {
        return refusal(Code::UnknownTable, "table or view", name);
    }
    for (table, name) in &names.columns {
        if committed.tables.get(table).is_some_and(|table| table.had_other_column(name, at)) {
            return refusal(Code::BadRequest, "column", name);
        }
    }
    Ok(())
}
