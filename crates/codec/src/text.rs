//! A column of text: a dictionary and codes where values repeat, and zstd where that still helps.

use std::{borrow::Cow, collections::HashMap};

use arrow::{
    array::StringArray,
    buffer::{Buffer, OffsetBuffer},
};
use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt};

/// Below these sizes, zstd's header or the time that it takes to start outweighs what it saves.
const ZSTD_FROM_BYTES: usize = 64;
const ZSTD_FROM_BYTES_FOR_SCANS: usize = 512;
const ZSTD_LEVEL: i32 = 1;
/// Words up to this long are copied in one move of fixed size, which is far faster than `memcpy`.
const SHORT_WORD_BYTES: usize = 16;

impl Writer {
    /// A column of text with no NULLs. Its length is not written.
    pub fn text(&mut self, values: &[&str]) {
        // A dictionary of no words stands for none.
        match dictionary(values) {
            Some((words, codes)) => {
                self.varint(words.len() as u64);
                self.words(&words);
                self.ints(&codes);
            }
            None => {
                self.varint(0);
                self.words(values);
            }
        }
    }

    fn words(&mut self, words: &[&str]) {
        self.ints(&words.iter().map(|word| word.len() as i64).collect::<Vec<_>>());
        self.squeezed(words.concat().as_bytes());
    }

    /// Bytes whose length the reader knows, compressed if that is worth it.
    pub(crate) fn squeezed(&mut self, bytes: &[u8]) {
        let start = self.len();
        self.bytes(&[]);
        self.raw(bytes);
        let enough = if self.for_scans { ZSTD_FROM_BYTES_FOR_SCANS } else { ZSTD_FROM_BYTES };
        if bytes.len() >= enough
            && let Ok(compressed) = zstd::bulk::compress(bytes, ZSTD_LEVEL)
        {
            self.keep_shorter(start, |writer| writer.bytes(&compressed));
        }
    }
}

/// The distinct values in order of appearance and each value's place among them, if they are few.
fn dictionary<'a>(values: &[&'a str]) -> Option<(Vec<&'a str>, Vec<i64>)> {
    let (mut words, mut codes, mut places) = (Vec::new(), Vec::new(), HashMap::new());
    for run in values.chunk_by(|a, b| a == b) {
        let code = *places.entry(run[0]).or_insert_with(|| {
            words.push(run[0]);
            words.len() as i64 - 1
        });
        if words.len() > values.len() * 2 / 3 {
            return None;
        }
        codes.resize(codes.len() + run.len(), code);
    }
    Some((words, codes))
}

impl<'a> Reader<'a> {
    /// The inverse of [`Writer::text`].
    pub fn text(&mut self, count: usize) -> Result<StringArray> {
        let (offsets, bytes) = match self.count()? {
            0 => self.words(count).map(|(offsets, bytes)| (offsets, bytes.into_owned()))?,
            words => {
                let (offsets, bytes) = self.words(words)?;
                let codes = self.ints(count)?;
                self.spell_out(&offsets, &bytes, &codes)?
            }
        };
        let offsets = OffsetBuffer::new(offsets.into());
        StringArray::try_new(offsets, Buffer::from_vec(bytes), None).map_err(corrupt)
    }

    fn words(&mut self, count: usize) -> Result<(Vec<i32>, Cow<'a, [u8]>)> {
        let lengths = self.ints(count)?;
        let offsets = self.offsets(lengths.iter().map(|&length| length as usize))?;
        let bytes = self.squeezed(offsets[count] as usize)?;
        Ok((offsets, bytes))
    }

    /// Where each word starts, and the last one ends.
    fn offsets(&self, lengths: impl ExactSizeIterator<Item = usize>) -> Result<Vec<i32>> {
        let mut offsets = Vec::with_capacity(lengths.len() + 1);
        let mut end = 0usize;
        offsets.push(0);
        offsets.extend(lengths.map(|length| {
            end = end.saturating_add(length);
            end as i32
        }));
        self.afford(end, 1)?;
        i32::try_from(end).map_err(corrupt)?;
        Ok(offsets)
    }

    fn spell_out(
        &self,
        starts: &[i32],
        bytes: &[u8],
        codes: &[i64],
    ) -> Result<(Vec<i32>, Vec<u8>)> {
        let words =
            starts.array_windows().map(|&[start, end]| &bytes[start as usize..end as usize]);
        let words: Vec<_> = words.collect();
        // A code with no word counts as endless, which no limit allows.
        let length = |code: &i64| words.get(*code as usize).map_or(usize::MAX, |word| word.len());
        let offsets = self.offsets(codes.iter().map(length))?;
        let total = offsets[codes.len()] as usize;
        let text = if let [word] = words[..] {
            word.repeat(codes.len())
        } else if words.iter().all(|word| word.len() <= SHORT_WORD_BYTES) {
            let pad = |word: &&[u8]| std::array::from_fn(|at| *word.get(at).unwrap_or(&0));
            let padded: Vec<[u8; SHORT_WORD_BYTES]> = words.iter().map(pad).collect();
            let mut text = vec![0; total + SHORT_WORD_BYTES];
            for (&code, &at) in codes.iter().zip(&offsets) {
                text[at as usize..][..SHORT_WORD_BYTES].copy_from_slice(&padded[code as usize]);
            }
            text.truncate(total);
            text
        } else {
            let mut text = Vec::with_capacity(total);
            codes.iter().for_each(|&code| text.extend_from_slice(words[code as usize]));
            text
        };
        Ok((offsets, text))
    }

    pub(crate) fn squeezed(&mut self, length: usize) -> Result<Cow<'a, [u8]>> {
        self.afford(length, 1)?;
        match self.bytes()? {
            [] => self.raw(length).map(Cow::Borrowed),
            compressed => {
                let bytes = zstd::bulk::decompress(compressed, length).map_err(corrupt)?;
                (bytes.len() == length)
                    .then_some(bytes.into())
                    .ok_or_else(|| corrupt("it is short"))
            }
        }
    }
}
