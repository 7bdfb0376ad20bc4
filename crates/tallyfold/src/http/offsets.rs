//! The offsets of producers that copy from a log: listing them, and moving one without a batch.

use axum::{
    Json,
    extract::{Path, Query, Request, State},
};
use serde::Deserialize;
use serde_json::{Value, json};
use tallyfold_ledger::Offset;
use tallyfold_model::Error;

use super::{Reply, Shared, TIMEOUT, within};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    producer: Option<String>,
}

pub async fn list(
    State(app): Shared,
    Path(table): Path<String>,
    Query(filter): Query<Filter>,
) -> Reply<Json<Value>> {
    let offsets = within(TIMEOUT, Error::NO_LEDGER, app.node.front()?.offsets(&table)).await?;
    let describe = |(producer, offset): (&String, &Offset)| json!({"producer": producer, "offset": offset.next, "snapshot": offset.snapshot});
    let listed: Value = match &filter.producer {
        Some(producer) => offsets.get_key_value(producer).into_iter().map(describe).collect(),
        None => offsets.iter().map(describe).collect(),
    };
    Ok(Json(json!({"offsets": listed})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Move {
    from: u64,
    to: u64,
}

pub async fn advance(
    State(app): Shared,
    Path((table, producer)): Path<(String, String)>,
    request: Request,
) -> Reply<Json<Value>> {
    let Move { from, to } = app.uploads.json(request).await?;
    let advancing = app.node.front()?.advance(&table, producer, from..to);
    let otherwise = "the offset may or may not have moved; ask again";
    let snapshot = within(TIMEOUT, otherwise, advancing).await?;
    Ok(Json(json!({"snapshot": snapshot})))
}
