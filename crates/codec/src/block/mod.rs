//! A block: many batches of rows, coded against each other.
//!
//! Most of a row says *what* was measured: a meter, its feeder, its tariff. Those columns repeat
//! together, batch after batch, and often in the same order. A block keeps each such tuple once, in
//! its *roster*, and a row only points there. Which columns these are is found from the data.
//!
//! ```text
//! head:  each column's carrier, and whether it is in the roster | the roster, as rows
//! page:  the other columns, as rows | the stretches of the roster that go with them
//! ```
//!
//! A page holds whole batches, and is decoded with the head alone. A reader thus skips the pages
//! that it does not need, and a damaged page costs no other.

mod condition;
mod picked;
mod read;
mod roster;
mod stretches;

use arrow::{
    array::{ArrayRef, UInt32Array},
    compute::{concat, take},
};
use tallyfold_model::Result;

pub use condition::Condition;
pub use read::BlockReader;

use crate::{Reader, Writer, column::carrier, corrupt, rows::CodedRows};
use roster::Roster;

/// Batches that take more memory than this once they are decoded are not made into a block.
const LARGEST_BLOCK_BYTES: usize = 16 << 20;

/// The coded parts of a block.
pub struct Block {
    /// What all of its pages need.
    pub head: Vec<u8>,
    /// The rows of each page's batches, one batch after another.
    pub pages: Vec<Vec<u8>>,
}

/// A batch as [`Writer::rows`] wrote it, and how many rows its owner believes it to have.
type Copy<'a> = (&'a [u8], usize);

impl Block {
    /// Codes the batches of each page. It fails if they are too large, or unlike in their columns.
    /// The originals may be dropped once it succeeds: it has read the block back and compared.
    pub fn pack(pages: &[Vec<Copy>]) -> Result<Self> {
        let batches = pages.iter().flatten().map(|&(bytes, rows)| {
            let coded = Reader::with_limit(bytes, LARGEST_BLOCK_BYTES).coded_rows()?;
            (coded.rows == rows).then_some(coded).ok_or_else(|| corrupt("its length is wrong"))
        });
        let batches = batches.collect::<Result<Vec<_>>>()?;
        let first = batches.first().ok_or_else(|| corrupt("it has no batch"))?;
        let tags = first.columns.iter().map(|bytes| Reader::new(bytes).u8());
        let tags = tags.collect::<Result<Vec<_>>>()?;
        let columns = joined(&batches, &tags)?;
        let bytes_apart = |at: usize| batches.iter().map(|batch| batch.columns[at].len()).sum();
        let roster = Roster::find(&columns, &Vec::from_iter((0..tags.len()).map(bytes_apart)));

        let mut block = Self { head: head(&tags, &columns, &roster)?, pages: Vec::new() };
        let (reader, mut start) = (BlockReader::untyped(&block.head)?, 0);
        for page in pages {
            let rows = page.iter().map(|(_, rows)| rows).sum();
            let columns: Vec<_> = columns.iter().map(|column| column.slice(start, rows)).collect();
            let own = columns.iter().enumerate().filter(|(at, _)| !roster.columns.contains(at));
            let mut out = Writer::new();
            out.columns(rows, &Vec::from_iter(own.map(|(_, column)| column.clone())))?;
            if !roster.columns.is_empty() {
                stretches::write(&mut out, &roster.places[start..][..rows]);
            }
            if reader.all_rows(&out.out, rows)?.columns() != columns {
                return Err(corrupt("it does not come back as it was"));
            }
            block.pages.push(out.into_bytes());
            start += rows;
        }
        Ok(block)
    }
}

/// Each column of all the batches.
fn joined(batches: &[CodedRows], tags: &[u8]) -> Result<Vec<ArrayRef>> {
    if batches.iter().any(|batch| batch.columns.len() != tags.len()) {
        return Err(corrupt("some batch lacks it"));
    }
    let mut room_bytes = LARGEST_BLOCK_BYTES;
    let columns = tags.iter().enumerate().map(|(at, &tag)| {
        let (carrier, mut parts) = (carrier(tag)?, Vec::new());
        for batch in batches {
            let part = batch.decode(at, &carrier)?;
            let left = room_bytes.checked_sub(part.get_buffer_memory_size());
            room_bytes = left.ok_or_else(|| corrupt("it is too large for a block"))?;
            parts.push(part);
        }
        concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref))).map_err(corrupt)
    });
    columns.collect()
}

fn head(tags: &[u8], columns: &[ArrayRef], roster: &Roster) -> Result<Vec<u8>> {
    let mut out = Writer::new();
    out.bytes(tags);
    out.ints(&Vec::from_iter((0..tags.len()).map(|at| roster.columns.contains(&at).into())));
    let rows = UInt32Array::from(roster.rows.clone());
    let tuples = roster.columns.iter().map(|&at| take(&columns[at], &rows, None).map_err(corrupt));
    out.columns(rows.len(), &tuples.collect::<Result<Vec<_>>>()?)?;
    Ok(out.into_bytes())
}
