//! Delta coding: a batch is coded against all that its reader has been sent before.
//!
//! The labels of a row's series are in a [`PagedDictionary`], which outlasts everything here. One
//! sender's batches for one shard form a [`DeltaStream`], of which the sender and each receiver keep
//! the same state. There every series that has been mentioned has a *slot*, whichever producer sent
//! it, with a prediction of each of its measures. A batch travels as
//!
//! - the names of the pages that the stream has not mentioned before, whose series get the next slots;
//! - which rows are `exceptions`, such as corrections;
//! - the slot of each row, which costs nothing where it is the usual next one (`walk`);
//! - each measure, as far as it differs from the prediction (`measure`).
//!
//! The state needs no labels, so a receiver that lacks a page keeps up with the stream all the same.
//! When series move to another sender, their predictions are taken over from their former stream.
//!
//! Deltas must be decoded in order. If the two states were not the same, the reader gets an error or
//! other rows, so the caller must check a digest. No delta is ever stored, so this coding is free to
//! change between versions.

mod column;
mod exceptions;
mod grades;
mod measure;
mod nulls;
mod numbers;
mod plan;
mod prediction;
mod rans;
mod round;
mod table;
mod values;
mod walk;

use arrow::{
    array::new_null_array,
    datatypes::{DataType, Schema},
};
use hashbrown::HashMap;
use tallyfold_model::Result;

use self::{
    column::Column,
    exceptions::{Exceptions, put_back, without},
    measure::Measure,
    numbers::Naturals,
    plan::{Plan, Trials},
    rans::{Coder, Decoder, Encoder},
    walk::{MOST_SLOTS, Walk},
};
use crate::{
    Reader, Writer, corrupt,
    series::{PageName, PagedDictionary, Spans},
    unpacked::Unpacked,
};

/// The most rows that a delta or a page has.
pub(crate) const MOST_ROWS: usize = 1 << 16;
/// The most memory that the columns of a delta or a page take.
pub(crate) const LARGEST_BYTES: usize = 16 << 20;
/// About the least that a slot takes for its link, and for each measure.
const SLOT_BYTES: usize = 4;
/// What the bookkeeping of a page takes, about.
const PAGE_OVERHEAD_BYTES: usize = 56;

/// A copy whose series have been looked up in a dictionary, ready to be coded in any stream.
pub struct NumberedRows {
    numbers: Vec<u32>,
    /// The pages that they are in, as positions in the dictionary.
    pages: Vec<usize>,
    /// How many columns the copy has.
    width: usize,
    measures: Vec<(Column, DataType)>,
    /// The rows that are exceptions by the first of those that is a time.
    exceptions: Vec<usize>,
    /// The page of the series that were new, which each receiver needs.
    pub new_page: Option<Vec<u8>>,
}

impl NumberedRows {
    /// Takes what [`Writer::rows`] wrote, of a table with this schema. It is `None` if that is too
    /// large to be a delta, or if over `most_new` of its rows have new series.
    pub fn of(
        copy: &[u8],
        schema: &Schema,
        dictionary: &mut PagedDictionary,
        most_new: usize,
    ) -> Result<Option<Self>> {
        let coded = Reader::with_limit(copy, LARGEST_BYTES).coded_rows()?;
        let (rows, width) = (coded.rows, coded.columns.len());
        if !Self::fit(rows, width) || width > schema.fields().len() {
            return Ok(None);
        }
        let (mut labels, mut measures, mut exceptions) = (Vec::new(), Vec::new(), None);
        for (at, field) in schema.fields().iter().enumerate() {
            let data_type = field.data_type();
            match (dictionary.labels().has(at), coded.columns.get(at)) {
                (true, Some(_)) => labels.push(coded.unpack(at, data_type)?),
                (true, None) => labels.push(Unpacked::finished(new_null_array(data_type, rows))),
                (false, Some(bytes)) => {
                    let unpack = || coded.unpack(at, data_type);
                    let column = match data_type {
                        DataType::Timestamp(..) if exceptions.is_none() => {
                            let (column, rows) = Column::of_times(bytes, data_type, rows, unpack)?;
                            exceptions = Some(rows);
                            column
                        }
                        _ => Column::of(bytes, data_type, rows, unpack)?,
                    };
                    measures.push((column, data_type.clone()));
                }
                (false, None) => {}
            }
        }
        let numbered = dictionary.number(&labels, rows, most_new)?;
        Ok(numbered.map(|(numbers, new_page)| Self {
            pages: dictionary.spans.holding(&numbers),
            numbers,
            width,
            measures,
            exceptions: exceptions.unwrap_or_default(),
            new_page,
        }))
    }

    /// Whether so many rows and columns can be a delta.
    pub fn fit(rows: usize, width: usize) -> bool {
        (1..=MOST_ROWS).contains(&rows) && rows * width * size_of::<i64>() <= LARGEST_BYTES
    }
}

/// What a delta was found to hold.
pub enum Decoded {
    /// Its rows, as [`Writer::rows`] writes them.
    Copy(Vec<u8>),
    /// It has series of these pages, which the dictionary lacks.
    Lacking(Vec<PageName>),
}

/// What the sender and the receivers of a sequence of deltas have learned from it. It belongs to one
/// dictionary. After an error it is of no further use.
#[derive(Default)]
pub struct DeltaStream {
    /// No delta may give it so many series that it would take more than this.
    limit_bytes: usize,
    /// The slots of each page that has been mentioned.
    slots: Spans,
    names: Vec<PageName>,
    /// The position of each in `slots`.
    pages: HashMap<PageName, u32>,
    walk: Walk,
    exceptions: Exceptions,
    measures: Vec<Measure>,
    /// Only the sender has them, for each measure.
    trials: Vec<Trials>,
    row_counts: Naturals,
    widths: Naturals,
    page_counts: Naturals,
    page_lengths: Naturals,
}

impl DeltaStream {
    /// A stream that has had no delta. It refuses one whose series would not fit `limit_bytes`.
    pub fn within(limit_bytes: usize) -> Self {
        Self { limit_bytes, ..Self::default() }
    }

    /// The memory that it takes.
    pub fn heap_bytes(&self) -> usize {
        size_of::<Self>()
            + self.names.len() * PAGE_OVERHEAD_BYTES
            + self.walk.heap_bytes()
            + self.measures.iter().map(Measure::heap_bytes).sum::<usize>()
            + self.trials.iter().map(Trials::heap_bytes).sum::<usize>()
    }

    /// The pages of some rows that it has yet to give slots to.
    pub fn unmentioned(&self, rows: &NumberedRows, dictionary: &PagedDictionary) -> Vec<PageName> {
        let names = rows.pages.iter().map(|&page| dictionary.names()[page]);
        names.filter(|name| !self.pages.contains_key(name)).collect()
    }

    /// How many series of these pages it could hand on to another stream.
    pub fn legacy(&self, pages: &[PageName]) -> usize {
        pages.iter().filter_map(|&name| self.slots_of(name)).map(|slots| slots.len()).sum()
    }

    /// Codes the next delta. The series that are new to this stream take over what a `donor` knows of
    /// them, which each receiver must then have in the same state.
    pub fn encode(
        &mut self,
        rows: NumberedRows,
        dictionary: &PagedDictionary,
        donor: Option<&Self>,
    ) -> Result<Vec<u8>> {
        let NumberedRows { numbers: mut slots, pages, width, measures, exceptions, .. } = rows;
        let coder = &mut Encoder::with_capacity(slots.len() * (measures.len() + 1));
        self.code_size(coder, slots.len(), width, measures.len());
        let named =
            |&page: &usize| Some((dictionary.names()[page], dictionary.spans.get(page)?.len()));
        let new = pages.iter().filter_map(named).filter(|it| !self.pages.contains_key(&it.0));
        self.code_pages(coder, new.collect(), slots.len(), donor)?;

        let start_of =
            |&page: &usize| self.slots.start(self.pages[&dictionary.names()[page]] as usize);
        let starts = Vec::from_iter(pages.iter().map(start_of));
        dictionary
            .spans
            .translate(&mut slots, |page| starts[pages.partition_point(|&it| it < page)]);
        let exceptions = self.code_slots(coder, &mut slots, exceptions)?;

        self.trials.resize_with(self.measures.len(), Trials::default);
        let known = self.trials.iter_mut().zip(&self.measures).zip(&measures);
        let known = known.map(|((trials, it), (column, _))| (trials, it.plan, column.values()));
        let plans = plan::choose(&slots, &exceptions, &mut Vec::from_iter(known));
        let given = measures
            .into_iter()
            .zip(plans)
            .map(|((column, kind), plan)| (Some((column, plan)), kind));
        self.code_measures(coder, &slots, &exceptions, given)?;
        Ok(std::mem::take(coder).finish())
    }

    /// The inverse of [`Self::encode`], for a table with this schema.
    pub fn decode(
        &mut self,
        coded: &[u8],
        schema: &Schema,
        dictionary: &PagedDictionary,
        donor: Option<&Self>,
    ) -> Result<Decoded> {
        let mut coder = Decoder::new(coded)?;
        let labels = dictionary.labels();
        let measured = (0..schema.fields().len()).filter(|&at| !labels.has(at));
        let (rows, width) = self.code_size(&mut coder, 0, 0, measured.clone().count());
        if !NumberedRows::fit(rows, width) || width > schema.fields().len() {
            return Err(corrupt("it has too many rows or columns"));
        }
        self.code_pages(&mut coder, Vec::new(), rows, donor)?;
        let mut slots = vec![0; rows];
        let exceptions = self.code_slots(&mut coder, &mut slots, Vec::new())?;
        let types = measured.take_while(|&at| at < width).map(|at| schema.field(at).data_type());
        let measures = self.code_measures(
            &mut coder,
            &slots,
            &exceptions,
            types.map(|it| (None, it.clone())),
        )?;
        coder.finish()?;

        let pages = self.slots.holding(&slots);
        let start_of = |&page: &usize| {
            let numbers = dictionary.spans.get(dictionary.position(self.names[page])?)?;
            (numbers.len() == self.slots.get(page)?.len()).then_some(numbers.start)
        };
        let Some(starts) = pages.iter().map(start_of).collect::<Option<Vec<_>>>() else {
            let lacking = pages.iter().filter(|page| start_of(page).is_none());
            return Ok(Decoded::Lacking(lacking.map(|&page| self.names[page]).collect()));
        };
        self.slots.translate(&mut slots, |page| starts[pages.partition_point(|&it| it < page)]);
        let mut names = dictionary.series.unpacked_labels(&slots)?.into_iter();
        let (mut measures, mut out) = (measures.into_iter(), Writer::unmodelled());
        out.each_column(rows, 0..width, |out, at| match labels.has(at) {
            true => out.unpacked(names.next().expect("the dictionary has each label")),
            false => {
                let column = measures.next().expect("each measure has been decoded");
                column.write(schema.field(at).data_type(), rows, out)
            }
        })?;
        Ok(Decoded::Copy(out.into_bytes()))
    }

    fn slots_of(&self, name: PageName) -> Option<std::ops::Range<usize>> {
        let slots = self.slots.get(*self.pages.get(&name)? as usize)?;
        Some(slots.start as usize..slots.end as usize)
    }

    /// Codes the numbers of rows and of columns, of which at most so many are `measures`.
    fn code_size(
        &mut self,
        coder: &mut impl Coder,
        rows: usize,
        width: usize,
        measures: usize,
    ) -> (usize, usize) {
        self.measures.resize_with(self.measures.len().max(measures), Measure::default);
        (
            self.row_counts.count(coder, rows, MOST_ROWS + 1),
            self.widths.count(coder, width, 1 << 16),
        )
    }

    /// Codes the names and the lengths of the pages that are new to the stream, and gives them slots.
    fn code_pages(
        &mut self,
        coder: &mut impl Coder,
        mut new: Vec<(PageName, usize)>,
        rows: usize,
        donor: Option<&Self>,
    ) -> Result<()> {
        new.resize(self.page_counts.count(coder, new.len(), rows), (PageName(0), 0));
        for (name, length) in new {
            let name = PageName(coder.bits(name.0, PageName::BITS));
            let length = self.page_lengths.count(coder, length, MOST_ROWS);
            let first = self.slots.end() as usize;
            let most =
                (self.limit_bytes / (SLOT_BYTES * (1 + self.measures.len()))).min(MOST_SLOTS);
            if first + length >= most || self.pages.insert(name, self.names.len() as u32).is_some()
            {
                return Err(corrupt("it has too many series, or a page twice"));
            }
            self.names.push(name);
            self.slots.push(length);
            if let Some(donor) = donor
                && let Some(slots) = donor.slots_of(name).filter(|slots| slots.len() == length)
            {
                let pairs = self.measures.iter_mut().zip(&donor.measures);
                pairs.for_each(|(heir, donor)| heir.inherit(first, donor, slots.clone()));
            }
        }
        self.walk.grow(self.slots.end() as usize);
        (self.slots.end() > 0).then_some(()).ok_or_else(|| corrupt("it has no series"))
    }

    /// Codes each row's slot, which the decoder fills in, and which rows are exceptions.
    fn code_slots(
        &mut self,
        coder: &mut impl Coder,
        slots: &mut [u32],
        exceptions: Vec<usize>,
    ) -> Result<Vec<usize>> {
        let exceptions = self.exceptions.code_rows(coder, exceptions, slots.len());
        let mut usual = without(slots, &exceptions);
        self.walk.code(coder, &self.slots, &mut usual)?;
        put_back(slots, &exceptions, &usual);
        self.exceptions.code_slots(coder, &exceptions, &usual, (slots, self.slots.end()));
        Ok(exceptions)
    }

    /// Codes the measures, each of which the decoder knows only the type of.
    fn code_measures(
        &mut self,
        coder: &mut impl Coder,
        slots: &[u32],
        exceptions: &[usize],
        given: impl Iterator<Item = (Option<(Column, Plan)>, DataType)>,
    ) -> Result<Vec<Column>> {
        let all_slots = (slots, self.slots.end() as usize);
        let heads = self.measures.iter_mut().zip(given);
        let heads = heads
            .map(|(it, (given, kind))| it.code_head(coder, given, &kind, all_slots, exceptions));
        let mut columns: Vec<Column> = heads.collect::<Result<_>>()?;
        let mut order = Vec::from_iter(0..columns.len());
        order.sort_by_key(|&at| self.measures[at].plan.partner().is_some());
        for at in order {
            let Column::Numbers(numbers) = &mut columns[at] else { continue };
            let (mut numbers, measure) = (std::mem::take(numbers), &mut self.measures[at]);
            let others = match measure.plan.partner() {
                Some(other) => {
                    columns.get(other).and_then(Column::values).filter(|it| !it.is_empty())
                }
                None => Some(&[][..]),
            };
            let others = others.ok_or_else(|| corrupt("a measure rests on one that it cannot"))?;
            measure.code_numbers(coder, &mut numbers, all_slots, others, exceptions);
            columns[at] = Column::Numbers(numbers);
        }
        Ok(columns)
    }
}
