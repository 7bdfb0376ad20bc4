//! An external merge sort for rows, whose result is the same on every node.
//!
//! Rows are sorted as bytes in Arrow's row format: first by the sort keys, then by every other column.
//! That order is total, so any replica that sorts the same rows gives the same sequence, and a reader
//! whose replica dies can go on at another from the number of rows that it has had.
//!
//! A [`Sorter`] collects rows and spills sorted runs. [`SortedRows`] reads the runs back through a
//! [`Merger`], which a gateway also uses to merge the streams of partitions. Where only the first rows
//! of each key are wanted, `cutoffs` keeps most others out of the sort, and a [`Ranker`] drops the rest.
//!
//! Narrow rows, as nearly all are, reach the same order far sooner as columns: see `columnar`.
//!
//! A merge needs a row of each source, and any of them may be as large as a batch. So a large row is
//! spilled by itself, and only its beginning goes through merges. It is read back when it is decoded.

mod coded;
mod column_merge;
mod columnar;
mod cutoffs;
mod merger;
mod page;
mod ranker;
mod run;
mod sorted;
mod sorter;
#[cfg(test)]
mod tests;

use arrow::{
    array::{ArrayRef, RecordBatch},
    compute::SortOptions,
    datatypes::{DataType, SchemaRef},
    row::{RowConverter, Rows, SortField},
};
use tallyfold_model::Result;
use tallyfold_sql::{SortKey, Top};

pub use self::{
    coded::coded_batch,
    merger::Merger,
    page::Page,
    ranker::Ranker,
    run::{RunWriter, SpilledRow},
    sorted::SortedRows,
    sorter::Sorter,
};
use crate::{error::OrModelError, fold::batch_of};

/// Turns rows into bytes that compare in some order, and back.
pub struct RowFormat {
    pub schema: SchemaRef,
    /// Which rows are wanted, unless all are.
    pub top: Option<Top>,
    /// The sort keys, followed by the columns that are not among them.
    layout: Vec<SortKey>,
    sort_keys: usize,
    converter: RowConverter,
}

impl RowFormat {
    pub fn new(schema: SchemaRef, order: &[SortKey], top: Option<Top>) -> Result<Self> {
        let others = (0..schema.fields().len()).filter(|at| order.iter().all(|key| key.0 != *at));
        let others = others.map(|at| (at, SortOptions::default()));
        let layout = Vec::from_iter(order.iter().copied().chain(others));
        let converter = converter_of(&schema, &layout)?;
        Ok(Self { schema, top, layout, sort_keys: order.len(), converter })
    }

    /// The types of its first so many sort keys.
    pub fn key_types(&self, keys: usize) -> Vec<DataType> {
        self.layout[..keys]
            .iter()
            .map(|&(at, _)| self.schema.field(at).data_type().clone())
            .collect()
    }

    fn convert(&self, rows: &RecordBatch) -> Result<Rows> {
        self.converter.convert_columns(&columns_of(rows, &self.layout)).or_model()
    }

    /// The beginning of a row that its first so many sort keys make. No row with those keys comes before it.
    fn prefix(&self, row: &[u8], keys: usize) -> Result<Box<[u8]>> {
        if keys == 0 || keys >= self.layout.len() {
            return Ok(if keys == 0 { Box::default() } else { row.into() });
        }
        let columns =
            self.converter.convert_rows([self.converter.parser().parse(row)]).or_model()?;
        let converter = converter_of(&self.schema, &self.layout[..keys])?;
        Ok(converter.convert_columns(&columns[..keys]).or_model()?.row(0).data().into())
    }

    pub fn encode(&self, rows: &RecordBatch) -> Result<Page> {
        let mut page = Page::default();
        page.extend(&self.convert(rows)?);
        Ok(page)
    }

    /// It blocks if a row is spilled.
    pub fn decode(&self, page: &Page) -> Result<RecordBatch> {
        let spilled = page.spilled.as_ref().map(|row| row.read()).transpose()?;
        let whole = page.rows().take(page.len() - usize::from(spilled.is_some()));
        let parser = self.converter.parser();
        let rows = whole.chain(spilled.as_deref()).map(|row| parser.parse(row));
        let laid_out = self.converter.convert_rows(rows);
        let laid_out = laid_out.or_model()?;
        let column = |at| {
            let place = self.layout.iter().position(|key| key.0 == at);
            laid_out[place.expect("the layout has every column")].clone()
        };
        batch_of(&self.schema, (0..self.schema.fields().len()).map(column).collect(), page.len())
    }
}

fn converter_of(schema: &SchemaRef, keys: &[SortKey]) -> Result<RowConverter> {
    let field = |&(at, options): &SortKey| {
        SortField::new_with_options(schema.field(at).data_type().clone(), options)
    };
    RowConverter::new(keys.iter().map(field).collect()).or_model()
}

fn columns_of(rows: &RecordBatch, keys: &[SortKey]) -> Vec<ArrayRef> {
    keys.iter().map(|&(at, _)| rows.column(at).clone()).collect()
}
