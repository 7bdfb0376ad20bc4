//! Gives the filled tables their own names, and declares all that rests on those.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use tallyfold_backup::{Manifest, RestoredDeclaration, TableManifest, ViewManifest};
use tallyfold_model::TableId;

use super::{DISTURBED, Restore, begun_in, is_name_taken, is_refusal};
use crate::backup::{
    declarations::{self, indexes_in, names_in},
    marker::Marker,
};

impl Restore {
    /// `superseded` are unfinished restores of earlier backups to the same place, which are no longer held.
    pub(super) fn require_free_names(
        &self,
        present: &Manifest,
        superseded: &[Marker],
    ) -> Result<()> {
        let own = self.published(present);
        if let Some(name) = (&(&names_in(&self.manifest) & &names_in(present)) - &own).first() {
            let table = present.tables.iter().find(|it| it.spec.name == *name);
            let is_left =
                table.is_some_and(|it| superseded.iter().any(|by| by.filled.contains(&it.id)));
            let advice = "\nAn unfinished restore of an earlier backup has made it. Drop or rename it, and run this again.";
            let advice = if is_left { advice } else { "" };
            bail!("the cluster has a table or view {name:?} already; nothing was restored{advice}");
        }
        let wanted = indexes_in(&self.manifest, &BTreeSet::new());
        if let Some(name) = (&wanted & &indexes_in(present, &own)).first() {
            bail!("the cluster has an index {name:?} already; nothing was restored");
        }
        Ok(())
    }

    /// The names that an earlier run has given, and that still stand for what it gave them to.
    pub(super) fn published(&self, present: &Manifest) -> BTreeSet<String> {
        let Some(marker) = self.marker.found_in(present) else { return BTreeSet::new() };
        let tables = present.tables.iter().filter(|table| marker.filled.contains(&table.id));
        let views = |of: &Manifest| {
            let all = of.materialized_views.iter().chain(&of.plain_views);
            BTreeSet::from_iter(all.map(|view| (view.name.clone(), view.select.clone())))
        };
        let views = (&views(present) & &views(&self.manifest)).into_iter().map(|(name, _)| name);
        tables.map(|table| table.spec.name.clone()).chain(views).collect()
    }

    /// Gives the tables their own names, and creates the views. Batches and statements go by name, and
    /// a rival run may have made a table anew, so each must still have the id that it was `filled` under.
    pub(super) async fn publish(
        &self,
        tables: &[&TableManifest],
        filled: &[TableId],
    ) -> Result<()> {
        let present = self.marked_inventory().await?;
        ensure!(ids_in(&present, tables, |it| self.temporary_name(it))? == filled, DISTURBED);
        let mut own = self.published(&present);
        own.extend(tables.iter().map(|table| self.temporary_name(table)));
        let ids = present.tables.iter().filter(|table| own.contains(&table.spec.name));
        let marker = Marker { filled: ids.map(|table| table.id).collect(), ..self.marker.clone() };
        self.execute(&marker.statement_to_replace()).await?;

        for schema in &self.manifest.schemas {
            self.declare(RestoredDeclaration::Schema(schema.clone())).await?;
        }
        let rules = match self.manifest.has_all_bars {
            true => RestoredDeclaration::CheckedRules,
            false => RestoredDeclaration::Rules,
        };
        for table in tables.iter().filter(|table| table.states_of.is_none()) {
            let temporary = self.temporary_name(table);
            self.declare(rules(temporary.clone(), table.spec.declared.clone())).await?;
            let name = tallyfold_sql::full_name(&table.spec.name);
            self.execute(&format!("ALTER TABLE {temporary} RENAME TO {name}")).await?;
        }
        for (table, &id) in tables.iter().zip(filled) {
            if let Some(source) = &table.states_of {
                self.attach(table, source, id).await?;
                own.insert(table.spec.name.clone());
            }
        }
        let renamed = self.admin.inventory().await?.manifest;
        ensure!(ids_in(&renamed, tables, |it| it.spec.name.clone())? == filled, DISTURBED);
        let is_missing = |view: &&ViewManifest| !own.contains(&view.name);
        for view in self.manifest.materialized_views.iter().filter(is_missing) {
            let ViewManifest { name, select, .. } = view.clone();
            let table = tallyfold_sql::sources_of(&select).ok().and_then(|mut it| it.pop_first());
            let stored =
                table.map(|table| RestoredDeclaration::MaterializedView { name, table, select });
            self.execute_or_declare(&declarations::materialized_view(view), stored).await?;
        }
        for view in self.manifest.plain_views.iter().filter(is_missing) {
            let made = self.admin.post("/v1/restore/view", view).await;
            made.with_context(|| format!("view {}", view.name))?;
        }
        for (name, notes) in &self.manifest.notes {
            for note in notes.each() {
                self.declare(RestoredDeclaration::Note(name.clone(), note)).await?;
            }
        }
        for (table, retention) in &self.deferred_retentions {
            // One that has its name since an earlier run may have been given another meanwhile.
            if renamed.tables.iter().any(|it| it.spec.name == *table && it.spec.retention.is_none())
            {
                let stored = RestoredDeclaration::Retention(table.clone(), *retention);
                self.execute_or_declare(&declarations::retention(table, *retention), Some(stored))
                    .await?;
            }
        }
        Ok(())
    }

    /// SQL refuses some views that an earlier release has made, and every change to their tables. The cluster then
    /// gets what was stored, as an upgrade would have left it, and the operator gets the reason.
    async fn execute_or_declare(
        &self,
        sql: &str,
        stored: Option<RestoredDeclaration>,
    ) -> Result<()> {
        let Err(refusal) = self.execute(sql).await else { return Ok(()) };
        let Some(stored) = stored.filter(|_| is_refusal(&refusal) && !is_name_taken(&refusal))
        else {
            return Err(refusal);
        };
        match self.declare(stored).await {
            Ok(()) => eprintln!(
                "this is restored as it was stored, although SQL refuses it now: {refusal:#}"
            ),
            Err(failure) => return Err(if is_refusal(&failure) { refusal } else { failure }),
        }
        Ok(())
    }
}

/// The ids of a backup's tables in a cluster, where they must have had all their changes.
fn ids_in(
    present: &Manifest,
    tables: &[&TableManifest],
    name: impl Fn(&TableManifest) -> String,
) -> Result<Vec<TableId>> {
    let begun = begun_in(present, tables, name)?;
    let mut pairs = begun.iter().zip(tables);
    ensure!(pairs.all(|(it, table)| it.former_columns == table.former_columns), DISTURBED);
    Ok(begun.iter().map(|it| it.id).collect())
}
