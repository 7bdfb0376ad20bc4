//! `ORDER BY … LIMIT` and `HAVING` by thresholds, after TPUT (Cao and Wang, PODC 2004).
//!
//! 1. Each partition lists its best scores, and a watermark that no other exceeds. That gives every
//!    group a *ceiling*, listed or not.
//! 2. The groups with the highest ceilings are fetched in full. The last that makes the limit sets
//!    a *mark*, which the true last can only beat. (A `HAVING` names its own mark.)
//! 3. If a group that nobody listed could reach the mark, the watermarks are lowered until none
//!    can.
//! 4. The other groups whose ceilings reach the mark are fetched too.
//!
//! TPUT takes its mark from partial sums, which is right only if no value is negative. Ours is from
//! whole groups that have passed the `HAVING`, so it holds for any values, and is also higher.
//!
//! A query that is asked again does the first two steps in one round, with its last watermarks and
//! its last candidates. Unless a new candidate has come up, that round is the only one.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

use super::{Found, Rounds, Seed, complete};
use crate::{
    fold::Keys,
    gateway::{
        execute::{Attempt, Stop},
        gathering::Gathering,
    },
    plan::GroupPlan,
    rounds::{
        Focus,
        scores::{Bar, Bound, Goal, Scores, Wanted},
        write_keys,
    },
    tuning::rounds::WATERMARKS_PER_MARK,
};

/// What one round of notes says of every group.
struct Ceilings {
    keys: Keys,
    /// By the number of the key.
    listed: Vec<f64>,
    /// That of any group that nobody listed.
    unlisted: f64,
    /// How many groups a partition has, on average.
    groups_each: usize,
}

impl Ceilings {
    fn of(plan: &GroupPlan, goal: &Goal, notes: &[Bytes], limit_bytes: usize) -> Result<Self> {
        let (mut keys, mut listed) = (Keys::new(&plan.types.keys)?, Vec::new());
        let least = if goal.bound == Bound::Sum { 0.0 } else { f64::NEG_INFINITY };
        let (mut unlisted, mut groups) = (least, 0usize);
        let join = |a: f64, b: f64| if goal.bound == Bound::Sum { a + b } else { a.max(b) };
        for note in notes {
            let note = Scores::decode(plan, goal, Reader::with_limit(note, limit_bytes))?;
            let numbers = keys.number(&note.keys)?;
            listed.resize(keys.len(), least);
            let counted = if goal.bound == Bound::Sum { note.watermark } else { 0.0 };
            for (number, score) in numbers.into_iter().zip(note.scores) {
                listed[number] = join(listed[number], score - counted);
            }
            (unlisted, groups) =
                (join(unlisted, note.watermark), groups.saturating_add(note.groups));
        }
        listed.iter_mut().for_each(|ceiling| *ceiling = join(*ceiling, unlisted) * goal.slack);
        Ok(Self {
            keys,
            listed,
            unlisted: unlisted * goal.slack,
            groups_each: groups / notes.len(),
        })
    }

    /// The numbers of so many keys, those with the highest ceilings.
    fn highest(&self, count: usize) -> Vec<usize> {
        let mut numbers = self.keys.sorted();
        numbers.sort_by(|&a, &b| self.listed[b].total_cmp(&self.listed[a]));
        numbers.truncate(count);
        numbers
    }

    /// The numbers of the keys whose groups may reach a mark. A tie is not ruled out, since a later
    /// column of the order may decide it.
    fn reaching(&self, mark: f64) -> Vec<usize> {
        (0..self.listed.len()).filter(|&key| self.listed[key] >= mark).collect()
    }

    /// A bar under which no unlisted group should reach the mark. These notes were made under `bar`.
    fn bar_for(&self, goal: &Goal, bar: Option<Bar>, mark: f64) -> Option<Bar> {
        match goal.bound {
            Bound::Sum if mark > 0.0 && self.unlisted.is_finite() => {
                let factor = if let Some(Bar::Times(factor)) = bar { factor } else { 1.0 };
                let factor = factor * WATERMARKS_PER_MARK * mark / self.unlisted;
                factor.is_finite().then_some(Bar::Times(factor))
            }
            Bound::Highest if mark.is_finite() => Some(Bar::At(mark.next_down())),
            _ => None,
        }
    }
}

/// The groups that have been fetched in full, and those of them that are needed so far.
struct Fetched {
    keys: Keys,
    rows: RecordBatch,
}

impl Fetched {
    /// Notes some keys as fetched, and encodes those that are new, if any are.
    fn add_keys(&mut self, keys: &[ArrayRef]) -> Result<Option<Bytes>> {
        let before = self.keys.len();
        self.keys.number(keys)?;
        let mut new = Vec::from_iter(before..self.keys.len());
        if new.is_empty() {
            return Ok(None);
        }
        self.keys.sort(&mut new);
        let mut out = Writer::new();
        write_keys(&self.keys.columns(&new)?, &mut out)?;
        Ok(Some(out.into_bytes().into()))
    }
}

/// Where one run of thresholds leaves off, and the next begins.
pub struct Candidates {
    /// Without one, each partition lists its best scores.
    bar: Option<Bar>,
    keys: Vec<ArrayRef>,
}

impl Candidates {
    pub fn heap_bytes(&self) -> usize {
        self.keys.iter().map(|column| column.get_array_memory_size()).sum()
    }
}

impl Rounds<'_> {
    pub(super) async fn thresholds(
        &self,
        goal: &Goal,
        last: Option<&Candidates>,
    ) -> Attempt<Found> {
        let keys = Keys::new(&self.groups.types.keys)?;
        let mut fetched = Fetched { keys, rows: self.groups.pruned(&[])? };
        let mut bar = last.and_then(|last| last.bar);
        let notes = match last {
            Some(last) => {
                let keys = fetched.add_keys(&last.keys)?.ok_or(Stop::GaveUp)?;
                let gathering = self.round(Focus::Resume(bar, keys)).await?;
                let notes = complete(gathering.notes(0)?)?;
                self.take_groups(gathering, &mut fetched).await?;
                notes
            }
            None => self.survey().await?,
        };
        let mut ceilings = self.ceilings(goal, notes).await?;
        if matches!(goal.wanted, Wanted::First(_))
            && self.mark(goal, &fetched)? <= ceilings.unlisted
        {
            self.fetch(&ceilings.keys.columns(&ceilings.highest(goal.shortlist()))?, &mut fetched)
                .await?;
        }
        let mark = self.mark(goal, &fetched)?;
        if ceilings.unlisted >= mark {
            let lower = ceilings.bar_for(goal, bar, mark).ok_or(Stop::GaveUp)?;
            ceilings = self.ceilings(goal, self.notes(Focus::Above(lower)).await?).await?;
            bar = Some(lower);
        }
        let rivals = ceilings.reaching(mark);
        let config = self.fanout.gateway.tree.config.rounds;
        // A key goes to every partition, and its states come back.
        let is_dear = rivals.len() > goal.shortlist().max(config.from_entries / 2)
            && !config.pays(2 * rivals.len(), ceilings.groups_each);
        if ceilings.unlisted >= mark || is_dear {
            return Err(Stop::GaveUp);
        }
        self.fetch(&ceilings.keys.columns(&rivals)?, &mut fetched).await?;

        let mark = self.mark(goal, &fetched)?;
        let candidates = Candidates {
            bar: bar.and_then(|_| ceilings.bar_for(goal, bar, mark)),
            keys: ceilings.keys.columns(&ceilings.reaching(mark))?,
        };
        Ok(Found { rows: vec![fetched.rows], seed: Seed::Candidates(Arc::new(candidates)) })
    }

    /// A score that every needed group is known to reach.
    fn mark(&self, goal: &Goal, fetched: &Fetched) -> Result<f64> {
        let ranked = fetched.rows.column(self.groups.types.keys.len() + goal.statistic);
        Ok(match goal.wanted {
            Wanted::AtLeast(mark) => mark,
            Wanted::First(limit) if ranked.len() < limit => f64::NEG_INFINITY,
            Wanted::First(_) => goal.scores(ranked)?.into_iter().fold(f64::INFINITY, f64::min),
        })
    }

    async fn ceilings(&self, goal: &Goal, notes: Vec<Bytes>) -> Result<Ceilings> {
        let (plan, goal, limit_bytes) = (self.groups.clone(), goal.clone(), self.limit_bytes());
        let host = &self.fanout.gateway.tree.host;
        host.compute(move || Ceilings::of(&plan, &goal, &notes, limit_bytes)).await
    }

    /// Fetches the groups of those keys that have not been fetched yet.
    async fn fetch(&self, keys: &[ArrayRef], fetched: &mut Fetched) -> Attempt<()> {
        if let Some(keys) = fetched.add_keys(keys)? {
            self.take_groups(self.round(Focus::Only(keys)).await?, fetched).await?;
        }
        Ok(())
    }

    async fn take_groups(&self, mut gathering: Gathering, fetched: &mut Fetched) -> Result<()> {
        let plan = self.groups.clone();
        let earlier = fetched.rows.clone();
        let prune = move || plan.pruned(&[gathering.take_changes()?.rows, vec![earlier]].concat());
        fetched.rows = self.fanout.gateway.tree.host.compute(prune).await?;
        Ok(())
    }
}
