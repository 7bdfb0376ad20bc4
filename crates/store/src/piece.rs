//! Batches as they come off the disk, and their decoding into rows or back into copies.
//!
//! Bytes that pass their checksum and do not decode are an error, but are not marked as damaged.
//! Every replica has the same, and would give up its copy for the same mistake.

use std::{ops::Range, sync::Arc};

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use tallyfold_codec::{BlockReader, Condition};
use tallyfold_model::{Error, Result};

use crate::{Scanned, batch::Batch};

/// What one read gives.
pub enum Piece {
    Copy(Batch, Bytes),
    /// Some batches of a page, in order, each with its rows there.
    Page {
        head: Bytes,
        page: Bytes,
        batches: Vec<(Batch, Range<usize>)>,
    },
}

pub type Pieces = Box<dyn Iterator<Item = Result<Piece>> + Send>;

/// Decodes a block's head once for all the pages that come in a row.
#[derive(Default)]
struct LastBlock(Option<(Bytes, BlockReader)>);

impl LastBlock {
    fn reader(
        &mut self,
        head: Bytes,
        open: impl FnOnce(&[u8]) -> Result<BlockReader>,
    ) -> Result<&BlockReader> {
        let reader = match self.0.take() {
            Some((last, reader)) if last.as_ptr() == head.as_ptr() => reader,
            _ => open(&head)?,
        };
        Ok(&self.0.insert((head, reader)).1)
    }
}

/// The whole table's schema, the columns to decode, and what their rows must meet.
type Wish = (SchemaRef, Vec<usize>, Vec<Condition>);

/// Some columns of each piece's rows.
pub fn rows(pieces: Pieces, wish: Arc<Wish>) -> impl Iterator<Item = Result<Scanned>> + Send {
    let (mut block, mut alone) = (LastBlock::default(), None);
    pieces.map(move |piece| {
        let (schema, columns, conditions) = &*wish;
        match piece? {
            Piece::Copy(batch, copy) => {
                let alone = alone.get_or_insert_with(|| {
                    BlockReader::without_roster(schema, columns, conditions)
                });
                let (reader, read_rows) =
                    (alone.as_ref().map_err(Error::clone)?, batch.rows as usize);
                Ok(Scanned { rows: reader.all_rows(&copy, read_rows)?, read_rows })
            }
            Piece::Page { head, page, batches } => {
                let runs = batches.chunk_by(|(_, a), (_, b)| a.end == b.start);
                let wanted: Vec<_> =
                    runs.map(|run| run[0].1.start..run[run.len() - 1].1.end).collect();
                let open = |head: &[u8]| BlockReader::new(head, schema, columns, conditions);
                let rows = block.reader(head, open)?.rows(&page, &wanted)?;
                Ok(Scanned { rows, read_rows: wanted.iter().map(Range::len).sum() })
            }
        }
    })
}

/// Each piece's batches, with the bytes that they were put as.
pub fn copies(pieces: Pieces) -> impl Iterator<Item = Result<Vec<(Batch, Bytes)>>> {
    let mut block = LastBlock::default();
    pieces.map(move |piece| match piece? {
        Piece::Copy(batch, copy) => Ok(vec![(batch, copy)]),
        Piece::Page { head, page, batches } => {
            let (batches, wanted): (Vec<_>, Vec<_>) = batches.into_iter().unzip();
            let copies = block.reader(head, BlockReader::untyped)?.copies(&page, &wanted)?;
            let tight = copies.into_iter().map(|copy| copy.into_boxed_slice().into());
            Ok(batches.into_iter().zip(tight).collect())
        }
    })
}
