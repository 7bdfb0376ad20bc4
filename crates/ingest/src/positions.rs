//! Where the rows of a [`Part`] stood in their batch, so that it can be given back as it was sent.

use arrow::{
    array::{BooleanArray, RecordBatch, UInt32Array},
    buffer::BooleanBuffer,
    compute::{concat_batches, filter_record_batch, take_record_batch},
    datatypes::SchemaRef,
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Entry, Error, Part, Result};

/// Some ascending positions, as the gap before each run of them and its length.
pub fn encode(positions: &[u32]) -> Vec<u8> {
    let (mut gaps, mut lengths, mut end) = (Vec::new(), Vec::new(), 0);
    for run in positions.chunk_by(|one, next| one + 1 == *next) {
        gaps.push(run[0] - end);
        lengths.push(run.len() as u32);
        end = run[run.len() - 1] + 1;
    }
    let mut out = Writer::new();
    out.varint(gaps.len() as u64);
    out.counts(&gaps);
    out.counts(&lengths);
    out.into_bytes()
}

/// The inverse of [`encode`], for positions among so many rows.
pub fn decode(coded: &[u8], rows: u32) -> Result<Vec<u32>> {
    let beyond = || Error::corrupt("a part has rows beyond the end of its batch");
    let mut input = Reader::new(coded);
    let runs = Some(input.count()?).filter(|&runs| runs <= rows as usize).ok_or_else(beyond)?;
    let gaps = input.counts(runs, rows as usize)?;
    let (mut positions, mut end) = (Vec::new(), 0u32);
    for (gap, length) in gaps.into_iter().zip(input.counts(runs, rows as usize)?) {
        let start = end.saturating_add(gap);
        end = Some(start.saturating_add(length)).filter(|&end| end <= rows).ok_or_else(beyond)?;
        positions.extend(start..end);
    }
    Ok(positions)
}

/// Where the rows of a stored part stood, of which so many are left. Nothing says which an erasure has
/// taken, so the others then keep their order only among themselves.
pub fn of(part: Option<&Part>, stored_rows: usize) -> Result<Vec<u32>> {
    let Some(part) = part else { return Ok((0..stored_rows as u32).collect()) };
    let mut positions = decode(&part.positions, part.batch_rows)?;
    if positions.len() < stored_rows {
        return Err(Error::corrupt("a part has more rows than positions"));
    }
    positions.truncate(stored_rows);
    Ok(positions)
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

/// Some rows of one batch, each with its position there.
pub struct Placed {
    /// The rows.
    pub rows: RecordBatch,
    /// One for each.
    pub positions: Vec<u32>,
}

impl Placed {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_come_back_and_a_run_takes_a_few_bytes() {
        let all_but_one = Vec::from_iter((0..2000).filter(|&at| at != 77));
        for positions in [vec![], vec![1999], Vec::from_iter((0..2000).step_by(3)), all_but_one] {
            let coded = encode(&positions);
            assert_eq!(decode(&coded, 2000).unwrap(), positions);
            assert!(coded.len() < 200, "{} bytes", coded.len());
        }
        assert!(decode(&encode(&[5, 9]), 9).is_err());
    }
}
