//! Claims: which partition owns each series key of a keyed table, and how that may change.
//!
//! A sender has the ledger *claim* a key before it sends the key's first row, and is told the
//! [`Owners`], whoever those are. Commits name no key. Instead, each shard keeps a list of its *cessions*:
//! the snapshots at which it gave up some keys, and from which time. A commit names a snapshot at which its
//! rows were the shard's, and is refused if a later cession may concern them.
//!
//! A key is *handed over* from a time at which it has no row yet. The ledger knows such a time without
//! asking any worker: the one after the newest in the shard. So that one meter with a wrong clock does
//! not push that into the far future, a sender *reserves* such times for their key alone.
//!
//! A backlog is older than that time. If its owner is full, a replica is asked for the *gap* that each key's rows
//! leave around it, and those times are handed over unless the shard has changed since it was searched.
//!
//! A meter may have moved before its history is loaded. Each of its producers then claims only its own times,
//! so neither has rows at the other's home, whichever comes first.
//!
//! A key whose rows have all been erased or have expired is released in three steps. It is *doubted*, so
//! that whoever looks it up must claim it again. The shard is *fenced*, which is a cession, so that
//! everybody looks it up. If a replica that is complete through the fence still has no row of the key,
//! and the doubt has stood, the shard *vacates* it.

#[cfg(test)]
mod model;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rpds::RedBlackTreeMapSync as SharedMap;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    KeyFingerprint, Owners, PartitionId, Result, Shard, Snapshot, Table, TableId, TimeSpan,
};

use super::{commit::Commit, records::Directory};

/// A commit that was routed before so many cessions is refused, whatever its times.
const REMEMBERED_CESSIONS: usize = 64;
/// Cessions from times that are so close are kept as one. So the list reaches back a minute of readings, however
/// many keys change hands.
const CESSION_GRAIN_MICROS: i64 = 1_000_000;
/// A key stays with its second owner for at least so long, and with each later one for twice as long
/// as with the last. So two collectors that both read a meter cannot pass it back and forth for ever.
const SHORTEST_TENURE_MICROS: i64 = 60_000_000;

/// A change to the owners of some keys of one table. It does no harm if it is late or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeyChange {
    /// Gives an owner to those that have none, and ends any doubt about the others.
    Claim(Claim),
    /// The [`Self::HandOverWithLead`] of version 11, which has no lead.
    HandOver(HandOver),
    /// Says that they seem to have no row left in some partition.
    Doubt(Vec<KeyFingerprint>),
    /// Refuses the commits for a partition that were routed before now.
    Fence(PartitionId),
    /// Takes those from a partition that were doubted before a fence.
    Vacate {
        /// The partition.
        partition: PartitionId,
        /// It had no row of these at the fence.
        keys: Vec<KeyFingerprint>,
        /// The snapshot of its fence.
        fence: Snapshot,
    },
    /// Ends the [`KeySearch`] of a partition that fell due at a snapshot.
    Searched(PartitionId, Snapshot),
    /// A [`Self::Claim`] of keys that had no owner at a snapshot. Its sender has read the disk for each,
    /// so the other replicas need look only at what has changed since.
    ClaimNew(Claim, Snapshot),
    /// Gives their later times to another partition, as far as that is worth it. The old owner keeps so many
    /// microseconds beyond its newest row, in which the senders can hear of it.
    HandOverWithLead(HandOver, i64),
    /// A [`Self::Claim`] of only some [times](Owners::claimed) of each key.
    ClaimTimes(Claim, Vec<TimeSpan>),
    /// Gives another partition some times at which their owner has no row of them.
    HandOverGaps(KeyGaps),
}

/// A shard's proof that it can do without some times of some keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyGaps {
    /// The shard's partition.
    pub owner: PartitionId,
    /// The snapshot through which it was searched. The proof is void once it has [changed](super::ShardStatus::changed).
    pub searched: Snapshot,
    /// The keys, their new owner, and the last of the times that are wanted.
    pub hand_over: HandOver,
    /// For each key, some times at which the shard has no row of it.
    pub times: Vec<TimeSpan>,
}

impl KeyGaps {
    /// The times of a key's gap that change hands. They lie in one tenure, whose owner keeps it as long as usual.
    pub fn taken(&self, table: &Table, owners: &Owners, gap: TimeSpan) -> Option<TimeSpan> {
        let HandOver { to, within, .. } = self.hand_over;
        let is_wanted = |&(since, owner): &(i64, _)| owner == self.owner && since <= within;
        let (since, _) = owners.tenures().rfind(is_wanted)?;
        let end = owners.tenures().find(|it| since < it.0).map_or(i64::MAX, |it| it.0 - 1);
        let first = gap.first.max(since.checked_add(shortest_tenure(owners)?.max(1))?);
        let first = first.max(table.watermark.0.checked_add(1)?);
        let last = gap.last.min(end);
        let may_move = to != self.owner && owners.doubted_at().is_none();
        (may_move && first <= last.min(within)).then_some(TimeSpan { first, last })
    }
}

fn shortest_tenure(owners: &Owners) -> Option<i64> {
    let hand_overs = owners.tenures().count() as u32 - 1;
    SHORTEST_TENURE_MICROS.checked_mul(2i64.checked_pow(hand_overs)? / 2)
}

/// A request for the owners of some keys, which must have one afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// The keys.
    pub keys: Vec<KeyFingerprint>,
    /// For some of them, the time through which they must be [reserved](Owners::reserved_through).
    pub reservations: BTreeMap<KeyFingerprint, i64>,
    /// New keys are dealt to these partitions.
    pub homes: Vec<PartitionId>,
}

/// A request that a partition take over some keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HandOver {
    /// The keys.
    pub keys: Vec<KeyFingerprint>,
    /// The partition.
    pub to: PartitionId,
    /// The time that their producer will soon have come to. A key that could be handed over only from a
    /// later time stays, since that producer is sending old rows.
    pub within: i64,
}

impl KeyChange {
    /// The keys that it names.
    pub fn keys(&self) -> &[KeyFingerprint] {
        match self {
            Self::Claim(Claim { keys, .. })
            | Self::ClaimNew(Claim { keys, .. }, _)
            | Self::ClaimTimes(Claim { keys, .. }, _)
            | Self::HandOver(HandOver { keys, .. })
            | Self::HandOverWithLead(HandOver { keys, .. }, _)
            | Self::HandOverGaps(KeyGaps { hand_over: HandOver { keys, .. }, .. })
            | Self::Doubt(keys)
            | Self::Vacate { keys, .. } => keys,
            Self::Fence(_) | Self::Searched(..) => &[],
        }
    }

    /// Whether it rests on a search of a shard that has `changed` since, and so must be passed over.
    pub(super) fn is_void(&self, changed: impl Fn(PartitionId) -> Option<Snapshot>) -> bool {
        matches!(self, Self::HandOverGaps(gaps) if Some(gaps.searched) < changed(gaps.owner))
    }
}

impl Claim {
    /// The owners of a key after this claim. It has none only if there is no home.
    pub fn applied_to(&self, key: KeyFingerprint, owners: Option<Owners>) -> Option<Owners> {
        let owners = owners.or_else(|| self.home_of(key).map(Owners::only))?;
        match self.reservations.get(&key).copied() {
            // Every replica does this for each new key, on the one thread that applies the log.
            None if owners.doubted_at().is_none() => Some(owners),
            reservation => Some(owners.doubted(None).reserving(reservation)),
        }
    }

    /// The same for a claim of only some of its times.
    pub fn applied_during(
        &self,
        key: KeyFingerprint,
        times: TimeSpan,
        owners: Option<Owners>,
    ) -> Option<Owners> {
        let Some(home) = self.home_of(key) else { return owners };
        let owners = owners.map_or(Owners::only_during(home, times), |it| it.extended(times, home));
        self.applied_to(key, Some(owners))
    }

    fn home_of(&self, key: KeyFingerprint) -> Option<PartitionId> {
        self.homes.get(key.slot().checked_rem(self.homes.len())?).copied()
    }
}

/// What the rules must know of the keys of each keyed table. The keys themselves are in the [`Directory`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ownership(pub(crate) BTreeMap<TableId, TableOwnership>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct TableOwnership {
    shards: SharedMap<PartitionId, ShardOwnership>,
    /// The last snapshot at which rows expired by their own times.
    pub rows_expired_at: Snapshot,
    /// The last snapshot at which a key was vacated.
    pub vacated_at: Snapshot,
    last_hand_over: Snapshot,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct ShardOwnership {
    /// No row that the shard has ever had is later, unless its time was reserved.
    newest_time: Option<i64>,
    /// The snapshots of its latest cessions, each with the earliest time that it gave up.
    cessions: Arc<VecDeque<(Snapshot, i64)>>,
    /// The last cession that is not among those.
    forgotten: Snapshot,
    search: Option<KeySearch>,
}

/// A shard that must be searched for keys without rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeySearch {
    /// The shard.
    pub shard: Shard,
    /// The snapshot at which it last lost rows for good.
    pub due: Snapshot,
    /// That of the last erasure among those losses, which is not done until then.
    pub erasure: Option<Snapshot>,
}

impl Ownership {
    /// Whether a shard may have given up the key of some row of a commit, since that was routed.
    pub fn is_misrouted(&self, commit: &Commit) -> bool {
        let Some((route, ownership)) = commit.route.as_ref().zip(self.of(commit.shard)) else {
            return false;
        };
        let last_time = commit.zone_map.times.map_or(i64::MAX, |times| times.last);
        let mut later = ownership.cessions.iter().rev().take_while(|it| route.last_cession < it.0);
        route.last_cession < ownership.forgotten || later.any(|&(_, from)| from <= last_time)
    }

    /// Notes the times of a commit that counts.
    pub(super) fn count(&mut self, commit: &Commit) {
        let Some(route) = &commit.route else { return };
        let newest = route.newest_unreserved.or(commit.zone_map.times.map(|times| times.last));
        if self.of(commit.shard).is_none_or(|it| it.newest_time < newest) {
            self.of_mut(commit.shard).newest_time = newest;
        }
    }

    /// The time from which a key would be handed over, unless it had better stay.
    pub fn hand_over_time(
        &self,
        table: &Table,
        owners: &Owners,
        (to, lead_micros): (&HandOver, i64),
    ) -> Option<i64> {
        let (since, partition) = owners.last();
        if partition == to.to || owners.doubted_at().is_some() {
            return None;
        }
        table.spec.key_time_column()?;
        let newest = self.of(Shard { table: table.id, partition }).and_then(|it| it.newest_time);
        let newest = newest.map(|it| it.saturating_add(lead_micros.max(0)));
        let tenure = shortest_tenure(owners)?;
        let unused = newest.max(owners.reserved_through()).unwrap_or(i64::MIN).checked_add(1)?;
        let from = unused.max(since.checked_add(tenure)?).max(table.watermark.0.checked_add(1)?);
        (from <= to.within).then_some(from)
    }

    pub(super) fn apply(
        &mut self,
        at: Snapshot,
        table: &Table,
        change: KeyChange,
        directory: &mut impl Directory,
    ) -> Result<()> {
        let id = table.id;
        let shard = |partition| Shard { table: id, partition };
        self.0.entry(id).or_default();
        match change {
            KeyChange::Claim(claim) => {
                directory.amend(at, id, &claim.keys, |key, it| claim.applied_to(key, it))?;
            }
            KeyChange::ClaimNew(claim, unclaimed_at) => {
                let claimed = |key, owners| claim.applied_to(key, owners);
                directory.amend_knowing(at, (id, &claim.keys), unclaimed_at, claimed)?;
            }
            KeyChange::ClaimTimes(claim, times) => {
                let tenures =
                    |owners: &Option<Owners>| owners.iter().flat_map(Owners::tenures).count();
                let mut times = times.into_iter();
                directory.amend(at, id, &claim.keys, |key, owners| {
                    let Some(times) = times.next() else { return owners };
                    let before = tenures(&owners).max(1);
                    let owners = claim.applied_during(key, times, owners);
                    if before < tenures(&owners) {
                        self.0.entry(id).or_default().last_hand_over = at;
                    }
                    owners
                })?;
            }
            KeyChange::HandOver(hand_over) => {
                for (partition, from) in self.hand_over(at, table, (&hand_over, 0), directory)? {
                    self.cede(at, shard(partition), from, directory, |last| last.0 == at);
                }
            }
            KeyChange::HandOverWithLead(hand_over, lead) => {
                for (partition, from) in self.hand_over(at, table, (&hand_over, lead), directory)? {
                    let is_close =
                        |last: &(_, i64)| from.saturating_sub(last.1) < CESSION_GRAIN_MICROS;
                    self.cede(at, shard(partition), from, directory, is_close);
                }
            }
            KeyChange::HandOverGaps(gaps) => {
                let (mut times, mut earliest) = (gaps.times.iter(), None::<i64>);
                directory.amend(at, id, &gaps.hand_over.keys, |_, owners| {
                    let (gap, owners) = (times.next(), owners?);
                    let Some(taken) = gap.and_then(|&gap| gaps.taken(table, &owners, gap)) else {
                        return Some(owners);
                    };
                    earliest = Some(earliest.map_or(taken.first, |it| it.min(taken.first)));
                    Some(owners.handed_over_during(taken, gaps.hand_over.to))
                })?;
                if let Some(from) = earliest {
                    self.0.entry(id).or_default().last_hand_over = at;
                    self.cede(at, shard(gaps.owner), from, directory, |last| from <= last.1);
                }
            }
            KeyChange::Doubt(keys) => {
                directory.amend(at, id, &keys, |_, owners| Some(owners?.doubted(Some(at))))?;
            }
            KeyChange::Fence(partition) => self.fence(at, shard(partition), directory),
            KeyChange::Vacate { partition, keys, fence } => {
                let vacated = |owners: Owners| match owners.doubted_at() {
                    Some(doubted_at) if doubted_at < fence => owners.without(partition),
                    _ => Some(owners),
                };
                directory.amend(at, id, &keys, |_, owners| vacated(owners?))?;
                self.0.entry(id).or_default().vacated_at = at;
            }
            KeyChange::Searched(partition, due) => {
                let search = &mut self.of_mut(shard(partition)).search;
                let later =
                    |it: KeySearch| KeySearch { erasure: it.erasure.filter(|&at| due < at), ..it };
                *search = search.filter(|it| due < it.due).map(later);
            }
        }
        Ok(())
    }

    /// Gives each key's old owner, and the first time that it has lost.
    fn hand_over(
        &mut self,
        at: Snapshot,
        table: &Table,
        request @ (hand_over, _): (&HandOver, i64),
        directory: &mut impl Directory,
    ) -> Result<Vec<(PartitionId, i64)>> {
        let mut ceded = Vec::new();
        directory.amend(at, table.id, &hand_over.keys, |_, owners| {
            let owners = owners?;
            let Some(from) = self.hand_over_time(table, &owners, request) else {
                return Some(owners);
            };
            ceded.push((owners.last().1, from));
            Some(owners.handed_over(from, hand_over.to, table.watermark))
        })?;
        if !ceded.is_empty() {
            self.0.entry(table.id).or_default().last_hand_over = at;
        }
        Ok(ceded)
    }

    /// Records a cession from a time. It takes in the last ones that it `absorbs`.
    fn cede(
        &mut self,
        at: Snapshot,
        shard: Shard,
        mut from: i64,
        directory: &mut impl Directory,
        absorbs: impl Fn(&(Snapshot, i64)) -> bool,
    ) {
        let ownership = self.of_mut(shard);
        let cessions = Arc::make_mut(&mut ownership.cessions);
        while let Some((earlier, earlier_from)) = cessions.pop_back_if(|last| absorbs(last)) {
            from = from.min(earlier_from);
            directory.forget_cession(shard, earlier);
        }
        cessions.push_back((at, from));
        if cessions.len() > REMEMBERED_CESSIONS
            && let Some((oldest, _)) = cessions.pop_front()
        {
            ownership.forgotten = oldest;
            directory.forget_cession(shard, oldest);
        }
    }

    /// Records a cession that concerns all times.
    fn fence(&mut self, at: Snapshot, shard: Shard, directory: &mut impl Directory) {
        let ownership = self.of_mut(shard);
        for &(earlier, _) in std::mem::take(&mut ownership.cessions).iter() {
            directory.forget_cession(shard, earlier);
        }
        ownership.forgotten = at;
    }

    /// The time after which a shard has never had a row, unless that time was reserved.
    pub fn newest_unreserved(&self, shard: Shard) -> Option<i64> {
        self.of(shard)?.newest_time
    }

    /// The last snapshot at which rows of a keyed table expired by their own times, or the empty one.
    pub fn rows_expired_at(&self, table: TableId) -> Snapshot {
        self.0.get(&table).map_or(Snapshot::EMPTY, |it| it.rows_expired_at)
    }

    /// The last snapshot at which a key of a table got a further owner, or the empty one.
    pub fn last_hand_over(&self, table: TableId) -> Snapshot {
        self.0.get(&table).map_or(Snapshot::EMPTY, |it| it.last_hand_over)
    }

    /// Calls for a search of a shard that has lost rows, unless its keys are only slots.
    pub(super) fn call_search(&mut self, table: &Table, search: KeySearch) {
        if table.spec.key_time_column().is_some() {
            let earlier = self.of(search.shard).and_then(|shard| shard.search);
            let erasure = search.erasure.or(earlier.and_then(|it| it.erasure));
            self.of_mut(search.shard).search = Some(KeySearch { erasure, ..search });
        }
    }

    /// The searches that have yet to be made.
    pub fn searches(&self) -> impl Iterator<Item = KeySearch> {
        self.0.values().flat_map(|table| table.shards.values().filter_map(|shard| shard.search))
    }

    /// Whether an erasure of a table waits for some search.
    pub(super) fn holds_up_erasure(&self, table: TableId) -> bool {
        self.searches().any(|search| search.shard.table == table && search.erasure.is_some())
    }

    fn of(&self, shard: Shard) -> Option<&ShardOwnership> {
        self.0.get(&shard.table)?.shards.get(&shard.partition)
    }

    fn of_mut(&mut self, Shard { table, partition }: Shard) -> &mut ShardOwnership {
        let shards = &mut self.0.entry(table).or_default().shards;
        if !shards.contains_key(&partition) {
            shards.insert_mut(partition, ShardOwnership::default());
        }
        shards.get_mut(&partition).expect("it has just been entered")
    }
}
