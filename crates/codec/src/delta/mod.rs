//! Delta coding: a batch is coded against its producer's earlier ones, which the reader has seen too.
//!
//! A producer reports on nearly the same series each time, in nearly the same order. The columns
//! that name a row's series are its [`Labels`], and the others are *measures*. Writer and reader each
//! keep a [`DeltaContext`]: every series seen lately, in a numbered *slot*, with a prediction of each
//! of its measures. A batch then travels as
//!
//! - the slot of each row, which costs nothing where it is the next one (`walk`);
//! - the labels of the series that are new;
//! - each measure, as far as it differs from the prediction (`measure`).
//!
//! Coding a batch gives both sides the same new context. If theirs were not the same, or two series
//! had one hash, the reader gets an error or other rows, so the caller must check a digest. No
//! delta is ever stored, and a stored context that is misread costs only bytes. So this coding is free
//! to change between versions.

mod labels;
mod measure;
mod numbers;
mod rans;
mod ratios;
mod slots;
mod walk;

use arrow::{
    array::{Array, ArrayRef, RecordBatch, new_empty_array},
    compute::concat,
    datatypes::{Schema, SchemaRef},
};
use tallyfold_model::Result;

pub use self::labels::Labels;
use self::{measure::Predictions, ratios::Smoothing, walk::Walk};
use crate::{Reader, Writer, corrupt};

/// A series that this many batches in a row have left out is forgotten.
const MOST_ABSENCES: i64 = 12;

/// What is remembered of a producer's batches, in a few bytes for each of its series.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeltaContext {
    labels: Labels,
    slots: usize,
    /// About how many values each series has had, up to 255.
    rounds: u8,
    /// The columns of labels.
    names: Vec<u8>,
    /// How many batches each series has been absent from, and then each measure's predictions.
    notes: Vec<u8>,
}

/// A context, unpacked. Each of a table's columns has either names or predictions.
struct Series {
    labels: Labels,
    names: Vec<ArrayRef>,
    absences: Vec<i64>,
    predictions: Vec<Predictions>,
}

impl DeltaContext {
    const MOST_ROWS: usize = 1 << 16;
    /// The most memory that a batch may take.
    pub const LARGEST_BYTES: usize = 16 << 20;

    /// Whether a batch is of a size that can be coded so.
    pub fn takes(rows: &RecordBatch) -> bool {
        (1..=Self::MOST_ROWS).contains(&rows.num_rows())
            && rows.get_array_memory_size() <= Self::LARGEST_BYTES
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.names.len() + self.notes.len()
    }

    /// How many series it remembers.
    pub fn series(&self) -> usize {
        self.slots
    }

    /// The columns that name its series.
    pub fn labels(&self) -> Labels {
        self.labels
    }

    /// Writes it, to be stored.
    pub fn write(&self, out: &mut Writer) {
        out.varint(self.labels.0);
        out.varint(self.slots as u64);
        out.u8(self.rounds);
        out.bytes(&self.names);
        out.bytes(&self.notes);
    }

    /// The inverse of [`Self::write`].
    pub fn read(input: &mut Reader) -> Result<Self> {
        let (labels, slots) = read_header(input)?;
        Ok(Self {
            labels,
            slots,
            rounds: input.u8()?,
            names: input.bytes()?.into(),
            notes: input.bytes()?.into(),
        })
    }

    /// How many rows a delta has, without decoding it.
    pub fn rows_in(coded: &[u8]) -> Result<usize> {
        read_header(&mut Reader::new(coded)).map(|(_, rows)| rows)
    }

    /// Codes rows of a table that it [`takes`](Self::takes), and gives the context for the next.
    /// With other labels than last time, all that was remembered is dropped.
    pub fn encode(&self, labels: Labels, rows: &RecordBatch) -> Result<(Vec<u8>, Self)> {
        let mut out = Writer::for_scans();
        out.varint(labels.0);
        out.varint(rows.num_rows() as u64);
        let mut series = self.unpack(labels, rows.schema_ref())?;
        let (names, measures) = labels.split(rows.columns());

        let known = labels::hashes(&series.names, series.absences.len());
        let walk = Walk::write(known, &labels::hashes(&names, rows.num_rows()), &mut out);
        for (known, column) in series.names.iter_mut().zip(names) {
            let new = walk.first_rows.take(column)?;
            out.column(&new)?;
            append(known, &new)?;
        }
        let smoothing = Smoothing::after(self.rounds_after(&walk));
        for (predictions, column) in series.predictions.iter_mut().zip(measures) {
            predictions.write(&walk, smoothing, column, &mut out)?;
        }
        Ok((out.into_bytes(), self.successor(series, &walk)?))
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(&self, schema: &SchemaRef, coded: &[u8]) -> Result<(RecordBatch, Self)> {
        let mut input = Reader::with_limit(coded, Self::LARGEST_BYTES);
        let (labels, rows) = read_header(&mut input)?;
        let mut series = self.unpack(labels, schema)?;
        let walk = Walk::read(series.absences.len(), rows, &mut input)?;

        let mut names = Vec::new();
        for known in &mut series.names {
            append(known, &input.column(known.data_type(), walk.first_rows.len())?)?;
            input.afford(walk.slots.text_bytes(known).unwrap_or(0), 1)?;
            names.push(walk.slots.take(known)?);
        }
        let smoothing = Smoothing::after(self.rounds_after(&walk));
        let mut measures = Vec::new();
        let (_, fields) = labels.split(schema.fields());
        for (predictions, field) in series.predictions.iter_mut().zip(fields) {
            measures.push(predictions.read(&walk, smoothing, field.data_type(), &mut input)?);
        }
        input.finish()?;
        let rows = RecordBatch::try_new(schema.clone(), labels.join(names, measures));
        Ok((rows.map_err(corrupt)?, self.successor(series, &walk)?))
    }

    fn unpack(&self, labels: Labels, schema: &Schema) -> Result<Series> {
        let slots = if labels == self.labels { self.slots } else { 0 };
        let mut names = Reader::new(&self.names);
        let mut notes = Reader::new(&self.notes);
        let (named, measured) = labels.split(schema.fields());
        let names = named.iter().map(|field| match slots {
            0 => Ok(new_empty_array(field.data_type())),
            _ => names.column(field.data_type(), slots),
        });
        let names = names.collect::<Result<_>>()?;
        let absences = notes.ints(slots)?;
        let predictions = measured.iter().map(|_| {
            // Nothing is known of a column that has been added to the table since the last batch.
            if slots == 0 || notes.remaining() == 0 {
                return Ok(Predictions { constant: 0, of_slot: vec![0; slots] });
            }
            Ok(Predictions { constant: notes.signed()?, of_slot: notes.ints(slots)? })
        });
        Ok(Series { labels, names, absences, predictions: predictions.collect::<Result<_>>()? })
    }

    fn rounds_after(&self, walk: &Walk) -> u8 {
        let before = if walk.known == 0 { 0 } else { self.rounds };
        let rounds = walk.slots.len().div_ceil(walk.slot_count().max(1));
        before.saturating_add(rounds.try_into().unwrap_or(u8::MAX))
    }

    /// Packs the series anew, in the order in which the walk has left them.
    fn successor(&self, series: Series, walk: &Walk) -> Result<Self> {
        let Series { labels, names, mut absences, predictions } = series;
        absences.iter_mut().for_each(|absences| *absences += 1);
        absences.resize(walk.slot_count(), 0);
        walk.slots.runs().for_each(|run| absences[run].fill(0));
        let kept = walk.order(|slot| absences[slot] < MOST_ABSENCES);
        let names_bytes: usize = names.iter().map(|names| names.get_array_memory_size()).sum();
        if kept.len() > Self::MOST_ROWS || names_bytes > Self::LARGEST_BYTES {
            return Ok(Self::default());
        }

        let mut notes = Writer::short_lived();
        notes.ints(&kept.gather(&absences));
        for Predictions { of_slot, constant } in predictions {
            notes.signed(constant);
            notes.ints(&kept.gather(&of_slot));
        }
        let mut packed_names = Writer::short_lived();
        if walk.slot_count() == walk.known && kept.are_first(walk.known) {
            packed_names.raw(&self.names);
        } else {
            names.iter().try_for_each(|column| packed_names.column(&kept.take(column)?))?;
        }
        let [names, notes] = [packed_names, notes].map(|it| it.out.into_boxed_slice().into_vec());
        Ok(Self { labels, slots: kept.len(), rounds: self.rounds_after(walk), names, notes })
    }
}

/// The labels of a delta or a context, and how many rows or series it has.
fn read_header(input: &mut Reader) -> Result<(Labels, usize)> {
    let labels = Labels(input.varint()?);
    match input.count()? {
        rows @ ..=DeltaContext::MOST_ROWS => Ok((labels, rows)),
        _ => Err(corrupt("it has too many rows")),
    }
}

fn append(known: &mut ArrayRef, new: &dyn Array) -> Result<()> {
    if !new.is_empty() {
        *known = concat(&[known, new]).map_err(corrupt)?;
    }
    Ok(())
}
