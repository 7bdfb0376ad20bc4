//! Verifies what a scan takes in place of rows: the times and keys by which it passes over
//! segments, units, batches and tiles, the key index, and the stored totals. No digest covers
//! these.
//!
//! A new segment's are compared with its [verified](crate::verification) rows before it gets its
//! name. The totals and the tiles' zone maps lie under the hashes of their units, and the rest
//! under a *seal*.
//!
//! A segment without a seal, as format 3 wrote them, is compared as a whole before its first use in
//! each incarnation. If it fails it is quarantined: the ledger lists its batches again, and their
//! rows are taken out of its file or fetched.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use tallyfold_codec::{Block, BlockReader, Reader};
use tallyfold_model::{Error, KeySet, Result, TimeSpan, ZoneMap};

use crate::{
    batch::Batch,
    folder::Folder,
    log::Place,
    segment::{Segment, UnitReader, encloses},
    source::Source,
};

impl Folder {
    /// Whether a scan may pass over a segment, or over parts of it, as its index says.
    pub fn trusts_index(&self, segment: &Segment) -> bool {
        !self.verifies_rows()
            || segment.metadata.seal.is_some()
            || segment.is_index_verified.load(Relaxed)
    }

    /// The times and keys of a batch's verified copy, if some of them are not listed for it.
    pub fn unlisted_zone_map(&self, batch: &Batch, copy: &[u8]) -> Result<Option<ZoneMap>> {
        let table = self.around.tables.get().and_then(|tables| tables(self.shard.table));
        let table = table.ok_or_else(|| Error::unavailable("the ledger has yet to be heard"))?;
        if Reader::new(copy).row_count()? == 0 {
            return Ok(None);
        }
        let stored = Vec::from_iter(0..Reader::new(copy).column_count()?);
        let schema = table.spec.arrow_schema().project(&stored);
        let schema = schema.map_err(|error| Error::corrupt(error.to_string()))?.into();
        let column = |at: Option<usize>| {
            let rows = at.map(|at| Reader::new(copy).rows(&schema, Some(&[at])));
            rows.map(|rows| rows.map(|rows| rows.column(0).clone())).transpose()
        };
        let found = ZoneMap {
            times: column(table.spec.time_column)?.and_then(|it| TimeSpan::of(&it)),
            keys: column(table.spec.cluster_by)?.map(|it| KeySet::of(&it)).unwrap_or_default(),
        };
        let listed = ZoneMap { times: batch.times, keys: KeySet::clone(&batch.keys) };
        Ok((!encloses(&listed, &found)).then_some(found))
    }

    /// Drops the segments without seals whose batches have all expired, if their rows bear that out.
    pub fn drop_spent_segments(self: &Arc<Self>) {
        let spent = self.shard_state.lock().spent_segments();
        for segment in spent {
            // One that fails is quarantined, or else written anew like any that has lost most
            // batches.
            if Source::open(self, &segment).and_then(|it| it.verify_index(|_| false)).is_ok() {
                self.shard_state.lock().drop_spent(&segment);
            }
        }
    }

    /// Whether a batch in the log has just the times and keys that are listed for it. If it has others,
    /// they are listed from now on.
    pub fn has_its_zone_map(&self, batch: &Batch, place: &Place) -> Result<bool> {
        let unlisted = self.unlisted_zone_map(batch, &self.read_verified(batch, place)?)?;
        let Some(found) = unlisted else {
            place.note_true_zone_map();
            return Ok(true);
        };
        self.shard_state.lock().widen(batch.id.position(), found);
        Ok(false)
    }

    /// Quarantines a segment whose index is not true of its rows, and returns the error for its
    /// reader.
    pub fn mark_index_corrupt(&self, segment: &Arc<Segment>) -> Error {
        if !self.shard_state.lock().is_current(segment) {
            return self.overtaken();
        }
        self.report(&segment.path, |shard_state| shard_state.quarantine_for_good(segment));
        self.damaged()
    }
}

/// Whether the zone maps, the totals and the keys of a new block are true of its rows.
pub fn is_true_of_its_rows(Block { head, body, keys }: &Block) -> Result<bool> {
    let block = BlockReader::untyped(head, Arc::new(body.clone()))?;
    for (column, listed) in keys {
        let sorted = |mut hashes: Vec<u64>| {
            hashes.sort_unstable();
            hashes
        };
        if block.key_hashes(*column)?.map(sorted) != Some(sorted(listed.clone())) {
            return Ok(false);
        }
    }
    block.has_true_totals()
}

impl Source {
    /// Fails unless a reader that `takes` some batches may go by the segment's index.
    pub fn verify_index(self: &Arc<Self>, takes: impl Fn(&Batch) -> bool) -> Result<()> {
        let Self { folder, segment, open } = &**self;
        if folder.trusts_index(segment) {
            return Ok(());
        }
        if !open.follows_from_its_list().ok_or_else(|| folder.lose(segment))? {
            return Err(folder.mark_index_corrupt(segment));
        }
        let units = self.units()?;
        let key_index = open.whole_key_index().ok_or_else(|| self.report_damage(false));
        for (at, unit) in units.iter().enumerate() {
            if segment.units_with_verified_index.lock().contains(&at) {
                continue;
            }
            self.verify_rows(at, &takes)?;
            // Damaged or wrong rows say nothing of an index, and their segment is to be written anew.
            if !segment.verified_units.lock().contains(&at) {
                continue;
            }
            let is_left_out = |hash| key_index.as_ref().is_ok_and(|it| it.leaves_out(hash, at));
            let is_true = self.is_true_of_unit(unit, is_left_out).inspect_err(|_| {
                // It may have been damaged since its rows were verified, which the next try must
                // see.
                segment.verified_units.lock().remove(&at);
            });
            if !is_true? {
                return Err(folder.mark_index_corrupt(segment));
            }
            segment.units_with_verified_index.lock().insert(at);
        }
        let is_verified = segment.units_with_verified_index.lock().len() == units.len();
        segment.is_index_verified.fetch_or(is_verified, Relaxed);
        Ok(())
    }

    fn is_true_of_unit(
        self: &Arc<Self>,
        unit: &UnitReader,
        is_left_out: impl Fn(u64) -> bool,
    ) -> Result<bool> {
        let batches = self.contents()?.stored(unit.places.clone()).map(|(batch, _)| batch);
        let members = Vec::from_iter(batches.enumerate());
        for ((_, batch), (_, copy)) in members.iter().zip(self.restore(unit, &members)?) {
            if self.folder.unlisted_zone_map(batch, &copy)?.is_some() {
                return Ok(false);
            }
        }
        let indexed = unit.unit.storage.indexed_columns;
        if !unit.is_block() {
            return Ok(indexed == 0);
        }
        let (head, body) = self.block(unit)?;
        let block = BlockReader::untyped(&head, body)?;
        for column in (0..u32::BITS as usize).filter(|column| indexed >> column & 1 == 1) {
            if block.key_hashes(column)?.is_none_or(|all| all.into_iter().any(&is_left_out)) {
                return Ok(false);
            }
        }
        block.has_true_totals()
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};
    use tallyfold_codec::{BatchMetadata, Batches, Writer};

    use super::*;

    /// Sixteen readings of each of four meters.
    fn block() -> Block {
        let mut batches = Batches::new(vec![BatchMetadata { rows: 4, times: None }; 16]).unwrap();
        for batch in 0..16 {
            let readings = (0..4).map(|row| (batch * 4 + row) * 37 % 101);
            let columns = [vec![1 << 30, 7, 1 << 20, 99], readings.collect()];
            let columns = columns.map(|values| Arc::new(Int64Array::from(values)) as ArrayRef);
            let mut out = Writer::new();
            out.columns(4, &columns).unwrap();
            batches.fill_from_copy(batch as usize, &out.into_bytes()).unwrap();
        }
        Block::write(&batches, 1000).unwrap()
    }

    #[test]
    fn a_new_block_with_a_wrong_key_is_refused() {
        let mut block = block();
        assert_eq!(is_true_of_its_rows(&block), Ok(true));
        block.keys[0].1[0] ^= 1;
        assert_eq!(is_true_of_its_rows(&block), Ok(false));
    }

    #[test]
    fn a_new_block_with_a_wrong_zone_map_is_refused() {
        let mut block = block();
        // The flags of a column with a zone map, its least value 0, and the distance to its greatest.
        let is_zone = |bytes: &[u8]| bytes[0] & !4 == 9 && bytes[1..] == [0, 100];
        let zone = block.head.windows(3).position(is_zone).unwrap();
        block.head[zone + 2] = 99;
        assert_eq!(is_true_of_its_rows(&block), Ok(false));
    }
}
