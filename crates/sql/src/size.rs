//! How many bytes values take, and how to cut rows into pieces of a given size.

use std::ops::Range;

use arrow::{
    array::{Array, AsArray, OffsetSizeTrait, RecordBatch},
    datatypes::DataType,
};
use datafusion::common::ScalarValue;
use tallyfold_codec::words_and_codes;

/// Whether all values of a type take the same few bytes.
pub(crate) fn is_fixed(data_type: &DataType) -> bool {
    data_type.is_primitive() || matches!(data_type, DataType::Boolean | DataType::Null)
}

/// What the values take, however large the buffers are that they are a slice of.
pub(crate) fn total_bytes(values: &dyn Array) -> usize {
    bytes_of(values, 0..values.len())
}

/// What the largest of the values takes.
pub fn widest_bytes(values: &dyn Array) -> usize {
    if let Some(texts) = values.as_string_opt::<i32>() {
        return texts.offsets().lengths().max().map_or(0, |bytes| bytes + size_of::<i32>());
    } else if let Some(dictionary) = values.as_any_dictionary_opt() {
        return widest_bytes(dictionary.values());
    }
    let rows = if is_fixed(values.data_type()) { 1 } else { values.len() };
    (0..rows).map(|row| bytes_of(values, row..row + 1)).max().unwrap_or(0)
}

fn bytes_of(values: &dyn Array, rows: Range<usize>) -> usize {
    fn span<O: OffsetSizeTrait>(offsets: &[O], rows: &Range<usize>) -> Range<usize> {
        offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
    }
    let viewed = |views: &[u128]| views[rows.clone()].iter().map(|&it| it as u32 as usize).sum();
    let contents = match values.data_type() {
        DataType::Utf8 => span(values.as_string::<i32>().offsets(), &rows).len(),
        DataType::LargeUtf8 => span(values.as_string::<i64>().offsets(), &rows).len(),
        DataType::Binary => span(values.as_binary::<i32>().offsets(), &rows).len(),
        DataType::LargeBinary => span(values.as_binary::<i64>().offsets(), &rows).len(),
        DataType::Utf8View => viewed(values.as_string_view().views()),
        DataType::BinaryView => viewed(values.as_binary_view().views()),
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            bytes_of(lists.values(), span(lists.offsets(), &rows))
        }
        // JSON repeats the names of a record's fields in every row.
        DataType::Struct(fields) => {
            let names: usize = fields.iter().map(|field| field.name().len()).sum();
            let columns = values.as_struct().columns().iter();
            names * rows.len() + columns.map(|field| bytes_of(field, rows.clone())).sum::<usize>()
        }
        // A dictionary counts as it will once it is spelled out.
        _ if let Some((words, codes)) = words_and_codes(values) => {
            let length = |&code: &i32| words.value_offsets().get(code as usize..)?.first_chunk();
            let lengths = codes.values()[rows.clone()].iter().filter_map(length);
            lengths.map(|[start, end]| (end - start) as usize).sum()
        }
        // So do narrow decimals.
        DataType::Decimal64(..) => rows.len() * size_of::<i64>(),
        _ => 0,
    };
    contents + rows.len() * values.data_type().primitive_width().unwrap_or(size_of::<i32>())
}

pub(crate) fn constant_bytes(constant: &ScalarValue) -> usize {
    match constant.try_as_str() {
        Some(text) => text.map_or(0, str::len),
        None if is_fixed(&constant.data_type()) => size_of::<i64>(),
        None => constant.to_array().map_or(0, |one| total_bytes(&one)),
    }
}

/// About what the rows take, however large the buffers are that they are a slice of.
pub fn batch_bytes(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(|column| total_bytes(column)).sum()
}

/// Takes rows off the front of a batch: at least one, and otherwise within both limits.
pub(crate) fn take_piece(
    rows: &mut RecordBatch,
    most_rows: usize,
    most_bytes: usize,
) -> RecordBatch {
    let mut piece = rows.slice(0, rows.num_rows().min(most_rows));
    while piece.num_rows() > 1 && batch_bytes(&piece) > most_bytes {
        piece = piece.slice(0, piece.num_rows() / 2);
    }
    *rows = rows.slice(piece.num_rows(), rows.num_rows() - piece.num_rows());
    piece
}
