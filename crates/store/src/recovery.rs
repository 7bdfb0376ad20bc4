//! Start-up: the account of each shard, made anew from whatever its folder holds.
//!
//! No manifest says what should be there, so none can be wrong. Each segment and each listing in
//! the log vouches for its own span of snapshots, and the cursor stops at the first span for which
//! nothing does. The ledger supplies the rest. Of a segment only the metadata is read, which is a
//! few hundred bytes however much it holds.
//!
//! Nothing that may have the only copy of a batch is deleted here. A segment that cannot be read,
//! overlaps another or has missed an erasure is quarantined, and so is a log that has bad records
//! or cannot be opened, and a folder that cannot be listed.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyfold_host::Host;
use tallyfold_model::{Code, Error, PartitionId, Result, Shard, Snapshot, TableId};

use crate::{
    batch::{CopyName, Listing},
    blobs::SUMMARIES,
    context::StoreContext,
    folder::{Folder, files_in},
    log, mark, parity,
    segment::{self, OpenSegment, SegmentWriter},
    segment_handle::Segment,
    shard::LocalShard,
    source::check_segment,
    superseded,
    wal::Wal,
};

pub const ROOT: &str = "shards";

/// A shard that is removed and comes back gets a new folder, since the old may still be going. A
/// start cannot tell such a remnant from a folder that an operator has put back, so it takes in both.
pub fn folder_path(shard: Shard, generation: u64) -> String {
    format!("{ROOT}/{}-{}-{generation}", shard.table, shard.partition)
}

fn parse_folder(name: &str) -> Option<(u64, Shard)> {
    let mut numbers = name.splitn(3, '-');
    let table = TableId(numbers.next()?.parse().ok()?);
    let partition = PartitionId(numbers.next()?.parse().ok()?);
    Some((numbers.next()?.parse().ok()?, Shard { table, partition }))
}

/// Whether the disk has the folder of any shard. Blocks.
pub fn has_shards(host: &tallyfold_host::Host) -> Result<bool> {
    Ok(!shard_folders(host)?.is_empty())
}

fn shard_folders(host: &Host) -> Result<Vec<(u64, Shard)>> {
    let names = host.list(ROOT).map_err(|error| Error::from(error).at(ROOT))?;
    Ok(names.iter().filter_map(|name| parse_folder(name)).collect())
}

/// Every shard on the disk, and the last generation that was used.
pub fn recover(context: &Arc<StoreContext>) -> Result<(Vec<Arc<LocalShard>>, u64)> {
    let mut found = shard_folders(&context.host)?;
    found.sort_unstable();
    let mut paths = BTreeMap::<Shard, Vec<String>>::new();
    for &(generation, shard) in &found {
        paths.entry(shard).or_default().push(folder_path(shard, generation));
    }
    let mut last_generation = found.last().map_or(0, |(generation, _)| *generation);
    let folders = paths.into_iter().map(|(shard, mut former)| {
        let (mut unlistable, mut files) = (BTreeSet::new(), BTreeMap::new());
        for path in &former {
            match files_in(&context.host, path) {
                Ok(own) => _ = files.insert(path.clone(), own),
                Err(error) => {
                    tracing::warn!(%error, "a shard's folder cannot be listed, and is set aside");
                    unlistable.insert(path.clone());
                }
            }
        }
        let path = former.pop_if(|newest| !unlistable.contains(newest)).unwrap_or_else(|| {
            last_generation += 1;
            folder_path(shard, last_generation)
        });
        former.retain(|path| !delete_if_spent(&context.host, path));
        let shard = LocalShard::new(Folder::new(context.clone(), shard, path, former));
        shard.folder.shard_state.lock().quarantine.folders = unlistable;
        let files =
            Vec::from_iter(shard.folder.paths().filter_map(|it| files.remove(it)).flatten());
        recover_shard(&shard, files).map(|()| shard)
    });
    let folders: Vec<_> = folders.collect::<Result<_>>()?;
    Ok((folders, last_generation))
}

/// The folders within a shard's that have only what can be worked out again.
pub fn derived_folders(folder: &str) -> impl Iterator<Item = String> {
    [SUMMARIES, superseded::FOLDER].map(|name| format!("{folder}/{name}")).into_iter()
}

/// Whether a file is a segment that was never finished.
pub fn is_draft(path: &str) -> bool {
    path.ends_with(&SegmentWriter::draft_path(segment::SUFFIX))
}

/// Deletes from a shard's former folder what can be had again, and the folder if that is all it has.
fn delete_if_spent(host: &Host, folder: &str) -> bool {
    let Ok(names) = host.list(folder) else { return false };
    // Summaries that stay go into the trash.
    derived_folders(folder).for_each(|path| drop(host.remove(&path)));
    let has_rows = |name: &String| name.ends_with(log::SUFFIX) || name.contains(segment::SUFFIX);
    !names.iter().any(has_rows) && host.remove(folder).is_ok()
}

/// Those of some copies in the log that a segment has too. They are matched by their attempts, since a copy
/// that was fetched after an erasure is named by [another digest](crate::Erasure::digest_of).
fn twins<'a>(open: &OpenSegment, copies: impl Iterator<Item = &'a CopyName>) -> Vec<CopyName> {
    let mut likely = Vec::from_iter(copies.filter(|it| open.metadata.may_hold(it.0)).copied());
    let contents = (!likely.is_empty()).then(|| open.contents()).flatten();
    let batches = contents.iter().flat_map(|contents| &contents.listing.batches);
    let stored = BTreeSet::from_iter(batches.map(|batch| batch.id.attempt));
    likely.retain(|(attempt, _)| stored.contains(attempt));
    likely
}

/// Takes in the copies of the log's files. Gives their listings, and how many bytes they count for.
fn recover_log(folder: &Folder, wal: &Wal, logs: Vec<String>) -> Result<(Vec<Listing>, u64)> {
    let mut listings = Vec::new();
    let mut log_bytes = 0;
    for path in logs {
        let recovered = wal.recover_file(&path);
        let mut shard_state = folder.shard_state.lock();
        let salvage = match recovered {
            Ok(salvage) => salvage,
            Err(error) if error.code == Code::Unsupported => return Err(error.at(&path)),
            Err(error) => {
                tracing::warn!(path, %error, "a log file cannot be opened, and is set aside");
                shard_state.quarantine.logs.entry(path).or_default().is_unopened = true;
                continue;
            }
        };
        salvage.copies.into_iter().for_each(|(name, place)| shard_state.add_copy(name, place));
        listings.extend(salvage.listings);
        log_bytes += salvage.bytes + folder.context.config.clutter_bytes();
        if salvage.skipped_bytes > 0 {
            let doubt = shard_state.quarantine.logs.entry(path).or_default();
            doubt.is_partly_unread = salvage.is_partly_unread;
            doubt.failed = salvage.damaged;
        }
    }
    Ok((listings, log_bytes))
}

fn recover_shard(shard: &LocalShard, files: Vec<String>) -> Result<()> {
    let LocalShard { folder, notice, wal, .. } = shard;
    let host = &folder.context.host;
    let (logs, others): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|path| path.ends_with(log::SUFFIX));
    let (mut listings, log_bytes) = recover_log(folder, wal, logs)?;
    // What this incarnation says that it holds must outlast a power loss, as far as the disk
    // allows.
    if let Err(error) = folder.sync_names() {
        tracing::warn!(path = folder.path, %error, "a shard's folder cannot be synced");
    }
    let marked = mark::last_mark(&others);
    let vouchers = shard.segments.mark.vouchers(marked);
    notice.recover(&others);
    let mut shard_state = folder.shard_state.lock();
    shard_state.erasure.restore(marked);
    // An old file of the log may have been copied in, with erased rows among its dead bytes.
    shard_state.rewrites_ordered += u64::from(marked > Snapshot::EMPTY);
    shard_state.dead_bytes = log_bytes - shard_state.live_bytes();

    let mut segments = Vec::new();
    let paths = Vec::from_iter(others.iter().filter_map(|it| Some((it, Segment::span_of(it)?))));
    for &(path, span) in &paths {
        if let Err(error) = host.open(path) {
            tracing::warn!(path, %error, "a segment cannot be opened, and is set aside");
            shard_state.quarantine.add(path.clone(), span);
            continue;
        }
        match OpenSegment::open(host, path)? {
            Some(open) if vouchers.cover(&open.metadata) => {
                let twins = twins(&open, shard_state.copies().keys());
                let has_its_length = open.has_its_length();
                segments.push((has_its_length, Segment::new(path.clone(), open.metadata), twins));
            }
            _ => {
                tracing::warn!(
                    path,
                    "a segment is unreadable or has missed an erasure, and is set aside"
                );
                shard_state.quarantine.add(path.clone(), span);
            }
        }
    }
    // A draft has never stood for the files that it was made from. A file that was being shipped
    // here is left for its transfer to go on with.
    let parities = BTreeSet::from_iter(paths.iter().filter_map(|it| parity::path_of(it.0)));
    let former = Vec::from_iter(folder.former_paths.iter().flat_map(|it| derived_folders(it)));
    let is_remnant = |path: &&String| {
        is_draft(path)
            || former.contains(path)
            || path.ends_with(parity::SUFFIX) && !parities.contains(*path)
    };
    shard_state.trash.extend(others.iter().filter(is_remnant).cloned());
    segments.sort_by_key(|(_, it, _)| (it.span().after, Reverse(it.span().through)));
    let mut suspects = Vec::new();
    for (has_its_length, segment, twins) in segments {
        let span = segment.span();
        if shard_state.segments(span).next().is_some() {
            shard_state.quarantine.add(segment.path, span);
            continue;
        }
        shard_state.install_segment(segment);
        // A copy that is also in the log was either just flushed, or fetched to mend damage.
        if !has_its_length || !twins.is_empty() {
            suspects.extend(shard_state.segment_at(span.through).map(|s| (s.clone(), twins)));
        }
    }
    listings.sort_by_key(|listing| listing.span);
    for listing in listings {
        shard_state.learn(listing);
    }
    shard_state.recorded = shard_state.cursor();
    shard_state.readmissions.vouched = vouchers.listed;
    drop(shard_state);

    for (segment, twins) in suspects {
        let is_checked = check_segment(folder, &segment).is_ok();
        let mut shard_state = folder.shard_state.lock();
        if is_checked && shard_state.is_sound(&segment) {
            twins.into_iter().for_each(|name| shard_state.drop_copy(name));
        }
    }
    if let Err(error) = shard.segments.mark.mend() {
        tracing::warn!(path = folder.path, %error, "the mark of an erasure cannot be written");
    }
    folder.may_need_maintenance.notify_one();
    Ok(())
}
