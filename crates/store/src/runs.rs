//! Positions of rows in a batch, coded as runs.

use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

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
    let beyond = || Error::corrupt("a position is beyond the end of its batch");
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
