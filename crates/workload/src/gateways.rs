//! A cluster's gateways, used as a careful client uses them: in turn, passing over any that has
//! stopped answering, and trying again elsewhere when that is safe.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use crate::client::{Client, Failure, Format, Question, Receipt};

/// How long a request is tried again before the client gives up.
const PATIENCE: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// The outcome of a request, and what it took.
#[derive(Debug)]
pub struct Tried<T> {
    /// The last attempt's.
    pub outcome: Result<T, Failure>,
    /// How many attempts failed before it.
    pub retries: u32,
}

/// The gateways of one cluster.
#[derive(Debug)]
pub struct Gateways {
    all: Vec<Arc<Gateway>>,
    // Apart, so that neither can fall into step with the other and favour one gateway.
    write_turn: AtomicUsize,
    query_turn: AtomicUsize,
}

#[derive(Debug)]
struct Gateway {
    client: Client,
    silent: AtomicBool,
}

impl Gateways {
    /// There must be at least one.
    pub fn new(clients: impl IntoIterator<Item = Client>) -> Self {
        let gateway = |client| Arc::new(Gateway { client, silent: false.into() });
        let all: Vec<_> = clients.into_iter().map(gateway).collect();
        assert!(!all.is_empty(), "a cluster has a gateway");
        Self { all, write_turn: 0.into(), query_turn: 0.into() }
    }

    /// Each gateway, whether or not it answers.
    pub fn clients(&self) -> impl Iterator<Item = &Client> + Clone {
        self.all.iter().map(|gateway| &gateway.client)
    }

    /// A gateway that is thought to answer.
    pub fn any(&self) -> &Client {
        &self.next(&self.query_turn).client
    }

    /// Saves an Arrow stream, and sends it again for as long as its fate is unknown.
    pub async fn put(
        &self,
        table: &str,
        producer: &str,
        seq: u64,
        body: &Bytes,
        timeout: Duration,
    ) -> Tried<Receipt> {
        let attempt = |client: &Client| {
            let client = client.with_timeout(timeout);
            async move { client.put(table, producer, seq, Format::Arrow, body.clone()).await }
        };
        self.persist(&self.write_turn, attempt, Failure::is_retryable).await
    }

    /// Asks, and goes elsewhere only if a gateway is silent: a refusal is the cluster's answer.
    pub async fn ask(&self, question: &Question) -> Tried<Bytes> {
        let attempt = |client: &Client| {
            let client = client.clone();
            async move { client.ask_unparsed(question).await }
        };
        let is_silence = |failure: &Failure| matches!(failure, Failure::Unanswered(_));
        self.persist(&self.query_turn, attempt, is_silence).await
    }

    async fn persist<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        turn: &AtomicUsize,
        attempt: impl Fn(&Client) -> Attempt,
        is_worth_retrying: impl Fn(&Failure) -> bool,
    ) -> Tried<T> {
        let (began, mut pause, mut retries) = (Instant::now(), FIRST_PAUSE, 0);
        loop {
            let gateway = self.next(turn);
            let outcome = attempt(&gateway.client).await;
            if let Err(Failure::Unanswered(_)) = outcome {
                gateway.pass_over();
            }
            if !outcome.as_ref().is_err_and(&is_worth_retrying) || began.elapsed() > PATIENCE {
                return Tried { outcome, retries };
            }
            sleep(pause).await;
            (pause, retries) = (LONGEST_PAUSE.min(pause * 2), retries + 1);
        }
    }

    /// The next in turn that is not silent, or simply the next if all are.
    fn next(&self, turn: &AtomicUsize) -> &Arc<Gateway> {
        let next = || &self.all[turn.fetch_add(1, Relaxed) % self.all.len()];
        let mut candidates = std::iter::repeat_with(next).take(self.all.len());
        candidates.find(|gateway| !gateway.silent.load(Relaxed)).unwrap_or_else(next)
    }
}

impl Gateway {
    /// Leaves it out until it is ready, as a load balancer would.
    fn pass_over(self: &Arc<Self>) {
        if self.silent.swap(true, Relaxed) {
            return;
        }
        let watched = Arc::downgrade(self);
        tokio::spawn(async move {
            while let Some(gateway) = watched.upgrade() {
                if gateway.client.with_timeout(LONGEST_PAUSE).get("/readyz").await.is_ok() {
                    return gateway.silent.store(false, Relaxed);
                }
                sleep(LONGEST_PAUSE).await;
            }
        });
    }
}
