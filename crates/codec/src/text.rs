//! A column of text: a dictionary and codes where values repeat, and zstd where that still helps.

use std::{borrow::Cow, cell::RefCell, ops::Range};

use arrow::{
    array::{Array, StringArray},
    buffer::{Buffer, NullBuffer, OffsetBuffer},
};
use hashbrown::HashMap;
use tallyfold_model::Result;
use zstd::bulk::{Compressor, Decompressor};

use crate::{Reader, Writer, corrupt, is_uniform, lazy::Ints};

/// Below these sizes, zstd's header or the time that it takes to start outweighs what it saves.
const ZSTD_FROM_BYTES: usize = 64;
const ZSTD_FROM_BYTES_FOR_SCANS: usize = 512;
const ZSTD_LEVEL: i32 = 1;
/// Words up to this long are moved and compared in one piece, which is far faster than a call.
pub(crate) const SHORT_WORD_BYTES: usize = 16;
/// The cache of short words has two to this power lines.
const CACHE_BITS: u32 = 8;

thread_local! {
    /// Making a context takes longer than coding the dictionary of a batch.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("zstd has this level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

impl Writer {
    /// A column of text with no NULLs. Its length is not written.
    pub fn text(&mut self, values: &StringArray) {
        // A dictionary of no words stands for none.
        match dictionary(values, most_words(values.len())) {
            Some((words, codes)) => self.coded_text(&StringArray::from_iter_values(words), &codes),
            None => {
                self.varint(0);
                self.words(values);
            }
        }
    }

    /// A column of text as some words, of which there are any, and each row's place among them.
    pub(crate) fn coded_text(&mut self, words: &StringArray, codes: &[i64]) {
        self.varint(words.len() as u64);
        self.words(words);
        self.ints(codes);
    }

    fn words(&mut self, words: &StringArray) {
        let ends = words.offsets();
        self.ints(&ends.lengths().map(|length| length as i64).collect::<Vec<_>>());
        self.squeezed(&words.values()[ends[0] as usize..ends[words.len()] as usize]);
    }

    /// Bytes whose length the reader knows, compressed if that is worth it.
    pub(crate) fn squeezed(&mut self, bytes: &[u8]) {
        let start = self.len();
        self.bytes(&[]);
        self.raw(bytes);
        let enough = if self.for_scans { ZSTD_FROM_BYTES_FOR_SCANS } else { ZSTD_FROM_BYTES };
        if bytes.len() >= enough
            && !self.is_unsent
            && let Ok(compressed) = COMPRESSOR.with_borrow_mut(|it| it.compress(bytes))
        {
            self.keep_shorter(start, |writer| writer.bytes(&compressed));
        }
    }
}

/// A column of so many rows is worth a dictionary if it has at most so many words.
pub(crate) fn most_words(rows: usize) -> usize {
    rows * 2 / 3
}

/// The distinct values in order of appearance and each row's place among them, unless there are
/// over `most`. NULL is not told from what lies under it.
pub(crate) fn dictionary(values: &StringArray, most: usize) -> Option<(Vec<&str>, Vec<i64>)> {
    if most > 0 && is_uniform(values) {
        return Some((vec![values.value(0)], vec![0; values.len()]));
    }
    let mut words = Vec::new();
    let mut codes = vec![0; values.len()];
    let mut code_of = HashMap::new();
    // Short words are first looked for in a small direct-mapped cache, which costs no call.
    let mut recent = [(u128::MAX, 0); 1 << CACHE_BITS];
    let bytes = values.value_data();
    let places = values.value_offsets().array_windows();
    for (row, (code, &[start, end])) in codes.iter_mut().zip(places).enumerate() {
        let short = short_word(bytes, start as usize..end as usize);
        if let Some(short) = short
            && let (cached, cached_code) = recent[cache_line(short)]
            && cached == short
        {
            *code = cached_code;
            continue;
        }
        let new = words.len() as i64;
        *code = *code_of.entry(values.value(row)).or_insert(new);
        if *code == new {
            if words.len() == most {
                return None;
            }
            words.push(values.value(row));
        }
        if let Some(short) = short {
            recent[cache_line(short)] = (short, *code);
        }
    }
    Some((words, codes))
}

#[inline(always)]
fn cache_line(short_word: u128) -> usize {
    let folded = short_word as u64 ^ (short_word >> 64) as u64;
    (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - CACHE_BITS)) as usize
}

/// A word of under 16 bytes as one number, whose highest byte is the word's length.
#[inline(always)]
fn short_word(bytes: &[u8], word: Range<usize>) -> Option<u128> {
    static MASKS: [u128; SHORT_WORD_BYTES] = {
        let mut masks = [0; SHORT_WORD_BYTES];
        let mut length = 0;
        while length < SHORT_WORD_BYTES {
            masks[length] = (1 << (8 * length)) - 1;
            length += 1;
        }
        masks
    };
    let length = word.end - word.start;
    let mask = MASKS.get(length)?;
    let ahead = match bytes[word.start..].first_chunk() {
        Some(&chunk) => u128::from_le_bytes(chunk),
        None => bytes[word].iter().rev().fold(0, |number, &byte| number << 8 | u128::from(byte)),
    };
    Some(ahead & mask | (length as u128) << (u128::BITS - 8))
}

impl<'a> Reader<'a> {
    /// The inverse of [`Writer::text`].
    pub fn text(&mut self, count: usize) -> Result<StringArray> {
        match self.words_and_codes(count)? {
            (words, Some(codes)) => spell_out(&words, &codes.into_vec(), None, self.limit_bytes),
            (text, None) => Ok(text),
        }
    }

    /// A dictionary and each row's place in it, or else the rows themselves.
    pub(crate) fn words_and_codes(&mut self, count: usize) -> Result<(StringArray, Option<Ints>)> {
        Ok(match self.count()? {
            0 => (self.words(count)?, None),
            words => (self.words(words)?, Some(self.lazy_ints(count)?)),
        })
    }

    /// The length of each text that [`Self::words_and_codes`] would unpack.
    pub(crate) fn word_lengths(&mut self, count: usize) -> Result<Vec<i64>> {
        let words = self.count()?;
        self.ints(if words == 0 { count } else { words })
    }

    fn words(&mut self, count: usize) -> Result<StringArray> {
        let lengths = self.ints(count)?;
        let offsets = offsets(lengths.iter().map(|&length| length as usize), self.limit_bytes)?;
        let bytes = self.squeezed(offsets[count] as usize)?.into_owned();
        StringArray::try_new(offsets, Buffer::from_vec(bytes), None).map_err(corrupt)
    }

    pub(crate) fn squeezed(&mut self, length: usize) -> Result<Cow<'a, [u8]>> {
        self.afford(length, 1)?;
        match self.bytes()? {
            [] => self.raw(length).map(Cow::Borrowed),
            compressed => {
                let bytes = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(compressed, length));
                let bytes = bytes.map_err(corrupt)?;
                (bytes.len() == length)
                    .then_some(bytes.into())
                    .ok_or_else(|| corrupt("it is short"))
            }
        }
    }
}

/// Where each word starts, and the last one ends.
fn offsets(
    lengths: impl ExactSizeIterator<Item = usize>,
    limit_bytes: usize,
) -> Result<OffsetBuffer<i32>> {
    let mut offsets = Vec::with_capacity(lengths.len() + 1);
    let mut end = 0usize;
    offsets.push(0);
    offsets.extend(lengths.map(|length| {
        end = end.saturating_add(length);
        end as i32
    }));
    check_length(end, limit_bytes).map(|()| OffsetBuffer::new(offsets.into()))
}

fn check_length(bytes: usize, limit_bytes: usize) -> Result<()> {
    Reader::with_limit(&[], limit_bytes.min(i32::MAX as usize)).afford(bytes, 1)
}

/// The word of each code.
pub(crate) fn spell_out(
    words: &StringArray,
    codes: &[i64],
    nulls: Option<NullBuffer>,
    limit_bytes: usize,
) -> Result<StringArray> {
    if let ([first, rest @ ..], None) = (codes, &nulls)
        && (*first as usize) < words.len()
        && rest == &codes[..rest.len()]
    {
        let word = words.value(*first as usize);
        check_length(word.len().saturating_mul(codes.len()), limit_bytes)?;
        return Ok(StringArray::new_repeated(word, codes.len()));
    }
    // What it takes to prepare the words must not outweigh a few rows.
    let is_repetitive = words.len() <= codes.len();
    let (ends, bytes) = (words.value_offsets(), words.value_data());
    let place =
        |code: i64| ends.get(code as usize..)?.first_chunk().map(|&[a, z]| a as usize..z as usize);
    // A code with no word counts as endless, which no limit allows.
    let lengths = codes.iter().map(|&code| place(code).map_or(usize::MAX, |place| place.len()));
    let offsets = offsets(lengths, limit_bytes)?;
    let (total, word) = (offsets[codes.len()] as usize, |code| words.value(code).as_bytes());
    let mut text = Vec::with_capacity(total + SHORT_WORD_BYTES);
    if is_repetitive && words.offsets().lengths().all(|length| length <= SHORT_WORD_BYTES) {
        let padded = [bytes, &[0; SHORT_WORD_BYTES]].concat();
        text.resize(total + SHORT_WORD_BYTES, 0);
        for (&code, &at) in codes.iter().zip(offsets.iter()) {
            let word = &padded[ends[code as usize] as usize..][..SHORT_WORD_BYTES];
            text[at as usize..][..SHORT_WORD_BYTES].copy_from_slice(word);
        }
        text.truncate(total);
    } else {
        codes.iter().for_each(|&code| text.extend_from_slice(word(code as usize)));
    }
    StringArray::try_new(offsets, Buffer::from_vec(text), nulls).map_err(corrupt)
}
