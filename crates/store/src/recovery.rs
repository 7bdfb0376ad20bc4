//! Start-up: the account of each shard, made anew from whatever its folder holds.
//!
//! No manifest says what should be there, so none can be wrong. Each segment and each listing in
//! the log vouches for its own span of snapshots, and the cursor stops at the first span for which
//! nothing does. The ledger supplies the rest.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use tallyfold_model::{PartitionId, Result, Shard, TableId};

use crate::{
    folder::{Folder, Surroundings},
    log::{self, Salvage},
    segment::{self, OpenSegment},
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

/// Every shard on the disk, and the last generation that was used.
pub fn recover(around: &Arc<Surroundings>) -> Result<(Vec<Folder>, u64)> {
    let mut found: Vec<_> =
        around.host.list(ROOT)?.iter().filter_map(|n| parse_folder(n)).collect();
    found.sort_unstable();
    let mut newest = BTreeMap::new();
    for &(generation, shard) in &found {
        if let Some(removed) = newest.insert(shard, folder_path(shard, generation)) {
            // Should this fail, the next start tries again.
            let _ = around.host.remove(&removed);
        }
    }
    let folders = newest.into_iter().map(|(shard, path)| {
        let folder = Folder::new(around.clone(), shard, path);
        folder.recover().map(|()| folder)
    });
    Ok((folders.collect::<Result<_>>()?, found.last().map_or(0, |(generation, _)| *generation)))
}

impl Folder {
    fn recover(&self) -> Result<()> {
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
        salvage.copies.into_iter().for_each(|(name, place)| holdings.add_copy(name, place));
        let clutter_bytes = log_files * self.around.config.clutter_bytes();
        holdings.dead_bytes = salvage.bytes - holdings.live_bytes() + clutter_bytes;

        let mut segments = Vec::new();
        for path in others {
            if path.ends_with(segment::SUFFIX)
                && let Some(open) = OpenSegment::open(host, &path)?
            {
                let names = open.listing.batches.iter().map(|batch| batch.id.copy_name());
                let twins: Vec<_> = names.filter(|n| holdings.copies().contains_key(n)).collect();
                segments.push((open.outline(), open.has_its_length(), twins));
            } else if path.contains(segment::SUFFIX) {
                holdings.trash.push(path);
            }
        }
        segments.sort_by_key(|(segment, ..)| (segment.span.after, Reverse(segment.span.through)));
        let mut suspects = Vec::new();
        for (segment, has_its_length, twins) in segments {
            let span = segment.span;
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
        salvage.listings.sort_by_key(|listing| listing.span);
        salvage.listings.into_iter().for_each(|listing| holdings.learn(listing));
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
        Ok(())
    }
}
