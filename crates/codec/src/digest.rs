//! The hash by which two batches are known to hold the same rows.
//!
//! It is taken over values, never over their coding or over what Arrow keeps under a NULL, so it
//! stays the same across input formats and across versions of this crate. Ledgers hold digests for
//! as long as they hold batches: what is hashed here must never change.

use std::{borrow::Cow, cell::Cell, ops::Range};

use arrow::{
    array::{Array, AsArray, BooleanArray, RecordBatch},
    buffer::NullBuffer,
    compute::filter,
    datatypes::{DataType, Float64Type, ToByteSlice},
};
use tallyfold_model::{ColumnType, Digest, Result};

use crate::{
    corrupt,
    lazy::Ints,
    survey::only_value,
    text::SHORT_WORD_BYTES,
    unpacked::{Unpacked, Values, narrowed},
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
        let (nulls, is_constant) = (column.nulls.as_ref(), column.is_constant());
        let codes_of =
            |ints: Ints| if is_constant { ints.pick(Some(&[0])) } else { ints.into_vec() };
        match column.values {
            Values::Ints(ints) => self.integers(&column.data_type, &codes_of(ints), nulls),
            Values::Words { words, codes } => {
                self.words((words.value_data(), words.value_offsets()), &codes_of(codes), nulls)?;
            }
            Values::Array(array) => self.array(&array),
        }
        Ok(())
    }

    /// A column of a type whose values are integers. A single value stands for all rows.
    pub fn integers(&mut self, data_type: &DataType, values: &[i64], nulls: Option<&NullBuffer>) {
        let values = self.present(values, nulls);
        match data_type.primitive_width() {
            Some(width) if let (&[value], None) = (&*values, nulls) => {
                self.hasher.repeat(&i128::from(value).to_le_bytes()[..width], self.rows);
            }
            Some(4) => self.hasher.write_each(&values, |value| (value as i32).to_le_bytes()),
            Some(16) => self.hasher.write_each(&values, |value| i128::from(value).to_le_bytes()),
            _ => self.hasher.write(values.to_byte_slice()),
        }
    }

    /// A column of text, as each row's place among some words, which are laid out as Arrow does.
    /// A single code stands for all rows.
    pub fn words(
        &mut self,
        (bytes, offsets): (&[u8], &[i32]),
        codes: &[i64],
        nulls: Option<&NullBuffer>,
    ) -> Result<()> {
        let codes = self.present(codes, nulls);
        let word_of = |code: i64| {
            let &[start, end] = offsets.get(code as usize..)?.first_chunk()?;
            Some(&bytes[start as usize..end as usize])
        };
        let no_word = || corrupt("a code has no word");
        if let Some(code) = only_value(&codes).filter(|_| nulls.is_none()) {
            let word = word_of(code).ok_or_else(no_word)?;
            self.hasher.repeat(&(word.len() as i32).to_le_bytes(), self.rows);
            self.hasher.repeat(word, self.rows);
            return Ok(());
        }
        let codes = narrowed(&codes, 0, offsets.len() as u64 - 1).ok_or_else(no_word)?;
        let word_of = |code: u32| word_of(code.into()).unwrap_or_default();
        let words = (0..offsets.len() as u32 - 1).map(word_of);
        // What it takes to prepare the words must not outweigh the rows.
        if offsets.len() > codes.len() || words.clone().any(|it| it.len() > SHORT_WORD_BYTES) {
            self.hasher.write_each(&codes, |code| (word_of(code).len() as i32).to_le_bytes());
            codes.iter().for_each(|&code| self.hasher.write(word_of(code)));
            return Ok(());
        }
        let padded = Vec::from_iter(words.map(|word| {
            let mut padded = [0; SHORT_WORD_BYTES];
            padded[..word.len()].copy_from_slice(word);
            (padded, word.len())
        }));
        self.hasher.write_each(&codes, |code| (padded[code as usize].1 as i32).to_le_bytes());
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

    /// A column whose rows are some stretches of values that have been laid out before.
    pub fn stretches(
        &mut self,
        of: &LaidOut,
        stretches: impl Iterator<Item = Range<usize>> + Clone,
    ) {
        self.begin(None);
        for Range { start, end } in stretches.clone() {
            self.hasher.write(&of.numbers[start * of.width..end * of.width]);
        }
        for Range { start, end } in stretches.filter(|_| !of.texts.is_empty()) {
            self.hasher.write(&of.texts[of.text_starts[start]..of.text_starts[end]]);
        }
    }
}

/// Some values without NULLs, as they are hashed. A producer's batches have nearly the same labels in the
/// same order, so those are laid out once for a block.
#[derive(Default)]
pub(crate) struct LaidOut {
    /// The integers, or the lengths of the texts.
    numbers: Vec<u8>,
    width: usize,
    texts: Vec<u8>,
    text_starts: Vec<usize>,
}

impl LaidOut {
    pub fn of_integers(values: &[i64], width: usize) -> Self {
        let mut numbers = Vec::with_capacity(values.len() * width + size_of::<i128>());
        for (count, &value) in (1..).zip(values) {
            numbers.extend(i128::from(value).to_le_bytes());
            numbers.truncate(count * width);
        }
        Self { numbers, width, ..Self::default() }
    }

    pub fn of_texts<'a>(texts: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut all = Self { width: size_of::<i32>(), text_starts: vec![0], ..Self::default() };
        for text in texts {
            all.numbers.extend((text.len() as i32).to_le_bytes());
            all.texts.extend_from_slice(text);
            all.text_starts.push(all.texts.len());
        }
        all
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

    fn repeat(&mut self, bytes: &[u8], count: usize) {
        let at_once = (4096 / bytes.len().max(1)).min(count).max(1);
        let many = bytes.repeat(at_once);
        (0..count / at_once).for_each(|_| self.write(&many));
        self.write(&many[..count % at_once * bytes.len()]);
    }

    #[inline(always)]
    fn write_each<T: Copy, const WIDTH: usize>(
        &mut self,
        values: &[T],
        bytes_of: impl Fn(T) -> [u8; WIDTH],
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
