//! From the groups of the rows that a shard has lost to the [`Removals`] that a caller needs.

use bytes::Bytes;
use tallyfold_codec::Writer;
use tallyfold_model::Result;

use super::{
    export::{Export, Sketches},
    revision::Delta,
};
use crate::{
    fold::{Cells, StateColumn},
    partial::{Removals, encode_no_groups, finished, with_removals},
};

impl Export {
    /// For a caller whose partial cannot be brought up to date.
    pub fn nothing_holds(&self) -> Result<Bytes> {
        let removals = Removals { voids_all: true, ..Removals::new(&self.folder.plan)? };
        with_removals(&encode_no_groups(), &removals)
    }

    /// Whether removed rows can be told of only with the groups of the remaining ones at hand.
    pub fn needs_whole_for_removals(&self) -> bool {
        let states = &self.folder.plan.types.states;
        states.is_empty() || states.iter().any(|(kind, _)| kind.ignores_repeats())
    }

    /// For a caller that has all but a delta. `whole` has the delta too, and may be left out if nothing
    /// needs it. See [`Self::changes`] for `known`.
    pub fn signed_changes(
        &self,
        Delta { mut added, mut removed }: Delta,
        whole: Option<&Cells>,
        known: Option<&mut Sketches>,
    ) -> Result<Bytes> {
        let plan = &self.folder.plan;
        let mut removals = Removals::new(plan)?;
        let (private, mut open) = self.private_and_open(&removed)?;
        // The caller lacks the groups after the first few, one of which may now be among them.
        if !open.is_empty() && plan.pushdown.as_ref().is_some_and(|it| it.is_by_keys) {
            return self.nothing_holds();
        }
        self.check_groups(open.len())?;
        let Some(whole) = whole else {
            self.copy_subtractable(&removed, &open, None, &mut removals.rows)?;
            return with_any(self.all(&added)?, &removals);
        };

        let places = whole.keys().search(&removed.keys().all()?)?;
        removed.discard_known(whole)?;
        let keys_of = |groups: Vec<usize>| removed.keys().columns(&groups);
        let gone = private.iter().copied().filter(|&group| places[group].is_none());
        removals.gone.number(&keys_of(gone.collect())?)?;
        let is_void = |&mut group: &mut usize| {
            places[group].is_none() || self.has_lost_a_value(&removed, group)
        };
        removals.void.number(&keys_of(open.extract_if(.., is_void).collect())?)?;
        let in_whole = Vec::from_iter(open.iter().filter_map(|&group| places[group]));
        self.copy_subtractable(&removed, &open, Some((whole, &in_whole)), &mut removals.rows)?;

        // A finished group is sent anew, and so is an open one's tally.
        let has_tallies = !self.known.counts.is_empty();
        let resent = private.into_iter().chain(open.into_iter().filter(|_| has_tallies));
        added.number(&keys_of(resent.filter(|&group| places[group].is_some()).collect())?)?;
        let mut groups = self.changes(added, whole, known)?;
        // Under a pushdown each list of finished groups replaces the last, even if it is empty.
        if plan.pushdown.is_some() && removals.gone.len() > 0 {
            removals.gone = Removals::new(plan)?.gone;
            if self.open_groups(whole)?.len() == whole.keys().len() {
                let mut out = Writer::new();
                out.raw(&groups);
                out.bytes(&finished::write(plan, whole, &[], 0, self.partition, Writer::new())?);
                groups = out.into_bytes().into();
            }
        }
        with_any(groups, &removals)
    }

    /// Whether the caller has been sent an extreme or a value of a set that only removed rows had.
    /// `removed` must be without those that other rows have.
    fn has_lost_a_value(&self, removed: &Cells, group: usize) -> bool {
        removed.states().iter().enumerate().any(|(state, column)| match column {
            StateColumn::Summaries(it) => it.kind().ignores_repeats() && it.has_values(group),
            StateColumn::Members(members) => {
                let tallied = self.known.counts.iter().find(|(counted, ..)| *counted == state);
                match tallied.zip(self.folder.dictionaries[state].as_ref()) {
                    Some(((_, strays, _), dictionary)) => !strays
                        .numbers(dictionary)
                        .is_ok_and(|it| members.of(group).is_disjoint(&it)),
                    None => column.has_values(group),
                }
            }
        })
    }

    /// Copies the states that a caller can subtract, lightened as those of added rows are.
    fn copy_subtractable(
        &self,
        removed: &Cells,
        groups: &[usize],
        whole: Option<(&Cells, &[usize])>,
        into: &mut Cells,
    ) -> Result<()> {
        let kinds = self.folder.plan.types.states.iter().map(|(kind, _)| kind);
        let subtractable = kinds.enumerate().filter(|(_, kind)| !kind.ignores_repeats());
        let states = Vec::from_iter(subtractable.map(|(state, _)| state));
        if states.is_empty() {
            return Ok(());
        }
        into.number(&removed.keys().columns(groups)?)?;
        for state in states {
            let wholes = whole.map(|(whole, groups)| (whole.states()[state].summaries(), groups));
            // The draws must differ from those for the added rows.
            let sent = removed.states()[state].summaries().lightened(groups, wholes, !self.salt);
            into.states_mut()[state] = StateColumn::Summaries(sent);
        }
        Ok(())
    }
}

fn with_any(groups: Bytes, removals: &Removals) -> Result<Bytes> {
    if removals.is_empty() { Ok(groups) } else { with_removals(&groups, removals) }
}
