//! A filter's conjuncts, tried on columns that are still in their coding.
//!
//! `tariff = 'solar'` is decided once for each tariff, and `ts >= '…'` once for each run of times.
//! Where such a column is in the roster, the meters that failed cost nothing from then on: a stretch
//! of the roster is also a stretch of what is left.

use std::{fmt, ops::RangeInclusive, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, BooleanArray},
    datatypes::DataType,
};
use tallyfold_model::Result;

use crate::{
    lazy::Rows,
    unpacked::{Unpacked, Values},
};

/// Something that a row must meet to be read.
#[derive(Clone)]
pub struct Condition {
    /// The columns that it looks at, by their places among all.
    pub columns: Vec<usize>,
    /// Given those columns and their length, says of each row whether it holds. It may be tried on
    /// values that are not wanted. Its error counts only for rows that meet all the conditions before it.
    pub test: Arc<Test>,
    /// If it holds just when its one column's integers lie in a range: that range.
    pub range: Option<RangeInclusive<i64>>,
}

type Test = dyn Fn(Vec<ArrayRef>, usize) -> Result<BooleanArray> + Send + Sync;

impl fmt::Debug for Condition {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "a condition on columns {:?}, with the range {:?}", self.columns, self.range)
    }
}

/// Which of some rows meet a condition.
pub enum Verdict {
    All,
    Each(Vec<bool>),
}

impl Condition {
    /// The verdict on so many rows of its `columns`.
    pub(super) fn judge(&self, columns: Vec<ArrayRef>, count: usize) -> Result<Verdict> {
        self.holds(columns, count).map(Verdict::of)
    }

    /// The verdict on some rows of its only column, if they need not be put into Arrow's form for it.
    pub(super) fn judge_quickly(&self, column: &Unpacked, rows: Rows) -> Option<Verdict> {
        match &column.values {
            Values::Ints(ints) => {
                let (first, last) = self.range.clone()?.into_inner();
                let is_within = |value| (first <= value) & (value <= last);
                if column.nulls.is_none() && ints.plainly_all(is_within) {
                    return Some(Verdict::All);
                }
                let mut passes = Vec::from_iter(ints.pick(rows).into_iter().map(is_within));
                if let Some(nulls) = column.nulls_of(rows) {
                    passes
                        .iter_mut()
                        .zip(&nulls)
                        .for_each(|(passes, is_valid)| *passes &= is_valid);
                }
                Some(Verdict::of(passes))
            }
            Values::Words { words, codes } if column.data_type == DataType::Utf8 => {
                let of_words = self.holds(vec![Arc::new(words.clone())], words.len()).ok()?;
                if !of_words.contains(&false) {
                    return Some(Verdict::All);
                }
                // A code with no word is left to be spelled out, and found to be wrong.
                let mut is_sound = true;
                let passes = Vec::from_iter(codes.pick(rows).into_iter().map(|code| {
                    let passes = of_words.get(code as usize);
                    is_sound &= passes.is_some();
                    passes == Some(&true)
                }));
                is_sound.then(|| Verdict::of(passes))
            }
            _ => None,
        }
    }

    fn holds(&self, columns: Vec<ArrayRef>, count: usize) -> Result<Vec<bool>> {
        let truths = (self.test)(columns, count)?;
        assert_eq!(truths.len(), count, "a test gives one truth for each row");
        Ok(match truths.nulls() {
            None => truths.values().iter().collect(),
            Some(known) => (truths.values() & known.inner()).iter().collect(),
        })
    }
}

impl Verdict {
    fn of(passes: Vec<bool>) -> Self {
        if passes.contains(&false) { Self::Each(passes) } else { Self::All }
    }

    /// Where both pass.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::All, verdict) | (verdict, Self::All) => verdict,
            (Self::Each(mut one), Self::Each(other)) => {
                one.iter_mut().zip(other).for_each(|(one, other)| *one &= other);
                Self::Each(one)
            }
        }
    }
}
