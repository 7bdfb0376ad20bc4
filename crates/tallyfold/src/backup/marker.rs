//! The view by which a restore marks its work in a cluster, from before it reads a file until it has ended.
//!
//! It keeps backups from replacing the one that is being restored. While tables are given their own names it
//! also lists their ids, and a later run takes a name for its own work only if it finds one of those under it.

use std::collections::BTreeSet;

use tallyfold_backup::{Manifest, TableManifest, ViewManifest};
use tallyfold_model::{Catalog, RESTORING, TableId};

#[derive(Clone)]
pub struct Marker {
    /// The checksum of the manifest that is restored, with its renames written out and without its parts' times. An
    /// unfinished restore outlasts an upgrade, so every release must give the same.
    pub id: String,
    /// See [`Manifest::series`].
    pub series: String,
    /// The tables that are full, and may have their own names by now.
    pub filled: BTreeSet<TableId>,
}

impl Marker {
    pub fn new(backup: &Manifest) -> Self {
        let mut restored = backup.clone();
        super::declarations::write_out_renames(&mut restored);
        restored.tables.iter_mut().flat_map(|it| &mut it.parts).for_each(|part| part.times = None);
        Self { id: restored.checksum(), series: backup.series(), filled: BTreeSet::new() }
    }

    fn parse(view: &ViewManifest) -> Option<Self> {
        let id = view.name.strip_prefix(Catalog::RESTORE_MARKER)?;
        let is_checksum = id.len() == 16 && id.bytes().all(|digit| digit.is_ascii_hexdigit());
        let mut texts = view.select.split('\'').skip(1).step_by(2);
        let ids = texts.next().filter(|_| is_checksum)?.split_whitespace();
        let filled = ids.map(|id| id.parse().ok().map(TableId)).collect::<Option<_>>()?;
        Some(Self { id: id.into(), series: texts.next().unwrap_or(id).into(), filled })
    }

    /// Those of the unfinished restores from one destination.
    pub fn of_series(present: &Manifest, series: &str) -> Vec<Self> {
        let markers = present.plain_views.iter().filter_map(Self::parse);
        markers.filter(|marker| marker.series == series).collect()
    }

    /// This one as a cluster has it.
    pub fn found_in(&self, present: &Manifest) -> Option<Self> {
        present.plain_views.iter().filter_map(Self::parse).find(|it| it.id == self.id)
    }

    /// Takes the markers and the unnamed tables of unfinished restores out of what is to be backed up.
    pub fn leave_out_work(present: &mut Manifest) {
        for marker in Vec::from_iter(present.plain_views.iter().filter_map(Self::parse)) {
            present.tables.retain(|table| !marker.is_filling(table));
            present.plain_views.retain(|view| view.name != marker.name());
        }
    }

    fn name(&self) -> String {
        format!("{}{}", Catalog::RESTORE_MARKER, self.id)
    }

    /// What a table of the backup is called while it is filled.
    pub fn temporary_name(&self, table: TableId) -> String {
        format!("{RESTORING}{}_{table}", self.id)
    }

    fn is_filling(&self, table: &TableManifest) -> bool {
        let id = table.spec.name.rsplit('_').next().and_then(|id| id.parse().ok());
        id.is_some_and(|id| self.temporary_name(TableId(id)) == table.spec.name)
    }

    /// It fails if a rival run has left the marker, whose list of tables must stay.
    pub fn statement_to_create(&self) -> String {
        format!("CREATE {}", self.view())
    }

    pub fn statement_to_replace(&self) -> String {
        format!("CREATE OR REPLACE {}", self.view())
    }

    fn view(&self) -> String {
        let ids = String::from_iter(self.filled.iter().map(|id| format!(" {id}")));
        let (name, series) = (self.name(), &self.series);
        format!("VIEW {name} AS SELECT '{ids}' AS ids, '{series}' AS series")
    }

    pub fn statement_to_drop(&self) -> String {
        format!("DROP VIEW IF EXISTS {}", self.name())
    }

    /// They leave the tables that have their own names. A full one can still be brought back by `UNDROP`.
    pub fn statements_to_abandon(&self, present: &Manifest) -> Vec<String> {
        let drop = |table: &TableManifest| {
            let purge = if self.filled.contains(&table.id) { "" } else { " PURGE" };
            format!("DROP TABLE {}{purge}", table.spec.name)
        };
        let tables = present.tables.iter().filter(|table| self.is_filling(table));
        tables.map(drop).chain([self.statement_to_drop()]).collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_id_is_the_same_before_and_after_renames_are_written_out() {
        let view = json!({"name": "v", "select": "SELECT * FROM draft", "renamed": {"draft": "t"}});
        let backup = json!({"cluster": 1, "snapshot": 1, "tables": [], "materialized_views": [], "plain_views": [view]});
        let mut backup: Manifest = serde_json::from_value(backup).unwrap();
        let id = Marker::new(&backup).id;
        crate::backup::declarations::write_out_renames(&mut backup);
        assert_eq!(id, backup.checksum());
    }
}
