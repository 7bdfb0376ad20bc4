//! The changes to the catalog that touch no table: schemas, the names of views, comments and indexes.

use serde::{Deserialize, Serialize};

use crate::{Note, ViewId, name_in};

/// The ledger's log stores these by position, so a new variant goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Declaration {
    /// Makes a schema, whose name must be free.
    CreateSchema(String),
    /// Drops a schema, which must exist and be empty.
    DropSchema(String),
    /// Gives a plain or a materialized view a name that is free.
    RenameView {
        /// The view.
        id: ViewId,
        /// The name that it must still have.
        name: String,
        /// Its name from now on.
        new_name: String,
    },
    /// Changes a comment or an index.
    Note {
        /// The table, view or schema.
        id: u32,
        /// The name that it must still have. That of a schema ends with a point.
        name: String,
        /// The change.
        note: Note,
    },
}

impl Declaration {
    /// A name in the schema that it changes.
    pub fn subject(&self) -> String {
        match self {
            Self::CreateSchema(schema) | Self::DropSchema(schema) => name_in(schema, ""),
            Self::RenameView { name, .. } | Self::Note { name, .. } => name.clone(),
        }
    }
}
