//! Commits as they travel and are logged from version 12 on.
//!
//! A commit makes seven journeys, on each of which it is guessed from the one before. So its largest part
//! comes first and always has the same layout, what the parts share is said once, and times are whole seconds
//! if they can be.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Attempt, BatchId, Digest, KeySet, Part, PartitionId, Shard, Snapshot, TableId, TimeSpan,
    ZoneMap,
};

use super::commit::{Commit, Parts, Route};

/// Any [`Parts`], in fewer bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CompactParts {
    /// They are of one batch, with consecutive attempts.
    Usual(Box<Usual>),
    /// Any others.
    InFull(Box<Parts>),
}

/// See [`CompactParts`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usual {
    table: TableId,
    batch: BatchId,
    first_attempt: Attempt,
    largest: Piece,
    division: Option<Division>,
}

/// What a commit does not share with the others of its batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Piece {
    partition: PartitionId,
    epoch: Snapshot,
    digest: Digest,
    rows: u32,
    /// The last cession, and the newest unreserved time.
    route: Option<(Snapshot, Option<i64>)>,
    keys: KeySet,
    times: Option<CompactSpan>,
}

/// How a batch is divided.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Division {
    batch_digest: Digest,
    batch_rows: u32,
    /// The place of the largest part among all, and its positions.
    largest: (u32, Vec<u8>),
    others: Vec<(Piece, Vec<u8>)>,
}

/// A span by its end and its length. Corrections move only its start.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CompactSpan(Round, Round);

/// A number of microseconds in the largest unit that divides it. The lowest bits name the unit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Round(i128);

impl Round {
    const UNITS: [i64; 4] = [1, 1_000, 100_000, 1_000_000];

    fn of(micros: i64) -> Self {
        let nth = Self::UNITS.iter().rposition(|unit| micros % unit == 0).unwrap_or_default();
        Self(i128::from(micros / Self::UNITS[nth]) << 2 | nth as i128)
    }

    fn micros(self) -> i64 {
        ((self.0 >> 2) as i64).wrapping_mul(Self::UNITS[(self.0 & 3) as usize])
    }
}

impl CompactSpan {
    /// Its end is counted from an origin.
    pub fn of(TimeSpan { first, last }: TimeSpan, origin: i64) -> Self {
        Self(Round::of(last.wrapping_sub(origin)), Round::of(last.wrapping_sub(first)))
    }

    /// The inverse of [`Self::of`].
    pub fn spelt_out(self, origin: i64) -> TimeSpan {
        let last = self.0.micros().wrapping_add(origin);
        TimeSpan { first: last.wrapping_sub(self.1.micros()), last }
    }
}

impl Piece {
    fn of(commit: &Commit, origin: i64) -> Self {
        let Commit { shard, epoch, digest, rows, ref zone_map, ref route, .. } = *commit;
        Self {
            partition: shard.partition,
            epoch,
            digest,
            rows,
            route: route.as_ref().map(|it| (it.last_cession, it.newest_unreserved)),
            keys: zone_map.keys.clone(),
            times: zone_map.times.map(|times| CompactSpan::of(times, origin)),
        }
    }
}

fn are_usual(parts: &Parts) -> bool {
    let first = &parts.first;
    let whole = |commit: &Commit| commit.part().map(|it| (it.batch_digest, it.batch_rows));
    let follows = |(nth, it): (u64, &Commit)| {
        (it.shard.table, &it.batch, it.attempt, whole(it))
            == (first.shard.table, &first.batch, nth_after(first.attempt, nth), whole(first))
    };
    parts.beside.is_none()
        && (parts.others.is_empty() || first.part().is_some())
        && (1..).zip(&parts.others).all(follows)
}

fn nth_after(first: Attempt, nth: u64) -> Attempt {
    Attempt { serial: first.serial.wrapping_add(nth), ..first }
}

impl From<&Parts> for CompactParts {
    fn from(parts: &Parts) -> Self {
        if !are_usual(parts) {
            return Self::InFull(parts.clone().into());
        }
        let numbered = || (0..).zip(parts.iter());
        let (place, largest) =
            numbered().max_by_key(|(_, it)| it.rows).unwrap_or((0, &parts.first));
        let origin = largest.zone_map.times.map_or(0, |times| times.last);
        let other =
            |(_, it): (_, &Commit)| Some((Piece::of(it, origin), it.part()?.positions.clone()));
        let division = largest.part().map(|part| Division {
            batch_digest: part.batch_digest,
            batch_rows: part.batch_rows,
            largest: (place, part.positions.clone()),
            others: numbered().filter(|(nth, _)| *nth != place).filter_map(other).collect(),
        });
        Self::Usual(Box::new(Usual {
            table: parts.table(),
            batch: parts.batch().clone(),
            first_attempt: parts.first.attempt,
            largest: Piece::of(largest, 0),
            division,
        }))
    }
}

impl From<CompactParts> for Parts {
    fn from(compact: CompactParts) -> Self {
        let Usual { table, batch, first_attempt, largest, division } = match compact {
            CompactParts::Usual(usual) => *usual,
            CompactParts::InFull(parts) => return *parts,
        };
        let commit = |piece: Piece, origin, part: Option<Arc<Part>>| Commit {
            shard: Shard { table, partition: piece.partition },
            epoch: piece.epoch,
            batch: batch.clone(),
            attempt: first_attempt,
            digest: piece.digest,
            rows: piece.rows,
            zone_map: ZoneMap {
                times: piece.times.map(|it| it.spelt_out(origin)),
                keys: piece.keys,
            },
            route: piece.route.map(|(last_cession, newest_unreserved)| Route {
                last_cession,
                newest_unreserved,
                part,
            }),
        };
        let Some(Division { batch_digest, batch_rows, largest: (place, positions), others }) =
            division
        else {
            return commit(largest, 0, None).into();
        };
        let part = |positions| Some(Arc::new(Part { batch_digest, batch_rows, positions }));
        let largest = commit(largest, 0, part(positions));
        let origin = largest.zone_map.times.map_or(0, |times| times.last);
        let mut all = Vec::from_iter(others.into_iter().map(|it| commit(it.0, origin, part(it.1))));
        all.insert(all.len().min(place as usize), largest);
        (0..).zip(&mut all).for_each(|(nth, it)| it.attempt = nth_after(first_attempt, nth));
        Self { first: all.remove(0), others: all, beside: None }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
    use tallyfold_model::{ClusterKey, WriterId};

    use super::*;
    use crate::storage::{decode, encode};

    const NOW: i64 = 1_800_000_000_000_000;

    /// A collector's batch, of which one row belongs to another partition.
    fn divided() -> Parts {
        let part = |nth: u8, rows, first| Commit {
            shard: Shard { table: TableId(1), partition: PartitionId(nth.into()) },
            epoch: Snapshot(3),
            batch: BatchId { producer: "collector-12345".into(), seq: 9 },
            attempt: Attempt { writer: WriterId(1), serial: 700 + u64::from(nth) },
            digest: Digest([nth; 16]),
            rows,
            zone_map: ZoneMap {
                times: Some(TimeSpan { first, last: NOW }),
                keys: KeySet::Only([ClusterKey::Text("d07".into())].into()),
            },
            route: Some(Route {
                last_cession: Snapshot(5000),
                newest_unreserved: None,
                part: Some(Arc::new(Part {
                    batch_digest: Digest([9; 16]),
                    batch_rows: 2000,
                    positions: vec![nth; 4],
                })),
            }),
        };
        let others = vec![part(1, 1999, NOW - 7_200_000_000)];
        Parts { first: part(0, 1, NOW), others, beside: None }
    }

    #[test]
    fn a_divided_batch_takes_far_fewer_bytes() {
        let [full, compact] = [encode(&divided()), encode(&CompactParts::from(&divided()))];
        assert!(4 * compact.len() <= 3 * full.len(), "{} of {}", compact.len(), full.len());
    }

    #[test]
    fn any_parts_come_back_as_they_were() {
        let times = [i64::MIN, -1_000_000, -1, 0, 7, NOW, NOW + 1_000, NOW + 100_000, i64::MAX];
        let (random, mut usual) = (&mut Xoshiro256PlusPlus::seed_from_u64(0), 0);
        for _ in 0..5000 {
            let mut parts = divided();
            let mut last = parts.others[0].clone();
            last.attempt.serial += 1;
            parts.others.push(last);
            parts.others.truncate(random.random_range(0..3));
            parts.beside = random.random_ratio(1, 20).then_some(Snapshot(1));
            for commit in std::iter::once(&mut parts.first).chain(&mut parts.others) {
                let [first, last] = [(); 2].map(|()| *times.choose(random).unwrap());
                commit.rows = random.random_range(0..3);
                commit.zone_map.times = Some(TimeSpan { first, last });
                let route = commit.route.as_mut().unwrap();
                match random.random_range(0..30) {
                    0 => commit.route = None,
                    1 => route.part = None,
                    2 => route.newest_unreserved = Some(first),
                    3 => Arc::make_mut(route.part.as_mut().unwrap()).batch_rows += 1,
                    4 => commit.attempt.serial = u64::MAX,
                    5 => commit.attempt.writer = WriterId(2),
                    6 => commit.batch.seq += 1,
                    7 => commit.shard.table = TableId(2),
                    8 => commit.zone_map.times = None,
                    _ => {}
                }
            }
            let compact: CompactParts = decode(&encode(&CompactParts::from(&parts))).unwrap();
            usual += u32::from(matches!(compact, CompactParts::Usual(_)));
            assert_eq!(Parts::from(compact), parts);
        }
        assert!((2500..4500).contains(&usual), "{usual}");
    }
}
