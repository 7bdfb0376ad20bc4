//! Where a producer had best send its next batch. Only ever a hint: any gateway or worker takes any.
//!
//! It is the replica of the producer's partition that stands in this node's site. One that is too heavy
//! for a partition is sent to each of its own in turn. A producer whose next batch may go anywhere, as an editor's
//! does, or whose replica does not answer, is sent to a gateway. A worker would have as many copies to send,
//! and its commit to relay besides.
//!
//! The ledger does not record where clients reach a node, since that may change at any restart. A node
//! is asked for its URL when it is first named, and again now and then.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_model::NodeId;
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::{Intake, Shared};

const REFRESH_EVERY: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an acknowledgement waits for a URL that is not known yet.
const PATIENCE: Duration = Duration::from_millis(50);

impl Intake {
    /// The URL of the node to which a producer had best send its next batch for a table.
    pub async fn home_url(&self, table: &str, producer: &str) -> Option<Arc<str>> {
        let Shared { ledger, net, urls, .. } = &*self.0;
        // A worker relays through another site while its own has no gateway. A producer that was
        // sent there would be given homes there, and never come back.
        let layout = ledger.layout();
        let is_near = |gateway: &NodeId| layout.site(*gateway) == layout.site(net.me());
        let near_gateway = ledger.relaying_gateway().filter(is_near);
        let preferred = [self.0.near_replica(table, producer), near_gateway];
        for node in preferred.into_iter().flatten().chain([net.me()]) {
            if let Some(url) = urls.of(node).await {
                return Some(url);
            }
        }
        None
    }
}

impl Shared {
    fn near_replica(&self, table: &str, producer: &str) -> Option<NodeId> {
        let table = self.ledger.catalog().table(table).ok()?.id;
        let layout = self.ledger.layout();
        let home = self.home_of_producer(table, producer);
        let home = home.filter(|_| !self.sends_everywhere(table, producer))?;
        let partition = layout.partitions.get(&home)?;
        let mut near = partition.replicas.clone();
        near.retain(|&node| layout.site(node) == layout.site(self.net.me()));
        near.retain(|&node| !self.net.is_suspect(node));
        // Where a site has several replicas, they share the producers.
        let lot = xxh3_64(producer.as_bytes()).checked_rem(near.len() as u64)?;
        self.seems_reachable(partition).then(|| near[lot as usize])
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct AskUrl;

impl Request for AskUrl {
    type Reply = Option<String>;
    const METHOD: Method = Method { id: 55, purpose: Purpose::Maintenance, cancellable: true };
}

/// Where producers reach each node.
pub struct Urls {
    host: Host,
    net: Net,
    known: Arc<Mutex<BTreeMap<NodeId, Known>>>,
}

struct Known {
    url: Option<Arc<str>>,
    asked: Instant,
}

impl Urls {
    pub fn start(host: Host, net: Net, own: Option<String>) -> Self {
        net.serve(move |_, AskUrl| std::future::ready(Ok(own.clone())));
        Self { host, net, known: Arc::default() }
    }

    async fn of(&self, node: NodeId) -> Option<Arc<str>> {
        let url = || self.known.lock().get(&node).map(|known| known.url.clone());
        match self.known.lock().get_mut(&node) {
            Some(known) if known.asked.elapsed() < REFRESH_EVERY => return known.url.clone(),
            Some(known) => known.asked = Instant::now(),
            None => {}
        }
        let (answered, answer) = tokio::sync::oneshot::channel::<()>();
        let call = self.net.call(node, &AskUrl, CALL_TIMEOUT);
        let known = self.known.clone();
        self.host.spawn(async move {
            if let Ok(url) = call.await {
                known
                    .lock()
                    .insert(node, Known { url: url.map(Into::into), asked: Instant::now() });
            }
            drop(answered);
        });
        if url().is_none() {
            timeout(PATIENCE, answer).await.ok();
        }
        url().flatten()
    }
}
