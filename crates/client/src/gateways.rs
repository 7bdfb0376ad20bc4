//! A cluster's gateways, used as a careful client uses them: in turn, passing over any that has
//! stopped answering, and trying again elsewhere when that is safe.
//!
//! A batch goes to the home that the reply to its producer's last one named. If that fails, the batch
//! goes to a gateway, whose reply names a new one.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::Url;
use tokio::time::{Instant, sleep};

use crate::{Client, Failure, Format, QueryRequest, Receipt, Saved};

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
    /// The port of the first attempt's node, which tells the nodes of one machine apart.
    pub first_port: Option<u16>,
}

impl Tried<Saved> {
    fn receipt(self) -> Tried<Receipt> {
        let Self { outcome, retries, first_port } = self;
        Tried { outcome: outcome.map(|saved| saved.receipt), retries, first_port }
    }
}

/// The gateways of one cluster.
#[derive(Debug)]
pub struct Gateways {
    all: Vec<Arc<Node>>,
    // Apart, so that neither can fall into step with the other and favour one gateway.
    write_turn: AtomicUsize,
    query_turn: AtomicUsize,
    /// None if hints are ignored.
    homes: Option<Mutex<Homes>>,
}

#[derive(Debug)]
struct Node {
    client: Client,
    silent: AtomicBool,
}

#[derive(Debug, Default)]
struct Homes {
    by_url: HashMap<String, Arc<Node>>,
    /// By table and producer.
    of_producer: HashMap<(String, String), Arc<Node>>,
}

impl Gateways {
    /// There must be at least one.
    pub fn new(clients: impl IntoIterator<Item = Client>) -> Self {
        let all: Vec<_> = clients.into_iter().map(Node::new).collect();
        assert!(!all.is_empty(), "a cluster has a gateway");
        let homes = Some(Mutex::default());
        Self { all, write_turn: 0.into(), query_turn: 0.into(), homes }
    }

    /// The same gateways, to which all batches go in turn.
    pub fn ignoring_hints(self) -> Self {
        Self { homes: None, ..self }
    }

    /// Leaves the first so many gateways out until they are ready, since they have just failed.
    pub fn passing_over(self, count: usize) -> Self {
        self.all.iter().take(count).for_each(Node::pass_over);
        self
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
            async move { client.put_for_hint(table, producer, seq, Format::Arrow, body.clone()).await }
        };
        self.save(table, producer, attempt).await.receipt()
    }

    /// The same in the place of another batch of the producer, whose seq is the second.
    pub async fn replace(
        &self,
        table: &str,
        producer: &str,
        seqs: (u64, u64),
        body: &Bytes,
        timeout: Duration,
    ) -> Tried<Receipt> {
        let attempt = |client: &Client| {
            let client = client.with_timeout(timeout);
            async move { client.replace(table, producer, seqs, Format::Arrow, body.clone()).await }
        };
        self.save(table, producer, attempt).await.receipt()
    }

    /// Saves a producer's batch by any request that is safe to repeat, at its home if it has one.
    pub async fn save<Attempt: Future<Output = Result<Saved, Failure>>>(
        &self,
        table: &str,
        producer: &str,
        attempt: impl Fn(&Client) -> Attempt,
    ) -> Tried<Saved> {
        let key = (table.to_owned(), producer.to_owned());
        let home =
            self.homes.as_ref().and_then(|homes| homes.lock().of_producer.get(&key).cloned());
        let mut is_first = true;
        // While no gateway answers either, the whole cluster is down, and the home is no worse a bet.
        let nodes = std::iter::repeat_with(|| {
            let is_first = std::mem::take(&mut is_first);
            let is_worth_trying = |home: &&Arc<Node>| {
                (is_first && !home.is_silent()) || self.all.iter().all(|it| it.is_silent())
            };
            home.as_ref()
                .filter(is_worth_trying)
                .unwrap_or_else(|| self.next(&self.write_turn))
                .clone()
        });
        let tried = persist(nodes, attempt, Failure::is_retryable).await;
        let hint = tried.outcome.as_ref().ok().and_then(|saved| saved.home.as_deref());
        if let Some(homes) = &self.homes {
            homes.lock().follow(key, hint, &self.all[0].client);
        }
        tried
    }

    /// Asks, and goes elsewhere only if a gateway is silent: a refusal is the cluster's answer.
    pub async fn ask(&self, query: &QueryRequest) -> Tried<Bytes> {
        let attempt = |client: &Client| {
            let client = client.clone();
            async move { client.ask_unparsed(query).await }
        };
        let is_silence = |failure: &Failure| matches!(failure, Failure::Unanswered(_));
        let gateways = std::iter::repeat_with(|| self.next(&self.query_turn).clone());
        persist(gateways, attempt, is_silence).await
    }

    /// Makes any other request that is safe to repeat, at one gateway after another.
    pub async fn request<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        attempt: impl Fn(&Client) -> Attempt,
    ) -> Tried<T> {
        let gateways = std::iter::repeat_with(|| self.next(&self.query_turn).clone());
        persist(gateways, attempt, Failure::is_retryable).await
    }

    /// The next in turn that is not silent, or simply the next if all are.
    fn next(&self, turn: &AtomicUsize) -> &Arc<Node> {
        let next = || &self.all[turn.fetch_add(1, Relaxed) % self.all.len()];
        let mut candidates = std::iter::repeat_with(next).take(self.all.len());
        candidates.find(|gateway| !gateway.is_silent()).unwrap_or_else(next)
    }
}

/// Tries one of endless `nodes` after another.
async fn persist<T, Attempt: Future<Output = Result<T, Failure>>>(
    mut nodes: impl Iterator<Item = Arc<Node>>,
    attempt: impl Fn(&Client) -> Attempt,
    is_worth_retrying: impl Fn(&Failure) -> bool,
) -> Tried<T> {
    let mut first_failure = None;
    let mut pause = FIRST_PAUSE;
    let (mut retries, mut first_port) = (0, None);
    loop {
        let node = nodes.next().expect("the gateways take turns for ever");
        first_port = first_port.or_else(|| Url::parse(node.client.url()).ok()?.port());
        let outcome = attempt(&node.client).await;
        if let Err(Failure::Unanswered(_)) = outcome {
            node.pass_over();
        }
        // The first attempt may have taken any time, over a slow link or at a frozen node.
        let is_weary = first_failure.get_or_insert_with(Instant::now).elapsed() > PATIENCE;
        if !outcome.as_ref().is_err_and(&is_worth_retrying) || is_weary {
            return Tried { outcome, retries, first_port };
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
        retries += 1;
    }
}

impl Homes {
    fn follow(&mut self, key: (String, String), hint: Option<&str>, gateway: &Client) {
        match hint.and_then(|url| self.node_at(url, gateway)) {
            Some(home) => self.of_producer.insert(key, home),
            None => self.of_producer.remove(&key),
        };
    }

    /// A new node is used only once it has answered, since a firewall may let through only gateways.
    fn node_at(&mut self, url: &str, gateway: &Client) -> Option<Arc<Node>> {
        if !self.by_url.contains_key(url) {
            let node = Node::new(gateway.sibling(url)?);
            node.pass_over();
            self.by_url.insert(url.into(), node);
        }
        self.by_url.get(url).cloned()
    }
}

impl Node {
    fn new(client: Client) -> Arc<Self> {
        Arc::new(Self { client, silent: false.into() })
    }

    fn is_silent(&self) -> bool {
        self.silent.load(Relaxed)
    }

    /// Leaves it out until it is ready, as a load balancer would.
    fn pass_over(self: &Arc<Self>) {
        if self.silent.swap(true, Relaxed) {
            return;
        }
        let watched = Arc::downgrade(self);
        tokio::spawn(async move {
            while let Some(node) = watched.upgrade() {
                if node.client.with_timeout(LONGEST_PAUSE).get("/readyz").await.is_ok() {
                    return node.silent.store(false, Relaxed);
                }
                sleep(LONGEST_PAUSE).await;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_port_of_a_home_is_known_though_its_url_has_a_path() {
        let home = Client::new("127.0.0.1:1").sibling("http://127.0.0.1:7001/c/5c03e7a1").unwrap();
        let tried = persist([Node::new(home)].into_iter(), |_| async { Ok(()) }, |_| false).await;
        assert_eq!(tried.first_port, Some(7001));
    }
}
