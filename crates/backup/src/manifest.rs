//! The manifest: the one file that says what a backup consists of. Without it, a backup is incomplete.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tallyfold_ledger::{IdentitySet, OLD_BACKUP_NOTE};
use tallyfold_model::{
    Amount, Code, Column, Error, InheritedLoss, Notes, PartitionId, RESTORING, Result,
    RetentionWatermark, Snapshot, StateSource, Table, TableId, TableSpec, Version, ViewSecurity,
    ZoneMap,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{PackedIdentities, Part};

/// Formats 1 and 2 are still read. Neither says when columns were changed, and format 1 has no
/// generations and no losses. Format 3 has no primary keys. Format 4 has nothing that needs version 11.
/// Format 5 has nothing that needs version 12. It is no longer written, since the commands that know only
/// that would delete the files of earlier backups. Format 6 has nothing that needs version 13, and is still
/// written for such backups, so that the release before can restore them.
const FORMAT: u32 = 7;

/// What the destination has called the contents of some files, by their paths, when those were known to be sound.
pub type ETags = BTreeMap<String, String>;

/// One snapshot of all that clients can see of a cluster, apart from its tokens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The id of the cluster that it was taken of.
    pub cluster: u32,
    /// The snapshot.
    pub snapshot: Snapshot,
    /// How many backups to its destination have been completed, with this one.
    #[serde(default)]
    pub generation: u64,
    /// See [`Self::series`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub series: Option<String>,
    /// The ledger's newest timeline, and how far that had come.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeline: Option<(u32, Snapshot)>,
    /// Nothing sets or reads this any more, but it is part of the [checksum](Self::checksum) of some earlier manifests.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_blanked_keyed_rows: bool,
    /// Whether each table that needs a [bar](TableManifest::retractions_barred) has one, as it does once an upgrade is final.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_all_bars: bool,
    /// Whether it was read from format 1 or 2, whose releases had no `UPDATE`.
    #[serde(skip)]
    pub predates_updates: bool,
    /// The tables.
    pub tables: Vec<TableManifest>,
    /// The materialized views.
    pub materialized_views: Vec<ViewManifest>,
    /// The plain views, oldest first.
    pub plain_views: Vec<ViewManifest>,
    /// A file that still has the same has not been written since.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub etags: ETags,
    /// The schemas other than `public`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub schemas: Vec<String>,
    /// The comments and indexes of each table and view, and of each schema under its name and a point.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub notes: BTreeMap<String, Arc<Notes>>,
    /// The region of each partition, if the cluster has named any.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub regions: BTreeMap<PartitionId, String>,
}

/// One table of a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableManifest {
    /// Its id in the cluster that was backed up.
    pub id: TableId,
    /// Its declaration.
    pub spec: TableSpec,
    /// The names of its columns before each change to them, oldest first. A restore repeats those
    /// changes, because a producer may replay a batch that was written for earlier columns.
    pub former_columns: Vec<Vec<String>>,
    /// The snapshot of each of those changes. No part has batches from both sides of one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub columns_changed_at: Vec<Snapshot>,
    /// How far its retention had come when its last part was listed.
    #[serde(rename = "floor")]
    pub watermark: RetentionWatermark,
    /// Batches below this had expired under a shorter retention. Those that it has there came later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_floor: Option<RetentionWatermark>,
    /// The identities of all its batches, also of those that had expired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub used_identities: Option<PackedIdentities>,
    /// The batches that had been given up.
    #[serde(default)]
    pub losses: Vec<LostRows>,
    /// Those of their identities that stay taken, since a retry could bring removed rows back.
    #[serde(default, skip_serializing_if = "IdentitySet::is_empty")]
    pub kept_taken: IdentitySet,
    /// Its batches through this snapshot cannot be retracted, since they supersede rows that its rules forbid.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retractions_barred: Option<Snapshot>,
    /// How far each producer that copies from a log, such as Kafka, had read it.
    pub offsets: BTreeMap<String, u64>,
    /// Present if it is the state table of the materialized view of its name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub states_of: Option<StateSource>,
    /// Its files.
    pub parts: Vec<Part>,
}

impl TableManifest {
    /// How many changes to the columns came before a part's batches. A backup of format 1 or 2 does
    /// not say, so its batches count as saved after them all: a replay may then be refused, but
    /// other rows are never taken for one.
    pub fn column_changes_before(&self, part: &Part) -> usize {
        let later = self.columns_changed_at.iter().filter(|&&at| part.file.through.snapshot < at);
        self.former_columns.len().saturating_sub(later.count())
    }

    /// How many columns it was created with, if they have changed since.
    pub fn first_width(&self) -> usize {
        self.former_columns.first().map_or(usize::MAX, Vec::len)
    }

    /// The names that its columns have had, from the first to the present ones.
    pub fn column_history(&self) -> Vec<Vec<String>> {
        let present = self.spec.columns.iter().map(|column| column.name.clone()).collect();
        self.former_columns.iter().cloned().chain([present]).collect()
    }

    /// Its columns after so many changes.
    pub fn columns_after(&self, changes: usize) -> Vec<Column> {
        let Some(names) = self.former_columns.get(changes) else {
            return self.spec.columns.clone();
        };
        let named = |(name, it): (&String, &Column)| Column { name: name.clone(), ..it.clone() };
        names.iter().zip(&self.spec.columns).map(named).collect()
    }

    /// Rewrites its history so that the batches of a change's own snapshot come before that change.
    ///
    /// A producer's batch there was read by the earlier names, which a replay is tried under only if
    /// the batch is older than the change. The rows of the changing transaction may fill the columns
    /// that it has added, so those are added beforehand, under names that no batch uses.
    pub fn postpone_changes_beside_batches(&mut self) {
        if self.columns_changed_at.len() != self.former_columns.len() {
            return;
        }
        self.add_filled_columns_first();
        let history = self.column_history();
        let ends = BTreeSet::from_iter(self.parts.iter().map(|it| it.file.through.snapshot));
        let (mut changes, mut first) = (Vec::new(), 0);
        for together in self.columns_changed_at.chunk_by(Snapshot::eq) {
            let (at, next) = (together[0], first + together.len());
            let (former, width) = (&history[first..next], history[next].len());
            first = next;
            if !ends.contains(&at) {
                changes.extend(former.iter().map(|names| (at, names.clone())));
                continue;
            }
            if former[0].len() < width {
                changes.push((at, former[0].clone()));
            }
            changes.extend(former.iter().map(|it| (Snapshot(at.0 + 1), widened(it, width))));
        }
        (self.columns_changed_at, self.former_columns) = changes.into_iter().unzip();
    }

    /// The files have the values of fills in older batches too, so their columns are added before any batch, in
    /// the same way. Only batches that version 11 has rewritten have none.
    fn add_filled_columns_first(&mut self) {
        let Some(stamp) = self.spec.stamp_column() else { return };
        let width = (stamp + 1).max(self.spec.present_stamp() as usize);
        let mut history = self.column_history();
        let first = history[0].clone();
        for names in &mut history {
            if self.spec.declared.last_filled < Some(names.len()) {
                *names = widened(names, width);
            }
        }
        history.insert(0, first);
        let changed_at = [Snapshot::EMPTY].into_iter().chain(self.columns_changed_at.clone());
        let changes = changed_at.zip(history.windows(2)).filter(|(_, it)| it[0] != it[1]);
        (self.columns_changed_at, self.former_columns) =
            changes.map(|(at, it)| (at, it[0].clone())).unzip();
    }
}

/// Some columns' names, and then names that no batch uses, until they are so many.
fn widened(names: &[String], width: usize) -> Vec<String> {
    let unnamed = (names.len()..width).map(|position| format!("#{RESTORING}{position}"));
    names.iter().cloned().chain(unnamed).collect()
}

/// What answers say of a [`Loss`](tallyfold_model::Loss).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostRows {
    /// How much was lost, by when it would have expired; empty if nobody knows. Watermarks are whole
    /// seconds, so a key is made odd to say that it is a TTL bucket's end. Older backups have beginnings.
    #[serde(rename = "cohorts")]
    pub ttl_buckets: BTreeMap<RetentionWatermark, Amount>,
    /// The times and `cluster_by` values that it lay within.
    #[serde(rename = "extent")]
    pub zone_map: ZoneMap,
}

impl From<Option<InheritedLoss>> for LostRows {
    fn from(lost: Option<InheritedLoss>) -> Self {
        let (until, zone_map) = lost.map(|it| (it.until, it.zone_map)).unwrap_or_default();
        let marked = until.into_iter().map(|(end, amount)| (RetentionWatermark(end.0 | 1), amount));
        let InheritedLoss { until, zone_map } = InheritedLoss::new(marked, zone_map);
        Self { ttl_buckets: until, zone_map }
    }
}

impl LostRows {
    /// What a restored table keeps of the loss, if its size is known.
    pub fn into_inherited(self) -> Option<InheritedLoss> {
        let times = self.zone_map.times;
        let end = |key: RetentionWatermark| {
            if key.0 & 1 == 1 { key } else { key.end_of_widest_bucket(times) }
        };
        let amounts = self.ttl_buckets.into_iter().map(|(key, amount)| (end(key), amount));
        Some(InheritedLoss::new(amounts, self.zone_map)).filter(|it| !it.until.is_empty())
    }
}

/// One view of a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewManifest {
    /// Its name.
    pub name: String,
    /// Its query.
    pub select: String,
    /// What the tables and views of a plain view's query are called by now.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub renamed: BTreeMap<String, String>,
    /// Whether a plain view was declared `MATERIALIZED`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_materialized: bool,
    /// How a plain view treats its readers.
    #[serde(default, skip_serializing_if = "ViewSecurity::is_none")]
    pub security: ViewSecurity,
}

/// The manifest as it is stored.
#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format: u32,
    checksum: String,
    backup: T,
}

impl Manifest {
    /// The name of its file.
    pub const FILE: &str = "manifest.json";

    /// A hash of all that it says. A new field must be left out while it is empty, or this changes for earlier backups.
    pub fn checksum(&self) -> String {
        format!("{:016x}", xxh3_64(&serde_json::to_vec(self).expect("a manifest is plain data")))
    }

    /// What all the backups to one destination have in common, wherever that is mounted or moved. A
    /// manifest that names none begins a series.
    pub fn series(&self) -> String {
        self.series.clone().unwrap_or_else(|| self.checksum())
    }

    /// The version that a cluster must use to take it.
    pub fn since(&self) -> Version {
        let since = |table: &TableManifest| {
            let has_keyed_floor = table.former_floor.is_some() && table.spec.primary_key.is_some();
            let has_all_versions = table.parts.iter().any(|part| part.file.has_all_versions);
            let least =
                if has_keyed_floor || has_all_versions { Version::V12 } else { Version::V11 };
            let has_new_forms = table.states_of.as_ref().is_some_and(|it| it.is_since_v13);
            if has_new_forms { Version::V13 } else { table.spec.since().max(least) }
        };
        self.tables.iter().map(since).fold(Version::V11, Version::max)
    }

    /// The region of a `target` cluster that takes each partition's batches. It is the one of the same name, and
    /// regions that the target lacks take turns at those that are left. A lone one gets none, and so the gateway's.
    pub fn regions_in(&self, target: &Self) -> BTreeMap<PartitionId, String> {
        let [own, all] = [self, target].map(|it| BTreeSet::from_iter(it.regions.values()));
        let free = Some(&all - &own).filter(|it| !it.is_empty()).unwrap_or(all.clone());
        let stand_ins = BTreeMap::from_iter(
            own.difference(&all).zip(free.iter().cycle()).filter(|_| own.len() > 1),
        );
        let place = |name| all.get(name).or(stand_ins.get(&name).copied()).map(|it| it.to_string());
        self.regions.iter().filter_map(|(&id, name)| Some((id, place(name)?))).collect()
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let format = if self.since() < Version::V13 { 6 } else { FORMAT };
        let envelope = Envelope { format, checksum: self.checksum(), backup: self };
        serde_json::to_vec_pretty(&envelope).expect("a manifest is plain data")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        let damaged = |why: serde_json::Error| Error::corrupt(format!("it is damaged: {why}"));
        let Envelope::<&RawValue> { format, checksum, backup } =
            serde_json::from_slice(bytes).map_err(damaged)?;
        if !(1..=FORMAT).contains(&format) {
            let message = format!("it has format {format}, and this version reads 1 to {FORMAT}");
            return Err(Error::new(Code::Unsupported, message));
        }
        if checksum != format!("{:016x}", xxh3_64(&compact(backup.get()))) {
            return Err(Error::corrupt("it is damaged: its checksum does not match"));
        }
        let mut manifest: Self = serde_json::from_str(backup.get()).map_err(damaged)?;
        manifest.predates_updates = format <= 2;
        for table in &mut manifest.tables {
            if format <= 2 && table.spec.time_column.is_some() {
                table.offsets.insert(OLD_BACKUP_NOTE.into(), 1);
            }
        }
        Ok(manifest)
    }
}

/// JSON without the white space between its tokens, which is what a checksum of any format covers.
fn compact(json: &str) -> Vec<u8> {
    let mut is_in_text = false;
    let mut is_escaped = false;
    let matters = |&byte: &u8| {
        is_in_text ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_in_text || !byte.is_ascii_whitespace()
    };
    json.bytes().filter(matters).collect()
}

/// Each change to a table's columns, oldest first: its snapshot, and the names before it.
pub(crate) fn column_changes(table: &Table) -> impl Iterator<Item = (Snapshot, Vec<String>)> {
    let mut names = Vec::from_iter(table.spec.columns.iter().map(|column| column.name.clone()));
    let mut changes = Vec::new();
    for alteration in table.history.alterations.iter().rev() {
        if alteration.former_width < names.len() || !alteration.former_names.is_empty() {
            names.truncate(alteration.former_width);
            alteration.former_names.iter().for_each(|(at, name)| names[*at] = name.clone());
            changes.push((alteration.snapshot, names.clone()));
        }
    }
    changes.into_iter().rev()
}

/// The columns that a table had at a snapshot, in a declaration that otherwise equals the present one.
pub(crate) fn spec_at(table: &Table, snapshot: Snapshot) -> TableSpec {
    let mut spec = table.spec.clone();
    for alteration in table.history.alterations.iter().rev().take_while(|it| snapshot < it.snapshot)
    {
        spec.columns.truncate(alteration.former_width);
        alteration.former_names.iter().for_each(|(at, name)| spec.columns[*at].name = name.clone());
    }
    spec
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tallyfold_model::ColumnType;

    use super::*;

    #[test]
    fn only_a_backup_that_needs_version_13_has_a_format_that_earlier_commands_refuse() {
        for (is_real, has_floor, format) in [(false, true, 6), (true, false, 7), (true, true, 7)] {
            let column =
                Column { name: "r".into(), column_type: ColumnType::Double, nullable: true };
            let mut spec = json!(TableSpec::plain("t", vec![column]));
            spec["primary_key"] = json!({"name": "key", "columns": [0], "version_column": null});
            let mut manifest: Manifest = serde_json::from_value(json!({
                "cluster": 1, "snapshot": 1, "materialized_views": [], "plain_views": [],
                "tables": [{"id": 1, "spec": spec, "former_columns": [], "floor": 0, "offsets": {}, "parts": []}],
            }))
            .unwrap();
            let table = &mut manifest.tables[0];
            table.former_floor = has_floor.then_some(RetentionWatermark(0));
            Arc::make_mut(&mut table.spec.declared).columns.entry(0).or_default().is_real = is_real;
            let bytes = manifest.encode();
            assert_eq!(
                serde_json::from_slice::<Envelope<Manifest>>(&bytes).unwrap().format,
                format
            );
            assert_eq!(Manifest::decode(&bytes).unwrap().checksum(), manifest.checksum());
        }
    }

    #[test]
    fn batches_of_the_snapshot_of_a_change_get_its_columns_and_keep_the_earlier_names() {
        let column =
            |name: &str| Column { name: name.into(), column_type: ColumnType::Int, nullable: true };
        let part = |snapshot: u64| {
            let file = format!("p0-{snapshot}.1.1-1-{0:016x}-{0:016x}.parquet", 0);
            json!({"file": file, "bytes": 1})
        };
        let mut table: TableManifest = serde_json::from_value(json!({
            "id": 1, "spec": TableSpec::plain("t", vec![column("old"), column("kwh")]),
            "former_columns": [["a"], ["kwh"]], "columns_changed_at": [3, 7],
            "floor": RetentionWatermark::NONE, "offsets": {}, "parts": [part(2), part(6), part(7), part(8)],
        }))
        .unwrap();
        table.postpone_changes_beside_batches();
        let history = table.column_history();
        let names = table.parts.iter().map(|it| history[table.column_changes_before(it)].join(" "));
        assert_eq!(Vec::from_iter(names), ["a", "kwh", "kwh #restoring_1", "old kwh"]);
    }
}
