//! A batch of rows: a version, the counts, and each column after its length, so that a reader
//! steps over the columns that it does not want.
//!
//! Rows are written once and scanned many times, so here a coding that is slower to decode must
//! be clearly smaller to be chosen.

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    datatypes::SchemaRef,
};
use tallyfold_model::{Error, Result};

use crate::{Reader, Writer, column::check_size, corrupt};

const VERSION: u8 = 1;

impl Writer {
    /// A batch of rows, without its schema.
    pub fn rows(&mut self, rows: &RecordBatch) -> Result<()> {
        check_size(rows.num_rows().saturating_mul(size_of::<i128>()))?;
        self.u8(VERSION);
        self.varint(rows.num_rows() as u64);
        self.varint(rows.num_columns() as u64);
        let mut part = Writer { out: Vec::new(), for_scans: true };
        for column in rows.columns() {
            part.out.clear();
            part.column(column)?;
            self.bytes(&part.out);
        }
        Ok(())
    }
}

impl Reader<'_> {
    /// The inverse of [`Writer::rows`]. `schema` is that of all the columns written, and
    /// `projection` says which of them to decode, in which order; `None` means all.
    pub fn rows(
        &mut self,
        schema: &SchemaRef,
        projection: Option<&[usize]>,
    ) -> Result<RecordBatch> {
        let version = self.u8()?;
        if version != VERSION {
            return Err(Error::corrupt(format!("rows are in format {version}, not {VERSION}")));
        }
        let rows = self.count()?;
        if self.count()? != schema.fields().len() {
            return Err(Error::corrupt("rows have another number of columns than their schema"));
        }
        let parts = schema.fields().iter().map(|_| self.bytes()).collect::<Result<Vec<_>>>()?;
        let wanted = match projection {
            Some(columns) => schema.project(columns).map_err(corrupt)?.into(),
            None => schema.clone(),
        };
        let columns = wanted.fields().iter().enumerate().map(|(at, field)| {
            let part = parts[projection.map_or(at, |columns| columns[at])];
            let mut part = Reader::with_limit(part, self.limit_bytes);
            let column = part.column(field.data_type(), rows)?;
            part.finish().map(|()| column)
        });
        let columns = columns.collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        RecordBatch::try_new_with_options(wanted, columns, &options).map_err(corrupt)
    }
}
