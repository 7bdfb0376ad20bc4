//! A gateway's share of an expiry: it has the rows folded, makes sure that they are still the same, and commits.
//!
//! The first fold holds nobody up. The gateway then takes a lock, and has those shards folded again whose
//! expiring rows have changed meanwhile. So late batches and deletions wait for one fold at most, and no
//! stream of them can keep rows from expiring.
//!
//! A restart begins a new epoch of its partitions, since that worker may have lost its copies. That costs no
//! fold: the replicas that made the states are asked whether they still have them.
//!
//! Sketches are folded from exact histograms, so that replicas agree, and one group may then outgrow the
//! memory. A shard's rows are halved until it fits, by their snapshots or else by their hashes, and each
//! half gets states of its own.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::try_join_all, stream::FuturesUnordered};
use tallyfold_host::{Host, Watchdog, rest};
use tallyfold_ledger::{
    Commit, ExpiringRows, Expiry, FoldedPart, Ledger, Lock, Locker, ShardStatus,
};
use tallyfold_model::{
    Attempt, BatchId, Code, Error, NodeId, Partition, PartitionId, Result, Shard, Snapshot, Span,
    Table, TableId,
};
use tallyfold_net::{Net, Request};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Expire, LOOK_EVERY, may_pass,
    replica::{Fold, FoldPart, Folded},
};
use crate::{
    copies::short_of_a_quorum,
    intake::writer::{OpenAttempt, Writer},
    long_calls::{Jobs, call_until_answered},
};

/// Only the replicas know how many batches they will make, so each fold is given this many names.
const MOST_BATCHES: u64 = 1 << 14;
/// Once a quorum agrees, the last replica gets as long again and at least this long, since it would
/// otherwise have to fetch the states.
const LEAST_WAIT_FOR_THE_LAST: Duration = Duration::from_secs(1);
/// The time that the leader has named is hardly ever older than this when its request arrives.
const LONGEST_DISPATCH: Duration = Duration::from_secs(2);
const LOCK_RETRY: Duration = Duration::from_millis(10);
/// How long an expiry waits for each thing that it asks of the ledger.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(15);
/// An expiry goes on for this long without a caller, so that the next leader finds it under way.
const LONGEST_ELECTION: Duration = Duration::from_secs(10);
/// A part that fails is tried again this often, for as long as the fold had taken until then and at most
/// for the second time.
const PART_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRYING: Duration = Duration::from_secs(30);

/// Carries out expiries on a gateway.
pub(crate) struct Coordinator {
    pub host: Host,
    pub net: Net,
    pub ledger: Ledger,
    pub writer: Arc<Writer>,
    pub locker: Locker,
}

/// One shard's batches for one state table. Its replicas keep them for as long as this value lives.
struct Staged {
    attempts: OpenAttempt,
    commits: Vec<Commit>,
    /// The replicas that have made just these batches.
    holders: Vec<NodeId>,
}

/// One try at an expiry.
struct Try {
    began: Instant,
    watchdog: Watchdog,
}

impl Coordinator {
    pub fn serve(self) {
        let (net, jobs) = (self.net.clone(), Jobs::new(self.host.clone(), LONGEST_ELECTION));
        let state = (Arc::new(self), Arc::new(jobs));
        net.serve_with(state, |(this, jobs), _, Expire(table, now)| async move {
            jobs.join(table, async move { this.expire(table, now).await }).await
        });
    }

    async fn expire(&self, table: TableId, now: i64) -> Result<()> {
        let watchdog = self.host.watchdog("the rows of {table} expire late", Some(table.0));
        let this_try = &Try { began: Instant::now(), watchdog };
        promptly(self.ledger.newest()).await?;
        let Some(mut folded) = self.look(table, now).await? else { return Ok(()) };
        let all = Vec::from_iter(&folded.shards);
        let mut staged = BTreeMap::from_iter(self.fold(this_try, &folded, all).await?);
        loop {
            let mut lock = promptly(self.lock(&folded)).await?;
            let expiry = self.look_again(&folded).await?;
            for partition in Vec::from_iter(staged.keys().copied()) {
                let (ledger, folded, expiry) =
                    (self.ledger.clone(), folded.clone(), expiry.clone());
                let has_changed = move || ledger.has_changed_between(&folded, &expiry, partition);
                if self.host.io(has_changed).await? {
                    staged.remove(&partition);
                }
            }
            let changed = expiry.shards.iter().filter(|it| !staged.contains_key(&it.partition));
            let again = self.fold(this_try, &expiry, changed.collect());
            staged.extend(lock.held_during(again).await.ok_or_else(broken_lock)??);
            let renewals = Vec::from_iter(staged.values_mut().flatten().map(|it| self.renew(it)));
            lock.held_during(try_join_all(renewals)).await.ok_or_else(broken_lock)??;
            let commits =
                Vec::from_iter(staged.values().flatten().flat_map(|it| it.commits.clone()));
            let passed = this_try.began.elapsed() + LONGEST_DISPATCH;
            require_keepable(&expiry, &commits, now.saturating_add(passed.as_micros() as i64))?;
            if promptly(self.ledger.expire_folded(&expiry, lock, commits.clone())).await? {
                staged.values().flatten().for_each(|it| it.attempts.committed());
                return Ok(());
            }
            // A further epoch may have begun just before the commit.
            let layout = self.ledger.layout();
            let epoch = |it: &Commit| Some(layout.partitions.get(&it.shard.partition)?.epoch);
            if commits.iter().all(|it| epoch(it) == Some(it.epoch)) {
                return Err(overtaken());
            }
            folded = expiry;
        }
    }

    /// Carries some batches over into their partition's present epoch, if a write quorum still has them.
    async fn renew(&self, Staged { commits, holders, .. }: &mut Staged) -> Result<()> {
        let Some(&Commit { shard, epoch, .. }) = commits.first() else { return Ok(()) };
        let layout = self.ledger.layout();
        let partition = layout.partitions.get(&shard.partition).ok_or_else(overtaken)?;
        if partition.epoch == epoch {
            return Ok(());
        }
        holders.retain(|it| partition.replicas.contains(it));
        let attempts = commits.iter().map(|it| it.attempt).collect();
        if !short_of_a_quorum(&self.net, shard, partition, holders, attempts).await.is_empty() {
            return Err(overtaken());
        }
        commits.iter_mut().for_each(|it| it.epoch = partition.epoch);
        Ok(())
    }

    /// The same step, as of the newest snapshot.
    async fn look_again(&self, earlier: &Expiry) -> Result<Arc<Expiry>> {
        let expiry = self.look(earlier.table.id, earlier.now).await?;
        expiry.filter(|it| it.is_same_step_as(earlier)).ok_or_else(overtaken)
    }

    async fn look(&self, table: TableId, now: i64) -> Result<Option<Arc<Expiry>>> {
        let ledger = self.ledger.clone();
        Ok(self.host.io(move || ledger.next_expiry(table, now)).await?.map(Arc::new))
    }

    async fn lock(&self, expiry: &Expiry) -> Result<Lock> {
        let mut request = self.locker.request();
        loop {
            if let Some(lock) = request.try_take(expiry.write_sets()).await? {
                return Ok(lock);
            }
            sleep(LOCK_RETRY).await;
        }
    }

    /// Has some shards folded side by side, each for one state table after another.
    async fn fold(
        &self,
        this_try: &Try,
        expiry: &Expiry,
        shards: Vec<&ShardStatus>,
    ) -> Result<Vec<(PartitionId, Vec<Staged>)>> {
        let folds = shards.into_iter().map(|status| self.fold_shard(this_try, expiry, status));
        let folds = try_join_all(Vec::from_iter(folds));
        let in_vain = async {
            while !expiry.is_overtaken_in(&self.ledger.catalog()) {
                rest(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            staged = folds => staged,
            () = in_vain => Err(overtaken()),
        }
    }

    async fn fold_shard(
        &self,
        this_try: &Try,
        expiry: &Expiry,
        status: &ShardStatus,
    ) -> Result<(PartitionId, Vec<Staged>)> {
        let mut staged = Vec::new();
        for table in &expiry.state_tables {
            let place = format!("view {:?}, partition {}", table.spec.name, status.partition);
            let whole = FoldedPart::whole(Span::through(status.changed));
            let (mut parts, mut made) = (vec![whole], 0);
            while let Some(part) = parts.pop() {
                let done = staged.len();
                let progress = format!("a long fold is under way ({place}: {done} parts are done)");
                this_try.watchdog.note_setback(&progress, Watchdog::PATIENCE);
                let some = Some(part).filter(|&part| part != whole);
                match self.stage_patiently(this_try, expiry, status, table, some, made).await {
                    Ok(batches) => made += staged.push_mut(batches).commits.len() as u64,
                    Err(error) if error.code == Code::TooLarge => {
                        let halves = self.halves(expiry.rows_in(status).shard, part).await?;
                        parts.extend(halves.ok_or_else(|| error.at(&place))?);
                    }
                    Err(error) => return Err(error.at(place)),
                }
            }
        }
        Ok((status.partition, staged))
    }

    /// Two parts that each have some of a part's batches, or some of their values if those share one snapshot.
    async fn halves(&self, shard: Shard, part: FoldedPart) -> Result<Option<[FoldedPart; 2]>> {
        let mut span = part.span;
        let ledger = self.ledger.clone();
        let search = move || {
            while span.after < span.through.previous() {
                let middle = Snapshot(span.after.0.midpoint(span.through.0));
                let [earlier, later] =
                    [Span { through: middle, ..span }, Span { after: middle, ..span }];
                if ledger.zone_maps(shard, earlier, 1)?.is_empty() {
                    span = later;
                } else if ledger.zone_maps(shard, later, 1)?.is_empty() {
                    span = earlier;
                } else {
                    return Ok(Some([later, earlier].map(|span| FoldedPart { span, ..part })));
                }
            }
            Ok(part.halves_by_hash())
        };
        self.host.io(search).await
    }

    /// Stages a part, and outlasts a brief fault or an erasure, which would otherwise cost all other parts.
    ///
    /// A further try reads a newer snapshot. If the expiring rows have changed by then, the lock was not yet
    /// held, and the whole shard is folded again once it is.
    async fn stage_patiently(
        &self,
        this_try: &Try,
        expiry: &Expiry,
        status: &ShardStatus,
        table: &Table,
        part: Option<FoldedPart>,
        made: u64,
    ) -> Result<Staged> {
        let (mut rows, mut deadline) = (expiry.rows_in(status), None);
        loop {
            let error = match self.stage(rows, table, part, made).await {
                Err(error) if may_pass(&error) => error,
                outcome => return outcome,
            };
            let worth = this_try.began.elapsed().min(LONGEST_RETRYING);
            if *deadline.get_or_insert(Instant::now() + worth) < Instant::now() + PART_RETRY {
                return Err(error);
            }
            sleep(PART_RETRY).await;
            let newer = self.look_again(expiry).await?;
            let same = newer.shards.iter().find(|it| it.partition == status.partition);
            rows = newer.rows_in(same.ok_or_else(overtaken)?);
        }
    }

    /// Has one shard folded, or a part of it. Its other parts have `made` so many batches of the state table.
    async fn stage(
        &self,
        rows: ExpiringRows,
        table: &Table,
        part: Option<FoldedPart>,
        made: u64,
    ) -> Result<Staged> {
        let (layout, ExpiringRows { shard, limit, .. }) = (self.ledger.layout(), rows);
        let partition = layout.partitions.get(&shard.partition);
        let partition = partition.ok_or_else(|| Error::unavailable("it has no replicas"))?;
        let attempts = promptly(self.writer.begin_run(MOST_BATCHES)).await?;
        let Attempt { writer, serial } = attempts.name;
        let request = Fold {
            rows,
            state_table: table.id,
            since: partition
                .epoch
                .max(table.history.hidden.as_ref().map_or(table.created, |it| it.since)),
            writer,
            serials: serial..serial + MOST_BATCHES,
        };
        let (batches, holders) = match part {
            None => self.agreed(partition, &request).await?,
            Some(part) => self.agreed(partition, &FoldPart(request, part)).await?,
        };
        let mut commits = Vec::new();
        for (nth, Folded { digest, rows, zone_map }) in (0..).zip(batches) {
            // The store keeps a producer's batches together, and each step's nth has about the same keys.
            let wanted = BatchId {
                producer: format!("p{}-{}", shard.partition, made + nth),
                seq: limit.0 as u64 / 1_000_000,
            };
            commits.push(Commit {
                shard: Shard { table: table.id, ..shard },
                epoch: partition.epoch,
                batch: self.first_free(table.id, wanted).await?,
                attempt: Attempt { writer, serial: serial + nth },
                digest,
                rows,
                zone_map,
                route: None,
            });
        }
        Ok(Staged { attempts, commits, holders })
    }

    /// A limit is reached again after a longer retention has lowered it, or when late rows lie below it.
    /// No rival can take the identity meanwhile, since the ledger accepts only one fold of a step.
    async fn first_free(&self, table: TableId, mut batch: BatchId) -> Result<BatchId> {
        while promptly(self.ledger.find(table, &batch)).await?.is_some() {
            batch.seq += 1;
        }
        Ok(batch)
    }

    /// The batches that a write quorum of a partition's replicas have made alike, and all the replicas that have.
    async fn agreed(
        &self,
        partition: &Partition,
        request: &(impl Request<Reply = Vec<Folded>> + Sync),
    ) -> Result<(Vec<Folded>, Vec<NodeId>)> {
        let began = Instant::now();
        let ask = |&replica| {
            call_until_answered(&self.net, replica, request).map(move |it| (replica, it))
        };
        let mut replies = FuturesUnordered::from_iter(partition.replicas.iter().map(ask));
        let mut failure = None;
        let mut made = Vec::new();
        let makers = |made: &[(NodeId, Vec<Folded>)], batches: &[Folded]| {
            Vec::from_iter(made.iter().filter(|it| it.1 == batches).map(|it| it.0))
        };
        while let Some((replica, reply)) = replies.next().await {
            match reply {
                Ok(batches) if makers(&made, &batches).len() + 1 >= partition.write_quorum() => {
                    made.push((replica, batches.clone()));
                    let last = async {
                        while let Some((replica, reply)) = replies.next().await {
                            made.extend(reply.map(|batches| (replica, batches)));
                        }
                    };
                    let _ = timeout(began.elapsed().max(LEAST_WAIT_FOR_THE_LAST), last).await;
                    let holders = makers(&made, &batches);
                    return Ok((batches, holders));
                }
                Ok(batches) => made.push((replica, batches)),
                // A replica that is away must not hide why the others have refused.
                Err(error) if error.code.is_retryable() && failure.is_some() => {}
                // The error goes to the leader's log and status, which must quote no row.
                Err(error) => failure = Some(Error::new(error.code, error.for_log())),
            }
        }
        let differ = || Error::new(Code::Internal, "its replicas have made different states");
        Err(failure.unwrap_or_else(differ))
    }
}

async fn promptly<T>(asked: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| Error::unavailable("the ledger does not answer, or keeps their times locked");
    timeout(LEDGER_TIMEOUT, asked).await.map_err(late)?
}

fn broken_lock() -> Error {
    Error::unavailable("their lock was broken")
}

fn overtaken() -> Error {
    Error::unavailable("the table, its views or its replicas changed meanwhile")
}

/// Fails if a view would lose some of its new states. Such rows are refused when they are written, but those
/// from before version 11 were not, nor are those of a transaction that was open as the retention grew.
fn require_keepable(expiry: &Expiry, commits: &[Commit], now: i64) -> Result<()> {
    for states in &expiry.state_tables {
        let mut own = commits.iter().filter(|commit| commit.shard.table == states.id);
        if own.any(|commit| states.would_hide(commit.zone_map.times, now)) {
            let message = format!(
                "view {:?} has dropped groups as old as these rows, and would lose them; give it a \
                 shorter retention to accept that, or make a new view in its place",
                states.spec.name
            );
            return Err(Error::new(Code::Conflict, message));
        }
    }
    Ok(())
}
