//! The migration of a worker's store, and of those that it has quarantined.
//!
//! Every batch is decoded from its old file, verified against its digest, and written anew by today's
//! store. A batch that an erasure has trimmed has no digest yet, so the holders [compare](comparison) it
//! first. An old segment is deleted as soon as its successor is durable, so little disk is needed.
//!
//! A batch that cannot be read or verified is left lacking, and the running node fetches it like any
//! other. Its old file is [kept](leftovers) until then.

mod comparison;
mod leftovers;
mod old_rows;
mod rewrite;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_model::{Entry, Error, Member, Result, Shard, Snapshot, Span, Table};
use tokio::time::sleep;

use self::old_rows::OldRows;
use crate::{
    Migration, folder,
    format4::store::{self as old, Batch, FORMER_ROOT, MARKER_FOLDER, OldShard},
    peers::message,
    progress::PAUSE,
};

/// It begins like the name of the store itself, so that a node quarantines the two together.
const OLD_ROOT: &str = "shards-migrating";
/// An empty file in a store that has been migrated. Without it, an old segment that is put back in the
/// place of the only new one would pass for a whole old store.
const MIGRATED: &str = "migrated";
/// A file that a worker writes before its first table, and that no earlier release has.
const LINEAGE: &str = "lineage";
/// The beginnings of the names of what has been worked out from rows, and is made again.
const CACHES: [&str; 2] = ["directories", "delta-bases"];
const PAGE_ENTRIES: usize = 8192;

/// Asks a replica of the ledger what it knows of a shard.
#[derive(Serialize, Deserialize)]
struct DescribeShard(Shard);
message!(DescribeShard => Facts, 134);

#[derive(Clone, Serialize, Deserialize)]
struct Facts {
    newest: Snapshot,
    /// It is `None` if the table has been purged, or the ledger has forgotten it.
    table: Option<Arc<Table>>,
    /// The last removal that workers have been told to erase.
    erasing: Snapshot,
    holders: Vec<Member>,
}

/// Asks a replica of the ledger for the first entries of a span.
#[derive(Serialize, Deserialize)]
struct ListEntries(Shard, Span);
message!(ListEntries => Vec<Entry>, 135);

/// Asks a worker what its old store lists in a span, in place of a manifest that is lost.
#[derive(Serialize, Deserialize)]
pub struct ListOldBatches(pub Shard, pub Span);
message!(ListOldBatches => Vec<Batch>, 136);

pub fn serve(migration: &Arc<Migration>) {
    let net = &migration.peers.net;
    comparison::serve(migration);
    net.serve_with(migration.clone(), |migration, _, DescribeShard(shard)| async move {
        let ledger = migration.ledger_in_service().await?;
        let (head, layout) = (ledger.head(), ledger.layout());
        let partition = layout.partitions.get(&shard.partition);
        let mut holders = migration.members();
        holders.retain(|member| partition.is_some_and(|it| it.is_held_by(member.id)));
        let table = head.catalog().tables.get(&shard.table).cloned();
        Ok(Facts { newest: head.snapshot, table, erasing: head.erasing(shard.table), holders })
    });
    net.serve_with(migration.clone(), |migration, _, ListEntries(shard, span)| async move {
        migration.ledger_in_service().await?.entries(shard, span, PAGE_ENTRIES).await
    });
    net.serve_with(migration.clone(), |migration, _, ListOldBatches(shard, span)| async move {
        migration.on_disk(move |it| list_old_batches(&it.host, shard, span)).await
    });
}

fn list_old_batches(host: &Host, shard: Shard, span: Span) -> Result<Vec<Batch>> {
    let Some(folders) = old::folders(host, OLD_ROOT)?.remove(&shard) else {
        // An operator has put an old ledger back, and this worker has been migrated already.
        return Ok(crate::manifests::read_converted(host, shard, span)?
            .into_iter()
            .map(Batch::of)
            .collect());
    };
    let old = OldShard::read(host, OLD_ROOT, &folders)?;
    let mut listings = old.listings_outside(&Vec::from_iter(old.segments.iter().map(|it| it.span)));
    for segment in old.segments.iter().filter(|segment| segment.span.overlaps(span)) {
        listings.extend(segment.open(host)?.map(|open| open.listing));
    }
    let mut batches = Vec::from_iter(listings.into_iter().flat_map(|listing| listing.batches));
    batches.retain(|batch| span.contains(batch.entry.snapshot));
    batches.sort_by_key(Batch::position);
    Ok(batches)
}

/// Moves a store out of the node's way if some of its files are of an earlier release and none is of this
/// one, and says whether one awaits its migration. A single old file among today's is left for the store
/// to quarantine: nothing can verify it any more. Blocks.
pub fn move_old_store(host: &Host) -> Result<bool> {
    folder::remove(host, MARKER_FOLDER)?;
    let names = host.list("")?;
    if names.iter().any(|name| name == OLD_ROOT) {
        return Ok(true);
    }
    if !is_old(host)? {
        return Ok(false);
    }
    for cache in names.iter().filter(|name| CACHES.iter().any(|it| name.starts_with(it))) {
        folder::remove(host, cache)?;
    }
    host.rename(FORMER_ROOT, OLD_ROOT)?;
    Ok(host.sync_folder("").map(|()| true)?)
}

/// It fails if reads that have failed leave that in doubt: once today's store has written a file among
/// the old ones, they would never be migrated.
fn is_old(host: &Host) -> Result<bool> {
    let names = host.list(FORMER_ROOT)?;
    if names.iter().any(|name| name == MIGRATED) {
        return Ok(false);
    }
    let (mut has_old_file, mut failure) = (false, None);
    for folder in old::folders(host, FORMER_ROOT)?.into_values().flatten() {
        let path = format!("{FORMER_ROOT}/{folder}");
        let mut note = |error| failure = Some(Error::from(error).at(&path));
        let files = host.list(&path).map_err(&mut note).unwrap_or_default();
        for file in files.iter().filter(|it| it.ends_with(".log") || it.ends_with(".segment")) {
            match old::is_old_file(host, &format!("{folder}/{file}")) {
                Ok(Some(false)) => return Ok(false),
                Ok(is_old) => has_old_file |= is_old.is_some(),
                Err(error) => note(error),
            }
        }
    }
    match failure {
        Some(error) if !has_old_file && !names.iter().any(|name| name == LINEAGE) => Err(error),
        _ => Ok(has_old_file),
    }
}

impl Migration {
    /// Rewrites the old store on a disk. One that `is_in_use` is compared with the other holders first.
    pub(crate) async fn convert_store(
        self: &Arc<Self>,
        host: &Host,
        is_in_use: bool,
    ) -> Result<()> {
        let disk = host.clone();
        let shards = self.host.io(move || old::folders(&disk, OLD_ROOT)).await?;
        let read = async |shard: Shard| {
            let facts = self.facts(shard).await;
            let (host, folders) = (host.clone(), shards[&shard].clone());
            self.host.io(move || OldRows::read(host, shard, &folders, facts).map(Arc::new)).await
        };
        // Others compare their batches with these reports, so all are made before any old file goes.
        for &shard in shards.keys().filter(|_| is_in_use) {
            self.progress.begin("lists the batches that erasures have trimmed".into());
            let old = read(shard).await?;
            self.host.io(move || comparison::write_report(&old)).await?;
        }
        for (nth, &shard) in (1..).zip(shards.keys()) {
            let old = read(shard).await?;
            let outvoted = if is_in_use { self.outvoted(&old).await? } else { Default::default() };
            self.progress.begin(format!("rewrites shard {nth} of {}", shards.len()));
            self.rewrite(old, Arc::new(outvoted), is_in_use)
                .await
                .map_err(|error| error.at(shard))?;
        }
        let disk = host.clone();
        let finish = move || {
            disk.replace(&format!("{FORMER_ROOT}/{MIGRATED}"), &[])?;
            folder::remove(&disk, OLD_ROOT)
        };
        self.host.io(finish).await
    }

    async fn facts(&self, shard: Shard) -> Facts {
        loop {
            match self.peers.ask_ledger(&DescribeShard(shard)).await {
                Ok(reply) => return reply,
                Err(why) => self.progress.begin(format!("needs the ledger: {}", why.message)),
            }
            sleep(PAUSE).await;
        }
    }
}
