//! Holds an election of more rows than fit into memory. All that is here blocks.
//!
//! To search for a few keys at a time would read the same rows again and again, and write the same pages. So
//! the rows are read once and sorted by key, and the verdicts are sorted by batch and key.

use std::sync::Arc;

use tallyfold_model::{Attempt, Code, KeySet, Result, Snapshot, Span, WriterId};

use super::{
    contested::KeyFilter,
    election::{Election, Verdict},
    finds::Version,
    search::Search,
};
use crate::{
    batch::Position,
    external_sort::Sorter,
    key::{Fingerprint, Key},
    superseded::{FOLDER, Mark},
};

/// The keys are divided into at most so many parts.
const MOST_PARTS: u64 = 1024;

/// A key, a batch, a version, and one open mark or zeros. A row with several marks has a record for each.
type RowRecord = [u64; 10];
/// A batch, a key, a kind of verdict, and its mark.
type VerdictRecord = [u64; 10];

/// Decides about all the keys that a filter admits, by their rows in a span. The verdicts come in the
/// order of the list. If a full disk leaves no room to sort them all, it takes the keys in parts.
pub fn elect(
    search: &Search,
    (filter, span): (KeyFilter, Span),
    mut election: impl Election,
    mut give: impl FnMut(&Version, Verdict) -> Result<()>,
) -> Result<()> {
    // A part has the keys whose hashes leave some remainder.
    let mut parts = vec![(0, 1)];
    while let Some((remainder, divisor)) = parts.pop() {
        let is_in_part = |key: Key| divisor == 1 || key.hash_with(0) % divisor == remainder;
        match elect_part(search, (&filter, span), is_in_part, &mut election, &mut give) {
            Err(error) if error.code == Code::TooLarge && divisor < MOST_PARTS => {
                // This drops the rows that it has been offered.
                election.decide(|_, _| Ok(()))?;
                parts.extend([(remainder, 2 * divisor), (remainder + divisor, 2 * divisor)]);
            }
            outcome => outcome?,
        }
    }
    Ok(())
}

fn elect_part(
    search: &Search,
    (filter, span): (&KeyFilter, Span),
    is_in_part: impl Fn(Key) -> bool,
    election: &mut impl Election,
    mut give: impl FnMut(&Version, Verdict) -> Result<()>,
) -> Result<()> {
    let mut rows = sorter(search, "rows");
    search.scan_until(
        (filter.sieve(), span),
        || false,
        |row| match is_in_part(row.key) && election.concerns(&row) {
            true => records_of(&row).try_for_each(|record| rows.push(record)),
            false => Ok(()),
        },
    )?;

    let mut verdicts = sorter(search, "verdicts");
    let mut keep = |row: &Version, verdict| verdicts.push(record_of_verdict(row, verdict));
    let (any, mut last) = (Arc::new(KeySet::Any), None);
    rows.finish(|record| {
        let row = row_of(record, &any);
        if last.replace(row.key) != Some(row.key) {
            election.decide(&mut keep)?;
        }
        election.offer(row);
        Ok(())
    })?;
    election.decide(keep)?;
    verdicts.finish(|record| {
        let (row, verdict) = verdict_of(record, &any);
        give(&row, verdict)
    })
}

/// A checkpoint deletes what a crash leaves of its file, and an erasure waits for one.
pub fn sorter<const N: usize>(search: &Search, name: &str) -> Sorter<N> {
    let folder = &search.rows.shard.folder;
    Sorter::new(&folder.context, format!("{}/{FOLDER}/{name}.sort", folder.path))
}

fn words_of(Key { time, series }: Key, (snapshot, attempt): Position) -> [u64; 6] {
    [time as u64, series.high as u64, series.low, snapshot.0, attempt.writer.0, attempt.serial]
}

fn records_of(row: &Version) -> impl Iterator<Item = RowRecord> {
    let [time, high, low, snapshot, writer, serial] = words_of(row.key, row.batch);
    let (upper, lower) = ((row.number >> 64) as u64, row.number as u64);
    let mut open =
        row.marks.iter().filter(|it| it.until == Mark::OPEN).map(|it| (it.from.0, it.by.0));
    let marks = [open.next().unwrap_or_default()].into_iter().chain(open);
    marks.map(move |(from, by)| [time, high, low, snapshot, writer, serial, upper, lower, from, by])
}

fn row_of(record: RowRecord, cluster_keys: &Arc<KeySet>) -> Version {
    let [time, high, low, snapshot, writer, serial, upper, lower, from, by] = record;
    let key = Key { time: time as i64, series: Fingerprint { high: high as i64, low } };
    let mark = Mark { key, from: Snapshot(from), until: Mark::OPEN, by: Snapshot(by) };
    Version {
        key,
        batch: (Snapshot(snapshot), Attempt { writer: WriterId(writer), serial }),
        number: i128::from(upper) << 64 | i128::from(lower),
        cluster_keys: cluster_keys.clone(),
        marks: Vec::from_iter((from > 0).then_some(mark)),
        values: None,
    }
}

fn record_of_verdict(row: &Version, verdict: Verdict) -> VerdictRecord {
    let [time, high, low, snapshot, writer, serial] = words_of(row.key, row.batch);
    let words = |kind, mark: Mark| [kind, mark.from.0, mark.until.0, mark.by.0];
    let [kind, from, until, by] = match verdict {
        Verdict::Superseded(mark) => words(0, mark),
        Verdict::Revived(mark) => words(1, mark),
        Verdict::Upheld(mark) => words(2, mark),
        Verdict::Repeated => [3, 0, 0, 0],
    };
    [snapshot, writer, serial, time, high, low, kind, from, until, by]
}

fn verdict_of(record: VerdictRecord, cluster_keys: &Arc<KeySet>) -> (Version, Verdict) {
    let [snapshot, writer, serial, time, high, low, kind, from, until, by] = record;
    let row = row_of([time, high, low, snapshot, writer, serial, 0, 0, 0, 0], cluster_keys);
    let mark =
        Mark { key: row.key, from: Snapshot(from), until: Snapshot(until), by: Snapshot(by) };
    let verdict = match kind {
        0 => Verdict::Superseded(mark),
        1 => Verdict::Revived(mark),
        2 => Verdict::Upheld(mark),
        _ => Verdict::Repeated,
    };
    (row, verdict)
}
