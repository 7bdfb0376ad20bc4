//! The distinct tuples of some columns, with the order in which they tend to come.

use std::{borrow::Cow, ops::Range};

use super::tuples::{Tuples, UNKNOWN};
use crate::{scalars::zigzag, survey::only_value};

/// Tuples are looked up for so many rows at a time, which stay in the CPU's cache.
const CHUNK_ROWS: usize = 2048;

/// One column, in which rows have the same code just if they have the same value.
pub(crate) struct Comparable<'a> {
    pub codes: Cow<'a, [i64]>,
    /// Where each row's code is, unless each row has its own.
    pub index: Option<&'a [u32]>,
}

impl<'a> Comparable<'a> {
    pub fn plain(codes: impl Into<Cow<'a, [i64]>>) -> Self {
        Self { codes: codes.into(), index: None }
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> i64 {
        self.codes[self.index.map_or(row, |index| index[row] as usize)]
    }

    pub fn slice(&self, rows: Range<usize>) -> Cow<'_, [i64]> {
        match self.index {
            Some(index) => index[rows].iter().map(|&at| self.codes[at as usize]).collect(),
            None => Cow::Borrowed(&self.codes[rows]),
        }
    }

    /// The code that some rows all have, if that is quickly seen.
    pub fn only_code(&self, rows: Range<usize>) -> Option<i64> {
        match self.index {
            Some(index) => only_value(&index[rows]).map(|at| self.codes[at as usize]),
            None => only_value(&self.codes[rows]),
        }
    }

    pub fn is_constant(&self) -> bool {
        let first = self.get(0);
        let rows = self.index.unwrap_or_default().iter().map(|&at| self.codes[at as usize]);
        self.codes.iter().all(|&code| code == first)
            || self.index.is_some() && rows.into_iter().all(|code| code == first)
    }
}

/// Distinct tuples in a ring, each after the one that it followed when it was first seen. A meter that
/// was missing from its collector's first report thus still gets its usual place.
pub(crate) struct Numbering {
    /// For each row, its tuple's number. Tuples are numbered as they appear.
    pub of_row: Vec<u32>,
    pub first_rows: Vec<u32>,
    pub next: Vec<u32>,
    /// How many rows had a known tuple that was neither the last row's nor the one after it.
    pub breaks: usize,
}

impl Numbering {
    /// Numbers the tuples of the first `rows`, unless there are over `most` of them.
    pub fn of(columns: &[&Comparable], rows: usize, most: usize) -> Option<Self> {
        // Rows that point to the same values have the same tuple, which spares nearly all look-ups.
        let index = columns[0].index.filter(|&index| {
            columns[0].codes.len() < rows
                && columns.iter().all(|it| it.index.is_some_and(|other| std::ptr::eq(index, other)))
        });
        let of_row = match index {
            None => numbers(columns, rows, most)?,
            Some(index) => {
                let values = Vec::from_iter(columns.iter().map(|it| Comparable::plain(&*it.codes)));
                let count = columns[0].codes.len();
                let of_value = numbers(&Vec::from_iter(&values), count, count)?;
                let (mut as_they_appear, mut seen) = (vec![UNKNOWN; count], 0);
                let (as_they_appear, of_value) = (&mut as_they_appear[..], &of_value[..]);
                let number = move |&at: &u32| {
                    let number = &mut as_they_appear[of_value[at as usize] as usize];
                    if *number == UNKNOWN {
                        (*number, seen) = (seen, seen + 1);
                    }
                    *number
                };
                index[..rows].iter().map(number).collect()
            }
        };
        Some(Self::in_a_ring(of_row)).filter(|numbering| numbering.len() <= most)
    }

    fn in_a_ring(of_row: Vec<u32>) -> Self {
        let (mut first_rows, mut next, mut breaks, mut last) = (Vec::new(), Vec::new(), 0, 0);
        for (row, &number) in (0..).zip(&of_row) {
            let usual = next.get(last as usize).copied().unwrap_or(0);
            if number as usize == next.len() {
                first_rows.push(row);
                next.push(usual);
                next[last as usize] = number;
            } else {
                breaks += usize::from((number != usual) & (number != last));
            }
            last = number;
        }
        Self { of_row, first_rows, next, breaks }
    }

    pub fn len(&self) -> usize {
        self.first_rows.len()
    }

    /// Each row's number, which stands for all the columns of its tuple.
    pub fn as_column(&self) -> Comparable<'static> {
        Comparable::plain(Vec::from_iter(self.of_row.iter().map(|&number| i64::from(number))))
    }

    /// Whether rows that are equal here are equal there too, so that both together number as this does.
    pub fn determines(&self, other: &Self) -> bool {
        let theirs = Vec::from_iter(self.first_rows.iter().map(|&row| other.of_row[row as usize]));
        self.of_row.iter().zip(&other.of_row).all(|(&ours, &it)| theirs[ours as usize] == it)
    }

    /// How many times a tuple comes again after others have come between.
    pub fn returns(&self) -> usize {
        self.of_row.chunk_by(|a, b| a == b).count() - self.len()
    }
}

fn numbers(columns: &[&Comparable], rows: usize, most: usize) -> Option<Vec<u32>> {
    let mut tuples = Tuples::with_capacity(columns.len(), (rows / 8).max(CHUNK_ROWS).min(most));
    let mut of_row = Vec::with_capacity(rows);
    for start in (0..rows).step_by(CHUNK_ROWS) {
        let chunk = start..rows.min(start + CHUNK_ROWS);
        let field = |column: &&Comparable| {
            let first = column.get(0);
            column
                .slice(chunk.clone())
                .iter()
                .map(move |it| zigzag(it.wrapping_sub(first)))
                .collect()
        };
        of_row.extend(tuples.number(&Vec::from_iter(columns.iter().map(field)), chunk.len()));
        (tuples.len() <= most).then_some(())?;
    }
    Some(of_row)
}
