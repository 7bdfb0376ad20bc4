//! Decides which row of a key counts: the greatest version, then the later batch, then the last row.
//!
//! Every row but the one that counts has an open mark, which names the snapshot of a row that outranks it.
//! So a new row need only be compared with the one that counts, and a removal matters only to the marks that
//! name it. A mark is only ever made for a true rival, so doing any of this twice does no harm.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
};

use arrow::array::RecordBatch;
use tallyfold_codec::Reader;
use tallyfold_model::{Code, Error, Result, Snapshot, Span, TimeSpan};

use super::{
    rows::Rows,
    search::{Appetite, Order, Search, Version},
};
use crate::{
    batch::{Position, Wanted},
    batch_copy::decode,
    kept_rows::gathered,
    key::{Key, KeyColumns, fingerprints, versions_of},
    superseded::{BatchMarks, Change, Mark, Repeat, Sign},
};

/// So many bytes of batches that repeat a key are read at a time.
const FETCH_BYTES: usize = 1 << 20;

/// What elections have decided, for the list to take in.
#[derive(Default)]
pub struct Outcome {
    pub marks: BTreeMap<Position, BatchMarks>,
    /// The rows that have ceased or begun to count, and at which snapshots.
    changed: Vec<(Snapshot, Sign, Version)>,
}

impl Outcome {
    fn put(&mut self, batch: Position, mark: Mark) {
        self.marks.entry(batch).or_default().marks.push(mark);
    }

    fn note_change(&mut self, at: Snapshot, sign: Sign, row: &Version) {
        // A row that is superseded as it arrives has never counted.
        if row.batch.snapshot < at {
            self.changed.push((at, sign, row.clone()));
        }
    }

    /// The changes, and the values that they point to.
    pub fn changes(
        &mut self,
        columns: &KeyColumns,
    ) -> Result<(Vec<Change>, Option<Arc<RecordBatch>>)> {
        self.changed.sort_by_key(|(at, _, row)| (*at, row.batch.position()));
        let kept =
            Vec::from_iter(self.changed.iter().filter_map(|(_, _, row)| row.values.as_ref()));
        let values = (!kept.is_empty())
            .then(|| gathered(kept.iter().map(|(values, row)| (&**values, *row))));
        let (values, mut places) = (values.transpose()?.map(Arc::new), 0..);
        let changes = self.changed.drain(..).map(
            |(at, sign, Version { key, batch, cluster_keys, values: own, .. })| Change {
                at,
                sign,
                batch: batch.position(),
                times: columns.times_of_rows(TimeSpan { first: key.time, last: key.time }),
                keys: cluster_keys,
                row: own
                    .and(values.as_ref())
                    .and_then(|all| Some((key, Arc::downgrade(all), places.next()?))),
            },
        );
        Ok((changes.collect(), values))
    }

    fn supersede(&mut self, loser: &Version, winner: &Version, from: Snapshot) {
        let mark = Mark { key: loser.key, from, until: Mark::OPEN, by: winner.batch.snapshot };
        self.put(loser.batch.position(), mark);
        self.note_change(from, Sign::Ceased, loser);
    }
}

/// The row that counts of each of some keys.
pub type Winners = hashbrown::HashMap<Key, Version>;

/// The winners that the batches after a snapshot have to compete with. `keys` are sorted, and each says
/// where its rows are best looked for.
pub fn winners_after(search: &Search, keys: &[(Key, Order)], after: Snapshot) -> Result<Winners> {
    let mut winners = Winners::new();
    for order in [Order::NewestFirst, Order::OldestFirst] {
        let keys = keys.iter().filter(|key| key.1 == order).map(|(key, _)| *key).collect();
        search.run(keys, (Span::through(after), order), |version| {
            if version.is_superseded_at(Snapshot(after.0 + 1)) {
                return Ok(Appetite::More);
            }
            let best = winners.entry(version.key).or_insert_with(|| version.clone());
            if best.rank() < version.rank() {
                *best = version;
            }
            Ok(Appetite::Enough)
        })?;
    }
    Ok(winners)
}

/// Lets the rows that a span's batches have of some sorted keys compete with the `winners` from before it,
/// which become those after it. It is `None`, and changes nothing, if the span has over `most_rows` such rows.
pub fn elect_arrivals(
    search: &Search,
    keys: &[(Key, Order)],
    span: Span,
    winners: &mut Winners,
    most_rows: usize,
) -> Result<Option<Outcome>> {
    let (rows, mut arrivals) = (search.rows, Vec::new());
    let all_keys = keys.iter().map(|(key, _)| *key).collect();
    let searched = search.run(all_keys, (span, Order::OldestFirst), |version| {
        arrivals.push(version);
        let fits = arrivals.len() <= most_rows;
        fits.then_some(Appetite::More).ok_or_else(|| Error::new(Code::TooLarge, "too many rows"))
    });
    if arrivals.len() > most_rows {
        return Ok(None);
    }
    searched?;

    let mut outcome = Outcome::default();
    arrivals.sort_unstable_by_key(|it| (it.key, it.batch.position(), std::cmp::Reverse(it.number)));
    let mut repeated = BTreeMap::<Position, (Wanted, BTreeSet<Key>)>::new();
    arrivals.dedup_by(|lower, best| {
        let is_repeat = (lower.key, lower.batch) == (best.key, best.batch);
        if is_repeat {
            best.values = None;
            let batch = repeated.entry(best.batch.position());
            batch.or_insert((best.batch, BTreeSet::new())).1.insert(best.key);
        }
        is_repeat
    });
    elect_within_batches(rows, &Vec::from_iter(repeated.into_values()), &mut outcome)?;

    for rivals in arrivals.chunk_by(|a, b| a.key == b.key) {
        let mut rivals = winners.get(&rivals[0].key).into_iter().chain(rivals);
        let mut winner = rivals.next().expect("no chunk is empty");
        for arrival in rivals {
            let loser = if arrival.rank() > winner.rank() {
                std::mem::replace(&mut winner, arrival)
            } else {
                arrival
            };
            outcome.supersede(loser, winner, arrival.batch.snapshot);
        }
        let winner = winner.clone();
        winners.insert(winner.key, winner);
    }
    Ok(Some(outcome))
}

/// Picks the winner of each key that a batch has more than once, from its rows as they were sent.
fn elect_within_batches(
    rows: &Rows,
    mut batches: &[(Wanted, BTreeSet<Key>)],
    outcome: &mut Outcome,
) -> Result<()> {
    while !batches.is_empty() {
        let copies = rows.shard.fetch(&Vec::from_iter(batches.iter().map(|it| it.0)), FETCH_BYTES);
        let fetched;
        (fetched, batches) = batches.split_at(copies.len());
        for ((batch, repeated), copy) in fetched.iter().zip(copies) {
            let damaged = || rows.shard.folder.damaged();
            let copy = copy.ok_or_else(damaged)?;
            let sent = decode(&rows.table, Reader::new(&copy.bytes))?;
            copy.is_verified_by(&rows.table, batch.digest, &sent)
                .then_some(())
                .ok_or_else(damaged)?;
            let keys = rows.columns.keys(sent.num_rows(), |at| Ok(sent.column(at).clone()))?;
            let numbers =
                versions_of(rows.columns.version.map(|at| sent.column(at).clone()), keys.len());
            let mut winners = BTreeMap::new();
            for (row, key) in keys.into_iter().enumerate().filter(|(_, key)| repeated.contains(key))
            {
                let winner = winners.entry(key).or_insert(row);
                *winner = if numbers[row] >= numbers[*winner] { row } else { *winner };
            }
            let values = fingerprints(sent.columns(), sent.num_rows());
            let repeats = winners.into_iter().map(|(key, row)| Repeat { key, winner: values[row] });
            outcome.marks.entry(batch.position()).or_default().repeats.extend(repeats);
        }
    }
    Ok(())
}

/// Decides anew, from a snapshot on, about the keys of some open marks whose rivals may have been removed.
pub fn elect_again(
    search: &Search,
    doubtful: &[(Position, Mark)],
    at: Snapshot,
) -> Result<Outcome> {
    let keys = BTreeSet::from_iter(doubtful.iter().map(|(_, mark)| mark.key));
    let (mut winners, mut unmarked) = (BTreeMap::<Key, Version>::new(), Vec::new());
    let earlier = (Span::through(at.previous()), Order::OldestFirst);
    search.run(keys.into_iter().collect(), earlier, |version| {
        unmarked.extend((!version.is_superseded_at(at)).then(|| version.clone()));
        match winners.entry(version.key) {
            Entry::Vacant(first) => drop(first.insert(version)),
            Entry::Occupied(mut best) if best.get().rank() < version.rank() => {
                drop(best.insert(version))
            }
            Entry::Occupied(_) => {}
        }
        Ok(Appetite::More)
    })?;

    let mut outcome = Outcome::default();
    for &(batch, mark) in doubtful {
        if let Some(winner) = winners.get(&mark.key).filter(|it| it.batch.position() != batch) {
            outcome.put(batch, Mark { by: winner.batch.snapshot, ..mark });
        }
    }
    for loser in unmarked.iter().filter(|it| winners[&it.key].batch != it.batch) {
        outcome.supersede(loser, &winners[&loser.key], at);
    }
    for winner in winners.values() {
        let marks = winner.marks.iter().flat_map(|marks| marks.of_key(winner.key));
        for mark in marks.filter(|mark| mark.from < at && mark.until == Mark::OPEN) {
            outcome.put(winner.batch.position(), Mark { until: at, ..*mark });
            outcome.note_change(at, Sign::Began, winner);
        }
    }
    Ok(outcome)
}
