//! Reading a block: its roster once, and then any rows of any of its pages.

use std::{ops::Range, slice, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, BooleanArray, RecordBatch},
    buffer::BooleanBuffer,
    compute::{filter, take},
    datatypes::{Field, Schema, SchemaRef},
};
use tallyfold_model::{Code, Error, Result};

use super::{
    condition::{Condition, Passed},
    stretches::{self, gather},
};
use crate::{Reader, Writer, column::carrier, corrupt, rows::batch_of};

/// Decodes some columns of the pages of one block.
pub struct BlockReader {
    schema: SchemaRef,
    sources: Vec<Source>,
    roster_rows: usize,
    /// If there is one, the roster's columns hold only these tuples.
    passed: Option<Passed>,
}

enum Source {
    Roster(ArrayRef),
    /// At this place among a page's own columns.
    Page(usize),
}

impl BlockReader {
    /// `schema` is that of all the columns, and `projection` says which to decode, in which order.
    /// Rows that fail one of the `conditions` may be left out.
    pub fn new(
        head: &[u8],
        schema: &Schema,
        projection: &[usize],
        conditions: &[Condition],
    ) -> Result<Self> {
        let mut input = Reader::new(head);
        if input.bytes()?.len() != schema.fields().len() {
            return Err(Error::corrupt("a block has another number of columns than its schema"));
        }
        let (is_shared, roster) = (input.ints(schema.fields().len())?, input.coded_rows()?);
        let schema = Arc::new(schema.project(projection).map_err(corrupt)?);
        let sources = projection.iter().zip(schema.fields()).map(|(&at, field)| {
            let place = is_shared[..at].iter().filter(|&&other| other == is_shared[at]).count();
            match is_shared[at] {
                0 => Ok(Source::Page(place)),
                _ => roster.decode(place, field.data_type()).map(Source::Roster),
            }
        });
        let sources = sources.collect::<Result<_>>()?;
        let mut reader = Self { sources, schema, roster_rows: roster.rows, passed: None };
        let masks = conditions.iter().filter_map(|condition| reader.test_roster(condition));
        if let Some(mask) = masks.reduce(|a, b| &a & &b).filter(|it| it.count_set_bits() < it.len())
        {
            reader.passed = Some(Passed::new(&mask));
            let mask = BooleanArray::new(mask, None);
            for source in &mut reader.sources {
                if let Source::Roster(column) = source {
                    *column = filter(column, &mask).map_err(corrupt)?;
                }
            }
        }
        Ok(reader)
    }

    /// Which tuples meet a condition, if the roster has all that it looks at.
    fn test_roster(&self, condition: &Condition) -> Option<BooleanBuffer> {
        let columns = condition.columns.iter().map(|&at| match self.sources.get(at)? {
            Source::Roster(column) => Some(column.clone()),
            Source::Page(_) => None,
        });
        let schema = self.schema.project(&condition.columns).ok()?;
        let tuples = RecordBatch::try_new(schema.into(), columns.collect::<Option<_>>()?).ok()?;
        let mask = (condition.test)(&tuples).filter(|mask| mask.len() == self.roster_rows)?;
        Some(mask.nulls().map_or_else(|| mask.values().clone(), |it| it.inner() & mask.values()))
    }

    /// For one who does not know the schema: every column, in a type that can hold it.
    pub fn untyped(head: &[u8]) -> Result<Self> {
        let tags = Reader::new(head).bytes()?;
        let fields = tags.iter().map(|&tag| Ok(Field::new("", carrier(tag)?, true)));
        let schema = Schema::new(fields.collect::<Result<Vec<_>>>()?);
        Self::new(head, &schema, &Vec::from_iter(0..tags.len()), &[])
    }

    /// Some ranges of a page's rows, which must be in order and apart.
    pub fn rows(&self, page: &[u8], wanted: &[Range<usize>]) -> Result<RecordBatch> {
        let mut input = Reader::new(page);
        let own = input.coded_rows()?;
        if wanted.iter().any(|range| range.end > own.rows) {
            return Err(Error::corrupt("a page has fewer rows than its batches"));
        }
        let stretches = match self.sources.iter().any(|from| matches!(from, Source::Roster(_))) {
            true => stretches::read(&mut input, own.rows, self.roster_rows, wanted)?,
            false => Vec::new(),
        };
        let (picked, in_roster) = match self.passed.as_ref().map(|it| it.narrow(&stretches)) {
            Some((picked, in_roster)) => (Some(picked), in_roster),
            None => (None, stretches.into_iter().map(|stretch| stretch.places).collect()),
        };
        let rows = picked.as_ref().map_or(wanted.iter().map(Range::len).sum(), Array::len);
        if rows == 0 {
            return Ok(RecordBatch::new_empty(self.schema.clone()));
        }
        let sources = self.sources.iter().zip(self.schema.fields());
        let columns = sources.map(|(source, field)| match source {
            Source::Roster(column) => gather(column, &in_roster),
            Source::Page(place) => {
                let column = own.decode(*place, field.data_type())?;
                match &picked {
                    Some(picked) => take(&column, picked, None).map_err(corrupt),
                    None => gather(&column, wanted),
                }
            }
        });
        batch_of(self.schema.clone(), columns.collect::<Result<_>>()?, rows)
    }

    /// Each of some ranges of a page's rows, as [`Writer::rows`] writes it.
    pub fn copies(&self, page: &[u8], wanted: &[Range<usize>]) -> Result<Vec<Vec<u8>>> {
        let end = wanted.iter().map(|range| range.end).max().unwrap_or(0);
        let rows = self.rows(page, slice::from_ref(&(0..end)))?;
        if rows.num_rows() < end {
            return Err(Error::new(
                Code::Internal,
                "a reader that leaves out rows cannot make copies",
            ));
        }
        let copies = wanted.iter().map(|range| {
            let mut out = Writer::new();
            out.rows(&rows.slice(range.start, range.len())).map(|()| out.into_bytes())
        });
        copies.collect()
    }
}
