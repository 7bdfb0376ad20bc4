//! What the benchmark sent and was told, kept to be checked once no clock is running.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tallyfold_client::{Failure, Receipt};

use super::dashboard::Protocol;
use super::query::{Kind, Query};
use crate::meters::Sent;

/// The most that is kept of one kind's answers: all of a minute at the small scale.
const KEPT_BYTES: usize = 512 << 20;

/// The record of a run.
#[derive(Debug, Default)]
pub struct Record {
    /// The newest snapshot that any receipt or answer has named.
    pub newest_seen: u64,
    pub batches: Vec<Sent>,
    /// Each answer that named a snapshot older than one seen before it was asked.
    pub behind: BTreeSet<Behind>,
    pub answers: BTreeMap<Kind, Sample>,
}

/// An answer that is stale, unless no batch lies between the two snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Behind {
    pub snapshot: u64,
    pub seen_before: u64,
}

/// An answer, as it came.
#[derive(Debug)]
pub struct Kept {
    pub query: Query,
    /// From asking to hearing. The gateway's `now()` lies within.
    pub during_s: RangeInclusive<i64>,
    pub snapshot: u64,
    pub protocol: Protocol,
    pub reply: Box<[u8]>,
}

/// Every answer of a kind while they fit, then every second one, every fourth, and so on.
#[derive(Debug, Default)]
pub struct Sample {
    /// With those that were never offered.
    pub answers: u64,
    offered: u64,
    pub kept: Vec<Kept>,
    halvings: u32,
    bytes: usize,
}

impl Record {
    pub fn acknowledged(&mut self, receipt: &Receipt) {
        self.newest_seen = self.newest_seen.max(receipt.snapshot);
    }

    /// `seen_before` is what `newest_seen` was before the query left.
    pub fn answered(&mut self, answer: Kept, seen_before: u64) {
        self.note_snapshot(answer.query.kind, answer.snapshot, seen_before);
        self.answers.entry(answer.query.kind).or_default().offer(answer, KEPT_BYTES);
    }

    /// The same for an answer that is checked only for staleness.
    pub fn note_snapshot(&mut self, kind: Kind, snapshot: u64, seen_before: u64) {
        if snapshot < seen_before {
            self.behind.insert(Behind { snapshot, seen_before });
        }
        self.newest_seen = self.newest_seen.max(snapshot);
        self.answers.entry(kind).or_default().answers += 1;
    }
}

impl Kept {
    /// An answer over HTTP. Reads only the snapshot; the rows can wait.
    pub fn new(query: Query, during_s: RangeInclusive<i64>, json: &[u8]) -> Result<Self, Failure> {
        let protocol = Protocol::Http;
        let snapshot = protocol.snapshot_of(json)?;
        Ok(Self { query, during_s, snapshot, protocol, reply: json.into() })
    }
}

impl Sample {
    fn offer(&mut self, answer: Kept, budget_bytes: usize) {
        if self.offered.trailing_zeros() >= self.halvings {
            self.bytes += answer.reply.len();
            self.kept.push(answer);
        }
        self.offered += 1;
        if self.bytes > budget_bytes && self.kept.len() > 1 {
            self.kept = std::mem::take(&mut self.kept).into_iter().step_by(2).collect();
            self.bytes = self.kept.iter().map(|kept| kept.reply.len()).sum();
            self.halvings += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_stays_within_its_budget_and_spans_the_run() {
        let mut sample = Sample::default();
        for snapshot in 0..100 {
            let query = Query::first_askings()[0];
            sample.offer(
                Kept {
                    query,
                    during_s: 0..=0,
                    snapshot,
                    protocol: Protocol::Http,
                    reply: [0; 10].into(),
                },
                80,
            );
        }
        let kept: Vec<_> = sample.kept.iter().map(|kept| kept.snapshot).collect();
        assert_eq!(kept, [0, 16, 32, 48, 64, 80, 96]);
    }
}
