//! The writer and the reader, and the single values that all else is built from.

use tallyfold_model::{Error, Reason, Result};

use crate::LARGEST_COLUMN_BYTES;

/// Appends values to a buffer.
#[derive(Clone, Debug, Default)]
pub struct Writer {
    pub(crate) out: Vec<u8>,
    /// Whether these bytes will be decoded many times, so that speed is worth a few of them.
    pub(crate) for_scans: bool,
    /// Whether it is worth several bits a value.
    pub(crate) for_tiles: bool,
    /// Whether the distribution of integers goes unmodelled, which would take most of the time.
    pub(crate) is_unmodelled: bool,
    /// Whether their size hardly matters, so that nothing is modelled or compressed.
    pub(crate) is_unsent: bool,
}

impl Writer {
    /// An empty buffer.
    pub fn new() -> Self {
        Self::default()
    }

    /// An empty buffer for bytes that stay on their node, where speed is worth a few of them.
    pub fn for_scans() -> Self {
        Self { for_scans: true, ..Self::default() }
    }

    /// An empty buffer for rows that travel in another form, and are soon packed anew.
    pub fn unmodelled() -> Self {
        Self { is_unmodelled: true, ..Self::for_scans() }
    }

    /// An empty buffer for bytes that are read once, by their own node. They are only bit-packed.
    pub fn unsent() -> Self {
        Self { is_unsent: true, ..Self::unmodelled() }
    }

    /// An empty buffer for a column of a tile, which every scan of it decodes whole.
    pub(crate) fn for_tiles() -> Self {
        Self { for_tiles: true, ..Self::for_scans() }
    }

    /// The bytes written so far.
    pub fn len(&self) -> usize {
        self.out.len()
    }

    /// Whether nothing has been written.
    pub fn is_empty(&self) -> bool {
        self.out.is_empty()
    }

    /// All that was written.
    pub fn into_bytes(self) -> Vec<u8> {
        self.out
    }

    /// One byte.
    pub fn u8(&mut self, value: u8) {
        self.out.push(value);
    }

    /// A number in seven bits a byte.
    pub fn varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.out.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.out.push(value as u8);
    }

    /// A number that is short when it is near zero, on either side.
    pub fn signed(&mut self, value: i64) {
        self.varint(zigzag(value));
    }

    /// Bytes, after their length.
    pub fn bytes(&mut self, bytes: &[u8]) {
        self.varint(bytes.len() as u64);
        self.raw(bytes);
    }

    /// Bytes whose length the reader knows.
    pub fn raw(&mut self, bytes: &[u8]) {
        self.out.extend_from_slice(bytes);
    }
}

pub(crate) fn unzigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

pub(crate) fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

pub(crate) fn varint_bytes(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Takes values back, in the order in which a [`Writer`] wrote them.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    rest: &'a [u8],
    pub(crate) limit_bytes: usize,
}

impl<'a> Reader<'a> {
    /// Reads from the start of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self::with_limit(bytes, LARGEST_COLUMN_BYTES)
    }

    /// Refuses any column that would take more than `limit_bytes` of memory. The input's length is
    /// no such bound, since a constant column of any size takes a few bytes.
    pub fn with_limit(bytes: &'a [u8], limit_bytes: usize) -> Self {
        Self { rest: bytes, limit_bytes }
    }

    /// How many bytes are still unread.
    pub fn remaining(&self) -> usize {
        self.rest.len()
    }

    /// Checks that everything has been read.
    pub fn finish(self) -> Result<()> {
        match self.rest.len() {
            0 => Ok(()),
            extra => Err(Error::corrupt(format!("{extra} bytes follow the last value"))),
        }
    }

    /// The inverse of [`Writer::u8`].
    pub fn u8(&mut self) -> Result<u8> {
        Ok(self.raw(1)?[0])
    }

    /// The inverse of [`Writer::varint`].
    pub fn varint(&mut self) -> Result<u64> {
        if let [small @ ..0x80, rest @ ..] = self.rest {
            self.rest = rest;
            return Ok((*small).into());
        }
        self.long_varint()
    }

    /// A varint that counts values, refused if that many numbers would pass the limit.
    pub fn count(&mut self) -> Result<usize> {
        let count = self.varint()?.try_into().map_err(|_| too_long())?;
        self.afford(count, size_of::<i64>())?;
        Ok(count)
    }

    /// The inverse of [`Writer::signed`].
    pub fn signed(&mut self) -> Result<i64> {
        self.varint().map(unzigzag)
    }

    /// So many varints. Eight that take a byte each are read at once.
    pub(crate) fn varints(&mut self, count: usize, value: impl Fn(u64) -> i64) -> Result<Vec<i64>> {
        const CONTINUATION_BITS: u64 = u64::from_le_bytes([0x80; 8]);
        let mut values = Vec::with_capacity(count.min(self.rest.len()));
        while values.len() < count {
            match self.rest.split_first_chunk::<8>().filter(|_| values.len() + 8 <= count) {
                Some((&eight, rest)) if u64::from_le_bytes(eight) & CONTINUATION_BITS == 0 => {
                    values.extend(eight.map(|byte| value(byte.into())));
                    self.rest = rest;
                }
                _ => values.push(value(self.varint()?)),
            }
        }
        Ok(values)
    }

    /// The inverse of [`Writer::bytes`].
    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.varint()?.try_into().map_err(|_| too_long())?;
        self.raw(length)
    }

    /// A reader of the next [`Self::bytes`], with the same limit.
    pub fn part(&mut self) -> Result<Self> {
        Ok(Self::with_limit(self.bytes()?, self.limit_bytes))
    }

    /// The inverse of [`Writer::raw`].
    pub fn raw(&mut self, length: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..length).ok_or_else(|| Error::corrupt("the bytes end too soon"))
    }

    /// Refuses to go on if so many things of this size would pass the limit.
    pub fn afford(&self, count: usize, bytes_each: usize) -> Result<()> {
        if count.saturating_mul(bytes_each) > self.limit_bytes {
            return Err(Self::over_limit(self.limit_bytes));
        }
        Ok(())
    }

    /// That refusal.
    fn over_limit(limit_bytes: usize) -> Error {
        Error::corrupt(format!("a column claims to be over {limit_bytes} bytes"))
            .because(Reason::OverLimit)
    }

    fn long_varint(&mut self) -> Result<u64> {
        // The tenth byte reaches past 64 bits, and what it has there must not be lost unseen.
        let mut value = 0u128;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.u8()?;
            value |= u128::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return value.try_into().map_err(|_| too_long());
            }
        }
        Err(too_long())
    }
}

fn too_long() -> Error {
    Error::corrupt("a number is too long")
}
