//! A column of integers, in the smallest of a few codings.
//!
//! Two codings hold values: bit packing (of which a constant is the case of no bits) and varints.
//! Three turn a column into simpler ones, which are then coded in turn: runs, differences, and
//! multiples of a common step. Hourly timestamps in microseconds thus shrink to a start, a step and
//! a constant. pco, which models the distribution, competes once the column is long enough to pay
//! for its header and its tables. So do `bins`, in a column that will be scanned. A tile favours
//! speed further, and may also number a few distinct values.

use hashbrown::HashSet;
use pco::{
    ChunkConfig, DEFAULT_COMPRESSION_LEVEL,
    standalone::{simple_compress, simple_decompress_into},
};
use tallyfold_model::{Error, Result};

use crate::scalars::{varint_bytes, zigzag};
use crate::{
    Reader, Writer,
    bins::{self, Binned},
    corrupt,
    lazy::Ints,
    packing::{self, Packed},
    unpacked::narrowed,
};

/// Tags up to this one mean bit packing, in that many bits.
const WIDEST: u8 = 64;
const VARINTS: u8 = 65;
const NATURAL_VARINTS: u8 = 66;
const RUNS: u8 = 67;
const DIFFERENCES: u8 = 68;
const MULTIPLES: u8 = 69;
const PCO: u8 = 70;
const BINS: u8 = 71;
const DICTIONARY: u8 = 72;

/// How many times over a column may be turned into simpler ones.
const DEEPEST: u8 = 3;
const GLANCES: usize = 8;
const GLANCE_VALUES: usize = 16;
const PCO_FROM_VALUES: usize = 64;
const PCO_FROM_VALUES_FOR_SCANS: usize = 4096;
/// Sixteen bins: nearly as small as pco's usual 256, and far faster to fit and to set up.
const PCO_LEVEL_FOR_SCANS: usize = 4;
/// In a tile, a model of the distribution must save this many bits a value to be worth its decoding.
const MODELLING_BITS: usize = 6;
/// In a tile, a column with no more distinct values than this may be stored as their codes.
const MOST_DICTIONARY_VALUES: usize = 256;

impl Writer {
    /// A whole column. Its length is not written.
    pub fn ints(&mut self, values: &[i64]) {
        let start = self.len();
        self.plain_ints(values, DEEPEST);
        if self.for_tiles {
            self.try_dictionary(values, start);
            if !is_worth_modelling(values, self.len() - start) {
                return;
            }
        }
        let enough = if self.for_scans { PCO_FROM_VALUES_FOR_SCANS } else { PCO_FROM_VALUES };
        // A column that is down to a few bytes, or to a bit a row, has little left for pco to find.
        let little_bytes = if self.for_scans { values.len() / 8 } else { PCO_FROM_VALUES / 2 };
        if values.len() >= enough && self.len() - start > little_bytes {
            let level =
                if self.for_scans { PCO_LEVEL_FOR_SCANS } else { DEFAULT_COMPRESSION_LEVEL };
            let modelled =
                simple_compress(values, &ChunkConfig::default().with_compression_level(level));
            let modelled = modelled.expect("pco takes any integers at any level");
            // Bins decode faster, and may take a little more for that.
            let binned = self.for_scans.then(|| bins::code(values)).flatten();
            let binned = binned.filter(|it| it.len() <= modelled.len() + modelled.len() / 32);
            let (tag, coded) = binned.map_or((PCO, modelled), |binned| (BINS, binned));
            self.keep_shorter(start, |writer| {
                writer.u8(tag);
                writer.bytes(&coded);
            });
        }
    }

    /// A few values that lie far apart, as status codes do, take fewer bits by their ranks.
    fn try_dictionary(&mut self, values: &[i64], start: usize) {
        if (self.len() - start) * 8 < 4 * values.len() || values.len() < 4 * MOST_DICTIONARY_VALUES
        {
            return;
        }
        let mut distinct = HashSet::new();
        for &value in values {
            if distinct.insert(value) && distinct.len() > MOST_DICTIONARY_VALUES {
                return;
            }
        }
        let mut distinct = Vec::from_iter(distinct);
        distinct.sort_unstable();
        let rank = |value: &i64| distinct.partition_point(|other| other < value) as i64;
        self.keep_shorter(start, |writer| {
            writer.u8(DICTIONARY);
            writer.varint(distinct.len() as u64);
            writer.plain_ints(&distinct, DEEPEST - 1);
            writer.plain_ints(&Vec::from_iter(values.iter().map(rank)), DEEPEST - 1);
        });
    }

    /// As [`Self::ints`], but only in the codings that are fast to write and to read.
    pub fn quick_ints(&mut self, values: &[i64]) {
        self.plain_ints(values, DEEPEST);
    }

    /// A column of counts or positions, as [`Self::quick_ints`] writes it.
    pub fn counts(&mut self, values: &[u32]) {
        self.quick_ints(&Vec::from_iter(values.iter().map(|&value| i64::from(value))));
    }

    fn plain_ints(&mut self, values: &[i64], depth: u8) {
        let (first, rest) = match values {
            [] => return,
            [only] => return self.signed(*only),
            [first, rest @ ..] => (*first, rest),
        };
        let start = self.len();
        let (min, max) = match rest == &values[..rest.len()] {
            true => (first, first),
            false => rest.iter().fold((first, first), |(lo, hi), &v| (lo.min(v), hi.max(v))),
        };
        self.literal_ints(values, min, max);
        if depth == 0 || min == max {
            return;
        }
        let pairs = || values.iter().zip(rest);
        let changes = |some: &[i64]| some.array_windows().filter(|[a, b]| a != b).count() as u128;
        if costs_under(values, values.len() as u128 / 3, changes) {
            let runs = values.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as i64));
            let (heads, lengths): (Vec<_>, Vec<_>) = runs.unzip();
            self.keep_shorter(start, |writer| {
                writer.u8(RUNS);
                writer.varint(heads.len() as u64);
                writer.plain_ints(&heads, depth - 1);
                writer.plain_ints(&lengths[..lengths.len() - 1], depth - 1);
            });
        }
        let step = common_step(values, min);
        if step > 1 {
            let multiples: Vec<_> =
                values.iter().map(|v| (v.abs_diff(min) / step) as i64).collect();
            return self.keep_shorter(start, |writer| {
                writer.u8(MULTIPLES);
                writer.signed(min);
                writer.varint(step);
                writer.plain_ints(&multiples, depth - 1);
            });
        }
        // Unordered values lie a third of their range apart, on average, and would gain nothing.
        let travelled =
            |some: &[i64]| some.array_windows().map(|&[a, b]| u128::from(a.abs_diff(b))).sum();
        let far = u128::from(max.abs_diff(min)) * (rest.len() as u128 / 8 + 1);
        if costs_under(values, far + 1, travelled) {
            let differences: Vec<_> = pairs().map(|(a, b)| b.wrapping_sub(*a)).collect();
            self.keep_shorter(start, |writer| {
                writer.u8(DIFFERENCES);
                writer.signed(first);
                writer.plain_ints(&differences, depth - 1);
            });
        }
    }

    /// Bit packing, or varints where a few large values would widen all the others.
    fn literal_ints(&mut self, values: &[i64], min: i64, max: i64) {
        let width = packing::width(max.abs_diff(min));
        let packed = varint_bytes(zigzag(min)) + packing::packed_bytes(values.len(), width);
        let natural = |value: i64| if min < 0 { zigzag(value) } else { value as u64 };
        let varints =
            |some: &[i64]| some.iter().map(|&it| varint_bytes(natural(it))).sum::<usize>() as u128;
        // Varints decode several times slower, so for scans they must win by a third.
        let to_beat = if self.for_scans { packed * 2 / 3 } else { packed };
        if values.len() < to_beat && costs_under(values, to_beat as u128, varints) {
            self.u8(if min < 0 { VARINTS } else { NATURAL_VARINTS });
            values.iter().for_each(|&value| self.varint(natural(value)));
        } else {
            self.u8(width);
            self.signed(min);
            packing::pack(values, min, width, &mut self.out);
        }
    }

    /// Writes another coding of what stands from `start` on, and keeps the better of the two.
    pub(crate) fn keep_shorter(&mut self, start: usize, write: impl FnOnce(&mut Self)) {
        let end = self.len();
        write(self);
        // Each later coding is slower to decode than the one that it challenges.
        let handicap = if self.for_scans { (end - start) / 8 } else { 0 };
        if self.len() - end + handicap < end - start {
            self.out.drain(start..end);
        } else {
            self.out.truncate(end);
        }
    }
}

/// Whether a cost that adds up along a column stays under a limit. Most codings are far from suiting
/// most columns, and a few glances at a long one show that.
fn costs_under(values: &[i64], limit: u128, cost: impl Fn(&[i64]) -> u128) -> bool {
    if values.len() >= 4 * GLANCES * GLANCE_VALUES {
        let glances = values.chunks_exact(values.len() / GLANCES).take(GLANCES);
        let seen: u128 = glances.map(|part| cost(&part[..GLANCE_VALUES])).sum();
        let guess = seen * values.len() as u128 / (GLANCES * GLANCE_VALUES) as u128;
        if guess > limit + limit / 2 {
            return false;
        }
    }
    cost(values) < limit
}

/// The greatest common divisor of the values' distances from `min`.
fn common_step(values: &[i64], min: i64) -> u64 {
    let mut step = 0;
    for value in values {
        let mut other = value.abs_diff(min);
        while step != 0 {
            (other, step) = (step, other % step);
        }
        step = other;
        if step == 1 {
            break;
        }
    }
    step
}

/// Whether pco, judged by a sample, would be far smaller than a coding that takes `plain_bytes`.
fn is_worth_modelling(values: &[i64], plain_bytes: usize) -> bool {
    let Some(sample) = values.get(..PCO_FROM_VALUES_FOR_SCANS) else { return false };
    let plain_bits = plain_bytes * 8 / values.len();
    let config = ChunkConfig::default().with_compression_level(PCO_LEVEL_FOR_SCANS);
    let bits = |modelled: Vec<u8>| modelled.len() * 8 / sample.len();
    plain_bits > MODELLING_BITS
        && simple_compress(sample, &config).is_ok_and(|it| bits(it) + MODELLING_BITS <= plain_bits)
}

impl Reader<'_> {
    /// The inverse of [`Writer::ints`].
    pub fn ints(&mut self, count: usize) -> Result<Vec<i64>> {
        self.lazy_ints(count).map(Ints::into_vec)
    }

    /// The inverse of [`Writer::counts`], for values of which none is over `most`.
    pub fn counts(&mut self, count: usize, most: usize) -> Result<Vec<u32>> {
        let end = most.min(u32::MAX as usize) as u64 + 1;
        narrowed(&self.ints(count)?, 0, end).ok_or_else(|| corrupt("a count is out of its range"))
    }

    pub(crate) fn lazy_ints(&mut self, count: usize) -> Result<Ints> {
        self.afford(count, size_of::<i64>())?;
        self.coded_ints(count, DEEPEST)
    }

    fn nested_ints(&mut self, count: usize, depth: u8) -> Result<Vec<i64>> {
        self.coded_ints(count, depth).map(Ints::into_vec)
    }

    fn coded_ints(&mut self, count: usize, depth: u8) -> Result<Ints> {
        let values = match if count < 2 { VARINTS } else { self.u8()? } {
            width @ ..=WIDEST => {
                let base = self.signed()?;
                let packed = self.raw(packing::packed_bytes(count, width))?;
                return Ok(Ints::Packed(Packed::new(packed, count, base, width)));
            }
            RUNS if depth > 0 => return self.runs(count, depth - 1),
            BINS => return Ok(Ints::Binned(Binned::read(self.bytes()?, count)?.into())),
            VARINTS => (0..count).map(|_| self.signed()).collect(),
            NATURAL_VARINTS => (0..count).map(|_| Ok(self.varint()? as i64)).collect(),
            DIFFERENCES if depth > 0 => {
                let mut sum = self.signed()?;
                let mut values = Vec::with_capacity(count);
                values.push(sum);
                values.extend(self.nested_ints(count - 1, depth - 1)?.iter().map(|difference| {
                    sum = sum.wrapping_add(*difference);
                    sum
                }));
                Ok(values)
            }
            MULTIPLES if depth > 0 => {
                let (base, step) = (self.signed()?, self.varint()? as i64);
                let multiples = self.coded_ints(count, depth - 1)?;
                return Ok(multiples.map(|times| base.wrapping_add(times.wrapping_mul(step))));
            }
            DICTIONARY if depth > 0 => {
                let distinct = Some(self.count()?).filter(|&it| it <= MOST_DICTIONARY_VALUES);
                let distinct = distinct.ok_or_else(|| corrupt("its dictionary is too long"))?;
                let mut of_code = [0; MOST_DICTIONARY_VALUES];
                of_code[..distinct].copy_from_slice(&self.nested_ints(distinct, depth - 1)?);
                let codes = self.coded_ints(count, depth - 1)?;
                return Ok(codes.map(|code| of_code[code as usize % MOST_DICTIONARY_VALUES]));
            }
            PCO => {
                let mut values = vec![0; count];
                let read = simple_decompress_into(self.bytes()?, &mut values).map_err(corrupt)?;
                (read.n_processed == count).then_some(values).ok_or_else(|| corrupt("it is short"))
            }
            tag => Err(Error::corrupt(format!("{tag} is no known coding of integers"))),
        };
        values.map(Ints::Plain)
    }

    /// The last run's length is left out: it fills the column.
    fn runs(&mut self, count: usize, depth: u8) -> Result<Ints> {
        let misfit = || corrupt("its runs do not fit it");
        let runs = Some(self.count()?).filter(|runs| (1..=count).contains(runs));
        let heads = self.nested_ints(runs.ok_or_else(misfit)?, depth)?;
        let (mut runs, mut end) = (Vec::with_capacity(heads.len()), 0usize);
        for (&head, length) in heads.iter().zip(self.nested_ints(heads.len() - 1, depth)?) {
            end =
                end.checked_add(length as usize).filter(|&end| end <= count).ok_or_else(misfit)?;
            runs.push((head, end));
        }
        runs.push((heads[heads.len() - 1], count));
        Ok(Ints::Runs(runs))
    }
}
