//! What lies behind a security barrier.
//!
//! A view `WITH (security_barrier)` reads its tables for a token that may not name them. That token's catalog must
//! have those tables, so that plans can run, but no look-up by name and no listing finds them. Only the text of such
//! a view is planned against the [whole catalog](Catalog::behind_barrier).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{Catalog, PlainView, TableId, View, ViewId};

/// How a plain view treats its readers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ViewSecurity {
    /// Whether it was made `WITH (security_barrier)`.
    pub is_barrier: bool,
    /// Whether its text has `current_user`, so that no plan or result may serve two users.
    pub reads_user: bool,
}

impl ViewSecurity {
    /// Whether it is that of an ordinary view.
    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }
}

/// What a token may read only through a barrier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Concealed {
    /// These are among the catalog's tables.
    pub tables: BTreeSet<TableId>,
    /// All materialized views. Those that the token may name are in its catalog too.
    pub(crate) views: BTreeMap<ViewId, Arc<View>>,
    /// All plain views, likewise.
    pub(crate) plain_views: BTreeMap<String, Arc<PlainView>>,
    /// All schemas, likewise.
    pub(crate) schemas: BTreeMap<String, u32>,
}

impl Catalog {
    /// Whether a table is here only for the sake of a barrier.
    pub fn conceals(&self, table: TableId) -> bool {
        self.concealed.as_ref().is_some_and(|it| it.tables.contains(&table))
    }

    /// The catalog by which a barrier's text is read, if that is another.
    pub fn behind_barrier(&self) -> Option<Self> {
        let Concealed { views, plain_views, schemas, .. } =
            Concealed::clone(self.concealed.as_ref()?);
        Some(Self { views, plain_views, schemas, concealed: None, ..self.clone() })
    }

    /// Has it keep what its barriers may read of the `whole` catalog, of which it is a token's part.
    pub(crate) fn conceal_rest_of(&mut self, whole: &Self) {
        if !self.plain_views.values().any(|view| view.security.is_barrier) {
            return;
        }
        let mut tables = BTreeSet::new();
        for table in whole.tables_in_use() {
            self.tables.entry(table.id).or_insert_with(|| {
                tables.insert(table.id);
                table.clone()
            });
        }
        self.concealed = Some(Arc::new(Concealed {
            tables,
            views: whole.views.clone(),
            plain_views: whole.plain_views.clone(),
            schemas: whole.schemas.clone(),
        }));
    }
}
