//! Checks the record of a run against the promises.
//!
//! Receipts say which snapshot first held each batch, so the client knows every snapshot's rows
//! without asking. The answers to one query are sorted by snapshot and checked in one sweep
//! through the batches: add those up to the next answer's snapshot, compare, go on. A thousand
//! answers thus cost little more than one, and different queries are swept on different cores.
//! A batch of a keyed table takes off the rows that it has `superseded`. Where a whole batch of the
//! window is replaced, a new sweep begins.

mod compare;
mod recompute;
mod superseded;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tallyfold_client::{Listed, Receipt};

pub use self::compare::{Tally, compare};
pub use self::recompute::{Recomputation, rounded_once};
use super::query::{Kind, Query};
use super::record::{Behind, Kept, Record};
use crate::meters::{Batch, Fleet, HOUR_S, Reading, Sent};

/// How far a gateway's clock may be from ours.
const CLOCK_SKEW_S: i64 = 2;

/// Each ad hoc query needs a sweep of its own. Beyond this many rows in all, they are sampled.
const AD_HOC_ROWS: u64 = 40_000_000_000;

/// Many answers to one query are shared among this many sweeps, to use more cores.
const SWEEPS_A_QUERY: usize = 8;
const LEAST_ANSWERS_A_SWEEP: usize = 200;

/// A broken engine breaks a promise thousands of times; the first few tell the story.
const EXAMPLES: usize = 10;

/// What the check found.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub batches: usize,
    pub kinds: BTreeMap<Kind, Checked>,
    /// Empty if every promise was kept.
    pub broken: Vec<String>,
}

impl Findings {
    /// Adds what another process found in its own answers, and in the same batches.
    pub fn merge(mut self, other: Self) -> Self {
        for (kind, Checked { answers, tally }) in other.kinds {
            let own = self.kinds.remove(&kind).unwrap_or_default();
            self.kinds.insert(
                kind,
                Checked { answers: own.answers + answers, tally: own.tally.merge(tally) },
            );
        }
        let news = Vec::from_iter(other.broken.into_iter().filter(|it| !self.broken.contains(it)));
        self.broken.extend(news);
        self
    }
}

/// The check of one kind's answers. All are checked for staleness; `tally` covers the recomputed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Checked {
    pub answers: u64,
    #[serde(flatten)]
    pub tally: Tally,
}

/// A batch, and the snapshots that hold it.
struct Held<'a> {
    batch: Batch,
    corrections: &'a [Reading],
    /// The rows that stop counting with it.
    superseded: Vec<Reading>,
    snapshots: Range<u64>,
    /// Its place in the listing, which orders the batches of one snapshot.
    place: usize,
}

/// Checks a record, given the cluster's own list of the table's batches.
pub fn check(fleet: &Fleet, record: &Record, listed: &[Listed]) -> Findings {
    let mut broken = Vec::new();
    let mut log = reconcile(record, listed, &mut broken);
    if fleet.variant().is_keyed() {
        let batches = Vec::from_iter(log.iter().map(|held| (&held.batch, held.corrections)));
        let superseded = superseded::superseded(fleet, &batches);
        log.iter_mut().zip(superseded).for_each(|(held, rows)| held.superseded = rows);
    }
    broken.truncate(EXAMPLES);
    broken.extend(record.behind.iter().filter_map(|behind| stale(&log, behind)).take(EXAMPLES));

    let rows: u64 = listed.iter().map(|batch| batch.rows).sum();
    let mut kinds = BTreeMap::new();
    let tallies = record.answers.par_iter().map(|(&kind, sample)| {
        let most = if kind == Kind::Q5 { AD_HOC_ROWS / rows.max(1) + 1 } else { u64::MAX };
        let stride = (sample.kept.len() as u64).div_ceil(most).max(1) as usize;
        let answers: Vec<_> = sample.kept.iter().step_by(stride).collect();
        (kind, Checked { answers: sample.answers, tally: check_answers(fleet, &log, &answers) })
    });
    for (kind, checked) in tallies.collect::<Vec<_>>() {
        broken.extend(checked.tally.broken().map(|what| format!("{kind:?}: {what}")));
        kinds.insert(kind, checked);
    }
    Findings { batches: log.len(), kinds, broken }
}

/// Holds receipts and list to each other. Returns the saved batches, in order.
fn reconcile<'a>(record: &'a Record, listed: &[Listed], broken: &mut Vec<String>) -> Vec<Held<'a>> {
    let mut unclaimed = BTreeMap::new();
    for (place, entry) in listed.iter().enumerate() {
        if unclaimed.insert((entry.producer.clone(), entry.seq), (place, entry)).is_some() {
            broken.push(format!("batch {}/{} is listed twice", entry.producer, entry.seq));
        }
    }

    let replacements = record.batches.iter().filter_map(|sent| {
        let (_, listed) = unclaimed.get(&(sent.batch.producer_name(), sent.batch.seq.into()))?;
        Some(((sent.batch.producer, sent.replaces?), listed.snapshot))
    });
    let replaced_at = BTreeMap::from_iter(replacements);

    let mut log = Vec::with_capacity(listed.len());
    for sent in &record.batches {
        let (producer, seq) = (sent.batch.producer_name(), u64::from(sent.batch.seq));
        let (place, entry) = unclaimed.remove(&(producer.clone(), seq)).unzip();
        let replaced = replaced_at.get(&(sent.batch.producer, sent.batch.seq));
        let Sent { batch, corrections, .. } = sent;
        let held_from = |first| Held {
            batch: *batch,
            corrections,
            superseded: Vec::new(),
            snapshots: first..*replaced.unwrap_or(&u64::MAX),
            place: place.unwrap_or_default(),
        };
        let Ok(receipt) = sent.outcome else {
            // Its producer gave up, so it may have been saved or not.
            log.extend(entry.map(|entry| held_from(entry.snapshot)));
            continue;
        };
        log.push(held_from(receipt.snapshot));

        let mut complain = |but| broken.push(format!("batch {producer}/{seq}: {receipt:?}, {but}"));
        if receipt.rows != sent.rows || (receipt.duplicate && sent.retries == 0) {
            complain(format!("but it was new and had {} rows", sent.rows));
        }
        let expected = replaced.is_none().then_some((receipt.snapshot, sent.rows));
        if entry.map(|entry| (entry.snapshot, entry.rows)) != expected {
            complain(format!("but the list has {entry:?}"));
        }
        match &sent.again {
            Some(Ok(again)) if *again == (Receipt { duplicate: true, ..receipt }) => {}
            Some(Err(failure)) if failure.is_retryable() => {}
            Some(again) => complain(format!("but sent again it got {again:?}")),
            None => {}
        }
    }
    broken.extend(unclaimed.values().map(|(_, entry)| format!("nobody sent {entry:?}")));
    log.sort_by_key(|held| (held.snapshots.start, held.place));
    log
}

fn stale(log: &[Held], &Behind { snapshot, seen_before }: &Behind) -> Option<String> {
    let lacked = log.get(log.partition_point(|held| held.snapshots.start <= snapshot))?;
    (lacked.snapshots.start <= seen_before).then(|| {
        format!("a stale answer: it names snapshot {snapshot}, but {seen_before} had been seen")
    })
}

fn check_answers(fleet: &Fleet, log: &[Held], answers: &[&Kept]) -> Tally {
    // An answer given as the hour turned may be of either window, so it is tried against both.
    let mut queries = BTreeMap::<(Query, i64), Vec<usize>>::new();
    for (index, Kept { query, during_s, .. }) in answers.iter().enumerate() {
        let (from_s, to_s) = (during_s.start() - CLOCK_SKEW_S, during_s.end() + CLOCK_SKEW_S);
        for live_hour in from_s / HOUR_S..=to_s / HOUR_S {
            queries.entry((*query, query.kind.window_start_s(live_hour))).or_default().push(index);
        }
    }

    let replaced = Vec::from_iter(log.iter().filter(|held| held.snapshots.end < u64::MAX));
    let mut sweeps = Vec::new();
    for (&(query, from_s), indices) in &mut queries {
        let in_window =
            replaced.iter().filter(|held| held.batch.rounds.times_s().any(|time| time >= from_s));
        let ends = BTreeSet::from_iter(in_window.map(|held| held.snapshots.end));
        let next_end = |&index: &usize| ends.range(answers[index].snapshot + 1..).next();
        indices.sort_by_key(|&index| answers[index].snapshot);
        let share = indices.len().div_ceil(SWEEPS_A_QUERY).max(LEAST_ANSWERS_A_SWEEP);
        let runs = indices.chunk_by(|one, other| next_end(one) == next_end(other));
        sweeps.extend(runs.flat_map(|run| run.chunks(share)).map(|run| (query, from_s, run)));
    }

    // There are very many lookups, so each sweeps only the batches of its meter's producers.
    let mut by_producer = FxHashMap::<u32, Vec<&Held>>::default();
    if answers.iter().any(|answer| answer.query.meter.is_some()) {
        for held in log {
            let corrected = held.corrections.iter().flat_map(|row| fleet.producers_of(row.meter));
            for producer in BTreeSet::from_iter(corrected.chain([held.batch.producer])) {
                by_producer.entry(producer).or_default().push(held);
            }
        }
    }
    let batches_for = |query: Query| {
        let Some(meter) = query.meter else { return Vec::from_iter(log) };
        let producers = fleet.producers_of(meter.number);
        let own = producers.iter().flat_map(|producer| by_producer.get(producer)).flatten();
        let mut own = Vec::from_iter(own.copied());
        own.sort_by_key(|held| {
            (held.snapshots.start, held.place, held.batch.producer, held.batch.seq)
        });
        own.dedup_by(|one, other| one.batch == other.batch);
        own
    };

    let sweep = |(query, from_s, indices): (Query, i64, &[usize])| {
        let mut truth = Recomputation::new(fleet, query, from_s);
        let mut log = batches_for(query).into_iter().peekable();
        let check = |&index: &usize| {
            let answer: &Kept = answers[index];
            while let Some(held) = log.next_if(|held| held.snapshots.start <= answer.snapshot) {
                if held.snapshots.contains(&answer.snapshot) {
                    truth.add(&held.batch);
                    truth.correct(held.corrections, &held.superseded);
                }
            }
            (index, compare(answer, &truth))
        };
        indices.iter().map(check).collect::<Vec<_>>()
    };
    let mut tallies: Vec<_> = sweeps.into_par_iter().with_max_len(1).flat_map_iter(sweep).collect();
    tallies.sort_by_key(|(index, tally)| (*index, tally.wrong));
    tallies.dedup_by_key(|(index, _)| *index);
    tallies.into_iter().map(|(_, tally)| tally).fold(Tally::default(), Tally::merge)
}
