//! Gathers commands and reads so that they share messages.
//!
//! Every replica has one queue. Each tick it sends all that waits there to the leader, in whose
//! queue it joins the others' and becomes one log entry. A read is a request with no commands: the
//! entry was proposed after it arrived, so the entry's snapshot is new enough for it. Only a tick
//! with nothing to write needs a round of heartbeats to prove that the leader still leads. No clock
//! is trusted either way. Those need no disk, so the reads of a tick that is late go on by themselves.
//!
//! When a tick leaves is for the [`GroupCommit`] to say. Requests that cannot wait for that have a
//! second queue, the *express* lane, whose ticks follow each other as fast as they are answered.

use std::{
    cell::Cell,
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use openraft::ReadPolicy;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, NodeId, Result, Snapshot, TokenHash};
use tokio::{
    sync::{Notify, OnceCell, Semaphore, mpsc, oneshot},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    Arrival, Beat, RelativeBeat,
    cluster::message,
    consensus::{Answers, Commands, Incarnation, unavailable},
    group_commit::GroupCommit,
    node::Node,
    rules::{Command, Finding, LogPosition},
    storage::encoded_bytes,
};

const MOST_WAITING: usize = 16_384;
const MOST_COMMANDS_PER_TICK: usize = 1024;
/// A tick takes no further request once it has this much, so that none is too large for a message.
const FULL_TICK_BYTES: usize = 4 << 20;
const LARGEST_REQUEST_BYTES: usize = 64 << 20;
const MOST_TICKS_IN_FLIGHT: usize = 32;
/// A tick is sent again when it has taken twice as long as the last of its kind. The first may yet be
/// answered, so slow disks make the ledger slow, where giving up on it would stop the ledger.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
const MOST_PATIENCE: Duration = Duration::from_secs(8);
/// How long a read waits for the writes that it shares a tick with.
const READ_PATIENCE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(40);
/// An express tick waits so long for the one before it to be answered.
const EXPRESS_OVERLAP: Duration = Duration::from_millis(15);
/// How long a client's request may go on before its token is looked up again.
pub const TOKEN_RECHECK: Duration = Duration::from_millis(100);
/// In so long the farthest replica hears of a revocation, and gets its commands through.
const CATCH_UP: Duration = Duration::from_secs(4);

/// A snapshot that holds all that was acknowledged before a request, and its commands' answers.
type Reply = (Snapshot, Answers);
type Answered = Arc<OnceCell<Result<Reply>>>;

#[derive(Serialize, Deserialize)]
struct Submit {
    urgency: Urgency,
    /// The same each time that a tick with commands is sent.
    nonce: Option<u32>,
    /// See [`Job::last_revocation`].
    last_revocation: Snapshot,
    commands: Vec<Command>,
    /// To a replica with another history, the leader's snapshots and ids would mean something else.
    seen: LogPosition,
}
message!(Submit => Submitted, 6, Ledger);

#[derive(Serialize, Deserialize)]
enum Urgency {
    /// The sender knows of no beat.
    Unhurried,
    /// The sender has kept its requests for the beat.
    OnTheBeat {
        /// Whether its load is [steady](crate::period).
        is_steady: bool,
    },
    /// The sender is bypassing for its own clients' sake.
    Bypassing,
    Express,
}

/// Which queue a request takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Regular,
    Express,
}

#[derive(Serialize, Deserialize)]
struct Submitted {
    /// The leader's beat if it has one, as of the tick's arrival.
    beat: Option<RelativeBeat>,
    /// Whether the leader is bypassing, for whoever's sake.
    is_bypassing: bool,
    reply: Reply,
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
    /// The answers to come for the ticks that others have handed in, by sender and nonce.
    awaited: Mutex<BTreeMap<(NodeId, u32), Answered>>,
}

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
            awaited: Mutex::default(),
            resends: AtomicU64::new(0),
        };
        (ticks, Queues { regular, express: express_jobs })
    }

    /// Whether the last tick went unanswered, or nearly.
    pub fn are_late(&self) -> bool {
        self.pace.lock().is_late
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
        if encoded_bytes(&commands) > LARGEST_REQUEST_BYTES {
            let message = format!("the ledger takes up to {LARGEST_REQUEST_BYTES} bytes at once");
            return Err(Error::new(Code::TooLarge, message));
        }
        if let Some(needed) = commands.iter().map(Command::since).max() {
            self.cluster.net.versions().require(needed)?;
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

pub(crate) fn serve(node: &Arc<Node>) {
    node.serve(
        |node, sender, Submit { urgency, nonce, last_revocation, commands, seen }| async move {
            if *node.leader.borrow() != Some(node.config.me.id) {
                return Err(unavailable("not the leader"));
            }
            let _ = timeout(READ_PATIENCE, node.reached(seen.snapshot)).await;
            if node.state(|state| state.timeline_ids.find(seen)) != Finding::Held {
                node.hear_observer(sender, seen).await.map_err(unavailable)?;
            }
            // The log would turn these away too, but with the whole tick of others that they join.
            if !commands.is_empty()
                && last_revocation < node.state(|state| state.tokens.last_revocation)
            {
                return Err(overtaken_by_revocation());
            }
            if let Urgency::Bypassing = urgency {
                node.ticks.join_in();
            }
            let arrived = Instant::now();
            let is_missed = || node.ticks.group_commit.lock().is_missed(arrived, Duration::MAX);
            let (lane, beat) = match urgency {
                Urgency::Express => (Lane::Express, None),
                Urgency::OnTheBeat { .. } if is_missed() => (Lane::Express, node.ticks.beat()),
                _ => (Lane::Regular, node.ticks.beat()),
            };
            if lane == Lane::Regular {
                let is_steady = matches!(urgency, Urgency::OnTheBeat { is_steady: true });
                node.ticks.group_commit.lock().note_handed_in(arrived, is_steady);
            }
            let reply = match nonce {
                Some(nonce) => {
                    node.ticks.once_for((sender, nonce), lane, last_revocation, commands).await
                }
                None => node.ticks.once(lane, last_revocation, commands).await,
            };
            // What ails this node need not end the sender's tries.
            let reply = reply.map_err(|error| match error.code {
                Code::Overloaded => error,
                _ => unavailable(error),
            })?;
            let (group_commit, now) = (node.ticks.group_commit.lock(), Instant::now());
            let is_bypassing = group_commit.is_bypassing(now) || group_commit.has_joined_in(now);
            Ok(Submitted { beat: beat.map(|it| it.relative_to(arrived)), is_bypassing, reply })
        },
    );
}

pub(crate) async fn run(node: Arc<Node>, queues: Queues) {
    node.host.spawn(run_express(node.clone(), queues.express));
    run_regular(node, queues.regular).await;
}

/// Sends one tick at a time, so that the more requests there are, the more share each. Over a slow link
/// they overlap, so that none waits long here.
async fn run_express(node: Arc<Node>, mut queue: mpsc::Receiver<Job>) {
    let in_flight = Arc::new(Semaphore::new(MOST_TICKS_IN_FLIGHT));
    while let Ok(permit) = in_flight.clone().acquire_owned().await {
        let Some(first) = queue.recv().await else { return };
        let (jobs, _) = fill_tick(first, &mut queue);
        let (ending, ended) = oneshot::channel::<()>();
        let sender = node.clone();
        node.host.spawn(async move {
            carry_out(&sender, Lane::Express, jobs).await;
            drop((ending, permit));
        });
        let _ = timeout(EXPRESS_OVERLAP, ended).await;
    }
}

async fn run_regular(node: Arc<Node>, mut queue: mpsc::Receiver<Job>) {
    let in_flight = Arc::new(Semaphore::new(MOST_TICKS_IN_FLIGHT));
    let (Ticks { group_commit, cut_short, .. }, mut was_full) = (&node.ticks, false);
    while let Some(first) = queue.recv().await {
        let wait = group_commit.lock().wait(Instant::now());
        if let Some(wait) = wait.filter(|_| !was_full) {
            let _ = timeout(wait, cut_short.notified()).await;
        }
        let overlaps = in_flight.available_permits() < MOST_TICKS_IN_FLIGHT;
        let Ok(permit) = in_flight.clone().acquire_owned().await else { return };
        let jobs;
        (jobs, was_full) = fill_tick(first, &mut queue);

        // A cluster of one sends no bytes, and has none to save.
        let is_crowded = (overlaps || jobs.len() > 1)
            && node.state(|state| state.membership.layout.members.len()) > 1;
        group_commit.lock().note_tick(Instant::now(), jobs.len(), is_crowded);
        let sender = node.clone();
        node.host.spawn(async move {
            carry_out(&sender, Lane::Regular, jobs).await;
            drop(permit);
        });
    }
}

/// Takes the jobs of one tick, and says whether they fill it.
fn fill_tick(first: Job, queue: &mut mpsc::Receiver<Job>) -> (Vec<Job>, bool) {
    let waiting = std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok()));
    let mut jobs = Vec::new();
    let (mut commands, mut bytes) = (0, 0);
    for job in waiting.filter(|job| !job.reply.is_closed()) {
        commands += job.commands.len();
        bytes += encoded_bytes(&job.commands);
        jobs.push(job);
        if commands >= MOST_COMMANDS_PER_TICK || bytes >= FULL_TICK_BYTES {
            return (jobs, true);
        }
    }
    (jobs, false)
}

async fn carry_out(node: &Node, lane: Lane, mut jobs: Vec<Job>) {
    let commands: Vec<_> = jobs.iter().flat_map(|job| job.commands.clone()).collect();
    let is_read = |job: &Job| job.commands.is_empty();
    let is_mixed = !commands.is_empty() && jobs.iter().any(is_read);
    let known = jobs.iter().filter(|job| !is_read(job)).map(|job| job.last_revocation).min();
    let mut whole = pin!(send(node, lane, known.unwrap_or_default(), &commands));
    let reads_alone = async {
        sleep(READ_PATIENCE).await;
        send(node, lane, Snapshot::EMPTY, &[]).await
    };
    let reply = tokio::select! {
        biased;
        reply = &mut whole => reply,
        Ok(read) = reads_alone, if is_mixed => {
            answer(jobs.extract_if(.., |job| is_read(job)).collect(), Ok(read));
            whole.await
        }
    };
    if lane == Lane::Regular {
        node.ticks.group_commit.lock().note_answer(Instant::now());
    }
    answer(jobs, reply);
}

async fn send(
    node: &Node,
    lane: Lane,
    last_revocation: Snapshot,
    commands: &[Command],
) -> Result<Reply> {
    let incarnation = node.incarnation()?;
    let mut leaders = node.leader.subscribe();
    let leader = leaders.borrow_and_update().ok_or_else(|| unavailable("there is no leader"))?;
    let is_remote = leader != node.config.me.id;
    let nonce = (is_remote && !commands.is_empty()).then(|| node.host.random() as u32);
    let attempt = || async {
        if is_remote {
            return hand_in(node, leader, lane, nonce, last_revocation, commands.to_vec()).await;
        }
        drop(incarnation.service.read().await);
        node.check_memory()?;
        if commands.is_empty() {
            let read = incarnation.raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
            node.check_memory()?;
            Ok((Snapshot(read.map_err(unavailable)?.index()), Vec::new()))
        } else {
            // Raft refuses writes until a quorum has answered a new leader, just as they all come back.
            incarnation.get_in_touch().await;
            let mut preamble = preamble(node, &incarnation);
            // The leader cannot tell by itself, since its log may have a revocation that it has yet to apply.
            preamble.push(Command::UnlessRevokedSince(last_revocation));
            let entry = Commands::of(&[&preamble, commands].concat());
            let mut written = incarnation.raft.client_write(entry).await.map_err(unavailable)?;
            match written.data.split_off(preamble.len()) {
                answers if answers.is_empty() => Err(overtaken_by_revocation()),
                answers => Ok((Snapshot(written.log_id.index), answers)),
            }
        }
    };
    let pace = &node.ticks.pace;
    let patience = LEAST_PATIENCE.max(2 * *pace.lock().of(commands));
    let timed = || async { (Instant::now(), attempt().await) };
    let attempts = async {
        let mut attempts = FuturesUnordered::from_iter([timed()]);
        loop {
            if let Ok(Some(first)) = timeout(patience, attempts.next()).await {
                break first;
            }
            pace.lock().is_late = true;
            node.ticks.note_resend(commands);
            attempts.extend(is_remote.then(&timed));
        }
    };
    let (start, reply) = tokio::select! {
        biased;
        first = timeout(MOST_PATIENCE, attempts) => first.map_err(unavailable)?,
        _ = leaders.changed() => return Err(unavailable("the leader has changed")),
    };
    let (took, mut pace) = (start.elapsed(), pace.lock());
    (*pace.of(commands), pace.is_late) = (took, took >= LEAST_PATIENCE);
    drop(pace);
    let (snapshot, answers) = reply?;
    if !is_remote {
        node.ticks.group_commit.lock().note_round(Instant::now(), took);
    }
    if answers.len() != commands.len() {
        return Err(Error::corrupt("the ledger's leader did not answer every command"));
    }
    Ok((snapshot, answers))
}

/// Turns away commands that were on their way while a token was revoked. Those whose requests are still
/// honoured are sent again.
fn overtaken_by_revocation() -> Error {
    unavailable("a token has been revoked meanwhile")
}

/// What the leader puts before the commands of an entry, until it has seen that take effect.
fn preamble(node: &Node, incarnation: &Incarnation) -> Vec<Command> {
    node.state(|state| {
        let timeline_id = (!state.timeline_ids.is_in(incarnation.timeline_id))
            .then_some(Command::TimelineId(incarnation.timeline_id));
        timeline_id.into_iter().collect()
    })
}

async fn hand_in(
    node: &Node,
    leader: NodeId,
    lane: Lane,
    nonce: Option<u32>,
    last_revocation: Snapshot,
    commands: Vec<Command>,
) -> Result<Reply> {
    let (group_commit, sent) = (&node.ticks.group_commit, Instant::now());
    let urgency = match lane {
        Lane::Express => Urgency::Express,
        Lane::Regular if group_commit.lock().is_bypassing(sent) => Urgency::Bypassing,
        Lane::Regular if node.ticks.beat().is_some() => {
            Urgency::OnTheBeat { is_steady: group_commit.lock().period.is_steady() }
        }
        Lane::Regular => Urgency::Unhurried,
    };
    let submit = Submit {
        urgency,
        nonce,
        last_revocation,
        commands,
        seen: node.cluster.high_water_mark.seen(),
    };
    let Submitted { beat, is_bypassing, reply } =
        node.cluster.call(leader, submit, MOST_PATIENCE).await?;
    if is_bypassing {
        node.ticks.join_in();
    }
    match beat {
        Some(beat) => group_commit.lock().align(beat.seen_from(sent)),
        None if lane == Lane::Regular => {
            group_commit.lock().note_round(Instant::now(), sent.elapsed())
        }
        None => {}
    }
    Ok(reply)
}

fn answer(jobs: Vec<Job>, mut reply: Result<Reply>) {
    for job in jobs.into_iter().rev() {
        let share = reply.as_mut().map_err(|error| error.clone()).map(|(snapshot, answers)| {
            (*snapshot, answers.split_off(answers.len() - job.commands.len()))
        });
        let _ = job.reply.send(share);
    }
}
