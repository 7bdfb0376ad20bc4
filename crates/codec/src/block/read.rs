//! Reading a block: its roster once, and then any rows of any of its pages.
//!
//! Each condition narrows the rows that are wanted. A column is unpacked only once some row needs
//! it, and finished only for the rows that are left.

use std::{cell::OnceCell, ops::Range, slice, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::{Field, Schema, SchemaRef},
};
use tallyfold_model::{Code, Error, Result};

use super::{
    condition::{Condition, Verdict},
    picked::{Passed, Picked},
    stretches,
};
use crate::{
    Reader, Writer,
    column::carrier,
    corrupt,
    lazy::Rows,
    rows::{CodedRows, batch_of},
    unpacked::Unpacked,
};

/// Decodes some columns of the pages of one block.
pub struct BlockReader {
    /// Of all the columns, as is `sources`.
    schema: SchemaRef,
    sources: Vec<Source>,
    /// How many of them each page has of its own.
    own_columns: usize,
    projection: Vec<usize>,
    projected: SchemaRef,
    roster_rows: usize,
    passed: Option<Passed>,
    /// Those that the roster has not decided.
    conditions: Vec<Condition>,
}

enum Source {
    /// `None` if nothing looks at it.
    Roster(Option<Box<Unpacked>>),
    /// At this place among a page's own columns.
    Page(usize),
}

impl BlockReader {
    /// `schema` is that of all the columns, and `projection` says which to decode, in which order.
    /// Only the rows that meet all the `conditions` are given.
    pub fn new(
        head: &[u8],
        schema: &SchemaRef,
        projection: &[usize],
        conditions: &[Condition],
    ) -> Result<Self> {
        let mut input = Reader::new(head);
        if input.bytes()?.len() != schema.fields().len() {
            return Err(Error::corrupt("a block has another number of columns than its schema"));
        }
        let (is_shared, roster) = (input.ints(schema.fields().len())?, input.coded_rows()?);
        input.afford(roster.rows, size_of::<i128>())?;
        let mut reader = Self::without_roster(schema, projection, conditions)?;
        let mut shared = 0;
        for (at, field) in schema.fields().iter().enumerate() {
            reader.sources[at] = if is_shared[at] == 0 {
                Source::Page(at - shared)
            } else {
                shared += 1;
                let is_read = reader.columns_read().any(|read| read == at);
                let column = is_read.then(|| roster.unpack(shared - 1, field.data_type()));
                Source::Roster(column.transpose()?.map(Box::new))
            };
        }
        (reader.roster_rows, reader.own_columns) = (roster.rows, reader.own_columns - shared);
        let mut verdict = Verdict::All;
        for condition in std::mem::take(&mut reader.conditions) {
            match reader.judge_roster(&condition) {
                Some(its) => verdict = verdict.and(its),
                None => reader.conditions.push(condition),
            }
        }
        if let Verdict::Each(passes) = verdict {
            reader.passed = Some(Passed::new(&passes));
        }
        Ok(reader)
    }

    /// As [`Self::new`], for batches that stand alone: each is the page of a block with no roster.
    pub fn without_roster(
        schema: &SchemaRef,
        projection: &[usize],
        conditions: &[Condition],
    ) -> Result<Self> {
        Ok(Self {
            schema: schema.clone(),
            sources: (0..schema.fields().len()).map(Source::Page).collect(),
            own_columns: schema.fields().len(),
            projection: projection.to_vec(),
            projected: Arc::new(schema.project(projection).map_err(corrupt)?),
            roster_rows: 0,
            passed: None,
            conditions: conditions.to_vec(),
        })
    }

    fn columns_read(&self) -> impl Iterator<Item = usize> {
        self.conditions.iter().flat_map(|it| &it.columns).chain(&self.projection).copied()
    }

    /// Which tuples meet a condition, if the roster has all that it looks at and it fails on none.
    fn judge_roster(&self, condition: &Condition) -> Option<Verdict> {
        let columns = condition.columns.iter().map(|&at| match &self.sources[at] {
            Source::Roster(column) => column.as_deref(),
            Source::Page(_) => None,
        });
        let columns = columns.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())?;
        let quick =
            if let [only] = columns[..] { condition.judge_quickly(only, None) } else { None };
        quick.or_else(|| {
            let columns = columns.iter().map(|column| column.pick(None).ok());
            condition.judge(columns.collect::<Option<_>>()?, self.roster_rows).ok()
        })
    }

    /// For one who does not know the schema: every column, in a type that can hold it.
    pub fn untyped(head: &[u8]) -> Result<Self> {
        let tags = Reader::new(head).bytes()?;
        let fields = tags.iter().map(|&tag| Ok(Field::new("", carrier(tag)?, true)));
        let schema = Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?));
        Self::new(head, &schema, &Vec::from_iter(0..tags.len()), &[])
    }

    /// A whole page, which must have so many rows.
    pub fn all_rows(&self, page: &[u8], rows: usize) -> Result<RecordBatch> {
        if Reader::new(page).coded_rows()?.rows != rows {
            return Err(Error::corrupt("a batch has another number of rows than it should"));
        }
        self.rows(page, slice::from_ref(&(0..rows)))
    }

    /// Some ranges of a page's rows, which must be in order and apart.
    pub fn rows(&self, page: &[u8], wanted: &[Range<usize>]) -> Result<RecordBatch> {
        let mut input = Reader::new(page);
        let own = input.coded_rows()?;
        if own.columns.len() != self.own_columns || wanted.iter().any(|it| it.end > own.rows) {
            return Err(Error::corrupt("a page does not have the rows and columns that it should"));
        }
        input.afford(own.rows, size_of::<i128>())?;
        let picked = self.pick(&mut input, &own, wanted)?;
        let unpacked = own.columns.iter().map(|_| OnceCell::new()).collect();
        Page { block: self, own, unpacked, picked }.read()
    }

    /// The wanted rows whose tuples have passed; or `None` if that is all, and the roster is not read.
    fn pick(
        &self,
        input: &mut Reader,
        own: &CodedRows,
        wanted: &[Range<usize>],
    ) -> Result<Option<Picked>> {
        let is_own = |at: usize| matches!(self.sources[at], Source::Page(_));
        if self.passed.is_none() && self.columns_read().all(is_own) {
            let is_all = wanted.iter().map(Range::len).sum::<usize>() == own.rows;
            return Ok((!is_all).then(|| Picked::ranges(wanted)));
        }
        let stretches = stretches::read(input, own.rows, self.roster_rows, wanted)?;
        Ok(Some(match &self.passed {
            Some(passed) => passed.narrow(&stretches),
            None => Picked::stretches(&stretches),
        }))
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

/// One page, while it is being read.
struct Page<'a> {
    block: &'a BlockReader,
    own: CodedRows<'a>,
    unpacked: Vec<OnceCell<Unpacked>>,
    /// `None` for all the rows.
    picked: Option<Picked>,
}

impl Page<'_> {
    fn read(mut self) -> Result<RecordBatch> {
        let (block, mut slow) = (self.block, Vec::new());
        for condition in &block.conditions {
            let quick = match condition.columns[..] {
                [at] if self.count() > 0 => {
                    let (column, rows) = self.column(at)?;
                    condition.judge_quickly(column, rows)
                }
                _ => None,
            };
            match quick {
                Some(verdict) => self.heed(verdict),
                None => slow.push(condition),
            }
        }
        for condition in slow {
            if self.count() > 0 {
                self.heed(condition.judge(self.finished(&condition.columns)?, self.count())?);
            }
        }
        match self.count() {
            0 => Ok(RecordBatch::new_empty(block.projected.clone())),
            count => batch_of(block.projected.clone(), self.finished(&block.projection)?, count),
        }
    }

    fn count(&self) -> usize {
        self.picked.as_ref().map_or(self.own.rows, |picked| picked.rows.len())
    }

    fn heed(&mut self, verdict: Verdict) {
        if let Verdict::Each(passes) = verdict {
            let all = || Picked::ranges(slice::from_ref(&(0..passes.len())));
            self.picked.get_or_insert_with(all).retain(&passes);
        }
    }

    fn finished(&self, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        columns.iter().map(|&at| self.column(at).and_then(|(it, rows)| it.pick(rows))).collect()
    }

    /// A column, and where in it the wanted rows are.
    fn column(&self, at: usize) -> Result<(&Unpacked, Rows<'_>)> {
        let picked = self.picked.as_ref();
        Ok(match &self.block.sources[at] {
            Source::Roster(column) => {
                let column = column.as_ref().expect("what is read has been unpacked");
                (column, picked.map(|picked| &picked.places[..]))
            }
            &Source::Page(place) => {
                let column = match self.unpacked[place].get() {
                    Some(column) => column,
                    None => {
                        let column =
                            self.own.unpack(place, self.block.schema.field(at).data_type())?;
                        self.unpacked[place].get_or_init(|| column)
                    }
                };
                (column, picked.map(|picked| &picked.rows[..]))
            }
        })
    }
}
