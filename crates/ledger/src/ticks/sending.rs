//! Takes ticks from the two queues, and has the leader carry each out.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use openraft::ReadPolicy;
use tallyfold_model::{Error, Result, Snapshot, Version};
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

use super::{Job, Lane, Queues, Reply, Ticks, hand_in::hand_in, overtaken_by_revocation};
use crate::{
    consensus::{Commands, Incarnation, unavailable},
    node::Node,
    rules::Command,
    storage::encoded_bytes,
};

const MOST_COMMANDS_PER_TICK: usize = 1024;
/// A tick takes no further request once it has this much, so that none is too large for a message.
const FULL_TICK_BYTES: usize = 4 << 20;
const MOST_TICKS_IN_FLIGHT: usize = 32;
/// A tick is sent again when it has taken twice as long as the last of its kind. The first may yet be
/// answered, so slow disks make the ledger slow, where giving up on it would stop the ledger.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
pub(super) const MOST_PATIENCE: Duration = Duration::from_secs(8);
/// How long a read waits for the writes that it shares a tick with.
pub(super) const READ_PATIENCE: Duration = Duration::from_millis(250);
/// An express tick waits so long for the one before it to be answered.
const EXPRESS_OVERLAP: Duration = Duration::from_millis(15);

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
    if let Ok((snapshot, _)) = reply {
        *node.ticks.last_answered.lock() = snapshot;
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
            let _alone = match node.finalize_again(commands)?.is_empty() {
                true => None,
                false => Some(node.ticks.finalizing.lock().await),
            };
            let mut preamble = preamble(node, &incarnation);
            preamble.extend(node.finalize_again(commands)?);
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

/// What the leader puts before the commands of an entry: its timeline, until it has seen that take effect, and the time.
fn preamble(node: &Node, incarnation: &Incarnation) -> Vec<Command> {
    node.state(|state| {
        let timeline_id = (!state.timeline_ids.is_in(incarnation.timeline_id))
            .then_some(Command::TimelineId(incarnation.timeline_id));
        let stamp =
            state.membership.version.has(Version::V13).then(|| node.wall_time.now(&node.host));
        timeline_id.into_iter().chain(stamp.flatten().map(Command::Stamp)).collect()
    })
}

fn answer(jobs: Vec<Job>, mut reply: Result<Reply>) {
    let is_entry = jobs.iter().any(|job| !job.commands.is_empty());
    for job in jobs.into_iter().rev() {
        let share = reply.as_mut().map_err(|error| error.clone()).map(|(snapshot, answers)| {
            match job.commands.len() {
                0 if is_entry => (snapshot.previous(), Vec::new()),
                count => (*snapshot, answers.split_off(answers.len() - count)),
            }
        });
        let _ = job.reply.send(share);
    }
}
