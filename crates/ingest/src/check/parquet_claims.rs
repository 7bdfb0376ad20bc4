//! What a Parquet file claims about its own size, tried before the library believes it.
//!
//! The library sizes its buffers by counts in the footer, in page headers and inside delta-coded
//! pages, and recurses as deep as the schema. A failed allocation or a full stack is not a panic
//! that can be caught: it ends the process. The numbers in patterns are field ids of `parquet.thrift`.

use bytes::Bytes;
use parquet::{
    basic::{Compression, Type},
    file::metadata::ParquetMetaData,
};
use tallyfold_model::{Error, Result};

use super::{
    Budget, bad,
    ipc::unpacks_to,
    parquet_pages::{self, least_bits},
    thrift::{Cursor, Path, Shape, walk},
};

/// Parsed, a footer takes up to a hundred times its size.
const LONGEST_FOOTER_BYTES: usize = 4 << 20;
/// The widest decimal takes 32. Some writers put a number's width in bits in the same field.
const LONGEST_FIXED_VALUE_BYTES: i64 = 96;

fn malformed() -> Error {
    bad("the Parquet file is cut off or malformed")
}

/// The fields of a footer that reading the rows takes: the schema, and where the pages lie.
fn footer_shape(path: Path) -> Option<Shape> {
    Some(match path {
        [2 | 4] | [4, 1] | [4, 1, 3, 2 | 3] => Shape::List,
        [2, 4] => Shape::Binary,
        [1 | 3] | [2, 1..=8] | [2, 10, 5, 1 | 2] => Shape::Number,
        [4, 2 | 3] | [4, 1, 2] | [4, 1, 3, 1 | 4..=7 | 9 | 11] => Shape::Number,
        [2, 10] | [2, 10, 1..64] | [2, 10, 7 | 8, 2] | [2, 10, 7 | 8, 2, 1..=3] => Shape::Struct,
        [4, 1, 3] => Shape::Struct,
        [2, 10, 7 | 8, 1] | [2, 10, 10, 2] => Shape::Boolean,
        [2, 10, 10, 1] => Shape::Byte,
        _ => return None,
    })
}

/// The fields of a page header that the library reads.
fn page_shape(path: Path) -> Option<Shape> {
    Some(match path {
        [1..=4] | [5, 1..=4] | [7, 1 | 2] | [8, 1..=6] => Shape::Number,
        [5..=8] => Shape::Struct,
        [7, 3] | [8, 7] => Shape::Boolean,
        _ => return None,
    })
}

/// What is needed of the footer, if its lists are as long as they claim and its schema is flat.
pub(super) fn checked_footer(body: &[u8]) -> Result<Vec<u8>> {
    let parts = body.strip_suffix(b"PAR1").and_then(|rest| rest.split_last_chunk());
    let (rest, length) = parts.ok_or_else(malformed)?;
    let length = u32::from_le_bytes(*length) as usize;
    let footer = &rest[rest.len().checked_sub(length).ok_or_else(malformed)?..];
    if length > LONGEST_FOOTER_BYTES {
        return Err(bad("the Parquet file has too many row groups for one batch"));
    }
    let (mut groups, mut plausible) = (0, true);
    let visit = |path: Path, value| match path {
        [2, 2] => plausible &= (0..=LONGEST_FIXED_VALUE_BYTES).contains(&value),
        [2, 5] if value != 0 => {
            groups += 1;
            plausible &= (0..length as i64).contains(&value);
        }
        _ => {}
    };
    let footer = walk(&mut Cursor(footer), footer_shape, visit);
    let footer = footer.filter(|_| plausible).ok_or_else(malformed)?;
    if groups > 1 {
        return Err(bad("the Parquet file has a nested column, which no table has"));
    }
    Ok(footer)
}

/// Pays for every page. Returns how much text one row can hold at most: a few bytes of a
/// dictionary- or prefix-coded column can repeat a value as long as its longest page.
pub(super) fn pay_for_pages(
    body: &Bytes,
    file: &ParquetMetaData,
    mut budget: Budget,
) -> Result<usize> {
    let mut longest_page_bytes = vec![0; file.file_metadata().schema_descr().num_columns()];
    for group in file.row_groups() {
        for (chunk, longest) in group.columns().iter().zip(&mut longest_page_bytes) {
            let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
            let pages = body.get(start as usize..).ok_or_else(malformed)?;
            let mut pages =
                Cursor(pages.get(..chunk.compressed_size() as usize).ok_or_else(malformed)?);
            let is_text = chunk.column_type() == Type::BYTE_ARRAY;
            while !pages.0.is_empty() {
                let (header, packed) = PageHeader::read(&mut pages).ok_or_else(malformed)?;
                let page_bytes = header.unpacked_bytes.max(packed.len());
                budget.spend(page_bytes.max(header.values).max(header.dictionary_values))?;
                // The library makes space for all of these values before it reads any.
                if header.dictionary_values.saturating_mul(least_bits(chunk)) / 8 > page_bytes {
                    return Err(malformed());
                }
                if header.is_delta_coded {
                    budget.clone().spend(header.values.saturating_mul(2 * size_of::<i32>()))?;
                }
                header.try_claim(chunk.compression(), packed)?;
                *longest = (*longest).max(if is_text { page_bytes } else { 0 });
            }
            parquet_pages::check(body, chunk).ok_or_else(malformed)?;
        }
    }
    Ok(longest_page_bytes.iter().sum())
}

#[derive(Default)]
struct PageHeader {
    unpacked_bytes: usize,
    values: usize,
    dictionary_values: usize,
    /// The bytes at the start of the page that are never compressed.
    plain_bytes: usize,
    is_stored_plain: bool,
    is_delta_coded: bool,
}

impl PageHeader {
    fn read<'a>(pages: &mut Cursor<'a>) -> Option<(Self, &'a [u8])> {
        let (mut header, mut packed_bytes) = (Self::default(), 0);
        walk(pages, page_shape, |path, value| match path {
            [2] => header.unpacked_bytes = value as usize,
            [3] => packed_bytes = value as u64,
            [5 | 8, 1] => header.values = header.values.max(value as usize),
            [7, 1] => header.dictionary_values = header.dictionary_values.max(value as usize),
            [5, 2] | [8, 4] => header.is_delta_coded |= matches!(value as i32, 6 | 7),
            [8, 5 | 6] => header.plain_bytes = header.plain_bytes.saturating_add(value as usize),
            [8, 7] => header.is_stored_plain = value == 0,
            _ => {}
        })?;
        Some((header, pages.bytes(packed_bytes)?))
    }

    fn try_claim(&self, compression: Compression, page: &[u8]) -> Result<()> {
        let packed = page.get(self.plain_bytes..).ok_or_else(malformed)?;
        let claim = self.unpacked_bytes.saturating_sub(self.plain_bytes) as u64;
        let holds = match compression {
            _ if self.is_stored_plain || claim == 0 => true,
            Compression::GZIP(_) => unpacks_to(flate2::read::MultiGzDecoder::new(packed), claim),
            Compression::BROTLI(_) => unpacks_to(brotli::Decompressor::new(packed, 4096), claim),
            Compression::LZ4 => {
                return Err(bad("Parquet's deprecated LZ4 is refused; use LZ4_RAW"));
            }
            _ => true,
        };
        holds.then_some(()).ok_or_else(malformed)
    }
}
