//! A column of integers, in the smallest of a few codings.
//!
//! Two codings hold values: bit packing (of which a constant is the case of no bits) and varints.
//! Three turn a column into simpler ones, which are then coded in turn: runs, differences, and
//! multiples of a common step. Hourly timestamps in microseconds thus shrink to a start, a step and
//! a constant. pco, which models the distribution, competes once the column is long enough to pay
//! for its header and its tables. So do `bins`, in a column that will be scanned. A tile favours
//! speed further, and may also number a few distinct values or give `groups` widths of their own.

use hashbrown::HashSet;
use pco::{
    ChunkConfig, DEFAULT_COMPRESSION_LEVEL,
    standalone::{simple_compress, simple_decompress_into},
};
use tallyfold_model::{Error, Result};

use crate::scalars::{unzigzag, varint_bytes, zigzag};
use crate::{
    Reader, Writer,
    bins::{self, Binned},
    corrupt,
    groups::{self, Grouped},
    lazy::Ints,
    packing::{self, Packed},
    survey::{self, Profile},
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
const GROUPS: u8 = 73;

/// How many times over a column may be turned into simpler ones.
const DEEPEST: u8 = 3;
const GLANCES: usize = 8;
const GLANCE_VALUES: usize = 16;
const GROUPS_FROM_VALUES: usize = 256;
const PCO_FROM_VALUES: usize = 64;
const PCO_FROM_VALUES_FOR_SCANS: usize = 4096;
/// Sixteen bins: nearly as small as pco's usual 256, and far faster to fit and to set up.
const PCO_LEVEL_FOR_SCANS: usize = 4;
/// pco's time to choose its bins grows as their square, and a long column would get 256. This is 64.
const PCO_LEVEL_FOR_LONG: usize = 6;
const LONG_FROM_VALUES: usize = 2048;
/// With so many values, setting up more bins costs a scan nothing.
const VERY_LONG_FROM_VALUES: usize = 100_000;
/// A long column is given to pco only if a sample of so many values shrinks by one part in so many.
const SAMPLE_VALUES: usize = 2048;
const LEAST_SAVING: usize = 32;
/// In a tile, a model of the distribution must save this many bits a value to be worth its decoding.
const MODELLING_BITS: usize = 6;
/// In a tile, a column with no more distinct values than this may be stored as their codes.
const MOST_DICTIONARY_VALUES: usize = 256;

impl Writer {
    /// A whole column. Its length is not written.
    pub fn ints(&mut self, values: &[i64]) {
        let start = self.len();
        self.plain_ints(values, DEEPEST);
        if self.is_unmodelled {
            return;
        }
        if self.for_tiles {
            self.try_dictionary(values, start);
            if !is_worth_modelling(values, self.len() - start) {
                return self.try_groups(values, start);
            }
        }
        if !self.for_tiles && is_near_entropy(values, self.len() - start) {
            return;
        }
        let enough = if self.for_scans { PCO_FROM_VALUES_FOR_SCANS } else { PCO_FROM_VALUES };
        // A column that is down to a few bytes, or to a bit a row, has little left for pco to find.
        let little_bytes = if self.for_scans { values.len() / 8 } else { PCO_FROM_VALUES / 2 };
        if values.len() >= enough && self.len() - start > little_bytes {
            let level = match values.len() {
                VERY_LONG_FROM_VALUES.. => PCO_LEVEL_FOR_LONG,
                _ if self.for_scans => PCO_LEVEL_FOR_SCANS,
                ..LONG_FROM_VALUES => DEFAULT_COMPRESSION_LEVEL,
                _ => PCO_LEVEL_FOR_LONG,
            };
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
            writer.inner_ints(&distinct);
            writer.inner_ints(&Vec::from_iter(values.iter().map(rank)));
        });
    }

    /// Only a column that is bit-packed, and not narrow, is tried.
    fn try_groups(&mut self, values: &[i64], start: usize) {
        let bytes = self.len() - start;
        if values.len() >= GROUPS_FROM_VALUES
            && (10..=WIDEST).contains(&self.out[start])
            && let Some(grouped) = groups::write(values, bytes - bytes / 8)
        {
            self.out.truncate(start);
            self.u8(GROUPS);
            self.raw(&grouped.out);
        }
    }

    /// As [`Self::quick_ints`], for values of which a few may be far larger than the rest.
    pub(crate) fn long_tailed_ints(&mut self, values: &[i64]) {
        let start = self.len();
        self.quick_ints(values);
        self.try_groups(values, start);
    }

    /// As [`Self::ints`], but only in the codings that are fast to write and to read.
    pub fn quick_ints(&mut self, values: &[i64]) {
        self.plain_ints(values, DEEPEST);
    }

    /// A column within the coding of another.
    pub(crate) fn inner_ints(&mut self, values: &[i64]) {
        self.plain_ints(values, DEEPEST - 1);
    }

    /// A column of counts or positions, as [`Self::quick_ints`] writes it.
    pub fn counts(&mut self, values: &[u32]) {
        self.quick_ints(&Vec::from_iter(values.iter().map(|&value| i64::from(value))));
    }

    fn plain_ints(&mut self, values: &[i64], depth: u8) {
        let first = match values {
            [] => return,
            [only] => return self.signed(*only),
            [first, ..] => *first,
        };
        let Profile { min, max, changes } = survey::profile(values);
        let literal = Literal::choose(values, min, max, self);
        if depth == 0 || min == max {
            return literal.write(values, self);
        }
        // The literal coding is written only once the others have lost, as its size is known.
        let start = self.len();
        let challenge = |writer: &mut Self, write: &dyn Fn(&mut Self)| {
            if writer.len() > start {
                return writer.keep_shorter(start, write);
            }
            write(writer);
            if !writer.beats(writer.len() - start, literal.bytes) {
                writer.out.truncate(start);
            }
        };

        // Each end of a run is a mispredicted branch for whoever decodes it.
        let shortest_mean_run = if self.for_tiles || self.is_unsent { 6 } else { 3 };
        if changes < values.len() / shortest_mean_run {
            let (heads, lengths) = survey::runs(values);
            challenge(self, &|writer| {
                writer.u8(RUNS);
                writer.varint(heads.len() as u64);
                writer.plain_ints(&heads, depth - 1);
                writer.plain_ints(&lengths[..lengths.len() - 1], depth - 1);
            });
            // The runs' values have been tried in the other codings, so little is left to gain.
            if self.for_scans && self.len() > start {
                return;
            }
        }
        let step = survey::common_step(values, min);
        if step > 1 {
            let multiples = survey::multiples(values, min, step);
            challenge(self, &|writer| {
                writer.u8(MULTIPLES);
                writer.signed(min);
                writer.varint(step);
                writer.plain_ints(&multiples, depth - 1);
            });
        } else if !self.is_unsent && survey::is_smooth(values, min, max) {
            let pairs = values.iter().zip(&values[1..]);
            let differences: Vec<_> = pairs.map(|(a, b)| b.wrapping_sub(*a)).collect();
            challenge(self, &|writer| {
                writer.u8(DIFFERENCES);
                writer.signed(first);
                writer.plain_ints(&differences, depth - 1);
            });
        }
        if self.len() == start {
            literal.write(values, self);
        }
    }

    /// Writes another coding of what stands from `start` on, and keeps the better of the two.
    pub(crate) fn keep_shorter(&mut self, start: usize, write: impl FnOnce(&mut Self)) {
        let end = self.len();
        write(self);
        if self.beats(self.len() - end, end - start) {
            self.out.drain(start..end);
        } else {
            self.out.truncate(end);
        }
    }

    /// Each later coding is slower to decode than the one that it challenges, which counts for scans.
    fn beats(&self, challenger_bytes: usize, holder_bytes: usize) -> bool {
        let handicap = if self.for_scans { holder_bytes / 8 } else { 0 };
        challenger_bytes + handicap < holder_bytes
    }
}

/// Bit packing, or varints where a few large values would widen all the others.
struct Literal {
    /// The width of the packing, or the kind of varints.
    tag: u8,
    min: i64,
    /// The size of the coding, tag included.
    bytes: usize,
}

impl Literal {
    fn choose(values: &[i64], min: i64, max: i64, writer: &Writer) -> Self {
        let width = packing::width(max.abs_diff(min));
        let packed = varint_bytes(zigzag(min)) + packing::packed_bytes(values.len(), width);
        // Varints decode several times slower, so for scans they must win by a third.
        let to_beat = match writer {
            Writer { is_unsent: true, .. } => 0,
            Writer { for_scans: true, .. } => packed * 2 / 3,
            _ => packed,
        };
        let tag = if min < 0 { VARINTS } else { NATURAL_VARINTS };
        match bytes_under(values, to_beat, |value| varint_bytes(natural(value, tag))) {
            Some(bytes) => Self { tag, min, bytes: 1 + bytes },
            None => Self { tag: width, min, bytes: 1 + packed },
        }
    }

    fn write(&self, values: &[i64], out: &mut Writer) {
        out.u8(self.tag);
        if self.tag > WIDEST {
            values.iter().for_each(|&value| out.varint(natural(value, self.tag)));
        } else {
            out.signed(self.min);
            packing::pack(values, self.min, self.tag, &mut out.out);
        }
    }
}

/// The number that stands for a value in one of the two kinds of varints.
fn natural(value: i64, tag: u8) -> u64 {
    if tag == VARINTS { zigzag(value) } else { value as u64 }
}

/// The size of values that take a byte or more each, if it is under a limit. Varints are far from
/// suiting most columns, and a few glances at a long one show that.
fn bytes_under(values: &[i64], limit: usize, bytes_of: impl Fn(i64) -> usize) -> Option<usize> {
    let bytes = |some: &[i64]| some.iter().map(|&value| bytes_of(value)).sum::<usize>();
    if values.len() >= limit {
        return None;
    }
    if values.len() >= 4 * GLANCES * GLANCE_VALUES {
        let glances = values.chunks_exact(values.len() / GLANCES).take(GLANCES);
        let seen: usize = glances.map(|part| bytes(&part[..GLANCE_VALUES])).sum();
        if seen * values.len() / (GLANCES * GLANCE_VALUES) > limit + limit / 4 {
            return None;
        }
    }
    Some(bytes(values)).filter(|&bytes| bytes < limit)
}

/// Whether a column is long, and a sample shows that pco would save next to nothing of `plain_bytes`.
/// Keys and measures that are evenly spread are such, and pco takes ten times as long as packing.
fn is_near_entropy(values: &[i64], plain_bytes: usize) -> bool {
    if values.len() < 4 * SAMPLE_VALUES {
        return false;
    }
    let pieces = values.chunks_exact(values.len() / GLANCES).take(GLANCES);
    let sample =
        Vec::from_iter(pieces.flat_map(|piece| &piece[..SAMPLE_VALUES / GLANCES]).copied());
    let config = ChunkConfig::default().with_compression_level(PCO_LEVEL_FOR_SCANS);
    simple_compress(&sample, &config).is_ok_and(|modelled| {
        modelled.len() * values.len() / SAMPLE_VALUES >= plain_bytes - plain_bytes / LEAST_SAVING
    })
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
        let counts = self.lazy_ints(count)?.codes(None, end as usize);
        counts.ok_or_else(|| corrupt("a count is out of its range"))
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
            GROUPS if depth > 0 => {
                let grouped =
                    Grouped::read(self, count, |input, count| input.nested_ints(count, depth - 1))?;
                return Ok(Ints::Grouped(grouped.into()));
            }
            BINS => return Ok(Ints::Binned(Binned::read(self.bytes()?, count)?.into())),
            VARINTS => self.varints(count, unzigzag),
            NATURAL_VARINTS => self.varints(count, |value| value as i64),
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
                let values = self.nested_ints(distinct, depth - 1)?;
                let codes = self.coded_ints(count, depth - 1)?.codes(None, distinct);
                let codes = codes.ok_or_else(|| corrupt("a code has no value"))?;
                return Ok(Ints::Dictionary { values, codes });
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
