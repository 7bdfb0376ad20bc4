//! An answer as CSV or as an Arrow stream, written piece by piece.
//!
//! A reader of either would accept one that stops between two pieces. So whatever carries them must
//! say where they end, and must not say so after an error.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    datatypes::Schema,
    ipc::writer::StreamWriter,
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tallyfold_model::Result;
use tallyfold_query::{Answer, EncodedRows};

use crate::{
    Facts, encoded,
    json::{
        kinds::Kinds,
        value::{Column, csv_field, unwritable},
    },
};

/// A header row, and values as in JSON. As in a batch, an unquoted empty field is NULL.
pub fn csv(answer: Answer) -> impl Stream<Item = Result<Bytes>> + Send {
    let names: Vec<Value> =
        answer.columns.iter().map(|column| column.name.clone().into()).collect();
    let header = (!names.is_empty()).then(|| Ok(line(names.iter()).into()));
    let kinds = Kinds::of(answer.columns);
    let format = kinds.format("csv");
    let lines = move |batch: &RecordBatch| {
        let columns = Column::all_of(batch, &kinds)?;
        EncodedRows::write(batch.num_rows(), |row, out| {
            for (at, column) in columns.iter().enumerate() {
                out.extend((at > 0).then_some(b','));
                column.write_csv(row, out)?;
            }
            out.push(b'\n');
            Ok(())
        })
    };
    let rows = encoded(answer.rows, answer.cached, format, lines);
    stream::iter(header).chain(rows.map_ok(|rows| rows.all()))
}

/// One row of CSV.
pub fn line<'a>(values: impl Iterator<Item = &'a Value>) -> String {
    let field = |value: &'a Value| match value {
        Value::Null => "".into(),
        Value::String(text) => csv_field(text),
        other => csv_field(&other.to_string()).into_owned().into(),
    };
    values.map(field).collect::<Vec<_>>().join(",") + "\n"
}

/// The facts are in the schema's metadata, so that they stay with the rows if those are saved.
pub fn arrow(answer: Answer) -> Result<impl Stream<Item = Result<Bytes>> + Send> {
    let facts = Facts::of(&answer)
        .named()
        .into_iter()
        .map(|(name, value)| (format!("tallyfold.{name}"), value))
        .collect();
    let kinds = Kinds::of(answer.columns);
    let schema = Arc::new(Schema::new_with_metadata(kinds.fields()?, facts));
    let mut writer = StreamWriter::try_new(Vec::new(), &schema).map_err(unwritable)?;
    let batches = answer.rows.map_ok(Some).chain(stream::iter([Ok(None)]));
    Ok(batches.map(move |batch| {
        match batch? {
            Some(batch) => {
                let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
                let batch = RecordBatch::try_new_with_options(
                    schema.clone(),
                    kinds.columns(&batch)?,
                    &options,
                );
                batch.and_then(|it| writer.write(&it)).map_err(unwritable)?;
            }
            None => writer.finish().map_err(unwritable)?,
        }
        Ok(std::mem::take(writer.get_mut()).into())
    }))
}
