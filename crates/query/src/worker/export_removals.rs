//! From the groups of the rows that a shard has lost to the [`Removals`] that a caller needs.

use arrow::{array::ArrayRef, compute::concat};
use bytes::Bytes;
use tallyfold_codec::{Writer, spelled_out};
use tallyfold_model::Result;

use super::{
    export::{Export, Sketches},
    revision::Delta,
};
use crate::{
    error::OrModelError,
    fold::{Cells, StateColumn},
    partial::{Removals, edits, encode_no_groups, finished, with_removals},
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
            let edits = self.take_edits(&mut added, &removed, &mut open)?;
            self.copy_subtractable(&removed, &open, None, &mut removals.rows)?;
            return with_any(self.all(&added)?, &removals, &edits);
        };

        let places = whole.keys().search(&removed.keys().all()?)?;
        removed.discard_known(whole)?;
        let keys_of = |groups: Vec<usize>| removed.keys().columns(&groups);
        let gone = private.iter().copied().filter(|&group| places[group].is_none());
        removals.gone.number(&keys_of(gone.collect())?)?;
        // The caller has no states of an opened group from here, and is sent those of the remaining rows.
        let opened = self.known.opened(removed.keys())?;
        open.retain(|&group| places[group].is_none() || opened.binary_search(&group).is_err());
        let is_void = |&mut group: &mut usize| {
            places[group].is_none() || self.has_lost_a_value(&removed, group)
        };
        removals.void.number(&keys_of(open.extract_if(.., is_void).collect())?)?;
        // A finished group is sent anew, and so is the tally of an open one that has lost a member.
        let recounted = open.iter().copied().filter(|&group| has_set_values(&removed, group));
        let resent = private.into_iter().chain(recounted).filter(|&group| places[group].is_some());
        let resent = keys_of(resent.collect())?;
        let edits = self.take_edits(&mut added, &removed, &mut open)?;
        let in_whole = Vec::from_iter(open.iter().filter_map(|&group| places[group]));
        self.copy_subtractable(&removed, &open, Some((whole, &in_whole)), &mut removals.rows)?;

        added.number(&resent)?;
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
        with_any(groups, &removals, &edits)
    }

    /// Writes the groups that can travel as [`edits`], and takes them out of `added` and out of the
    /// `open` groups of `removed`.
    fn take_edits(
        &self,
        added: &mut Cells,
        removed: &Cells,
        open: &mut Vec<usize>,
    ) -> Result<Vec<u8>> {
        let plan = &self.folder.plan;
        // The new rows of an opened group travel in its states.
        let are_of_use = edits::suit(plan) && self.known.earlier_keys.is_none();
        let most_rows = if are_of_use { edits::MOST_ROWS_A_GROUP } else { 0 };
        let lost = Vec::from_iter(open.extract_if(.., |group| removed.is_small(*group, most_rows)));
        if lost.is_empty() {
            return added.limit_tail(0).map(|()| Vec::new());
        }
        let mut gained = self.open_groups(added)?;
        gained.retain(|&group| added.is_small(group, most_rows) && !has_set_values(added, group));
        let rows_of = |cells: &Cells, groups| -> Result<Vec<ArrayRef>> {
            cells.rows_of(groups)?.iter().map(spelled_out).collect()
        };
        let (new_rows, mut rows) = (rows_of(added, &gained)?, rows_of(removed, &lost)?);
        for (new, old) in new_rows.iter().zip(&mut rows) {
            *old = concat(&[new, old]).or_model()?;
        }
        let mut rest = Cells::new(&plan.types, |state| self.folder.dictionaries[state].is_some())?;
        rest.merge_some(added, &added.others(&gained))?;
        *added = rest;

        let count = |rows: &[ArrayRef]| rows.first().map_or(0, |column| column.len());
        let (all, mut out) = (count(&rows), Writer::new());
        let inputs = plan.selection.apply(&plan.selection.input(rows, all)?)?.columns;
        edits::write(plan, &inputs, count(&new_rows), &mut out).map(|()| out.into_bytes())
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

/// Whether a group has an extreme, or a value of a set.
fn has_set_values(cells: &Cells, group: usize) -> bool {
    let is_subtractable = |column: &StateColumn| matches!(column, StateColumn::Summaries(it) if !it.kind().ignores_repeats());
    cells.states().iter().any(|column| !is_subtractable(column) && column.has_values(group))
}

fn with_any(groups: Bytes, removals: &Removals, edits: &[u8]) -> Result<Bytes> {
    if removals.is_empty() && edits.is_empty() {
        return Ok(groups);
    }
    Ok([&with_removals(&groups, removals)?, edits].concat().into())
}
