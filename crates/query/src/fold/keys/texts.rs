//! Text values. One of up to 15 bytes is a single 128-bit word, which is hashed, compared and
//! sorted with no call and no pointer. A longer one lies in an arena, and its word says where.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, StringArray},
    buffer::{NullBuffer, OffsetBuffer},
};
use tallyfold_model::{Code, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::index::{ABSENT, Index, fold, mix};
use crate::error::OrModelError;

const WORD_BYTES: usize = size_of::<u128>();
/// So many long texts are sorted by comparing them.
const FEW_TEXTS: usize = 8;

/// A text, or NULL, which is all zeros.
///
/// | bytes, from the lowest | short | long |
/// | --- | --- | --- |
/// | 0 to 4 | the text, and then zeros | its offset in the arena |
/// | 5 to 8 | | its length |
/// | 9 to 14 | | its hash |
/// | 15 | its length + 1 | 255 |
#[derive(Clone, Copy, PartialEq)]
struct Word(u128);

impl Word {
    const NULL: Self = Self(0);
    const LONG: u8 = u8::MAX;
    const OFFSET_BITS: u32 = 40;
    const HASH_SHIFT: u32 = 72;
    const TAG_SHIFT: u32 = 120;

    /// The word of the first `length` bytes, with an offset of 0 if they are long.
    #[inline(always)]
    fn of(bytes: &[u8], length: usize) -> Self {
        if length >= WORD_BYTES {
            let hash = u128::from(xxh3_64(&bytes[..length])) << Self::HASH_SHIFT;
            return Self(
                u128::from(Self::LONG) << Self::TAG_SHIFT
                    | hash
                    | (length as u128) << Self::OFFSET_BITS,
            );
        }
        let ahead = match bytes.first_chunk() {
            Some(&chunk) => u128::from_le_bytes(chunk),
            None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u128::from(byte)),
        };
        Self(ahead & ((1 << (8 * length)) - 1) | (length as u128 + 1) << Self::TAG_SHIFT)
    }

    #[inline(always)]
    fn is_long(self) -> bool {
        (self.0 >> Self::TAG_SHIFT) as u8 == Self::LONG
    }

    fn length(self) -> usize {
        match self.is_long() {
            true => (self.0 >> Self::OFFSET_BITS) as u32 as usize,
            false => ((self.0 >> Self::TAG_SHIFT) as usize).saturating_sub(1),
        }
    }

    /// Where a long text begins in the arena.
    fn offset(self) -> usize {
        self.0 as usize % (1 << Self::OFFSET_BITS)
    }

    #[inline(always)]
    fn hash(self) -> u64 {
        let low = if self.is_long() { 0 } else { self.0 as u64 };
        mix(fold(low) ^ (self.0 >> 64) as u64)
    }
}

/// The rows of a column, ready to be looked up.
struct Wanted<'a> {
    texts: &'a StringArray,
    words: Vec<Word>,
    hashes: Vec<u64>,
}

impl<'a> Wanted<'a> {
    fn of(column: &'a ArrayRef) -> Result<Self> {
        let not_text =
            || Error::new(Code::Internal, format!("a text key is {}", column.data_type()));
        let texts = column.as_string_opt::<i32>().ok_or_else(not_text)?;
        let bytes = texts.value_data();
        let word =
            |&[start, end]: &[i32; 2]| Word::of(&bytes[start as usize..], (end - start) as usize);
        let mut words = Vec::from_iter(texts.value_offsets().array_windows().map(word));
        if let Some(nulls) = texts.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| words[row] = Word::NULL);
        }
        Ok(Self { texts, hashes: words.iter().map(|word| word.hash()).collect(), words })
    }
}

#[derive(Default)]
struct Stored {
    words: Vec<Word>,
    arena: Vec<u8>,
}

impl Stored {
    #[inline(always)]
    fn is_same(&self, wanted: &Wanted, row: usize, number: usize) -> bool {
        match wanted.words[row] {
            theirs if theirs.is_long() => self.is_same_long(wanted, row, number),
            theirs => theirs == self.words[number],
        }
    }

    #[inline(never)]
    fn is_same_long(&self, wanted: &Wanted, row: usize, number: usize) -> bool {
        let ours = self.words[number];
        (ours.0 ^ wanted.words[row].0) >> Word::OFFSET_BITS == 0
            && self.long_text(ours) == wanted.texts.value(row).as_bytes()
    }

    fn push(&mut self, wanted: &Wanted, row: usize) {
        let mut word = wanted.words[row];
        if word.is_long() {
            word.0 |= self.arena.len() as u128;
            self.arena.extend_from_slice(wanted.texts.value(row).as_bytes());
        }
        self.words.push(word);
    }

    fn long_text(&self, word: Word) -> &[u8] {
        &self.arena[word.offset()..][..word.length()]
    }
}

#[derive(Default)]
pub struct Texts {
    texts: Stored,
    index: Index,
}

impl Texts {
    pub fn len(&self) -> usize {
        self.texts.words.len()
    }

    pub fn heap_bytes(&self) -> usize {
        self.texts.words.capacity() * WORD_BYTES
            + self.texts.arena.capacity()
            + self.index.heap_bytes()
    }

    pub fn are_all_short(&self) -> bool {
        self.texts.arena.is_empty()
    }

    pub fn bytes_of(&self, number: usize) -> usize {
        let word = self.texts.words[number];
        WORD_BYTES + if word.is_long() { word.length() } else { 0 }
    }

    pub fn length_of(&self, number: usize) -> usize {
        self.texts.words[number].length()
    }

    pub fn number(&mut self, column: &ArrayRef) -> Result<Vec<u32>> {
        let wanted = Wanted::of(column)?;
        let mut numbers = self.find_each(&wanted);
        for (row, number) in numbers.iter_mut().enumerate().filter(|(_, it)| **it == ABSENT) {
            self.index.look_ahead(&wanted.hashes, row);
            let Self { texts: known, index } = self;
            let is_same = |number| known.is_same(&wanted, row, number);
            *number = index.find_or_add(wanted.hashes[row], is_same, |it| known.words[it].hash());
            if *number as usize == known.words.len() {
                known.push(&wanted, row);
            }
        }
        Ok(numbers)
    }

    pub fn search(&self, column: &ArrayRef) -> Result<Vec<u32>> {
        Ok(self.find_each(&Wanted::of(column)?))
    }

    fn find_each(&self, wanted: &Wanted) -> Vec<u32> {
        self.index.find_each(&wanted.hashes, |row, number| self.texts.is_same(wanted, row, number))
    }

    pub fn array(&self, numbers: &[usize]) -> Result<ArrayRef> {
        let words = Vec::from_iter(numbers.iter().map(|&number| self.texts.words[number]));
        let total_bytes: usize = words.iter().map(|word| word.length()).sum();
        if i32::try_from(total_bytes).is_err() {
            return Err(Error::new(Code::TooLarge, "a column of keys has over 2 GiB of text"));
        }
        let mut bytes = Vec::with_capacity(total_bytes + WORD_BYTES);
        for &word in &words {
            if word.is_long() {
                bytes.extend_from_slice(self.texts.long_text(word));
            } else {
                bytes.extend_from_slice(&word.0.to_le_bytes());
                bytes.truncate(bytes.len() - WORD_BYTES + word.length());
            }
        }
        let offsets = OffsetBuffer::from_lengths(words.iter().map(|word| word.length()));
        let are_valid = words.iter().map(|&word| word != Word::NULL);
        let nulls = words.contains(&Word::NULL).then(|| NullBuffer::from_iter(are_valid));
        Ok(Arc::new(StringArray::try_new(offsets, bytes.into(), nulls).or_model()?))
    }

    pub fn sort(&self, numbers: &mut [usize]) {
        // With its bytes reversed a word sorts as its text does. Long texts tie if they begin alike.
        let prefix = |word: Word| match word.is_long() {
            true => {
                Word::of(self.texts.long_text(word), WORD_BYTES - 1).0.swap_bytes()
                    | u128::from(Word::LONG)
            }
            false => word.0.swap_bytes(),
        };
        let mut sorted =
            Vec::from_iter(numbers.iter().map(|&it| (prefix(self.texts.words[it]), it)));
        sorted.sort_unstable_by_key(|&(prefix, _)| prefix);
        for tied in sorted.chunk_by_mut(|a, b| a.0 == b.0 && a.0 as u8 == Word::LONG) {
            self.sort_long(tied);
        }
        numbers.iter_mut().zip(sorted).for_each(|(place, (_, number))| *place = number);
    }

    /// Sorts long texts that begin alike, by one word of their bytes after another. So each text is visited
    /// once for each word, and not for each comparison.
    fn sort_long(&self, texts: &mut [(u128, usize)]) {
        const STEP: usize = WORD_BYTES - 1;
        let text = |number: usize| self.texts.long_text(self.texts.words[number]);
        let mut waiting = vec![(texts, STEP)];
        while let Some((texts, alike_bytes)) = waiting.pop() {
            if texts.len() <= FEW_TEXTS {
                texts.sort_unstable_by_key(|&(_, number)| &text(number)[alike_bytes..]);
                continue;
            }
            for (word, number) in texts.iter_mut() {
                let rest = &text(*number)[alike_bytes..];
                *word = Word::of(rest, rest.len().min(STEP)).0.swap_bytes();
            }
            texts.sort_unstable_by_key(|&(word, _)| word);
            let is_tie =
                |it: &&mut [(u128, usize)]| it.len() > 1 && it[0].0 as u8 == WORD_BYTES as u8;
            let ties = texts.chunk_by_mut(|a, b| a.0 == b.0).filter(is_tie);
            waiting.extend(ties.map(|tied| (tied, alike_bytes + STEP)));
        }
    }
}
