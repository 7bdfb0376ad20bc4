//! Where the rows of a [`Part`] stood in their batch, so that it can be given back as it was sent.

use arrow::{
    array::{BooleanArray, RecordBatch, UInt32Array},
    buffer::BooleanBuffer,
    compute::{concat_batches, filter_record_batch, take_record_batch},
    datatypes::SchemaRef,
};
use tallyfold_model::{Entry, Error, Part, PartitionId, Result};
pub use tallyfold_store::runs::{decode, encode};

/// Where in their batch the rows of a part stood, which must be so many.
pub fn of(part: &Part, rows: usize) -> Result<Vec<u32>> {
    let positions = Some(decode(&part.positions, part.batch_rows)?).filter(|it| it.len() == rows);
    positions.ok_or_else(|| Error::corrupt("a part has not as many rows as positions"))
}

/// The rows of a batch that none of some parts has. It is `None` if that cannot be told.
pub fn lacking<'a>(parts: impl Iterator<Item = &'a Entry>, rows: u32) -> Result<Option<Vec<u32>>> {
    let mut is_lacking = vec![true; rows as usize];
    for entry in parts {
        let Some(part) = entry.part.as_ref().filter(|part| part.batch_rows == rows) else {
            return Ok(None);
        };
        decode(&part.positions, rows)?.into_iter().for_each(|at| is_lacking[at as usize] = false);
    }
    Ok(Some((0..rows).filter(|&at| is_lacking[at as usize]).collect()))
}

/// Whether the parts that were found of one identity are a whole batch.
pub fn are_all(parts: &[(PartitionId, Entry)]) -> bool {
    let parts = parts.iter().map(|(_, entry)| entry);
    parts.clone().any(|it| it.part.is_none()) || Entry::are_whole(parts)
}

/// Some rows of one batch, each with its position there.
pub struct Placed {
    /// The rows.
    pub rows: RecordBatch,
    /// One for each.
    pub positions: Vec<u32>,
}

impl Placed {
    /// Turns positions in a stored part into positions in its batch.
    pub fn within(mut self, part: Option<&Part>) -> Result<Self> {
        let Some(part) = part else { return Ok(self) };
        let in_batch = decode(&part.positions, part.batch_rows)?;
        for position in &mut self.positions {
            let beyond = || Error::corrupt("a part has more rows than positions");
            *position = *in_batch.get(*position as usize).ok_or_else(beyond)?;
        }
        Ok(self)
    }

    /// Those of its rows that a mask has.
    pub fn only(&self, mask: BooleanBuffer) -> Result<Self> {
        let positions = mask.set_indices().map(|row| self.positions[row]).collect();
        let rows = filter_record_batch(&self.rows, &BooleanArray::from(mask));
        Ok(Self { rows: rows.map_err(|_| Error::met_a_bug())?, positions })
    }

    /// The rows of several parts, in the order of their positions.
    pub fn merged(schema: &SchemaRef, mut parts: Vec<Self>) -> Result<RecordBatch> {
        if parts.len() == 1 {
            return Ok(parts.remove(0).rows);
        }
        let positions = parts.iter().flat_map(|part| &part.positions);
        let mut order = Vec::from_iter(positions.zip(0..));
        order.sort();
        let order = UInt32Array::from_iter_values(order.into_iter().map(|(_, row)| row));
        concat_batches(schema, parts.iter().map(|part| &part.rows))
            .and_then(|rows| take_record_batch(&rows, &order))
            .map_err(|error| Error::corrupt(format!("some parts make no batch: {error}")))
    }
}
