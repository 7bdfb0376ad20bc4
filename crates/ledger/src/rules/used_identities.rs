//! Tells a late batch from the replay of one that has expired.
//!
//! The ledger forgets an expired batch's record, and the watermark then keeps its replay out. Once a longer
//! retention has lowered the watermark, only the identity can. So the ledger notes which seqs each producer
//! has used, as a few ranges. Those may cover too much, which costs a refusal, and never too little.
//! Such a refusal must say that it is in doubt, so the ledger also counts the unused seqs that they cover.
//!
//! `load` may cut a file at other places the next time, so each of its batches uses the seqs of all its rows.
//! It claims a file once, by a batch that never expires. So a file that is claimed now is new, also to a table
//! whose earlier identities are unknown.

use std::ops::RangeInclusive;

use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};
use tallyfold_model::{BatchId, RetentionWatermark, TimeSpan};
use xxhash_rust::xxh3::xxh3_64;

/// How the producer ends that marks where `load` has cut a file. Its seq 0 claims the file.
pub const CUTS: &str = "cuts";

const MOST_PRODUCERS: usize = 1 << 16;
const MOST_RANGES: usize = 8;
const MOST_FLOORS: usize = 16;

/// The identities under which one table has had batches with times. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UsedIdentities {
    all: Seqs,
    /// Each floor that is higher than all later ones, oldest first, with the identities from before it. The first
    /// may be one of the table that this one was restored from.
    floors: Vec<(RetentionWatermark, Seqs)>,
    /// The hashes of the files that were claimed after the unlisted batches, and so have none among those.
    #[serde(default, with = "tallyfold_model::since_v12")]
    new_files: RedBlackTreeSetSync<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Seqs {
    /// By the hash of the producer. The ranges are in order, and do not touch.
    by_producer: RedBlackTreeMapSync<u64, Vec<RangeInclusive<u64>>>,
    /// Batches below this may have had any identity.
    unlisted_below: RetentionWatermark,
    /// How many unused seqs the ranges of a producer cover, if any.
    #[serde(default, with = "tallyfold_model::since_v12")]
    unused: RedBlackTreeMapSync<u64, u64>,
    /// Batches below this may have had any identity of a producer for which the list had no space.
    #[serde(default, with = "tallyfold_model::since_v12")]
    crowded_out_below: RetentionWatermark,
}

/// What a batch that is noted tells of the unused seqs among its producer's ranges.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Gaps {
    /// Versions before 13 do not count them, and doubt every producer once the list is full.
    Uncounted,
    /// Its identity may have been used before and given up, so it is not known to fill a gap.
    MayStay,
    /// Its identity was unused.
    Filled,
}

impl UsedIdentities {
    /// Notes a batch that counts from now on.
    pub fn note(&mut self, batch: &BatchId, rows: u32, times: TimeSpan, gaps: Gaps) {
        // Each `UPDATE` has producers of its own, and no transaction is ever sent again.
        if batch.is_of_statement() {
            return;
        }
        let (producer, seqs) = seqs_of(batch, rows);
        let past = RetentionWatermark(times.last.saturating_add(1));
        let Seqs { by_producer: listed, unused, .. } = &mut self.all;
        if let Some(ranges) = listed.get_mut(&producer) {
            let filled = if gaps == Gaps::Filled { covered(ranges, &seqs) } else { 0 };
            let joined = include(ranges, seqs);
            if gaps != Gaps::Uncounted && filled != joined {
                let before = unused.get(&producer).copied().unwrap_or(0);
                match before.saturating_sub(filled).saturating_add(joined) {
                    0 => _ = unused.remove_mut(&producer),
                    count => unused.insert_mut(producer, count),
                }
            }
        } else if listed.size() < MOST_PRODUCERS {
            listed.insert_mut(producer, vec![seqs]);
        } else if gaps == Gaps::Uncounted {
            self.note_unknown(past);
        } else {
            self.all.crowded_out_below = self.all.crowded_out_below.max(past);
        }
    }

    /// Notes a batch without times, if it is the first claim of a file.
    pub fn note_if_claim(&mut self, batch: &BatchId) {
        let part = batch.loaded_file().map(|file| &batch.producer[file.len() + 1..]);
        let Seqs { by_producer, unlisted_below, .. } = &mut self.all;
        if (part, batch.seq) == (Some(CUTS), 0)
            && *unlisted_below != RetentionWatermark::NONE
            && let (file, _) = seqs_of(batch, 0)
            && by_producer.size() < MOST_PRODUCERS
            && !by_producer.contains_key(&file)
        {
            by_producer.insert_mut(file, Vec::new());
            self.new_files.insert_mut(file);
        }
    }

    /// Notes that the table had unknown batches below a watermark, as before an upgrade or a restore.
    pub fn note_unknown(&mut self, below: RetentionWatermark) {
        self.all.unlisted_below = self.all.unlisted_below.max(below);
    }

    /// Notes that the batches so far have expired if they lie below a watermark, which no longer keeps them out.
    pub fn note_floor(&mut self, floor: RetentionWatermark) {
        self.floors.retain(|&(earlier, _)| floor < earlier);
        self.floors.push((floor, self.all.clone()));
        if self.floors.len() > MOST_FLOORS {
            let (highest, _) = self.floors.remove(0);
            self.floors[0].0 = highest;
        }
    }

    /// What a table knows that has been restored from this one's backup.
    pub fn inherited(mut self) -> Self {
        // A sender is kept from dropping younger rows only at the highest inherited floor, so the others are in doubt.
        for (_, Seqs { by_producer, unused, .. }) in self.floors.iter_mut().skip(1) {
            *unused = by_producer.keys().map(|&producer| (producer, 1)).collect();
        }
        self
    }

    /// The highest of those watermarks.
    pub fn floor(&self) -> RetentionWatermark {
        self.floors.first().map_or(RetentionWatermark::NONE, |&(floor, _)| floor)
    }

    /// The highest floor below which a batch may have lost a row of this time, if it was saved before.
    pub fn floor_over(&self, batch: &BatchId, rows: u32, time: i64) -> Option<RetentionWatermark> {
        // No producer ever leaves the list, so one that is in it has been so since its first batch.
        let may_have = |earlier: &Seqs| {
            let (producer, _) = seqs_of(batch, rows);
            earlier.lists(batch, rows)
                || time < earlier.unlisted_below.0 && !self.new_files.contains(&producer)
                || time < earlier.crowded_out_below.0
                    && !earlier.by_producer.contains_key(&producer)
        };
        self.floors_over(time).find(|(_, earlier)| may_have(earlier)).map(|&(floor, _)| floor)
    }

    /// Whether such a floor lists its identity. Otherwise the batch is in doubt only for want of a list.
    pub fn lists(&self, batch: &BatchId, rows: u32, time: i64) -> bool {
        self.floors_over(time).any(|(_, earlier)| earlier.lists(batch, rows))
    }

    /// Whether such a floor lists all its seqs, and is known to list no unused one of its producer.
    pub fn surely_lists(&self, batch: &BatchId, rows: u32, time: i64) -> bool {
        let (producer, seqs) = seqs_of(batch, rows);
        // The ranges that a version before 13 has joined show only by their number.
        let are_exact = |earlier: &Seqs, ranges: &[_]| {
            ranges.len() < MOST_RANGES && !earlier.unused.contains_key(&producer)
        };
        self.floors_over(time).any(|(_, earlier)| {
            earlier.by_producer.get(&producer).is_some_and(|ranges| {
                are_exact(earlier, ranges) && seqs.end() - seqs.start() < covered(ranges, &seqs)
            })
        })
    }

    fn floors_over(&self, time: i64) -> impl Iterator<Item = &(RetentionWatermark, Seqs)> {
        self.floors.iter().take_while(move |(floor, _)| time < floor.0)
    }
}

impl Seqs {
    fn lists(&self, batch: &BatchId, rows: u32) -> bool {
        let (producer, seqs) = seqs_of(batch, rows);
        let mut ranges = self.by_producer.get(&producer).into_iter().flatten();
        batch.is_of_statement()
            || ranges.any(|range| range.start() <= seqs.end() && seqs.start() <= range.end())
    }
}

/// The hash of a batch's producer or file, and the seqs that it uses.
fn seqs_of(batch: &BatchId, rows: u32) -> (u64, RangeInclusive<u64>) {
    let (name, further) = match batch.loaded_file() {
        Some(file) => (file, rows.saturating_sub(1)),
        None => (&*batch.producer, 0),
    };
    (xxh3_64(name.as_bytes()), batch.seq..=batch.seq.saturating_add(further.into()))
}

/// How many of some seqs lie in the ranges.
fn covered(ranges: &[RangeInclusive<u64>], seqs: &RangeInclusive<u64>) -> u64 {
    let shared = |range: &RangeInclusive<u64>| {
        Some(range.end().min(seqs.end()).checked_sub(*range.start().max(seqs.start()))? + 1)
    };
    ranges.iter().filter_map(shared).sum()
}

/// Adds a range to some others. If that makes too many, the two nearest become one, and it says how many seqs
/// lay between those.
fn include(ranges: &mut Vec<RangeInclusive<u64>>, seqs: RangeInclusive<u64>) -> u64 {
    ranges.insert(ranges.partition_point(|range| range.start() < seqs.start()), seqs);
    let mut joined = 0;
    while let Some((distance, next)) = (1..ranges.len())
        .map(|next| (ranges[next].start().saturating_sub(*ranges[next - 1].end()), next))
        .min()
        && (distance <= 1 || ranges.len() > MOST_RANGES)
    {
        let end = *ranges.remove(next).end().max(ranges[next - 1].end());
        ranges[next - 1] = *ranges[next - 1].start()..=end;
        joined += distance.saturating_sub(1);
    }
    joined
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOR: RetentionWatermark = RetentionWatermark(100);

    fn batch(producer: usize, seq: u64) -> BatchId {
        BatchId { producer: producer.to_string(), seq }
    }

    impl UsedIdentities {
        fn may_have_expired(&self, batch: &BatchId, rows: u32, time: i64) -> bool {
            self.floor_over(batch, rows, time).is_some()
        }
    }

    #[test]
    fn a_file_that_is_claimed_now_is_not_among_the_unlisted_batches() {
        let mut used = UsedIdentities::default();
        let of = |file, part, seq| BatchId { producer: format!("load~{file}~1f~{part}"), seq };
        used.note_unknown(FLOOR);
        used.note_floor(FLOOR);
        used.note_if_claim(&of("new", CUTS, 0));
        used.note_if_claim(&of("begun", CUTS, 10));
        assert!(!used.may_have_expired(&of("new", "0", 0), 10, 9));
        assert!(used.may_have_expired(&of("begun", "0", 0), 10, 9));
        used.note(&of("new", "0", 0), 10, TimeSpan { first: 0, last: 9 }, Gaps::Filled);
        used.note_floor(FLOOR);
        assert!(used.lists(&of("new", "0", 0), 10, 9) && !used.lists(&of("begun", "0", 0), 10, 9));
    }

    #[test]
    fn a_file_is_known_by_its_rows_wherever_it_is_cut() {
        let mut used = UsedIdentities::default();
        let of_file = |part, seq| BatchId { producer: format!("load~a.csv~1f~{part}"), seq };
        for (first, rows) in [(0, 10), (2, 3), (20, 10)] {
            used.note(&of_file("0", first), rows, TimeSpan { first: 0, last: 9 }, Gaps::Filled);
        }
        used.note_floor(FLOOR);
        let cuts = [("0", 4, 6), ("line7", 9, 1), ("0", 10, 10), ("0", 10, 11), ("0", 30, 5)];
        let known =
            cuts.map(|(part, first, rows)| used.may_have_expired(&of_file(part, first), rows, 9));
        assert_eq!(known, [true, true, false, true, false]);
        let sure =
            cuts.map(|(part, first, rows)| used.surely_lists(&of_file(part, first), rows, 9));
        assert_eq!(sure, [true, true, false, false, false]);
    }

    #[test]
    fn joined_ranges_are_in_doubt_until_their_last_gap_is_filled() {
        let (mut used, times) = (UsedIdentities::default(), TimeSpan { first: 0, last: 9 });
        (0..40).step_by(2).for_each(|seq| used.note(&batch(0, seq), 1, times, Gaps::Filled));
        for seq in (1..39).rev().step_by(2).map(|even| even - 1) {
            used.note_floor(FLOOR);
            assert!(!used.surely_lists(&batch(0, seq), 1, 9), "{seq}");
            used.note(&batch(0, 0), 1, times, Gaps::MayStay);
            used.note(&batch(0, seq), 1, times, Gaps::Filled);
        }
        used.note_floor(FLOOR);
        assert!((0..39).all(|seq| used.surely_lists(&batch(0, seq), 1, 9)));
    }

    #[test]
    fn a_full_list_doubts_only_the_producers_that_it_lacks() {
        let (mut used, times) = (UsedIdentities::default(), TimeSpan { first: 0, last: 9 });
        (0..=MOST_PRODUCERS).for_each(|it| used.note(&batch(it, 0), 1, times, Gaps::Filled));
        used.note_floor(FLOOR);
        let batches = [batch(7, 0), batch(7, 1), batch(MOST_PRODUCERS, 0)];
        assert_eq!(batches.map(|it| used.may_have_expired(&it, 1, 9)), [true, false, true]);
    }

    #[test]
    fn no_used_identity_is_missed_and_few_gaps_are_kept_exactly() {
        let (mut used, times) = (UsedIdentities::default(), TimeSpan { first: 0, last: 9 });
        let scattered = (0..500).map(|nth| batch(1, nth * 7919 % 10_007));
        let crowd = (2..MOST_PRODUCERS + 9).map(|producer| batch(producer, 0));
        let gapped = [5, 1, u64::MAX, 3, 2, 2].map(|seq| batch(0, seq));
        let all = Vec::from_iter(gapped.into_iter().chain(scattered).chain(crowd));
        all.iter().for_each(|it| used.note(it, 7, times, Gaps::Filled));
        used.note_floor(FLOOR);
        used.note(&batch(0, 4), 7, times, Gaps::Filled);
        assert!(all.iter().all(|it| used.may_have_expired(it, 7, 9)));
        assert!(!all.iter().any(|it| used.may_have_expired(it, 7, 100)));
        let is_free = |&seq: &u64| !used.may_have_expired(&batch(0, seq), 7, 10);
        assert_eq!(Vec::from_iter((0..7).filter(is_free)), [0, 4, 6]);
        assert!(used.all.by_producer.values().all(|ranges| ranges.len() <= MOST_RANGES));
    }
}
