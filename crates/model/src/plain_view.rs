//! Plain views, and what the ledger can tell of them without reading SQL.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Catalog, ViewId, ViewSecurity};

/// A plain view: a name for a query. The names in that query are looked up whenever it is read, so
/// a change to a table's columns rewrites it, and what it reads cannot be dropped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlainView {
    /// Its id, which no materialized view has.
    pub id: ViewId,
    /// Its `SELECT`. A name without a schema is in `public`.
    pub select: String,
    /// What the tables and views of that text are called by now. A rename only adds to this, so two
    /// transactions that rename different sources of one view do not conflict.
    pub renamed: BTreeMap<String, String>,
    /// Whether it was declared `MATERIALIZED`, with a query that no rollup can hold.
    pub is_materialized: bool,
    /// How it treats its readers.
    #[serde(default, with = "crate::since_v12")]
    pub security: ViewSecurity,
}

impl PlainView {
    /// One that was just made by `CREATE VIEW`.
    pub fn new(id: ViewId, select: impl Into<String>) -> Self {
        let (renamed, security) = Default::default();
        Self { id, select: select.into(), renamed, is_materialized: false, security }
    }

    /// Gives it a text that has the present names.
    pub fn rewrite(&mut self, select: String) {
        (self.select, self.renamed) = (select, BTreeMap::new());
    }

    /// A text that differs whenever its query or the names of its sources do.
    pub fn stamp(&self) -> String {
        let renames = self.renamed.iter().map(|(written, now)| format!("\0{written}\0{now}"));
        [self.select.clone()].into_iter().chain(renames).collect()
    }

    /// Whether it may read the table or view with this name. A text with only `v10` does not name `v1`.
    pub fn may_read(&self, name: &str) -> bool {
        let is_part = |sign: char| sign.is_ascii_alphanumeric() || sign == '_';
        name.splitn(2, '.').all(|word| self.names(name, word, is_part))
    }

    /// Keeps its meaning as a table or a view that it [may read](Self::may_read) is renamed.
    pub fn follow(&mut self, former: &str, name: &str) {
        self.renamed.entry(former.into()).or_insert_with(|| former.into());
        self.renamed.values_mut().filter(|now| *now == former).for_each(|now| *now = name.into());
        let as_written = Self::new(self.id, &*self.select);
        self.renamed.retain(|written, now| written != now && as_written.may_read(written));
    }

    /// Whether its text has a word for the name, with nothing on either side that would be part of it.
    fn names(&self, name: &str, word: &str, is_part: fn(char) -> bool) -> bool {
        let word = word.replace('"', "\"\"").to_ascii_lowercase();
        let text = self.select.to_ascii_lowercase();
        let stands_alone = |(at, _)| {
            !text[..at].ends_with(is_part) && !text[at + word.len()..].starts_with(is_part)
        };
        self.renamed.values().any(|now| now == name)
            || !self.renamed.contains_key(name) && text.match_indices(&word).any(stands_alone)
    }
}

impl Catalog {
    /// The plain views that may read the table or view with this name, since their texts have that word.
    pub fn plain_views_naming(
        &self,
        name: &str,
    ) -> impl Iterator<Item = (&String, &Arc<PlainView>)> {
        // The ledger's log has changes that were checked by this rule, so it must stay as it is.
        let is_letter = |sign: char| sign.is_ascii_alphabetic() || sign == '_';
        let name = name.to_owned();
        self.plain_views
            .iter()
            .filter(move |(_, it)| it.names(&name, self.split(&name).1, is_letter))
    }
}
