//! Keeps a plain view and what it reads from changing past each other in two transactions.
//!
//! Only a gateway can read a view's text, so it checks each statement against its own catalog. The
//! ledger then makes sure that what was checked still holds at the commit.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_model::{Catalog, Result, Snapshot, TemporarySchema, ViewId};

use super::refusals::conflict;

/// What some statements have found in the committed catalog, about plain views.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dependencies {
    /// The names that new views read, each with the version of the catalog in which it was looked up.
    read: BTreeMap<String, Snapshot>,
    /// The names that are dropped or replaced, each with the newest plain view that was known then.
    withdrawn: BTreeMap<String, Option<ViewId>>,
    /// The schema that a new name begins with, and whether it exists. A step of its own takes this to the ledger.
    #[serde(skip)]
    pub(super) schema: Option<(String, bool)>,
}

impl Dependencies {
    /// Those of a statement that was planned when this catalog was the committed one.
    pub fn new<'a>(
        committed: &Catalog,
        read: impl IntoIterator<Item = &'a String>,
        withdrawn: Option<&String>,
    ) -> Self {
        let newest = committed.plain_views.values().map(|view| view.id).max();
        Self {
            read: read.into_iter().map(|name| (name.clone(), committed.version)).collect(),
            withdrawn: withdrawn.into_iter().map(|name| (name.clone(), newest)).collect(),
            schema: None,
        }
    }

    /// Adds that a new table or view is to lie in the schema in which its statement saw it.
    pub fn add_schema_of(&mut self, name: &str, committed: &Catalog) {
        let schema = name.split_once('.').filter(|_| TemporarySchema::of(name).is_none());
        self.schema = schema.map(|(it, _)| (it.into(), committed.schemas.contains_key(it)));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.read.is_empty() && self.withdrawn.is_empty()
    }

    /// Adds those of an earlier statement, which demand more of a name that both have.
    pub(super) fn add_earlier(&mut self, earlier: Self) {
        self.read.extend(earlier.read);
        self.withdrawn.extend(earlier.withdrawn);
    }

    /// Fails unless they hold in a catalog that has none of their own transaction's changes.
    pub(super) fn check(&self, catalog: &Catalog) -> Result<()> {
        for (name, &since) in &self.read {
            let is_altered = catalog.table(name).is_ok_and(|it| it.history.last_altered() > since);
            if is_altered || catalog.names.was_released_since(name, since) {
                return Err(conflict(format!("changed what {name:?} stands for")));
            }
        }
        for (name, &newest) in &self.withdrawn {
            // A table takes its materialized views along.
            let views = catalog.table(name).into_iter().flat_map(|it| catalog.views_of(it.id));
            for name in views.map(|view| &view.name).chain([name]) {
                let mut readers = catalog.plain_views.iter().filter(|(_, it)| it.may_read(name));
                if let Some((view, _)) =
                    readers.find(|(it, view)| *it != name && Some(view.id) > newest)
                {
                    return Err(conflict(format!(
                        "made the view {view:?}, which may read {name:?},"
                    )));
                }
            }
        }
        Ok(())
    }
}
