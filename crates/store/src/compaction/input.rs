//! The batches of a new unit in memory, as copies or within the blocks of old segments.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use tallyfold_codec::{BatchMetadata, Batches, BlockReader, Reader};
use tallyfold_model::Result;

use crate::source::copy_of;

/// A batch for a new unit, in memory.
pub enum Input {
    Copy(Bytes),
    InBlock(Arc<BlockReader>, usize),
}

/// A block, and for each input that lies in it, its place there and its position among the inputs.
type BlockInputs<'a> = (&'a Arc<BlockReader>, Vec<(usize, usize)>);

fn by_block(inputs: &[Input]) -> Vec<BlockInputs<'_>> {
    let mut blocks: Vec<BlockInputs> = Vec::new();
    for (at, input) in inputs.iter().enumerate() {
        let Input::InBlock(block, place) = input else { continue };
        match blocks.iter_mut().rfind(|(known, _)| Arc::ptr_eq(known, block)) {
            Some((_, pairs)) => pairs.push((*place, at)),
            None => blocks.push((block, vec![(*place, at)])),
        }
    }
    blocks
}

pub fn decode(batch_metadata: &[BatchMetadata], inputs: &[Input]) -> Result<Batches> {
    let mut batches = Batches::new(batch_metadata.to_vec())?;
    let blocks = by_block(inputs);
    let mut copies = Vec::new();
    for (at, input) in inputs.iter().enumerate() {
        if let Input::Copy(copy) = input {
            copies.push((Reader::new(copy).column_count()?, at, copy));
        }
    }
    // Batches from before an `ADD COLUMN` have fewer columns, and the widest must come first.
    let widths = copies.iter().map(|it| it.0).chain(blocks.iter().map(|it| it.0.columns()));
    for width in BTreeSet::from_iter(widths).into_iter().rev() {
        for (_, at, copy) in copies.iter().filter(|it| it.0 == width) {
            batches.fill_from_copy(*at, copy)?;
        }
        for (block, pairs) in blocks.iter().filter(|it| it.0.columns() == width) {
            block.restore(pairs, &mut batches)?;
        }
    }
    Ok(batches)
}

/// Each input as a copy. The batches of one block are decoded together, since they share its tiles.
pub fn copies_of(batch_metadata: &[BatchMetadata], inputs: &[Input]) -> Result<Vec<Bytes>> {
    let mut copies = Vec::from_iter(inputs.iter().map(|input| match input {
        Input::Copy(copy) => copy.clone(),
        Input::InBlock(..) => Bytes::new(),
    }));
    for (block, pairs) in by_block(inputs) {
        let mut batches = Batches::new(pairs.iter().map(|&(_, at)| batch_metadata[at]).collect())?;
        let places = pairs.iter().map(|&(place, _)| place);
        block.restore(&Vec::from_iter(places.zip(0..)), &mut batches)?;
        for (nth, &(_, at)) in pairs.iter().enumerate() {
            copies[at] = copy_of(&batches, nth)?;
        }
    }
    Ok(copies)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use arrow::array::{ArrayRef, Int64Array};
    use parking_lot::Mutex;
    use tallyfold_codec::{Block, Storage, Writer};
    use tallyfold_model::Error;

    use super::*;

    struct CountedBody {
        body: Bytes,
        read_bytes: Mutex<usize>,
    }

    impl Storage for CountedBody {
        fn read(&self, range: Range<usize>) -> Option<Bytes> {
            *self.read_bytes.lock() += range.len();
            self.body.read(range)
        }

        fn report_damage(&self, is_essential: bool) -> Error {
            self.body.report_damage(is_essential)
        }
    }

    #[test]
    fn batches_from_before_and_after_a_new_column_share_a_block() {
        let batch_metadata = [BatchMetadata { rows: 3, times: None }; 3];
        let ids: ArrayRef = Arc::new(Int64Array::from(vec![1, 2, 3]));
        let nulls: ArrayRef = Arc::new(Int64Array::new_null(3));
        let copy = |columns: &[&ArrayRef]| {
            let mut out = Writer::new();
            out.columns(3, &Vec::from_iter(columns.iter().copied().cloned())).unwrap();
            Bytes::from(out.into_bytes())
        };
        let block_of = |inputs: &[Input]| {
            let Block { head, body, .. } =
                Block::write(&decode(&batch_metadata, inputs).unwrap(), 1000).unwrap();
            BlockReader::untyped(&head, Arc::new(body)).unwrap()
        };
        let narrow = block_of(&[(); 3].map(|()| Input::Copy(copy(&[&ids]))));
        let wide = copy(&[&ids, &ids]);
        let mixed = block_of(&[
            Input::InBlock(narrow, 1),
            Input::Copy(copy(&[&ids])),
            Input::Copy(wide.clone()),
        ]);
        let back =
            copies_of(&batch_metadata, &[0, 1, 2].map(|at| Input::InBlock(mixed.clone(), at)));
        let padded = copy(&[&ids, &nulls]);
        assert_eq!(back.unwrap(), [padded.clone(), padded, wide]);
    }

    #[test]
    fn a_block_is_decoded_once_when_its_batches_become_copies_again() {
        let batch_metadata = [BatchMetadata { rows: 10, times: None }; 50];
        let copies = Vec::from_iter((0..50i64).map(|batch| {
            let values = (0..10).map(|row| (batch * 10 + row).pow(3));
            let column: ArrayRef = Arc::new(Int64Array::from_iter_values(values));
            let mut out = Writer::new();
            out.columns(10, &[column]).unwrap();
            Bytes::from(out.into_bytes())
        }));
        let mut inputs = Vec::from_iter(copies.iter().cloned().map(Input::Copy));
        let Block { head, body, .. } =
            Block::write(&decode(&batch_metadata, &inputs).unwrap(), 1000).unwrap();
        let counted = Arc::new(CountedBody { body, read_bytes: Mutex::default() });
        let block = BlockReader::untyped(&head, counted.clone()).unwrap();
        (0..50).step_by(2).for_each(|at| inputs[at] = Input::InBlock(block.clone(), at));
        assert_eq!(copies_of(&batch_metadata, &inputs).unwrap(), copies);
        assert!(*counted.read_bytes.lock() <= counted.body.len());
    }
}
