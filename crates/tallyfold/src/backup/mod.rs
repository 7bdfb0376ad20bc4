//! `tallyfold backup` and `tallyfold restore`. The crate `tallyfold-backup` explains the format.

mod declarations;
mod progress;
pub mod restore;
pub mod save;

use anyhow::Result;
use tallyfold_backup::Outline;

use crate::connect::Connection;

/// What a cluster holds now. Only an administrator may ask.
async fn outline(connection: &Connection) -> Result<Outline> {
    let reply = connection.request(async |client| client.get("/v1/backup").await).await?;
    Ok(serde_json::from_slice(&reply)?)
}
