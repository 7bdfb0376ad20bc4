//! `ALTER TABLE`, which changes only the catalog.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Alteration, Result, RetentionWatermark, Snapshot, Span, Table, TableId, TableSpec, View,
};

use super::{catalog::Definitions, declaration::follow_rename, refusals::conflict};

/// A table's new declaration, with all that it was worked out from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AlterTable {
    /// The table.
    pub id: TableId,
    /// How often it had been altered before.
    pub alterations: usize,
    /// Its declaration from now on. The columns that it had keep their positions and types.
    pub spec: TableSpec,
    /// The name, the former query and the new query of each of its materialized views, and then of each
    /// plain view that [names](tallyfold_model::Catalog::plain_views_naming) it, with its stamp for the former query.
    pub views: Vec<(String, String, String)>,
    /// Whether only its name changes. Plain views then follow by themselves, and are not listed.
    pub only_renames: bool,
}

impl Definitions {
    /// Keeps a look back from reading a restored table as it was while it was being filled.
    pub(super) fn end_restore(&mut self, at: Snapshot, id: TableId) {
        if let Some(table) = self.table(id).filter(|table| table.spec.is_being_restored()) {
            let mut table = Table::clone(table);
            table.history.absences.push(Span::through(at.previous()));
            self.catalog_mut(at).tables.insert(id, Arc::new(table));
        }
    }

    pub(super) fn alter_table(
        &mut self,
        at: Snapshot,
        alter: AlterTable,
        now_micros: Option<i64>,
        is_extended: bool,
    ) -> Result<()> {
        let AlterTable { id, alterations, spec, mut views, only_renames } = alter;
        let mut table = self.require_unaltered(id, alterations, &spec.name)?.clone();
        let former_views = Vec::from_iter(self.catalog.views_of(id).cloned());
        let former = former_views.iter().map(|view| (&view.name, view.select.clone()));
        let plain = self.catalog.plain_views_naming(&table.spec.name).filter(|_| !only_renames);
        // A new view of another schema's table with the same name needs no new text.
        let plain = plain.filter(|(name, view)| {
            !is_extended || view.may_read(&table.spec.name) || views.iter().any(|it| it.0 == **name)
        });
        let former = former.chain(plain.map(|(name, view)| (name, view.stamp())));
        if !former.eq(views.iter().map(|(name, select, _)| (name, select.clone()))) {
            return Err(conflict(format!("changed the views of {:?}", table.spec.name)));
        }
        if spec.name != table.spec.name {
            self.require_free(&spec.name)?;
        }

        if only_renames {
            follow_rename(self.catalog_mut(at), &table.spec.name, &spec.name);
        }

        let alteration = Alteration::between(&table.spec, &spec, at, table.watermark);
        let renames_columns = !alteration.former_names.is_empty();
        table.history.alterations.push(Arc::new(alteration));
        if spec.retention != table.spec.retention {
            let due = now_micros.zip(spec.retention);
            let due = due
                .map_or(RetentionWatermark::NONE, |(now, kept)| RetentionWatermark::at(now, kept));
            table.limit = table.limit.min(due).max(table.watermark);
        }
        table.spec = spec;
        self.catalog_mut(at).tables.insert(id, Arc::new(table));
        for (name, _, select) in views.split_off(former_views.len()) {
            // It means what it did, so it keeps its id.
            let plain_views = &mut self.catalog_mut(at).plain_views;
            plain_views.entry(name).and_modify(|view| Arc::make_mut(view).rewrite(select));
        }
        for (view, (name, _, select)) in former_views.iter().zip(views) {
            if renames_columns {
                // A rollup is matched to queries by the names of its columns, so it begins again.
                self.drop_view(at, view.id);
                self.create_view(at, name, id, select)?;
            } else {
                let view = View { select, ..View::clone(view) };
                self.catalog_mut(at).views.insert(view.id, Arc::new(view));
            }
        }
        Ok(())
    }
}
