//! Saving and retracting a batch, listing a snapshot's batches, and fetching one's rows again.

use axum::{
    Extension, Json,
    extract::{
        Path, Query, Request, State,
        rejection::{PathRejection, QueryRejection},
    },
    http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header},
    response::IntoResponse,
};
use futures::TryStreamExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tallyfold_ingest::{Format, Receipt};
use tallyfold_ledger::Clause;
use tallyfold_model::{BatchId, Code, Error, PartitionId, Right, Rights, Snapshot};
use tallyfold_node::Listed;

use super::{Failure, Reply, Shared, TIMEOUT, body, home, within};

/// Names the node to which the producer had best send its next batch.
const HOME: HeaderName = HeaderName::from_static("tallyfold-home");
/// In the charsets of ISO 2022, it gives the bytes that follow another meaning.
const ESCAPE: u8 = 0x1b;

#[derive(Deserialize)]
pub struct Name {
    table: String,
    producer: String,
    seq: u64,
}

/// An unknown parameter is refused: a misspelt condition would otherwise be no condition.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Conditions {
    from_offset: Option<u64>,
    /// `{producer}/{seq}`.
    replaces: Option<String>,
    table_version: Option<String>,
}

impl Conditions {
    fn clause(
        &self,
        rights: &Rights,
        Name { table, producer, .. }: &Name,
    ) -> Reply<Option<Clause>> {
        let Some(replaced) = &self.replaces else {
            if self.from_offset.is_some() {
                rights.require_on_offset(producer, table)?;
            }
            return Ok(self.from_offset.map(Clause::FromOffset));
        };
        rights.require_on(Right::Remove, table)?;
        let refuse = |why: &str| Failure::new(Code::BadRequest, format!("replaces: {why}"));
        if self.from_offset.is_some() {
            return Err(refuse("it cannot be combined with from_offset"));
        }
        let parts = replaced
            .rsplit_once('/')
            .and_then(|(producer, seq)| Some((producer, seq.parse().ok()?)));
        let (producer, seq) = parts.ok_or_else(|| refuse("a batch is named like producer/7"))?;
        Ok(Some(Clause::Replaces(BatchId { producer: producer.into(), seq })))
    }
}

pub async fn save(
    State(app): Shared,
    Extension(rights): Extension<Rights>,
    name: Result<Path<Name>, PathRejection>,
    conditions: Result<Query<Conditions>, QueryRejection>,
    request: Request,
) -> Reply {
    let understood = || -> Reply<_> {
        let name = name.map_err(|why| Failure::new(Code::BadRequest, why.body_text()))?;
        let conditions =
            conditions.map_err(|why| Failure::new(Code::BadRequest, why.body_text()))?;
        let clause = conditions.0.clause(&rights, &name)?;
        Ok((
            app.node.intake()?,
            name.0,
            conditions.0.table_version,
            clause,
            format(request.headers())?,
        ))
    };
    let (intake, Name { table, producer, seq }, version, clause, format) = match understood() {
        Ok(understood) => understood,
        Err(why) => return Err(body::decline(request, why).await),
    };
    let batch = BatchId { producer: producer.clone(), seq };
    let charset = foreign_charset(request.headers(), format);
    let upload = app.uploads.batch(request).await;
    // It may have been saved through a node with a higher limit.
    if upload.as_ref().is_err_and(|error| error.code == Code::TooLarge) {
        within(TIMEOUT, Error::NO_LEDGER, intake.require_unsaved(&table, &batch)).await?;
    }
    let upload = upload?;
    // Some clients name such a charset unasked, which is harmless as long as they send plain ASCII.
    if let Some(charset) = charset
        && (!upload.bytes.is_ascii() || upload.bytes.contains(&ESCAPE))
    {
        let error = Error::new(Code::BadRequest, format!("text must be UTF-8, not {charset:?}"));
        return Err(Failure::with_status(StatusCode::UNSUPPORTED_MEDIA_TYPE, error));
    }
    let saving = intake.save_in_version(
        &table,
        version.as_deref(),
        batch,
        clause.as_ref(),
        format,
        upload.bytes.clone(),
    );
    let receipt =
        within(TIMEOUT, "the batch may or may not be saved; send it again", Box::pin(saving))
            .await?;
    let home = intake.home_url(&table, &producer).await.and_then(|url| home::hint(&app.node, &url));
    let hint = home.and_then(|url| HeaderValue::from_str(&url).ok()).map(|url| [(HOME, url)]);
    Ok((hint, acknowledgement(receipt)).into_response())
}

pub(super) fn acknowledgement(receipt: Receipt) -> Json<Value> {
    let Receipt { snapshot, rows, duplicate, expired_rows } = receipt;
    let mut body = json!({"snapshot": snapshot, "rows": rows, "duplicate": duplicate});
    if expired_rows > 0 {
        body["expired_rows"] = expired_rows.into();
    }
    Json(body)
}

pub async fn retract(State(app): Shared, Path(name): Path<Name>) -> Reply {
    let batch = BatchId { producer: name.producer, seq: name.seq };
    let retracting = app.node.intake()?.retract(&name.table, &batch);
    let unknown = "the batch may or may not be retracted; ask again";
    let snapshot = within(TIMEOUT, unknown, retracting).await?;
    Ok(Json(json!({"snapshot": snapshot})).into_response())
}

fn format(headers: &HeaderMap) -> Reply<Format> {
    if headers.contains_key(header::CONTENT_RANGE) {
        return Err(Failure::new(Code::BadRequest, "a batch is sent whole, with no Content-Range"));
    }
    let format = match text(headers, header::CONTENT_ENCODING) {
        "" | "identity" => Format::of_content_type(text(headers, header::CONTENT_TYPE)),
        other => {
            Err(Error::new(Code::BadRequest, format!("a body cannot be encoded as {other:?}")))
        }
    };
    format.map_err(|error| Failure::with_status(StatusCode::UNSUPPORTED_MEDIA_TYPE, error))
}

/// The charset that a body of text is said to have, unless that is UTF-8 or a part of it.
fn foreign_charset(headers: &HeaderMap, format: Format) -> Option<String> {
    let content_type = text(headers, header::CONTENT_TYPE).to_ascii_lowercase();
    let charset = content_type.split(';').find_map(|it| it.trim().strip_prefix("charset="))?;
    let charset = charset.trim_matches('"');
    let is_text = matches!(format, Format::Csv | Format::Ndjson);
    (is_text && !["utf-8", "utf8", "us-ascii"].contains(&charset)).then(|| charset.into())
}

fn text(headers: &HeaderMap, name: HeaderName) -> &str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Range {
    snapshot: Option<Snapshot>,
    #[serde(default)]
    after: Snapshot,
    /// Whether to list removed batches too, and to give each batch's digest.
    #[serde(default)]
    identities: bool,
}

pub async fn list(
    State(app): Shared,
    Extension(rights): Extension<Rights>,
    Path(table): Path<String>,
    Query(range): Query<Range>,
) -> Reply {
    // A digest confirms a guess at a batch's rows, as only a replay does otherwise.
    if range.identities {
        rights.require_on(Right::Write, &table)?;
    }
    let _permit = app.replies.permit_to_list().await?;
    let listing = app.node.front()?.list(&table, range.after, range.snapshot);
    let (snapshot, pages) = within(TIMEOUT, Error::NO_LEDGER, listing).await?;
    let line = move |batch: &Listed| {
        let mut line = json!(batch);
        if range.identities {
            line["digest"] = hex::encode(batch.digest.0).into();
            line["sent_rows"] = batch.sent_rows.into();
            line["removed"] = batch.is_removed.into();
        }
        (range.identities || !batch.is_removed).then(|| format!("{line}\n"))
    };
    let lines = pages.map_ok(move |page| page.iter().filter_map(line).collect::<String>().into());
    let response = body::respond("application/x-ndjson", lines).await?;
    Ok(([("tallyfold-snapshot", snapshot.to_string())], response).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AsOf {
    snapshot: Option<Snapshot>,
    /// It takes the place of the one in the path.
    producer: Option<String>,
    /// Only the rows that lie in this partition.
    part: Option<PartitionId>,
}

pub async fn fetch(
    State(app): Shared,
    Path(name): Path<Name>,
    Query(as_of): Query<AsOf>,
    headers: HeaderMap,
) -> Reply {
    let batch = BatchId { producer: as_of.producer.unwrap_or(name.producer), seq: name.seq };
    let fetcher = &app.node.front()?.fetcher;
    let mut permit = app.fetches.permit();
    let fetching = fetcher.fetch_part(&name.table, &batch, as_of.part, as_of.snapshot, &mut permit);
    let rows = within(TIMEOUT, "the batch is out of reach", fetching).await?;
    let fetched = app.fetches.hold(rows, permit).await?;
    let host = app.node.host().clone();
    Ok(match text(&headers, header::ACCEPT).contains("text/csv") {
        true => body::respond("text/csv", fetched.csv(host)).await?,
        false => body::respond(body::ARROW, fetched.arrow(host)).await?,
    })
}
