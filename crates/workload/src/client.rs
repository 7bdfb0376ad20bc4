//! Tallyfold's HTTP interface, typed.
//!
//! Each method is one request to one node. Whether and where to try again is the caller's policy.

use std::ops::Range;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use reqwest::{RequestBuilder, Response};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::credentials::Credentials;
use crate::metrics::Metrics;

/// Longer than the server's own default, so that its reason for giving up is heard.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(40);

/// Added to a query's own timeout, for the same reason.
const GRACE: Duration = Duration::from_secs(1);

/// The way to one node. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    url: String,
    timeout: Option<Duration>,
    table_version: Option<String>,
}

impl Client {
    /// A client of the open node at `address`: a URL, or `host:port`. See also [`Credentials`].
    pub fn new(address: &str) -> Self {
        Credentials::default().client(address)
    }

    pub(crate) fn over(http: reqwest::Client, url: String) -> Self {
        Self { http, url, timeout: None, table_version: None }
    }

    /// The same client, giving up on each request after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self.clone() }
    }

    /// The same client, whose batches are saved only in a table of this [version](Table::version).
    pub fn for_version(&self, version: &str) -> Self {
        Self { table_version: Some(version.into()), ..self.clone() }
    }

    /// Where requests go.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Saves a batch.
    pub async fn put(
        &self,
        table: &str,
        producer: &str,
        seq: u64,
        format: Format,
        body: Bytes,
    ) -> Result<Receipt, Failure> {
        Ok(self.put_for_hint(table, producer, seq, format, body).await?.receipt)
    }

    /// Saves a batch, and also says where its producer should send the next.
    pub async fn put_for_hint(
        &self,
        table: &str,
        producer: &str,
        seq: u64,
        format: Format,
        body: Bytes,
    ) -> Result<Saved, Failure> {
        self.save(&batch_path(table, producer, seq), format, body).await
    }

    /// Saves the rows of a range of offsets, if the producer's offset is at the start of that range.
    pub async fn append(
        &self,
        table: &str,
        producer: &str,
        offsets: Range<u64>,
        format: Format,
        body: Bytes,
    ) -> Result<Saved, Failure> {
        let path = batch_path(table, producer, offsets.end);
        self.save(&format!("{path}?from_offset={}", offsets.start), format, body).await
    }

    /// Saves a batch in the place of another of the same producer.
    pub async fn replace(
        &self,
        table: &str,
        producer: &str,
        (seq, replaced): (u64, u64),
        format: Format,
        body: Bytes,
    ) -> Result<Saved, Failure> {
        self.replace_other(table, (producer, seq), (producer, replaced), format, body).await
    }

    /// Saves a batch in the place of any other. Each is named by its producer and seq.
    pub async fn replace_other(
        &self,
        table: &str,
        (producer, seq): (&str, u64),
        (other, replaced): (&str, u64),
        format: Format,
        body: Bytes,
    ) -> Result<Saved, Failure> {
        let path = batch_path(table, producer, seq);
        self.save(&format!("{path}?replaces={}/{replaced}", escaped(other)), format, body).await
    }

    /// Retracts a batch, and gives the first snapshot that does without it.
    pub async fn retract(&self, table: &str, producer: &str, seq: u64) -> Result<u64, Failure> {
        #[derive(Deserialize)]
        struct Retracted {
            snapshot: u64,
        }
        let request = self.http.delete(format!("{}{}", self.url, batch_path(table, producer, seq)));
        parse(&self.send(request).await?).map(|reply: Retracted| reply.snapshot)
    }

    /// Saves an Arrow stream as what a backup has of the batch that some JSON describes.
    pub async fn restore(&self, described: &str, body: Bytes) -> Result<Receipt, Failure> {
        let path = format!("/v1/restore/batch?batch={}", escaped(described));
        Ok(self.save(&path, Format::Arrow, body).await?.receipt)
    }

    /// Moves a producer's offset over a range that has no rows.
    pub async fn advance(
        &self,
        table: &str,
        producer: &str,
        offsets: Range<u64>,
    ) -> Result<(), Failure> {
        let path = format!("/v1/tables/{}/offsets/{}", escaped(table), escaped(producer));
        let request = serde_json::json!({"from": offsets.start, "to": offsets.end});
        self.post(&path, &request).await.map(drop)
    }

    /// Saves the rows of a range of offsets, and its rejects in the table that they come with, in one
    /// snapshot. Both are Arrow streams, but `rows` may be empty.
    pub async fn append_with_rejects(
        &self,
        table: &str,
        producer: &str,
        Range { start, end }: Range<u64>,
        rows: &[u8],
        (rejects_table, rejects): (&str, &[u8]),
    ) -> Result<(), Failure> {
        let path = format!(
            "/v1/tables/{}/offsets/{}?from={start}&to={end}&rows_bytes={}&rejects_table={}",
            escaped(table),
            escaped(producer),
            rows.len(),
            escaped(rejects_table),
        );
        self.send(self.putting(&path, Format::Arrow, [rows, rejects].concat().into()))
            .await
            .map(drop)
    }

    /// The offsets of a table's producers, or of one of them.
    pub async fn offsets(
        &self,
        table: &str,
        producer: Option<&str>,
    ) -> Result<Vec<ListedOffset>, Failure> {
        #[derive(Deserialize)]
        struct Listing {
            offsets: Vec<ListedOffset>,
        }
        let filter = producer.map(|name| format!("?producer={}", escaped(name)));
        let path = format!("/v1/tables/{}/offsets{}", escaped(table), filter.unwrap_or_default());
        parse(&self.get(&path).await?).map(|listing: Listing| listing.offsets)
    }

    fn putting(&self, path: &str, format: Format, body: Bytes) -> RequestBuilder {
        let joint = if path.contains('?') { '&' } else { '?' };
        let version = self.table_version.as_ref().map(|it| format!("{joint}table_version={it}"));
        let url = format!("{}{path}{}", self.url, version.unwrap_or_default());
        self.http.put(url).header("content-type", format.content_type()).body(body)
    }

    async fn save(&self, path: &str, format: Format, body: Bytes) -> Result<Saved, Failure> {
        let request = self.putting(path, format, body);
        let response = request.timeout(self.timeout.unwrap_or(DEFAULT_TIMEOUT)).send().await?;
        let home = response.headers().get("tallyfold-home").and_then(|url| url.to_str().ok());
        let home = home.map(String::from);
        Ok(Saved { receipt: parse(&body_of(response).await?)?, home })
    }

    /// A client of another node of the same cluster, unless its token would travel without TLS.
    pub fn sibling(&self, url: &str) -> Option<Self> {
        let is_secure = |url: &str| url.starts_with("https://");
        (is_secure(url) == is_secure(&self.url)).then(|| Self { url: url.into(), ..self.clone() })
    }

    /// Asks a query, or runs DDL.
    pub async fn ask(&self, query: &QueryRequest) -> Result<Answer, Failure> {
        parse(&self.ask_unparsed(query).await?)
    }

    /// Asks, and leaves the JSON of the [`Answer`] to be parsed when no clock is running.
    pub async fn ask_unparsed(&self, query: &QueryRequest) -> Result<Bytes, Failure> {
        let request = self.http.post(format!("{}/v1/query", self.url)).json(query);
        let allowed = query.timeout_ms.map(|ms| Duration::from_millis(ms) + GRACE);
        send(request.timeout(self.timeout.or(allowed).unwrap_or(DEFAULT_TIMEOUT))).await
    }

    /// A saved batch's rows, as an Arrow stream.
    pub async fn fetch(&self, table: &str, producer: &str, seq: u64) -> Result<Bytes, Failure> {
        self.get(&batch_path(table, producer, seq)).await
    }

    /// The same, less only the rows that had been deleted by a snapshot.
    pub async fn fetch_at(
        &self,
        table: &str,
        batch: &Listed,
        snapshot: u64,
    ) -> Result<Bytes, Failure> {
        // A URL would fold the producers `.` and `..` away, if they stood in its path.
        let path = batch_path(table, "-", batch.seq);
        self.get(&format!("{path}?snapshot={snapshot}&producer={}", escaped(&batch.producer))).await
    }

    /// The tables, with their columns and views.
    pub async fn tables(&self) -> Result<Vec<Table>, Failure> {
        #[derive(Deserialize)]
        struct Catalog {
            tables: Vec<Table>,
        }
        parse(&self.get("/v1/tables?versions=true").await?).map(|catalog: Catalog| catalog.tables)
    }

    /// The batches of the newest snapshot.
    pub async fn all_batches(&self, table: &str) -> Result<Vec<Listed>, Failure> {
        self.list(table, "").await
    }

    /// The batches whose identities are taken, also if they have been removed.
    pub async fn identities(&self, table: &str) -> Result<Vec<Identity>, Failure> {
        self.list(table, "?identities=true").await
    }

    /// The batches first held by the snapshots in `(after, snapshot]`.
    pub async fn batches(
        &self,
        table: &str,
        after: u64,
        snapshot: u64,
    ) -> Result<Vec<Listed>, Failure> {
        self.list(table, &format!("?snapshot={snapshot}&after={after}")).await
    }

    async fn list<T: DeserializeOwned>(&self, table: &str, query: &str) -> Result<Vec<T>, Failure> {
        let lines = self.get(&format!("/v1/tables/{}/batches{query}", escaped(table))).await?;
        lines.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()).map(parse).collect()
    }

    /// The cluster as this gateway sees it.
    pub async fn status(&self) -> Result<Status, Failure> {
        parse(&self.get("/v1/cluster").await?)
    }

    /// Sets the time that retention goes by.
    pub async fn set_time(&self, time: chrono::DateTime<chrono::Utc>) -> Result<(), Failure> {
        let body = serde_json::json!({"time": time.to_rfc3339()});
        self.post("/v1/cluster/set-time", &body).await.map(drop)
    }

    /// This node's counters.
    pub async fn metrics(&self) -> Result<Metrics, Failure> {
        Ok(Metrics::parse(&String::from_utf8_lossy(&self.get("/metrics").await?)))
    }

    /// The body of any other resource, such as `/healthz`.
    pub async fn get(&self, path: &str) -> Result<Bytes, Failure> {
        self.send(self.http.get(format!("{}{path}", self.url))).await
    }

    /// Posts JSON to any other resource.
    pub async fn post(&self, path: &str, body: &impl Serialize) -> Result<Bytes, Failure> {
        self.send(self.http.post(format!("{}{path}", self.url)).json(body)).await
    }

    async fn send(&self, request: RequestBuilder) -> Result<Bytes, Failure> {
        send(request.timeout(self.timeout.unwrap_or(DEFAULT_TIMEOUT))).await
    }
}

fn batch_path(table: &str, producer: &str, seq: u64) -> String {
    format!("/v1/tables/{}/batches/{}/{seq}", escaped(table), escaped(producer))
}

/// A name as one step of a path.
pub fn escaped(name: &str) -> String {
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() || b"-._~".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    name.bytes().map(escape).collect()
}

async fn send(request: RequestBuilder) -> Result<Bytes, Failure> {
    body_of(request.send().await?).await
}

async fn body_of(response: Response) -> Result<Bytes, Failure> {
    #[derive(Deserialize)]
    struct Envelope {
        error: Refusal,
    }

    let status = response.status();
    let body = response.bytes().await?;
    if status.is_success() {
        return Ok(body);
    }
    let Envelope { error } = parse(&body)?;
    Err(Failure::Refused(Refusal { status: status.as_u16(), ..error }))
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(body).map_err(|error| {
        let opening = String::from_utf8_lossy(&body[..body.len().min(200)]);
        Failure::Malformed(format!("{error} in {opening:?}"))
    })
}

/// Why a request has no result.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The node said no.
    #[error("{} {}: {}", .0.status, .0.code, .0.message)]
    Refused(Refusal),
    /// No whole reply came. What was asked may or may not have happened.
    #[error("no reply: {0}")]
    Unanswered(String),
    /// The reply is not what the interface promises.
    #[error("a malformed reply: {0}")]
    Malformed(String),
}

impl Failure {
    /// Whether the same request may succeed later, or at another gateway.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Refused(refusal) => refusal.retryable || refusal.status >= 500,
            Self::Unanswered(_) => true,
            Self::Malformed(_) => false,
        }
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        Self::Unanswered(format!("{:#}", anyhow::Error::new(error)))
    }
}

/// An error, in the node's own words.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    /// The HTTP status.
    #[serde(default)]
    pub status: u16,
    /// Such as `would_go_backwards`.
    pub code: String,
    /// For people.
    pub message: String,
    /// Whether to try again.
    pub retryable: bool,
}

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
    let mut writer = StreamWriter::try_new(body, &rows.schema())?;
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
    /// Integers keep all their digits; decimals and timestamps are strings.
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
    /// Its columns, in order.
    pub columns: Vec<TableColumn>,
    /// The name of its column of times.
    pub time_column: Option<String>,
    /// The name of the column whose equal values are kept together.
    pub cluster_by: Option<String>,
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
}

/// One batch of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Who sent it.
    pub producer: String,
    /// Its number among that producer's.
    pub seq: u64,
    /// How many rows it has.
    pub rows: u64,
    /// The first snapshot that holds it.
    pub snapshot: u64,
    /// Where it lives.
    pub partition: u64,
}

/// A batch whose identity is taken.
#[derive(Clone, Debug, Deserialize)]
pub struct Identity {
    /// What any listing says of it.
    #[serde(flatten)]
    pub listed: Listed,
    /// The hash of its rows, in hexadecimal.
    pub digest: String,
    /// Whether it has been retracted, replaced or truncated.
    pub removed: bool,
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
