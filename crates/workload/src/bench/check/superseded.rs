//! Which earlier rows each batch of a keyed table replaces.
//!
//! A meter has one collector at any time, so all versions of a reading belong to one *round*: a
//! collector and a time. Most rounds are written once. The others are replayed row by row.

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::meters::{Batch, Fleet, Reading};

enum Write<'a> {
    /// The usual rows of a batch.
    Round(&'a Batch),
    Correction(Reading),
}

/// For each batch with its corrections, in the ledger's order, the rows that stop counting with it.
/// Those may be its own.
pub fn superseded(fleet: &Fleet, batches: &[(&Batch, &[Reading])]) -> Vec<Vec<Reading>> {
    let mut rounds = FxHashMap::<(u32, i64), Vec<(usize, Write)>>::default();
    for (nth, &(batch, corrections)) in batches.iter().enumerate() {
        for time_s in batch.rounds.times_s() {
            rounds.entry((batch.producer, time_s)).or_default().push((nth, Write::Round(batch)));
        }
        for &row in corrections {
            let time_s = row.time_ms / 1_000;
            let writes = rounds.entry((fleet.collector_at(row.meter, time_s), time_s));
            writes.or_default().push((nth, Write::Correction(row)));
        }
    }

    let replay = |((_, time_s), writes): ((u32, i64), Vec<(usize, Write)>)| {
        let (mut winners, mut losers) = (FxHashMap::default(), Vec::new());
        for (nth, write) in writes {
            let mut upsert =
                |row: Reading| losers.extend(winners.insert(row.meter, row).map(|old| (nth, old)));
            match write {
                Write::Round(batch) => fleet.read(&batch.round_at(time_s), upsert),
                Write::Correction(row) => upsert(row),
            }
        }
        losers
    };
    let contested = rounds.into_par_iter().filter(|(_, writes)| writes.len() > 1);
    let mut by_batch = vec![Vec::new(); batches.len()];
    for (nth, row) in contested.flat_map_iter(replay).collect::<Vec<_>>() {
        by_batch[nth].push(row);
    }
    by_batch
}
