//! The delta contexts that a replica keeps, each under the attempt whose delta left it.
//!
//! A sender sends a producer's next delta without waiting for the reply to the last. So the context
//! that a delta needs may be missing only because the delta before it is still being decoded, or has
//! been overtaken on the way. It is then worth a short wait.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyfold_codec::DeltaContext;
use tallyfold_model::Attempt;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::cache::Cache;

/// How long a delta waits for the one before it to arrive. A context that is really lost costs this
/// much more than the round trip for the whole copy.
const ARRIVAL_WAIT: Duration = Duration::from_millis(5);
/// How long it then waits for that one to be decoded. This is well within the sender's patience.
const DECODING_WAIT: Duration = Duration::from_millis(500);

pub struct Contexts {
    cache: Mutex<Cache<Attempt, Arc<DeltaContext>>>,
    /// The attempts that have arrived and may yet leave a context, each with a signal for its end.
    announced: Mutex<BTreeMap<Attempt, CancellationToken>>,
}

/// An attempt that may yet leave a context. Dropping it says that it will not.
pub struct Announced<'a> {
    contexts: &'a Contexts,
    attempt: Attempt,
}

impl Contexts {
    pub fn new(budget_bytes: usize) -> Self {
        Self { cache: Cache::new(budget_bytes).into(), announced: Mutex::default() }
    }

    pub fn announce(&self, attempt: Attempt) -> Announced<'_> {
        self.announced.lock().entry(attempt).or_default();
        Announced { contexts: self, attempt }
    }

    /// Breaks every chain of deltas. None is taken up or put back between that and `meanwhile`.
    pub fn clear(&self, meanwhile: impl FnOnce()) {
        let mut cache = self.cache.lock();
        meanwhile();
        for attempt in Vec::from_iter(cache.iter().map(|(&attempt, _)| attempt)) {
            cache.take(&attempt);
        }
    }

    /// The context that an attempt has left, or is about to.
    pub async fn take(&self, after: Attempt) -> Option<Arc<DeltaContext>> {
        if let Some(context) = self.take_once_decoded(after).await {
            return Some(context);
        }
        sleep(ARRIVAL_WAIT).await;
        self.take_once_decoded(after).await
    }

    async fn take_once_decoded(&self, after: Attempt) -> Option<Arc<DeltaContext>> {
        let decoded = self.announced.lock().get(&after).cloned();
        if let Some(decoded) = decoded {
            timeout(DECODING_WAIT, decoded.cancelled()).await.ok();
        }
        self.cache.lock().take(&after)
    }
}

impl Announced<'_> {
    /// No [`Contexts::clear`] comes between the question and the putting.
    pub fn put_if(self, context: Arc<DeltaContext>, is_current: impl FnOnce() -> bool) {
        let bytes = context.bytes();
        let mut cache = self.contexts.cache.lock();
        if is_current() {
            cache.put(self.attempt, context, bytes);
        }
    }
}

impl Drop for Announced<'_> {
    fn drop(&mut self) {
        if let Some(decoded) = self.contexts.announced.lock().remove(&self.attempt) {
            decoded.cancel();
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_model::WriterId;

    use super::*;

    const ATTEMPT: Attempt = Attempt { writer: WriterId(1), serial: 0 };

    #[test]
    fn no_chain_can_be_taken_up_between_the_forgetting_of_bases_and_that_of_chains() {
        let contexts = Contexts::new(1 << 20);
        contexts.announce(ATTEMPT).put_if(Arc::default(), || true);
        let mut was_locked = false;
        contexts.clear(|| was_locked = contexts.cache.is_locked());
        assert!(was_locked && contexts.cache.lock().take(&ATTEMPT).is_none());
    }

    #[test]
    fn no_erasure_can_come_between_the_judging_of_a_chain_and_its_keeping() {
        for is_current in [false, true] {
            let contexts = Contexts::new(1 << 20);
            contexts.announce(ATTEMPT).put_if(Arc::default(), || {
                assert!(contexts.cache.is_locked());
                is_current
            });
            assert_eq!(contexts.cache.lock().take(&ATTEMPT).is_some(), is_current);
        }
    }
}
