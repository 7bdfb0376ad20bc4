//! `ORDER BY … LIMIT` and `HAVING` by thresholds, after TPUT (Cao and Wang, PODC 2004).
//!
//! 1. Each partition lists its best scores, and a floor that no other exceeds. That gives every
//!    group a *ceiling*, listed or not.
//! 2. The groups with the highest ceilings are fetched in full. The last that makes the limit sets
//!    a *mark*, which the true last can only beat. (A `HAVING` names its own mark.)
//! 3. If a group that nobody listed could reach the mark, the floors are lowered until none can.
//! 4. The other groups whose ceilings reach the mark are fetched too.
//!
//! TPUT takes its mark from partial sums, which is right only if no value is negative. Ours is from
//! whole groups that have passed the `HAVING`, so it holds for any values, and is also higher.

use arrow::array::RecordBatch;
use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

use super::{Rounds, complete};
use crate::{
    fold::Keys,
    plan::GroupPlan,
    rounds::{
        Focus,
        scores::{Bar, Bound, Goal, Scores, Wanted},
        write_keys,
    },
};

/// What the lowered floors add up to, as a share of the mark. Lower lists more, and higher fetches more.
const FLOORS_PER_MARK: f64 = 0.85;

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
            let counted = if goal.bound == Bound::Sum { note.floor } else { 0.0 };
            for (number, score) in numbers.into_iter().zip(note.scores) {
                listed[number] = join(listed[number], score - counted);
            }
            (unlisted, groups) = (join(unlisted, note.floor), groups.saturating_add(note.groups));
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
}

/// The groups that have been fetched in full, and those of them that are needed so far.
struct Fetched {
    keys: Keys,
    rows: RecordBatch,
}

impl Rounds<'_, '_> {
    pub(super) async fn thresholds(&mut self, goal: &Goal) -> Result<Option<Vec<RecordBatch>>> {
        let Some(notes) = self.survey().await? else { return Ok(None) };
        let mut ceilings = self.ceilings(goal, notes).await?;
        let (keys, rows) = (Keys::new(&self.groups.types.keys)?, self.groups.sifted(&[])?);
        let mut fetched = Fetched { keys, rows };
        let mark = match goal.wanted {
            Wanted::AtLeast(mark) => mark,
            Wanted::First(limit) => {
                self.fetch(&ceilings.keys, ceilings.highest(goal.shortlist()), &mut fetched)
                    .await?;
                let ranked = fetched.rows.column(self.groups.types.keys.len() + goal.statistic);
                let last = goal.scores(ranked)?.into_iter().fold(f64::INFINITY, f64::min);
                if ranked.len() < limit { f64::NEG_INFINITY } else { last }
            }
        };
        if ceilings.unlisted >= mark {
            let bar = match goal.bound {
                Bound::Sum if mark > 0.0 && ceilings.unlisted.is_finite() => {
                    Bar::Times(FLOORS_PER_MARK * mark / ceilings.unlisted)
                }
                Bound::Highest if mark.is_finite() => Bar::At(mark.next_down()),
                _ => return Ok(None),
            };
            let Some(notes) = complete(self.notes(Focus::Above(bar)).await?) else {
                return Ok(None);
            };
            ceilings = self.ceilings(goal, notes).await?;
        }
        // A tie is not ruled out: a later column of the order may decide it.
        let rivals = (0..ceilings.listed.len()).filter(|&key| ceilings.listed[key] >= mark);
        let (rivals, config) = (rivals.collect::<Vec<_>>(), self.run.gateway.tree.config.rounds);
        // A key goes to every partition, and its states come back.
        let is_dear = rivals.len() > goal.shortlist().max(config.from_entries / 2)
            && !config.pays(2 * rivals.len(), ceilings.groups_each);
        if ceilings.unlisted >= mark || is_dear {
            return Ok(None);
        }
        self.fetch(&ceilings.keys, rivals, &mut fetched).await?;
        Ok(Some(vec![fetched.rows]))
    }

    async fn ceilings(&self, goal: &Goal, notes: Vec<Bytes>) -> Result<Ceilings> {
        let (plan, goal, limit_bytes) = (self.groups.clone(), goal.clone(), self.limit_bytes());
        let host = &self.run.gateway.tree.host;
        host.compute(move || Ceilings::of(&plan, &goal, &notes, limit_bytes)).await
    }

    /// Fetches those of some keys that have not been yet.
    async fn fetch(&mut self, keys: &Keys, some: Vec<usize>, fetched: &mut Fetched) -> Result<()> {
        let before = fetched.keys.len();
        fetched.keys.number(&keys.columns(&some)?)?;
        let mut new: Vec<_> = (before..fetched.keys.len()).collect();
        if new.is_empty() {
            return Ok(());
        }
        fetched.keys.sort(&mut new);
        let mut out = Writer::new();
        write_keys(&fetched.keys.columns(&new)?, &mut out)?;
        let (mut partial, expected) = self.round(Focus::Only(out.into_bytes().into())).await?;
        let (plan, earlier) = (self.groups.clone(), fetched.rows.clone());
        let sift = move || plan.sifted(&[partial.take_changes(&expected)?, vec![earlier]].concat());
        fetched.rows = self.run.gateway.tree.host.compute(sift).await?;
        Ok(())
    }
}
