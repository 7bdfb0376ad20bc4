//! The bodies of requests and replies, as `docs/http.md` defines them.

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use arrow_ipc::CompressionType;
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// How a batch's rows are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// With a header row.
    Csv,
    /// One JSON object a line.
    Ndjson,
    /// An Arrow IPC stream.
    Arrow,
    /// A Parquet file.
    Parquet,
}

impl Format {
    /// Its media type.
    pub fn content_type(self) -> &'static str {
        match self {
            Self::Csv => "text/csv",
            Self::Ndjson => "application/x-ndjson",
            Self::Arrow => "application/vnd.apache.arrow.stream",
            Self::Parquet => "application/vnd.apache.parquet",
        }
    }
}

/// Rows as a body of [`Format::Arrow`].
pub fn arrow_stream(rows: &RecordBatch) -> Result<Bytes, ArrowError> {
    let body = Vec::with_capacity(rows.get_array_memory_size() + 2_048);
    write_stream(rows, body, IpcWriteOptions::default())
}

/// The same for a sender of many rows, whose link would otherwise be slower than the cluster.
pub fn compressed_arrow_stream(rows: &RecordBatch) -> Result<Bytes, ArrowError> {
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::ZSTD))?;
    write_stream(rows, Vec::new(), options.try_with_compression_level(Some(1))?)
}

fn write_stream(
    rows: &RecordBatch,
    body: Vec<u8>,
    options: IpcWriteOptions,
) -> Result<Bytes, ArrowError> {
    let mut writer = StreamWriter::try_new_with_options(body, &rows.schema(), options)?;
    writer.write(rows)?;
    Ok(writer.into_inner()?.into())
}

/// The acknowledgement of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The first snapshot that holds it.
    pub snapshot: u64,
    /// How many rows it has.
    pub rows: u64,
    /// Whether it had been saved before.
    pub duplicate: bool,
}

/// All of the reply to a saved batch.
#[derive(Clone, Debug)]
pub struct Saved {
    /// Its body.
    pub receipt: Receipt,
    /// How many of its rows had passed the table's retention, and so never count.
    pub expired_rows: u64,
    /// The URL in its header `Tallyfold-Home`.
    pub home: Option<String>,
}

/// A query with its options. `None` leaves the choice to the gateway.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueryRequest {
    /// One statement.
    pub sql: String,
    /// From the client's last answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<String>,
    /// An earlier snapshot to look back to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub as_of: Option<u64>,
    /// In its place, an RFC 3339 time.
    #[serde(rename(serialize = "as_of"), skip_serializing_if = "Option::is_none")]
    pub as_of_time: Option<String>,
    /// What to do about a partition that is out of reach.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub on_unreachable: Option<OnUnreachable>,
    /// How long the gateway may take.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    /// `false` forbids using what earlier queries left in any cache.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cache: Option<bool>,
}

impl QueryRequest {
    /// A query with no options set.
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), ..Self::default() }
    }

    /// The same query as of a snapshot or a time that a user has typed, if any.
    pub fn looking_back(self, to: Option<&str>) -> Self {
        let as_of = to.and_then(|text| text.parse().ok());
        Self { as_of, as_of_time: to.filter(|_| as_of.is_none()).map(str::to_owned), ..self }
    }
}

/// What a query does about a partition that is out of reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OnUnreachable {
    /// Until the timeout.
    Wait,
    /// At once.
    Refuse,
    /// Answer without it, and say so.
    Partial,
}

/// The answer to a query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// What each value of a row is.
    pub columns: Vec<Column>,
    /// Integers keep all their digits; decimals and timestamps are strings, of which only instants end in `Z`.
    pub rows: Vec<Vec<Value>>,
    /// The snapshot that it covers.
    pub snapshot: u64,
    /// The snapshot at which a `DELETE` has counted its rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counted_through: Option<u64>,
    /// Whether it covers all of that snapshot.
    pub complete: bool,
    /// What it does not cover.
    pub missing: Vec<Missing>,
    /// The batches of its tables that an operator has given up.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub given_up: Vec<Value>,
    /// What must be known of its rows as a whole, such as `picked_by_estimate`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub caveats: Vec<String>,
    /// To send with the client's next query.
    pub session: String,
    /// What it cost, by the gateway's own account.
    pub stats: Stats,
}

/// One column of an answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Its SQL type.
    #[serde(rename = "type")]
    pub sql_type: String,
    /// Whether its values are exact.
    pub exact: bool,
    /// How far off an estimate may be.
    pub bound: Option<Bound>,
}

/// The promise that comes with an estimate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bound {
    /// What `epsilon` measures: `relative`, `rank`, and so on.
    pub kind: String,
    /// The largest error.
    pub epsilon: Option<f64>,
    /// How often it holds.
    pub confidence: Option<f64>,
}

/// A gap in a partial answer: one partition's batches first held by snapshots above `after`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Missing {
    /// The partition.
    pub partition: u64,
    /// The last snapshot through which it is covered.
    pub after: u64,
    /// The rest of what is said about the gap: its batches, rows, keys and times.
    #[serde(flatten)]
    pub details: serde_json::Map<String, Value>,
}

/// What an answer cost.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    /// Payload between nodes.
    pub bytes_moved: u64,
    /// What the rows that it covers would take, unencoded.
    #[serde(default)]
    pub row_bytes: u64,
    /// Time at the gateway.
    pub elapsed_ms: f64,
}

/// A table.
#[derive(Clone, Debug, Deserialize)]
pub struct Table {
    /// Its name.
    pub name: String,
    /// It changes when the name passes to another table, or a column is renamed.
    #[serde(default)]
    pub version: String,
    /// It changes with a column's default. A cluster that has not been finalized gives none.
    pub defaults_version: Option<String>,
    /// Where its retention ends, in microseconds since 1970.
    pub retention_limit: Option<i64>,
    /// How it has been altered. Only the tools of the same release can read this.
    pub alterations: Option<serde_json::Value>,
    /// Its columns, in order.
    pub columns: Vec<TableColumn>,
    /// The name of its column of times.
    pub time_column: Option<String>,
    /// The name of the column whose equal values are kept together.
    pub cluster_by: Option<String>,
    /// The names of the columns of its primary key, if it has one.
    pub primary_key: Option<Vec<String>>,
    /// The name of the column whose greatest value wins among the rows of one key.
    pub version_column: Option<String>,
    /// How it is stored, if it has defaults, checks or dropped columns. Only the tools of the same release can read this.
    pub declaration: Option<serde_json::Value>,
    /// Its materialized views.
    pub views: Vec<View>,
    /// Present if it is from before the upgrade, and has had a row with a time.
    pub old_times: Option<OldTimes>,
}

/// How far the rows and the retention of a table have come, in microseconds since 1970.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct OldTimes {
    /// Every batch that has expired was wholly below this.
    #[serde(rename = "floor")]
    pub watermark: i64,
    /// A batch that is wholly below this is refused.
    pub limit: i64,
    /// The newest time in any batch that it has had.
    pub newest: i64,
}

/// One column of a table.
#[derive(Clone, Debug, Deserialize)]
pub struct TableColumn {
    /// Its name.
    pub name: String,
    /// Its SQL type.
    #[serde(rename = "type")]
    pub sql_type: String,
    /// Whether it may hold NULL.
    pub nullable: bool,
}

/// A materialized view.
#[derive(Clone, Debug, Deserialize)]
pub struct View {
    /// Its name.
    pub name: String,
    /// The query that it stands for.
    pub select: String,
    /// Whether it has a retention of its own.
    #[serde(default)]
    pub outlives_rows: bool,
    /// Whether it then holds anything of rows that have expired.
    pub has_history: Option<bool>,
}

/// One batch of a snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Who sent it.
    pub producer: String,
    /// Its number among that producer's.
    pub seq: u64,
    /// How many rows it has.
    pub rows: u64,
    /// The first snapshot that holds it.
    pub snapshot: u64,
    /// Where it lives, or most of it.
    pub partition: u64,
    /// In a keyed table, each partition that has some of its rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<ListedPart>,
}

/// The rows that one partition has of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedPart {
    /// The partition.
    pub partition: u64,
    /// How many they are.
    pub rows: u64,
}

/// A batch whose identity is taken.
#[derive(Clone, Debug, Deserialize)]
pub struct Identity {
    /// What any listing says of it.
    #[serde(flatten)]
    pub listed: Listed,
    /// How many rows it was sent with. See [`Self::rows`].
    sent_rows: Option<u64>,
    /// The hash of those rows, in hexadecimal.
    pub digest: String,
    /// Whether it has been retracted, replaced or truncated.
    pub removed: bool,
}

impl Identity {
    /// How many rows its digest is of. A keyed table lists only those that it has kept.
    pub fn rows(&self) -> u64 {
        self.sent_rows.unwrap_or(self.listed.rows)
    }
}

/// How far a producer has come in the log that it copies from.
#[derive(Clone, Debug, Deserialize)]
pub struct ListedOffset {
    /// Its name.
    pub producer: String,
    /// The first position that it has not dealt with.
    pub offset: u64,
}

/// The cluster as a gateway sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The node that leads the ledger, if one does.
    pub ledger_leader: Option<String>,
    /// Every partition.
    pub partitions: Vec<Partition>,
    /// Why it is not healthy.
    #[serde(default)]
    pub problems: Vec<String>,
    /// By table, the producers that have lately sent rows from over a day ahead.
    #[serde(default)]
    pub clocks_ahead: std::collections::BTreeMap<String, Vec<String>>,
    /// How far an upgrade has come.
    #[serde(default)]
    pub version: VersionStatus,
}

/// The versions of the protocol between the nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VersionStatus {
    /// The one in use.
    pub active: Option<u16>,
    /// The members, by the newest version that each understands.
    pub nodes: std::collections::BTreeMap<u16, Vec<String>>,
}

impl std::fmt::Display for VersionStatus {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Some(active) = self.active else { return f.write_str("version unknown") };
        write!(f, "version {active}")?;
        let all: usize = self.nodes.values().map(Vec::len).sum();
        for (newest, nodes) in self.nodes.iter().filter(|(newest, _)| **newest > active) {
            write!(f, "; {} of {all} nodes are ready to finalize version {newest}", nodes.len())?;
        }
        Ok(())
    }
}

/// One partition, over all tables.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Partition {
    /// Its number.
    pub id: u64,
    /// The nodes that hold it.
    pub replicas: Vec<String>,
    /// How many rows it has.
    pub rows: u64,
    /// Whether some batch of it has too few copies.
    pub under_replicated: bool,
}
