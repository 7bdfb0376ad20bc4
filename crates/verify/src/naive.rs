//! The aggregates, done the slow and obvious way: keep every value with its count, and apply the
//! definition at the end, in fractions that never round.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, StructArray, new_empty_array},
    datatypes::{DataType, Field, FieldRef},
};
use datafusion::{
    common::{ScalarValue, utils::SingleRowListArrayBuilder},
    error::{self as fusion, DataFusionError},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};
use num_bigint::BigInt;
use num_rational::BigRational;
use num_traits::{ToPrimitive, Zero};
use tallyfold_sql::{Moment, Numeric, Regression, Statistic, statistic_of};

use crate::{
    cell::Cell,
    regression::{self, Sample},
};

const DISTINCT_PERCENT: u64 = 2;
const RANK_ERROR: f64 = 0.01;
/// A sketch misses by this many times its bound less than once in 10^20 tries.
const BOUNDS_WITHIN_CHANCE: u64 = 4;

/// What stands in for an estimate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Side {
    /// The true value.
    Truth,
    /// The least value within reach. For a top-k list, every value with its true count.
    Least(Reach),
    /// The greatest value within reach.
    Greatest(Reach),
}

/// How far an estimate may be from the truth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reach {
    /// As far as its bound, which one estimate in a hundred may miss.
    Bound,
    /// As far as chance can take it.
    Chance,
}

impl Reach {
    /// One collision of hashes takes a whole value off a count, however small that is.
    fn of_count(self, distinct: u64) -> u64 {
        match self {
            Self::Bound => distinct * DISTINCT_PERCENT / 100,
            Self::Chance => (distinct * DISTINCT_PERCENT * BOUNDS_WITHIN_CHANCE).div_ceil(100),
        }
    }

    fn of_rank(self) -> f64 {
        match self {
            Self::Bound => RANK_ERROR,
            Self::Chance => RANK_ERROR * BOUNDS_WITHIN_CHANCE as f64,
        }
    }
}

/// An aggregate of the dialect, with its name and types but none of its code.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Naive {
    pub original: AggregateUDF,
    pub side: Side,
}

impl AggregateUDFImpl for Naive {
    fn name(&self) -> &str {
        self.original.name()
    }

    fn signature(&self) -> &Signature {
        self.original.signature()
    }

    fn return_type(&self, given: &[DataType]) -> fusion::Result<DataType> {
        self.original.return_type(given)
    }

    fn default_value(&self, result: &DataType) -> fusion::Result<ScalarValue> {
        self.original.default_value(result)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> fusion::Result<Vec<FieldRef>> {
        Ok(vec![Field::new(args.name, DataType::Binary, true).into()])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> fusion::Result<Box<dyn Accumulator>> {
        Ok(Box::new(Tally {
            statistic: statistic_of(&self.original).expect("only statistics are replaced").clone(),
            side: self.side,
            each_once: args.is_distinct,
            input: args.expr_fields[0].data_type().clone(),
            result: args.return_type().clone(),
            counts: BTreeMap::new(),
        }))
    }
}

#[derive(Debug)]
struct Tally {
    statistic: Statistic,
    side: Side,
    each_once: bool,
    input: DataType,
    result: DataType,
    counts: BTreeMap<Cell, u64>,
}

impl Tally {
    /// Each value in order, with how many times it counts.
    fn values(&self) -> impl DoubleEndedIterator<Item = (&Cell, u64)> {
        self.counts.iter().map(|(value, &count)| (value, if self.each_once { 1 } else { count }))
    }

    fn rows(&self) -> u64 {
        self.values().map(|(_, count)| count).sum()
    }

    /// The value at this place in the sorted rows, counting from 1; or the nearest end.
    fn nth(&self, place: f64) -> Cell {
        let (place, mut seen) = ((place as u64).min(self.rows()), 0);
        let found = self.values().find(|(_, count)| {
            seen += count;
            seen >= place
        });
        found.map_or(Cell::Null, |(value, _)| value.clone())
    }

    /// The sum of the values raised to a power. They are all finite.
    fn power_sum(&self, power: i32) -> BigRational {
        let number = |value: &Cell| match (value, &self.input) {
            // A numeric has been split into a head and a tail.
            (Cell::Many(parts), DataType::Struct(fields)) => {
                let [head, tail] = [0, 1].map(|at| fraction(&parts[at], fields[at].data_type()));
                head + tail / BigInt::from(10).pow(Numeric::TAIL_PLACES as u32)
            }
            _ => fraction(value, &self.input),
        };
        let term = |(value, count)| number(value).pow(power) * BigInt::from(count);
        self.values().map(term).sum()
    }

    /// The values of a statistic that takes two, in the order of [`Self::values`].
    fn pairs(&self) -> impl Iterator<Item = &[Cell]> {
        self.counts.keys().filter_map(|pair| match pair {
            Cell::Many(sides) => Some(&sides[..]),
            _ => None,
        })
    }

    /// The smallest value among the pairs that have this rank.
    fn value_with(&self, rank: Option<&Cell>) -> Cell {
        let values = self.pairs().filter(|pair| Some(&pair[1]) == rank).map(|pair| &pair[0]);
        values.min().cloned().unwrap_or(Cell::Null)
    }

    fn mode(&self, descending: bool) -> Cell {
        let most = self.values().map(|(_, count)| count).max();
        let mut modes = self.values().filter(|&(_, count)| Some(count) == most);
        let first = if descending { modes.next_back() } else { modes.next() };
        first.map_or(Cell::Null, |(value, _)| value.clone())
    }

    fn regression(&self, statistic: Regression) -> Result<Cell> {
        let DataType::Struct(fields) = &self.input else { bail!("a regression is of pairs") };
        let sample = |side: usize| Sample {
            values: self.pairs().map(|it| fraction(&it[side], fields[side].data_type())).collect(),
            beyond_numbers: beyond_numbers(self.pairs().map(|pair| &pair[side])),
        };
        let weights = Vec::from_iter(self.values().map(|(_, count)| count));
        regression::evaluate(statistic, &[0, 1].map(sample), &weights)
    }

    fn finish(&self) -> Result<Cell> {
        use Statistic::*;
        let (rows, distinct) = (self.rows(), self.counts.len() as u64);
        let n = rows as f64;
        Ok(match (&self.statistic, self.side) {
            (Count | RegrCount, _) => Cell::Whole(rows.into()),
            (CountDistinct, _) | (ApproxCountDistinct, Side::Truth) => Cell::Whole(distinct.into()),
            (ApproxCountDistinct, Side::Least(reach)) => {
                Cell::Whole((distinct - reach.of_count(distinct)).into())
            }
            (ApproxCountDistinct, Side::Greatest(reach)) => {
                Cell::Whole((distinct + reach.of_count(distinct)).into())
            }
            _ if rows == 0 => Cell::Null,
            (Min, _) => self.nth(1.0),
            (Max, _) => self.nth(n),
            (PercentileDisc(q), _) | (ApproxQuantile(q), Side::Truth) => {
                self.nth((q.get() * n).ceil())
            }
            (PercentileDiscDesc(q), _) => self.nth(n + 1.0 - (q.get() * n).ceil()),
            (ApproxQuantile(q), Side::Least(reach)) => {
                self.nth(((q.get() - reach.of_rank()) * n).ceil())
            }
            (ApproxQuantile(q), Side::Greatest(reach)) => {
                self.nth(((q.get() + reach.of_rank()) * n).floor() + 1.0)
            }
            (statistic @ (PercentileCont(q) | PercentileContDesc(q)), _) => {
                let place = q.get() * (n - 1.0);
                let rises = matches!(statistic, PercentileCont(_));
                let rank = |place: f64| if rises { place + 1.0 } else { n - place };
                let at = |place: f64| self.nth(rank(place)).as_double().context("not a double");
                let (below, above) = (at(place.floor())?, at(place.ceil())?);
                match place.fract() {
                    0.0 => self.nth(rank(place)),
                    part => Cell::double(below + part * (above - below)),
                }
            }
            (Sum | Avg | VarSamp | VarPop | StddevSamp | StddevPop, _) => self.moment(rows)?,
            (&Statistic::Numeric(moment) | &OfNumerics(moment), _) => self.numeric(moment, rows)?,
            (ArgMin, _) => self.value_with(self.pairs().map(|pair| &pair[1]).min()),
            (ArgMax, _) => self.value_with(self.pairs().map(|pair| &pair[1]).max()),
            (&Mode { descending }, _) => self.mode(descending),
            (&Regression(statistic), _) => self.regression(statistic)?,
            (ApproxTopK(_) | ArrayAgg | ArrayAggDistinct, _) => bail!("a list is not one value"),
            (State(_) | Stored(_) | SumOfSquares, _) => {
                bail!("no query as written asks for a state")
            }
        })
    }

    fn moment(&self, rows: u64) -> Result<Cell> {
        use Statistic::*;
        let freedom = rows - u64::from(matches!(self.statistic, VarSamp | StddevSamp));
        let mean = || self.power_sum(1) / BigInt::from(rows);
        let variance = || (self.power_sum(2) - self.power_sum(1) * mean()) / BigInt::from(freedom);
        let rounded = |exact: BigRational| {
            exact.to_f64().filter(|x| x.is_finite()).context("a result is too large for a double")
        };
        Ok(Cell::double(match (&self.statistic, beyond_numbers(self.counts.keys())) {
            _ if freedom.is_zero() => return Ok(Cell::Null),
            (Sum, _) if self.result != DataType::Float64 => {
                let digits = |(value, count): (&Cell, u64)| match *value {
                    Cell::Whole(digits) => BigInt::from(digits) * count,
                    _ => BigInt::zero(),
                };
                let sum: BigInt = self.values().map(digits).sum();
                ensure!(
                    *sum.magnitude() < num_bigint::BigUint::from(10u8).pow(38),
                    "a sum has over 38 digits"
                );
                return Ok(Cell::Whole(sum.try_into()?));
            }
            (Sum | Avg, Some(sum)) => sum,
            (_, Some(_)) => f64::NAN,
            (Sum, None) => rounded(self.power_sum(1))?,
            (Avg, None) => rounded(mean())?,
            (VarSamp | VarPop, None) => rounded(variance())?,
            (_, None) => rounded(variance())?.sqrt(),
        }))
    }

    /// The totals are worked out here. The last division is the dialect's, like all other arithmetic.
    fn numeric(&self, moment: Moment, rows: u64) -> Result<Cell> {
        const PLACES: u32 = 600;
        let total = match moment {
            Moment::VarSamp | Moment::StddevSamp if rows == 1 => return Ok(Cell::Null),
            Moment::Sum | Moment::Avg => self.power_sum(1),
            _ => self.power_sum(2) * BigInt::from(rows) - self.power_sum(1).pow(2),
        };
        let digits = (total * BigInt::from(10).pow(PLACES)).to_integer();
        let value =
            Numeric::parse(&format!("{digits}e-{PLACES}")).and_then(|it| moment.value(rows, it));
        Ok(Cell::Whole(value.context("a statistic is out of range")?.packed()))
    }

    fn most_frequent(&self, k: usize) -> Result<ScalarValue> {
        let DataType::List(item) = &self.result else { bail!("a top-k is a list") };
        let DataType::Struct(fields) = item.data_type() else { bail!("a top-k lists records") };
        let mut top: Vec<_> = self.values().collect();
        top.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        top.truncate(if matches!(self.side, Side::Least(_)) { usize::MAX } else { k });
        let values = top
            .iter()
            .map(|(value, _)| value.to_scalar(&self.input))
            .collect::<Result<Vec<_>>>()?;
        let values = if top.is_empty() {
            new_empty_array(&self.input)
        } else {
            ScalarValue::iter_to_array(values)?
        };
        let counts = Int64Array::from_iter_values(top.iter().map(|&(_, count)| count as i64));
        let records =
            StructArray::try_new(fields.clone(), vec![values, std::sync::Arc::new(counts)], None)?;
        Ok(SingleRowListArrayBuilder::new(std::sync::Arc::new(records)).build_list_scalar())
    }

    /// A row's value. Where the result is one of the values, a zero keeps its sign.
    fn value_at(&self, values: &ArrayRef, row: usize) -> Result<Cell> {
        use Statistic::*;
        match self.statistic {
            ArgMin | ArgMax if values.is_valid(row) => {
                let [value, rank] = [0, 1].map(|side| values.as_struct().column(side));
                Ok(Cell::Many(vec![Cell::signed_at(value, row)?, Cell::at(rank, row)?]))
            }
            Min | Max => Cell::signed_at(values, row),
            PercentileDisc(_)
            | PercentileDiscDesc(_)
            | PercentileCont(_)
            | PercentileContDesc(_)
                if !self.each_once =>
            {
                Cell::signed_at(values, row)
            }
            _ => Cell::at(values, row),
        }
    }

    fn count(&mut self, values: &ArrayRef, change: i64) -> fusion::Result<()> {
        for row in 0..values.len() {
            let value = self.value_at(values, row).map_err(failed)?;
            let lacks_a_side = matches!(&value, Cell::Many(pair) if pair.contains(&Cell::Null))
                && self.statistic.kind().takes_pairs();
            if value != Cell::Null && !lacks_a_side {
                let count = self.counts.entry(value).or_default();
                *count = count.saturating_add_signed(change);
            }
        }
        Ok(())
    }
}

/// A finite number of this type, exactly.
fn fraction(value: &Cell, data_type: &DataType) -> BigRational {
    let scale = if let DataType::Decimal128(_, scale) = *data_type { scale as u32 } else { 0 };
    match *value {
        Cell::Whole(digits) => BigRational::new(digits.into(), BigInt::from(10).pow(scale)),
        _ => value.as_double().and_then(BigRational::from_float).unwrap_or_default(),
    }
}

/// The sum of those values that are NaN or infinite.
fn beyond_numbers<'a>(values: impl Iterator<Item = &'a Cell>) -> Option<f64> {
    values.filter_map(Cell::as_double).filter(|x| !x.is_finite()).reduce(|sum, x| sum + x)
}

pub fn failed(error: impl Into<anyhow::Error>) -> DataFusionError {
    DataFusionError::External(error.into().into())
}

impl Accumulator for Tally {
    fn update_batch(&mut self, values: &[ArrayRef]) -> fusion::Result<()> {
        self.count(&values[0], 1)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> fusion::Result<()> {
        self.count(&values[0], -1)?;
        self.counts.retain(|_, count| *count > 0);
        Ok(())
    }

    fn evaluate(&mut self) -> fusion::Result<ScalarValue> {
        match self.statistic {
            Statistic::ApproxTopK(k) if !self.counts.is_empty() => self.most_frequent(k as usize),
            _ => self.finish().and_then(|value| value.to_scalar(&self.result)),
        }
        .map_err(failed)
    }

    fn size(&self) -> usize {
        self.counts.len() * size_of::<(Cell, u64)>()
    }

    fn state(&mut self) -> fusion::Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(postcard::to_stdvec(&self.counts).map_err(failed)?))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> fusion::Result<()> {
        for bytes in states[0].as_binary::<i32>().iter().flatten() {
            for (value, count) in postcard::from_bytes::<Vec<(Cell, u64)>>(bytes).map_err(failed)? {
                *self.counts.entry(value).or_default() += count;
            }
        }
        Ok(())
    }
}
