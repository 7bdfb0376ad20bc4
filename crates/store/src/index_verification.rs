//! Makes sure of what a scan takes in place of rows: the zone maps by which it passes over
//! segments, units, batches and tiles, the key index, and the stored totals. No digest covers these.
//!
//! A batch in the log is passed over only by a zone map that was taken from its verified rows. A
//! new segment's are compared with its verified rows before it gets its
//! name. The totals and the tiles' zone maps then lie under the hashes of their units, and the rest
//! under the segment's *seal*.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_codec::{BatchRows, Batches, Block, BlockReader};
use tallyfold_model::{KeySet, Result, TableSpec, TimeSpan, ZoneMap};

/// Takes the zone map of some rows, and decodes only the columns that it needs.
pub fn zone_map_of(table: &TableSpec, rows: &BatchRows) -> Result<ZoneMap> {
    if rows.count()? == 0 {
        return Ok(ZoneMap::default());
    }
    let column = |at: Option<usize>| {
        at.map(|at| rows.values(at, &table.columns[at].column_type.arrow())).transpose()
    };
    Ok(ZoneMap {
        times: column(table.time_column)?.and_then(|it| TimeSpan::of(&it)),
        keys: column(table.cluster_by)?.map(|it| KeySet::of(&it)).unwrap_or_default(),
    })
}

/// Decodes a new block into empty space, and says whether its zone maps, totals and keys are true of its rows.
pub fn read_back(Block { head, body, keys }: &Block, into: &mut Batches) -> Result<bool> {
    let block = BlockReader::untyped(head, Arc::new(body.clone()))?;
    for (column, listed) in keys {
        let sorted = |hashes: &[u64]| BTreeSet::from_iter(hashes.iter().copied());
        if !block
            .key_hashes(*column)?
            .is_some_and(|it| it == *listed || sorted(&it) == sorted(listed))
        {
            return Ok(false);
        }
    }
    block.read_back(into)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};
    use tallyfold_codec::{BatchMetadata, Batches, Writer};

    use super::*;

    fn space() -> Batches {
        Batches::new(vec![BatchMetadata { rows: 4, times: None }; 16]).unwrap()
    }

    fn is_true_of_its_rows(block: &Block) -> Result<bool> {
        read_back(block, &mut space())
    }

    /// Sixteen readings of each of four meters.
    fn block() -> Block {
        let mut batches = space();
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
