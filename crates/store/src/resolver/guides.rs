//! What point reads need to know of a unit: where it has each series, and where their rows lie. It blocks.

use std::{cell::OnceCell, sync::Arc};

use tallyfold_codec::{BlockGuide, BlockReader, Tile};
use tallyfold_model::{Error, Result, Snapshot, Span};

use crate::{
    blocks::StoredSegment,
    cache::Subject,
    key::KeyColumns,
    series_map::{WantedSeries, keys_of, places_in},
    shard::LocalShard,
    source::Source,
};

/// A unit that is a block. That is opened only if the cache lacks something.
pub struct GuidedUnit<'a> {
    stored: &'a StoredSegment,
    at: usize,
    columns: &'a KeyColumns,
    opened: OnceCell<Result<Arc<BlockReader>>>,
}

impl<'a> GuidedUnit<'a> {
    pub fn new(stored: &'a StoredSegment, at: usize, columns: &'a KeyColumns) -> Self {
        Self { stored, at, columns, opened: OnceCell::new() }
    }

    pub fn block(&self) -> Result<Arc<BlockReader>> {
        let open = || {
            let source = &self.stored.source;
            source.verify_unit(self.at, |_| true)?;
            let unit = &source.units()?[self.at];
            let (head, body) = source.block(unit)?;
            let block = BlockReader::untyped(&head, body)?;
            let misfit = || Error::corrupt("a block has other batches than its segment lists");
            (block.batches() == unit.places.len()).then_some(block).ok_or_else(misfit)
        };
        self.opened.get_or_init(open).clone()
    }

    /// See [`places_in`].
    pub fn places(&self, series: &mut WantedSeries) -> Result<Option<Vec<(usize, usize)>>> {
        let read = || {
            let tiles = Tile::all_of(&self.block()?, None, &[])?;
            tiles.first().map_or(Ok(None), |tile| keys_of(tile, self.columns))
        };
        places_in(&self.stored.source.folder, self.stored.block_id(self.at), series, read)
    }

    /// Its guide, unless it allows none. A guide costs several scans of its block, and a long history has more
    /// of them than the cache holds, so one that is evicted again and again is made ever more seldom.
    pub fn guide(&self) -> Result<Arc<Option<BlockGuide>>> {
        let (folder, id) = (&self.stored.source.folder, self.stored.block_id(self.at));
        let (cache, subject) = (&folder.context.guides, (folder.shard, Subject::Guide(id)));
        let misses = (folder.shard, Subject::MissedGuides(id));
        if !cache.has(&subject) && !cache.is_worth_making(misses, 0)? {
            return Ok(Arc::new(None));
        }
        cache.get_or_make(subject, || {
            let guide = BlockGuide::of(&self.block()?, self.columns.integer, self.columns.time)?;
            let bytes = guide.as_ref().map_or(0, BlockGuide::heap_bytes);
            Ok((guide, bytes))
        })
    }
}

/// Makes the guides of a new segment, if queries wait for this replica's corrections. Otherwise the first batch
/// that corrects many meters would make them all, and hold up those queries meanwhile.
pub async fn prepare_guides(shard: &Arc<LocalShard>, span: Span) -> Result<()> {
    let folder = &shard.folder;
    let is_corrected = span.after < folder.superseded.last_change(Snapshot(u64::MAX));
    let segment = folder.shard_state.lock().segment_at(span.through).cloned();
    let segment = segment.filter(|_| is_corrected && folder.expected.is_asked());
    let Some((segment, columns)) = segment.zip(folder.key_columns()?) else { return Ok(()) };
    let open = move |shard: &Arc<LocalShard>| {
        let stored = StoredSegment::of(Source::open(&shard.folder, &segment)?);
        stored.batches()?;
        let units = stored.source.units()?;
        let blocks = Vec::from_iter((0..units.len()).filter(|&at| units[at].is_block()));
        Result::<_>::Ok((stored, blocks))
    };
    let (stored, blocks) = shard.io(open).await?;
    for at in blocks {
        let (stored, columns) = (stored.clone(), columns.clone());
        let prepare = move |_: &Arc<LocalShard>| {
            let unit = GuidedUnit::new(&stored, at, &columns);
            unit.places(&mut WantedSeries::from_iter([]))?.map(|_| unit.guide()).transpose()
        };
        shard.io(prepare).await?;
    }
    Ok(())
}
