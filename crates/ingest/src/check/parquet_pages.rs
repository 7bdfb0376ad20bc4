//! What the Parquet library believes of a page's contents, checked before it panics or allocates by them.
//! `None` means that a page is malformed.

use std::sync::Arc;

use arrow::util::{bit_chunk_iterator::UnalignedBitChunk, bit_util::get_bit};
use bytes::Bytes;
use parquet::{
    basic::{Encoding, Type},
    column::page::Page,
    file::{metadata::ColumnChunkMetaData, serialized_reader::SerializedPageReader},
};

use super::thrift::Cursor;

/// The pages must have been paid for.
pub(super) fn check(body: &Bytes, chunk: &ColumnChunkMetaData) -> Option<()> {
    let mut has_dictionary = false;
    for page in SerializedPageReader::new(Arc::new(body.clone()), chunk, 0, None).ok()? {
        let page = page.ok()?;
        let mut data = Cursor(page.buffer());
        let (values, stated) = read_levels(&page, &mut data, chunk)?;
        let is_text = chunk.column_type() == Type::BYTE_ARRAY;
        has_dictionary |= page.is_dictionary_page();
        let is_sound = match if page.is_dictionary_page() {
            Encoding::PLAIN
        } else {
            page.encoding()
        } {
            Encoding::PLAIN if is_text => stated > 0 || data.0.is_empty(),
            Encoding::PLAIN | Encoding::BYTE_STREAM_SPLIT => {
                values * least_bits(chunk) <= 8 * data.0.len()
            }
            Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY => {
                let width = data.bytes(1).filter(|width| width[0] <= 32)?[0];
                has_dictionary && read_runs(data, width.into(), values).is_some()
            }
            Encoding::RLE => read_runs(counted(&mut data)?, 1, values).is_some(),
            Encoding::DELTA_BINARY_PACKED => read_deltas(&mut data, &page, None)? >= values,
            Encoding::DELTA_LENGTH_BYTE_ARRAY => read_lengths(&mut data, &page)? <= data.0.len(),
            Encoding::DELTA_BYTE_ARRAY => {
                read_lengths(&mut data, &page).and(read_lengths(&mut data, &page))? <= data.0.len()
            }
            _ => false,
        };
        (is_sound && values <= stated).then_some(())?;
    }
    Some(())
}

/// The fewest bits that a value takes if it is not encoded.
pub(super) fn least_bits(chunk: &ColumnChunkMetaData) -> usize {
    match chunk.column_type() {
        Type::BOOLEAN => 1,
        Type::INT32 | Type::FLOAT | Type::BYTE_ARRAY => 32,
        Type::INT64 | Type::DOUBLE => 64,
        Type::INT96 => 96,
        Type::FIXED_LEN_BYTE_ARRAY => 8 * chunk.column_descr().type_length().max(1) as usize,
    }
}

/// Reads past the levels that tell which rows are NULL. Gives how many are not, and the most that the page's
/// header allows for.
fn read_levels(
    page: &Page,
    data: &mut Cursor,
    chunk: &ColumnChunkMetaData,
) -> Option<(usize, usize)> {
    let rows = page.num_values() as usize;
    let is_optional = chunk.column_descr().max_def_level() > 0;
    Some(match *page {
        Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len, num_nulls, .. } => {
            data.bytes(rep_levels_byte_len.into())?;
            let levels = Cursor(data.bytes(def_levels_byte_len.into())?);
            let values = if is_optional { read_runs(levels, 1, rows)? } else { rows };
            (values, rows.checked_sub(num_nulls as usize)?)
        }
        Page::DataPage { def_level_encoding: Encoding::RLE, .. } if is_optional => {
            (read_runs(counted(data)?, 1, rows)?, rows)
        }
        Page::DataPage { .. } if is_optional => (read_bits(data, rows)?, rows),
        _ => (rows, rows),
    })
}

/// The bytes that follow their length.
fn counted<'a>(data: &mut Cursor<'a>) -> Option<Cursor<'a>> {
    let length = u32::from_le_bytes(data.bytes(4)?.try_into().ok()?);
    data.bytes(length.into()).map(Cursor)
}

/// Reads past so many bits, and counts those that are set.
fn read_bits(data: &mut Cursor, bits: usize) -> Option<usize> {
    Some(UnalignedBitChunk::new(data.bytes(bits.div_ceil(8) as u64)?, 0, bits).count_ones())
}

/// Reads so many numbers of a width in bits, from runs that are packed or repeat one. If they have one bit
/// each, it gives their sum.
fn read_runs(mut data: Cursor, width: usize, mut left: usize) -> Option<usize> {
    let mut sum = 0;
    while left > 0 {
        let head = u32::try_from(data.varint()?).ok()? as usize;
        let is_packed = head & 1 == 1;
        let count = left.min(if is_packed { 8 * (head >> 1) } else { head >> 1 });
        sum += match is_packed {
            true => read_bits(&mut data, count * width)?,
            false => count * read_bits(&mut data, width.next_multiple_of(8))?.min(1),
        };
        left -= count;
    }
    Some(sum)
}

/// Reads past a delta-coded list of lengths, and gives their sum.
fn read_lengths(data: &mut Cursor, page: &Page) -> Option<usize> {
    let mut lengths = Vec::new();
    read_deltas(data, page, Some(&mut lengths))?;
    lengths.into_iter().map(|length| usize::try_from(length).ok()).sum()
}

/// Reads past a delta-coded list, which states its own count, and gives that.
fn read_deltas(
    data: &mut Cursor,
    page: &Page,
    mut decoded: Option<&mut Vec<i32>>,
) -> Option<usize> {
    let (block_values, miniblocks) = (data.varint()?, data.varint()?);
    let miniblock_values =
        block_values.checked_div(miniblocks).filter(|it| (1..1 << 32).contains(it))?;
    let count = data.varint().filter(|&count| count <= page.num_values().into())?;
    let (mut last, mut left) = (data.signed()? as i32, count.saturating_sub(1));
    decoded.iter_mut().for_each(|values| values.extend((count > 0).then_some(last)));
    while left > 0 {
        let least_delta = data.signed()? as i32;
        for &width in data.bytes(miniblocks)? {
            if left == 0 {
                break;
            }
            let (width, used) = (usize::from(width), left.min(miniblock_values));
            let packed = data.bytes((miniblock_values * width as u64).div_ceil(8))?;
            left -= used;
            let Some(values) = &mut decoded else { continue };
            values.extend((0..used as usize).map(|at| {
                let bits = (at * width..(at + 1) * width).rev().map(|bit| get_bit(packed, bit));
                let delta = bits.fold(0, |high, bit| high << 1 | i32::from(bit));
                last = last.wrapping_add(least_delta).wrapping_add(delta);
                last
            }));
        }
    }
    Some(count as usize)
}
