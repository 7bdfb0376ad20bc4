//! Start-up: the account of each shard, made anew from whatever its folder holds.
//!
//! No manifest says what should be there, so none can be wrong. Each segment and each listing in
//! the log vouches for its own span of snapshots, and the cursor stops at the first span for which
//! nothing does. The ledger supplies the rest. Of a segment only the outline is read, which is a few
//! hundred bytes however much it holds.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::Arc,
};

use bytes::Bytes;
use tallyfold_model::{PartitionId, Result, Shard, Snapshot, TableId};

use crate::{
    batch::{Batch, CopyName, Listing},
    erasure,
    folder::{Folder, Surroundings},
    format, legacy,
    log::{self, Salvage},
    segment::{self, OpenSegment, Segment},
    shipping::INCOMING_SUFFIX,
    upkeep::do_chores,
};

pub const ROOT: &str = "shards";

/// A shard that is removed and comes back gets a new folder, since the old may still be going.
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
    let is_shard = |name: &String| {
        parse_folder(name).is_none_or(|(generation, _)| generation != format::MARKER_GENERATION)
    };
    Ok(host.list(ROOT)?.iter().any(is_shard))
}

/// A shard that was found on the disk.
pub struct Recovered {
    folder: Arc<Folder>,
    /// Its segments of version 0.1, in order.
    legacy_paths: Vec<String>,
    /// The listings of its log that the cursor has not reached, in order.
    listings_ahead: Vec<Listing>,
}

impl Recovered {
    /// Moves the batches of each old segment to the log, from where they are flushed like any others.
    /// The old file goes only once they are durable there, so a crash on the way loses nothing.
    pub async fn upgrade(self) -> Result<Arc<Folder>> {
        let Self { folder, legacy_paths, listings_ahead } = self;
        let mut ahead = listings_ahead.into_iter().peekable();
        let Surroundings { host, config, .. } = &*folder.around;
        for path in legacy_paths {
            tracing::info!(path, "converting a segment of version 0.1");
            let mover = folder.clone();
            host.io(move || mover.move_to_log(&path).map_err(|error| error.at(path))).await?;
            // Only batches behind the cursor are flushed, so it must go on to the next old segment.
            while let Some(next) =
                ahead.next_if(|it| it.span.after <= folder.holdings.lock().cursor())
            {
                folder.holdings.lock().learn(next);
            }
            do_chores(&folder, &mut config.clone(), false).await?;
        }
        Ok(folder)
    }
}

/// Every shard on the disk, and the last generation that was used.
pub fn recover(around: &Arc<Surroundings>) -> Result<(Vec<Recovered>, u64)> {
    format::check(&around.host)?;
    let marked = format::mark(&around.host);
    let mut found: Vec<_> =
        around.host.list(ROOT)?.iter().filter_map(|n| parse_folder(n)).collect();
    found.retain(|&(generation, _)| generation != format::MARKER_GENERATION);
    found.sort_unstable();
    let mut newest = BTreeMap::new();
    for &(generation, shard) in &found {
        if let Some(removed) = newest.insert(shard, folder_path(shard, generation)) {
            // Should this fail, the next start tries again.
            let _ = around.host.remove(&removed);
        }
    }
    let folders = newest
        .into_iter()
        .map(|(shard, path)| Arc::new(Folder::new(around.clone(), shard, path)).recover());
    let folders: Vec<_> = folders.collect::<Result<_>>()?;
    match marked {
        Err(error) if folders.iter().any(|it| !it.legacy_paths.is_empty()) => return Err(error),
        // A node with a full or failing disk must still serve what it has.
        Err(error) => tracing::warn!(%error, "the store cannot be marked with its format"),
        Ok(()) => {}
    }
    Ok((folders, found.last().map_or(0, |(generation, _)| *generation)))
}

impl Folder {
    fn recover(self: Arc<Self>) -> Result<Recovered> {
        let host = &self.around.host;
        let paths = host.list(&self.path)?.into_iter().map(|name| format!("{}/{name}", self.path));
        let (logs, others): (Vec<_>, Vec<_>) = paths.partition(|path| path.ends_with(log::SUFFIX));
        let (mut salvage, log_files) = (Salvage::default(), logs.len() as u64);
        for path in logs {
            self.log.lock().recover(host, path, &mut salvage)?;
        }
        // What this life says that it holds must outlast a power loss, as far as the disk allows.
        if let Err(error) = host.sync_folder(&self.path) {
            tracing::warn!(path = self.path, %error, "a shard's folder cannot be synced");
        }
        let mut holdings = self.holdings.lock();
        let marked = erasure::last_mark(&others);
        holdings.erasure.restore(marked);
        salvage.copies.into_iter().for_each(|(name, place)| holdings.add_copy(name, place));
        let clutter_bytes = log_files * self.around.config.clutter_bytes();
        holdings.dead_bytes = salvage.bytes - holdings.live_bytes() + clutter_bytes;

        let mut segments = Vec::new();
        let mut legacy_paths = Vec::new();
        // A file that was being shipped here is left for its transfer to go on with.
        let is_ours = |it: &String| it.contains(segment::SUFFIX) && !it.ends_with(INCOMING_SUFFIX);
        for path in others.into_iter().filter(is_ours) {
            if !path.ends_with(segment::SUFFIX) {
                holdings.trash.push(path);
            } else if let Some(open) = OpenSegment::open(host, &path)? {
                let twins = twins(&open, holdings.copies().keys());
                segments.push((open.has_its_length(), Segment::new(path, open.outline), twins));
            } else if self.is_legacy(&path)? {
                legacy_paths.push(path);
            } else {
                holdings.trash.push(path);
            }
        }
        legacy_paths.sort_by_key(|path| first_snapshot(path));
        segments.sort_by_key(|(_, it, _)| (it.span().after, Reverse(it.span().through)));
        let mut suspects = Vec::new();
        for (has_its_length, segment, twins) in segments {
            let span = segment.span();
            if holdings.segments(span).next().is_some() {
                holdings.trash.push(segment.path);
                continue;
            }
            holdings.settle(segment);
            // A copy that is also in the log was either just settled, or fetched to mend damage.
            if !has_its_length || !twins.is_empty() {
                suspects.extend(holdings.segment_at(span.through).map(|s| (s.clone(), twins)));
            }
        }
        if !self.are_vouched_for(marked, &holdings)? {
            tracing::warn!(path = self.path, "a segment is older than the folder's last erasure");
            holdings.erasure.restore(Snapshot::EMPTY);
        }
        salvage.listings.sort_by_key(|listing| listing.span);
        let mut listings_ahead = Vec::new();
        for listing in salvage.listings {
            if !legacy_paths.is_empty() && listing.span.after > holdings.cursor() {
                listings_ahead.push(listing.clone());
            }
            holdings.learn(listing);
        }
        holdings.recorded = holdings.cursor();
        drop(holdings);

        for (segment, twins) in suspects {
            self.check_segment(&segment);
            let mut holdings = self.holdings.lock();
            if holdings.is_sound(&segment) {
                twins.into_iter().for_each(|name| holdings.drop_copy(name));
            }
        }
        self.may_need_upkeep.notify_one();
        Ok(Recovered { folder: self, legacy_paths, listings_ahead })
    }

    fn is_legacy(&self, path: &str) -> Result<bool> {
        Ok(legacy::index(path, &log::read_whole(&*self.around.host.open(path)?)?).is_some())
    }

    fn move_to_log(&self, path: &str) -> Result<()> {
        // If the log still had all its batches, a flush may have taken its name since the start.
        let file = match self.around.host.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            file => Bytes::from(log::read_whole(&*file?)?),
        };
        let Some(index) = legacy::index(path, &file) else { return Ok(()) };
        let (listing, mut copies) = legacy::read(index, &file)?;
        // An earlier try may have flushed them already.
        let mut holdings = self.holdings.lock();
        let is_stored = |it: &&Batch| holdings.segment_at(it.id.snapshot).is_some();
        let stored = listing.batches.iter().filter(is_stored).map(|batch| batch.id.copy_name());
        let stored: BTreeSet<_> = stored.collect();
        copies.retain(|(name, _)| !stored.contains(name));
        holdings.learn(listing);
        drop(holdings);
        self.append(&copies)?;
        self.delete(path)
    }
}

/// Those of some copies in the log that a segment has too.
fn twins<'a>(open: &OpenSegment, copies: impl Iterator<Item = &'a CopyName>) -> Vec<CopyName> {
    let likely = copies.filter(|(attempt, _)| open.outline.may_hold(*attempt));
    let likely: BTreeSet<_> = likely.collect();
    let contents = (!likely.is_empty()).then(|| open.contents()).flatten();
    let batches = contents.iter().flat_map(|contents| &contents.listing.batches);
    batches.map(|batch| batch.id.copy_name()).filter(|name| likely.contains(name)).collect()
}

/// The snapshot after which a segment begins, as its name says.
fn first_snapshot(path: &str) -> Option<u64> {
    path.rsplit_once('/')?.1.split_once('-')?.0.parse().ok()
}
