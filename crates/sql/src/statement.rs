//! What planning makes of a statement's text.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfold_model::{Declaration, Right, TableId, TableSpec, ViewChange, ViewSecurity};

use crate::{Query, Write};

/// What some SQL asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Statement {
    /// `CREATE TABLE`.
    CreateTable {
        /// What it declares.
        spec: TableSpec,
        /// Whether a table of that name is no error.
        if_not_exists: bool,
    },
    /// `DROP TABLE`.
    DropTable {
        /// The table.
        name: String,
        /// Whether its absence is no error.
        if_exists: bool,
        /// Whether it is deleted at once, with no grace period.
        purge: bool,
    },
    /// `UNDROP TABLE`, with the table's name.
    UndropTable(String),
    /// `ALTER TABLE`.
    AlterTable {
        /// The table.
        id: TableId,
        /// How often it had been altered before.
        alterations: usize,
        /// Its new declaration.
        spec: TableSpec,
        /// The name, the former query and the new query of each of its views.
        views: Vec<(String, String, String)>,
        /// Whether only its name changes. Plain views are not listed then.
        only_renames: bool,
        /// What must follow in the same transaction, while nobody else changes the rows. A query among
        /// these gives a row only to say what is wrong.
        then: Vec<String>,
    },
    /// A change to a schema, a comment, an index or the name of a view.
    Declare(Declaration),
    /// A statement that stands for these, in one transaction, and the right that they take.
    Several(Right, Vec<String>),
    /// A statement that finds nothing to change.
    Nothing,
    /// `INSERT`, `UPDATE`, `DELETE` or `MERGE`.
    Write(Box<Write>),
    /// `CREATE MATERIALIZED VIEW`.
    CreateView {
        /// The view.
        name: String,
        /// The table that it summarises.
        table: TableId,
        /// How often that table has been altered.
        alterations: usize,
        /// Its query, from which [`Planner::view_fragment`] can make a fragment.
        select: String,
        /// Whether a view of that name is no error.
        if_not_exists: bool,
    },
    /// `CREATE [OR REPLACE] VIEW`.
    CreatePlainView {
        /// The view.
        name: String,
        /// Its query.
        select: String,
        /// The tables and views that it reads, also by way of other views.
        reads: BTreeSet<String>,
        /// Whether it takes the place of a plain view of that name.
        or_replace: bool,
        /// Whether it was declared `MATERIALIZED`.
        is_materialized: bool,
        /// How it treats its readers.
        security: ViewSecurity,
        /// Whether a view of that name is no error.
        if_not_exists: bool,
    },
    /// `DROP [MATERIALIZED] VIEW`.
    DropView {
        /// The view.
        name: String,
        /// Whether its absence is no error.
        if_exists: bool,
    },
    /// `TRUNCATE`.
    Truncate(TableId),
    /// A statement about a materialized view with a retention of its own.
    ChangeView(Box<ViewChange>),
    // A plan stays in its sandbox. Serde numbers variants rightly only if the skipped ones come last.
    /// A query.
    #[serde(skip)]
    Query(Query),
    /// `EXPLAIN`.
    #[serde(skip)]
    Explain {
        /// Whether the query is to be run as well.
        analyze: bool,
        /// The query.
        query: Query,
    },
}

impl Statement {
    /// The name that it may give to a table or a view.
    pub fn new_name(&self) -> Option<&str> {
        match self {
            Self::CreateTable { spec, .. } | Self::AlterTable { spec, .. } => Some(&spec.name),
            Self::UndropTable(name)
            | Self::CreateView { name, .. }
            | Self::CreatePlainView { name, .. }
            | Self::Declare(Declaration::RenameView { new_name: name, .. }) => Some(name),
            Self::ChangeView(change) => Some(change.name()),
            _ => None,
        }
    }
}
