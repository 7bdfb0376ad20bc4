//! Finds the few rows of a column that have one of some integers.

use multiversion::multiversion;

use crate::{
    lazy::Ints,
    unpacked::{Unpacked, Values},
};

/// So many values are compared with one integer at a stroke.
const LANES: usize = 64;
/// To compare each value with more integers than this takes longer than a look into a bitmap.
const MOST_COMPARED: usize = 32;
const BITS_AN_INTEGER: usize = 128;
const MOST_BITS: usize = 1 << 20;

/// Some integers, by their low words.
pub struct IntegerSet(Vec<u32>);

impl IntegerSet {
    /// The integers may be in any order, and repeated.
    pub fn of(integers: impl Iterator<Item = i64>) -> Self {
        Self(integers.map(|it| it as u32).collect())
    }

    /// The rows that have one of them, and by chance a few others, in order and each with its value. It is `None`
    /// unless the column is stored as integers and has no NULL.
    pub(crate) fn rows_of(&self, column: &Unpacked) -> Option<Vec<(usize, i64)>> {
        let Unpacked { values: Values::Ints(ints), nulls: None, .. } = column else { return None };
        let lows = match ints {
            Ints::Packed(packed) => packed.all(),
            _ => ints.pick(None).into_iter().map(|it| it as u32).collect(),
        };
        let rows = match self.0.len() {
            ..=MOST_COMPARED => compared(&lows, &self.0),
            _ => sifted(&lows, &self.0),
        };
        Some(rows.into_iter().map(|row| (row, ints.get(row))).collect())
    }
}

#[multiversion(targets = "simd")]
fn compared(values: &[u32], sought: &[u32]) -> Vec<usize> {
    let (whole, _) = values.as_chunks::<LANES>();
    let mut rows = Vec::with_capacity(sought.len());
    for (nth, lanes) in whole.iter().enumerate() {
        let mut bits = 0u64;
        for &one in sought {
            if lanes.iter().fold(false, |any, &value| any | (value == one)) {
                (0..LANES).for_each(|lane| bits |= u64::from(lanes[lane] == one) << lane);
            }
        }
        while bits != 0 {
            rows.push(nth * LANES + bits.trailing_zeros() as usize);
            bits &= bits - 1;
        }
    }
    rows.extend((whole.len() * LANES..values.len()).filter(|&row| sought.contains(&values[row])));
    rows
}

fn sifted(values: &[u32], sought: &[u32]) -> Vec<usize> {
    let bits = (sought.len() * BITS_AN_INTEGER).next_power_of_two().min(MOST_BITS);
    let place =
        |value: u32| (value.wrapping_mul(0x9e37_79b1) >> (u32::BITS - bits.ilog2())) as usize;
    let mut words = vec![0u64; bits / 64];
    sought.iter().for_each(|&one| words[place(one) / 64] |= 1 << (place(one) % 64));
    let passes = |value| words[place(value) / 64] >> (place(value) % 64) & 1 != 0;
    values.iter().enumerate().filter(|(_, value)| passes(**value)).map(|(row, _)| row).collect()
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::DataType;
    use proptest::prelude::*;

    use super::*;
    use crate::{Reader, Writer};

    proptest! {
        #[test]
        fn every_row_with_a_sought_value_is_found_once(
            values in prop::collection::vec(0..300i64, 1..400),
            sought in prop::collection::vec(0..300i64, 0..60),
            step in prop::sample::select(vec![1, -7, 1 << 31, 1 << 40]),
        ) {
            let [values, sought] = [values, sought].map(|all| Vec::from_iter(all.iter().map(|it| it * step)));
            let mut out = Writer::for_scans();
            out.ints(&values);
            let ints = Reader::new(&out.out).lazy_ints(values.len()).unwrap();
            let empty = Unpacked::of_integers(&DataType::Int64, Vec::new(), None);
            let column = Unpacked { values: Values::Ints(ints), ..empty };
            let mut found = IntegerSet::of(sought.iter().copied()).rows_of(&column).unwrap();
            found.retain(|(_, value)| sought.contains(value));
            let all = values.into_iter().enumerate();
            prop_assert_eq!(found, Vec::from_iter(all.filter(|(_, value)| sought.contains(value))));
        }
    }
}
