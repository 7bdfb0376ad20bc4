//! Calls whose work may take any time.
//!
//! A caller cannot tell long work from a call that was lost, so any timeout is too short for the one or too
//! long for the other. Instead it [repeats](call_until_answered) the call and keeps the earlier ones open,
//! and the callee lets each repeat [join](Jobs::join) the work that is under way. The work must itself fail
//! if it makes no progress.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures::future::select_all;
use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::{Error, NodeId, Result};
use tallyfold_net::{Net, Request};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::ask_holder;

/// The pauses double, since a node of an earlier release may do the work once for each call.
const FIRST_PAUSE: Duration = Duration::from_secs(15);
const LONGEST_PAUSE: Duration = Duration::from_secs(900);
const MOST_OPEN_CALLS: u32 = 8;
/// A replica gives its work up once that has made no progress for this long.
pub const LONGEST_STANDSTILL: Duration = Duration::from_secs(300);

/// Calls a node until it answers, fails or falls silent.
pub async fn call_until_answered<R: Request + Sync>(
    net: &Net,
    node: NodeId,
    request: &R,
) -> Result<R::Reply> {
    let (mut open, mut pause) = (VecDeque::new(), FIRST_PAUSE);
    // A call is dropped before it times out, which would make the node suspect.
    let beyond_its_life = LONGEST_PAUSE * (MOST_OPEN_CALLS + 1);
    loop {
        open.push_front(Box::pin(ask_holder(net, node, request, beyond_its_life)));
        open.truncate(MOST_OPEN_CALLS as usize);
        if let Ok((reply, ..)) = timeout(pause, select_all(&mut open)).await {
            return reply;
        }
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

type Outcome<T> = watch::Sender<Option<Result<T>>>;

/// The work that is under way for one kind of call.
pub struct Jobs<K, T> {
    host: Host,
    /// How long a job goes on without a caller.
    grace: Duration,
    running: Arc<Mutex<BTreeMap<K, Outcome<T>>>>,
}

impl<K: Copy + Ord + Send + 'static, T: Clone + Send + Sync + 'static> Jobs<K, T> {
    pub fn new(host: Host, grace: Duration) -> Self {
        Self { host, grace, running: Arc::default() }
    }

    /// The outcome of the job with this key. `work` is begun only if there is none.
    pub async fn join(
        &self,
        key: K,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (mut heard, new) = {
            let mut running = self.running.lock();
            let is_new = !running.contains_key(&key);
            let outcome = running.entry(key).or_default();
            (outcome.subscribe(), is_new.then(|| outcome.clone()))
        };
        if let Some(outcome) = new {
            let (running, grace) = (self.running.clone(), self.grace);
            self.host.spawn(async move {
                let done = tokio::select! {
                    biased;
                    done = work => Some(done),
                    () = abandoned(&outcome, grace) => None,
                };
                running.lock().remove(&key);
                outcome.send_replace(done);
            });
        }
        let done = heard.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        done.unwrap_or_else(|| Err(Error::unavailable("the work was cancelled")))
    }
}

async fn abandoned<T>(outcome: &Outcome<T>, grace: Duration) {
    loop {
        outcome.closed().await;
        sleep(grace).await;
        if outcome.is_closed() {
            return;
        }
    }
}
