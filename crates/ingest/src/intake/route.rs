//! Which partition each row of a keyed table goes to: the owner of its key at its time.
//!
//! The usual batch has only keys that are in the [cache](super::owner_cache), and takes no message.
//! The others are looked up first, and claimed for the producer's home if they are new.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use tallyfold_ledger::{Claim, Claimed, LogPosition, LookedUp};
use tallyfold_model::{
    Error, KeyFingerprint, Owners, PartitionId, Result, RowKeys, Shard, Snapshot, Table, TableId,
};

use super::{
    Shared,
    owner_cache::include,
    relayed_keys::{Told, Unmet},
};

/// A row that is further ahead of this node's clock has its time reserved for its key.
const AHEAD_MICROS: i64 = 600_000_000;
/// Other commands wait while the ledger enters so many keys, which takes some tens of milliseconds.
pub const KEYS_IN_A_COMMAND: usize = 8192;
const CLAIMS_AT_ONCE: usize = 4;
/// Homes that do not answer are given up for others so many times.
const CHOICES_OF_HOMES: usize = 3;
/// Routing more rows than this is no work for a socket's thread.
const QUICK_ROWS: usize = 16_384;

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
    pub provisional: Vec<LogPosition>,
}

/// The shares of a batch as far as they are known.
struct Routing {
    keys: Arc<RowKeys>,
    /// Later times must be reserved.
    horizon: i64,
    shares: BTreeMap<PartitionId, Share>,
    last_cessions: Arc<BTreeMap<PartitionId, Snapshot>>,
    /// See [`Share::provisional`].
    provisional: Vec<(PartitionId, LogPosition)>,
    /// The rows that are in no share yet.
    unknown: Vec<u32>,
}

impl Routing {
    /// Adds to the shares those of the unknown rows whose owner a function knows.
    fn assign(&mut self, owner: impl Fn(KeyFingerprint, i64) -> Option<PartitionId>) {
        let RowKeys { fingerprints, times } = &*self.keys;
        let mut share: Option<&mut Share> = None;
        let rows = std::mem::take(&mut self.unknown);
        for row in rows {
            let time = times[row as usize];
            let Some(partition) = owner(fingerprints[row as usize], time) else {
                self.unknown.push(row);
                continue;
            };
            let own = match share.take() {
                Some(last) if last.partition == partition => last,
                _ => self.shares.entry(partition).or_insert_with(|| Share {
                    partition,
                    last_cession: Snapshot::EMPTY,
                    rows: Vec::new(),
                    newest_unreserved: i64::MIN,
                    provisional: Vec::new(),
                }),
            };
            own.rows.push(row);
            if time <= self.horizon {
                own.newest_unreserved = own.newest_unreserved.max(time);
            }
            share = Some(own);
        }
    }

    /// The claims that it takes to know the other rows.
    fn claims(&self, homes: &[PartitionId]) -> Vec<Claim> {
        let mut newest = BTreeMap::new();
        for &row in &self.unknown {
            let time = self.keys.times[row as usize];
            let known = newest.entry(self.keys.fingerprints[row as usize]).or_insert(time);
            *known = time.max(*known);
        }
        // A clock that stays wrong needs a new reservation only once it has gone as far again.
        let reservation = |&(key, time): &(_, i64)| {
            (self.horizon < time).then(|| (key, time.saturating_add(time - self.horizon)))
        };
        let claim = |keys: &[(KeyFingerprint, i64)]| Claim {
            keys: keys.iter().map(|&(key, _)| key).collect(),
            reservations: keys.iter().filter_map(reservation).collect(),
            homes: homes.to_vec(),
        };
        Vec::from_iter(newest).chunks(KEYS_IN_A_COMMAND).map(claim).collect()
    }

    fn finish(self) -> Result<Vec<Share>> {
        let unknown = || Error::corrupt("the ledger has not named the owner of every key");
        let finish = |mut share: Share| {
            share.rows.sort();
            let last_cession = *self.last_cessions.get(&share.partition).ok_or_else(unknown)?;
            let own = self.provisional.iter().filter(|it| it.0 == share.partition);
            Ok(Share { last_cession, provisional: own.map(|it| it.1).collect(), ..share })
        };
        match self.unknown.is_empty() {
            true => self.shares.into_values().map(finish).collect(),
            false => Err(unknown()),
        }
    }
}

impl Shared {
    /// Divides some rows of a batch among their owners. Keys without one are dealt to `homes`.
    pub(super) async fn route(
        &self,
        table: &Table,
        keys: &Arc<RowKeys>,
        rows: Vec<u32>,
        homes: impl Fn() -> Vec<PartitionId>,
    ) -> Result<Vec<Share>> {
        let horizon = self.host.wall_clock_micros().max(0).saturating_add(AHEAD_MICROS);
        let (id, cache, count) = (table.id, self.owners.clone(), rows.len());
        let mut routing = Routing {
            keys: keys.clone(),
            horizon,
            shares: BTreeMap::new(),
            last_cessions: Arc::default(),
            provisional: Vec::new(),
            unknown: rows,
        };
        let from_cache = move || {
            if let Some(known) = cache.read().of(id) {
                routing.last_cessions = known.last_cessions.clone();
                routing.provisional.extend(known.provisional());
                routing.assign(|key, time| known.owner(key, time, horizon < time));
            }
            routing
        };
        let mut routing = self.work_on(count, from_cache).await;
        // Only new keys need a home, and so a probe. For very many, that costs less than to ask twice.
        let has_choice = || self.ledger.layout().partitions.len() > 1;
        if (1..=KEYS_IN_A_COMMAND).contains(&routing.unknown.len()) && has_choice() {
            routing = self.ask(id, routing, Vec::new(), Unmet::List).await?;
        }
        if !routing.unknown.is_empty() {
            let homes =
                if has_choice() { self.answering_homes(&routing, homes).await } else { homes() };
            routing = self.ask(id, routing, homes, Unmet::Claim).await?;
        }
        self.work_on(count, || routing.finish()).await
    }

    /// Assigns the unknown rows as far as the ledger names their owners.
    async fn ask(
        &self,
        table: TableId,
        routing: Routing,
        homes: Vec<PartitionId>,
        unmet: Unmet,
    ) -> Result<Routing> {
        let count = routing.unknown.len();
        let (claims, mut routing) =
            self.work_on(count, move || (routing.claims(&homes), routing)).await;
        let asked = Vec::from_iter(claims.into_iter().map(|claim| async move {
            let keys = (0..).zip(claim.keys.clone());
            let Told { answer: LookedUp { claimed, unmet }, provisional } =
                self.ledger.look_up(table, claim, unmet).await?;
            let met = keys.filter(|(nth, _)| unmet.binary_search(nth).is_err());
            let answer = Arc::new((Vec::from_iter(met.map(|(_, key)| key)), claimed));
            self.remember(table, answer.clone(), provisional);
            Result::<_>::Ok((answer, provisional))
        }));
        let answers: Vec<_> = stream::iter(asked).buffered(CLAIMS_AT_ONCE).try_collect().await?;
        let from_answers = move || {
            let mut all = Vec::<(KeyFingerprint, &Owners)>::new();
            for (answer, provisional) in &answers {
                let (keys, claimed) = &**answer;
                include(Arc::make_mut(&mut routing.last_cessions), claimed);
                let partitions = claimed.last_cessions.keys();
                routing
                    .provisional
                    .extend(partitions.filter_map(|&it| Some((it, (*provisional)?))));
                all.extend(keys.iter().copied().zip(&claimed.owners));
            }
            routing.assign(|key, time| {
                Some(all[all.binary_search_by_key(&key, |&(key, _)| key).ok()?].1.at(time))
            });
            routing
        };
        Ok(self.work_on(count, from_answers).await)
    }

    /// Puts the owners of some keys in the cache, as soon as they are not provisional.
    fn remember(
        &self,
        table: TableId,
        answer: Arc<(Vec<KeyFingerprint>, Claimed)>,
        provisional: Option<LogPosition>,
    ) {
        self.once_settled(provisional, move |intake, is_confirmed| {
            if is_confirmed {
                intake.owners.write().learn(&intake.ledger.catalog(), table, &answer.0, &answer.1);
            }
        });
    }

    /// Tells a function whether the feed has confirmed an answer: at once, unless that is provisional.
    fn once_settled(
        &self,
        provisional: Option<LogPosition>,
        then: impl FnOnce(&Self, bool) + Send + 'static,
    ) {
        let Some(position) = provisional else { return then(self, true) };
        if let Some(intake) = self.this.upgrade() {
            self.host.spawn(async move {
                let is_confirmed = intake.ledger.confirms(position).await;
                then(&intake, is_confirmed);
            });
        }
    }

    /// The homes for a batch's new keys. A key stays with its owner, so one that was dealt to a partition
    /// whose failure nobody had noticed could be saved nowhere. A probe that fails changes the next choice.
    async fn answering_homes(
        &self,
        routing: &Routing,
        choose: impl Fn() -> Vec<PartitionId>,
    ) -> Vec<PartitionId> {
        let mut homes = choose();
        for _ in 0..CHOICES_OF_HOMES {
            let keys = routing.unknown.iter().map(|&row| routing.keys.fingerprints[row as usize]);
            let mut takers = BTreeSet::new();
            for key in keys {
                takers.extend(key.slot().checked_rem(homes.len()).map(|at| homes[at]));
                if takers.len() == homes.len() {
                    break;
                }
            }
            let probes = Vec::from_iter(takers.into_iter().map(|home| self.has_quorum(home)));
            if !join_all(probes).await.contains(&false)
                || std::mem::replace(&mut homes, choose()) == homes
            {
                break;
            }
        }
        homes
    }

    /// Forgets the keys that some partitions have given up through a snapshot.
    pub(super) async fn forget_ceded(
        &self,
        table: TableId,
        partitions: BTreeSet<PartitionId>,
        through: Snapshot,
    ) -> Result<()> {
        let known = self.owners.read().of(table).map(|known| known.last_cessions.clone());
        let known = known.unwrap_or_default();
        let refreshes = partitions.into_iter().filter_map(|partition| {
            let (shard, after) = (Shard { table, partition }, *known.get(&partition)?);
            Some(async move {
                let ceded = self.ledger.ceded(shard, after, through).await?;
                let provisional = ceded.provisional;
                self.owners.write().forget(shard, after, ceded);
                self.once_settled(provisional, move |intake, is_confirmed| {
                    if let Some(position) = provisional {
                        intake.owners.write().settle(table, position, is_confirmed);
                    }
                });
                Result::<_>::Ok(())
            })
        });
        try_join_all(Vec::from_iter(refreshes)).await.map(drop)
    }

    /// Does some work for each of so many rows, on another thread unless they are few.
    pub(super) async fn work_on<T: Send + 'static>(
        &self,
        rows: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if rows <= QUICK_ROWS { work() } else { self.host.bulk(work).await }
    }
}
