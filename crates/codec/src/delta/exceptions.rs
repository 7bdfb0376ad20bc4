//! The few rows of a column that differ from all the others, as corrections do in their times.

use super::{
    numbers::{Naturals, RoundNumbers},
    rans::Coder,
};

/// A column is nearly constant if at most one row in so many differs from the first.
const ROWS_PER_EXCEPTION: usize = 16;
/// About what one takes. A copy may have less for each, if they come in runs.
const EXCEPTION_BYTES: usize = 3;

/// Each row that differs from the first, with its value, if that beats a coding in so many bytes.
pub fn exceptions(values: &[i64], coded_bytes: usize) -> Option<Vec<(usize, i64)>> {
    let most = (values.len() / ROWS_PER_EXCEPTION).min(coded_bytes / EXCEPTION_BYTES);
    let others = values.iter().copied().enumerate().filter(|&(_, value)| value != values[0]);
    Some(Vec::from_iter(others.take(most + 1))).filter(|found| found.len() <= most)
}

/// The model of their rows and values.
#[derive(Default)]
pub struct Exceptions {
    counts: Naturals,
    gaps: Naturals,
    distances: RoundNumbers,
}

impl Exceptions {
    /// Codes those among so many rows. They go from the last to the first, since they tend to be appended.
    pub fn code(
        &mut self,
        coder: &mut impl Coder,
        usual: i64,
        mut exceptions: Vec<(usize, i64)>,
        rows: usize,
    ) -> Vec<(usize, i64)> {
        exceptions.resize(self.counts.count(coder, exceptions.len(), rows), (0, usual));
        let mut last = rows - 1;
        for (row, value) in exceptions.iter_mut().rev() {
            *row = last - self.gaps.count(coder, last - *row, last);
            *value = usual.wrapping_sub(self.distances.code(coder, usual.wrapping_sub(*value)));
            last = row.saturating_sub(1);
        }
        exceptions
    }
}
