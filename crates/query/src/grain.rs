//! Recognises expressions that cut time into buckets.
//!
//! `date_trunc('day', ts)` cannot tell two times of one hour apart. So it can be computed from the
//! start of the hour, and a rollup by hour can answer for it. Anything not recognised here is
//! taken to depend on every microsecond, which costs a scan and never a wrong answer.

use arrow::datatypes::DataType;
use datafusion::{
    logical_expr::{Expr, ident},
    scalar::ScalarValue,
};
use tallyfold_codec::Buckets;
use tallyfold_model::TimeSpan;

const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = TimeSpan::MICROS_PER_DAY;

/// Buckets of equal width, one of which starts at `origin`. Both are in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grain {
    pub width: i64,
    origin: i64,
}

impl Grain {
    pub const SECOND: Self = Self::seconds(1);
    pub const MINUTE: Self = Self::seconds(60);

    pub const fn seconds(seconds: i64) -> Self {
        Self { width: seconds * SECOND, origin: 0 }
    }

    fn new(width: i64, origin: i64) -> Option<Self> {
        (width > 0).then(|| Self { width, origin: origin.rem_euclid(width) })
    }

    /// The grain, if `expr` is the start of the bucket that `column` lies in.
    pub fn rounding(expr: &Expr, column: &str) -> Option<Self> {
        if is_column(expr, column) {
            return Self::new(1, 0);
        }
        match call(expr)? {
            ("date_trunc", [unit, time]) if is_column(time, column) => match &*word(unit)? {
                "second" => Self::new(SECOND, 0),
                "minute" => Self::new(MINUTE, 0),
                "hour" => Self::new(HOUR, 0),
                "day" => Self::new(DAY, 0),
                // 1970 began on a Thursday, and weeks begin on Mondays.
                "week" => Self::new(7 * DAY, 4 * DAY),
                _ => None,
            },
            ("cast", [time, to]) if is_column(time, column) => {
                Self::new(DAY, 0).filter(|_| to.as_literal() == Some(&ScalarValue::Date32(None)))
            }
            ("date_bin", [stride, time, origin @ ..]) if is_column(time, column) => {
                let origin = origin.first().map_or(Some(0), instant)?;
                Self::new(duration(stride)?, origin)
            }
            _ => None,
        }
    }

    /// The grain, if `expr` depends on nothing but the bucket that `column` lies in.
    pub fn of(expr: &Expr, column: &str) -> Option<Self> {
        if let Some(grain) = Self::rounding(expr, column) {
            return Some(grain);
        }
        match call(expr)? {
            ("date_trunc" | "date_part", [unit, time]) | ("extract", [time, unit])
                if is_column(time, column) =>
            {
                match &*word(unit)? {
                    "minute" => Self::new(MINUTE, 0),
                    "hour" => Self::new(HOUR, 0),
                    "day" | "dow" | "isodow" | "doy" | "week" | "month" | "quarter" | "year"
                    | "isoyear" => Self::new(DAY, 0),
                    _ => None,
                }
            }
            // Each bucket of months begins at the same time of day. In other zones than UTC, it does not.
            ("calendar_bucket", [width, time, origin, offset, zone]) if is_column(time, column) => {
                let is_of_months = matches!(width.as_literal()?,
                    ScalarValue::IntervalMonthDayNano(Some(width)) if width.months > 0);
                let is_plain = is_of_months && instant(origin).is_some() && word(zone)? == "utc";
                Self::new(DAY, duration(offset)?).filter(|_| is_plain)
            }
            _ => Self::epoch_floor(expr, column),
        }
    }

    /// The grain, if `expr` has one value for each bucket of `column`, and another for every other.
    pub fn naming(expr: &Expr, column: &str) -> Option<Self> {
        let direct = Self::rounding(expr, column).or_else(|| Self::epoch_floor(expr, column));
        direct.or_else(|| match call(expr)? {
            ("*", [bucket, factor]) if whole_number(factor)? > 0 => Self::naming(bucket, column),
            ("to_timestamp", [bucket]) => Self::naming(bucket, column),
            _ => None,
        })
    }

    /// The same buckets, as a scan takes them.
    pub fn buckets(self) -> Buckets {
        Buckets { width: self.width, origin: self.origin }
    }

    /// The start of the bucket that `column` lies in.
    pub fn start_of(self, column: &str) -> Expr {
        tallyfold_sql::date_bin(self.width, ident(column), self.origin)
    }

    /// `floor(extract(epoch FROM ts) / 3600)`, as Grafana writes it.
    ///
    /// The quotient must never round up to the next bucket. A double can, since after the year 2242
    /// it cannot hold microseconds: so neither `date_part` nor a divisor that is a double will do.
    /// A decimal keeps 16 places, and tells a microsecond apart for any divisor that fits an `INT`.
    fn epoch_floor(expr: &Expr, column: &str) -> Option<Self> {
        let ("floor", [quotient]) = call(expr)? else { return None };
        let ("/", [epoch, divisor]) = call(quotient)? else { return None };
        let ("extract", [time, unit]) = call(epoch)? else { return None };
        let seconds = i32::try_from(whole_number(divisor)?).ok()?;
        let is_exact = !divisor.as_literal()?.data_type().is_floating();
        let is_epoch = word(unit)? == "epoch" && is_column(time, column);
        Self::new(i64::from(seconds) * SECOND, 0).filter(|_| is_exact && is_epoch)
    }

    /// Whether each of these buckets lies within one of the other's.
    pub fn divides(self, other: Self) -> bool {
        other.width % self.width == 0 && other.origin % self.width == self.origin
    }

    /// The start of the bucket that holds `time`.
    pub fn round_down(self, time: i64) -> Option<i64> {
        time.checked_sub(time.checked_sub(self.origin)?.rem_euclid(self.width))
    }

    /// The bucket that holds `time`.
    pub fn bucket_of(self, time: i64) -> Option<TimeSpan> {
        let first = self.round_down(time)?;
        Some(TimeSpan { first, last: first.checked_add(self.width - 1)? })
    }

    /// The first start of a bucket at or after `time`.
    pub fn round_up(self, time: i64) -> Option<i64> {
        self.round_down(time.checked_add(self.width - 1)?)
    }

    /// The whole buckets within `times`, and the edges that are left over on either side.
    pub fn cut(self, times: TimeSpan) -> Option<(TimeSpan, Vec<TimeSpan>)> {
        let TimeSpan { first, last } = times;
        let whole = TimeSpan {
            first: if first == i64::MIN { first } else { self.round_up(first)? },
            last: if last == i64::MAX {
                last
            } else {
                self.round_down(last + 1)?.checked_sub(1)?
            },
        };
        let before = (first < whole.first).then(|| TimeSpan { first, last: whole.first - 1 });
        let after = (whole.last < last).then(|| TimeSpan { first: whole.last + 1, last });
        (whole.first <= whole.last).then(|| (whole, before.into_iter().chain(after).collect()))
    }
}

fn is_column(expr: &Expr, name: &str) -> bool {
    expr.try_as_col().is_some_and(|column| column.name == name)
}

fn call(expr: &Expr) -> Option<(&str, &[Expr])> {
    let Expr::ScalarFunction(function) = expr else { return None };
    Some((function.name(), &function.args))
}

fn word(expr: &Expr) -> Option<String> {
    Some(expr.as_literal()?.try_as_str()??.to_ascii_lowercase())
}

fn whole_number(expr: &Expr) -> Option<i64> {
    let literal = expr.as_literal()?;
    let whole = literal.cast_to(&DataType::Int64).ok()?;
    let ScalarValue::Int64(number) = whole else { return None };
    number.filter(|_| whole.cast_to(&literal.data_type()).is_ok_and(|back| back == *literal))
}

fn instant(expr: &Expr) -> Option<i64> {
    match *expr.as_literal()? {
        ScalarValue::TimestampMicrosecond(micros, _) => micros,
        ScalarValue::TimestampNanosecond(Some(nanos), _) if nanos % 1000 == 0 => Some(nanos / 1000),
        _ => None,
    }
}

fn duration(expr: &Expr) -> Option<i64> {
    let ScalarValue::IntervalMonthDayNano(Some(interval)) = expr.as_literal()? else { return None };
    let days = i64::from(interval.days).checked_mul(DAY)?;
    let is_fixed = interval.months == 0 && interval.nanoseconds % 1000 == 0;
    days.checked_add(interval.nanoseconds / 1000).filter(|_| is_fixed)
}
