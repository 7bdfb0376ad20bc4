//! Covariance, correlation and regression by their textbook definitions, in fractions that never round.

use anyhow::{Context, Result};
use num_bigint::BigInt;
use num_rational::BigRational;
use num_traits::{Signed, ToPrimitive, Zero};
use tallyfold_sql::Regression;

use crate::cell::Cell;

/// A square root is taken to so many binary places, which are more than the least double has.
const ROOT_PLACES: usize = 1200;

/// One side of the pairs.
pub struct Sample {
    /// NaN and infinity stand as 0 here.
    pub values: Vec<BigRational>,
    /// The sum of the values that are NaN or infinite, if there are any.
    pub beyond_numbers: Option<f64>,
}

/// The statistic of pairs of which the i-th counts `weights[i]` times. There is at least one.
pub fn evaluate(statistic: Regression, [y, x]: &[Sample; 2], weights: &[u64]) -> Result<Cell> {
    use Regression::*;
    let total = |terms: &mut dyn Iterator<Item = BigRational>| -> BigRational {
        terms.zip(weights).map(|(term, &weight)| term * BigInt::from(weight)).sum()
    };
    let n = BigRational::from_integer(weights.iter().sum::<u64>().into());
    let freedom = &n - BigInt::from(1);
    let mean = |side: &Sample| total(&mut side.values.iter().cloned()) / &n;
    // `None` stands for NaN.
    let deviations = |one: &Sample, other: &Sample| {
        let products = total(&mut one.values.iter().zip(&other.values).map(|(a, b)| a * b));
        let is_finite = one.beyond_numbers.or(other.beyond_numbers).is_none();
        is_finite.then(|| products - mean(one) * mean(other) * &n)
    };
    let [sxx, syy, sxy] = [deviations(x, x), deviations(y, y), deviations(x, y)];
    let is_zero = |sum: &Option<BigRational>| sum.as_ref().is_some_and(Zero::is_zero);
    let slope = || Some(sxy.as_ref()? / sxx.as_ref()?);
    let r2 = || Some(slope()? * sxy.as_ref()? / syy.as_ref()?);

    let exact = match statistic {
        Corr | R2 | Slope | Intercept if is_zero(&sxx) => return Ok(Cell::Null),
        Corr if is_zero(&syy) => return Ok(Cell::Null),
        CovarSamp if freedom.is_zero() => return Ok(Cell::Null),
        R2 if is_zero(&syy) => return Ok(Cell::double(1.0)),
        AvgX if let Some(sum) = x.beyond_numbers => return Ok(Cell::double(sum)),
        AvgY if let Some(sum) = y.beyond_numbers => return Ok(Cell::double(sum)),
        AvgX => Some(mean(x)),
        AvgY => Some(mean(y)),
        Sxx => sxx.clone(),
        Syy => syy.clone(),
        Sxy => sxy.clone(),
        CovarPop => sxy.as_ref().map(|sxy| sxy / &n),
        CovarSamp => sxy.as_ref().map(|sxy| sxy / &freedom),
        Slope => slope(),
        Intercept => slope().map(|slope| mean(y) - slope * mean(x)),
        R2 => r2(),
        Corr => r2().zip(sxy.as_ref()).map(|(square, sxy)| root(&square) * sxy.signum()),
    };
    let Some(exact) = exact else { return Ok(Cell::double(f64::NAN)) };
    let rounded = exact.to_f64().filter(|it| it.is_finite());
    Ok(Cell::double(rounded.context("a result is too large for a double")?))
}

fn root(square: &BigRational) -> BigRational {
    let unit = BigInt::from(1) << ROOT_PLACES;
    BigRational::new((square * &unit * &unit).to_integer().sqrt(), unit)
}
