//! Tuples of integers, numbered as they appear.
//!
//! Each field of a tuple takes only the bits that its largest value needs. A meter's id, district,
//! feeder and tariff thus share one word, which is compared, hashed and fetched at once.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use multiversion::multiversion;

use crate::common_start;

/// The number of a tuple that is not known.
pub(crate) const UNKNOWN: u32 = u32::MAX;

/// One field's value in each of some rows. If it is empty, all are 0.
pub(crate) type Field = Vec<u64>;

/// Where a field lies in a tuple. None spans two words.
#[derive(Clone, Copy, Default)]
struct Place {
    word: usize,
    shift: u32,
    bits: u32,
}

impl Place {
    fn mask(self) -> u64 {
        u64::MAX.unbounded_shr(u64::BITS - self.bits)
    }
}

/// Rows mostly come in the order in which they first came. A few are missing, and a few that were missing at
/// first have later numbers. So the neighbours of these two are tried before the hash table is.
#[derive(Default)]
struct Trail {
    last: u32,
    /// Where it was before it last jumped.
    left: u32,
}

impl Trail {
    #[inline(always)]
    fn jump(&mut self, to: u32) {
        (self.left, self.last) = (self.last, to);
    }
}

pub(crate) struct Tuples {
    places: Vec<Place>,
    /// How many words a tuple takes.
    stride: usize,
    words: Vec<u64>,
    /// The first number of each distinct tuple.
    numbers: HashTable<u32>,
    hasher: DefaultHashBuilder,
}

impl Tuples {
    pub fn new(fields: usize) -> Self {
        Self {
            places: vec![Place::default(); fields],
            stride: 1,
            words: Vec::new(),
            numbers: HashTable::new(),
            hasher: DefaultHashBuilder::default(),
        }
    }

    /// The same, with space for so many tuples.
    pub fn with_capacity(fields: usize, tuples: usize) -> Self {
        Self { numbers: HashTable::with_capacity(tuples), ..Self::new(fields) }
    }

    pub fn len(&self) -> usize {
        self.words.len() / self.stride
    }

    pub fn heap_bytes(&self) -> usize {
        self.words.capacity() * size_of::<u64>() + self.numbers.allocation_size()
    }

    /// The number of each row's tuple, or [`UNKNOWN`].
    pub fn find(&self, fields: &[Field], rows: usize) -> Vec<u32> {
        let keys = self.pack(fields, rows);
        let mut numbers = match self.stride {
            1 => self.find_keys(&keys, 1),
            stride => self.find_keys(&keys, stride),
        };
        for (field, place) in fields.iter().zip(&self.places) {
            if all_bits(field) > place.mask() {
                let too_wide = numbers.iter_mut().zip(field).filter(|it| *it.1 > place.mask());
                too_wide.for_each(|(number, _)| *number = UNKNOWN);
            }
        }
        numbers
    }

    /// The number of each row's tuple. New ones are added.
    pub fn number(&mut self, fields: &[Field], rows: usize) -> Vec<u32> {
        self.make_room(fields);
        let keys = self.pack(fields, rows);
        let bits: u32 = self.places.iter().map(|place| place.bits).sum();
        match self.stride {
            1 if bits <= (8 * rows).max(1).ilog2() => self.number_narrow_keys(&keys, bits),
            1 => self.number_keys(&keys, 1),
            stride => self.number_keys(&keys, stride),
        }
    }

    /// Gives each row the next number, even if its tuple has one already.
    pub fn append(&mut self, fields: &[Field], rows: usize) {
        self.make_room(fields);
        let first = self.len();
        let keys = self.pack(fields, rows);
        reserve_gently(&mut self.words, keys.len());
        self.words.extend(keys);
        (first..self.len()).for_each(|number| self.index(number));
    }

    /// One field of the tuples that have these numbers.
    pub fn field(&self, field: usize, numbers: &[u32]) -> Field {
        let (place @ Place { word, shift, bits }, stride) = (self.places[field], self.stride);
        let (mask, words) = (place.mask(), &self.words[..]);
        let numbers = if bits == 0 { &[] } else { numbers };
        numbers.iter().map(move |&it| words[it as usize * stride + word] >> shift & mask).collect()
    }

    #[inline(always)]
    fn find_keys(&self, keys: &[u64], stride: usize) -> Vec<u32> {
        let (mut numbers, mut trail) = (Vec::with_capacity(keys.len() / stride), Trail::default());
        while self.follow(keys, stride, &mut trail, &mut numbers).is_some() {
            numbers.push(UNKNOWN);
        }
        numbers
    }

    #[inline(always)]
    fn number_keys(&mut self, keys: &[u64], stride: usize) -> Vec<u32> {
        let (mut numbers, mut trail) = (Vec::with_capacity(keys.len() / stride), Trail::default());
        while let Some(new) = self.follow(keys, stride, &mut trail, &mut numbers) {
            trail.jump(self.push(new));
            numbers.push(trail.last);
        }
        numbers
    }

    /// Adds the numbers of further rows until one's tuple is not known, and returns that tuple.
    #[inline(always)]
    fn follow<'a>(
        &self,
        keys: &'a [u64],
        stride: usize,
        trail: &mut Trail,
        numbers: &mut Vec<u32>,
    ) -> Option<&'a [u64]> {
        let words = &self.words[..];
        loop {
            let (key, later) = keys[numbers.len() * stride..].split_at_checked(stride)?;
            let is_it = |&number: &u32| {
                let start = number as usize * stride;
                words.get(start..start + stride).is_some_and(|tuple| tuple.iter().eq(key))
            };
            if is_it(&(trail.last + 1)) {
                let known = &words[(trail.last as usize + 2) * stride..];
                let count = 1 + (common_start(later, known) / stride) as u32;
                numbers.extend(trail.last + 1..trail.last + 1 + count);
                trail.last += count;
                continue;
            } else if is_it(&(trail.last + 2)) {
                trail.last += 2;
            } else if !is_it(&trail.last) {
                let resumed = Some(trail.left + 1).filter(is_it);
                match resumed.or_else(|| self.numbers.find(hash(&self.hasher, key), is_it).copied())
                {
                    Some(number) => trail.jump(number),
                    None => return Some(key),
                }
            }
            numbers.push(trail.last);
        }
    }

    /// The same as [`Self::number_keys`], for tuples that have so few bits that they index an array.
    fn number_narrow_keys(&mut self, keys: &[u64], bits: u32) -> Vec<u32> {
        let (mut known, mut numbers) = (vec![UNKNOWN; 1 << bits], vec![0; keys.len()]);
        (0..self.len()).rev().for_each(|number| known[self.words[number] as usize] = number as u32);
        for (number, &key) in numbers.iter_mut().zip(keys) {
            let known = &mut known[key as usize];
            if *known == UNKNOWN {
                *known = self.push(&[key]);
            }
            *number = *known;
        }
        numbers
    }

    fn push(&mut self, key: &[u64]) -> u32 {
        reserve_gently(&mut self.words, key.len());
        self.words.extend_from_slice(key);
        self.index(self.len() - 1);
        self.len() as u32 - 1
    }

    fn index(&mut self, number: usize) {
        let Self { words, numbers, hasher, stride, .. } = self;
        let tuple = |number: u32| &words[number as usize * *stride..][..*stride];
        let key = tuple(number as u32);
        let rehash = |&other: &u32| hash(hasher, tuple(other));
        numbers.entry(hash(hasher, key), |&it| tuple(it) == key, rehash).or_insert(number as u32);
    }

    fn pack(&self, fields: &[Field], rows: usize) -> Vec<u64> {
        let mut keys = vec![0; rows * self.stride];
        for (field, &place) in fields.iter().zip(&self.places).filter(|it| it.1.bits > 0) {
            put(field, place, self.stride, &mut keys);
        }
        keys
    }

    /// Packs all tuples anew if some field has outgrown its place. That happens at most once for each bit.
    fn make_room(&mut self, fields: &[Field]) {
        let needed = fields.iter().map(|field| u64::BITS - all_bits(field).leading_zeros());
        let widths = Vec::from_iter(needed.zip(&self.places).map(|(it, place)| it.max(place.bits)));
        if widths.iter().zip(&self.places).all(|(&bits, place)| bits == place.bits) {
            return;
        }
        let mut wider = Self::new(0);
        let mut used = 0;
        for bits in widths {
            if used + bits > u64::BITS {
                (wider.stride, used) = (wider.stride + 1, 0);
            }
            wider.places.push(Place { word: wider.stride - 1, shift: used % u64::BITS, bits });
            used += bits;
        }
        let all = Vec::from_iter(0..self.len() as u32);
        wider.words = vec![0; all.len() * wider.stride];
        for (at, &place) in wider.places.iter().enumerate() {
            put(&self.field(at, &all), place, wider.stride, &mut wider.words);
        }
        wider.numbers = HashTable::with_capacity(self.numbers.capacity());
        (0..all.len()).for_each(|number| wider.index(number));
        *self = wider;
    }
}

/// Makes space for `more` items, and grows by an eighth where a `Vec` would double.
pub(crate) fn reserve_gently<T>(items: &mut Vec<T>, more: usize) {
    if items.len() + more > items.capacity() {
        items.reserve_exact(more.max(items.len() / 8));
    }
}

#[inline(always)]
fn hash(hasher: &DefaultHashBuilder, key: &[u64]) -> u64 {
    key.iter().fold(0, |hash: u64, &word| hasher.hash_one(hash.rotate_left(23) ^ word))
}

#[multiversion(targets = "simd")]
fn all_bits(field: &[u64]) -> u64 {
    field.iter().fold(0, |bits, value| bits | value)
}

#[multiversion(targets = "simd")]
fn put(field: &[u64], place: Place, stride: usize, keys: &mut [u64]) {
    let (mask, shift) = (place.mask(), place.shift);
    let add = |(word, value): (&mut u64, &u64)| *word |= (value & mask) << shift;
    match stride {
        1 => keys.iter_mut().zip(field).for_each(add),
        _ => keys.iter_mut().skip(place.word).step_by(stride).zip(field).for_each(add),
    }
}
