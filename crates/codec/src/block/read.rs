//! Reading a block: its roster once, and then any rows of any of its pages.

use std::{ops::Range, slice, sync::Arc};

use arrow::{
    array::RecordBatch,
    datatypes::{Field, Schema, SchemaRef},
};
use tallyfold_model::{Code, Error, Result};

use super::{
    condition::{Condition, Passed, Picked, both},
    stretches,
};
use crate::{
    Reader, Writer,
    column::carrier,
    corrupt,
    rows::{CodedRows, batch_of},
    unpacked::Unpacked,
};

/// Decodes some columns of the pages of one block.
pub struct BlockReader {
    schema: SchemaRef,
    sources: Vec<Source>,
    /// How many columns a page has.
    own_columns: usize,
    roster_rows: usize,
    passed: Option<Passed>,
    conditions: Vec<Condition>,
}

enum Source {
    Roster(Box<Unpacked>),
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
        let mut reader = Self::without_roster(schema, projection, conditions)?;
        for (source, &at) in reader.sources.iter_mut().zip(projection) {
            let place = is_shared[..at].iter().filter(|&&other| other == is_shared[at]).count();
            *source = match is_shared[at] {
                0 => Source::Page(place),
                _ => Source::Roster(roster.unpack(place, schema.field(at).data_type())?.into()),
            };
        }
        reader.own_columns = is_shared.iter().filter(|&&is_shared| is_shared == 0).count();
        reader.roster_rows = roster.rows;
        let masks = conditions.iter().filter_map(|condition| reader.test_roster(condition));
        reader.passed = masks.reduce(both).map(|passes| Passed::new(&passes));
        Ok(reader)
    }

    /// As [`Self::new`], for batches that stand alone: each is the page of a block with no roster.
    pub fn without_roster(
        schema: &Schema,
        projection: &[usize],
        conditions: &[Condition],
    ) -> Result<Self> {
        Ok(Self {
            schema: Arc::new(schema.project(projection).map_err(corrupt)?),
            sources: projection.iter().map(|&at| Source::Page(at)).collect(),
            own_columns: schema.fields().len(),
            roster_rows: 0,
            passed: None,
            conditions: conditions.to_vec(),
        })
    }

    /// Which tuples meet a condition, if the roster has all that it looks at and some do not.
    fn test_roster(&self, condition: &Condition) -> Option<Vec<bool>> {
        let columns = condition.columns.iter().map(|&at| match self.sources.get(at)? {
            Source::Roster(column) => Some(&**column),
            Source::Page(_) => None,
        });
        match &columns.collect::<Option<Vec<_>>>()?[..] {
            [only] if only.has_words() => self.test_words(condition, only),
            columns => {
                let columns = columns.iter().map(|&column| column.clone().whole().ok());
                let passes = condition.holds(&self.schema, columns.collect::<Option<_>>()?);
                passes.filter(|passes| passes.contains(&false))
            }
        }
    }

    fn test_words(&self, condition: &Condition, column: &Unpacked) -> Option<Vec<bool>> {
        column.test_words(|words| condition.holds(&self.schema, vec![words]))
    }

    /// For one who does not know the schema: every column, in a type that can hold it.
    pub fn untyped(head: &[u8]) -> Result<Self> {
        let tags = Reader::new(head).bytes()?;
        let fields = tags.iter().map(|&tag| Ok(Field::new("", carrier(tag)?, true)));
        let schema = Schema::new(fields.collect::<Result<Vec<_>>>()?);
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
        let mut picked = self.pick(&mut input, &own, wanted)?;
        if picked.as_ref().is_some_and(|picked| picked.rows.is_empty()) {
            return Ok(RecordBatch::new_empty(self.schema.clone()));
        }
        let unpack = |(source, field): (&Source, &Arc<Field>)| match source {
            Source::Roster(_) => Ok(None),
            Source::Page(place) => own.unpack(*place, field.data_type()).map(Some),
        };
        let unpacked = self.sources.iter().zip(self.schema.fields()).map(unpack);
        let unpacked = unpacked.collect::<Result<Vec<_>>>()?;
        let masks = self.conditions.iter().filter_map(|condition| match condition.columns[..] {
            [at] => self.test_words(condition, unpacked.get(at)?.as_ref()?),
            _ => None,
        });
        if let Some(passes) = masks.reduce(both) {
            picked.get_or_insert_with(|| Picked::ranges(wanted)).retain(&passes);
        }
        let count = picked.as_ref().map_or(own.rows, |picked| picked.rows.len());
        let Picked { rows, places } = &picked.unwrap_or_default();
        let columns = self.sources.iter().zip(unpacked).map(|column| match column {
            (_, Some(column)) if count == own.rows => column.whole(),
            (_, Some(column)) => column.pick(rows),
            (Source::Roster(column), None) => column.pick(places),
            (Source::Page(_), None) => unreachable!("a page's own columns have been unpacked"),
        });
        batch_of(self.schema.clone(), columns.collect::<Result<_>>()?, count)
    }

    /// The wanted rows whose tuples have passed; or `None` if that is all, and the roster is not read.
    fn pick(
        &self,
        input: &mut Reader,
        own: &CodedRows,
        wanted: &[Range<usize>],
    ) -> Result<Option<Picked>> {
        if self.sources.iter().all(|source| matches!(source, Source::Page(_))) {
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
