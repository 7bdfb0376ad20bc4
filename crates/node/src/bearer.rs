//! Keeps a request from outlasting its token.
//!
//! Whoever revokes a token waits for its [lease](crate::TOKEN_LEASE) and a little longer. A request makes
//! progress only for [`RECHECK`] after its token was last asked for, and so has stopped by then.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Result, Rights};
use tallyfold_query::QueryRequest;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// How long work goes on before its token is asked for again.
pub const RECHECK: Duration = tallyfold_ledger::TOKEN_RECHECK;
/// The same for a client that only holds something.
const IDLE_RECHECK: Duration = Duration::from_secs(2);
/// Work gets on even if each check takes longer than that.
const SHORTEST_TURN: Duration = Duration::from_millis(5);

/// A client, as far as its token goes. The default is one of an open node, which has none. Cheap to clone.
#[derive(Clone, Default)]
pub struct Bearer(Option<Arc<Token>>);

struct Token {
    digest: u64,
    rights: Box<dyn Fn() -> BoxFuture<'static, Result<Rights>> + Send + Sync>,
    next_check: Mutex<Instant>,
    patient_until: Mutex<Option<Instant>>,
}

impl Token {
    async fn check(&self) -> Result<()> {
        let Some(deadline) = self.patient_until.lock().filter(|&it| Instant::now() < it) else {
            return (self.rights)().await.map(drop);
        };
        let trying = async {
            loop {
                match (self.rights)().await {
                    Err(Error { code: Code::Unavailable, .. }) => sleep(RECHECK).await,
                    outcome => return outcome.map(drop),
                }
            }
        };
        timeout_at(deadline, trying).await.map_err(|_| Error::unavailable(Error::NO_LEDGER))?
    }
}

impl Bearer {
    /// One that has shown this secret. `rights` fails once it is revoked.
    pub fn new(
        secret: &str,
        rights: impl Fn() -> BoxFuture<'static, Result<Rights>> + Send + Sync + 'static,
    ) -> Self {
        let mut hasher = DefaultHasher::new();
        secret.hash(&mut hasher);
        let next_check = Mutex::new(Instant::now());
        Self(Some(Arc::new(Token {
            digest: hasher.finish(),
            rights: Box::new(rights),
            next_check,
            patient_until: Mutex::default(),
        })))
    }

    /// Tells its token from others.
    pub fn digest(&self) -> Option<u64> {
        self.0.as_ref().map(|token| token.digest)
    }

    /// If a query has asked to wait, its work only pauses while the token cannot be checked, until its timeout.
    pub fn wait_as(&self, request: &QueryRequest) {
        if let Some(token) = &self.0 {
            *token.patient_until.lock() = request.insists_on_waiting.then(|| request.deadline());
        }
    }

    /// Returns soon after the token has been revoked, and never because it cannot be checked.
    pub async fn revoked(&self) -> Error {
        let Some(token) = &self.0 else { return std::future::pending().await };
        loop {
            sleep(IDLE_RECHECK).await;
            if let Err(why @ Error { code: Code::Unauthenticated, .. }) = (token.rights)().await {
                return why;
            }
        }
    }

    /// Does some work, but drops it if the token is revoked or can no longer be checked.
    pub async fn while_honoured<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let mut work = pin!(work);
        let Some(token) = &self.0 else { return Ok(work.await) };
        loop {
            let asked = Instant::now();
            let mut next_check = *token.next_check.lock();
            if next_check <= asked {
                token.check().await?;
                next_check = (asked + RECHECK).max(Instant::now() + SHORTEST_TURN);
                *token.next_check.lock() = next_check;
            }
            tokio::select! {
                biased;
                () = sleep_until(next_check) => {}
                done = &mut work => return Ok(done),
            }
        }
    }
}
