//! Takes the rows of one table of groups out of another, and says what only the rows could tell.

use roaring::RoaringBitmap;
use tallyfold_model::Result;
use tallyfold_summary::{Kind, Remainder};

use super::{Cells, Grouping, StateColumn};

/// What a subtraction has left open. Groups are those of the table that was subtracted from.
#[derive(Default)]
pub struct Doubts {
    /// The groups that have lost their last row.
    pub gone: Vec<usize>,
    /// Those that must be folded again, and may turn out to have no rows.
    pub unknown: Vec<usize>,
    /// For each state that has lost members: its position, the groups that have, and those members.
    /// Other rows of a group may still have one, and it must then be put back.
    pub members: Vec<(usize, Vec<usize>, RoaringBitmap)>,
    /// Whether some state is [approximate](Remainder::Approximate) now.
    pub is_approximate: bool,
}

impl Doubts {
    /// Whether any set may have lost a value.
    pub fn may_have_shrunk(&self) -> bool {
        !(self.gone.is_empty() && self.unknown.is_empty() && self.members.is_empty())
    }
}

impl StateColumn {
    /// Whether a group's state stands for any value.
    pub fn has_values(&self, group: usize) -> bool {
        match self {
            Self::Summaries(states) => states.has_values(group),
            Self::Members(members) => !members.of(group).is_empty(),
        }
    }
}

impl Cells {
    /// Takes out rows that it has taken in. No group is dropped, so all keep their numbers.
    pub fn subtract(&mut self, removed: &Self, grouping: &Grouping) -> Result<Doubts> {
        let groups = self.number(&removed.keys().all()?)?;
        let pairs = Vec::from_iter(groups.iter().copied().enumerate());
        let mut worst = vec![Remainder::Exact; groups.len()];
        for columns in self.states_mut().iter_mut().zip(removed.states()) {
            match columns {
                (StateColumn::Members(ours), StateColumn::Members(theirs)) => {
                    pairs.iter().for_each(|&(from, group)| ours.exclude(group, theirs.of(from)));
                }
                (StateColumn::Summaries(ours), theirs) => {
                    let remainders = ours.subtract(theirs.summaries(), &pairs)?;
                    worst
                        .iter_mut()
                        .zip(remainders)
                        .for_each(|(worst, it)| *worst = it.max(*worst));
                }
                _ => unreachable!("members are subtracted only from members"),
            }
        }

        let mut doubts = Doubts::default();
        let row_count = row_count(grouping).map(|state| &self.states()[state]);
        let mut settled = Vec::new();
        for (&(from, group), worst) in pairs.iter().zip(worst) {
            // Without a count of its rows, a group in which all values are NULL looks like one of none.
            let may_be_empty = || !self.states().iter().any(|state| state.has_values(group));
            if row_count.is_some_and(|count| !count.has_values(group)) {
                doubts.gone.push(group);
            } else if worst == Remainder::Unknown || may_be_empty() {
                doubts.unknown.push(group);
            } else {
                doubts.is_approximate |= worst == Remainder::Approximate;
                settled.push((from, group));
            }
        }
        for (state, column) in removed.states().iter().enumerate() {
            let StateColumn::Members(members) = column else { continue };
            let (mut groups, mut numbers) = (Vec::new(), RoaringBitmap::new());
            for &(from, group) in settled.iter().filter(|(from, _)| column.has_values(*from)) {
                groups.push(group);
                numbers |= members.of(from);
            }
            doubts.members.extend((!groups.is_empty()).then_some((state, groups, numbers)));
        }
        Ok(doubts)
    }

    /// Makes some groups ones that have seen no rows.
    pub fn clear(&mut self, groups: &[usize]) {
        for column in self.states_mut() {
            groups.iter().for_each(|&group| match column {
                StateColumn::Summaries(states) => states.clear(group),
                StateColumn::Members(members) => members.clear(group),
            });
        }
    }

    /// All groups but these, in order.
    pub fn others(&self, groups: &[usize]) -> Vec<usize> {
        let mut is_other = vec![true; self.keys().len()];
        groups.iter().for_each(|&group| is_other[group] = false);
        (0..is_other.len()).filter(|&group| is_other[group]).collect()
    }
}

/// The position of a state that counts every row, as that of `count(*)` does.
fn row_count(grouping: &Grouping) -> Option<usize> {
    grouping.needs.iter().position(|need| {
        need.kind == Kind::Count && need.argument.as_literal().is_some_and(|value| !value.is_null())
    })
}
