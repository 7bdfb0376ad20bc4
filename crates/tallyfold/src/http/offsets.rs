//! The offsets of producers that copy from a log: listing them, and moving one without a batch or
//! with batches of two tables.

use std::ops::Bound;

use axum::{
    Extension, Json,
    extract::{Path, Query, Request, State},
    response::IntoResponse,
};
use serde::Deserialize;
use serde_json::{Value, json};
use tallyfold_ledger::Offset;
use tallyfold_model::{Code, Error, Rights};
use tallyfold_node::Append;
use tallyfold_query::QueryRequest;

use super::{Reply, Shared, TIMEOUT, body, within};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    producer: Option<String>,
}

pub async fn list(
    State(app): Shared,
    Path(table): Path<String>,
    Query(filter): Query<Filter>,
) -> Reply {
    let offsets = within(TIMEOUT, Error::NO_LEDGER, app.node.front()?.offsets(&table)).await?;
    let describe = |(producer, offset): (&String, &Offset)| json!({"producer": producer, "offset": offset.next, "snapshot": offset.snapshot});
    if let Some(producer) = &filter.producer {
        let listed = Value::from_iter(offsets.get_key_value(producer).map(describe));
        return Ok(Json(json!({"offsets": listed})).into_response());
    }
    let _permit = app.replies.permit_to_list().await?;
    let mut after = Bound::<String>::Unbounded;
    let listed = std::iter::from_fn(move || {
        let next = offsets.range((after.clone(), Bound::Unbounded)).next()?;
        after = Bound::Excluded(next.0.clone());
        Some(describe(next))
    });
    Ok(body::respond_with_list(app.node.host(), "offsets", listed).await?)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Move {
    from: u64,
    to: u64,
}

pub async fn advance(
    State(app): Shared,
    Extension(rights): Extension<Rights>,
    Path((table, producer)): Path<(String, String)>,
    request: Request,
) -> Reply<Json<Value>> {
    let Move { from, to } = app.uploads.json(request).await?;
    rights.require_on_offset(&producer, &table)?;
    let advancing = app.node.front()?.advance(&table, producer, from..to);
    let otherwise = "the offset may or may not have moved; ask again";
    let snapshot = within(TIMEOUT, otherwise, advancing).await?;
    Ok(Json(json!({"snapshot": snapshot})))
}

/// The body has an Arrow stream of `rows_bytes` for the table, and then one for `rejects_table`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WithRejects {
    from: u64,
    to: u64,
    rows_bytes: usize,
    rejects_table: String,
    table_version: Option<String>,
}

pub async fn append_with_rejects(
    State(app): Shared,
    Extension(rights): Extension<Rights>,
    Path((table, producer)): Path<(String, String)>,
    Query(asked): Query<WithRejects>,
    request: Request,
) -> Reply<Json<Value>> {
    let WithRejects { from, to, rows_bytes, rejects_table, table_version } = asked;
    let upload = app.uploads.batch(request).await?;
    rights.require_on_offset(&producer, &table)?;
    if rows_bytes > upload.bytes.len() {
        return Err(Error::new(Code::BadRequest, "rows_bytes is more than the body has").into());
    }
    let rows = (rows_bytes > 0).then(|| (table.clone(), upload.bytes.slice(..rows_bytes)));
    let rejects = (rejects_table, upload.bytes.slice(rows_bytes..));
    let bodies = rows.into_iter().chain([rejects]).collect();
    let append = Append { table, table_version, producer, offsets: from..to, bodies };
    let request = QueryRequest { rights, timeout: TIMEOUT, ..QueryRequest::new("") };
    let appending = app.node.front()?.append(append, &request);
    let (snapshot, expired_rows) =
        within(TIMEOUT, "the rows may or may not be saved; ask again", appending).await?;
    Ok(Json(json!({"snapshot": snapshot, "expired_rows": expired_rows})))
}
