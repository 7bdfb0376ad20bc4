//! The backups that a destination has, and the choice among them.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use chrono::{DateTime, Utc};
use tallyfold_backup::{Destination, Location, Manifest, StoredManifest};
use tallyfold_model::Snapshot;

/// Prints each snapshot that is backed up, oldest first.
pub async fn list(location: &Location, source: &Destination) -> Result<()> {
    let (newest, earlier) = (source.read_manifest().await, source.earlier().await?);
    let mut all = BTreeMap::from_iter(earlier.iter().map(|it| (it.snapshot, it.written)));
    all.extend(newest.iter().flatten().map(|it| (it.manifest.snapshot, it.written())));
    for (snapshot, written) in all {
        let written = DateTime::<Utc>::from(written).format("%F %T UTC");
        println!("snapshot {snapshot}, backed up at {written}");
    }
    completed(location, newest?).map(drop)
}

/// That of some snapshot, or else the newest. An earlier one can be had though the newest is damaged.
pub async fn manifest(
    location: &Location,
    source: &Destination,
    wanted: Option<Snapshot>,
) -> Result<Manifest> {
    let newest = async { completed(location, source.read_manifest().await?) }.await;
    let is_other = |&wanted: &Snapshot| !newest.as_ref().is_ok_and(|it| it.snapshot == wanted);
    let Some(wanted) = wanted.filter(is_other) else { return newest };
    if let Some(earlier) = source.earlier().await?.iter().rfind(|it| it.snapshot == wanted)
        && let Some(manifest) = source.read_earlier(earlier).await?
    {
        return Ok(manifest);
    }
    newest?;
    // Backups keep the files of an unfinished restore, even if they keep no earlier ones.
    let mut held = source.holds().await?.into_iter().filter_map(|(_, manifest)| manifest);
    if let Some(manifest) = held.find(|it| it.snapshot == wanted) {
        return Ok(manifest);
    }
    anyhow::bail!("{location} has no backup of snapshot {wanted}; --list shows those that it has")
}

fn completed(location: &Location, stored: Option<StoredManifest>) -> Result<Manifest> {
    let missing =
        || format!("{location}/{} is missing: no backup was completed there", Manifest::FILE);
    Ok(stored.with_context(missing)?.manifest)
}
