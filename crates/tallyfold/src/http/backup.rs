//! The routes that `tallyfold backup` and `tallyfold restore` use. All are for administrators only.

use std::time::Duration;

use axum::{
    Json,
    extract::{Path, Query, Request, State},
};
use serde_json::{Value, json};
use tallyfold_backup::{Outline, PartReply};
use tallyfold_ingest::{Original, Receipt};
use tallyfold_model::{BatchId, Error};

use super::{Reply, Shared, TIMEOUT, within};

/// Three holders may be tried in turn.
const PART_TIMEOUT: Duration = Duration::from_secs(930);

pub async fn outline(State(app): Shared) -> Reply<Json<Outline>> {
    Ok(Json(within(TIMEOUT, Error::NO_LEDGER, app.node.front()?.backups.outline()).await?))
}

pub async fn write_part(State(app): Shared, request: Request) -> Reply<Json<PartReply>> {
    let writing = app.node.front()?.backups.write_part(app.uploads.json(request).await?);
    Ok(Json(within(PART_TIMEOUT, "no worker has written the part", writing).await?))
}

pub async fn hold_erasure(State(app): Shared) -> Reply<Json<Value>> {
    app.node.front()?.steward.hold_erasure().await;
    Ok(Json(json!({})))
}

pub async fn restore_batch(
    State(app): Shared,
    Path((table, producer, seq)): Path<(String, String, u64)>,
    Query(original): Query<Original>,
    request: Request,
) -> Reply<Json<Value>> {
    let upload = app.uploads.batch(request).await?;
    let batch = BatchId { producer, seq };
    let restoring = app.node.front()?.restore(&table, &batch, original, upload.bytes.clone());
    let Receipt { snapshot, rows, duplicate } =
        within(TIMEOUT, "the batch may or may not be saved; send it again", restoring).await?;
    Ok(Json(json!({"snapshot": snapshot, "rows": rows, "duplicate": duplicate})))
}
