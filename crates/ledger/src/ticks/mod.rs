//! Gathers commands and reads so that they share messages.
//!
//! Every replica has one queue. Each tick it sends all that waits there to the leader, in whose
//! queue it joins the others' and becomes one log entry. A read is a request with no commands. The
//! entry was proposed after it arrived, so all that had been committed by then lies before the entry,
//! and the read gets the snapshot just before it. A result that was computed for one tick thus also
//! serves the reads of the next.
//!
//! Only a tick with nothing to write needs a round of heartbeats to prove that the leader still leads.
//! No clock is trusted either way. Those need no disk, so the reads of a tick that is late go on by themselves.
//!
//! When a tick leaves is for the [`GroupCommit`] to say. Requests that cannot wait for that have a
//! second queue, the *express* lane, whose ticks follow each other as fast as they are answered.

mod hand_in;
mod sending;
mod submit;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_model::{Code, Error, NodeId, Result, Snapshot};
use tokio::{
    sync::{Notify, OnceCell, Semaphore, mpsc, oneshot},
    time::Instant,
};

pub use self::submit::{TOKEN_RECHECK, unless_revoked};
pub(crate) use self::{hand_in::serve, sending::run, submit::Revocations};
use crate::{
    Arrival, Beat,
    consensus::{Answers, unavailable},
    group_commit::GroupCommit,
    rules::Command,
};

const MOST_WAITING: usize = 16_384;

/// A snapshot that holds all that was acknowledged before a request, and its commands' answers.
type Reply = (Snapshot, Answers);
type Answered = Arc<OnceCell<Result<Reply>>>;

/// Which queue a request takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Regular,
    Express,
}

pub(crate) struct Job {
    /// The last one that its sender knew of. After a later one, it may be the work of a revoked token.
    last_revocation: Snapshot,
    commands: Vec<Command>,
    reply: oneshot::Sender<Result<Reply>>,
}

pub(crate) struct Ticks {
    queue: mpsc::Sender<Job>,
    express: mpsc::Sender<Job>,
    waiting: Semaphore,
    pace: Mutex<Pace>,
    group_commit: Mutex<GroupCommit>,
    /// Ends the wait for a beat.
    cut_short: Notify,
    /// How often commands have gone unanswered, and so may have been sent more than once.
    resends: AtomicU64,
    /// The snapshot of the last answer, which this replica may have yet to apply.
    last_answered: Mutex<Snapshot>,
    /// Held while an entry [activates a version](crate::node::Node::finalize_again). Such an entry declares that version
    /// for every member, so a second one would undo the members' own declarations in between.
    finalizing: tokio::sync::Mutex<()>,
    /// The answers to come for the ticks that others have handed in, by sender and nonce.
    awaited: Mutex<BTreeMap<(NodeId, u32), Answered>>,
}

/// The far ends of the two queues, for [`run`].
pub(crate) struct Queues {
    regular: mpsc::Receiver<Job>,
    express: mpsc::Receiver<Job>,
}

/// How long the last ticks took.
#[derive(Default)]
struct Pace {
    read: Duration,
    write: Duration,
    is_late: bool,
}

impl Pace {
    fn of(&mut self, commands: &[Command]) -> &mut Duration {
        if commands.is_empty() { &mut self.read } else { &mut self.write }
    }
}

fn overloaded() -> Error {
    Error::new(Code::Overloaded, "too many requests are waiting for the ledger")
}

impl Ticks {
    pub fn new(tick: Duration) -> (Self, Queues) {
        let (queue, regular) = mpsc::channel(MOST_WAITING);
        let (express, express_jobs) = mpsc::channel(MOST_WAITING);
        let ticks = Self {
            queue,
            express,
            waiting: Semaphore::new(MOST_WAITING),
            pace: Mutex::default(),
            group_commit: GroupCommit::new(tick, Instant::now()).into(),
            cut_short: Notify::new(),
            finalizing: Default::default(),
            awaited: Mutex::default(),
            resends: AtomicU64::new(0),
            last_answered: Mutex::default(),
        };
        (ticks, Queues { regular, express: express_jobs })
    }

    /// Whether the last tick went unanswered, or nearly.
    pub fn are_late(&self) -> bool {
        self.pace.lock().is_late
    }

    pub fn last_answered(&self) -> Snapshot {
        *self.last_answered.lock()
    }

    pub fn beat(&self) -> Option<Beat> {
        self.group_commit.lock().beat(Instant::now())
    }

    /// The queue for commands that arrive now. Those of statements and the like are few, and each has a
    /// client that waits. Batches and upkeep take the beat, unless their [`Arrival`] says otherwise.
    fn lane_for(&self, commands: &[Command]) -> Lane {
        let is_awaited =
            |it: &_| matches!(it, Command::Once { .. } | Command::Retract(_) | Command::Advance(_));
        let (group_commit, now) = (self.group_commit.lock(), Instant::now());
        let is_pressing = match Arrival::current().kept() {
            _ if Arrival::current() == Arrival::Paced => {
                group_commit.beat(now).is_some_and(|beat| beat.period() > crate::period::SHORT)
            }
            Some(kept) if !commands.iter().any(is_awaited) => group_commit.is_missed(now, kept),
            _ => group_commit.beat(now).is_some(),
        };
        if is_pressing { Lane::Express } else { Lane::Regular }
    }

    /// Lets ticks leave without waiting for the beat, for a moment.
    pub fn join_in(&self) {
        self.group_commit.lock().join_in(Instant::now());
        self.cut_short.notify_waiters();
    }

    fn note_resend(&self, commands: &[Command]) {
        self.resends.fetch_add(u64::from(!commands.is_empty()), SeqCst);
    }

    /// The same for a tick of another replica's. One that comes again while it is in hand adds no entry,
    /// for which a slow disk would only make all wait longer.
    async fn once_for(
        &self,
        tick: (NodeId, u32),
        lane: Lane,
        last_revocation: Snapshot,
        commands: Vec<Command>,
    ) -> Result<Reply> {
        let answered = self.awaited.lock().entry(tick).or_default().clone();
        let reply =
            answered.get_or_init(|| self.once(lane, last_revocation, commands)).await.clone();
        self.awaited.lock().remove(&tick);
        reply
    }

    async fn once(
        &self,
        lane: Lane,
        last_revocation: Snapshot,
        commands: Vec<Command>,
    ) -> Result<Reply> {
        let (reply, replied) = oneshot::channel();
        let queue = if lane == Lane::Express { &self.express } else { &self.queue };
        queue.try_send(Job { last_revocation, commands, reply }).map_err(|full| match full {
            mpsc::error::TrySendError::Full(_) => overloaded(),
            mpsc::error::TrySendError::Closed(_) => unavailable("stopped"),
        })?;
        if Arrival::current() == Arrival::Paced {
            self.group_commit.lock().period.note_paced();
        }
        if lane == Lane::Regular {
            let (now, kept) = (Instant::now(), Arrival::current().kept().unwrap_or_default());
            self.group_commit.lock().note_request(now.checked_sub(kept).unwrap_or(now));
        }
        replied.await.map_err(unavailable)?
    }
}

/// Turns away commands that were on their way while a token was revoked. Those whose requests are still
/// honoured are sent again.
fn overtaken_by_revocation() -> Error {
    unavailable("a token has been revoked meanwhile")
}
