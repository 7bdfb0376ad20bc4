//! Reads the ledger's [time](crate::rules::Clock) from the voters, and keeps it anchored.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Uptime, rest};
use tallyfold_model::{Error, NodeId, Result, Version};
use tokio::time::{sleep, timeout};

use crate::{
    cluster::message,
    node::Node,
    rules::{Anchor, Clock, Command, Moment, TOLERANCE_MICROS},
    ticks::Lane,
    wall_time::Reading,
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the other voters are waited for once a majority has answered.
const STRAGGLERS_TIMEOUT: Duration = Duration::from_millis(200);
/// If every voter's machine goes down, so much time is lost besides that of the outage. Each anchor
/// also notes a [`Moment`], of which every minute must have one.
const ANCHOR_EVERY_MICROS: i64 = 40_000_000;

#[derive(Serialize, Deserialize)]
struct AskClock;
message!(AskClock => Clocks, 9, Maintenance, cancellable: true);

#[derive(Serialize, Deserialize)]
struct Clocks {
    wall_micros: i64,
    uptime: Uptime,
}

/// The time as the voters tell it.
#[derive(Clone, Copy)]
pub(crate) struct Time {
    /// For grace periods and erasures.
    pub steady_micros: i64,
    /// For retention. It is no later than most wall clocks, since the first anchor may have been ahead.
    pub retention_micros: i64,
}

/// What the voters have answered.
struct Poll {
    anchor: Anchor,
    time: Time,
    /// The [time of most wall clocks](crate::wall_time) as they were asked, if it is known.
    wall_micros: Option<i64>,
}

pub(crate) fn start(node: &Arc<Node>) {
    node.serve(|node, _, AskClock| async move {
        Ok(Clocks { wall_micros: node.host.wall_clock_micros(), uptime: node.host.uptime() })
    });
    node.host.spawn(keep_anchored(node.clone()));
}

/// The leader anchors the time regularly, and a voter whose machine has booted does so at once.
async fn keep_anchored(node: Arc<Node>) {
    let me = node.config.me.id;
    loop {
        rest(LOOK_EVERY).await;
        let is_leader = *node.leader.borrow() == Some(me);
        let is_due = match (node.state(|state| state.time.clock.clone()), own_time(&node)) {
            (Some(clock), Some(now)) => is_leader && is_stale(&node, &clock, now).await,
            (Some(_), None) => {
                node.incarnation()
                    .is_ok_and(|incarnation| incarnation.is_sound() && incarnation.is_in_touch())
                    && voters(&node).is_ok_and(|voters| voters.contains(&me))
            }
            (None, _) => is_leader,
        };
        if is_due {
            // If it fails, the next look finds it still to do.
            let _ = try_anchor(&node).await;
        }
    }
}

/// Whether the last anchor is old or of another leader, a token has expired since, or most wall clocks have something new to say.
async fn is_stale(node: &Node, clock: &Clock, now: Time) -> bool {
    let own_wall_micros = node.host.wall_clock_micros();
    // The others are asked only on some cue, of which this machine's clock may be the wrong one.
    let has_cue = clock.has_missed_a_jump(now.steady_micros, own_wall_micros)
        || clock.is_ahead_of(now.steady_micros, own_wall_micros)
        || node.state(|state| state.time.rows_bear_out(now.steady_micros, &state.shards));
    let is_news = |Anchor { steady_micros, wall_micros, latest_wall_micros, .. }| {
        clock.has_missed_a_jump(steady_micros, wall_micros)
            || clock.is_ahead_of(steady_micros, latest_wall_micros)
            || node
                .state(|state| state.time.is_doubt_over(steady_micros, wall_micros, &state.shards))
    };
    let age_micros = now.steady_micros.saturating_sub(clock.anchored_micros);
    let stamps_entries = node.state(|state| state.membership.version.has(Version::V13));
    let lacks_stamps = stamps_entries && node.wall_time.now(&node.host).is_none();
    age_micros >= ANCHOR_EVERY_MICROS
        || has_a_token_expired(node, clock, age_micros)
        || (has_cue || lacks_stamps)
            && poll(node)
                .await
                .is_ok_and(|it| lacks_stamps && it.wall_micros.is_some() || is_news(it.anchor))
}

/// Whether one has in the time since the last anchor. A gateway with a slow clock learns it from the next.
fn has_a_token_expired(node: &Node, clock: &Clock, age_micros: i64) -> bool {
    let (then, now) = (clock.latest_micros(), clock.latest_micros().saturating_add(age_micros));
    node.state(|state| {
        let mut tokens = state.tokens.by_hash.values();
        tokens.any(|it| it.rights_at(then).is_some() && it.rights_at(now).is_none())
    })
}

/// The time by this machine alone, if it has an offset. It only tells when to ask the voters.
pub(crate) fn own_time(node: &Node) -> Option<Time> {
    let clock = node.state(|state| state.time.clock.clone())?;
    let steady_micros = clock.read(node.config.me.id, &node.host.uptime())?;
    let retention_micros = clock.retention_time(steady_micros);
    Some(Time { steady_micros, retention_micros })
}

/// The time, if it `is_due`. The voters are asked only once this machine thinks so.
pub(crate) async fn agreed_if(node: &Node, is_due: impl Fn(Time) -> bool) -> Option<Time> {
    own_time(node).filter(|&time| is_due(time))?;
    let time = poll(node).await.ok()?.time;
    is_due(time).then_some(time)
}

/// See [`crate::Ledger::retention_micros`].
pub(crate) async fn for_retention(node: &Node) -> Result<i64> {
    Ok(poll(node).await?.time.retention_micros)
}

/// See [`crate::Ledger::micros_for_tokens`].
pub(crate) async fn for_tokens(node: &Node) -> Result<i64> {
    let Anchor { steady_micros, wall_micros, latest_wall_micros, .. } = poll(node).await?.anchor;
    // If the voters that answer are evenly split, this machine's clock decides between them.
    let by_walls = node.host.wall_clock_micros().min(latest_wall_micros).max(wall_micros);
    let clock = node.state(|state| state.time.clock.clone());
    Ok(clock.map_or(by_walls, |it| it.retention_time(steady_micros).max(by_walls)))
}

/// See [`crate::Ledger::wall_micros`].
pub(crate) async fn by_wall_clocks(node: &Node) -> Result<i64> {
    poll(node).await?;
    let unknown = || Error::unavailable("the clocks of the voters that answer disagree");
    node.wall_time.now(&node.host).ok_or_else(unknown)
}

/// The time, once it is in the log. It waits until enough voters answer.
pub(crate) async fn anchor(node: &Node) -> Time {
    loop {
        if let Ok(time) = try_anchor(node).await {
            return time;
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn try_anchor(node: &Node) -> Result<Time> {
    // An old copy of the clock may lack the voters' offsets, or an operator's correction.
    let snapshot = node.linearizable_read(Lane::Express).await?;
    let Poll { anchor, time, wall_micros } = poll(node).await?;
    let steady_micros = anchor.steady_micros;
    let note = wall_micros
        .map(|wall_micros| Command::Note(Moment { snapshot, wall_micros, steady_micros }));
    let (snapshot, _) =
        node.submit([Command::Anchor(anchor)].into_iter().chain(note).collect()).await?;
    node.reached(snapshot).await;
    // The anchor may have put the time back.
    let own = own_time(node).map_or(i64::MAX, |own| own.retention_micros);
    Ok(Time { retention_micros: time.retention_micros.min(own), ..time })
}

fn voters(node: &Node) -> Result<Vec<NodeId>> {
    Ok(node.incarnation()?.raft.metrics().borrow_watched().membership_config.voter_ids().collect())
}

async fn poll(node: &Node) -> Result<Poll> {
    let (voters, began) = (voters(node)?, node.host.uptime().micros);
    let ask = |&voter| async move {
        let clocks =
            node.cluster.call(voter, AskClock, node.stretched(CLOCK_TIMEOUT)).await.ok()?;
        let lead = |uptime_micros| clocks.wall_micros.saturating_sub(uptime_micros);
        let reading = lead(node.host.uptime().micros)..=lead(began);
        Some(((voter, clocks), reading))
    };
    let asked: FuturesUnordered<_> = voters.iter().map(ask).collect();
    let mut replies = asked.filter_map(std::future::ready);
    let mut answers: Vec<_> = replies.by_ref().take(voters.len() / 2 + 1).collect().await;
    let stragglers = async {
        while let Some(answer) = replies.next().await {
            answers.push(answer);
        }
    };
    let _ = timeout(node.stretched(STRAGGLERS_TIMEOUT), stragglers).await;
    let (answers, readings): (Vec<_>, Vec<Reading>) = answers.into_iter().unzip();
    let (clock, last) = node.state(|state| (state.time.clock.clone(), state.last_moment()));
    let (anchor, time) = agree(clock.as_deref(), &answers, voters.len())
        .ok_or_else(|| Error::unavailable("too few voters tell the time"))?;
    let expected = last.map(|it| it.wall_micros_at(anchor.steady_micros).saturating_sub(began));
    let lead_micros = node.wall_time.settle(&node.host, &readings, voters.len(), expected);
    Ok(Poll { anchor, time, wall_micros: lead_micros.map(|it| it.saturating_add(began)) })
}

fn agree(
    clock: Option<&Clock>,
    answers: &[(NodeId, Clocks)],
    voters: usize,
) -> Option<(Anchor, Time)> {
    let walls = || answers.iter().map(|(_, clocks)| clocks.wall_micros);
    let wall_micros = lower_median(walls())?;
    let latest_wall_micros = *sorted(walls()).get(voters / 2)?;
    let is_near = |a: i64, b: i64| a.abs_diff(b) <= TOLERANCE_MICROS as u64;
    let read = |(voter, clocks): &(NodeId, Clocks)| clock?.read(*voter, &clocks.uptime);
    let steady_micros = match clock {
        Some(clock) => {
            lower_median(answers.iter().filter_map(read)).unwrap_or(clock.anchored_micros)
        }
        // The time begins at that of the wall clocks, and one that is wrong must not decide it.
        None => {
            let agreeing = walls().filter(|&wall| is_near(wall, wall_micros)).count();
            (agreeing > voters / 2 || answers.len() == voters).then_some(wall_micros)?
        }
    };
    let lacks_offset = |answer: &&_| read(answer).is_none_or(|time| !is_near(time, steady_micros));
    let offsets = answers.iter().filter(lacks_offset).map(|(voter, Clocks { uptime, .. })| {
        (*voter, uptime.boot.clone(), steady_micros.saturating_sub(uptime.micros))
    });
    let basis = clock.map(|clock| clock.version);
    let corrected = clock.map_or(steady_micros, |clock| clock.retention_time(steady_micros));
    Some((
        Anchor {
            basis,
            steady_micros,
            wall_micros,
            latest_wall_micros,
            offsets: offsets.collect(),
        },
        Time { steady_micros, retention_micros: corrected.min(wall_micros) },
    ))
}

fn lower_median(times: impl Iterator<Item = i64>) -> Option<i64> {
    let times = sorted(times);
    times.get(times.len().checked_sub(1)? / 2).copied()
}

fn sorted(times: impl Iterator<Item = i64>) -> Vec<i64> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times
}
