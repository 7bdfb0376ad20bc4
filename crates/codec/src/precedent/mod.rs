//! A batch coded against the earlier ones of its producer, which the reader has seen too.
//!
//! A producer reports on nearly the same things each time, in nearly the same order. The columns
//! that say *which* thing a row is about are its [`Labels`], and the others are *measures*. Writer
//! and reader each keep a [`Precedent`]: every thing seen lately, in a numbered *slot*, with a guess
//! at each of its measures. A batch then travels as
//!
//! - the slot of each row, which costs nothing where it is the next one (`order`);
//! - the labels of the things that are new;
//! - each measure, as far as it differs from the guess (`measure`).
//!
//! Coding a batch gives both sides the same new precedent. If theirs were not the same, or two things
//! had one hash, the reader gets an error or other rows: the caller must check a digest.

mod bell;
mod labels;
mod measure;
mod numbers;
mod order;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, new_empty_array},
    compute::{concat, take},
    datatypes::{Schema, SchemaRef},
};
use tallyfold_model::Result;

pub use self::labels::Labels;
use self::{measure::Guesses, order::Walk};
use crate::{Reader, Writer, corrupt};

/// A thing that this many batches in a row have left out is forgotten.
const MOST_ABSENCES: i64 = 12;

/// What is remembered of a producer's batches, in a few bytes for each thing that it reports on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Precedent {
    labels: Labels,
    slots: usize,
    /// The columns of labels.
    names: Vec<u8>,
    /// How many batches each thing has been absent from, and then each measure's guesses.
    notes: Vec<u8>,
}

/// A precedent, unpacked. Each of a table's columns has either names or guesses.
struct Things {
    labels: Labels,
    names: Vec<ArrayRef>,
    absences: Vec<i64>,
    guesses: Vec<Vec<i64>>,
}

impl Precedent {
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

    /// Codes rows of a table that it [`takes`](Self::takes), and gives the precedent for the next.
    /// With other labels than last time, all that was remembered is dropped.
    pub fn encode(&self, labels: Labels, rows: &RecordBatch) -> Result<(Vec<u8>, Self)> {
        let mut out = quick_writer();
        out.varint(labels.0);
        out.varint(rows.num_rows() as u64);
        let mut things = self.unpack(labels, rows.schema_ref())?;
        let (names, measures) = labels.split(rows.columns());

        let known = labels::hashes(&things.names, things.absences.len());
        let walk = Walk::write(known, &labels::hashes(&names, rows.num_rows()), &mut out);
        let firsts = UInt32Array::from(walk.first_rows.clone());
        for (known, column) in things.names.iter_mut().zip(names) {
            let new = take(column, &firsts, None).map_err(corrupt)?;
            out.column(&new)?;
            append(known, &new)?;
        }
        for (guesses, column) in things.guesses.iter_mut().zip(measures) {
            Guesses::of(guesses, &walk).write(column, &mut out)?;
        }
        Ok((out.into_bytes(), self.successor(things, &walk)?))
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(&self, schema: &SchemaRef, coded: &[u8]) -> Result<(RecordBatch, Self)> {
        let mut input = Reader::with_limit(coded, Self::LARGEST_BYTES);
        let (labels, rows) = (Labels(input.varint()?), input.count()?);
        if rows > Self::MOST_ROWS {
            return Err(corrupt("it has too many rows"));
        }
        let mut things = self.unpack(labels, schema)?;
        let walk = Walk::read(things.absences.len(), rows, &mut input)?;

        let (slots, mut names) = (UInt32Array::from(walk.slots.clone()), Vec::new());
        for known in &mut things.names {
            append(known, &input.column(known.data_type(), walk.first_rows.len())?)?;
            if let Some(text) = known.as_string_opt::<i32>() {
                let lengths = walk.slots.iter().map(|&slot| text.value(slot as usize).len());
                input.afford(lengths.sum(), 1)?;
            }
            names.push(take(known, &slots, None).map_err(corrupt)?);
        }
        let mut measures = Vec::new();
        for (guesses, field) in things.guesses.iter_mut().zip(labels.split(schema.fields()).1) {
            measures.push(Guesses::of(guesses, &walk).read(field.data_type(), &mut input)?);
        }
        input.finish()?;
        let rows = RecordBatch::try_new(schema.clone(), labels.join(names, measures));
        Ok((rows.map_err(corrupt)?, self.successor(things, &walk)?))
    }

    fn unpack(&self, labels: Labels, schema: &Schema) -> Result<Things> {
        let slots = if labels == self.labels { self.slots } else { 0 };
        let (mut names, mut notes) = (Reader::new(&self.names), Reader::new(&self.notes));
        let (named, measured) = labels.split(schema.fields());
        let names = named.iter().map(|field| match slots {
            0 => Ok(new_empty_array(field.data_type())),
            _ => names.column(field.data_type(), slots),
        });
        Ok(Things {
            labels,
            names: names.collect::<Result<_>>()?,
            absences: notes.ints(slots)?,
            guesses: measured.iter().map(|_| notes.ints(slots)).collect::<Result<_>>()?,
        })
    }

    /// Packs the things anew, in the order in which the walk has left them.
    fn successor(&self, things: Things, walk: &Walk) -> Result<Self> {
        let Things { labels, names, mut absences, guesses } = things;
        absences.iter_mut().for_each(|absences| *absences += 1);
        absences.resize(walk.known + walk.first_rows.len(), 0);
        walk.slots.iter().for_each(|&slot| absences[slot as usize] = 0);
        let kept: Vec<_> =
            walk.order().filter(|&it| absences[it as usize] < MOST_ABSENCES).collect();
        let names_bytes: usize = names.iter().map(|names| names.get_array_memory_size()).sum();
        if kept.len() > Self::MOST_ROWS || names_bytes > Self::LARGEST_BYTES {
            return Ok(Self::default());
        }

        let mut notes = quick_writer();
        for column in [&absences].into_iter().chain(&guesses) {
            notes.ints(&kept.iter().map(|&slot| column[slot as usize]).collect::<Vec<_>>());
        }
        let slots = kept.len();
        let is_as_before =
            walk.first_rows.is_empty() && kept.iter().copied().eq(0..walk.known as u32);
        let mut packed = quick_writer();
        if is_as_before {
            packed.raw(&self.names);
        } else {
            let kept = UInt32Array::from(kept);
            names
                .iter()
                .try_for_each(|it| packed.column(&take(it, &kept, None).map_err(corrupt)?))?;
        }
        let [names, notes] = [packed, notes].map(|it| it.out.into_boxed_slice().into_vec());
        Ok(Self { labels, slots, names, notes })
    }
}

/// Every batch is coded several ways over, so the slow codings are kept for long columns.
fn quick_writer() -> Writer {
    Writer::for_scans()
}

fn append(known: &mut ArrayRef, new: &dyn Array) -> Result<()> {
    if !new.is_empty() {
        *known = concat(&[known, new]).map_err(corrupt)?;
    }
    Ok(())
}
