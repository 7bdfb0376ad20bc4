//! What the writes to one slot may have left, snapshot by snapshot.
//!
//! A slot is the readings of a few meters at one time, which are always written together. Its writes race,
//! and some never learn their outcome. So the model keeps every [`State`] that some order of them allows, each
//! answer rules out those that it does not show, and a promise is broken when none is left.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};

/// How many meters, and so rows, a slot has.
pub const ROWS: i64 = 3;
/// The default of each added column.
pub const FILL: i64 = 7;
const NEVER: u64 = u64::MAX;

/// The name of an added column.
pub fn column(nth: usize) -> String {
    format!("x{nth}")
}

/// What a write does to each row. No two amounts of one slot are alike.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// A batch with this value.
    Save(i64),
    /// The retraction of the batch with this value.
    Retract(i64),
    /// Adds an amount to the value, and one to an added column.
    Update(i64, Option<usize>),
    /// The same, but where there is no row it inserts one with the amount.
    Upsert(i64, Option<usize>),
    Delete,
}

#[derive(Clone, Copy, Debug)]
pub enum Outcome {
    /// It was confirmed with this snapshot, and has changed the rows or found none.
    Made {
        snapshot: u64,
        has_rows: bool,
    },
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub effect: Effect,
    /// The newest snapshot that any client had seen before it was sent.
    pub seen: u64,
    pub outcome: Outcome,
    /// The true time of its reply.
    pub ended: i64,
}

impl Write {
    /// The first and the last snapshot at which it may have taken place.
    fn snapshots(&self) -> (u64, u64) {
        match self.outcome {
            Outcome::Made { snapshot, has_rows: true } => (snapshot, snapshot),
            Outcome::Made { snapshot, has_rows: false } => (self.seen, snapshot),
            Outcome::Unknown => (self.seen + 1, NEVER),
        }
    }
}

/// The sums of one slot's columns, with its count of rows as `n`.
pub type Sums = BTreeMap<String, i64>;

pub struct Answer {
    pub snapshot: u64,
    /// The true time of its reply.
    pub ended: i64,
    pub slots: BTreeMap<usize, Sums>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Version {
    is_batch: bool,
    v: i64,
    /// Each added column is here once for each time that it was counted up.
    counted: Vec<usize>,
}

impl Version {
    fn shows(&self, sums: &Sums) -> bool {
        let count = |name: &str| self.counted.iter().filter(|&&it| column(it) == name).count();
        sums.iter().all(|(name, &sum)| match name.as_str() {
            "n" => sum == ROWS,
            "v" => sum == ROWS * self.v,
            added => sum == ROWS * (FILL + count(added) as i64),
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// The writes that have taken place, by their positions.
    made: BTreeSet<usize>,
    /// The last one counts. `None` once the slot has expired, which is for good.
    versions: Option<Vec<Version>>,
}

pub struct Slot {
    /// The true time from which it may have expired.
    pub due: i64,
    pub writes: Vec<Write>,
}

impl Slot {
    /// Fails unless one order of the writes gives all the answers, which are in the order of their snapshots.
    pub fn check(&self, number: usize, answers: &[Answer]) -> Result<()> {
        let mut states = BTreeSet::from([State { versions: Some(Vec::new()), ..State::default() }]);
        for answer in answers {
            let (possible, sums) =
                (self.advance(states, answer.snapshot), answer.slots.get(&number));
            let is_shown = |state: &&State| match (&state.versions, sums) {
                (None, _) => sums.is_none() && self.due <= answer.ended,
                (Some(versions), None) => versions.is_empty(),
                (Some(versions), Some(sums)) => versions.last().is_some_and(|it| it.shows(sums)),
            };
            states = possible.iter().filter(is_shown).cloned().collect();
            ensure!(
                !states.is_empty(),
                "at snapshot {} and time {}, slot {number} has {sums:?}\nit is due at {}, and its writes are {:?}\nthey allow {possible:?}",
                answer.snapshot,
                answer.ended,
                self.due,
                self.writes
            );
        }
        Ok(())
    }

    /// All that may have become of some states by a snapshot.
    fn advance(&self, mut states: BTreeSet<State>, snapshot: u64) -> BTreeSet<State> {
        let has_all_through = |state: &State, through: u64| {
            let mut writes = self.writes.iter().enumerate();
            writes.all(|(nth, write)| state.made.contains(&nth) || through < write.snapshots().1)
        };
        let mut open = Vec::from_iter(states.iter().cloned());
        while let Some(state) = open.pop() {
            let is_next = |nth: &usize| {
                let first = self.writes[*nth].snapshots().0;
                !state.made.contains(nth)
                    && first <= snapshot
                    && has_all_through(&state, first.saturating_sub(1))
            };
            let written = (0..self.writes.len()).filter(is_next);
            let written = written.filter_map(|nth| self.apply(nth, state.clone()));
            let next = written.chain([State { versions: None, made: state.made.clone() }]);
            open.extend(next.filter(|next| states.insert(next.clone())));
        }
        states.retain(|state| has_all_through(state, snapshot));
        states
    }

    /// `None` if the write's reply says that it met another state.
    fn apply(&self, nth: usize, mut state: State) -> Option<State> {
        let Write { effect, outcome, ended, .. } = self.writes[nth];
        state.made.insert(nth);
        let Some(versions) = &mut state.versions else {
            // A deletion counts the rows that it has read, even if they expire before its commit.
            let Outcome::Made { has_rows, .. } = outcome else { return None };
            let has_updated = has_rows && matches!(effect, Effect::Update(..));
            return (self.due <= ended && !has_updated).then_some(state);
        };
        let has_rows = match (effect, versions.last().cloned()) {
            (Effect::Save(v), _) => {
                versions.push(Version { is_batch: true, v, counted: Vec::new() });
                true
            }
            (Effect::Retract(v), _) => {
                versions.retain(|it| !(it.is_batch && it.v == v));
                true
            }
            (Effect::Update(more, added) | Effect::Upsert(more, added), Some(mut row)) => {
                row.counted.extend(added);
                versions.push(Version { is_batch: false, v: row.v + more, ..row });
                true
            }
            (Effect::Upsert(v, _), None) => {
                versions.push(Version { v, ..Version::default() });
                true
            }
            (Effect::Update(..), None) => false,
            (Effect::Delete, _) => !std::mem::take(versions).is_empty(),
        };
        match outcome {
            Outcome::Made { has_rows: told, .. } => (told == has_rows).then_some(state),
            Outcome::Unknown => has_rows.then_some(state),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Effect::*, *};

    const DUE: i64 = 100;

    /// A batch at 1, two rivals' updates at 2 and 3, an upsert without a reply, and a batch at 6 that is retracted at 7.
    fn allows(answers: &[(u64, i64, Option<[i64; 2]>)]) -> bool {
        let made = |effect, snapshot| Write {
            effect,
            seen: 0,
            outcome: Outcome::Made { snapshot, has_rows: true },
            ended: 0,
        };
        let writes = vec![
            made(Save(1), 1),
            made(Update(2, Some(0)), 2),
            made(Update(4, None), 3),
            Write { effect: Upsert(8, None), seen: 3, outcome: Outcome::Unknown, ended: 0 },
            made(Save(16), 6),
            made(Retract(16), 7),
        ];
        let answer = |&(snapshot, ended, row): &(u64, i64, Option<[i64; 2]>)| {
            let sums = |[v, x]: [i64; 2]| {
                Sums::from([("n".into(), ROWS), ("v".into(), v), (column(0), x)])
            };
            let slots = row.map(|row| (0, sums(row.map(|it| ROWS * it))));
            Answer { snapshot, ended, slots: slots.into_iter().collect() }
        };
        Slot { due: DUE, writes }.check(0, &Vec::from_iter(answers.iter().map(answer))).is_ok()
    }

    #[test]
    fn true_histories_pass() {
        let start = [(0, 0, None), (1, 0, Some([1, FILL])), (3, 0, Some([7, FILL + 1]))];
        for v in [7, 15] {
            let rest = [(6, 0, Some([16, FILL])), (7, 0, Some([v, FILL + 1])), (8, DUE, None)];
            assert!(allows(&[start, rest].concat()));
        }
    }

    #[test]
    fn planted_errors_are_caught() {
        let counted = |v| Some([v, FILL + 1]);
        for (error, answers) in [
            ("an update is lost", &[(3, 0, Some([5, FILL]))][..]),
            ("an update counts before its snapshot", &[(2, 0, counted(7))]),
            ("a fill overwrites an update", &[(3, 0, Some([7, FILL]))]),
            ("a row lacks its fill", &[(1, 0, Some([1, 0]))]),
            ("a statement without a reply is made twice", &[(5, 0, counted(23))]),
            ("such a statement is undone", &[(4, 0, counted(15)), (5, 0, counted(7))]),
            ("a retraction brings no row back", &[(7, 0, None)]),
            ("a row expires early", &[(3, DUE - 1, None)]),
            ("an expired row returns", &[(3, DUE, None), (6, DUE, Some([16, FILL]))]),
        ] {
            assert!(!allows(answers), "{error}, and nobody notices");
        }
    }
}
