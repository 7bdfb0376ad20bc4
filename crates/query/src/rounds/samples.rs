//! What narrowing sends besides groups: samples on the way up, and brackets on the way down. Both
//! are histograms, by group. `tallyfold_summary` has the method itself.

use arrow::array::ArrayRef;
use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;
use tallyfold_sql::Statistic;
use tallyfold_summary::States;

use super::{read_keys, write_keys};
use crate::{fold::Keys, plan::GroupPlan};

/// Some groups, with a histogram for each state of the plan that is one.
pub struct Histograms {
    pub keys: Vec<ArrayRef>,
    pub states: Vec<States>,
}

impl Histograms {
    pub fn encode(&self) -> Result<Bytes> {
        let (mut out, groups) = (Writer::new(), (0..self.keys[0].len()).collect::<Vec<_>>());
        write_keys(&self.keys, &mut out)?;
        self.states.iter().for_each(|states| states.encode(&groups, &mut out));
        Ok(out.into_bytes().into())
    }

    pub fn decode(
        plan: &GroupPlan,
        histograms: &[(usize, Vec<Statistic>)],
        mut input: Reader,
    ) -> Result<Self> {
        let keys = read_keys(plan, &mut input)?;
        let types = histograms.iter().map(|(state, _)| &plan.types.states[*state]);
        let states = types.map(|(kind, of)| States::decode(*kind, of, keys[0].len(), &mut input));
        let states = states.collect::<Result<_>>()?;
        input.finish().map(|()| Self { keys, states })
    }

    /// Where each of some other keys is among these, if it is.
    pub fn places(&self, plan: &GroupPlan, others: &[ArrayRef]) -> Result<Vec<Option<usize>>> {
        let mut ours = Keys::new(&plan.types.keys)?;
        ours.number(&self.keys)?;
        ours.search(others)
    }
}
