//! Which earlier rows each batch of a keyed table replaces.
//!
//! A meter has one collector at any time, so all versions of a reading belong to one *round*: a
//! collector and a time. Most rounds are written once. The others are replayed row by row.
//! A topic's times are in no rounds, so each of its partitions is replayed whole.

use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::meters::{Batch, Fleet, Reading};

/// The rounds of so many take about a gigabyte.
const COLLECTORS_AT_ONCE: u32 = 250_000;

enum Write<'a> {
    /// The usual rows of a batch, at one of its times.
    Round(&'a Batch, i64),
    Correction(Reading),
}

/// For each batch with its corrections, in the ledger's order, the rows that stop counting with it.
/// Those may be its own.
pub fn superseded(fleet: &Fleet, batches: &[(&Batch, &[Reading])]) -> Vec<Vec<Reading>> {
    let mut by_batch = vec![Vec::new(); batches.len()];
    for first in (0..fleet.size().collectors).step_by(COLLECTORS_AT_ONCE as usize) {
        for (nth, row) in losers(fleet, batches, first..first + COLLECTORS_AT_ONCE) {
            by_batch[nth].push(row);
        }
    }
    by_batch
}

/// The superseded rows of some collectors, each with the place of the batch that replaces it.
fn losers(
    fleet: &Fleet,
    batches: &[(&Batch, &[Reading])],
    collectors: Range<u32>,
) -> Vec<(usize, Reading)> {
    let mut rounds = FxHashMap::<(u32, i64), Vec<(usize, Write)>>::default();
    for (nth, &(batch, corrections)) in batches.iter().enumerate() {
        let usual =
            batch.rounds.times_s().map(|it| ((batch.producer, it), Write::Round(batch, it)));
        let corrected = corrections.iter().map(|&row| {
            let time_s = row.time_ms / 1_000;
            ((fleet.collector_at(row.meter, time_s), time_s), Write::Correction(row))
        });
        for (round, write) in usual.chain(corrected).filter(|it| collectors.contains(&it.0.0)) {
            let round = if fleet.topic().is_some() { (batch.producer, 0) } else { round };
            rounds.entry(round).or_default().push((nth, write));
        }
    }

    let replay = |(_, writes): ((u32, i64), Vec<(usize, Write)>)| {
        let (mut winners, mut losers) = (FxHashMap::default(), Vec::new());
        for (nth, write) in writes {
            let mut upsert = |row: Reading| {
                losers.extend(winners.insert((row.meter, row.time_ms), row).map(|old| (nth, old)));
            };
            match write {
                Write::Round(batch, time_s) => fleet.read(&batch.round_at(time_s), upsert),
                Write::Correction(row) => upsert(row),
            }
        }
        losers
    };
    let contested = rounds.into_par_iter().filter(|(_, writes)| writes.len() > 1);
    contested.flat_map_iter(replay).collect()
}
