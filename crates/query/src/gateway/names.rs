//! Keeps a statement's names and its snapshot together.
//!
//! A statement is planned under one catalog. It may read any later snapshot that no `CREATE`, `ALTER`
//! or `DROP` has come before, and an earlier one only if each of its names meant the same there.

use std::collections::BTreeSet;

use tallyfold_model::{Code, Error, Reason, Result, Snapshot};
use tallyfold_sql::{FormerColumns, NamesRead, PlannedQuery};

use super::{Binding, Shared};

impl Shared {
    /// Whether a plan holds at every snapshot that this gateway has had since its catalog's.
    pub(super) fn has_no_ddl_after(&self, last_ddl: Snapshot) -> bool {
        self.ledger.catalog().last_ddl == last_ddl
    }
}

/// What ends a statement that can be answered neither at its catalog's snapshots nor at a later one.
/// No client sees it, since the statement begins again.
pub fn plan_again() -> Error {
    Error::unavailable("the catalog has changed under this statement").because(Reason::PlanAgain)
}

/// The same for a part of a statement, which only that statement's caller can begin again.
pub fn redefined() -> Error {
    let message =
        "another transaction has changed a table or view while this statement was planned";
    Error::new(Code::SerializationFailure, message).because(Reason::Redefined)
}

impl Binding {
    /// Fails if the query reads an earlier snapshot, at which one of its names stood for something else,
    /// or a column lacked the values that it was added with.
    /// The catalog is the committed one, since a transaction knows what its own renames mean.
    pub(super) fn check_names(&self, names: &NamesRead) -> Result<()> {
        let (committed, Some(at)) = (&self.committed, self.snapshot_before_ddl()) else {
            return Ok(());
        };
        let passed = |code, what: &str, name: &str| {
            let message =
                format!("the name {name:?} has passed to another {what} since snapshot {at}");
            Err(self.refusal(code, message))
        };
        if let Some(name) =
            names.relations.iter().find(|it| committed.names.has_passed_since(it, at))
        {
            return passed(Code::UnknownTable, "table or view", name);
        }
        for (table, name) in &names.columns {
            let Some(table) = committed.tables.get(table) else { continue };
            if table.had_other_column(name, at) {
                return passed(Code::BadRequest, "column", name);
            }
            if table.was_filled_since(name, at) {
                let message =
                    format!("the column {name:?} has been added and filled since snapshot {at}");
                return Err(self.refusal(Code::BadRequest, message));
            }
        }
        Ok(())
    }

    /// Fails if the query reads an earlier snapshot, at which its text was bound to other columns.
    pub(super) async fn check_columns(&self, query: &PlannedQuery) -> Result<()> {
        let Some(at) = self.snapshot_before_ddl() else { return Ok(()) };
        let mut former = FormerColumns::new();
        let mut changed = BTreeSet::new();
        for table in query.names.tables.iter().filter_map(|id| self.committed.tables.get(id)) {
            let then = table.column_names_at(at);
            for (position, column) in table.spec.columns.iter().enumerate() {
                if then.get(position) != Some(&column.name.as_str()) {
                    changed.extend(then.get(position).copied().into_iter().chain([&*column.name]));
                    former
                        .entry(table.id)
                        .or_insert_with(|| then.iter().map(|&it| it.into()).collect());
                }
            }
        }
        if former.is_empty() || !query.is_bound_anew(former).await? {
            return Ok(());
        }
        let message = format!(
            "the query meant something else at snapshot {at}, before the names {changed:?} were added or \
         renamed: name each column with its table, and write no NATURAL join"
        );
        Err(self.refusal(Code::BadRequest, message))
    }

    fn snapshot_before_ddl(&self) -> Option<Snapshot> {
        self.at.fixed().filter(|&at| at < self.committed.last_ddl)
    }

    /// A transaction that has only kept its snapshot can begin again.
    fn refusal(&self, code: Code, message: String) -> Error {
        Error::new(self.at.look_back().map_or(Code::SerializationFailure, |_| code), message)
    }
}
