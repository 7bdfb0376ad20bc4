//! Exact statistics against plain recomputation: big rationals for arithmetic, sorting for the rest.

use arrow::{
    array::{Array, ArrayRef, AsArray, Decimal128Array, Float64Array, Int32Array, Int64Array},
    array::{NullArray, UInt32Array},
    compute::{sort, take},
    datatypes::{DataType, Decimal128Type, Float64Type, Int64Type},
    util::display::array_value_to_string,
};
use num_rational::BigRational;
use num_traits::ToPrimitive;
use rand::RngExt;
use tallyfold_model::{Code, Result};
use tallyfold_summary::{Kind, Statistic, Statistic::*};

use crate::{data, finish, fold, merge, random, share};

fn of(statistic: &Statistic, values: &dyn Array) -> Result<ArrayRef> {
    finish(&fold(statistic.kind(), values), statistic)
}

fn double(statistic: &Statistic, values: &dyn Array) -> Result<Option<f64>, Code> {
    let result = of(statistic, values).map_err(|error| error.code)?;
    Ok(result.as_primitive::<Float64Type>().iter().next().unwrap())
}

/// Tells -0 from 0, and makes NaN equal to itself.
fn shown(statistic: &Statistic, values: &[f64]) -> String {
    let result = of(statistic, &Float64Array::from(values.to_vec())).unwrap();
    array_value_to_string(&result, 0).unwrap()
}

/// By the two-pass definition, which shares no formula with the summaries.
fn check_moments(values: &dyn Array, exact: &[BigRational]) {
    let whole = |n: usize| BigRational::from_integer(n.into());
    let (n, sum) = (exact.len(), exact.iter().sum::<BigRational>());
    let mean = &sum / whole(n);
    let deviations: BigRational = exact.iter().map(|x| (x - &mean).pow(2)).sum();
    let rounded =
        |exact: &BigRational| exact.to_f64().filter(|d| d.is_finite()).ok_or(Code::Overflow);
    let mut expected = vec![(Avg, rounded(&mean))];
    for (variance, stddev, divisor) in [(VarPop, StddevPop, n), (VarSamp, StddevSamp, n - 1)] {
        let value = rounded(&(&deviations / whole(divisor)));
        expected.extend([(variance, value), (stddev, value.map(f64::sqrt))]);
    }
    if values.data_type() == &DataType::Float64 {
        expected.push((Sum, rounded(&sum)));
    }
    for (statistic, expected) in expected {
        assert_eq!(double(&statistic, values), expected.map(Some), "{statistic:?} of {values:?}");
    }
}

#[test]
fn moments_of_doubles_are_rounded_once() {
    // Biased exponents: subnormal, with subnormal squares, ordinary, squares near the top, the top.
    let ranges = [0..1, 0..3, 480..520, 1020..1026, 970..1080, 1530..1537, 2044..2047, 0..2047];
    for (seed, exponents) in (0..400).zip(ranges.iter().cycle()) {
        let mut random = random(seed);
        // Short mantissas make ties, where rounding is hardest.
        let mask = if seed % 3 == 0 { 0x800c_0000_0000_0001 } else { 0x800f_ffff_ffff_ffff };
        let mut one =
            || random.random::<u64>() & mask | random.random_range(exponents.clone()) << 52;
        let values: Vec<_> = (0..2 + seed % 5).map(|_| f64::from_bits(one())).collect();
        let exact: Vec<_> = values.iter().map(|&x| BigRational::from_float(x).unwrap()).collect();
        check_moments(&Float64Array::from(values), &exact);
    }
}

#[test]
fn moments_of_integers_and_decimals_are_rounded_once() {
    let inputs = || data::types(Kind::Moments).filter(|input| *input != DataType::Float64);
    for (seed, input) in (0..40).flat_map(|seed| inputs().map(move |input| (seed, input))) {
        let values = data::column(&input, 60, &mut random(seed));
        let scale = if let DataType::Decimal128(_, scale) = input { scale } else { 0 };
        let wide = arrow::compute::cast(&values, &DataType::Decimal128(38, scale)).unwrap();
        let unit = 10i128.pow(scale as u32);
        let integers = wide.as_primitive::<Decimal128Type>().iter().flatten();
        let exact: Vec<_> = integers.map(|x| BigRational::new(x.into(), unit.into())).collect();
        check_moments(&values, &exact);

        let sum = exact.iter().sum::<BigRational>() * BigRational::from_integer(unit.into());
        let expected = sum.to_i128().filter(|sum| sum.unsigned_abs() < 10u128.pow(38));
        let actual = of(&Sum, &values).map_err(|error| error.code).map(|sum| {
            let wide = arrow::compute::cast(&sum, &DataType::Decimal128(38, scale)).unwrap();
            wide.as_primitive::<Decimal128Type>().value(0)
        });
        assert_eq!(actual, expected.ok_or(Code::Overflow), "{input} from seed {seed}");
    }
}

#[test]
fn nothing_is_lost_on_the_way_to_a_result_that_fits() {
    assert_eq!(shown(&Sum, &[1e308, 1e308, 1.0, -1e308, -1e308]), "1.0");
    assert_eq!(shown(&Avg, &[f64::MAX, f64::MAX]), shown(&Max, &[f64::MAX]));
    assert_eq!(shown(&VarPop, &[1e308, 1e308]), "0.0");
    let offset = Int64Array::from(vec![1_000_000_000, 1_000_000_001, 1_000_000_002]);
    assert_eq!(double(&VarPop, &offset), Ok(Some(2.0 / 3.0)));
}

#[test]
fn totals_have_space_for_any_number_of_rows() {
    let most = 10i128.pow(38) - 1;
    let decimals =
        Decimal128Array::from(vec![most, -most]).with_precision_and_scale(38, 0).unwrap();
    let columns: [&dyn Array; 3] = [
        &decimals,
        &Int64Array::from(vec![i64::MIN, i64::MAX]),
        &Float64Array::from(vec![1e150, -1e-150]),
    ];
    for values in columns {
        let mut states = fold(Kind::Moments, values);
        for _ in 0..61 {
            let copy = states.clone();
            merge(&mut states, &copy);
        }
        let states = crate::round_trip(&states, values.data_type());
        assert_eq!(finish(&states, &VarPop), of(&VarPop, values));
        assert_eq!(finish(&states, &Avg), of(&Avg, values));
    }
}

#[test]
fn a_result_too_large_for_its_type_is_an_error() {
    assert_eq!(double(&Sum, &Float64Array::from(vec![1e308, 1e308])), Err(Code::Overflow));
    assert_eq!(double(&VarPop, &Float64Array::from(vec![1e200, 0.0])), Err(Code::Overflow));
    let decimals = Decimal128Array::from(vec![10i128.pow(38) - 1, 1]);
    assert_eq!(of(&Sum, &decimals).unwrap_err().code, Code::Overflow);
    let mut ints = fold(Kind::Sum, &Int32Array::from(vec![i32::MAX]));
    for _ in 0..33 {
        let copy = ints.clone();
        merge(&mut ints, &copy);
    }
    assert_eq!(finish(&ints, &Sum).unwrap_err().message, "a sum: too large for BIGINT");
}

#[test]
fn special_doubles_behave_as_in_postgresql() {
    let (inf, nan) = (f64::INFINITY, f64::NAN);
    for (statistic, values, expected) in [
        (Sum, &[1.0, inf][..], "inf"),
        (Sum, &[inf, -inf], "NaN"),
        (Avg, &[-inf, 1.0], "-inf"),
        (Avg, &[nan, 1.0], "NaN"),
        (VarPop, &[inf], "NaN"),
        (VarSamp, &[inf], ""),
        (StddevSamp, &[1.0, -inf], "NaN"),
        (Max, &[inf, -nan], "NaN"),
        (Min, &[-nan, inf], "inf"),
        (Min, &[0.0, -0.0], "-0.0"),
        (Max, &[-0.0, 0.0], "0.0"),
        (PercentileDisc(share(1.0)), &[-nan, inf, 1.0], "NaN"),
        (PercentileCont(share(0.75)), &[8.0, 1.0, 2.0, 4.0], "5.0"),
        (PercentileCont(share(0.5)), &[inf, 1.0, nan], "inf"),
        (PercentileCont(share(0.5)), &[], ""),
        (CountDistinct, &[nan, -nan, 0.0, -0.0], "2"),
        (ApproxCountDistinct, &[nan, -nan, 0.0, -0.0], "2"),
        (ApproxTopK(1), &[1.0, 0.0, -0.0], "[{value: 0.0, count: 2}]"),
    ] {
        assert_eq!(shown(&statistic, values), expected, "{statistic:?} of {values:?}");
    }
}

#[test]
fn no_values_give_zero_counts_and_null_for_the_rest() {
    let nulls = Int32Array::from(vec![None, None]);
    for statistic in [Count, CountDistinct, ApproxCountDistinct] {
        assert_eq!(of(&statistic, &nulls).unwrap().as_primitive::<Int64Type>().values(), &[0]);
    }
    let half = share(0.5);
    for statistic in [
        Sum,
        Avg,
        VarPop,
        Min,
        PercentileDisc(half),
        PercentileDiscDesc(half),
        ApproxQuantile(half),
        ApproxTopK(3),
    ] {
        assert!(of(&statistic, &nulls).unwrap().is_null(0), "{statistic:?}");
    }
    assert_eq!(of(&Count, &NullArray::new(3)).unwrap().as_primitive::<Int64Type>().value(0), 0);
}

#[test]
fn order_statistics_agree_with_sorting() {
    for (seed, input) in (0..12).flat_map(|s| data::types(Kind::Min).map(move |input| (s, input))) {
        let mut values =
            data::column(&input, [10, 100, 3000][seed as usize % 3], &mut random(seed));
        if let Some(doubles) = values.as_primitive_opt::<Float64Type>() {
            let plain = |x: f64| if x.is_nan() { f64::NAN } else { x + 0.0 };
            values = std::sync::Arc::new(doubles.unary::<_, Float64Type>(plain));
        }
        let n = values.len() - values.null_count();
        let sorted = sort(&values, None).unwrap().slice(values.null_count(), n);
        let nth = |at: usize| take(&sorted, &UInt32Array::from(vec![at as u32]), None).unwrap();
        assert_eq!(of(&Min, &values), Ok(nth(0)));
        assert_eq!(of(&Max, &values), Ok(nth(n - 1)));
        for q in [0.0, 0.07, 0.1, 0.25, 0.5, 0.7, 0.99, 1.0] {
            let rank = ((q * n as f64).ceil() as usize).max(1);
            assert_eq!(of(&PercentileDiscDesc(share(q)), &values), Ok(nth(n - rank)));
            let expected = Ok(nth(rank - 1));
            assert_eq!(of(&PercentileDisc(share(q)), &values), expected, "{input}, seed {seed}");
            assert_eq!(of(&ApproxQuantile(share(q)), &values), expected, "{input}, seed {seed}");
        }
        let distinct = 1 + (1..n).filter(|&at| nth(at) != nth(at - 1)).count();
        let counted = of(&CountDistinct, &values).unwrap();
        assert_eq!(counted.as_primitive::<Int64Type>().value(0), distinct as i64);
    }
}

#[test]
fn a_histogram_counts_past_32_bits() {
    let mut states = fold(Kind::Histogram, &Int64Array::from_iter_values((0..100).chain([7; 100])));
    for _ in 0..40 {
        let copy = states.clone();
        merge(&mut states, &copy);
    }
    for (q, expected) in [(0.03125, 6), (0.5, 7), (0.75, 49), (1.0, 99)] {
        let value = finish(&states, &PercentileDisc(share(q))).unwrap();
        assert_eq!(value.as_primitive::<Int64Type>().value(0), expected);
    }
}
