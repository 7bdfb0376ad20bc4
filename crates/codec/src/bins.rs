//! Skewed integers, each as the number of a bin and its distance from that bin's start.
//!
//! Bins are narrow where values crowd, so that each holds about as many. Their numbers are then
//! equally likely, and bit packing codes them as well as an entropy coder would. That is within a few
//! percent of pco for values that do not depend on their neighbours, and decodes faster.

use std::ops::Range;

use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt, packing};

const MOST_BINS: usize = 32;
/// One load gets a distance of this many bits, wherever it starts.
const WIDEST: u8 = 56;

/// Some of the sorted values, and the best place to cut them in two.
struct Bin {
    values: Range<usize>,
    gain_bits: usize,
    cut: usize,
}

impl Bin {
    fn of(sorted: &[i64], values: Range<usize>) -> Self {
        let own = &sorted[values.clone()];
        let (first, last, half) = (own[0], own[own.len() - 1], (1 << width(own)) / 2);
        let bits = |part: &[i64]| part.len() * usize::from(width(part));
        // Either side may be the one that fills its width; or the first value is common, as zero is.
        let cuts = [
            own.partition_point(|value| value.abs_diff(first) < half),
            own.partition_point(|value| value.abs_diff(last) >= half),
            own.partition_point(|&value| value == first),
        ];
        let gains = cuts.map(|cut| (bits(own) - bits(&own[..cut]) - bits(&own[cut..]), cut));
        let (gain_bits, cut) = gains.into_iter().max().unwrap_or_default();
        Self { gain_bits, cut: values.start + cut, values }
    }
}

fn width(sorted: &[i64]) -> u8 {
    sorted
        .first()
        .zip(sorted.last())
        .map_or(0, |(first, &last)| packing::width(first.abs_diff(last)))
}

/// The start and width of each bin, in order. The bin that gains most is cut, until there are enough.
fn fit(sorted: &[i64]) -> Vec<(i64, u8)> {
    let mut bins = vec![Bin::of(sorted, 0..sorted.len())];
    while bins.len() < MOST_BINS
        && let Some((at, best)) = bins.iter().enumerate().max_by_key(|(_, bin)| bin.gain_bits)
        && best.gain_bits > 0
    {
        let halves = [best.values.start..best.cut, best.cut..best.values.end];
        bins.splice(at..=at, halves.map(|half| Bin::of(sorted, half)));
    }
    bins.into_iter().map(|bin| (sorted[bin.values.start], width(&sorted[bin.values]))).collect()
}

/// The values in this coding, unless there are none or they lie too far apart.
pub fn code(values: &[i64]) -> Option<Vec<u8>> {
    let mut sorted = values.to_vec();
    sorted.sort_unstable();
    let bins = (!sorted.is_empty() && width(&sorted) <= WIDEST).then(|| fit(&sorted))?;
    let (mut out, mut last) = (Writer::new(), 0);
    out.varint(bins.len() as u64);
    for &(start, width) in &bins {
        out.signed(start.wrapping_sub(std::mem::replace(&mut last, start)));
        out.u8(width);
    }
    let number = |&value: &i64| bins.partition_point(|&(start, _)| start <= value) as i64 - 1;
    let numbers: Vec<_> = values.iter().map(number).collect();
    packing::pack(&numbers, 0, packing::width(bins.len() as u64 - 1), &mut out.out);
    let distances = values.iter().zip(numbers).map(|(value, number)| {
        let (start, width) = bins[number as usize];
        (value.abs_diff(start), width)
    });
    packing::pack_each(distances, width(&sorted), &mut out.out);
    Some(out.into_bytes())
}

/// The inverse of [`code`].
pub fn decode(coded: &[u8], count: usize) -> Result<Vec<i64>> {
    let (mut input, misfit) = (Reader::new(coded), || corrupt("its bins do not fit it"));
    let used = Some(input.count()?).filter(|it| (1..=MOST_BINS).contains(it)).ok_or_else(misfit)?;
    let (mut bins, mut start) = ([(0, 0, 0); MOST_BINS], 0i64);
    for bin in &mut bins[..used] {
        start = start.wrapping_add(input.signed()?);
        let width = Some(input.u8()?).filter(|&width| width <= WIDEST).ok_or_else(misfit)?;
        *bin = (start, (1u64 << width) - 1, usize::from(width));
    }
    let width = packing::width(used as u64 - 1);
    let mut values =
        packing::unpack(input.raw(packing::packed_bytes(count, width))?, count, 0, width);
    let distances = input.raw(input.remaining())?;
    let (padded, mut bit) = ([distances, &[0; size_of::<u64>()]].concat(), 0);
    for value in &mut values {
        let (start, mask, width) = bins[*value as usize % MOST_BINS];
        let Some(word) = padded.get(bit / 8..bit / 8 + size_of::<u64>()) else { break };
        let word = u64::from_le_bytes(std::array::from_fn(|at| word[at]));
        *value = start.wrapping_add((word >> (bit % 8) & mask) as i64);
        bit += width;
    }
    (bit.div_ceil(8) == distances.len()).then_some(values).ok_or_else(misfit)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn skewed() -> impl Strategy<Value = Vec<i64>> {
        let distances = prop::collection::vec((0..1i64 << WIDEST, 0..60), 1..400);
        (any::<i64>(), distances).prop_map(|(base, distances)| {
            distances.into_iter().map(|(far, shift)| base.saturating_add(far >> shift)).collect()
        })
    }

    proptest! {
        #[test]
        fn values_come_back_and_no_change_to_a_byte_panics(
            values in skewed(),
            at: prop::sample::Index,
            byte: u8,
        ) {
            let mut coded = code(&values).unwrap();
            prop_assert_eq!(&decode(&coded, values.len()).unwrap(), &values);
            prop_assert!(decode(&coded[..coded.len() - 1], values.len()).is_err());
            *at.get_mut(&mut coded) = byte;
            decode(&coded, values.len()).ok();
        }
    }

    #[test]
    fn values_that_lie_too_far_apart_are_declined() {
        assert_eq!(code(&[i64::MIN, 0, i64::MAX]), None);
    }
}
