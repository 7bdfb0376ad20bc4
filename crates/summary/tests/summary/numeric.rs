//! Decimal floating point, against fractions that never round and against known digits.

use num_bigint::BigInt;
use num_rational::BigRational;
use num_traits::{Signed, ToPrimitive};
use rand::{RngExt, SeedableRng};
use tallyfold_summary::{Numeric, Rounding};

use crate::Random;

fn number(text: &str) -> Numeric {
    Numeric::parse(text).expect(text)
}

fn ten_to(exponent: i32) -> BigRational {
    BigRational::from(BigInt::from(10)).pow(exponent)
}

fn exact(value: Numeric) -> BigRational {
    let text = value.to_string();
    let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
    ten_to(-(fraction.len() as i32)) * format!("{whole}{fraction}").parse::<BigInt>().unwrap()
}

fn draw(random: &mut Random) -> Numeric {
    let most = 10i128.pow(random.random_range(0..=35));
    let spread = if random.random_bool(0.8) { 5 } else { 60 };
    Numeric::new(random.random_range(-most..=most), random.random_range(-spread..spread)).unwrap()
}

#[track_caller]
fn assert_near(given: BigRational, truth: BigRational, digits: i32) {
    let slack = truth.abs() * ten_to(1 - digits) / BigInt::from(2);
    assert!((&given - &truth).abs() <= slack, "{given} for {truth}");
}

#[test]
fn arithmetic_is_exact_to_its_last_digit() {
    let mut random = Random::seed_from_u64(1);
    for _ in 0..2000 {
        let (a, b) = (draw(&mut random), draw(&mut random));
        assert_eq!(a.packed().cmp(&b.packed()), exact(a).cmp(&exact(b)), "{a} {b}");
        assert_eq!(number(&a.to_string()), a);
        assert_eq!(a.to_double(), exact(a).to_f64());
        assert_near(exact(a.plus(b).unwrap()), exact(a) + exact(b), 35);
        assert_near(exact(a.times(b).unwrap()), exact(a) * exact(b), 35);
        if b != Numeric::ZERO {
            assert_near(exact(a.over(b).unwrap()), exact(a) / exact(b), 28);
            assert_eq!(exact(a.remainder(b).unwrap()), exact(a) % exact(b));
        }
        let places = random.random_range(-8..8);
        let units = exact(a) * ten_to(places);
        for (rounding, whole) in [
            (Rounding::Nearest, units.round()),
            (Rounding::TowardZero, units.trunc()),
            (Rounding::Down, units.floor()),
            (Rounding::Up, units.ceil()),
        ] {
            assert_eq!(exact(a.round(places, rounding).unwrap()), whole / ten_to(places));
        }
    }
}

#[test]
fn a_head_and_a_tail_add_up_to_the_value() {
    let mut random = Random::seed_from_u64(2);
    for _ in 0..2000 {
        let most = 10i128.pow(random.random_range(0..=35));
        let value = Numeric::new(random.random_range(-most..most), random.random_range(-35..-2));
        let (value, (head, tail)) = (exact(value.unwrap()), value.unwrap().split().unwrap());
        let sum = ten_to(-Numeric::HEAD_PLACES) * BigInt::from(head)
            + ten_to(-Numeric::TAIL_PLACES) * BigRational::from_float(tail).unwrap();
        assert!(sum == value || value.abs() >= ten_to(18));
        assert_near(sum, value, 38);
    }
}

/// The digits are those of Python's `decimal`.
#[test]
fn roots_powers_and_logarithms_have_35_true_digits() {
    for (value, digits) in [
        (number("2").sqrt(), "1.4142135623730950488016887242096981"),
        (number("0.002").sqrt(), "0.044721359549995793928183473374625525"),
        (number("10").ln(), "2.3025850929940456840179914546843642"),
        (number("0.7").ln(), "-0.35667494393873237891263871124118448"),
        (
            number("0.99999999999999999999999999999999999").ln(),
            "-1.0000000000000000000000000000000000E-35",
        ),
        (number("1").exp(), "2.7182818284590452353602874713526625"),
        (number("-730.5").exp(), "5.5960420557952572023143744332186682E-318"),
        (number("1e-30").exp(), "1.0000000000000000000000000000010000"),
        (number("1.0001").power(number("100000")), "22015.456048552198645701456581658716"),
        (number("7").power(number("-0.3")), "0.55778982530324600681442767072870858"),
        (number("-3").power(number("-5")), "-0.0041152263374485596707818930041152263"),
    ] {
        assert_eq!(value.unwrap().to_string(), number(digits).to_string());
    }
}

#[test]
fn what_is_short_comes_out_exactly() {
    for base in (2..=16).chain([150]).map(|it| Numeric::new(it, -(it as i32 / 100)).unwrap()) {
        for exponent in (0..=25).map(|it| Numeric::new(it, 0).unwrap()) {
            let power = base.power(exponent).unwrap();
            assert_eq!(power.log(base), Some(exponent), "{base} {exponent}");
        }
        let square = base.times(base).unwrap();
        assert_eq!((square.sqrt(), square.power(number("0.5"))), (Some(base), Some(base)));
    }
}

#[test]
fn what_is_out_of_range_or_undefined_is_none() {
    let (huge, tiny) = (number("9e499"), number("1e-500"));
    let results = [huge.plus(huge), tiny.times(tiny), huge.over(tiny), huge.exp(), (-huge).exp()];
    assert_eq!(results, [None; 5]);
    assert_eq!([(-tiny).sqrt(), Numeric::ZERO.ln(), tiny.over(Numeric::ZERO)], [None; 3]);
    assert_eq!(["", "-", "1e", "1.2.3", "NaN", "1e500"].map(Numeric::parse), [None; 6]);
}
