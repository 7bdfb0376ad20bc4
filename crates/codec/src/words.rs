//! Numbers byte strings as they appear, so that a column of text can be handled as integers.

use arrow::{
    array::StringArray,
    buffer::{NullBuffer, OffsetBuffer},
};
use hashbrown::HashTable;
use tallyfold_model::{Code, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::{column::check_size, corrupt};

#[derive(Clone)]
pub(crate) struct Words {
    bytes: Vec<u8>,
    /// Where each word starts, and then where the last ends.
    offsets: Vec<i32>,
    codes: HashTable<u32>,
    limit_bytes: usize,
}

impl Words {
    /// A list whose words may take `limit_bytes` together, which must fit 31 bits.
    pub fn within(limit_bytes: usize) -> Self {
        Self { bytes: Vec::new(), offsets: vec![0], codes: HashTable::new(), limit_bytes }
    }

    pub fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn heap_bytes(&self) -> usize {
        self.bytes.capacity()
            + size_of::<i32>() * self.offsets.capacity()
            + self.codes.allocation_size()
    }

    pub fn word(&self, code: i64) -> &[u8] {
        word_at(&self.bytes, &self.offsets, code as usize)
    }

    /// The bytes of all its words, and their offsets as Arrow has them.
    pub fn laid_out(&self) -> (&[u8], &[i32]) {
        (&self.bytes, &self.offsets)
    }

    pub fn find(&self, word: &[u8]) -> Option<i64> {
        let found = self.codes.find(xxh3_64(word), |&code| self.word(code.into()) == word);
        found.map(|&code| code.into())
    }

    /// The code of a word, which is added if it is new.
    pub fn code(&mut self, word: &[u8]) -> Result<i64> {
        if let Some(code) = self.find(word) {
            return Ok(code);
        }
        let Self { bytes, offsets, codes, limit_bytes } = self;
        if bytes.len() + word.len() > *limit_bytes {
            return Err(Error::new(Code::TooLarge, "a column has too much text"));
        }
        let code = offsets.len() as u32 - 1;
        bytes.extend_from_slice(word);
        offsets.push(bytes.len() as i32);
        let rehash = |&code: &u32| xxh3_64(word_at(bytes, offsets, code as usize));
        codes.insert_unique(xxh3_64(word), code, rehash);
        Ok(code.into())
    }

    /// The text of each code. The codes under NULLs are not looked at.
    pub fn spell_out(&self, codes: &[i64], nulls: Option<NullBuffer>) -> Result<StringArray> {
        let is_null = |row: usize| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        let word = |row: usize| if is_null(row) { &[] } else { self.word(codes[row]) };
        let lengths = (0..codes.len()).map(|row| word(row).len());
        let total_bytes = lengths.clone().sum();
        check_size(total_bytes)?;
        let mut bytes = Vec::with_capacity(total_bytes);
        (0..codes.len()).for_each(|row| bytes.extend_from_slice(word(row)));
        let offsets = OffsetBuffer::from_lengths(lengths);
        StringArray::try_new(offsets, bytes.into(), nulls).map_err(corrupt)
    }

    /// The distinct words of some codes in order of appearance. Each code becomes a place among them.
    pub fn used_by(&self, codes: &mut [i64]) -> Result<StringArray> {
        let mut used = Vec::new();
        let mut add = |code: i64| {
            used.push(code);
            used.len() as i64 - 1
        };
        if self.len() <= codes.len() {
            let mut places = vec![-1; self.len()];
            for code in codes {
                let place = &mut places[*code as usize];
                if *place < 0 {
                    *place = add(*code);
                }
                *code = *place;
            }
        } else {
            let mut places = hashbrown::HashMap::new();
            for code in codes {
                *code = *places.entry(*code).or_insert_with(|| add(*code));
            }
        }
        self.spell_out(&used, None)
    }
}

fn word_at<'a>(bytes: &'a [u8], offsets: &[i32], code: usize) -> &'a [u8] {
    &bytes[offsets[code] as usize..offsets[code + 1] as usize]
}
