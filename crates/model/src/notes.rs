//! Comments and indexes. The catalog keeps them for people and tools to read back, and no answer depends on them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Catalog, TableSpec, name_in};

/// What has been noted of one table, view or schema.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    /// Its own comment under 0, and that of each column under the column's position plus one.
    pub comments: BTreeMap<usize, String>,
    /// By their names, which have no schema.
    pub indexes: BTreeMap<String, Index>,
}

/// What `CREATE INDEX` has said. Nothing is built for it, since every tile has zone maps and a key index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    /// The positions of its columns.
    pub columns: Vec<usize>,
    /// Only one that takes in a primary key can be unique.
    pub is_unique: bool,
}

/// One change to some [`Notes`]. `None` removes what was there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// To the comment with this number.
    Comment(usize, Option<String>),
    /// To the index with this name.
    Index(String, Option<Index>),
}

impl Notes {
    /// Makes one change.
    pub fn apply(&mut self, note: Note) {
        match note {
            Note::Comment(number, Some(text)) => drop(self.comments.insert(number, text)),
            Note::Comment(number, None) => drop(self.comments.remove(&number)),
            Note::Index(name, Some(index)) => drop(self.indexes.insert(name, index)),
            Note::Index(name, None) => drop(self.indexes.remove(&name)),
        }
    }

    /// Moves those of each column that has got another type to its new position.
    pub fn follow_new_types(&mut self, table: &TableSpec) {
        let moved = |at: usize| table.present_position(at).unwrap_or(at);
        let renumbered = |(number, text): (usize, _)| {
            (number.checked_sub(1).map_or(0, |at| moved(at) + 1), text)
        };
        self.comments = std::mem::take(&mut self.comments).into_iter().map(renumbered).collect();
        for at in self.indexes.values_mut().flat_map(|index| &mut index.columns) {
            *at = moved(*at);
        }
    }

    /// The changes that make these of none.
    pub fn each(&self) -> impl Iterator<Item = Note> {
        let comments =
            self.comments.iter().map(|(&at, text)| Note::Comment(at, Some(text.clone())));
        comments.chain(
            self.indexes.iter().map(|(name, it)| Note::Index(name.clone(), Some(it.clone()))),
        )
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        const ITEM_BYTES: usize = 128;
        self.comments.values().chain(self.indexes.keys()).map(|text| ITEM_BYTES + text.len()).sum()
    }
}

impl Catalog {
    /// The id of each table and view, by its name. No two have the same.
    pub fn relation_ids(&self) -> BTreeMap<&str, u32> {
        let tables = self.visible_tables().map(|table| table.id.0);
        let views = self.views.keys().chain(self.plain_views.values().map(|view| &view.id));
        self.relation_names().zip(tables.chain(views.map(|id| id.0))).collect()
    }

    /// The id of the table or view with this name, or of the schema if a point follows the name.
    pub fn noted_id(&self, name: &str) -> Option<u32> {
        let schema = name.strip_suffix('.').and_then(|schema| self.schemas.get(schema));
        schema.copied().or_else(|| self.relation_ids().get(name).copied())
    }

    /// The name and the id of the table or view of each index, by the index's name with its schema.
    pub fn indexes(&self) -> BTreeMap<String, (&str, u32)> {
        let mut all = BTreeMap::new();
        for (relation, id) in self.relation_ids() {
            let names = self.notes.get(&id).into_iter().flat_map(|notes| notes.indexes.keys());
            all.extend(names.map(|name| (name_in(self.split(relation).0, name), (relation, id))));
        }
        all
    }
}
