//! Tallyfold's HTTP interface, typed.
//!
//! Each method is one request to one node. Whether and where to try again is the caller's policy.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use reqwest::{RequestBuilder, Response};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::credentials::Credentials;
use crate::failure::{Failure, Refusal};
use crate::messages::{
    Answer, Format, Identity, Listed, ListedOffset, QueryRequest, Receipt, Saved, Status, Table,
};
use crate::metrics::Metrics;

/// Longer than the server's own default, so that its reason for giving up is heard.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(40);
const LISTING_RETRIES: u32 = 8;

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
    /// A header of each [post](Self::post), with the newest version of the protocol that the command knows. Those of
    /// version 11 send no number, and earlier ones no header.
    pub const RELEASE_HEADER: &str = "tallyfold-release";
    const NEWEST_VERSION: &str = "13";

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
        self.save(&batch_path(table, producer, seq, ""), format, body).await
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
        let path =
            batch_path(table, producer, offsets.end, &format!("?from_offset={}", offsets.start));
        self.save(&path, format, body).await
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
        let path =
            batch_path(table, producer, seq, &format!("?replaces={}/{replaced}", escaped(other)));
        self.save(&path, format, body).await
    }

    /// Retracts a batch, and gives the first snapshot that does without it.
    pub async fn retract(&self, table: &str, producer: &str, seq: u64) -> Result<u64, Failure> {
        #[derive(Deserialize)]
        struct Retracted {
            snapshot: u64,
        }
        let request =
            self.http.delete(format!("{}{}", self.url, batch_path(table, producer, seq, "")));
        parse(&self.send(request).await?).map(|reply: Retracted| reply.snapshot)
    }

    /// Saves an Arrow stream as what a backup has of the batch that some JSON describes.
    pub async fn restore(&self, described: &str, body: Bytes) -> Result<Receipt, Failure> {
        let path = format!("/v1/restore/batch?batch={}", escaped(described));
        Ok(self.save(&path, Format::Arrow, body).await?.receipt)
    }

    /// Saves what a backup has of some batches of a keyed table, and gives the JSON of the reply.
    pub async fn restore_in_order(&self, batches: Bytes) -> Result<Bytes, Failure> {
        self.send(self.http.post(format!("{}/v1/restore/batches", self.url)).body(batches)).await
    }

    /// Moves a producer's offset over a range that has no rows.
    pub async fn advance(
        &self,
        table: &str,
        producer: &str,
        offsets: Range<u64>,
    ) -> Result<(), Failure> {
        let path = table_path(table, &format!("offsets/{}", escaped(producer)));
        let request = serde_json::json!({"from": offsets.start, "to": offsets.end});
        self.post(&path, &request).await.map(drop)
    }

    /// Saves the rows of a range of offsets, and its rejects in the table that they come with, in one
    /// snapshot. Both are Arrow streams, but `rows` may be empty. Gives how many of those were too old.
    pub async fn append_with_rejects(
        &self,
        table: &str,
        producer: &str,
        Range { start, end }: Range<u64>,
        rows: &[u8],
        (rejects_table, rejects): (&str, &[u8]),
    ) -> Result<u64, Failure> {
        let resource = format!(
            "offsets/{}?from={start}&to={end}&rows_bytes={}&rejects_table={}",
            escaped(producer),
            rows.len(),
            escaped(rejects_table),
        );
        let request = self.putting(
            &table_path(table, &resource),
            Format::Arrow,
            [rows, rejects].concat().into(),
        );
        expired_rows_in(&self.send(request).await?)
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
        let path = table_path(table, &format!("offsets{}", filter.unwrap_or_default()));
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
        let reply = body_of(response).await?;
        Ok(Saved { receipt: parse(&reply)?, expired_rows: expired_rows_in(&reply)?, home })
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
        self.get(&batch_path(table, producer, seq, "")).await
    }

    /// The same, less only the rows that had been deleted by a snapshot. With a `part`, it is just those
    /// that lie in that partition.
    pub async fn fetch_at(
        &self,
        table: &str,
        batch: &Listed,
        part: Option<u64>,
        snapshot: u64,
    ) -> Result<Bytes, Failure> {
        // A URL would fold the producers `.` and `..` away, if they stood in its path.
        let part = part.map(|partition| format!("&part={partition}")).unwrap_or_default();
        let query = format!("?snapshot={snapshot}&producer={}{part}", escaped(&batch.producer));
        self.get(&batch_path(table, "-", batch.seq, &query)).await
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
        let mut retries = 0..LISTING_RETRIES;
        loop {
            match self.list(table, "?identities=true").await {
                // Retention has overtaken the snapshot that was the newest.
                Err(Failure::Refused(it)) if it.status == 410 && retries.next().is_some() => {}
                outcome => return outcome,
            }
        }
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
        let lines = self.get(&table_path(table, &format!("batches{query}"))).await?;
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
        let request = self.http.post(format!("{}{path}", self.url));
        self.send(request.header(Self::RELEASE_HEADER, Self::NEWEST_VERSION).json(body)).await
    }

    async fn send(&self, request: RequestBuilder) -> Result<Bytes, Failure> {
        send(request.timeout(self.timeout.unwrap_or(DEFAULT_TIMEOUT))).await
    }
}

fn expired_rows_in(reply: &[u8]) -> Result<u64, Failure> {
    #[derive(Deserialize)]
    struct Counted {
        #[serde(default)]
        expired_rows: u64,
    }
    parse(reply).map(|reply: Counted| reply.expired_rows)
}

/// The path of one of a table's resources, which may end with parameters.
pub fn table_path(table: &str, resource: &str) -> String {
    let separator = if resource.contains('?') { '&' } else { '?' };
    match table {
        // A URL would fold these away, if they stood in its path.
        "." | ".." => format!("/v1/tables/-/{resource}{separator}table={table}"),
        _ => format!("/v1/tables/{}/{resource}", escaped(table)),
    }
}

fn batch_path(table: &str, producer: &str, seq: u64, query: &str) -> String {
    table_path(table, &format!("batches/{}/{seq}{query}", escaped(producer)))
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
