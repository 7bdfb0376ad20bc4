//! Clients at work on a cluster, with every request written into a history.
//!
//! The same load runs against real processes and in the simulation. It waits only on tokio's
//! timers and draws only from its seed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tallyfold_client::{self as client, Answer, Failure, Listed, OnUnreachable, Receipt};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    check, clients, correctors,
    data::Table,
    history::{Ask, Call, Correction, Expect, Fault, History, List, Moment, Save, Visit},
    query::Query,
    transactions::{self, Connections},
};

/// How often something that must succeed in the end is tried.
const TRIES: usize = 8;

/// The doors of a cluster, numbered from zero.
pub trait Gateways: Send + Sync + 'static {
    /// How many there are.
    fn count(&self) -> usize;
    /// Whether a node, which need not be a gateway, still belongs to the cluster.
    fn is_member(&self, node: usize) -> bool;
    /// Saves a batch at a gateway or a worker. Its rows are those that `seed` gives. Also gives the
    /// node that the reply names as the producer's home.
    fn save(&self, node: usize, seed: u64, save: Save) -> impl Reply<(Receipt, Option<usize>)>;
    /// Makes a correction, and gives its snapshot. A worker takes any but a `DELETE`.
    fn correct(&self, node: usize, seed: u64, correction: Correction) -> impl Reply<u64>;
    /// Asks a query, or runs DDL.
    fn ask(&self, gateway: usize, query: client::QueryRequest) -> impl Reply<Answer>;
    /// Lists batches.
    fn list(&self, gateway: usize, list: List) -> impl Reply<Vec<Listed>>;
}

/// What a gateway will say.
pub trait Reply<T>: Future<Output = Result<T, Failure>> + Send {}
impl<T, F: Future<Output = Result<T, Failure>> + Send> Reply<T> for F {}

/// How hard the clients work.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Clients that send batches to the gateways.
    pub producers: u32,
    /// Clients that send most of their batches to the home that the cluster names.
    pub homing_producers: u32,
    /// Clients that ask.
    pub queriers: u32,
    /// The most rows in a batch.
    pub batch_rows: u32,
    /// Each client's mean rest between requests.
    pub rest: Duration,
    /// The time allowed for a request: ample, so that to miss it is a failure of the cluster.
    pub timeout: Duration,
}

/// A running load.
pub struct Load<G> {
    recorder: Arc<Recorder<G>>,
    clients: JoinSet<()>,
}

impl<G: Gateways> Load<G> {
    /// Makes the tables and sets the clients going.
    pub async fn start(gateways: G, seed: u64, pace: Pace) -> Result<Self> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let history = Mutex::new(History::new(seed, Query::repertoire(&mut rng)));
        let (began, moments, stop) = (Instant::now(), Mutex::new(0), CancellationToken::new());
        let recorder = Arc::new(Recorder {
            gateways,
            pace,
            stop,
            history,
            began,
            moments,
            homes: Mutex::default(),
        });
        for table in Table::ALL {
            recorder.define(&table.create()).await?;
        }
        recorder.define(&Table::Packed.create_rollup()).await?;
        recorder.define(&Table::Corrected.create()).await?;
        recorder.define(&Table::Corrected.create_rollup()).await?;
        let mut clients = JoinSet::new();
        for producer in 0..pace.producers {
            clients.spawn(clients::produce(recorder.clone(), producer, rng.random()));
        }
        for querier in 0..pace.queriers {
            let modes = clients::MODES[querier as usize % clients::MODES.len()];
            clients.spawn(clients::inquire(recorder.clone(), querier, modes, rng.random()));
        }
        for producer in pace.producers..pace.producers + pace.homing_producers {
            clients.spawn(clients::produce(recorder.clone(), producer, rng.random()));
        }
        for producer in 0..correctors::PRODUCERS {
            clients.spawn(correctors::correct(recorder.clone(), producer, rng.random()));
        }
        clients.spawn(correctors::inquire(recorder.clone(), rng.random()));
        // One more never says what to do. Its even number makes it patient.
        let querier = pace.queriers.next_multiple_of(2);
        clients.spawn(clients::inquire(recorder.clone(), querier, &[None], rng.random()));
        Ok(Self { recorder, clients })
    }

    /// Adds clients that run transactions, and that alter the load's tables.
    pub async fn with_transactions(mut self) -> Result<Self>
    where
        G: Connections,
    {
        for sql in transactions::SCHEMA {
            self.recorder.define(sql).await?;
        }
        let seed = self.recorder.history().seed;
        self.clients.spawn(transactions::work(self.recorder.clone(), seed));
        Ok(self)
    }

    /// Declares a rollup over a table that has rows already.
    pub async fn add_rollup(&self) -> Result<()> {
        self.recorder.define(&Table::Scattered.create_rollup()).await
    }

    /// Notes that a fault is about to strike.
    pub fn fault_begins(&self, name: String, victims: Vec<usize>, expect: Expect) {
        let (began, ended, healed) = (self.recorder.now(), Moment::NEVER, Moment::NEVER);
        let (cut_off, elections) = (Vec::new(), None);
        let fault = Fault { name, victims, cut_off, expect, began, ended, healed, elections };
        self.recorder.history().faults.push(fault);
    }

    /// Notes that the fault cuts these nodes off from most voters.
    pub fn fault_cuts_off(&self, nodes: &[usize]) {
        if let Some(fault) = self.recorder.history().faults.last_mut() {
            fault.cut_off.extend(nodes);
        }
    }

    /// Lets the fault last for `time`, and on until the clients have had the service that it must
    /// leave them, or have waited long for it in vain. Then notes that it is about to be undone.
    pub async fn fault_lasts(&self, time: Duration) {
        sleep(time).await;
        let give_up = Instant::now() + 4 * self.recorder.pace.timeout;
        while Instant::now() < give_up && !self.is_served() {
            sleep(Duration::from_millis(100)).await;
        }
        self.mark(|fault| &mut fault.ended);
    }

    /// Notes that the cluster has recovered from the fault.
    pub fn fault_healed(&self) {
        self.mark(|fault| &mut fault.healed);
    }

    /// Notes how many elections the last fault has set off.
    pub fn note_elections(&self, count: u64) {
        if let Some(fault) = self.recorder.history().faults.last_mut() {
            fault.elections = Some(count);
        }
    }

    fn is_served(&self) -> bool {
        let history = self.recorder.history();
        history.faults.last().is_none_or(|fault| check::was_served(&history, fault))
    }

    fn mark(&self, moment: fn(&mut Fault) -> &mut Moment) {
        if let Some(fault) = self.recorder.history().faults.last_mut() {
            *moment(fault) = self.recorder.now();
        }
    }

    /// Stops the clients, asks every query once more, and takes the closing listings.
    pub async fn finish(self) -> History {
        let Self { recorder, clients } = self;
        recorder.stop.cancel();
        clients.join_all().await;
        // The checker will report an audit that did not get through.
        recorder.audit().await.ok();
        recorder.history().clone()
    }
}

/// Makes requests, and records each.
pub(super) struct Recorder<G> {
    pub gateways: G,
    pub pace: Pace,
    pub stop: CancellationToken,
    history: Mutex<History>,
    began: Instant,
    moments: Mutex<u64>,
    pub homes: Mutex<Homes>,
}

/// The nodes that replies have named.
#[derive(Default)]
pub(super) struct Homes {
    /// The last for each table and producer.
    pub current: BTreeMap<(Table, u32), usize>,
    pub ever: BTreeSet<usize>,
}

/// Where a request goes, and after how long the client walks away if it is in a hurry.
#[derive(Clone, Copy)]
pub(super) struct Errand {
    pub gateway: usize,
    pub haste: Option<Duration>,
}

impl<G: Gateways> Recorder<G> {
    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    fn now(&self) -> Moment {
        let mut moments = self.moments.lock();
        *moments += 1;
        Moment { order: *moments, micros: self.began.elapsed().as_micros() as u64 }
    }

    pub async fn save(&self, errand: Errand, save: Save) -> Result<Receipt, Failure> {
        let seed = self.history().seed;
        let request = async {
            let (receipt, home) = self.gateways.save(errand.gateway, seed, save).await?;
            if let Some(home) = home {
                let mut homes = self.homes.lock();
                homes.current.insert((save.identity.table, save.identity.producer), home);
                homes.ever.insert(home);
            }
            Ok(receipt)
        };
        self.record(errand, save, request, |history| &mut history.saves).await
    }

    pub async fn ask(
        &self,
        errand: Errand,
        ask: Ask,
        token: Option<String>,
    ) -> Result<Answer, Failure> {
        let sql = self.history().queries[ask.query].sql();
        let query = client::QueryRequest { session: token, ..ask.with_sql(sql) };
        let request = async { self.gateways.ask(errand.gateway, query).await };
        self.record(errand, ask, request, |history| &mut history.asks).await
    }

    pub async fn correct(&self, errand: Errand, correction: Correction) -> Result<u64, Failure> {
        let seed = self.history().seed;
        let sent = correction.clone();
        let request = async { self.gateways.correct(errand.gateway, seed, correction).await };
        self.record(errand, sent, request, |history| &mut history.corrections).await
    }

    pub async fn ask_corrected(&self, errand: Errand, ask: Ask) -> Result<Answer, Failure> {
        let query = ask.with_sql(self.history().corrected_query(&ask).sql());
        let request = async { self.gateways.ask(errand.gateway, query).await };
        self.record(errand, ask, request, |history| &mut history.corrected_asks).await
    }

    pub async fn list(&self, errand: Errand, list: List) -> Result<Vec<Listed>, Failure> {
        let request = async { self.gateways.list(errand.gateway, list).await };
        self.record(errand, list, request, |history| &mut history.lists).await
    }

    /// A query with no session, which waits for a complete answer.
    pub fn plain(&self, query: usize) -> Ask {
        let timeout_ms = self.pace.timeout.as_millis() as u64;
        Ask {
            query,
            session: None,
            as_of: None,
            on_unreachable: Some(OnUnreachable::Wait),
            timeout_ms,
        }
    }

    pub async fn record<Sent, Got: Clone>(
        &self,
        errand: Errand,
        sent: Sent,
        request: impl Reply<Got>,
        calls: fn(&mut History) -> &mut Vec<Call<Sent, Got>>,
    ) -> Result<Got, Failure> {
        let start = self.now();
        let got = self.bounded(errand, request).await;
        let mut history = self.history();
        let hasty = errand.haste.is_some();
        let visit = Visit { gateway: errand.gateway, start, end: self.now(), hasty };
        calls(&mut history).push(Call { visit, sent, got: got.clone() });
        got
    }

    async fn bounded<T>(&self, errand: Errand, request: impl Reply<T>) -> Result<T, Failure> {
        // A patient client outwaits the gateway, so as to hear its reason for giving up.
        let patience = errand.haste.unwrap_or(self.pace.timeout * 3 / 2);
        let gave_up = |_| Err(Failure::Unanswered(format!("gave up after {patience:?}")));
        timeout(patience, request).await.unwrap_or_else(gave_up)
    }

    /// Tries one gateway after another, from `first` on.
    pub async fn insist<T, R: Reply<T>>(
        &self,
        first: usize,
        request: impl Fn(Errand) -> R,
    ) -> Result<T, Failure> {
        let mut attempt = 0;
        loop {
            let gateway = (first + attempt) % self.gateways.count();
            attempt += 1;
            match request(Errand { gateway, haste: None }).await {
                Err(failure) if failure.is_retryable() && attempt < TRIES => {}
                outcome => return outcome,
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    async fn define(&self, sql: &str) -> Result<()> {
        let ask = |to: Errand| {
            self.bounded(to, self.gateways.ask(to.gateway, client::QueryRequest::new(sql)))
        };
        self.insist(0, ask).await.map(drop).with_context(|| sql.to_owned())
    }

    async fn audit(&self) -> Result<(), Failure> {
        // Old batches must still be known for what they are, after all that has happened.
        let saves: Vec<_> = self.history().saves.iter().map(|call| call.sent).collect();
        for (at, &save) in saves.iter().step_by(saves.len() / 8 + 1).enumerate() {
            self.insist(at, |errand| self.save(errand, save)).await.ok();
        }
        let (queries, mut snapshot) = (self.history().queries.len(), 0);
        for query in 0..queries {
            let ask = |errand| self.ask(errand, self.plain(query), None);
            snapshot = self.insist(query, ask).await?.snapshot;
        }
        let corrected = correctors::queries(&self.history());
        for query in corrected {
            self.insist(query, |errand| self.ask_corrected(errand, self.plain(query))).await?;
        }
        for table in Table::ALL {
            let list = List { table, after: 0, snapshot, closing: true };
            self.insist(table as usize, |errand| self.list(errand, list)).await?;
        }
        Ok(())
    }
}
