//! Statistics of two columns against their definitions.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, Float64Array, Int64Array, StringArray},
    datatypes::{DataType, Decimal128Type, Float64Type, Int64Type},
    util::display::array_value_to_string,
};
use num_rational::BigRational;
use num_traits::{Signed, ToPrimitive, Zero};
use tallyfold_summary::{Kind, Regression, Statistic};

use crate::{data, finish, fold, random};

fn shown(statistic: Statistic, first: ArrayRef, second: ArrayRef) -> String {
    let states = fold(statistic.kind(), &data::pairs(first, second));
    array_value_to_string(&finish(&states, &statistic).unwrap(), 0).unwrap()
}

/// `None` for NULL, NaN and infinity.
fn exactly(column: &ArrayRef, row: usize) -> Option<BigRational> {
    column.is_valid(row).then_some(())?;
    match *column.data_type() {
        DataType::Float64 => {
            BigRational::from_float(column.as_primitive::<Float64Type>().value(row))
        }
        DataType::Decimal128(_, scale) => {
            let digits = column.as_primitive::<Decimal128Type>().value(row);
            Some(BigRational::new(digits.into(), 10i128.pow(scale as u32).into()))
        }
        _ => Some(BigRational::from_integer(column.as_primitive::<Int64Type>().value(row).into())),
    }
}

/// By the two-pass definitions. For the correlation it gives the square, with the correlation's sign.
fn definition(statistic: Regression, pairs: &[[BigRational; 2]]) -> Option<BigRational> {
    let whole = |count: usize| BigRational::from_integer(count.into());
    let n = whole(pairs.len());
    let means = [0, 1].map(|side| pairs.iter().map(|pair| &pair[side]).sum::<BigRational>() / &n);
    let deviations = |one: usize, other: usize| -> BigRational {
        pairs.iter().map(|pair| (&pair[one] - &means[one]) * (&pair[other] - &means[other])).sum()
    };
    let [syy, sxx, sxy] = [deviations(0, 0), deviations(1, 1), deviations(0, 1)];
    let over = |above: BigRational, below: BigRational| (!below.is_zero()).then(|| above / below);
    match statistic {
        Regression::Corr => over(&sxy * sxy.abs(), sxx * syy),
        Regression::CovarPop => over(sxy, n),
        Regression::CovarSamp => over(sxy, n - whole(1)),
        Regression::AvgY => Some(means[0].clone()),
        Regression::AvgX => Some(means[1].clone()),
        Regression::Sxx => Some(sxx),
        Regression::Syy => Some(syy),
        Regression::Sxy => Some(sxy),
        Regression::Slope => over(sxy, sxx),
        Regression::Intercept => over(sxy, sxx).map(|slope| &means[0] - slope * &means[1]),
        Regression::R2 if syy.is_zero() => over(sxx.clone(), sxx),
        Regression::R2 => over(&sxy * &sxy, sxx * syy),
    }
}

/// Whether the root of a signed square lies between the midpoints to a double's two neighbours.
fn is_nearest_root(root: f64, signed_square: &BigRational) -> bool {
    let bound = |neighbour: f64| {
        let [one, other] = [root, neighbour].map(|it| BigRational::from_float(it).unwrap());
        let midpoint = (one + other) / BigRational::from_integer(2.into());
        &midpoint * midpoint.abs()
    };
    (bound(root.next_down())..=bound(root.next_up())).contains(signed_square)
}

#[test]
fn regressions_are_rounded_once() {
    let mut checked = 0;
    for (seed, input) in (0..270).zip(Vec::from_iter(data::types(Kind::Comoments)).iter().cycle()) {
        let values = data::column(input, [1, 2, 3, 8][seed as usize % 4], &mut random(seed));
        let [ys, xs] = values.as_struct().columns() else { panic!("a pair has two fields") };
        let rows = (0..values.len())
            .filter(|&row| values.is_valid(row) && ys.is_valid(row) && xs.is_valid(row));
        let pairs = rows.map(|row| Some([exactly(ys, row)?, exactly(xs, row)?]));
        let Some(pairs) = pairs.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty()) else {
            continue;
        };
        let states = fold(Kind::Comoments, &values);
        for statistic in data::REGRESSIONS {
            let expected = definition(statistic, &pairs);
            let rounded = expected.as_ref().map(|exact| exact.to_f64().unwrap());
            let found = finish(&states, &Statistic::Regression(statistic))
                .map(|it| it.as_primitive::<Float64Type>().iter().next().unwrap());
            let is_right = match (found, &expected) {
                (Err(_), _) => rounded.is_some_and(f64::is_infinite),
                (Ok(Some(root)), Some(square)) if statistic == Regression::Corr => {
                    is_nearest_root(root, square)
                }
                (Ok(found), _) => found == rounded,
            };
            assert!(is_right, "{statistic:?} from seed {seed} is not {rounded:?}");
        }
        checked += 1;
    }
    assert!(checked > 200);
}

#[test]
fn infinity_spoils_only_what_it_enters() {
    let of = |statistic, ys: [f64; 2]| {
        let xs = Arc::new(Float64Array::from(vec![1.0, f64::INFINITY]));
        shown(Statistic::Regression(statistic), Arc::new(Float64Array::from(ys.to_vec())), xs)
    };
    let expected = ["NaN", "NaN", "NaN", "inf", "2.0", "NaN", "2.0", "NaN", "NaN", "NaN", "NaN"];
    assert_eq!(data::REGRESSIONS.map(|statistic| of(statistic, [1.0, 3.0])), expected);
    assert_eq!([Regression::Corr, Regression::R2].map(|it| of(it, [1.0, 1.0])), ["", "1.0"]);
}

#[test]
fn ties_go_to_the_smaller_value_and_nulls_are_skipped() {
    let values = [Some("b"), Some("a"), None, Some("z"), Some("y"), Some("n")];
    let ranks = [Some(5), Some(5), Some(9), Some(1), Some(1), None];
    let of = |statistic| {
        let values = Arc::new(StringArray::from(values.to_vec()));
        shown(statistic, values, Arc::new(Int64Array::from(ranks.to_vec())))
    };
    assert_eq!([of(Statistic::ArgMax), of(Statistic::ArgMin)], ["a", "y"]);
}

#[test]
fn arrays_go_by_key_and_then_by_value_with_null_last() {
    let of = |statistic| {
        let values = Arc::new(Int64Array::from(vec![Some(7), None, Some(3), Some(9), Some(3)]));
        shown(statistic, values, Arc::new(StringArray::from(vec!["b", "a", "b", "a", "b"])))
    };
    assert_eq!(of(Statistic::ArrayAgg), "[9, , 3, 3, 7]");
    assert_eq!(of(Statistic::ArrayAggDistinct), "[9, , 3, 7]");
}
