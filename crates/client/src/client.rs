//! Tallyfold's HTTP interface, typed.
//!
//! Each method is one request to one node. Whether and where to try again is the caller's policy.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::http::request::Builder;
use hyper::{Method, Response};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::credentials::Credentials;
use crate::failure::{Failure, Refusal};
use crate::messages::{
    Answer, Format, Identity, Listed, ListedOffset, QueryRequest, Receipt, Saved, Status, Table,
};
use crate::metrics::Metrics;
use crate::transport::{Limit, Transport};

/// How long a request may be silent. It is longer than a node's own limit, so that its reason for giving up is heard.
const PATIENCE: Duration = Duration::from_secs(40);
const LISTING_RETRIES: u32 = 8;

/// Added to a query's own timeout, for the same reason.
const GRACE: Duration = Duration::from_secs(1);

/// The way to one node. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    transport: Arc<Transport>,
    url: String,
    limit: Option<Limit>,
    is_watched: bool,
    table_version: Option<String>,
}

impl Client {
    /// A header of each [post](Self::post), with the newest version of the protocol that the command knows. Those of
    /// version 11 send no number, and earlier ones no header.
    pub const RELEASE_HEADER: &str = "tallyfold-release";
    const NEWEST_VERSION: &str = "13";
    /// How long a node may be silent while it makes a list of batches, for which it may have to fetch every manifest.
    pub const LISTING_PATIENCE: Duration = Duration::from_secs(610);

    /// A client of the open node at `address`: a URL, or `host:port`. See also [`Credentials`].
    pub fn new(address: &str) -> Self {
        Credentials::default().client(address)
    }

    pub(crate) fn over(transport: Transport, url: String) -> Self {
        Self {
            transport: transport.into(),
            url,
            limit: None,
            is_watched: false,
            table_version: None,
        }
    }

    /// The same client, giving up on each request after `timeout`, even if it is still moving.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { limit: Some(Limit::Total(timeout)), ..self.clone() }
    }

    /// The same client, for requests on which a node may work for so long without a word.
    pub fn with_patience(&self, silence: Duration) -> Self {
        Self { limit: Some(Limit::Silence(silence)), ..self.clone() }
    }

    /// The same client, which asks a silent node for its health, and so leaves a frozen one within seconds.
    pub fn watched(&self) -> Self {
        Self { is_watched: true, ..self.clone() }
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
        let request = Request::new(Method::DELETE, &batch_path(table, producer, seq, ""));
        parse(&self.send(request).await?).map(|reply: Retracted| reply.snapshot)
    }

    /// Saves an Arrow stream as what a backup has of the batch that some JSON describes.
    pub async fn restore(&self, described: &str, body: Bytes) -> Result<Receipt, Failure> {
        let path = format!("/v1/restore/batch?batch={}", escaped(described));
        Ok(self.save(&path, Format::Arrow, body).await?.receipt)
    }

    /// Saves what a backup has of some batches of a keyed table, and gives the JSON of the reply.
    pub async fn restore_in_order(&self, batches: Bytes) -> Result<Bytes, Failure> {
        self.send(Request { body: batches, ..Request::new(Method::POST, "/v1/restore/batches") })
            .await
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

    fn putting(&self, path: &str, format: Format, body: Bytes) -> Request {
        let joint = if path.contains('?') { '&' } else { '?' };
        let version = self.table_version.as_ref().map(|it| format!("{joint}table_version={it}"));
        let path = format!("{path}{}", version.unwrap_or_default());
        Request::new(Method::PUT, &path).carrying(format.content_type(), body)
    }

    async fn save(&self, path: &str, format: Format, body: Bytes) -> Result<Saved, Failure> {
        let response = self.exchange(self.putting(path, format, body)).await?;
        let home = response.headers().get("tallyfold-home").and_then(|url| url.to_str().ok());
        let home = home.map(String::from);
        let reply = body_of(response)?;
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
        let patience = query.timeout_ms.map_or(PATIENCE, |ms| Duration::from_millis(ms) + GRACE);
        self.send(Request { patience, ..Request::json("/v1/query", query)? }).await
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
        let request = Request::new(Method::GET, &table_path(table, &format!("batches{query}")));
        let lines = self.send(Request { patience: Self::LISTING_PATIENCE, ..request }).await?;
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
        self.send(Request::new(Method::GET, path)).await
    }

    /// Posts JSON to any other resource.
    pub async fn post(&self, path: &str, body: &impl Serialize) -> Result<Bytes, Failure> {
        let request = Request::json(path, body)?;
        let head = request.head.header(Self::RELEASE_HEADER, Self::NEWEST_VERSION);
        self.send(Request { head, ..request }).await
    }

    async fn send(&self, request: Request) -> Result<Bytes, Failure> {
        body_of(self.exchange(request).await?)
    }

    async fn exchange(&self, request: Request) -> Result<Response<Bytes>, Failure> {
        let Request { path, head, body, patience } = request;
        let limit = self.limit.unwrap_or(Limit::Silence(patience));
        self.transport.exchange((&self.url, &path), (head, body), limit, self.is_watched).await
    }
}

struct Request {
    path: String,
    head: Builder,
    body: Bytes,
    /// It holds unless the client has a limit of its own.
    patience: Duration,
}

impl Request {
    fn new(method: Method, path: &str) -> Self {
        let head = Builder::new().method(method);
        Self { path: path.into(), head, body: Bytes::new(), patience: PATIENCE }
    }

    fn carrying(self, content_type: &str, body: Bytes) -> Self {
        Self { head: self.head.header("content-type", content_type), body, ..self }
    }

    fn json(path: &str, body: &impl Serialize) -> Result<Self, Failure> {
        let body = serde_json::to_vec(body).map_err(std::io::Error::from)?;
        Ok(Self::new(Method::POST, path).carrying("application/json", body.into()))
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

fn body_of(response: Response<Bytes>) -> Result<Bytes, Failure> {
    #[derive(Deserialize)]
    struct Envelope {
        error: Refusal,
    }

    let status = response.status();
    if let Some(place) = response.headers().get("location").filter(|_| status.is_redirection()) {
        return Err(Failure::Malformed(format!("{status} to {place:?}, which cannot be followed")));
    }
    let body = response.into_body();
    if status.is_success() {
        return Ok(body);
    }
    // A node's errors all have an envelope, so any other is a proxy's.
    Err(match parse(&body) {
        Ok(Envelope { error }) => Failure::Refused(Refusal { status: status.as_u16(), ..error }),
        Err(_) if matches!(status.as_u16(), 408 | 429 | 500..) => {
            Failure::Unanswered(status.to_string())
        }
        Err(_) => Failure::Malformed(format!("{status} with {:?}", opening(&body))),
    })
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(body)
        .map_err(|error| Failure::Malformed(format!("{error} in {:?}", opening(body))))
}

fn opening(body: &[u8]) -> String {
    String::from_utf8_lossy(&body[..body.len().min(200)]).into()
}
