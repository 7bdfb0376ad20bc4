//! The routes that `tallyfold backup` and `tallyfold restore` use. All are for administrators only.

use std::{collections::BTreeMap, time::Duration};

use axum::{
    Json,
    extract::{Query, Request, State},
};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallyfold_backup::{
    Check, Inventory, LostRows, PartReply, RestoredDeclaration, Stretch, StretchReply, Touches,
};
use tallyfold_client::Client;
use tallyfold_ingest::{KeyedBatch, Original, Restored};
use tallyfold_ledger::IdentitySet;
use tallyfold_model::{BatchId, Code, Error, RetentionWatermark, TableId, Version};

use super::{Reply, Shared, TIMEOUT, batches::acknowledgement, within};

/// Three holders may be tried in turn.
const PART_TIMEOUT: Duration = tallyfold_backup::LONGEST_PART.saturating_mul(3);

pub async fn inventory(State(app): Shared) -> Reply<Json<Inventory>> {
    Ok(Json(within(TIMEOUT, Error::NO_LEDGER, app.node.front()?.backups.inventory()).await?))
}

/// The body is the snapshot of the last backup.
pub async fn touches(
    State(app): Shared,
    request: Request,
) -> Reply<Json<BTreeMap<TableId, Touches>>> {
    let touches = app.node.front()?.backups.touches_since(app.uploads.json(request).await?);
    Ok(Json(within(TIMEOUT, Error::NO_LEDGER, touches).await?))
}

pub async fn write_part(State(app): Shared, request: Request) -> Reply<Json<PartReply>> {
    let named = request.headers().get(Client::RELEASE_HEADER);
    let command =
        named.and_then(|it| it.to_str().ok()?.parse().ok()).map_or(Version::FIRST, Version);
    let (backups, request) = (&app.node.front()?.backups, app.uploads.json(request).await?);
    within(TIMEOUT, Error::NO_LEDGER, backups.require_known_to(command)).await?;
    let writing = backups.write_part(request);
    Ok(Json(within(PART_TIMEOUT, "no worker has written the part", writing).await?))
}

pub async fn hold_erasure(State(app): Shared) -> Reply<Json<Value>> {
    app.node.front()?.controller.hold_erasure().await;
    Ok(Json(json!({})))
}

/// A batch of a backup. No name is in a path, where `..` would be folded away.
#[derive(Serialize, Deserialize)]
pub struct RestoredBatch {
    pub table: String,
    pub batch: BatchId,
    /// How many of the table's columns the body has.
    pub columns: usize,
    /// Present if the batch has lost rows or values.
    pub original: Option<Original>,
    /// See [`tallyfold_backup::BatchRecord::has_all_rows`].
    #[serde(default)]
    pub has_all_rows: bool,
    /// The region that is to have it. Otherwise that is the gateway's.
    #[serde(default)]
    pub region: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Described {
    /// The JSON of a [`RestoredBatch`].
    batch: String,
}

/// What a backup has of a table besides its declaration and its batches.
#[derive(Serialize, Deserialize)]
pub struct RestoredTable {
    pub table: String,
    #[serde(rename = "floor")]
    pub watermark: RetentionWatermark,
    pub losses: Vec<LostRows>,
    pub kept_taken: IdentitySet,
    pub offsets: Vec<(String, u64)>,
}

pub async fn restore_table(State(app): Shared, request: Request) -> Reply<Json<Value>> {
    let RestoredTable { table, watermark, losses, kept_taken, offsets } =
        app.uploads.json(request).await?;
    let front = app.node.front()?;
    let restoring = async {
        front.backups.restore_watermark(&table, watermark).await?;
        front.backups.restore_losses(&table, losses).await?;
        front.backups.restore_kept_taken(&table, kept_taken).await?;
        let advance = |(producer, offset)| front.advance(&table, producer, 0..offset);
        try_join_all(offsets.into_iter().map(advance)).await
    };
    within(TIMEOUT, Error::NO_LEDGER, restoring).await?;
    Ok(Json(json!({})))
}

pub async fn restore_view(State(app): Shared, request: Request) -> Reply<Json<Value>> {
    let restoring = app.node.front()?.backups.restore_view(app.uploads.json(request).await?);
    within(TIMEOUT, Error::NO_LEDGER, restoring).await?;
    Ok(Json(json!({})))
}

pub async fn restore_declaration(State(app): Shared, request: Request) -> Reply<Json<Value>> {
    let (front, restored) =
        (app.node.front()?, app.uploads.json::<RestoredDeclaration>(request).await?);
    within(TIMEOUT, Error::NO_LEDGER, front.backups.restore_declaration(restored.clone())).await?;
    if let RestoredDeclaration::Rules(table, _) = restored {
        let id = app.node.ledger()?.catalog().table(&table)?.id;
        front.bar_revivals_of_flaws(Some(id), TIMEOUT / 6).await;
    }
    Ok(Json(json!({})))
}

pub async fn restore_states(State(app): Shared, request: Request) -> Reply<Json<Value>> {
    let restoring = app.node.front()?.backups.restore_states(app.uploads.json(request).await?);
    within(TIMEOUT, Error::NO_LEDGER, restoring).await?;
    Ok(Json(json!({})))
}

pub async fn restore_batch(
    State(app): Shared,
    Query(described): Query<Described>,
    request: Request,
) -> Reply<Json<Value>> {
    let upload = app.restored_uploads.batch(request).await?;
    let RestoredBatch { table, batch, columns, original, has_all_rows, region } =
        serde_json::from_str(&described.batch)
            .map_err(|why| Error::new(Code::BadRequest, format!("batch: {why}")))?;
    let restoring = app.node.front()?.restore(
        &table,
        &batch,
        columns,
        (original, has_all_rows),
        region.as_deref(),
        upload.bytes.clone(),
    );
    let receipt =
        within(TIMEOUT, "the batch may or may not be saved; send it again", restoring).await?;
    Ok(acknowledgement(receipt))
}

pub async fn check_slices(State(app): Shared, request: Request) -> Reply<Json<Value>> {
    let check: Check = app.uploads.json(request).await?;
    within(PART_TIMEOUT, "no worker has read the file", app.node.front()?.restores.check(&check))
        .await?;
    Ok(Json(json!({})))
}

pub async fn restore_stretch(State(app): Shared, request: Request) -> Reply<Json<StretchReply>> {
    let stretch: Stretch = app.uploads.json(request).await?;
    let restoring = app.node.front()?.restores.restore(&stretch);
    Ok(Json(
        within(PART_TIMEOUT, "the batches may or may not be saved; send them again", restoring)
            .await?,
    ))
}

/// The body has the name of a keyed table, some of its batches, and optionally their regions, in the encoding `postcard`.
pub async fn restore_in_order(State(app): Shared, request: Request) -> Reply<Json<Vec<Restored>>> {
    let upload = app.restored_uploads.batch(request).await?;
    let malformed = |why| Error::new(Code::BadRequest, format!("these are no batches: {why}"));
    let ((table, mut batches), regions): ((String, Vec<KeyedBatch>), _) =
        postcard::take_from_bytes(&upload.bytes).map_err(malformed)?;
    let regions: Vec<Option<String>> = postcard::from_bytes(regions).unwrap_or_default();
    batches.iter_mut().zip(regions).for_each(|(batch, region)| batch.region = region);
    let restoring = app.node.front()?.restore_in_order(&table, &batches);
    Ok(Json(
        within(TIMEOUT, "the batches may or may not be saved; send them again", restoring).await?,
    ))
}
