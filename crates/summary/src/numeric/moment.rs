//! Sums, means and variances that are finished as a [`Numeric`], from the same exact totals as the
//! doubles are.
//!
//! No state adds up packed numerics. To be summed, each is [split](Numeric::split) into a decimal and a
//! double, and the state of regressions keeps the exact totals of those pairs.

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array};
use dashu_int::IBig;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Result};

use super::{Numeric, Rounding, scaled};
use crate::{Statistic, exact::Dyadic};

/// A statistic that is made of n, Σx and Σx².
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Moment {
    /// The sum.
    Sum,
    /// The mean.
    Avg,
    /// The sample variance.
    VarSamp,
    /// The population variance.
    VarPop,
    /// The square root of the sample variance.
    StddevSamp,
    /// The square root of the population variance.
    StddevPop,
}

impl Moment {
    /// The moment whose [usual form](Self::usual) this is.
    pub fn of(statistic: &Statistic) -> Option<Self> {
        use Moment::*;
        [Sum, Avg, VarSamp, VarPop, StddevSamp, StddevPop]
            .into_iter()
            .find(|moment| moment.usual() == *statistic)
    }

    /// The same statistic in the type that a client is given.
    pub fn usual(self) -> Statistic {
        match self {
            Self::Sum => Statistic::Sum,
            Self::Avg => Statistic::Avg,
            Self::VarSamp => Statistic::VarSamp,
            Self::VarPop => Statistic::VarPop,
            Self::StddevSamp => Statistic::StddevSamp,
            Self::StddevPop => Statistic::StddevPop,
        }
    }

    /// Whether it measures how far the values lie apart.
    pub fn is_of_spread(self) -> bool {
        !matches!(self, Self::Sum | Self::Avg)
    }

    /// Whether it is a standard deviation.
    pub fn is_root(self) -> bool {
        matches!(self, Self::StddevSamp | Self::StddevPop)
    }

    fn lost_degrees(self) -> u64 {
        matches!(self, Self::VarSamp | Self::StddevSamp).into()
    }

    /// Its value for so many numbers. `total` is nΣx² − (Σx)² if it [is of their
    /// spread](Self::is_of_spread), and otherwise Σx.
    pub fn value(self, count: u64, total: Numeric) -> Option<Numeric> {
        let n = Numeric::new(count.into(), 0)?;
        let pairs = || n.times(Numeric::new(count.checked_sub(self.lost_degrees())?.into(), 0)?);
        match self {
            Self::Sum => Some(total),
            Self::Avg => total.over(n),
            Self::VarSamp | Self::VarPop => total.over(pairs()?),
            // As in PostgreSQL, the root has the places of the variance.
            Self::StddevSamp | Self::StddevPop => {
                let root = total.over(pairs()?)?.sqrt()?;
                root.round(total.quotient_places(pairs()?).max(0), Rounding::Nearest)
            }
        }
    }
}

impl Numeric {
    /// The places of the decimal that [`Self::split`] gives.
    pub const HEAD_PLACES: i32 = 20;
    /// The double that it gives counts units of so many places, which makes it a whole number that
    /// a double holds exactly unless the value has still more.
    pub const TAIL_PLACES: i32 = 35;

    /// The value as the sum of a decimal of 38 digits, its *head*, and a double, its *tail*.
    pub fn split(self) -> Option<(i128, f64)> {
        let fits = |head: &i128| head.unsigned_abs() < 10u128.pow(38);
        let in_tail_units =
            |value: Self| value.times(Self::new(1, Self::TAIL_PLACES)?)?.to_double();
        if let Some(head) = self.to_units(Self::HEAD_PLACES).filter(fits) {
            return Some((head, in_tail_units(self.plus(Self::new(-head, -Self::HEAD_PLACES)?)?)?));
        }
        // A value that is too large for a head goes into the tail, and the head makes up for its rounding.
        let (tail, (digits, exponent)) = (in_tail_units(self)?, self.parts());
        let lost =
            scaled(digits.into(), exponent + Self::TAIL_PLACES) - IBig::try_from(tail).ok()?;
        let head = scaled(lost, Self::HEAD_PLACES - Self::TAIL_PLACES);
        Some((head.try_into().ok().filter(fits).unwrap_or(0), tail))
    }

    /// `value` ÷ 10^`places`, rounded.
    fn of_dyadic(value: Dyadic, places: i32) -> Option<Self> {
        let Dyadic { mantissa, exponent } = value;
        let halvings = exponent.min(0).unsigned_abs() as usize;
        let digits = (mantissa << exponent.max(0) as usize) * IBig::from(5).pow(halvings);
        Self::of_big(digits, -places - halvings as i32)
    }
}

/// n, Σx and Σx² of one group, where x counts units of so many places.
pub(crate) struct Totals {
    pub count: u64,
    pub sum: Dyadic,
    /// Read only by a moment of the spread.
    pub squares: Dyadic,
    pub places: i32,
}

impl Totals {
    fn value(self, moment: Moment) -> Result<Option<Numeric>> {
        let Self { count, sum, squares, places } = self;
        if count <= moment.lost_degrees() {
            return Ok(None);
        }
        let total = match moment.is_of_spread() {
            true => Numeric::of_dyadic(crate::moments::spread(count, &sum, squares)?, 2 * places),
            false => Numeric::of_dyadic(sum, places),
        };
        let value = total.and_then(|total| moment.value(count, total));
        value.map(Some).ok_or_else(|| Error::new(Code::Overflow, "a statistic is out of range"))
    }
}

/// A column with each group's moment, packed.
pub(crate) fn finish(moment: Moment, groups: impl Iterator<Item = Totals>) -> Result<ArrayRef> {
    let values = groups.map(|totals| Ok(totals.value(moment)?.map(Numeric::packed)));
    Ok(Arc::new(values.collect::<Result<Decimal128Array>>()?.with_data_type(Numeric::PACKED)))
}
