//! What every state must be able to do.
//!
//! The laws, which `tests/summary/laws.rs` checks for each kind: the default state is the identity of
//! `merge`; rows may be split, ordered and merged in any way; `subtract` undoes `merge` unless it says
//! otherwise; and `decode` undoes `encode`.

use std::any::Any;

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

use crate::{
    Kind, Remainder, SampleRate, Statistic,
    value::{Input, Raw},
};

/// What is remembered about the values of one group.
pub trait Summary: Default + Clone + Send + Sync + 'static {
    /// What it summarises.
    type Input: Input;

    /// Takes in some values, none of them NULL. There may be thousands, or just one.
    fn add(&mut self, values: &[Raw<'_, Self::Input>]);

    /// Takes in integers of which only the totals are given. Only the kinds for which
    /// [`Kind::is_made_of_totals`] holds are asked to.
    fn add_totals(&mut self, _count: u32, _sum: i64, _squares: u128) {
        unreachable!("this state needs the values themselves");
    }

    /// Takes in all that another state has taken in.
    fn merge(&mut self, other: &Self);

    /// Whether it stands for no value.
    fn is_empty(&self) -> bool;

    /// Takes out values that it has taken in.
    fn subtract(&mut self, removed: &Self) -> Remainder {
        Remainder::exact_if(removed.is_empty())
    }

    /// May forget whatever would change nothing in a merge with `known`, or with any state that
    /// has taken in all that `known` has.
    fn discard_known(&mut self, _known: &Self) {}

    /// Whether it keeps only hashes of its values, as does any state that it is merged into.
    fn is_coarse(&self) -> bool {
        false
    }

    /// May forget what a merge with a [coarse](Self::is_coarse) state would.
    fn coarsen(&mut self) {}

    /// Forgets the values that are not in a [sample](crate::SampleRate). Only a distinct sketch is asked to.
    fn keep_sample(&mut self, _rate: SampleRate) {
        unreachable!("this state cannot be sampled");
    }

    /// How many distinct values there are, judged by only those in a sample.
    fn count_by_sample(&self, _rate: SampleRate) -> u64 {
        0
    }

    /// The memory that it owns. Asked around every change, so it must not walk over values.
    fn heap_bytes(&self) -> usize {
        0
    }

    /// The state of a kind that this one includes.
    fn part(&self, _kind: Kind) -> &dyn Any {
        self
    }

    /// How many rows it stands for, if [`Self::lightened`] cares.
    fn rows(&self) -> u64 {
        0
    }

    /// A copy for the wire, which gives up what precision its bound can spare. See
    /// [`crate::States::lightened`].
    fn lightened(&self, _rows_once_merged: u64, _salt: u64) -> Self {
        self.clone()
    }

    /// Writes many groups at once, by column: like numbers stand together, and compress.
    fn encode(states: &[&Self], writer: &mut Writer);

    /// The same for a [lightened](Self::lightened) copy, in forms that need version 13.
    fn encode_briefly(states: &[&Self], writer: &mut Writer) {
        Self::encode(states, writer);
    }

    /// Reads that many groups. Whatever it accepts must be safe to merge and to finish.
    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>>;

    /// One result for each state. The statistic is of a kind that this one includes.
    fn finish(states: &[&Self], statistic: &Statistic, input: &DataType) -> Result<ArrayRef>;
}
