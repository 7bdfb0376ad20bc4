//! The hash by which two batches are known to hold the same rows.
//!
//! It is taken over values, never over their coding or over what Arrow keeps under a NULL, so it
//! stays the same across input formats and across versions of this crate. Ledgers hold digests for
//! as long as they hold batches: what is hashed here must never change.

use std::{borrow::Cow, cell::Cell};

use arrow::{
    array::{Array, AsArray, BooleanArray, RecordBatch},
    buffer::NullBuffer,
    compute::filter,
    datatypes::{DataType, Float64Type, ToByteSlice},
};
use tallyfold_model::{ColumnType, Digest, Result};

use crate::{
    corrupt,
    text::SHORT_WORD_BYTES,
    unpacked::{Unpacked, Values},
};

/// Values are laid out for the hash so many at a time, which stay in the CPU's cache.
const CHUNK_VALUES: usize = 1024;

/// The digest of rows whose columns have the types that a table's can have.
///
/// # Panics
/// On a column of any other type.
pub fn digest(rows: &RecordBatch) -> Digest {
    let mut digester = Digester::new(rows.num_rows(), usize::MAX);
    rows.columns().iter().for_each(|column| digester.array(column));
    digester.finish()
}

/// Takes a digest column by column, from whatever form each is in.
pub(crate) struct Digester {
    hasher: Hasher,
    rows: usize,
    /// How many more columns count even if they have only NULLs.
    columns_due: usize,
    /// How many such have come since, which count only if another follows.
    empty_columns: usize,
}

impl Digester {
    pub fn new(rows: usize, least_width: usize) -> Self {
        Self { hasher: Hasher::new(), rows, columns_due: least_width, empty_columns: 0 }
    }

    pub fn finish(self) -> Digest {
        self.hasher.finish()
    }

    /// Hashes which rows of the next column are NULL, and gives that back if any is.
    fn begin<'a>(&mut self, nulls: Option<&'a NullBuffer>) -> Option<&'a NullBuffer> {
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        if self.columns_due == 0 && nulls.map_or(0, NullBuffer::null_count) == self.rows {
            self.empty_columns += 1;
            return nulls;
        }
        self.columns_due = self.columns_due.saturating_sub(1);
        for _ in 0..std::mem::take(&mut self.empty_columns) {
            self.hash_nulls(Some(&NullBuffer::new_null(self.rows)));
        }
        self.hash_nulls(nulls);
        nulls
    }

    fn hash_nulls(&mut self, nulls: Option<&NullBuffer>) {
        self.hasher.write(&(self.rows as u64).to_le_bytes());
        self.hasher.write(&(nulls.map_or(0, NullBuffer::null_count) as u64).to_le_bytes());
        if let Some(nulls) = nulls {
            self.hasher.write(&Vec::from_iter(nulls.iter().map(u8::from)));
        }
    }

    /// Begins a column, and gives those of its codes that are not under a NULL.
    fn present<'a>(&mut self, codes: &'a [i64], nulls: Option<&NullBuffer>) -> Cow<'a, [i64]> {
        match self.begin(nulls) {
            Some(nulls) => nulls.valid_indices().map(|row| codes[row]).collect(),
            None => codes.into(),
        }
    }

    pub fn array(&mut self, column: &dyn Array) {
        match self.begin(column.nulls()) {
            None => hash_values(column, &mut self.hasher),
            Some(nulls) => {
                let present = filter(column, &BooleanArray::new(nulls.inner().clone(), None));
                hash_values(&present.expect("a column is as long as its NULLs"), &mut self.hasher);
            }
        }
    }

    pub fn unpacked(&mut self, column: Unpacked) -> Result<()> {
        let nulls = column.nulls.as_ref();
        match column.values {
            Values::Ints(ints) => self.integers(&column.data_type, &ints.into_vec(), nulls),
            Values::Words { words, codes } => {
                self.words((words.value_data(), words.value_offsets()), &codes.into_vec(), nulls)?;
            }
            Values::Array(array) => self.array(&array),
        }
        Ok(())
    }

    /// A column of a type whose values are integers.
    pub fn integers(&mut self, data_type: &DataType, values: &[i64], nulls: Option<&NullBuffer>) {
        let values = self.present(values, nulls);
        match data_type.primitive_width() {
            Some(4) => self.hasher.write_each(&values, |value| (value as i32).to_le_bytes()),
            Some(16) => self.hasher.write_each(&values, |value| i128::from(value).to_le_bytes()),
            _ => self.hasher.write(values.to_byte_slice()),
        }
    }

    /// A column of text, as each row's place among some words, which are laid out as Arrow does.
    pub fn words(
        &mut self,
        (bytes, offsets): (&[u8], &[i32]),
        codes: &[i64],
        nulls: Option<&NullBuffer>,
    ) -> Result<()> {
        let codes = self.present(codes, nulls);
        if codes.iter().fold(false, |any, &code| any | (code as u64 >= offsets.len() as u64 - 1)) {
            return Err(corrupt("a code has no word"));
        }
        let place =
            |code: i64| offsets[code as usize] as usize..offsets[code as usize + 1] as usize;
        self.hasher.write_each(&codes, |code| (place(code).len() as i32).to_le_bytes());
        // What it takes to prepare the words must not outweigh the rows.
        let words = 0..offsets.len() as i64 - 1;
        if offsets.len() > codes.len() || words.clone().any(|it| place(it).len() > SHORT_WORD_BYTES)
        {
            codes.iter().for_each(|&code| self.hasher.write(&bytes[place(code)]));
            return Ok(());
        }
        let padded = Vec::from_iter(words.map(|code| {
            let (word, mut padded) = (&bytes[place(code)], [0; SHORT_WORD_BYTES]);
            padded[..word.len()].copy_from_slice(word);
            (padded, word.len())
        }));
        for codes in codes.chunks(CHUNK_VALUES) {
            self.hasher.fill(|space| {
                codes.iter().fold(0, |end, &code| {
                    let (word, length) = &padded[code as usize];
                    space[end..][..SHORT_WORD_BYTES].copy_from_slice(word);
                    end + length
                })
            });
        }
        Ok(())
    }
}

fn hash_values(column: &dyn Array, hasher: &mut Hasher) {
    const { assert!(cfg!(target_endian = "little"), "digests hash little-endian values") };
    let data_type = column.data_type();
    assert!(ColumnType::from_arrow(data_type).is_some(), "no table has a column of {data_type}");
    match (data_type, data_type.primitive_width()) {
        (DataType::Float64, _) => {
            let values = column.as_primitive::<Float64Type>().values().iter();
            let canonical = values.map(|&value| if value.is_nan() { f64::NAN } else { value });
            hasher.write(Vec::from_iter(canonical).to_byte_slice());
        }
        (_, Some(width)) => {
            let data = column.to_data();
            hasher.write(&data.buffers()[0][data.offset() * width..][..data.len() * width]);
        }
        (DataType::Boolean, _) => {
            hasher.write(&Vec::from_iter(column.as_boolean().values().iter().map(u8::from)));
        }
        _ => {
            let text = column.as_string::<i32>();
            let offsets = text.value_offsets();
            let lengths = offsets.iter().zip(&offsets[1..]).map(|(start, end)| end - start);
            hasher.write(Vec::from_iter(lengths).to_byte_slice());
            hasher.write(&text.values()[offsets[0] as usize..offsets[text.len()] as usize]);
        }
    }
}

/// BLAKE3, given its input in blocks of one size. It hashes sixteen kilobytes at once in SIMD lanes,
/// but only where they begin at a multiple of that, and goes several times slower over the rest.
struct Hasher {
    blake3: blake3::Hasher,
    /// A block, and the space for what [`Self::fill`] may add to it.
    buffer: Vec<u8>,
    filled: usize,
}

thread_local! {
    /// To allocate and clear a buffer takes longer than to hash a small batch.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

impl Hasher {
    const BLOCK_BYTES: usize = 32 << 10;
    const SPACE_BYTES: usize = CHUNK_VALUES * size_of::<i128>();

    fn new() -> Self {
        let mut buffer = SPARE_BUFFER.take();
        buffer.resize(Self::BLOCK_BYTES + Self::SPACE_BYTES, 0);
        Self { blake3: blake3::Hasher::new(), buffer, filled: 0 }
    }

    /// Hashes what `write` puts at the start of some space. That returns how many bytes they are.
    #[inline(always)]
    fn fill(&mut self, write: impl FnOnce(&mut [u8]) -> usize) {
        self.filled += write(&mut self.buffer[self.filled..][..Self::SPACE_BYTES]);
        if self.filled >= Self::BLOCK_BYTES {
            self.blake3.update(&self.buffer[..Self::BLOCK_BYTES]);
            self.buffer.copy_within(Self::BLOCK_BYTES..self.filled, 0);
            self.filled -= Self::BLOCK_BYTES;
        }
    }

    fn write(&mut self, bytes: &[u8]) {
        for piece in bytes.chunks(Self::SPACE_BYTES) {
            self.fill(|space| {
                space[..piece.len()].copy_from_slice(piece);
                piece.len()
            });
        }
    }

    #[inline(always)]
    fn write_each<const WIDTH: usize>(
        &mut self,
        values: &[i64],
        bytes_of: impl Fn(i64) -> [u8; WIDTH],
    ) {
        for values in values.chunks(CHUNK_VALUES) {
            self.fill(|space| {
                let places = space.as_chunks_mut().0.iter_mut();
                places.zip(values).for_each(|(place, &value)| *place = bytes_of(value));
                values.len() * WIDTH
            });
        }
    }

    fn finish(mut self) -> Digest {
        let mut digest = Digest([0; 16]);
        self.blake3.update(&self.buffer[..self.filled]).finalize_xof().fill(&mut digest.0);
        SPARE_BUFFER.set(self.buffer);
        digest
    }
}
