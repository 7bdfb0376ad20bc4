//! What can be asked of a group, which state answers it, and what the answer promises.

use std::hash::{Hash, Hasher};

use arrow::datatypes::{DataType, Field, Fields};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, ColumnType, Error, Result};

use crate::{Moment, Numeric, pair};

/// A number computed from the values of one group. NULLs never count, except as items of an array.
///
/// A statistic of two values takes them as a record with two fields. Fragments name a statistic by its
/// position here, so new ones go last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Statistic {
    /// How many values there are.
    Count,
    /// Their sum. For doubles, the true sum rounded once.
    Sum,
    /// Their true mean, rounded once.
    Avg,
    /// Their true sample variance, rounded once.
    VarSamp,
    /// Their true population variance, rounded once.
    VarPop,
    /// The square root of [`Self::VarSamp`].
    StddevSamp,
    /// The square root of [`Self::VarPop`].
    StddevPop,
    /// The least.
    Min,
    /// The greatest.
    Max,
    /// How many differ.
    CountDistinct,
    /// The first value that has at least this share of the values at or below it.
    PercentileDisc(Fraction),
    /// As [`Self::PercentileDisc`], going down from the greatest value.
    PercentileDiscDesc(Fraction),
    /// The point this share of the way from the first double to the last, between its neighbours.
    PercentileCont(Fraction),
    /// About how many differ.
    ApproxCountDistinct,
    /// One of the values, with about this share of them at or below it.
    ApproxQuantile(Fraction),
    /// Up to this many of the most frequent values, each with about its count.
    ApproxTopK(u32),
    /// Of pairs `(value, rank)`, the value with the least rank. Ties go to the smaller value.
    ArgMin,
    /// Of pairs `(value, rank)`, the value with the greatest rank. Ties go to the smaller value.
    ArgMax,
    /// How many pairs of numbers there are.
    RegrCount,
    /// Something of the least-squares line through pairs `(y, x)`: the true value, rounded once.
    Regression(Regression),
    /// The most frequent value.
    Mode {
        /// Whether a tie goes to the greatest value, and not to the least.
        descending: bool,
    },
    /// Of pairs `(value, sort key)`, an array of the values in the order of their keys.
    ArrayAgg,
    /// As [`Self::ArrayAgg`], with each pair once.
    ArrayAggDistinct,
    /// The state itself, encoded, for a later step to merge with others before it is finished.
    State(Kind),
    /// As [`Self::PercentileCont`], going down from the greatest value.
    PercentileContDesc(Fraction),
    /// A moment of integers or decimals, as a packed [`Numeric`].
    Numeric(Moment),
    /// The same of numerics, each of which is given as the pair that [`Numeric::split`] makes.
    OfNumerics(Moment),
    /// The state itself, as a text that a table can keep for years. It is NULL if there are no values.
    Stored(Kind),
    /// The sum of the squares of the integers that the values are held as.
    SumOfSquares,
}

/// The statistics of two variables, as the SQL standard defines them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Regression {
    /// Pearson's correlation coefficient.
    Corr,
    /// The population covariance.
    CovarPop,
    /// The sample covariance.
    CovarSamp,
    /// The mean of x.
    AvgX,
    /// The mean of y.
    AvgY,
    /// The sum of the squared deviations of x.
    Sxx,
    /// The sum of the squared deviations of y.
    Syy,
    /// The sum of the products of the deviations.
    Sxy,
    /// The slope of the line.
    Slope,
    /// The line's y where x is 0.
    Intercept,
    /// The square of the correlation coefficient.
    R2,
}

impl Statistic {
    /// The largest k of [`Self::ApproxTopK`]. No more values than this can each have a share that
    /// stands out from the error of 0.1%.
    pub const MOST_TOP_K: u32 = 1000;

    /// Whether it is an exact percentile, and so needs only the values near one rank.
    pub fn is_exact_percentile(&self) -> bool {
        matches!(
            self,
            Self::PercentileDisc(_)
                | Self::PercentileDiscDesc(_)
                | Self::PercentileCont(_)
                | Self::PercentileContDesc(_)
        )
    }

    /// The state that it is finished from.
    pub fn kind(&self) -> Kind {
        match self {
            Self::State(kind) | Self::Stored(kind) => *kind,
            Self::SumOfSquares => Kind::Moments,
            Self::Numeric(moment) => moment.usual().kind(),
            Self::Count => Kind::Count,
            Self::Sum | Self::Avg => Kind::Sum,
            Self::VarSamp | Self::VarPop | Self::StddevSamp | Self::StddevPop => Kind::Moments,
            Self::Min => Kind::Min,
            Self::Max => Kind::Max,
            Self::CountDistinct => Kind::DistinctValues,
            Self::PercentileDisc(_)
            | Self::PercentileDiscDesc(_)
            | Self::PercentileCont(_)
            | Self::PercentileContDesc(_) => Kind::Histogram,
            Self::ApproxCountDistinct => Kind::DistinctSketch,
            Self::ApproxQuantile(_) => Kind::Quantiles,
            Self::ApproxTopK(_) => Kind::Frequent,
            Self::ArgMin => Kind::ArgMin,
            Self::ArgMax => Kind::ArgMax,
            Self::RegrCount | Self::Regression(_) | Self::OfNumerics(_) => Kind::Comoments,
            Self::Mode { .. } => Kind::Histogram,
            Self::ArrayAgg => Kind::List,
            Self::ArrayAggDistinct => Kind::DistinctList,
        }
    }

    /// How far it may be from the truth; `None` if it is exact.
    pub fn bound(&self) -> Option<Bound> {
        match self {
            Self::ApproxCountDistinct => Some(Bound::Relative { epsilon: 0.02, confidence: 0.99 }),
            Self::ApproxQuantile(_) => Some(Bound::Rank { epsilon: 0.01, confidence: 0.99 }),
            Self::ApproxTopK(_) => Some(Bound::Frequency { epsilon: 0.001, confidence: 1.0 }),
            _ => None,
        }
    }

    /// The type of its result, or why it cannot be taken of such values.
    pub fn result_type(&self, input: &DataType) -> Result<DataType> {
        self.kind().check_input(input)?;
        Ok(match self {
            Self::State(_) => DataType::Binary,
            Self::Stored(_) => DataType::Utf8,
            Self::SumOfSquares if input.is_floating() => {
                return Err(Error::new(Code::BadSql, "the squares of doubles are no integers"));
            }
            Self::SumOfSquares => DataType::Decimal128(38, 0),
            Self::Count | Self::CountDistinct | Self::ApproxCountDistinct => DataType::Int64,
            Self::Numeric(_) if input.is_floating() => {
                return Err(Error::new(Code::BadSql, "doubles have no decimal moments"));
            }
            Self::Numeric(_) | Self::OfNumerics(_) => Numeric::PACKED,
            Self::RegrCount => DataType::Int64,
            Self::Regression(_) => DataType::Float64,
            Self::ArgMin | Self::ArgMax => pair::types(input)?[0].clone(),
            Self::ArrayAgg | Self::ArrayAggDistinct => {
                DataType::new_list(pair::types(input)?[0].clone(), true)
            }
            Self::Sum => match *input {
                DataType::Int32 => DataType::Int64,
                DataType::Int64 => DataType::Decimal128(38, 0),
                DataType::Decimal128(_, scale) => DataType::Decimal128(38, scale),
                _ => DataType::Float64,
            },
            Self::Avg | Self::VarSamp | Self::VarPop | Self::StddevSamp | Self::StddevPop => {
                DataType::Float64
            }
            Self::PercentileCont(_) | Self::PercentileContDesc(_)
                if *input != DataType::Float64 =>
            {
                return Err(Error::new(Code::BadSql, "only doubles can be interpolated"));
            }
            Self::Min
            | Self::Max
            | Self::Mode { .. }
            | Self::PercentileDisc(_)
            | Self::PercentileDiscDesc(_)
            | Self::PercentileCont(_)
            | Self::PercentileContDesc(_)
            | Self::ApproxQuantile(_) => input.clone(),
            Self::ApproxTopK(1..=Self::MOST_TOP_K) => {
                DataType::new_list(DataType::Struct(top_k_fields(input)), true)
            }
            Self::ApproxTopK(k) => {
                let message = format!("k must be from 1 to {}, not {k}", Self::MOST_TOP_K);
                return Err(Error::new(Code::BadSql, message));
            }
        })
    }
}

/// The fields of one item of a top-k list.
pub(crate) fn top_k_fields(input: &DataType) -> Fields {
    vec![Field::new("value", input.clone(), true), Field::new("count", DataType::Int64, true)]
        .into()
}

/// A kind of state. Statistics of one kind over one argument share a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// n.
    Count,
    /// n and Σx.
    Sum,
    /// n, Σx and Σx².
    Moments,
    /// The least value.
    Min,
    /// The greatest value.
    Max,
    /// Every distinct value.
    DistinctValues,
    /// Distinct values while they are few, then a sketch of fixed size.
    DistinctSketch,
    /// Every distinct value with its count.
    Histogram,
    /// A histogram while it is small, then a weighted sample.
    Quantiles,
    /// The values that are frequent, with their counts.
    Frequent,
    /// The value with the least rank, and that rank.
    ArgMin,
    /// The value with the greatest rank, and that rank.
    ArgMax,
    /// n, Σx, Σy, Σx², Σy² and Σxy.
    Comoments,
    /// Every value with its sort key.
    List,
    /// Every distinct value with its sort key.
    DistinctList,
    /// A [`Self::DistinctSketch`] whose hash is the same in every cluster, so that it can be restored.
    PortableSketch,
    /// The merge of [stored](Statistic::Stored) states, which it takes in as texts.
    Stored,
}

impl Kind {
    /// Whether a state of this kind can finish the other kind's statistics, and be merged into it.
    pub fn includes(self, other: Self) -> bool {
        self == other
            || matches!((self, other), (Self::Moments, Self::Sum | Self::Count))
            || matches!((self, other), (Self::Sum, Self::Count))
    }

    /// Whether the count, the sum and the sum of squares of some values are all that it needs of them.
    pub fn is_made_of_totals(self) -> bool {
        matches!(self, Self::Count | Self::Sum | Self::Moments)
    }

    /// Whether it stands for a set, so that a value counts once however often it is added or merged.
    pub fn is_set(self) -> bool {
        matches!(self, Self::DistinctValues | Self::DistinctSketch)
    }

    /// About what a [set](Self::is_set) of so many values takes on the wire, if they are integers that
    /// lie at random in a range of this span.
    pub fn expected_set_bits(self, values: u64, span: u64) -> f64 {
        crate::distinct::expected_bits(values, span, self == Self::DistinctSketch)
    }

    /// Whether it may grow with each value that it is given.
    pub fn holds_values(self) -> bool {
        use Kind::{ArgMax, ArgMin, Comoments, Max, Min};
        !self.is_made_of_totals() && !matches!(self, Min | Max | ArgMin | ArgMax | Comoments)
    }

    /// Whether a value that comes again leaves the state as it was.
    pub fn ignores_repeats(self) -> bool {
        use Kind::{ArgMax, ArgMin, DistinctList, DistinctSketch, DistinctValues, Max, Min};
        matches!(self, Min | Max | ArgMin | ArgMax | DistinctValues | DistinctSketch | DistinctList)
    }

    /// Whether it takes two values of each row, as a record with two fields.
    pub fn takes_pairs(self) -> bool {
        use Kind::{ArgMax, ArgMin, Comoments, DistinctList, List};
        matches!(self, ArgMin | ArgMax | Comoments | List | DistinctList)
    }

    pub(crate) fn check_input(self, input: &DataType) -> Result<()> {
        if !self.takes_pairs() {
            return self.check_value(input);
        }
        let [first, second] = pair::types(input)?;
        if matches!(self, Self::List | Self::DistinctList) && *second != DataType::Utf8 {
            return Err(Error::new(Code::BadSql, "a sort key must be text"));
        }
        self.check_value(first).and(self.check_value(second))
    }

    fn check_value(self, input: &DataType) -> Result<()> {
        use ColumnType::{BigInt, Decimal, Double, Int};
        let message = match (self, ColumnType::from_arrow(input)) {
            (Self::Stored, other) if other != Some(ColumnType::Text) => {
                "a stored state is a text".into()
            }
            (Self::Count, _) | (_, Some(Int | BigInt | Decimal { .. } | Double)) => return Ok(()),
            (Self::Sum | Self::Moments | Self::Comoments, Some(other)) => {
                format!("a number is needed, not {other}")
            }
            (_, Some(_)) => return Ok(()),
            (_, None) => format!("values of type {input} cannot be summarised"),
        };
        Err(Error::new(Code::BadSql, message))
    }
}

/// How far an estimate may be from the truth, with at least the chance `confidence`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bound {
    /// Within a share of the true value.
    Relative {
        /// That share.
        epsilon: f64,
        /// The chance that it holds, for each value.
        confidence: f64,
    },
    /// A value whose rank is within a share of the rows from the rank asked for.
    Rank {
        /// That share.
        epsilon: f64,
        /// The chance that it holds, for each value.
        confidence: f64,
    },
    /// Counts within a share of the rows.
    Frequency {
        /// That share.
        epsilon: f64,
        /// The chance that it holds, for each value.
        confidence: f64,
    },
}

/// A share from 0 to 1, both included.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Fraction(f64);

impl Fraction {
    /// Checks the range.
    pub fn new(share: f64) -> Result<Self> {
        if (0.0..=1.0).contains(&share) {
            return Ok(Self(share.abs()));
        }
        Err(Error::new(Code::BadSql, format!("the fraction {share} is not between 0 and 1")))
    }

    /// The share.
    pub fn get(self) -> f64 {
        self.0
    }
}

// Neither NaN nor -0 gets past `new`, so equal fractions are exactly those with equal bits.
impl Eq for Fraction {}

impl Hash for Fraction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.to_bits().hash(state);
    }
}

impl TryFrom<f64> for Fraction {
    type Error = Error;

    fn try_from(share: f64) -> Result<Self> {
        Self::new(share)
    }
}

impl From<Fraction> for f64 {
    fn from(fraction: Fraction) -> Self {
        fraction.0
    }
}
