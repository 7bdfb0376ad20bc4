//! Skewed integers, each as the number of a bin and its distance from that bin's start.
//!
//! Bins are narrow where values crowd, so that each holds about as many. Their numbers are then
//! equally likely, and bit packing codes them as well as an entropy coder would. That is within a few
//! percent of pco for values that do not depend on their neighbours, and a scan can pick any of
//! them without decoding the rest.

use std::ops::Range;

use tallyfold_model::Result;

use crate::{
    Reader, Writer, corrupt,
    packing::{self, Bits},
};

const NUMBER_BITS: u8 = 5;
const MOST_BINS: usize = 1 << NUMBER_BITS;
/// So that the place of any value, with its bin's number, fits 32 bits.
const MOST_VALUES: usize = 1 << 21;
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

/// The values in this coding, unless there are none or too many, or they lie too far apart.
pub fn code(values: &[i64]) -> Option<Vec<u8>> {
    let mut sorted = (1..=MOST_VALUES).contains(&values.len()).then(|| values.to_vec())?;
    sorted.sort_unstable();
    let bins = (width(&sorted) <= WIDEST).then(|| fit(&sorted))?;
    let (mut out, mut last) = (Writer::new(), 0);
    out.varint(bins.len() as u64);
    for &(start, width) in &bins {
        out.signed(start.wrapping_sub(std::mem::replace(&mut last, start)));
        out.u8(width);
    }
    let number = |&value: &i64| bins.partition_point(|&(start, _)| start <= value) as i64 - 1;
    let numbers: Vec<_> = values.iter().map(number).collect();
    packing::pack(&numbers, 0, NUMBER_BITS, &mut out.out);
    let distances = values.iter().zip(numbers).map(|(value, number)| {
        let (start, width) = bins[number as usize];
        (value.abs_diff(start), width)
    });
    packing::pack_each(distances, width(&sorted), &mut out.out);
    Some(out.into_bytes())
}

/// What [`code`] made, with the place of each value found.
pub struct Binned {
    /// Each one's start, and the mask of its width.
    bins: [(i64, u64); MOST_BINS],
    /// For each value, the bit at which its distance begins and then its bin's number.
    places: Vec<u32>,
    distances: Bits,
}

impl Binned {
    pub fn read(coded: &[u8], count: usize) -> Result<Self> {
        let (mut input, misfit) = (Reader::new(coded), || corrupt("its bins do not fit it"));
        let used = Some(input.count()?).filter(|&used| used <= MOST_BINS && count <= MOST_VALUES);
        let (mut bins, mut steps, mut start) = ([(0, 0); MOST_BINS], [0; MOST_BINS], 0i64);
        for at in 0..used.ok_or_else(misfit)? {
            start = start.wrapping_add(input.signed()?);
            let width = Some(input.u8()?).filter(|&width| width <= WIDEST).ok_or_else(misfit)?;
            (bins[at], steps[at]) = ((start, (1 << width) - 1), u32::from(width) << NUMBER_BITS);
        }
        let numbers = Bits::new(input.raw(packing::packed_bytes(count, NUMBER_BITS))?);
        let mut place = 0;
        let eights = (0..count / 8 + 1).map(move |at| {
            let (numbers, mut eight) = (numbers.from(at * 8 * usize::from(NUMBER_BITS)), [0; 8]);
            for (lane, value) in eight.iter_mut().enumerate() {
                let number = (numbers >> (lane * usize::from(NUMBER_BITS))) as usize % MOST_BINS;
                *value = place | number as u32;
                place += steps[number];
            }
            eight
        });
        let mut places = eights.collect::<Vec<_>>().into_flattened();
        if (places[count] >> NUMBER_BITS).div_ceil(8) as usize != input.remaining() {
            return Err(misfit());
        }
        places.truncate(count);
        Ok(Self { bins, places, distances: Bits::new(input.raw(input.remaining())?) })
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> i64 {
        let place = self.places[row] as usize;
        let (start, mask) = self.bins[place % MOST_BINS];
        start.wrapping_add((self.distances.from(place >> NUMBER_BITS) & mask) as i64)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn decode(coded: &[u8], count: usize) -> Result<Vec<i64>> {
        Binned::read(coded, count).map(|binned| (0..count).map(|row| binned.get(row)).collect())
    }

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
