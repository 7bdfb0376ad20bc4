//! The division of a batch's rows among their keys' owners, as far as those are known.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::Arc,
};

use arrow::array::{ArrayRef, RecordBatch};
use rustc_hash::FxHashMap;
use tallyfold_ledger::{Claim, LogPosition};
use tallyfold_model::{
    Error, KeyFingerprint, Owners, PartitionId, Result, RowKeys, Snapshot, Table, TimeSpan,
};

/// Other commands wait while the ledger enters so many keys, which takes some tens of milliseconds.
pub const KEYS_IN_A_COMMAND: usize = 8192;
/// A row that is further ahead of [the voters' clocks](super::clock) has its time reserved for its key.
const AHEAD_MICROS: i64 = 600_000_000;

/// The keys of a batch's rows, as the ledger knows them and as the store does.
pub struct BatchKeys {
    pub rows: RowKeys,
    /// The columns of the series key.
    pub series: Vec<ArrayRef>,
}

impl BatchKeys {
    pub fn of(table: &Table, rows: &RecordBatch) -> Result<Self> {
        let series = table.spec.series_key().unwrap_or_default().into_iter();
        let series = series.map(|at| rows.column(at).clone()).collect();
        Ok(Self { rows: RowKeys::of(table, rows)?, series })
    }

    /// The first and the last time of each key among some rows.
    pub fn times_by_key(
        &self,
        rows: impl ExactSizeIterator<Item = u32>,
    ) -> FxHashMap<KeyFingerprint, TimeSpan> {
        let mut spans = FxHashMap::<_, TimeSpan>::default();
        spans.reserve(rows.len().min(KEYS_IN_A_COMMAND / 2));
        for (key, time) in
            rows.map(|row| (self.fingerprints[row as usize], self.times[row as usize]))
        {
            let row = TimeSpan { first: time, last: time };
            spans.entry(key).and_modify(|it| *it = it.hull(row)).or_insert(row);
        }
        spans
    }
}

impl Deref for BatchKeys {
    type Target = RowKeys;

    fn deref(&self) -> &RowKeys {
        &self.rows
    }
}

/// The rows of a batch that one partition owns.
#[derive(Clone)]
pub struct Share {
    pub partition: PartitionId,
    /// See [`tallyfold_ledger::Route::last_cession`].
    pub last_cession: Snapshot,
    /// Their positions in the batch.
    pub rows: Vec<u32>,
    /// The newest of their times that is not reserved.
    pub newest_unreserved: i64,
    /// The positions in the log of the [provisional](super::relayed_keys) answers that it rests on.
    pub provisional: BTreeSet<LogPosition>,
}

impl Share {
    /// One without rows. It rests on no claim, so no cession concerns it.
    pub fn empty(partition: PartitionId) -> Self {
        let (rows, provisional) = Default::default();
        let (last_cession, newest_unreserved) = (Snapshot(u64::MAX), i64::MIN);
        Self { partition, last_cession, rows, newest_unreserved, provisional }
    }
}

/// What some owners rest on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Basis {
    /// They were right at this snapshot or a later one.
    pub as_of: Snapshot,
    /// See [`Share::provisional`].
    pub provisional: Option<LogPosition>,
}

impl From<Snapshot> for Basis {
    fn from(as_of: Snapshot) -> Self {
        Self { as_of, provisional: None }
    }
}

/// What is known of a key's owners.
pub enum Known<'a> {
    Sole(PartitionId),
    Owners(&'a Owners),
}

impl Known<'_> {
    /// The owner of a row, unless it takes a claim. A row `is_ahead` if its time must be reserved.
    fn owner(self, time: i64, is_ahead: bool) -> Option<PartitionId> {
        match self {
            Self::Sole(partition) => (!is_ahead).then_some(partition),
            Self::Owners(owners) => owners.of_new_row(time, is_ahead),
        }
    }
}

/// The shares of a batch as far as they are known.
pub struct Routing {
    keys: Arc<BatchKeys>,
    /// Later times must be reserved.
    horizon: i64,
    shares: BTreeMap<PartitionId, Share>,
    /// The rows that are in no share yet.
    unknown: Vec<u32>,
    /// The keys that have a live row and an unclaimed past, by their first owners.
    pub open_pasts: BTreeMap<PartitionId, BTreeSet<KeyFingerprint>>,
}

impl Routing {
    /// That of some rows of a batch, of which nothing is known yet.
    pub fn new(keys: Arc<BatchKeys>, rows: Vec<u32>, wall_clock_micros: i64) -> Self {
        let horizon = wall_clock_micros.max(0).saturating_add(AHEAD_MICROS);
        Self { keys, horizon, shares: BTreeMap::new(), unknown: rows, open_pasts: BTreeMap::new() }
    }

    pub fn keys(&self) -> &BatchKeys {
        &self.keys
    }

    pub fn unknown_rows(&self) -> usize {
        self.unknown.len()
    }

    /// The key of each of those.
    pub fn unknown_keys(&self) -> impl Iterator<Item = KeyFingerprint> {
        self.unknown.iter().map(|&row| self.keys.fingerprints[row as usize])
    }

    /// Adds to the shares those of the unknown rows of whose keys a function knows.
    pub fn assign<'a>(
        &mut self,
        known: impl Fn(usize, KeyFingerprint) -> Option<(Known<'a>, Basis)>,
    ) {
        let RowKeys { fingerprints, times } = &self.keys.rows;
        let mut last: Option<(&mut Share, Basis)> = None;
        for row in std::mem::take(&mut self.unknown) {
            let (key, time) = (fingerprints[row as usize], times[row as usize]);
            let is_ahead = self.horizon < time;
            let known = known(row as usize, key);
            if let Some((Known::Owners(owners), _)) = known
                && (i64::MIN + 1..=time).contains(&owners.claimed().first)
                && self.horizon - 2 * AHEAD_MICROS < time
            {
                self.open_pasts.entry(owners.at(i64::MIN)).or_default().insert(key);
            }
            let owner = |(known, basis): (Known, _)| Some((known.owner(time, is_ahead)?, basis));
            let Some((partition, basis)) = known.and_then(owner) else {
                self.unknown.push(row);
                continue;
            };
            let share = match last.take() {
                Some((share, same)) if share.partition == partition && same == basis => share,
                _ => {
                    let share = self.shares.entry(partition).or_insert(Share::empty(partition));
                    share.last_cession = share.last_cession.min(basis.as_of);
                    share.provisional.extend(basis.provisional);
                    share
                }
            };
            share.rows.push(row);
            if !is_ahead {
                share.newest_unreserved = share.newest_unreserved.max(time);
            }
            last = Some((share, basis));
        }
    }

    /// Each key of those rows with their times, in order.
    pub fn wanted(&self) -> Vec<(KeyFingerprint, TimeSpan)> {
        let mut wanted = Vec::from_iter(self.keys.times_by_key(self.unknown.iter().copied()));
        wanted.sort_unstable_by_key(|&(key, _)| key);
        wanted
    }

    /// The claim that it takes to know the owners of some wanted keys.
    pub fn claim(&self, wanted: &[(KeyFingerprint, TimeSpan)], homes: &[PartitionId]) -> Claim {
        // A clock that stays wrong needs a new reservation only once it has gone as far again.
        let reservation = |&(key, TimeSpan { last, .. }): &(_, _)| {
            (self.horizon < last).then(|| (key, last.saturating_add(last - self.horizon)))
        };
        Claim {
            keys: wanted.iter().map(|&(key, _)| key).collect(),
            reservations: wanted.iter().filter_map(reservation).collect(),
            homes: homes.to_vec(),
        }
    }

    pub fn finish(self) -> Result<Vec<Share>> {
        if !self.unknown.is_empty() {
            return Err(Error::unavailable("the owners of this batch's keys kept changing"));
        }
        let mut shares = Vec::from_iter(self.shares.into_values());
        shares.iter_mut().for_each(|share| share.rows.sort());
        Ok(shares)
    }
}
