//! The manifest: the one file that says what a backup consists of. Without it, a backup is incomplete.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Floor, Result, Snapshot, Table, TableId, TableSpec};
use xxhash_rust::xxh3::xxh3_64;

use crate::Part;

const FORMAT: u32 = 1;

/// One snapshot of all that clients can see of a cluster, apart from its tokens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The id of the cluster that it was taken of.
    pub cluster: u32,
    /// The snapshot.
    pub snapshot: Snapshot,
    /// The tables.
    pub tables: Vec<TableManifest>,
    /// The materialized views.
    pub materialized_views: Vec<ViewManifest>,
    /// The plain views, oldest first.
    pub plain_views: Vec<ViewManifest>,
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
    /// How far its retention had come.
    pub floor: Floor,
    /// The snapshot of its last removal, loss or renamed column. While that stays the same, its parts
    /// change only by expiry.
    pub revised: Snapshot,
    /// How far each producer that copies from a log, such as Kafka, had read it.
    pub offsets: BTreeMap<String, u64>,
    /// Its files.
    pub parts: Vec<Part>,
}

/// One view of a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewManifest {
    /// Its name.
    pub name: String,
    /// Its query.
    pub select: String,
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

    /// A hash of all that it says.
    pub fn checksum(&self) -> String {
        format!("{:016x}", xxh3_64(&serde_json::to_vec(self).expect("a manifest is plain data")))
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let envelope = Envelope { format: FORMAT, checksum: self.checksum(), backup: self };
        serde_json::to_vec_pretty(&envelope).expect("a manifest is plain data")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        let damaged = |why: serde_json::Error| Error::corrupt(format!("it is damaged: {why}"));
        let Envelope::<serde::de::IgnoredAny> { format, .. } =
            serde_json::from_slice(bytes).map_err(damaged)?;
        if format != FORMAT {
            let message = format!("it has format {format}, and this version reads format {FORMAT}");
            return Err(Error::new(Code::Unsupported, message));
        }
        let envelope: Envelope<Self> = serde_json::from_slice(bytes).map_err(damaged)?;
        if envelope.checksum != envelope.backup.checksum() {
            return Err(Error::corrupt("it is damaged: its checksum does not match"));
        }
        Ok(envelope.backup)
    }
}

/// See [`TableManifest::former_columns`].
pub(crate) fn former_columns(table: &Table) -> Vec<Vec<String>> {
    let mut names = Vec::from_iter(table.spec.columns.iter().map(|column| column.name.clone()));
    let mut former = Vec::new();
    for alteration in table.history.alterations.iter().rev() {
        if alteration.former_width < names.len() || !alteration.former_names.is_empty() {
            names.truncate(alteration.former_width);
            alteration.former_names.iter().for_each(|(at, name)| names[*at] = name.clone());
            former.push(names.clone());
        }
    }
    former.reverse();
    former
}

/// The snapshot at which one of a table's columns was last renamed. Older files have the old name.
pub(crate) fn last_rename(table: &Table) -> Snapshot {
    let rename = table.history.alterations.iter().rfind(|it| !it.former_names.is_empty());
    rename.map_or(Snapshot::EMPTY, |alteration| alteration.snapshot)
}
