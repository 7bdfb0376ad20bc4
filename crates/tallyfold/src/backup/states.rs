//! Restores the views that outlive their rows.
//!
//! A state table is filled like any table, and then becomes its view's. The view's own table is filled
//! without a retention, so that it takes every row of the backup, and gets that back only at the end.
//! The rows that have expired since the backup are then folded into the view, as by any other expiry.

use std::time::Duration;

use anyhow::{Context, Result};
use tallyfold_backup::{Manifest, RestoredStates, TableManifest};
use tallyfold_model::{StateSource, TableId};

use super::restore::Restore;

/// Takes their retentions from the tables that views outlive, and gives each with its table's name.
pub fn defer_retentions(manifest: &mut Manifest) -> Vec<(String, Duration)> {
    let outlived =
        Vec::from_iter(manifest.tables.iter().filter_map(|it| Some(it.states_of.as_ref()?.table)));
    let tables = manifest.tables.iter_mut().filter(|table| outlived.contains(&table.id));
    tables
        .filter_map(|table| Some((table.spec.name.clone(), table.spec.retention.take()?)))
        .collect()
}

impl Restore {
    /// Makes the view of a state table that was filled under this id. The view's table must have its name by now.
    pub async fn attach(
        &self,
        table: &TableManifest,
        source: &StateSource,
        states: TableId,
    ) -> Result<()> {
        let (name, present) = (&table.spec.name, self.admin.inventory().await?.manifest);
        let restored = || {
            let view = self.manifest.materialized_views.iter().find(|it| it.name == *name)?.clone();
            let origin = self.manifest.tables.iter().find(|it| it.id == source.table)?;
            let origin = present.tables.iter().find(|it| it.spec.name == origin.spec.name)?;
            Some(RestoredStates {
                view,
                states,
                source: StateSource { table: origin.id, ..source.clone() },
            })
        };
        let restored = restored().with_context(|| format!("the view {name} lacks its table"))?;
        self.admin
            .post("/v1/restore/states", &restored)
            .await
            .with_context(|| format!("view {name}"))?;
        Ok(())
    }
}
