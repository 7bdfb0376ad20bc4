//! From a worker's cells to the fewest bytes that tell the caller what is new.
//!
//! | a group is | if | and is sent as |
//! | --- | --- | --- |
//! | finished | no other partition can hold it | its statistics, which replace any sent before |
//! | open | another may | the states of its new rows, to be merged in |
//! | opened | that has only just become so | the states of all its rows |
//!
//! An open group's distinct count is sent as the number of its private values, and the strays among
//! them or a sample of those. Its quantiles are sent as a sample, and its sets without what the caller has, or as the subsets that they share: see `venn`. And a group of either sort is sent as its rows
//! if they are smaller: see `aggregation_bypass`.

use std::{cmp::min_by_key, sync::Arc};

use arrow::array::ArrayRef;
use bytes::Bytes;
use roaring::RoaringBitmap;
use tallyfold_codec::Writer;
use tallyfold_model::{PartitionId, Result};
use tallyfold_summary::{Kind, SampleRate, States};

use super::{
    AggregationBypass, aggregation_bypass::Trials, dictionary::KeyDictionary, folder::Folder,
    known::Known, venn::take_subsets,
};
use crate::{
    fold::{CellTypes, Cells, Keys, Members, StateColumn},
    memory::Allowance,
    partial::{Counted, Outgoing, Subsets, Tally, encode_groups, encode_no_groups, finished},
    tuning::worker::TRIAL_ROWS,
};

type Revise<'a> = &'a mut dyn FnMut(&mut Outgoing) -> Result<()>;

/// The sketches that a caller has of some open groups, for the states that a worker keeps as exact
/// sets of numbers. Most values that are new to such a set change nothing in its sketch.
pub struct Sketches {
    /// Their positions among the plan's states.
    states: Vec<usize>,
    cells: Cells,
}

impl Sketches {
    pub fn heap_bytes(&self) -> usize {
        self.cells.heap_bytes()
    }

    fn discard_known(&self, outgoing: &mut Outgoing) -> Result<()> {
        let pairs = self.cells.pairs_with(&outgoing.keys)?;
        let mut states = self.states.iter().zip(self.cells.states());
        states.try_for_each(|(&at, known)| {
            outgoing.states[at].discard_known(known.summaries(), &pairs)
        })
    }

    /// `states` has one column for each of `self.states`.
    fn learn(&mut self, keys: &[ArrayRef], states: Vec<States>) -> Result<()> {
        if !states.is_empty() {
            let states = Vec::from_iter(states.into_iter().map(StateColumn::Summaries));
            self.cells.merge_under(keys, &states, &Vec::from_iter(0..keys[0].len()))?;
        }
        Ok(())
    }
}

pub struct Export {
    pub folder: Folder,
    pub known: Known,
    pub partition: PartitionId,
    pub salt: u64,
    pub allowance: Allowance,
    pub trials: Trials,
    pub has_v13: bool,
}

impl Export {
    /// For a caller that has nothing yet, or to whom nothing is sent that replaces.
    pub fn all(&self, cells: &Cells) -> Result<Bytes> {
        self.write(cells, cells.keys().len(), None, None)
    }

    /// The same, after a last change to the open groups. None of them is sent as rows.
    pub fn all_revised(&self, cells: &Cells, revise: Revise) -> Result<Bytes> {
        self.write(cells, cells.keys().len(), None, Some(revise))
    }

    /// Fails if so many groups are too many to be sent at once.
    pub fn check_groups(&self, groups: usize) -> Result<()> {
        self.allowance.check_groups(groups, self.folder.plan.finished.fields().len())
    }

    /// The groups that another partition may hold too.
    pub fn open_groups(&self, cells: &Cells) -> Result<Vec<usize>> {
        Ok(self.private_and_open(cells)?.1)
    }

    /// The groups that no other partition can hold, and the others.
    pub fn private_and_open(&self, cells: &Cells) -> Result<(Vec<usize>, Vec<usize>)> {
        let are_private = self.known.are_private(cells.keys())?;
        Ok((0..are_private.len()).partition(|&group| are_private[group]))
    }

    /// The sketches that a caller has once it has been sent all of `whole`.
    pub fn sketches(&self, whole: &Cells) -> Result<Sketches> {
        let types = &self.folder.plan.types;
        let is_sent_as_sketch = |&state: &usize| {
            types.states[state].0 == Kind::DistinctSketch
                && self.folder.dictionaries[state].is_some()
                && self.known.counts.iter().all(|(counted, ..)| *counted != state)
        };
        let states = Vec::from_iter((0..types.states.len()).filter(is_sent_as_sketch));
        let types = CellTypes {
            keys: types.keys.clone(),
            states: states.iter().map(|&state| types.states[state].clone()).collect(),
        };
        let mut sketches = Sketches { cells: Cells::new(&types, |_| false)?, states };
        if !sketches.states.is_empty() {
            let open = self.open_groups(whole)?;
            let sent =
                |&state| Ok(self.open_states(state, (whole, &open), (whole, &open), None)?.0);
            let states = sketches.states.iter().map(sent).collect::<Result<_>>()?;
            sketches.learn(&whole.keys().columns(&open)?, states)?;
        }
        Ok(sketches)
    }

    /// For a caller that has all of `whole` but `news`. If its sketches are `known`, they are
    /// brought up to date too.
    pub fn changes(
        &self,
        mut news: Cells,
        whole: &Cells,
        known: Option<&mut Sketches>,
    ) -> Result<Bytes> {
        let with_rows = news.keys().len();
        // A value that has become a stray was counted as private, in every group that has it.
        for (state, strays, used) in &self.known.counts {
            let fresh = strays.numbers_since(*used, self.tallied(*state))?;
            let (members, groups) = (members(whole, *state), 0..whole.keys().len());
            let hit = groups.take_while(|_| !fresh.is_empty());
            let hit: Vec<usize> =
                hit.filter(|&group| !members.of(group).is_disjoint(&fresh)).collect();
            for (into, from) in news.number(&whole.keys().columns(&hit)?)?.into_iter().zip(hit) {
                if let StateColumn::Members(news) = &mut news.states_mut()[*state] {
                    news.include(into, &(members.of(from) & &*fresh));
                }
            }
        }
        let opened = self.known.opened(whole.keys())?;
        if !opened.is_empty() {
            let in_news = news.number(&whole.keys().columns(&opened)?)?;
            news.clear(&in_news);
            news.merge_some(whole, &opened)?;
        }
        // The sketches may have the opened groups, if another caller has been sent those.
        let Some(known) = known.filter(|known| opened.is_empty() && self.may_rely_on(known)) else {
            return self.write(&news, with_rows, Some(whole), None);
        };
        let mut revise = |outgoing: &mut Outgoing| {
            known.discard_known(outgoing)?;
            let sent = known.states.iter().map(|&at| outgoing.states[at].clone()).collect();
            known.learn(&outgoing.keys, sent)
        };
        self.write(&news, with_rows, Some(whole), Some(&mut revise))
    }

    /// A caller that now tallies a state has only its strays, whatever an earlier one was sent.
    fn may_rely_on(&self, known: &Sketches) -> bool {
        self.known.counts.iter().all(|(counted, ..)| !known.states.contains(counted))
    }

    /// For a caller that has all of `whole`, and wants to know what some more rows would change.
    pub fn extension(&self, mut more: Cells, whole: &Cells, known: &Sketches) -> Result<Bytes> {
        if more.keys().len() == 0 {
            return Ok(encode_no_groups());
        }
        more.discard_known(whole)?;
        let mut extended = self.folder.empty()?;
        extended.merge_some(whole, &self.folder.plan.groups_to_revise(whole, &more)?)?;
        extended.merge(&more)?;
        let mut revise = |outgoing: &mut Outgoing| known.discard_known(outgoing);
        let revise = self.may_rely_on(known).then_some(&mut revise as Revise);
        self.write(&more, more.keys().len(), Some(&extended), revise)
    }

    /// The groups of `news` from `with_rows` on have no new rows, only new strays.
    fn write(
        &self,
        news: &Cells,
        with_rows: usize,
        whole: Option<&Cells>,
        revise: Option<Revise>,
    ) -> Result<Bytes> {
        let plan = &self.folder.plan;
        let (mut done, mut open) = self.private_and_open(news)?;
        done.retain(|&group| group < with_rows);
        let in_whole = |groups: &[usize]| match whole {
            Some(whole) => whole.keys().find(&news.keys().columns(groups)?),
            None => Ok(groups.to_vec()),
        };
        done = match whole.filter(|_| plan.pushdown.is_some()) {
            Some(whole) => self.private_and_open(whole)?.0,
            None => in_whole(&done)?,
        };
        let has_private = !done.is_empty();
        let whole = whole.unwrap_or(news);
        if let Some(pushdown) = &plan.pushdown {
            done = picked(&done, &finished::needed(plan, whole, &done)?);
            // A key that is not among the first here is not among the first of all, now or later.
            if pushdown.is_by_keys {
                open = picked(&open, &finished::needed(plan, news, &open)?);
            }
        }
        // Sorted keys compress well. They are sorted last, since a pushdown may leave few of them.
        whole.keys().sort(&mut done);
        news.keys().sort(&mut open);
        self.check_groups(open.len() + done.len())?;
        let sizes = [
            finished::spelled_bytes(plan, news, &open)?,
            finished::spelled_bytes(plan, whole, &done)?,
        ];
        self.allowance.check_texts(sizes.iter().flatten().sum())?;
        let open_in_whole = in_whole(&open)?;
        let most_rows = match revise {
            None => self.most_rows_to_pass(news, &[&open[..], &done].concat())?,
            Some(_) => 0,
        };
        let (open, done) = ((&open[..], &open_in_whole[..]), has_private.then_some(&done[..]));
        let mut bytes = self.encode((news, whole), open, done, most_rows, revise)?;
        // The trial was only a sample, and did not show what it costs to send the keys in two lists.
        let groups = open.0.iter().chain(done.into_iter().flatten());
        let passed = groups.clone().filter(|&&group| news.is_small(group, most_rows)).count();
        let is_certain = passed > TRIAL_ROWS as usize && passed == groups.count();
        if self.folder.aggregation_bypass == AggregationBypass::Measured
            && passed > 0
            && !is_certain
        {
            bytes = min_by_key(self.encode((news, whole), open, done, 0, None)?, bytes, Bytes::len);
        }
        self.allowance.check_encoded(bytes.len()).map(|()| bytes)
    }

    /// What some groups would take, if those of no more than `most_rows` went as rows.
    pub(super) fn trial_bytes(
        &self,
        cells: &Cells,
        groups: &[usize],
        most_rows: u32,
    ) -> Result<usize> {
        let mut keys = Keys::new(&self.folder.plan.types.keys)?;
        keys.number(&cells.keys().columns(groups)?)?;
        let mut are_private = self.known.are_private(&keys)?.into_iter();
        let (done, open): (Vec<_>, Vec<_>) =
            groups.iter().partition(|_| are_private.next() == Some(true));
        let done = Some(&done[..]).filter(|done| !done.is_empty());
        Ok(self.encode((cells, cells), (&open, &open), done, most_rows, None)?.len())
    }

    /// Open groups are given by their numbers in `news` and in `whole`, and finished ones in `whole`.
    fn encode(
        &self,
        (news, whole): (&Cells, &Cells),
        (open, in_whole): (&[usize], &[usize]),
        done: Option<&[usize]>,
        most_rows: u32,
        revise: Option<Revise>,
    ) -> Result<Bytes> {
        // A private value that came in a row would be counted again by the tally that a later delta sends.
        let mut counts = Vec::new();
        for (state, strays, _) in self.known.counts.iter().filter(|_| most_rows > 0) {
            counts.push((members(news, *state), strays.numbers(self.tallied(*state))?));
        }
        let may_pass = |group| {
            news.is_small(group, most_rows)
                && counts.iter().all(|(members, strays)| members.of(group).is_subset(strays))
        };
        let (passed, folded): (Vec<_>, Vec<_>) =
            (0..open.len()).partition(|&at| may_pass(open[at]));
        let rows = news.rows_of(&picked(open, &passed))?;
        let (open, in_whole) = (picked(open, &folded), picked(in_whole, &folded));
        let keys = news.keys().columns(&open)?;
        let mut outgoing = Outgoing {
            keys,
            states: Vec::new(),
            subsets: Vec::new(),
            tallies: Vec::new(),
            rows,
            is_brief: self.has_v13,
        };
        for state in 0..news.states().len() {
            // A revision works on whole sets.
            let subsets = revise.is_none().then_some(&mut outgoing.subsets);
            let (states, tallies) =
                self.open_states(state, (news, &open), (whole, &in_whole), subsets)?;
            outgoing.states.push(states);
            outgoing.tallies.push(tallies);
        }
        revise.map_or(Ok(()), |revise| revise(&mut outgoing))?;
        let out = if self.known.is_at_gateway { Writer::unsent() } else { Writer::new() };
        let done = done.map(|done| {
            finished::write(&self.folder.plan, whole, done, most_rows, self.partition, out)
        });
        encode_groups(&outgoing, done.transpose()?.as_slice())
    }

    fn tallied(&self, state: usize) -> &Arc<KeyDictionary> {
        self.folder.dictionaries[state].as_ref().expect("a tally has a dictionary")
    }

    /// If there is a list of `subsets`, some of the groups' values may be added to that instead.
    fn open_states(
        &self,
        state: usize,
        (news, groups): (&Cells, &[usize]),
        (whole, in_whole): (&Cells, &[usize]),
        subsets: Option<&mut Vec<Subsets>>,
    ) -> Result<(States, Vec<Tally>)> {
        let Some(dictionary) = &self.folder.dictionaries[state] else {
            let wholes = Some((whole.states()[state].summaries(), in_whole));
            return Ok((
                news.states()[state].summaries().lightened(groups, wholes, self.salt),
                Vec::new(),
            ));
        };
        let strays = self.known.counts.iter().find(|(counted, ..)| *counted == state);
        let strays = strays.map(|(_, strays, _)| strays.numbers(dictionary)).transpose()?;
        let (kind, input) = &self.folder.plan.types.states[state];
        let mut states = States::new(*kind, input)?;
        let mut sets = Vec::from_iter(groups.iter().map(|&group| {
            let new = members(news, state).of(group);
            strays.as_ref().map_or_else(|| new.clone(), |strays| new & &**strays)
        }));
        let may_sample = self.known.sampled.contains(&state);
        let tally = |strays: &RoaringBitmap, (&group, set): (&usize, &RoaringBitmap)| {
            let private = members(whole, state).of(group).difference_len(strays);
            let rate = may_sample.then(|| SampleRate::for_part(set.len(), private));
            let rate = rate.unwrap_or_default();
            let unsent = rate.left_out(set.len());
            vec![Counted { partition: self.partition, private, strays: rate, unsent }]
        };
        let tallies =
            strays.iter().flat_map(|it| in_whole.iter().zip(&sets).map(|group| tally(it, group)));
        let tallies = Vec::from_iter(tallies);
        let empty = states.clone();
        states.resize(groups.len());
        let add = |states: &mut States, at, set: RoaringBitmap| {
            states.add(&vec![at; set.len() as usize], &dictionary.values(&set)?)
        };
        for (at, rate) in tallies.iter().map(|tally| tally[0].strays).enumerate() {
            if rate.is_partial() {
                add(&mut states, at, std::mem::take(&mut sets[at]))?;
                states.keep_sample(at, rate);
            }
        }
        if let Some(subsets) = subsets {
            subsets.extend(take_subsets(&mut sets, dictionary, &empty, state)?);
        }
        for (at, set) in sets.into_iter().enumerate().filter(|(_, set)| !set.is_empty()) {
            add(&mut states, at, set)?;
        }
        Ok((states, tallies))
    }
}

fn picked(groups: &[usize], positions: &[usize]) -> Vec<usize> {
    positions.iter().map(|&at| groups[at]).collect()
}

fn members(cells: &Cells, state: usize) -> &Members {
    match &cells.states()[state] {
        StateColumn::Members(members) => members,
        StateColumn::Summaries(_) => unreachable!("a state with a dictionary is kept as members"),
    }
}
