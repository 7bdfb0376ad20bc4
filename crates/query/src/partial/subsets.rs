//! Values that several groups have in common, sent once for all of them.
//!
//! A district has much the same meters in each of its hours. To send each hour's set, or its sketch,
//! says the same thing many times over. So a worker cuts its sets into the regions of their Venn
//! diagram, and sends each region's state with the list of its groups. The receiver merges the state
//! into each of those, which gives the very same states as the whole sets would have.

use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Code, Error, Result};
use tallyfold_summary::States;

use crate::fold::CellTypes;

/// The common subsets of one column of distinct values.
pub struct Subsets {
    /// The column's position among the plan's states.
    pub state: usize,
    /// A state for each subset.
    pub states: States,
    /// For each subset, the groups that have it, as their rising positions in the message.
    pub groups: Vec<Vec<u32>>,
}

impl Subsets {
    pub fn write(&self, out: &mut Writer) {
        out.varint(self.state as u64);
        out.varint(self.groups.len() as u64);
        let lengths = self.groups.iter().map(|groups| groups.len() as i64);
        let firsts = self.groups.iter().map(|groups| i64::from(groups[0]));
        let pairs = self.groups.iter().flat_map(|groups| groups.windows(2));
        let gaps = pairs.map(|pair| i64::from(pair[1] - pair[0]));
        out.ints(&Vec::from_iter(lengths));
        out.ints(&Vec::from_iter(firsts));
        out.ints(&Vec::from_iter(gaps));
        self.states.encode(&Vec::from_iter(0..self.groups.len()), out);
    }

    /// The inverse of [`Self::write`], for a message with so many groups.
    pub fn read(types: &CellTypes, group_count: usize, input: &mut Reader) -> Result<Self> {
        let malformed = || Error::corrupt("common subsets are malformed");
        let state = input.count()?;
        let column = types.states.get(state).filter(|(kind, _)| kind.is_set());
        let (kind, of) = column.ok_or_else(malformed)?;
        let count = input.count()?;
        let lengths = input.ints(count)?;
        if !lengths.iter().all(|length| (1..=group_count as i64).contains(length)) {
            return Err(malformed());
        }
        let firsts = input.ints(count)?;
        let gap_count = lengths.iter().map(|&length| length as usize - 1).sum();
        let mut gaps = input.ints(gap_count)?.into_iter();

        let mut groups = Vec::new();
        for (first, length) in firsts.into_iter().zip(lengths) {
            let mut position = 0i64;
            let steps = [first].into_iter().chain(gaps.by_ref().take(length as usize - 1));
            let positions = steps.map(|step| {
                position = position.saturating_add(step);
                u32::try_from(position).ok().filter(|&it| (it as usize) < group_count)
            });
            groups.push(positions.collect::<Option<_>>().ok_or_else(malformed)?);
        }
        Ok(Self { state, states: States::decode(*kind, of, count, input)?, groups })
    }

    /// Merges each subset into its groups, which `numbers` finds among the states. A subset is copied
    /// many times, so the states may outgrow what a column of the `input` is allowed.
    pub fn merge_into(&self, states: &mut States, numbers: &[usize], input: &Reader) -> Result<()> {
        let too_large = |_| Error::new(Code::TooLarge, "the distinct values are too many to merge");
        let bytes_before = states.heap_bytes();
        for (subset, groups) in self.groups.iter().enumerate() {
            for &group in groups {
                states.merge(&self.states, &[(subset, numbers[group as usize])])?;
                let grown_bytes = states.heap_bytes().saturating_sub(bytes_before);
                input.afford(1, grown_bytes).map_err(too_large)?;
            }
        }
        Ok(())
    }
}
