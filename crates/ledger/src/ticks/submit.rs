//! A request's side of a tick: it is tried again through elections, unless its token is revoked meanwhile.

use std::{cell::Cell, sync::atomic::Ordering::SeqCst, time::Duration};

use tallyfold_model::{Code, Error, Result, Snapshot, TokenHash, Version};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Lane, Reply, overloaded};
use crate::{consensus::unavailable, node::Node, rules::Command, storage::encoded_bytes};

const LARGEST_REQUEST_BYTES: usize = 64 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(40);
/// How long a client's request may go on before its token is looked up again.
pub const TOKEN_RECHECK: Duration = Duration::from_millis(100);
/// In so long the farthest replica hears of a revocation, and gets its commands through.
const CATCH_UP: Duration = Duration::from_secs(4);

/// When a replica heard of the first and the last of some revocations that left no time to catch up.
#[derive(Clone, Copy)]
pub(crate) struct Revocations {
    first: Instant,
    last: Instant,
}

impl Revocations {
    /// The run that ends with one that is heard of now.
    pub fn after(earlier: Option<Self>) -> Self {
        let last = Instant::now();
        Self {
            first: earlier.filter(|it| last < it.last + CATCH_UP).map_or(last, |it| it.first),
            last,
        }
    }

    /// When the next may be sent, if the run is long. By then it has ended for every replica.
    fn rest_until(self) -> Option<Instant> {
        (self.first + CATCH_UP / 2 < self.last).then(|| self.last + CATCH_UP * 5 / 4)
    }
}

tokio::task_local! {
    /// Whether the request that [`Node::unless_resent`] runs has submitted any command.
    static HAS_SUBMITTED: Cell<bool>;
    static TOKEN: Option<TokenHash>;
}

/// Runs a request that another node has let in and may be unable to call back. It sends no command
/// once its token is revoked.
pub fn unless_revoked<F: Future>(
    token: Option<TokenHash>,
    request: F,
) -> impl Future<Output = F::Output> {
    TOKEN.scope(token, request)
}

impl Node {
    /// Has the leader carry out commands, trying again through elections for as long as it takes.
    pub async fn submit(&self, commands: Vec<Command>) -> Result<Reply> {
        HAS_SUBMITTED.try_with(|it| it.set(true)).ok();
        self.submit_in(self.ticks.lane_for(&commands), commands).await
    }

    /// Runs a request whose commands have no nonce. If one was sent twice, the second may have been
    /// refused though the first took effect. A refusal then proves nothing, and the outcome is unknown.
    pub async fn unless_resent<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let before = self.ticks.resends.load(SeqCst);
        let noting = async { (request.await, HAS_SUBMITTED.with(Cell::get)) };
        let (outcome, has_submitted) = HAS_SUBMITTED.scope(Cell::new(false), noting).await;
        match has_submitted && self.ticks.resends.load(SeqCst) != before {
            true => outcome.map_err(Error::after_lost_answer),
            false => outcome,
        }
    }

    /// Each revocation turns away all commands that are on their way, so a long run of them must pause.
    pub async fn rest_from_revocations(&self) {
        let rested = || self.revocations.lock().and_then(Revocations::rest_until);
        while let Some(until) = rested().filter(|&it| Instant::now() < it) {
            sleep_until(until).await;
        }
    }

    /// A snapshot that holds all that was acknowledged before this call. This replica has applied it.
    pub async fn linearizable_read(&self, lane: Lane) -> Result<Snapshot> {
        let (snapshot, _) = self.submit_in(lane, Vec::new()).await?;
        self.reached(snapshot).await;
        Ok(snapshot)
    }

    async fn submit_in(&self, lane: Lane, commands: Vec<Command>) -> Result<Reply> {
        let versions = self.cluster.net.versions();
        let logged = |command: Command| command.into_logged(versions.has(Version::V12));
        let commands = Vec::from_iter(commands.into_iter().map(logged));
        if encoded_bytes(&commands) > LARGEST_REQUEST_BYTES {
            let message = format!("the ledger takes up to {LARGEST_REQUEST_BYTES} bytes at once");
            return Err(Error::new(Code::TooLarge, message));
        }
        if let Some(needed) = commands.iter().map(Command::since).max() {
            versions.require(needed)?;
        }
        let _waiting = self.ticks.waiting.try_acquire().map_err(|_| overloaded())?;
        loop {
            if let Some(refusal) = self.cluster.refusal.get() {
                return Err(unavailable(refusal));
            }
            if let Err(stopped) = self.check_memory() {
                // Many callers try again at once.
                sleep(RETRY_PAUSE).await;
                return Err(stopped);
            }
            let last_revocation = self.state(|state| state.tokens.last_revocation);
            // After that, so that no revocation falls between the two.
            if let Ok(Some(token)) = TOKEN.try_with(|it| *it)
                && !self.state(|state| state.tokens.by_hash.contains_key(&token))
            {
                // It is no refusal: an earlier try may have taken effect, or this replica may lag.
                return Err(unavailable("the token is unknown here, or has been revoked"));
            }
            // The requests of that token are dropped meanwhile. Nothing could call their commands back.
            let rechecked = self.revocations.lock().map(|it| it.last + TOKEN_RECHECK * 3 / 2);
            if let Some(until) = rechecked.filter(|&it| !commands.is_empty() && Instant::now() < it)
            {
                sleep_until(until).await;
            }
            let tried = *self.leader.borrow();
            match self.ticks.once(lane, last_revocation, commands.clone()).await {
                Err(Error { code: Code::Unavailable | Code::Timeout, .. })
                    if !self.ticks.queue.is_closed() =>
                {
                    self.ticks.note_resend(&commands);
                    let mut leaders = self.leader.subscribe();
                    let successor = leaders.wait_for(|leader| leader.is_some() && *leader != tried);
                    let _ = timeout(RETRY_PAUSE, successor).await;
                }
                // An earlier try may have taken effect, so this must not pass for a refusal.
                Err(error) if !error.code.is_retryable() => return Err(unavailable(error)),
                reply => return reply,
            }
        }
    }
}
