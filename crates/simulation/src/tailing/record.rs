//! What the clients of the logs sent and saw, and whether one order of events explains it all.
//!
//! A sender goes on only from an offset that it was told, with its snapshot. So the offsets that were
//! told are all that a log ever had, and say which stretches count since when. Only the snapshot of a
//! `TRUNCATE` that is in doubt must be inferred, from the first answer that lacks its rows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};

use super::log::{Kind, Row, Shape, Stretch};

/// What one attempt to save a stretch was told.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Saved { snapshot: u64, is_first: bool },
    Conflict,
    Refused,
    InDoubt,
}

/// It takes the batches of earlier snapshots than its own.
#[derive(Clone, Copy, Debug)]
pub enum Truncation {
    At(u64),
    InDoubt { after: u64 },
}

/// An answer that was read to its end.
#[derive(Clone)]
pub struct Read {
    pub shape: Shape,
    pub snapshot: u64,
    pub rows: Vec<Row>,
}

#[derive(Clone, Default)]
pub struct Record {
    attempts: Vec<(Stretch, Fate)>,
    /// By log and offset, each snapshot at which it was said to have got there.
    offsets: BTreeMap<(u64, u64), BTreeSet<u64>>,
    pub truncations: Vec<Truncation>,
    pub reads: Vec<Read>,
}

impl Record {
    /// Gives its number. It stays in doubt if the client is stopped meanwhile.
    pub fn note_attempt(&mut self, stretch: Stretch) -> usize {
        self.attempts.push((stretch, Fate::InDoubt));
        self.attempts.len() - 1
    }

    pub fn note_fate(&mut self, attempt: usize, fate: Fate) {
        self.attempts[attempt].1 = fate;
        if let (Stretch { log, to, .. }, Fate::Saved { snapshot, .. }) = self.attempts[attempt] {
            self.offsets.entry((log, to)).or_default().insert(snapshot);
        }
    }

    /// `least` is [`Self::least_offset`] from before it was asked for.
    pub fn note_offset(&mut self, log: u64, next: u64, snapshot: u64, least: u64) -> Result<()> {
        ensure!(next >= least, "the offset of log {log} is {next}, and was at least {least}");
        if next > 0 {
            self.offsets.entry((log, next)).or_default().insert(snapshot);
        }
        Ok(())
    }

    /// A conflict is true only if the offset has moved on.
    pub fn least_offset(&self, log: u64) -> u64 {
        let told = self.offsets.keys().filter(|it| it.0 == log).map(|it| it.1);
        let refused = self.attempts.iter().filter(|it| it.0.log == log && it.1 == Fate::Conflict);
        told.chain(refused.map(|(stretch, _)| stretch.from + 1)).max().unwrap_or(0)
    }

    /// The newest snapshot that any client has been told of.
    pub fn newest(&self) -> u64 {
        let reads = self.reads.iter().map(|read| read.snapshot);
        self.offsets.values().flatten().copied().chain(reads).chain(self.cuts()).max().unwrap_or(0)
    }

    pub fn sent(&self) -> Vec<Stretch> {
        self.attempts.iter().map(|(stretch, _)| *stretch).collect()
    }

    fn cuts(&self) -> impl Iterator<Item = u64> {
        self.truncations.iter().filter_map(|truncation| match truncation {
            Truncation::At(snapshot) => Some(*snapshot),
            Truncation::InDoubt { .. } => None,
        })
    }

    /// Every log's offset must have been asked for since the last read.
    pub fn check(&self) -> Result<()> {
        let chain = self.chain()?;
        ensure!(!chain.is_empty(), "no log was copied at all");
        for &(stretch, fate) in &self.attempts {
            let is_right = match (stretch.kind(), fate) {
                (Kind::Batch | Kind::TwoTables, Fate::Saved { .. }) => chain.contains_key(&stretch),
                // A batch that counts is a duplicate for good, even once it has been truncated.
                (Kind::Batch, Fate::Conflict) => !chain.contains_key(&stretch),
                _ => true,
            };
            ensure!(is_right, "{stretch:?} was {fate:?}, which the offsets belie");
        }
        self.check_reads(&chain)
    }

    /// The stretches between each two offsets, with their snapshots.
    fn chain(&self) -> Result<BTreeMap<Stretch, u64>> {
        let mut chain = BTreeMap::<Stretch, u64>::new();
        for (&(log, to), snapshots) in &self.offsets {
            let last = chain.last_key_value().filter(|(last, _)| last.log == log);
            let (from, since) = last.map_or((0, 0), |(last, &snapshot)| (last.to, snapshot));
            let stretch = Stretch { log, from, to };
            let fates = || self.attempts.iter().filter(|it| it.0 == stretch).map(|it| it.1);
            ensure!(
                fates().any(|fate| matches!(fate, Fate::Saved { .. } | Fate::InDoubt)),
                "{stretch:?} counts, and was never sent, or always refused"
            );
            let firsts = fates().filter(|it| matches!(it, Fate::Saved { is_first: true, .. }));
            ensure!(firsts.count() < 2, "{stretch:?} was saved twice");
            // To move an offset to where it is names a new snapshot.
            let is_once = snapshots.len() == 1 || stretch.kind() == Kind::Empty;
            let snapshot = snapshots.first().filter(|&&first| is_once && first > since);
            let wrong =
                || format!("{stretch:?} counts from {snapshots:?}, and the last from {since}");
            chain.insert(stretch, *snapshot.with_context(wrong)?);
        }
        Ok(chain)
    }

    fn check_reads(&self, chain: &BTreeMap<Stretch, u64>) -> Result<()> {
        let mut doubts = Vec::from_iter(self.truncations.iter().filter_map(|it| match it {
            Truncation::InDoubt { after } => Some(*after),
            Truncation::At(_) => None,
        }));
        let mut reads = Vec::from_iter(&self.reads);
        reads.sort_by_key(|read| read.snapshot);
        // The snapshot of the last `TRUNCATE` so far, and that of the last answer which has shown it.
        let (mut cut, mut shown_at) = (0, 0);
        for &Read { shape, snapshot, ref rows } in reads {
            let mut rows = rows.clone();
            if shape != Shape::Sorted {
                rows.sort_unstable();
            }
            let truth = |cut| {
                let counted = chain.iter().filter(|(_, since)| (cut..=snapshot).contains(*since));
                shape.truth(counted.map(|(stretch, _)| *stretch))
            };
            let wrong = |due: Vec<Row>| {
                let at = rows.iter().zip(&due).take_while(|(got, due)| got == due).count();
                format!(
                    "{shape:?} at {snapshot} has {} rows for {}, and {:?} for {:?}; truncated {:?}",
                    rows.len(),
                    due.len(),
                    rows.get(at),
                    due.get(at),
                    self.truncations
                )
            };
            if shape == Shape::DeadLetters {
                ensure!(rows == truth(0), wrong(truth(0)));
                continue;
            }
            cut = self.cuts().filter(|&at| at <= snapshot).fold(cut, u64::max);
            if rows != truth(cut) {
                // The one that was sent first can explain the most, and explains only one loss.
                let after = if doubts.is_empty() { snapshot } else { doubts.remove(0) };
                let mut cuts = after.max(cut).max(shown_at) + 1..=snapshot;
                cut = cuts.find(|&cut| rows == truth(cut)).with_context(|| wrong(truth(cut)))?;
            }
            shown_at = snapshot;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRETCHES: [Stretch; 3] = [
        Stretch { log: 0, from: 0, to: 10 },
        Stretch { log: 0, from: 10, to: 30 },
        Stretch { log: 0, from: 30, to: 40 },
    ];

    fn read(shape: Shape, snapshot: u64, stretches: &[Stretch]) -> Read {
        Read { shape, snapshot, rows: shape.truth(stretches.iter().copied()) }
    }

    fn tell(record: &mut Record, stretch: Stretch, fate: Fate) {
        let attempt = record.note_attempt(stretch);
        record.note_fate(attempt, fate);
    }

    fn saved(snapshot: u64, is_first: bool) -> Fate {
        Fate::Saved { snapshot, is_first }
    }

    /// The stretches count from 10, 20 and 30, and are truncated at 15, and in doubt before 27.
    fn sound() -> Record {
        let mut record = Record::default();
        for (stretch, snapshot) in STRETCHES.into_iter().zip([10, 20, 30]) {
            tell(&mut record, stretch, saved(snapshot, true));
        }
        record.truncations = vec![Truncation::At(15), Truncation::InDoubt { after: 21 }];
        record.reads = vec![
            read(Shape::Export, 12, &STRETCHES[..1]),
            read(Shape::Sorted, 22, &STRETCHES[1..2]),
            read(Shape::Totals, 27, &[]),
            read(Shape::Window, 31, &STRETCHES[2..]),
            read(Shape::DeadLetters, 31, &STRETCHES),
        ];
        record
    }

    #[test]
    fn each_planted_error_is_caught() {
        sound().check().unwrap();
        type Plant = fn(&mut Record);
        let plants: [(&str, Plant); 14] = [
            ("an overlap", |it| tell(it, Stretch { log: 0, from: 10, to: 40 }, saved(30, false))),
            ("a gap", |it| tell(it, Stretch { log: 0, from: 50, to: 60 }, saved(40, true))),
            ("a batch saved twice", |it| tell(it, STRETCHES[2], saved(30, true))),
            ("another snapshot", |it| tell(it, STRETCHES[2], saved(32, false))),
            ("a replay refused", |it| tell(it, STRETCHES[1], Fate::Conflict)),
            ("a refusal that counts", |it| it.attempts[0].1 = Fate::Refused),
            ("a row lost", |it| it.reads[0].rows.truncate(5)),
            ("a row twice", |it| it.reads[0].rows.push([0, 0, 0])),
            ("rows out of order", |it| it.reads[1].rows.swap(0, 1)),
            ("a dead letter lost", |it| it.reads[4].rows.clear()),
            ("truncated rows back", |it| it.reads[1] = read(Shape::Sorted, 22, &STRETCHES[..2])),
            ("those of one in doubt", |it| it.reads[3] = read(Shape::Window, 31, &STRETCHES[1..])),
            ("a TRUNCATE that nobody sent", |it| it.truncations.truncate(1)),
            ("one that acts twice", |it| it.reads[3].rows.clear()),
        ];
        for (name, plant) in plants {
            let mut record = sound();
            plant(&mut record);
            assert!(record.check().is_err(), "{name} is not caught");
        }
        let least = sound().least_offset(0);
        assert!(sound().note_offset(0, 30, 20, least).is_err(), "a stale offset is not caught");
    }
}
