//! A permutation in about as few bits as it can take.
//!
//! It is stored as the choices by which a Fisher-Yates shuffle would have made it. There are ever fewer to
//! choose from, and several choices are the digits of one number. So a place among 2,000 takes 9.6 bits, not 11.

use std::ops::Range;

use tallyfold_model::Result;

use crate::{
    corrupt,
    packing::{self, Bits},
};

/// One load gets a number of so many bits, wherever it starts.
const WIDEST: u8 = 56;

/// For each number, the steps whose choices it has and its width.
fn numbers(count: usize) -> Vec<(Range<usize>, u8)> {
    let (mut numbers, mut step) = (Vec::new(), 0);
    while step < count {
        let (first, mut choices) = (step, 1u64);
        while step < count
            && let Some(more) =
                choices.checked_mul((count - step) as u64).filter(|it| it >> WIDEST == 0)
        {
            (choices, step) = (more, step + 1);
        }
        numbers.push((first..step, packing::width(choices - 1)));
    }
    numbers
}

pub fn write(permutation: &[u32], out: &mut Vec<u8>) {
    let count = permutation.len();
    let [mut deck, mut places] = [(); 2].map(|()| Vec::from_iter(0..count as u32));
    let number = |(steps, width): (Range<usize>, u8)| {
        let (mut number, mut weight) = (0, 1);
        for step in steps {
            let (chosen, displaced) = (places[permutation[step] as usize], deck[step]);
            (deck[chosen as usize], places[displaced as usize]) = (displaced, chosen);
            number += weight * (u64::from(chosen) - step as u64);
            weight *= (count - step) as u64;
        }
        (number, width)
    };
    packing::pack_each(numbers(count).into_iter().map(number), WIDEST, out);
}

/// The inverse of [`write`]. Any bytes of the right length give some permutation.
pub fn read(bytes: &[u8], count: usize) -> Result<Vec<u32>> {
    let numbers = numbers(count);
    if numbers.iter().map(|&(_, width)| usize::from(width)).sum::<usize>().div_ceil(8)
        != bytes.len()
    {
        return Err(corrupt("its order does not fit it"));
    }
    let (bits, mut bit, mut deck) = (Bits::new(bytes), 0, Vec::from_iter(0..count as u32));
    for (steps, width) in numbers {
        let mut number = bits.from(bit) & packing::mask(width);
        bit += usize::from(width);
        for step in steps {
            let choices = (count - step) as u64;
            deck.swap(step, step + (number % choices) as usize);
            number /= choices;
        }
    }
    Ok(deck)
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};

    use super::*;

    #[test]
    fn a_permutation_comes_back_from_little_more_than_its_entropy() {
        for count in [1, 2, 3, 19, 2000, 70_000] {
            let mut permutation = Vec::from_iter(0..count);
            permutation.shuffle(&mut SmallRng::seed_from_u64(count.into()));
            let mut bytes = Vec::new();
            write(&permutation, &mut bytes);
            assert_eq!(read(&bytes, count as usize), Ok(permutation));
            let entropy_bits: f64 = (1..=count).map(|choices| f64::from(choices).log2()).sum();
            assert!(bytes.len() as f64 <= (1.02 * entropy_bits / 8.0).ceil(), "{count}");
        }
    }
}
