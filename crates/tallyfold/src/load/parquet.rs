//! The rows of a Parquet file, decoded a few at a time.

use std::{fs::File, ops::Range, panic::catch_unwind, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, RecordBatchReader, StringArray},
    datatypes::{DataType, Field, FieldRef, Schema, TimeUnit, TimestampMicrosecondType},
    util::display::array_value_to_string,
};
use indicatif::ProgressBar;
use parquet::{
    arrow::{
        ProjectionMask,
        arrow_reader::{
            ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
        },
    },
    basic::{LogicalType, Type},
    file::metadata::FileMetaData,
};
use tallyfold_ingest::{Format, require_one_parquet_file};
use tallyfold_model::TableSpec;
use uuid::Uuid;

use super::{
    dialect::{
        Dialect, INDEX, column_named,
        sample::{Cell, SampledColumn},
    },
    meanings::{as_meant, int96_type, meant_type, noted_schema},
    piece::{Piece, Rows, arrow_stream},
};

/// What pandas calls an index that has no name.
const UNNAMED_INDEX: &str = "__index_level_0__";

pub struct Parquet {
    reader: ParquetRecordBatchReader,
    dialect: Arc<Dialect>,
    /// The columns that are loaded, apart from those of its folders.
    schema: Schema,
    progress: ProgressBar,
    first_row: Option<Vec<u8>>,
    /// Whole chunks that were passed over since the last piece.
    passed: Vec<RecordBatch>,
    chunk: RecordBatch,
    /// How many of the chunk's rows were passed over.
    position: usize,
}

/// Reads by Parquet's own types, so that text is plain text whichever library wrote it.
pub fn open(file: &File) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    Ok(ParquetRecordBatchReaderBuilder::try_new_with_options(file.try_clone()?, options)?)
}

/// The table's name for each of a file's columns. An unnamed index that only numbers the rows is left
/// out if the table has no column for it.
pub fn names(file: &File, table: Option<&TableSpec>) -> Result<Vec<Option<String>>> {
    let has = |name| table.map(|table| column_named(table, name).is_some());
    let name = |field: &FieldRef| match field.name().as_str() {
        UNNAMED_INDEX if has(UNNAMED_INDEX) != Some(true) => {
            (has(INDEX) != Some(false) || !field.data_type().is_integer()).then(|| INDEX.into())
        }
        name => Some(name.into()),
    };
    let opened = open(file)?;
    if let Some(index) = unstored_index(opened.metadata().file_metadata())
        && opened.schema().index_of(&index).is_err()
        && table.is_none_or(|table| column_named(table, &index).is_some())
    {
        bail!("pandas has not stored its index {index:?} as a column; write it with index=True");
    }
    Ok(opened.schema().fields().iter().map(name).collect())
}

/// The name of an index of evenly spaced numbers, of which pandas notes only the start and the step.
fn unstored_index(metadata: &FileMetaData) -> Option<String> {
    let notes = metadata.key_value_metadata()?.iter().find(|it| it.key == "pandas")?;
    let notes: serde_json::Value = serde_json::from_str(notes.value.as_ref()?).ok()?;
    notes["index_columns"].as_array()?.iter().find_map(|index| Some(index["name"].as_str()?.into()))
}

/// The columns of a file that are loaded, under the table's names and as they are meant. A UUID is text.
pub fn schema(file: &File, dialect: &Dialect) -> Result<Schema> {
    let opened = open(file)?;
    let stored = opened.parquet_schema().root_schema().get_fields();
    let columns = opened.schema().fields().iter().zip(stored).zip(&dialect.parquet_names);
    let (noted, mut fields) = (noted_schema(opened.metadata().file_metadata())?, Vec::new());
    for ((field, stored), name) in columns {
        let Some(name) = name else { continue };
        let is_uuid = stored.get_basic_info().logical_type_ref() == Some(&LogicalType::Uuid);
        let is_int96 = stored.is_primitive() && stored.get_physical_type() == Type::INT96;
        let stored = if is_uuid { &DataType::Utf8 } else { field.data_type() };
        let meant = match noted.field_with_name(field.name()).ok() {
            None if is_int96 => int96_type(opened.metadata().file_metadata(), dialect),
            noted => meant_type(stored, noted, dialect.duration_unit),
        };
        fields.push(Field::new(name, meant.with_context(|| format!("column {name:?}"))?, true));
    }
    Ok(Schema::new(fields))
}

/// The first values of each column of text that is loaded.
pub fn sample(file: &File, dialect: &Dialect) -> Result<Vec<SampledColumn>> {
    const ROWS: usize = 4096;
    let Some(rows) = open(file)?.with_batch_size(ROWS).build()?.next().transpose()? else {
        return Ok(Vec::new());
    };
    let columns = rows.columns().iter().zip(&dialect.parquet_names).filter_map(|(values, name)| {
        let texts = (1..).zip(values.as_string_opt::<i32>()?);
        let cells =
            texts.filter_map(|(line, it)| Some(Cell { line, text: it?.into(), is_json: false }));
        Some(SampledColumn { name: name.clone()?, cells: cells.collect(), is_open: false })
    });
    Ok(columns.collect())
}

/// Reads a file through, so that no row is saved of one that has lost some. A page that is passed
/// over shifts its column against the others, and that shows only at the end.
pub fn require_whole(file: &File) -> Result<()> {
    let read = || {
        let opened = open(file)?;
        require_one_parquet_file(file, opened.metadata())?;
        noted_schema(opened.metadata().file_metadata())?;
        let groups = opened.metadata().row_groups().iter();
        let stated: i128 = groups.map(|group| i128::from(group.num_rows())).sum();
        let mut rows = 0;
        for chunk in opened.build()? {
            rows += chunk?.num_rows() as i128;
        }
        ensure!(rows == stated, "it is damaged: it has {rows} rows, and its footer says {stated}");
        Ok(())
    };
    // The library answers some malformed input with a panic.
    catch_unwind(read).unwrap_or_else(|_| bail!("it is not well-formed Parquet"))
}

/// Spark's and Hive's timestamps are read as nanoseconds, which are then rounded like any others. Times
/// outside the years 1677 to 2262 would wrap around, so a file that has one is read in microseconds.
fn open_without_wrapping(file: &File) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let plain = open(file)?;
    let leaves = plain.parquet_schema();
    let wide =
        (0..leaves.num_columns()).filter(|&at| leaves.column(at).physical_type() == Type::INT96);
    let wide = Vec::from_iter(wide.map(|at| leaves.get_column_root_idx(at)));
    if wide.is_empty() {
        return Ok(plain);
    }
    let in_micros = |(at, field): (usize, &FieldRef)| match field.data_type() {
        DataType::Timestamp(_, zone) if wide.contains(&at) => {
            let micros = DataType::Timestamp(TimeUnit::Microsecond, zone.clone());
            field.as_ref().clone().with_data_type(micros)
        }
        _ => field.as_ref().clone(),
    };
    let fields = Vec::from_iter(plain.schema().fields().iter().enumerate().map(in_micros));
    let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
    let coarse = || -> Result<_> {
        Ok(ParquetRecordBatchReaderBuilder::try_new_with_options(
            file.try_clone()?,
            options.clone(),
        )?)
    };
    for rows in coarse()?.with_projection(ProjectionMask::roots(leaves, wide)).build()? {
        let rows = rows?;
        let columns = rows.columns().iter();
        let columns = columns.filter_map(|it| it.as_primitive_opt::<TimestampMicrosecondType>());
        if columns.flatten().flatten().any(|micros| micros.unsigned_abs() >= i64::MAX as u64 / 1000)
        {
            return coarse();
        }
    }
    Ok(plain)
}

/// It is a part of the file's identity, and so is always read in the same way.
fn first_row(file: &File) -> Result<Option<Vec<u8>>> {
    let Some(row) = open(file)?.with_batch_size(1).build()?.next().transpose()? else {
        return Ok(None);
    };
    let values = row.columns().iter().map(|column| array_value_to_string(column, 0));
    Ok(Some(values.collect::<Result<Vec<_>, _>>()?.join(",").into()))
}

impl Parquet {
    pub fn new(file: &File, dialect: Arc<Dialect>, progress: ProgressBar) -> Result<Self> {
        let schema = schema(file, &dialect)?;
        let first_row = first_row(file)?;
        let file = open_without_wrapping(file)?;
        progress.set_length(file.metadata().file_metadata().num_rows().unsigned_abs());
        progress.set_position(0);
        let reader = file.build()?;
        let chunk = RecordBatch::new_empty(reader.schema());
        Ok(Self {
            reader,
            dialect,
            schema,
            progress,
            first_row,
            passed: Vec::new(),
            chunk,
            position: 0,
        })
    }

    /// Some of the file's rows with the columns that are loaded, and then those of its folders.
    fn as_loaded(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let named = rows.columns().iter().zip(&self.dialect.parquet_names);
        let kept = named.filter(|(_, name)| name.is_some()).zip(self.schema.fields());
        let mut columns = Vec::<(&str, ArrayRef, bool)>::new();
        for ((column, _), field) in kept {
            let column = match column.as_fixed_size_binary_opt() {
                Some(uuids) if *field.data_type() == DataType::Utf8 => {
                    let spell = |bytes| Uuid::from_slice(bytes).map(|it| it.to_string());
                    let texts = uuids.iter().map(|bytes| bytes.map(spell).transpose());
                    Arc::new(texts.collect::<Result<StringArray, _>>()?)
                }
                _ if column.data_type() == field.data_type() => column.clone(),
                _ => as_meant(column, field.data_type(), self.dialect.duration_unit)
                    .with_context(|| format!("column {:?}", field.name()))?,
            };
            columns.push((field.name(), column, true));
        }
        for folder in self.dialect.folder_columns() {
            let values = std::iter::repeat_n(folder.spelled.as_deref(), rows.num_rows());
            columns.push((&folder.name, Arc::new(StringArray::from_iter(values)), true));
        }
        Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
    }

    fn has_row(&mut self) -> Result<bool> {
        while self.position == self.chunk.num_rows() {
            let Some(next) = self.reader.next().transpose()? else { return Ok(false) };
            self.progress.inc(next.num_rows() as u64);
            self.passed.push(std::mem::replace(&mut self.chunk, next));
            self.position = 0;
        }
        Ok(true)
    }
}

impl Rows for Parquet {
    fn first_row(&mut self) -> Result<Option<Vec<u8>>> {
        Ok(self.first_row.take())
    }

    fn advance(&mut self) -> Result<Option<usize>> {
        if !self.has_row()? {
            return Ok(None);
        }
        let row = self.position;
        self.position += 1;
        let text_bytes = |column: &ArrayRef| {
            let text = column.as_string_opt::<i32>().map(|text| text.value(row).len());
            text.or_else(|| Some(column.as_binary_opt::<i32>()?.value(row).len()))
        };
        Ok(Some(self.chunk.columns().iter().filter_map(text_bytes).sum()))
    }

    fn take(&mut self, rows: Range<u64>) -> Result<Piece> {
        let taken = std::mem::take(&mut self.position);
        self.passed.push(self.chunk.slice(0, taken));
        self.chunk = self.chunk.slice(taken, self.chunk.num_rows() - taken);
        let passed = std::mem::take(&mut self.passed);
        let loaded: Vec<_> = passed.iter().map(|it| self.as_loaded(it)).collect::<Result<_>>()?;
        Ok(Piece {
            places: rows.start + 1..rows.end + 1,
            rows,
            format: Format::Arrow,
            dialect: self.dialect.clone(),
            body: arrow_stream(loaded[0].schema_ref(), &loaded)?,
            lines: Vec::new(),
            header_bytes: 0,
            last_row_at: 0,
            empty_row: None,
            turn: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use parquet::{arrow::ArrowWriter, file::properties::WriterProperties};

    use super::*;
    use crate::load::input::Input;

    #[test]
    fn a_file_that_has_lost_rows_is_refused_before_any_is_read() {
        let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(0..300));
        let rows = RecordBatch::try_from_iter([("n", numbers)]).unwrap();
        let in_pages = WriterProperties::builder()
            .set_dictionary_enabled(false)
            .set_write_batch_size(100)
            .set_data_page_row_count_limit(100);
        let mut writer =
            ArrowWriter::try_new(Vec::new(), rows.schema(), Some(in_pages.build())).unwrap();
        writer.write(&rows).unwrap();
        let sound = writer.into_inner().unwrap();
        let rows_in = |bytes: &[u8]| -> Result<usize> {
            let (mut rows, _) = Input::of_bytes(bytes)?.rows().unwrap();
            Ok(std::iter::from_fn(|| rows.advance().unwrap()).count())
        };
        assert_eq!(rows_in(&sound).unwrap(), 300);
        // These are in the first page's header, which has its kind and its number of values.
        for (at, flip) in [(5, 2), (14, 8), (15, 1)] {
            let mut damaged = sound.clone();
            damaged[at] ^= flip;
            assert!(rows_in(&damaged).is_err(), "byte {at}");
        }
    }
}
