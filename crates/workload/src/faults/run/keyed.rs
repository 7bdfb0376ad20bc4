//! The fault run's keyed table, with its own clients and its own check.
//!
//! All producers send one hot meter and each other's at times, so most batches have parts whose owners
//! may be away. They race for each new meter, and one meter moves from producer to producer. Each batch
//! is sent until it is acknowledged, so the closing listing is needed only for the order.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use rayon::prelude::*;
use tallyfold_client::{Answer, Client, Failure, QueryRequest};
use tokio::{
    task::{JoinSet, block_in_place},
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::faults::{
    Promise, Verdict,
    check::{Batch, Complaint, Errors, Truth, check_misses, check_rows},
    data::{Column, Content, MINUTE, Row, SECOND, START, Table},
    encode::{FORMATS, encode},
    primary_key::PrimaryKey,
    query::Query,
};

const PRODUCERS: u32 = 4;
const BATCH_ROWS: u32 = 24;
const REST: Duration = Duration::from_millis(400);
const TIMEOUT: Duration = Duration::from_secs(15);
/// Longer than any fault lasts.
const PATIENCE: Duration = Duration::from_secs(300);
const MOVING_METER: i64 = 50_000;
const FIRST_NEW_METER: i64 = 60_000;

/// The clients at work.
pub struct KeyedLoad {
    shared: Arc<Shared>,
    clients: JoinSet<Result<()>>,
}

struct Shared {
    gateways: Vec<Client>,
    seed: u64,
    key: PrimaryKey,
    queries: Vec<Query>,
    began: Instant,
    stop: CancellationToken,
    /// The newest snapshot that a batch has been acknowledged with.
    acknowledged: AtomicU64,
    saved: Mutex<BTreeMap<(String, u64), Batch>>,
    /// Each with the position of its query.
    answers: Mutex<Vec<(usize, Answer)>>,
}

impl KeyedLoad {
    /// Makes the table, which has a version column if the seed is odd, and sets the clients going.
    pub async fn start(gateways: &[Client], seed: u64) -> Result<Self> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
        let packed = Query::repertoire(&mut rng).into_iter().filter(|it| it.table == Table::Packed);
        let shared = Arc::new(Shared {
            gateways: gateways
                .iter()
                .map(|gateway| gateway.clone().with_timeout(TIMEOUT))
                .collect(),
            seed,
            key: PrimaryKey { has_time: true, version: (seed % 2 == 1).then_some(Column::Kwh) },
            queries: packed.map(|query| Query { table: Table::Keyed, ..query }).collect(),
            began: Instant::now(),
            stop: CancellationToken::new(),
            acknowledged: AtomicU64::new(0),
            saved: Mutex::default(),
            answers: Mutex::default(),
        });
        for sql in [Table::Keyed.create_with(Some(shared.key)), Table::Keyed.create_rollup()] {
            let request = &QueryRequest::new(sql);
            shared.insist(0, |gateway| gateway.ask(request)).await?;
        }
        let mut clients = JoinSet::new();
        for producer in 0..PRODUCERS {
            clients.spawn(shared.clone().produce(producer, rng.fork()));
        }
        clients.spawn(shared.clone().inquire(rng));
        Ok(Self { shared, clients })
    }

    /// Stops the clients, asks every query once more, and checks all answers.
    pub async fn finish(self) -> Verdict {
        let Self { shared, clients } = self;
        shared.stop.cancel();
        let mut verdict = Verdict::default();
        let outcomes = clients.join_all().await.into_iter().collect::<Result<()>>();
        match outcomes.and(shared.audit().await) {
            Ok(batches) => block_in_place(|| shared.check(&batches, &mut verdict)),
            Err(error) => verdict.broken(Promise::Durable, format!("keyed table: {error:#}")),
        }
        verdict
    }
}

impl Shared {
    async fn insist<'a, T, Reply: Future<Output = Result<T, Failure>>>(
        &'a self,
        first: usize,
        request: impl Fn(&'a Client) -> Reply,
    ) -> Result<T, Failure> {
        let (give_up, mut gateway) = (Instant::now() + PATIENCE, first);
        loop {
            match request(&self.gateways[gateway % self.gateways.len()]).await {
                Err(failure) if failure.is_retryable() && Instant::now() < give_up => {
                    sleep(REST).await
                }
                outcome => return outcome,
            }
            gateway += 1;
        }
    }

    async fn rest(&self) -> bool {
        self.stop.run_until_cancelled(sleep(REST)).await.is_some()
    }

    fn rows(&self, producer: u32, serial: u64) -> Vec<Row> {
        let (meter, ts) = (Column::Meter as usize, Column::Ts as usize);
        let mut rows =
            Content { serial, rows: BATCH_ROWS, reversed: false }.rows(self.seed, producer);
        // With few times, many rows share their keys.
        rows.iter_mut().for_each(|row| row[ts] = row[ts].map(|it| it - it % (20 * MINUTE)));
        let seconds = self.began.elapsed().as_secs() as i64;
        (rows[0][meter], rows[0][ts]) = (Some(FIRST_NEW_METER + seconds), Some(START));
        if seconds / 10 % i64::from(PRODUCERS) == i64::from(producer) {
            (rows[1][meter], rows[1][ts]) = (Some(MOVING_METER), Some(START + seconds * SECOND));
        }
        rows
    }

    async fn produce(self: Arc<Self>, producer: u32, mut rng: Xoshiro256PlusPlus) -> Result<()> {
        let name = format!("p{producer}");
        for seq in 0.. {
            if !self.rest().await {
                break;
            }
            let (rows, format) = (self.rows(producer, seq), FORMATS[seq as usize % FORMATS.len()]);
            let body = encode(&rows, format);
            let saving = self.insist(rng.random_range(..self.gateways.len()), |gateway| {
                gateway.put(Table::Keyed.name(), &name, seq, format, body.clone())
            });
            let snapshot = saving.await.with_context(|| format!("saving {name}/{seq}"))?.snapshot;
            self.acknowledged.fetch_max(snapshot, SeqCst);
            let batch = Batch { snapshot, partition: 0, rows: rows.into() };
            self.saved.lock().insert((name.clone(), seq), batch);
        }
        Ok(())
    }

    /// Mostly asks a few queries, so that their results are cached and refreshed.
    async fn inquire(self: Arc<Self>, mut rng: Xoshiro256PlusPlus) -> Result<()> {
        let all = Vec::from_iter(0..self.queries.len());
        let favourites = Vec::from_iter(all.sample(&mut rng, 3).copied());
        while self.rest().await {
            let among = if rng.random_bool(0.7) { &favourites } else { &all };
            self.ask(
                rng.random_range(..self.gateways.len()),
                among[rng.random_range(..among.len())],
            )
            .await?;
        }
        Ok(())
    }

    async fn ask(&self, gateway: usize, query: usize) -> Result<()> {
        let acknowledged = self.acknowledged.load(SeqCst);
        let request = &QueryRequest::new(self.queries[query].sql());
        let answer =
            self.insist(gateway, |it| it.ask(request)).await.context(request.sql.clone())?;
        let is_fresh = answer.complete && acknowledged <= answer.snapshot;
        ensure!(is_fresh, "snapshot {} was answered after {acknowledged}", answer.snapshot);
        self.answers.lock().push((query, answer));
        Ok(())
    }

    /// Gives the batches in the ledger's order, if the listing agrees with the receipts.
    async fn audit(&self) -> Result<Vec<Batch>> {
        for query in 0..self.queries.len() {
            self.ask(query, query).await?;
        }
        let listed = self.insist(0, |gateway| gateway.all_batches(Table::Keyed.name())).await?;
        let mut saved = std::mem::take(&mut *self.saved.lock());
        let batches = listed.into_iter().map(|listed| {
            let batch = saved.remove(&(listed.producer.clone(), listed.seq));
            let batch = batch
                .filter(|it| (it.snapshot, it.rows.len() as u64) == (listed.snapshot, listed.rows));
            batch.with_context(|| format!("no receipt bears out {listed:?}"))
        });
        let batches = batches.collect::<Result<Vec<_>>>()?;
        ensure!(saved.is_empty(), "{:?} are not listed", saved.keys());
        ensure!(batches.is_sorted_by_key(|batch| batch.snapshot), "the listing is out of order");
        Ok(batches)
    }

    fn check(&self, batches: &[Batch], verdict: &mut Verdict) {
        let answers = self.answers.lock();
        let judge = |(query, answer): &(usize, Answer)| -> Result<Errors, Complaint> {
            let query = &self.queries[*query];
            let mut held =
                batches[..batches.partition_point(|it| it.snapshot <= answer.snapshot)].to_vec();
            self.key.keep_winners(&mut held);
            let (mut truth, mut errors) = (Truth::new(query), Errors::new());
            held.iter().for_each(|batch| truth.add(&batch.rows));
            check_rows(query, answer, &truth, &mut errors).map(|()| errors).map_err(
                |(promise, fault)| {
                    (promise, format!("{} at snapshot {}: {fault}", query.sql(), answer.snapshot))
                },
            )
        };
        let mut errors = Errors::new();
        for outcome in answers.par_iter().map(judge).collect::<Vec<_>>() {
            match outcome {
                Ok(more) => errors.extend(more),
                Err((promise, fault)) => verdict.broken(promise, fault),
            }
        }
        check_misses(&errors, verdict);
        (verdict.batches, verdict.answers) = (batches.len(), answers.len());
    }
}
