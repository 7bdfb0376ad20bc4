//! The key directory as the rest of the node uses it: who owns a key, and the means to change that.
//!
//! [`crate::rules`] says how owners change, and [`crate::storage`] how they are kept.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use serde::{Deserialize, Serialize};
use tallyfold_codec::PlacedKey;
use tallyfold_host::{Demand, Gauge, Turn};
use tallyfold_model::{
    Error, KeyFingerprint, Owners, PartitionId, Result, RowKeys, Shard, Snapshot, TableId,
    TimeSpan, Version,
};
use tokio::time::Instant;

use crate::{
    Arrival, Claim, Commit, HandOver, KeyGaps, KeySearch, Ledger,
    node::Node,
    rules::{Command, Finding, KeyChange, LogPosition, dropped},
    storage::View,
};

/// A replica submits changes of so many keys at a time, and more only while they do not queue.
const FEWEST_KEYS_IN_FLIGHT: usize = 1 << 15;
const MOST_KEYS_IN_FLIGHT: usize = 1 << 17;
/// For how long they may stand in queues, in which commits stand too.
const KEY_SLACK: Duration = Duration::from_millis(30);

/// The keys that have been handed over are listed about so many at a time.
const KEYS_A_PIECE: usize = 1 << 18;

/// The window for changes of keys. A flood of new keys would otherwise queue for longer than any commit or
/// heartbeat can wait, and go on being applied after its senders had gone.
pub(crate) fn window_of_keys() -> Gauge {
    Gauge::new(FEWEST_KEYS_IN_FLIGHT..=MOST_KEYS_IN_FLIGHT, FEWEST_KEYS_IN_FLIGHT, KEY_SLACK)
}

/// Keys, each under every partition that owns it for some times.
pub type KeysByOwner = BTreeMap<PartitionId, Vec<KeyFingerprint>>;

/// The answer to a [`Claim`].
#[derive(Default, Serialize, Deserialize)]
pub struct LookedUp {
    /// Those of each key but the unmet ones, in the order of the request.
    pub owners: Vec<Owners>,
    /// They are those of this snapshot or a later one.
    pub as_of: Snapshot,
    /// The places in the request of the keys that are new, are in doubt or need a reservation, in order.
    pub unmet: Vec<u32>,
}

impl Ledger {
    /// The owners of each of some keys. One without any has no rows. They are right for every readable
    /// snapshot that this replica has applied. It reads the disk.
    pub fn owners(&self, table: TableId, keys: &[KeyFingerprint]) -> Result<Vec<Option<Owners>>> {
        self.0.read_view(self.0.furthest(), |view| view.owners(table, keys))
    }

    /// Those of some keys that have owners.
    pub async fn by_owner(&self, table: TableId, keys: Vec<KeyFingerprint>) -> Result<KeysByOwner> {
        let read = move |view: &Arc<View>| {
            let claims = keys.iter().zip(view.owners(table, &keys)?);
            Ok(by_owner(claims.filter_map(|(&key, owners)| Some((key, owners?)))))
        };
        self.0.read_at_length(self.0.furthest(), read).await
    }

    /// The last snapshot at which a key of a table was handed over, which is the empty one if none ever
    /// was. Nothing is known of a table that has been dropped.
    pub fn last_hand_over(&self, table: TableId) -> Option<Snapshot> {
        self.0.state(|state| {
            state.definitions.table(table).map(|_| state.ownership.last_hand_over(table))
        })
    }

    /// At least the keys that have been handed over after a snapshot, each with every owner. That holds
    /// through the snapshot that is returned, which is as far as this replica has ever come.
    /// Those that have one owner for all times from `since` on are left out. They come in pieces.
    pub async fn handed_over(
        &self,
        table: TableId,
        after: Snapshot,
        since: Option<i64>,
    ) -> Result<(BoxStream<'static, Result<Vec<PlacedKey>>>, Snapshot)> {
        let begin = move |view: &View| Ok((view.handed_over(table, after)?, view.head.snapshot()));
        let (records, through) = self.0.read_directory(table, begin).await?;
        let pieces = stream::try_unfold(
            (self.0.clone(), Some(records)),
            move |(node, records)| async move {
                let Some(mut records) = records else { return Ok(None) };
                let read = move |_: &View| {
                    let mut keys = Vec::new();
                    while keys.len() < KEYS_A_PIECE {
                        let Some(claims) = records.next() else { return Ok((keys, None)) };
                        // A key's earlier owners are listed too, since they get later times back if a later one vacates it.
                        for (key, owners) in
                            claims?.iter().filter(|(_, it)| since < Some(it.last().0))
                        {
                            keys.extend(owners.tenures().map(|(_, owner)| (key.0, owner)));
                        }
                    }
                    Ok((keys, Some(records)))
                };
                let (keys, rest) = node.read_directory(table, read).await?;
                Ok(Some((keys, (node, rest))))
            },
        );
        Ok((pieces.boxed(), through))
    }

    /// The partition that has every version of each of some rows, if its series key has any rows.
    pub fn owners_of_rows(
        &self,
        table: TableId,
        rows: &RowKeys,
    ) -> Result<Vec<Option<PartitionId>>> {
        let owners = self.owners(table, &rows.fingerprints)?.into_iter().zip(&rows.times);
        Ok(owners.map(|(owners, &time)| Some(owners?.at(time))).collect())
    }

    /// Answers a claim as far as that changes nothing, so it needs no homes.
    pub async fn look_up_keys(&self, table: TableId, claim: Claim) -> Result<LookedUp> {
        let claim = Arc::new(claim);
        let read = move |view: &Arc<View>| Ok(view.look_up(table, &claim)?.0);
        self.0.read_at_length(self.0.furthest(), read).await
    }

    /// The owners of some keys. Only those that have none yet take a command.
    pub async fn claim_keys(&self, table: TableId, claim: Claim) -> Result<LookedUp> {
        if claim.homes.is_empty() {
            return Err(Error::unavailable("the cluster has no workers"));
        }
        let claim = Arc::new(claim);
        loop {
            let asked = claim.clone();
            let read = move |view: &Arc<View>| view.claimed(table, &asked);
            match self.0.read_at_length(self.0.furthest(), read).await? {
                Ok(claimed) => return Ok(claimed),
                Err(unmet) => self.change_keys(table, unmet).await?,
            };
        }
    }

    /// The same for keys of which a shard has rows already, each with the newest time of those.
    pub async fn claim_stored_keys(
        &self,
        shard: Shard,
        keys: Vec<(KeyFingerprint, i64)>,
    ) -> Result<Vec<Owners>> {
        // A released key has lost its reservation too, without which a hand-over could take such a time.
        let newest = self.0.state(|state| state.ownership.newest_unreserved(shard));
        let reservations = keys.iter().copied().filter(|&(_, time)| newest < Some(time)).collect();
        let keys = keys.into_iter().map(|(key, _)| key).collect();
        let claim = Claim { keys, reservations, homes: vec![shard.partition] };
        Ok(self.claim_keys(shard.table, claim).await?.owners)
    }

    /// The same as [`Self::claim_keys`] for only some times of each key.
    pub async fn claim_times(
        &self,
        table: TableId,
        claim: Claim,
        times: Vec<TimeSpan>,
    ) -> Result<LookedUp> {
        let asked = Arc::new((claim.clone(), times.clone()));
        let is_met = move |view: &Arc<View>| {
            let (claim, times) = &*asked;
            let mut all = claim.keys.iter().zip(times).zip(view.owners(table, &claim.keys)?);
            Ok(all.all(|((&key, &times), it)| claim.applied_during(key, times, it.clone()) == it))
        };
        if !self.0.read_at_length(self.0.furthest(), is_met).await? {
            self.change_keys(table, KeyChange::ClaimTimes(claim.clone(), times)).await?;
        }
        self.claim_keys(table, claim).await
    }

    /// The keys whose owners have changed after a snapshot, and the snapshot through which that is known, unless
    /// it is too long ago. Plain new keys are left out, and so are those that do not concern an owner that is given.
    pub fn changed_keys(
        &self,
        table: TableId,
        owner: Option<PartitionId>,
        after: Snapshot,
    ) -> Option<(Vec<KeyFingerprint>, Snapshot)> {
        let view = self.0.view().ok()?;
        let owners = owner.as_ref().map(std::slice::from_ref);
        let keys = view.recent_changes(after, owners, |it| (it.table == table).then_some(it.key));
        Some((keys?, view.head.snapshot()))
    }

    /// The position in the log that vouches for all that this replica has told so far.
    pub fn log_position(&self) -> LogPosition {
        self.0.state(|state| state.timeline_ids.newest())
    }

    /// Whether the ledger still has some positions at which owners were looked up. If so, it takes no later
    /// command of this replica without them, since every tick shows the replica's high-water mark.
    pub async fn holds(&self, looked_up: &BTreeSet<LogPosition>) -> Result<bool> {
        let are_held = || {
            self.0.state(|state| {
                looked_up.iter().all(|&it| state.timeline_ids.find(it) == Finding::Held)
            })
        };
        // Another replica may have answered the look-up, and been ahead of this one.
        Ok(are_held() || self.newest().await.map(|_| are_held())?)
    }

    /// Whether this replica knows that the ledger would refuse a commit for the owners of its rows.
    pub fn is_misrouted(&self, commit: &Commit) -> bool {
        self.0.state(|state| state.ownership.is_misrouted(commit))
    }

    /// Has a partition take over those of some keys that can be handed over soon. If there were any, it
    /// gives the snapshot at which that happened. See [`KeyChange::HandOverWithLead`].
    pub async fn hand_over(
        &self,
        table: TableId,
        hand_over: HandOver,
        lead_micros: i64,
    ) -> Result<Option<Snapshot>> {
        let has_lead = self.0.state(|state| state.membership.version.has(Version::V12));
        let lead_micros = if has_lead { lead_micros } else { 0 };
        let read = move |view: &Arc<View>| {
            let state = &view.head.state;
            let table = state.definitions.table(table).ok_or_else(|| dropped(table))?;
            let all = hand_over.keys.iter().zip(view.owners(table.id, &hand_over.keys)?);
            let due = all.filter_map(|(&key, owners)| {
                state
                    .ownership
                    .hand_over_time(table, &owners?, (&hand_over, lead_micros))
                    .map(|_| key)
            });
            Ok(HandOver { keys: due.collect(), ..hand_over })
        };
        let due = self.0.read_at_length(self.0.furthest(), read).await?;
        if due.keys.is_empty() {
            return Ok(None);
        }
        let change = match has_lead {
            true => KeyChange::HandOverWithLead(due, lead_micros),
            false => KeyChange::HandOver(due),
        };
        self.change_keys(table, change).await.map(Some)
    }

    /// Hands over as much of some gaps as may be. If there was any, it gives the snapshot at which it has asked
    /// for that, which was in vain if the shard had changed by then.
    pub async fn hand_over_gaps(&self, table: TableId, gaps: KeyGaps) -> Result<Option<Snapshot>> {
        let read = move |view: &Arc<View>| {
            let table = view.head.state.definitions.table(table).ok_or_else(|| dropped(table))?;
            let mut all = view.owners(table.id, &gaps.hand_over.keys)?.into_iter().zip(&gaps.times);
            let is_due = all.any(|(owners, &gap)| {
                owners.is_some_and(|it| gaps.taken(table, &it, gap).is_some())
            });
            Ok(is_due.then(|| gaps.clone()))
        };
        match self.0.read_at_length(self.0.furthest(), read).await? {
            Some(gaps) => self.change_keys(table, KeyChange::HandOverGaps(gaps)).await.map(Some),
            None => Ok(None),
        }
    }

    /// The shards that may have claims without rows.
    pub fn key_searches(&self) -> Vec<KeySearch> {
        self.0.state(|state| state.ownership.searches().collect())
    }

    /// About so many of the keys that some partitions own, in order from a fingerprint on, and the
    /// fingerprint from which there may be more.
    pub async fn keys_of(
        &self,
        table: TableId,
        partitions: BTreeSet<PartitionId>,
        from: KeyFingerprint,
        most: usize,
    ) -> Result<(KeysByOwner, Option<KeyFingerprint>)> {
        let view = self.0.view()?;
        let read = move || {
            let (claims, next) = view.claims_of(table, &partitions, from, most)?;
            let mut keys = by_owner(claims);
            keys.retain(|owner, _| partitions.contains(owner));
            Ok((keys, next))
        };
        self.0.suspect_index(self.0.host.chore(read).await)
    }

    /// Waits until this replica shows the change, and gives its snapshot.
    pub async fn change_keys(&self, table: TableId, change: KeyChange) -> Result<Snapshot> {
        let (window, keys) = (&self.0.keys_in_flight, change.keys().len());
        let places = keys.min(FEWEST_KEYS_IN_FLIGHT);
        let demand = Demand { turn: Turn::current(), places, cost: places as u64 };
        let _places = window.enter(table.0.into(), demand, Duration::MAX).await;
        // Changes that others are about to wait for take no beat, which would pass for a queue.
        let is_awaited = 2 * window.places.taken() > window.places.width();
        let arrival = if is_awaited { Arrival::Awaited } else { Arrival::current() };
        let (began, command) = (Instant::now(), Command::Keys(table, change));
        let (at, mut answers) = arrival.scope(self.0.submit(vec![command])).await?;
        self.reached(at).await;
        match is_awaited {
            true => window.note(began, 0),
            false => window.note_possible(began.elapsed()),
        }
        answers.remove(0).map(|_| at)
    }
}

impl Node {
    /// A long read of one table's directory. A sweep deletes that only with the table, so unlike other reads
    /// this is not repeated when batches are sealed or expire meanwhile.
    pub(crate) async fn read_directory<T: Send + 'static>(
        self: &Arc<Self>,
        table: TableId,
        read: impl FnOnce(&View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let view = self.read_at_length(self.furthest(), |view| Ok(view.clone())).await?;
        let had_table = view.head.state.definitions.table(table).is_some();
        let outcome = self.host.io(move || read(&view)).await;
        let has_table = self.view()?.head.state.definitions.table(table).is_some();
        if had_table && has_table { self.suspect_index(outcome) } else { Err(dropped(table)) }
    }
}

fn by_owner(claims: impl IntoIterator<Item = (KeyFingerprint, Owners)>) -> KeysByOwner {
    let mut by_owner = KeysByOwner::new();
    for (key, owners) in claims {
        owners.tenures().for_each(|(_, owner)| by_owner.entry(owner).or_default().push(key));
    }
    by_owner.values_mut().for_each(Vec::dedup);
    by_owner
}

impl View {
    /// The answer to a claim, or else the part of it that would change something.
    fn claimed(&self, table: TableId, claim: &Claim) -> Result<Result<LookedUp, KeyChange>> {
        let (answer, are_new) = self.look_up(table, claim)?;
        if answer.unmet.is_empty() {
            return Ok(Ok(answer));
        }
        let keys = answer.unmet.into_iter().map(|nth| claim.keys[nth as usize]).collect();
        let unmet = Claim { keys, ..claim.clone() };
        Ok(Err(match are_new {
            true => KeyChange::ClaimNew(unmet, self.head.snapshot()),
            false => KeyChange::Claim(unmet),
        }))
    }

    /// It also says whether all the unmet keys are new.
    fn look_up(&self, table: TableId, claim: &Claim) -> Result<(LookedUp, bool)> {
        let (mut met, mut unmet, mut are_new) = (Vec::new(), Vec::new(), true);
        for ((nth, &key), owners) in (0..).zip(&claim.keys).zip(self.owners(table, &claim.keys)?) {
            let is_new = owners.is_none();
            match owners.filter(|it| claim.applied_to(key, Some(it.clone())).as_ref() == Some(it)) {
                Some(owners) => met.push(owners),
                None => {
                    unmet.push(nth);
                    are_new &= is_new;
                }
            }
        }
        Ok((LookedUp { owners: met, as_of: self.head.snapshot(), unmet }, are_new))
    }
}
