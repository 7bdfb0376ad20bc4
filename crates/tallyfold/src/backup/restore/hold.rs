//! Which snapshot a restore reads, and its [hold](tallyfold_backup::Hold) on that.

use std::time::Duration;

use anyhow::{Result, bail};
use tallyfold_backup::{Destination, HoldNote, Manifest};
use tallyfold_model::Snapshot;
use tokio::time::sleep;

use crate::backup::marker::Marker;

const RENEWAL: Duration = Duration::from_secs(600);

/// Holds the backup that the cluster has begun with, unless another snapshot is `wanted`, or else the chosen one.
/// Gives its manifest. `backup` is what `chosen` last gave.
pub async fn take(
    source: &Destination,
    present: &Manifest,
    mut backup: Manifest,
    wanted: Option<Snapshot>,
    chosen: impl AsyncFn() -> Result<Manifest>,
) -> Result<Manifest> {
    if let Some(begun) = begun_backup(source, &backup, present).await?
        && wanted.is_none_or(|wanted| wanted == begun.snapshot)
    {
        let is_older = wanted.is_none() && begun.snapshot != backup.snapshot;
        if is_older && source.has_note(present.cluster, HoldNote::Named).await? {
            bail!(
                "a restore of snapshot {} into this cluster is unfinished; give --snapshot {0} to finish it, or \
                 --snapshot {} to restore the newest instead",
                begun.snapshot,
                backup.snapshot
            );
        }
        hold(source, present.cluster, &begun).await;
        return Ok(begun);
    }
    source.set_note(present.cluster, HoldNote::Named, wanted.is_some()).await.ok();
    loop {
        hold(source, present.cluster, &backup).await;
        let held = std::mem::replace(&mut backup, chosen().await?);
        if held.checksum() == backup.checksum() {
            source.set_note(present.cluster, HoldNote::Pending, true).await.ok();
            return Ok(backup);
        }
    }
}

pub async fn keep_renewing(source: &Destination, cluster: u32, backup: &Manifest) -> ! {
    loop {
        sleep(RENEWAL).await;
        hold(source, cluster, backup).await;
    }
}

/// The backup that an unfinished restore into the cluster holds. A hold that cannot be read is passed over
/// only if that restore needs none, since to replace it would let the next backup delete its files.
async fn begun_backup(
    source: &Destination,
    newest: &Manifest,
    present: &Manifest,
) -> Result<Option<Manifest>> {
    let unfinished = Marker::of_series(present, &newest.series());
    let newest_id = Marker::new(newest).id;
    let is_pending = source.has_note(present.cluster, HoldNote::Pending).await;
    match source.held_for(present.cluster).await {
        Ok(Some(held))
            if Marker::new(&held).found_in(present).is_some() || is_pending.clone()? =>
        {
            Ok(Some(held))
        }
        Ok(_) => Ok(None),
        Err(_) if is_pending != Ok(true) && unfinished.iter().all(|it| it.id == newest_id) => {
            Ok(None)
        }
        Err(error) => bail!(
            "{error}\nThat file has the snapshot of an unfinished restore. Run this again once it can be \
             read, or delete it to restore the newest snapshot instead."
        ),
    }
}

/// Whoever may only read a backup can still restore it.
async fn hold(source: &Destination, cluster: u32, backup: &Manifest) {
    if let Err(error) = source.hold(cluster, backup).await {
        eprintln!(
            "{error}\nThe restore goes on, but a backup to that place could take its files away."
        );
    }
}
