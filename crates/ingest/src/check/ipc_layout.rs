//! What the Arrow library asserts of a stream's messages, checked before it can panic.

use arrow::datatypes::DataType;
use arrow_ipc::{DateUnit, Field, Int, Precision, RecordBatch, TimeUnit, Type};

/// Whether a field has a well-formed type of the kinds that some column takes.
pub(super) fn is_plain(field: Field) -> bool {
    let is_integer = |int: Int| matches!(int.bitWidth(), 8 | 16 | 32 | 64);
    let has_plain_values = match field.type_type() {
        Type::Null | Type::Bool => true,
        Type::Utf8 | Type::LargeUtf8 | Type::Utf8View => true,
        Type::Binary | Type::LargeBinary | Type::BinaryView => true,
        Type::Int => field.type_as_int().is_some_and(is_integer),
        Type::FloatingPoint => field
            .type_as_floating_point()
            .is_some_and(|it| Precision::ENUM_VALUES.contains(&it.precision())),
        Type::Decimal => field.type_as_decimal().is_some_and(|it| {
            let has_digits = matches!((it.precision(), it.scale()), (1..=76, -128..=76));
            has_digits && matches!(it.bitWidth(), 32 | 64 | 128 | 256)
        }),
        Type::Date => {
            field.type_as_date().is_some_and(|it| DateUnit::ENUM_VALUES.contains(&it.unit()))
        }
        Type::Time => field.type_as_time().is_some_and(|it| match it.unit() {
            TimeUnit::SECOND | TimeUnit::MILLISECOND => it.bitWidth() == 32,
            TimeUnit::MICROSECOND | TimeUnit::NANOSECOND => it.bitWidth() == 64,
            _ => false,
        }),
        Type::Timestamp => {
            field.type_as_timestamp().is_some_and(|it| TimeUnit::ENUM_VALUES.contains(&it.unit()))
        }
        _ => false,
    };
    has_plain_values && field.dictionary().is_none_or(|it| it.indexType().is_some_and(is_integer))
}

/// Gives nothing unless a batch, whose buffers unpack to these lengths, has what columns of some
/// [plain](is_plain) types need.
pub(super) fn check_buffers<'a>(
    batch: RecordBatch,
    mut lengths: &[usize],
    types: impl Iterator<Item = &'a DataType>,
) -> Option<()> {
    let mut nodes = batch.nodes()?.iter();
    let mut view_buffers = batch.variadicBufferCounts().into_iter().flatten();
    for data_type in types {
        let node = nodes.next().filter(|it| (0..=it.length()).contains(&it.null_count()))?;
        // The second buffer has items of one width, and some types have further ones with text.
        let (width, further) = match data_type {
            DataType::Null => continue,
            DataType::Utf8 | DataType::Binary => (4, 1),
            DataType::LargeUtf8 | DataType::LargeBinary => (8, 1),
            DataType::BinaryView => (16, view_buffers.next()?.try_into().ok()?),
            DataType::Dictionary(keys, _) => (keys.primitive_width()?, 0),
            _ => (1, 0),
        };
        let (&validity, &items) = (lengths.split_off_first()?, lengths.split_off_first()?);
        lengths.split_off(..further)?;
        let has_validity =
            node.null_count() == 0 || validity >= (node.length() as usize).div_ceil(8);
        (has_validity && items.is_multiple_of(width)).then_some(())?;
    }
    view_buffers.next().is_none().then_some(())
}
