//! The rows of a tile that deletions have taken.
//!
//! Hundreds of deletions may await their erasure, and a mask for each would not fit into the cache. So a tile has one
//! mask for all but the newest few. Those have their own, since reads of the last snapshots and deltas need them apart.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, Tile};
use tallyfold_model::{Result, Span};
use xxhash_rust::xxh3::xxh3_128;

use super::any_of::any_of;
use crate::{
    blocks::{OpenBlock, Request},
    cache::{DeletionId, Subject},
    folder::Folder,
    removed::{Filter, row_by_row},
};

/// So many of a tile's newest deletions are kept apart.
const NEWEST: usize = 3;

/// The rows that some deletions have taken from one tile.
#[derive(Clone, Default)]
struct Joined {
    /// A read lists only the deletions that bear on its own batches, so a snapshot would not say which these are.
    deletions: Arc<BTreeSet<DeletionId>>,
    rows: RoaringBitmap,
}

/// The rows of a tile that the deletions of a span have taken. Of those that bear on no row of the request, it may
/// leave out some.
pub fn deleted(
    request: &Request,
    block: &OpenBlock,
    tile: &Tile,
    made: Span,
) -> Result<RoaringBitmap> {
    let mut filters =
        Vec::from_iter(block.filters.iter().filter(|it| made.contains(it.snapshot())));
    let (folder, mut rows) = (&request.shard.folder, RoaringBitmap::new());
    let own = |it: &Filter| (folder.shard, Subject::DeletedRows(it.id(), block.id, tile.index()));
    let cache = &folder.context.cache;
    if filters.len() > NEWEST {
        let subject = (folder.shard, Subject::JoinedDeletions(block.id, tile.index()));
        let known = folder.context.deleted.get::<Joined>(&subject).unwrap_or_default();
        let mut ends = known.deletions.first().into_iter().chain(known.deletions.last());
        if ends.all(|(snapshot, _)| made.contains(*snapshot)) {
            filters.retain(|filter| !known.deletions.contains(&filter.id()));
            rows = known.rows.clone();
            let older = Vec::from_iter(filters.drain(..filters.len().saturating_sub(NEWEST)));
            let mut untried = Vec::new();
            for &filter in &older {
                match cache.take::<RoaringBitmap>(&own(filter)) {
                    Some(cached) => rows |= &*cached,
                    None => untried.push(&**filter),
                }
            }
            rows |= matching(&untried, block, tile)?;
            if !older.is_empty() {
                let all = older.iter().map(|it| it.id()).chain(known.deletions.iter().copied());
                let mut joined =
                    Joined { deletions: shared(folder, all.collect())?, rows: rows.clone() };
                joined.rows.optimize();
                let bytes = joined.rows.serialized_size();
                folder.context.deleted.insert(subject, joined, bytes);
            }
        }
    }
    for filter in filters {
        rows |= &*cache.get_or_make(own(filter), || {
            let rows = matching(&[filter], block, tile)?;
            let bytes = rows.serialized_size();
            Ok((rows, bytes))
        })?;
    }
    Ok(rows)
}

/// Most tiles have the same deletions, and so need only one set of them.
fn shared(folder: &Folder, deletions: BTreeSet<DeletionId>) -> Result<Arc<BTreeSet<DeletionId>>> {
    let words = deletions.iter().flat_map(|&(snapshot, nth)| [snapshot.0, nth as u64]);
    let name = Vec::from_iter(words.flat_map(u64::to_le_bytes));
    let subject = (folder.shard, Subject::Deletions(xxh3_128(&name)));
    folder.context.cache.get_or_make(subject, || Ok((deletions, name.len())))
}

/// Tries some deletions on all the rows of a tile, whichever batches the scan wants, since others share the result.
/// Those that read the same columns of the same batches take one pass together.
fn matching(filters: &[&Filter], block: &OpenBlock, tile: &Tile) -> Result<RoaringBitmap> {
    let mut passes = BTreeMap::<_, Vec<Condition>>::new();
    for filter in filters {
        let batches = block.batches.iter().flatten();
        let is_reached = Vec::from_iter(batches.map(|it| it.0.snapshot <= filter.through()));
        let matches = filter.matches()?;
        passes.entry((is_reached, matches.test.columns().to_vec())).or_default().push(matches);
    }
    let mut rows = RoaringBitmap::new();
    for ((is_reached, columns), conditions) in passes {
        let mut matches = any_of(columns, conditions);
        if is_reached.contains(&false) {
            matches = row_by_row(matches);
        }
        let mut tile = tile.reopened(Some(&is_reached), &[matches])?;
        while let Some(tile) = tile.as_mut().filter(|tile| !tile.is_finished()) {
            for run in tile.next_slice(usize::MAX)?.positions()?.chunk_by(|a, b| a + 1 == *b) {
                rows.insert_range(run[0]..=run[run.len() - 1]);
            }
        }
    }
    rows.optimize();
    Ok(rows)
}
