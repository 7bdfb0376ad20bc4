//! A segment of release 0.1.
//!
//! ```text
//! index | head | page | page | head | page | copy | ... | index again | size of an index: u32
//! ```
//!
//! A head has the distinct tuples of the columns that repeat. A page has the other columns of some
//! batches, and the stretches of those tuples that go with their rows.

use std::iter;

use arrow::{
    array::{ArrayRef, UInt32Array},
    compute::take,
};
use bytes::Bytes;
use crc32c::crc32c;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};
use tallyfold_store::import::OVERHEAD_BYTES;

use crate::format4::store::{Batch, Listing};

const HEAD: i64 = 1;
const PAGE: i64 = 2;

/// A segment's list of batches, and the copy of each that is not damaged.
pub fn read(index: &[u8], file: &Bytes) -> Result<(Listing, Vec<Option<Bytes>>)> {
    let mut input = Reader::new(index);
    let listing = Listing::read(&mut input)?;
    let _copies_bytes = input.varint()?;
    let part_of_batch = input.ints(listing.batches.len())?;
    let parts = input.count()?;
    let checksums = input.raw(parts * size_of::<u32>())?.as_chunks().0;
    let kinds = input.ints(parts)?;
    let lengths = input.ints(parts)?;
    let mut members = vec![Vec::new(); parts];
    for (place, part) in part_of_batch.into_iter().enumerate() {
        members.get_mut(part as usize).ok_or_else(malformed)?.push(place);
    }

    let mut copies = vec![None; listing.batches.len()];
    let mut end = OVERHEAD_BYTES + index.len();
    let mut head = None;
    for (at, places) in members.iter().enumerate() {
        let start = end;
        end = end.saturating_add(lengths[at] as usize);
        let part =
            file.get(start..end).filter(|it| crc32c(it) == u32::from_le_bytes(checksums[at]));
        let batches = Vec::from_iter(places.iter().map(|&place| &listing.batches[place]));
        let mut found = Vec::new();
        match (kinds[at], part, &head) {
            (HEAD, ..) => head = part.map(Head::read).transpose()?,
            (PAGE, Some(page), Some(head)) => found = head.copies(page, &batches)?,
            (PAGE, ..) | (_, None, _) => {}
            (_, Some(copy), _) => found = vec![file.slice_ref(copy)],
        }
        places.iter().zip(found).for_each(|(&place, copy)| copies[place] = Some(copy));
    }
    Ok((listing, copies))
}

struct Head {
    is_shared: Vec<i64>,
    tuples: Vec<ArrayRef>,
}

impl Head {
    fn read(bytes: &[u8]) -> Result<Self> {
        let mut input = Reader::new(bytes);
        let columns = input.bytes()?.len();
        Ok(Self { is_shared: input.ints(columns)?, tuples: input.untyped_columns()? })
    }

    fn copies(&self, page: &[u8], batches: &[&Batch]) -> Result<Vec<Bytes>> {
        let mut input = Reader::new(page);
        let mut own = input.untyped_columns()?.into_iter();
        let places = match self.tuples.first() {
            Some(tuples) => read_stretches(&mut input, tuples.len())?,
            None => UInt32Array::from(Vec::<u32>::new()),
        };
        let mut shared = self.tuples.iter().filter_map(|column| take(column, &places, None).ok());
        let rows: usize = batches.iter().map(|batch| batch.stored_rows as usize).sum();
        let columns = self.is_shared.iter().map(|&is_shared| {
            let column = if is_shared == 0 { own.next() } else { shared.next() };
            column.filter(|column| column.len() == rows).ok_or_else(malformed)
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let mut end = 0;
        let copies = batches.iter().map(|batch| {
            let rows = batch.stored_rows as usize;
            let mut out = Writer::new();
            out.columns(rows, &Vec::from_iter(columns.iter().map(|it| it.slice(end, rows))))?;
            end += rows;
            Ok(out.into_bytes().into())
        });
        copies.collect()
    }
}

/// Each stretch is stored as its distance from the end of the one before, and its length.
fn read_stretches(input: &mut Reader, tuples: usize) -> Result<UInt32Array> {
    let count = input.count()?;
    let mut places = Vec::new();
    let mut end = 0i64;
    for (jump, length) in iter::zip(input.ints(count)?, input.ints(count)?) {
        let start = end.saturating_add(jump);
        end = start.saturating_add(length);
        if start < 0 || end > tuples as i64 {
            return Err(malformed());
        }
        places.extend(start as u32..end as u32);
    }
    Ok(places.into())
}

fn malformed() -> Error {
    Error::corrupt("a segment of version 0.1 is malformed")
}
