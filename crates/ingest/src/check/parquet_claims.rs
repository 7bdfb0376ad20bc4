//! What a Parquet file claims about its own size, tried before the library believes it.
//!
//! The library sizes its buffers by counts in the footer, in page headers and inside delta-coded
//! pages, and recurses as deep as the schema. A failed allocation or a full stack is not a panic
//! that can be caught: it ends the process. The numbers in patterns are field ids of `parquet.thrift`.

use std::sync::Arc;

use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding, Type},
    column::page::Page,
    file::{
        metadata::{ColumnChunkMetaData, ParquetMetaData},
        serialized_reader::SerializedPageReader,
    },
};
use tallyfold_model::{Error, Result};

use super::{
    Budget, bad,
    ipc::unpacks_to,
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
            let (is_text, mut is_delta_coded) = (chunk.column_type() == Type::BYTE_ARRAY, false);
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
                is_delta_coded |= header.is_delta_coded;
                *longest = (*longest).max(if is_text { page_bytes } else { 0 });
            }
            if is_delta_coded {
                check_delta_counts(body, chunk).ok_or_else(malformed)?;
            }
        }
    }
    Ok(longest_page_bytes.iter().sum())
}

/// The fewest bits that a value takes in a dictionary's page.
fn least_bits(chunk: &ColumnChunkMetaData) -> usize {
    match chunk.column_type() {
        Type::BOOLEAN => 1,
        Type::INT32 | Type::FLOAT | Type::BYTE_ARRAY => 32,
        Type::INT64 | Type::DOUBLE => 64,
        Type::INT96 => 96,
        Type::FIXED_LEN_BYTE_ARRAY => 8 * chunk.column_descr().type_length().max(1) as usize,
    }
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

/// Delta-coded text begins with one or two lists of lengths, each of which states its own count.
fn check_delta_counts(body: &Bytes, chunk: &ColumnChunkMetaData) -> Option<()> {
    for page in SerializedPageReader::new(Arc::new(body.clone()), chunk, 0, None).ok()? {
        let page = page.ok()?;
        let lists = match page.encoding() {
            Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
            Encoding::DELTA_BYTE_ARRAY => 2,
            _ => continue,
        };
        let mut data = Cursor(page.buffer());
        let levels_bytes = match page {
            Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len: 0, .. } => {
                def_levels_byte_len
            }
            Page::DataPage { .. } if chunk.column_descr().max_def_level() == 0 => 0,
            Page::DataPage { def_level_encoding: Encoding::RLE, .. } => {
                u32::from_le_bytes(data.bytes(4)?.try_into().ok()?)
            }
            _ => return None,
        };
        data.bytes(levels_bytes.into())?;
        (0..lists).try_for_each(|_| skip_delta_list(&mut data, page.num_values().into()))?;
    }
    Some(())
}

fn skip_delta_list(data: &mut Cursor, most_values: u64) -> Option<()> {
    let (block_values, miniblocks) = (data.varint()?, data.varint()?);
    let miniblock_values = block_values.checked_div(miniblocks).filter(|&it| it > 0)?;
    let mut left = data.varint().filter(|&count| count <= most_values)?.saturating_sub(1);
    let _first_value = data.varint()?;
    while left > 0 {
        let _least_delta = data.varint()?;
        for &bits in data.bytes(miniblocks)? {
            if left > 0 {
                data.bytes(miniblock_values.checked_mul(bits.into())? / 8)?;
                left = left.saturating_sub(miniblock_values);
            }
        }
    }
    Some(())
}
