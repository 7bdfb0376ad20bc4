//! The ledger as a worker's intake sees it, through a [`Relay`], and the gateway's side of those calls.
//!
//! The usual batch takes one call, its commit. The reply says where the producer's home is now, and
//! the worker remembers that and the batch's number for the next time. What it remembers only saves
//! calls: if it is wrong, one batch goes to another partition, or a replay is copied in vain.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_ledger::{
    Arrival, Beat, Clause, CompactParts, HomeRequest, Ledger, LogPosition, Outcome, Parts, Placed,
    RelativeBeat, unless_revoked,
};
use tallyfold_model::{
    Attempt, BatchId, Entry, Error, KeySet, NodeId, PartitionId, Result, Shard, Snapshot, TableId,
    TokenHash, Version,
};
use tallyfold_net::{Linger, Method, Net, Purpose, Request};
use tokio::time::{Instant, timeout};

use super::{
    homes::{Values, has_homes},
    timetable::CommitTiming,
    writer::{Lease, OpenAttempt, RecallLease, Writer},
};
use crate::{Dictionaries, Relay, cache::Cache, dictionaries::ProducerHash, replica::resent};

/// Enough for about 30,000 producers.
const PRODUCERS_BUDGET_BYTES: usize = 16 << 20;
/// A lease has twice the names that were used of the last, and at least this many. Longer leases
/// would make the names, which are in every commit and entry, longer too.
const SHORTEST_LEASE: u16 = 32;
/// How often the feed is reminded that a new catalog or layout is awaited.
const REMIND_EVERY: Duration = Duration::from_secs(1);
/// How long a gateway is taken to keep the beat that it last told of.
const BEAT_KNOWN_FOR: Duration = Duration::from_secs(5);
/// The queries that shared a commit's tick ask its worker for the new rows a moment later. A reply
/// that leaves with them spares its own packet, and the acknowledgement that two in a row would draw.
const COMMITTED_LINGER: Duration = Duration::from_millis(5);

tokio::task_local! {
    static TOKEN: Option<TokenHash>;
}

/// Runs a client's request. The changes that a worker hands to a gateway meanwhile name this token,
/// and so do not outlast it.
pub fn with_token<F: Future>(
    token: Option<TokenHash>,
    request: F,
) -> impl Future<Output = F::Output> {
    TOKEN.scope(token, request)
}

fn token() -> Option<TokenHash> {
    TOKEN.try_with(|it| *it).ok().flatten()
}

/// Asks for the versions of the newest catalog and layout.
#[derive(Serialize, Deserialize)]
struct Newest;

/// Asks for the time that retention goes by.
#[derive(Serialize, Deserialize)]
struct RetentionTime;

#[derive(Serialize, Deserialize)]
struct Find(TableId, BatchId);

#[derive(Serialize, Deserialize)]
struct VerdictIfBarred(Parts, Option<Clause>);

#[derive(Serialize, Deserialize)]
struct Retract(TableId, BatchId, Option<TokenHash>);

#[derive(Serialize, Deserialize)]
struct Place(TableId, HomeRequest);

/// Asks for the time of the voters' wall clocks.
#[derive(Serialize, Deserialize)]
struct WallTime;

/// Asks for so many names of attempts.
#[derive(Serialize, Deserialize)]
struct TakeLease(u16);

#[derive(Serialize, Deserialize)]
struct RelayCommit<P = Parts> {
    parts: P,
    clause: Option<Clause>,
    /// Whether the reply may wait for a query's request to this worker.
    may_linger: bool,
    arrival: Arrival,
    token: Option<TokenHash>,
    /// Until when it may wait at its sender, for the others of its beat.
    #[serde(skip)]
    leaves: Option<Instant>,
}

/// A commit with the positions in the log of the [provisional](super::relayed_keys) answers that it rests on.
#[derive(Serialize, Deserialize)]
struct RelayProvisional(RelayCommit<CompactParts>, BTreeSet<LogPosition>);

impl<P> RelayCommit<P> {
    fn map<Q>(self, convert: impl FnOnce(P) -> Q) -> RelayCommit<Q> {
        let Self { parts, clause, may_linger, arrival, token, leaves } = self;
        RelayCommit { parts: convert(parts), clause, may_linger, arrival, token, leaves }
    }

    fn allowed_linger(&self) -> Linger {
        let may_linger = self.may_linger && self.arrival != Arrival::Awaited;
        let reply = if may_linger { COMMITTED_LINGER } else { Duration::ZERO };
        Linger { reply, ..Linger::until(self.leaves) }
    }
}

#[derive(Serialize, Deserialize)]
struct Committed {
    outcome: Outcome,
    /// Where the producer's next batch with the same values should go, if that is known.
    home: Option<PartitionId>,
    /// The gateway's beat if it has one, as of the commit's arrival.
    beat: Option<RelativeBeat>,
}

const fn method(id: u8) -> Method {
    Method { id, purpose: Purpose::Ledger, cancellable: true }
}

impl Request for Newest {
    type Reply = [Snapshot; 2];
    const METHOD: Method = method(50);
}

impl Request for RetentionTime {
    type Reply = i64;
    const METHOD: Method = method(88);
    const SINCE: Version = Version::V13;
}

impl Request for Find {
    type Reply = Option<(PartitionId, Entry)>;
    const METHOD: Method = method(51);
}

impl Request for VerdictIfBarred {
    type Reply = Option<Outcome>;
    const METHOD: Method = method(206);
    const SINCE: Version = Version::V13;
}

impl Request for Retract {
    type Reply = Snapshot;
    const METHOD: Method = method(57);
}

impl Request for Place {
    type Reply = Option<Placed>;
    const METHOD: Method = method(52);
}

impl Request for WallTime {
    type Reply = i64;
    const METHOD: Method = method(164);
    const SINCE: Version = Version::V13;
}

impl Request for TakeLease {
    type Reply = Lease;
    const METHOD: Method = method(53);
}

impl Request for RelayCommit<CompactParts> {
    type Reply = Committed;
    const METHOD: Method = method(170);
    const SINCE: Version = Version::V12;

    fn linger(&self) -> Linger {
        self.allowed_linger()
    }
}

impl Request for RelayProvisional {
    type Reply = Committed;
    const METHOD: Method = method(177);
    const SINCE: Version = Version::V12;

    fn linger(&self) -> Linger {
        self.0.allowed_linger()
    }
}

/// Answers the workers, on a gateway.
pub fn serve(net: &Net, ledger: &Ledger, writer: &Arc<Writer>) {
    fn relay(
        (net, ledger): (Net, Ledger),
        worker: NodeId,
        request: RelayCommit,
        provisional: BTreeSet<LogPosition>,
    ) -> impl Future<Output = Result<Committed>> {
        let RelayCommit { token, arrival, .. } = request;
        unless_revoked(
            token,
            arrival.scope(relay_commit(net, ledger, worker, request, provisional)),
        )
    }
    net.serve_with(
        (net.clone(), ledger.clone()),
        |state, worker, RelayProvisional(request, rests_on)| {
            relay(state, worker, request.map(Parts::from), rests_on)
        },
    );
    net.serve_with(
        (net.clone(), ledger.clone()),
        |state, worker, it: RelayCommit<CompactParts>| {
            relay(state, worker, it.map(Parts::from), BTreeSet::new())
        },
    );
    net.serve_with(writer.clone(), |writer, worker, TakeLease(count)| writer.lease(worker, count));
    net.serve_with(ledger.clone(), |ledger, _, Newest| async move {
        ledger.newest().await?;
        Ok([ledger.catalog().version, ledger.layout().version])
    });
    net.serve_with(ledger.clone(), |ledger, _, RetentionTime| async move {
        ledger.retention_micros().await
    });
    net.serve_with(ledger.clone(), |ledger, _, Find(table, batch)| async move {
        ledger.find(table, &batch).await
    });
    net.serve_with(ledger.clone(), |ledger, _, VerdictIfBarred(parts, clause)| async move {
        ledger.verdict_if_barred(parts, clause).await
    });
    net.serve_with(ledger.clone(), |ledger, _, Retract(table, batch, token)| async move {
        unless_revoked(token, ledger.removals(table).retract(&batch)).await
    });
    net.serve_with(ledger.clone(), |ledger, _, Place(table, request)| async move {
        ledger.home(table, request).await
    });
    net.serve_with(ledger.clone(), |ledger, _, WallTime| async move { ledger.wall_micros().await });
}

async fn relay_commit(
    net: Net,
    ledger: Ledger,
    worker: NodeId,
    RelayCommit { parts, clause, .. }: RelayCommit,
    provisional: BTreeSet<LogPosition>,
) -> Result<Committed> {
    let arrived = Instant::now();
    let table = parts.table();
    let producer = parts.batch().producer.clone();
    let keys = parts.zone_map().keys;
    let request = ledger.home_request(&parts, worker);
    // Only the worker knows which of several values is the main one, so it asks for each such batch.
    let is_unclear =
        keys.values().is_some_and(|it| it.len() > 1) && ledger.may_be_pooled(table, request);
    if !is_unclear && ledger.catalog().tables.get(&table).is_some_and(|table| has_homes(table)) {
        // The worker may have guessed the home. A stream that has none must still claim one.
        ledger.home(table, request).await?;
    }
    let outcome = match ledger.holds(&provisional).await? {
        true => resent::commit(&net, &ledger, parts, clause).await?,
        false => Outcome::Stale,
    };
    let beat = ledger.beat().map(|beat| beat.relative_to(arrived));
    let pooled = || ledger.known_home(table, request).filter(|it| it.is_pooled && !is_unclear);
    let home = ledger.home_of_producer(table, &producer).or_else(|| Some(pooled()?.partition));
    Ok(Committed { outcome, home, beat })
}

pub struct Relayed {
    pub relay: Relay,
    dictionaries: Dictionaries,
    producers: Mutex<Cache<(TableId, String), Producer>>,
    /// Locked while a new lease is fetched, so that all who wait share it.
    leases: Arc<tokio::sync::Mutex<Leases>>,
    /// The gateway's beat, and when it was told.
    beat: Mutex<Option<(Beat, Instant)>>,
}

#[derive(Default)]
struct Leases {
    current: Option<Names>,
    /// The first name of each lease that is current, or that has an attempt under way.
    in_use: Vec<Weak<Attempt>>,
}

impl Leases {
    /// Begins no more attempts under a lease, and says whether all have ended.
    fn give_back(&mut self, first: Attempt) -> bool {
        self.current.take_if(|names| *names.first == first);
        !self.in_use.iter().filter_map(Weak::upgrade).any(|it| *it == first)
    }
}

/// What a producer's last commit through this worker has shown.
#[derive(Clone)]
struct Producer {
    home: Option<PartitionId>,
    /// The `cluster_by` values of its last batch. Other values may have another home.
    keys: KeySet,
    highest_seq: u64,
}

struct Names {
    /// Its serials are those that are left.
    lease: Lease,
    first: Arc<Attempt>,
    expires: Instant,
}

impl Names {
    fn take(&mut self, count: usize) -> Option<Vec<OpenAttempt>> {
        let Lease { writer, ref mut serials } = self.lease;
        if Instant::now() >= self.expires || serials.end - serials.start < count as u64 {
            return None;
        }
        let attempt = |serial| OpenAttempt::leased(Attempt { writer, serial }, self.first.clone());
        Some(serials.take(count).map(attempt).collect())
    }

    fn used(&self) -> u64 {
        self.lease.serials.start - self.first.serial
    }
}

impl Relayed {
    pub fn new(relay: Relay, dictionaries: Dictionaries) -> Self {
        let producers = Cache::new(PRODUCERS_BUDGET_BYTES).into();
        let leases = Arc::<tokio::sync::Mutex<Leases>>::default();
        relay.net.serve_with(leases.clone(), |leases, _, RecallLease(first)| async move {
            Ok(leases.lock().await.give_back(first))
        });
        Self { relay, dictionaries, producers, leases, beat: Mutex::default() }
    }

    pub fn beat(&self) -> Option<Beat> {
        self.beat.lock().filter(|(_, told)| told.elapsed() < BEAT_KNOWN_FOR).map(|(beat, _)| beat)
    }

    pub async fn newest(&self) -> Result<()> {
        self.relay.catch_up().await
    }

    /// Before version 13 no gateway tells it. An earlier time only has more batches refused.
    pub async fn retention_micros(&self) -> Result<i64> {
        match self.relay.net.versions().has(RetentionTime::SINCE) {
            true => self.relay.call(&RetentionTime).await,
            false => Ok(i64::MIN),
        }
    }

    /// Most producers count upwards, so a batch with a higher number than any before is new.
    pub fn may_be_replay(&self, table: TableId, batch: &BatchId) -> bool {
        self.producer(table, &batch.producer).is_some_and(|known| batch.seq <= known.highest_seq)
    }

    pub async fn find(
        &self,
        table: TableId,
        batch: &BatchId,
    ) -> Result<Option<(PartitionId, Entry)>> {
        self.relay.call(&Find(table, batch.clone())).await
    }

    pub async fn verdict_if_barred(
        &self,
        parts: Parts,
        clause: Option<Clause>,
    ) -> Result<Option<Outcome>> {
        match self.relay.net.versions().has(VerdictIfBarred::SINCE) {
            true => self.relay.call(&VerdictIfBarred(parts, clause)).await,
            false => Ok(None),
        }
    }

    pub async fn retract(&self, table: TableId, batch: &BatchId) -> Result<Snapshot> {
        self.relay.change(&Retract(table, batch.clone(), token())).await
    }

    pub async fn wall_micros(&self) -> Result<i64> {
        match self.relay.net.versions().has(WallTime::SINCE) {
            true => self.relay.call(&WallTime).await,
            false => Err(Error::unavailable("no gateway tells the time before version 13")),
        }
    }

    /// The home of a batch, if this worker can tell without a call.
    pub fn remembered_home(
        &self,
        table: TableId,
        producer: &str,
        values: Values,
    ) -> Option<Placed> {
        let partition = match self.producer(table, producer) {
            Some(known) => known.home.filter(|_| values.go_on_from(&known.keys)),
            None => self.partition_with_rows_of(table, producer),
        };
        // The reply to the commit may be unable to name a pooled producer's home.
        Some(Placed { partition: partition?, is_pooled: true, next: None })
    }

    pub async fn place(&self, table: TableId, request: HomeRequest) -> Result<Option<Placed>> {
        self.relay.call(&Place(table, request)).await
    }

    pub fn home_of_producer(&self, table: TableId, producer: &str) -> Option<PartitionId> {
        self.producer(table, producer)?.home
    }

    pub async fn commit(
        &self,
        parts: Parts,
        clause: Option<Clause>,
        mut provisional: BTreeSet<LogPosition>,
        timing: CommitTiming,
    ) -> Result<Outcome> {
        let may_linger = self.relay.net.is_being_queried();
        let CommitTiming { arrival, leaves } = timing;
        let request = RelayCommit {
            parts: &parts,
            clause,
            may_linger,
            arrival,
            token: token(),
            leaves: Some(leaves),
        };
        provisional.retain(|&position| !self.relay.follower.covers(position));
        let Committed { outcome, home, beat } = if !provisional.is_empty() {
            self.relay.change(&RelayProvisional(request.map(Into::into), provisional)).await?
        } else {
            self.relay.change(&request.map(CompactParts::from)).await?
        };
        *self.beat.lock() = beat.map(|beat| (beat.seen_from(leaves), leaves));
        let (table, zone_map) = (parts.table(), parts.zone_map());
        let batch = parts.first.batch;
        let key = (table, batch.producer);
        let bytes = key.1.len();
        let mut producers = self.producers.lock();
        let highest_seq = producers.get(&key).map_or(0, |known| known.highest_seq).max(batch.seq);
        producers.put(key, Producer { home, keys: zone_map.keys, highest_seq }, bytes);
        Ok(outcome)
    }

    pub async fn next_attempts(&self, count: usize) -> Result<Vec<OpenAttempt>> {
        let mut leases = self.leases.lock().await;
        loop {
            if let Some(attempts) = leases.current.as_mut().and_then(|names| names.take(count)) {
                return Ok(attempts);
            }
            let used = leases.current.as_ref().map_or(0, Names::used);
            let wanted = u16::try_from(2 * used.max(count as u64)).unwrap_or(u16::MAX);
            let lease = self.relay.call(&TakeLease(wanted.max(SHORTEST_LEASE))).await?;
            let first = Arc::new(Attempt { writer: lease.writer, serial: lease.serials.start });
            leases.in_use.retain(|lease| lease.strong_count() > 0);
            leases.in_use.push(Arc::downgrade(&first));
            leases.current =
                Some(Names { first, lease, expires: Instant::now() + Lease::USED_FOR });
        }
    }

    pub async fn was_fenced(&self, attempt: Attempt) {
        let is_its_lease = |names: &mut Names| {
            names.first.writer == attempt.writer && names.first.serial <= attempt.serial
        };
        self.leases.lock().await.current.take_if(is_its_lease);
    }

    fn producer(&self, table: TableId, name: &str) -> Option<Producer> {
        self.producers.lock().get(&(table, name.into())).cloned()
    }

    /// A partition of this worker's that has been sent the producer's batches before. A producer that
    /// comes here for the first time was most likely told to, and that partition is its home.
    fn partition_with_rows_of(&self, table: TableId, producer: &str) -> Option<PartitionId> {
        let producer = ProducerHash::of(producer);
        let has_sent =
            |&partition: &_| self.dictionaries.has_series_of(Shard { table, partition }, producer);
        self.relay.follower.layout().partitions.keys().copied().find(has_sent)
    }
}

impl Relay {
    /// Waits until this worker has the catalog and the layout that are the newest now.
    pub(crate) async fn catch_up(&self) -> Result<()> {
        let [catalog, layout] = self.call(&Newest).await?;
        let follower = &self.follower;
        loop {
            let changed = follower.changed();
            if follower.catalog().version >= catalog && follower.layout().version >= layout {
                return Ok(());
            }
            follower.expect(catalog.max(layout));
            timeout(REMIND_EVERY, changed).await.ok();
        }
    }
}
