//! The memory for values that a node's queries compute, as opposed to those that they read.
//!
//! A short statement can ask for terabytes, and an allocation that fails ends the process. So
//! whatever can give more bytes than it is given first claims the most that it may take, and then has
//! its result counted for as long as that lives. Nothing is ever given back by hand: the room keeps
//! weak references, and forgets those that have died.

use std::{
    ops::Range,
    sync::{Arc, Weak},
};

use arrow::{
    array::{Array, ArrayRef, AsArray, NullArray, OffsetSizeTrait},
    datatypes::DataType,
};
use datafusion::error::Result;
use parking_lot::Mutex;
use tallyfold_model::{Code, Error};

use crate::error::carry;

/// A statement has too few expressions for such values to add up to much.
const UNCOUNTED_BYTES: usize = 32 << 10;
/// A quarter of the room is kept for claims up to this, so that a greedy query fails alone.
pub(crate) const MODEST_BYTES: usize = 1 << 20;
/// Text is addressed by 32-bit offsets.
const LARGEST_BYTES: usize = 1 << 30;

#[derive(Debug)]
pub(crate) struct Room {
    limit_bytes: usize,
    held: Mutex<Vec<(Weak<dyn Array>, usize)>>,
}

/// Some of the room, until this is dropped. The empty array is only there for the room to refer to.
#[derive(Debug)]
pub(crate) struct Claim(ArrayRef);

impl Room {
    pub(crate) fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, held: Mutex::default() })
    }

    /// Sets room aside for what is about to be made.
    pub(crate) fn claim(&self, bytes: usize) -> Result<Claim> {
        let claim = Claim(Arc::new(NullArray::new(0)));
        self.count(&claim.0, bytes).map(|()| claim)
    }

    /// Counts values that have been made, until they are dropped.
    pub(crate) fn hold(&self, values: ArrayRef) -> Result<ArrayRef> {
        self.count(&values, total_bytes(&values)).map(|()| values)
    }

    fn count(&self, owner: &ArrayRef, bytes: usize) -> Result<()> {
        if bytes <= UNCOUNTED_BYTES {
            return Ok(());
        }
        let limit_bytes = self.limit_bytes / 4 * if bytes <= MODEST_BYTES { 4 } else { 3 };
        let mut held = self.held.lock();
        held.retain(|(owner, _)| owner.strong_count() > 0);
        let held_bytes: usize = held.iter().map(|(_, bytes)| bytes).sum();
        if bytes > LARGEST_BYTES || held_bytes + bytes > limit_bytes {
            let who = "the values that this query and those beside it compute";
            let message = format!("{who} need more memory than one node has for them");
            return Err(carry(Error::new(Code::TooLarge, message)));
        }
        held.push((Arc::downgrade(owner), bytes));
        Ok(())
    }
}

/// Whether all values of a type take the same few bytes.
pub(crate) fn is_fixed(data_type: &DataType) -> bool {
    data_type.is_primitive() || matches!(data_type, DataType::Boolean | DataType::Null)
}

/// What the values take, however large the buffers are that they are a slice of.
pub(crate) fn total_bytes(values: &dyn Array) -> usize {
    bytes_of(values, 0..values.len())
}

/// What the largest of the values takes.
pub(crate) fn widest_bytes(values: &dyn Array) -> usize {
    // A scan may ask this of every batch.
    if let Some(texts) = values.as_string_opt::<i32>() {
        return texts.offsets().lengths().max().unwrap_or(0) + size_of::<i32>();
    }
    let rows = if is_fixed(values.data_type()) { 1 } else { values.len() };
    (0..rows).map(|row| bytes_of(values, row..row + 1)).max().unwrap_or(0)
}

fn bytes_of(values: &dyn Array, rows: Range<usize>) -> usize {
    fn span<O: OffsetSizeTrait>(offsets: &[O], rows: &Range<usize>) -> Range<usize> {
        offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
    }
    let viewed = |views: &[u128]| views[rows.clone()].iter().map(|&it| it as u32 as usize).sum();
    let contents = match values.data_type() {
        DataType::Utf8 => span(values.as_string::<i32>().offsets(), &rows).len(),
        DataType::LargeUtf8 => span(values.as_string::<i64>().offsets(), &rows).len(),
        DataType::Binary => span(values.as_binary::<i32>().offsets(), &rows).len(),
        DataType::LargeBinary => span(values.as_binary::<i64>().offsets(), &rows).len(),
        DataType::Utf8View => viewed(values.as_string_view().views()),
        DataType::BinaryView => viewed(values.as_binary_view().views()),
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            bytes_of(lists.values(), span(lists.offsets(), &rows))
        }
        DataType::Struct(_) => {
            values.as_struct().columns().iter().map(|field| bytes_of(field, rows.clone())).sum()
        }
        _ => 0,
    };
    contents + rows.len() * values.data_type().primitive_width().unwrap_or(size_of::<i32>())
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn values_count_while_they_live_and_modest_ones_have_room_of_their_own() {
        let room = Room::new(8 * MODEST_BYTES);
        let values = room.hold(Arc::new(Int64Array::from_value(7, 6 * MODEST_BYTES / 8))).unwrap();
        assert!(room.claim(MODEST_BYTES + 1).is_err());
        let modest = [room.claim(MODEST_BYTES).unwrap(), room.claim(MODEST_BYTES).unwrap()];
        assert!(room.claim(MODEST_BYTES).is_err());
        drop((values, modest));
        room.claim(6 * MODEST_BYTES).unwrap();
    }
}
