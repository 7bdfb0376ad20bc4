//! The chores of retention: to raise floors as time passes, to purge dropped tables, and to sweep
//! away what is left of both.
//!
//! This is the one place where a clock can destroy data, so two witnesses must agree that a time has
//! come. One is the clocks of a majority of the voters. The other is either the table's own data,
//! which has a row that new, or the time that this process has seen pass since the floor last fell
//! due, which no setting of a clock affects. When they disagree, batches are kept too long.
//! To drop a table or to set its retention takes only the first witness, since its owner has asked.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, HiddenReason, Result, Table, TableId};
use tokio::time::{Instant, sleep};

use crate::{
    cluster::message,
    node::Node,
    rules::{Command, RESERVED_FOR},
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// A sweep begins with a checkpoint, which takes a few fsyncs.
const SWEEP_PAUSE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct AskClock;
message!(AskClock => i64, 9, Upkeep, cancellable: true);

pub(crate) fn start(node: &Arc<Node>) {
    node.serve(|node, _, AskClock| async move { Ok(node.host.wall_clock_micros()) });
    node.host.spawn(raise_floors(node.clone()));
    node.host.spawn(purge_hidden_tables(node.clone()));
    node.host.spawn(sweep(node.clone()));
}

/// A time that the clocks of a majority of the voters have reached, once so many answer.
pub(crate) async fn agreed_time(node: &Node) -> i64 {
    loop {
        if let Ok(time) = poll_clocks(node).await {
            return time;
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn poll_clocks(node: &Node) -> Result<i64> {
    let metrics = node.life()?.raft.metrics();
    let voters: Vec<_> = metrics.borrow_watched().membership_config.voter_ids().collect();
    let ask = |&voter| node.cluster.call(voter, AskClock, CLOCK_TIMEOUT);
    let answers: FuturesUnordered<_> = voters.iter().map(ask).collect();
    let majority = voters.len() / 2 + 1;
    let times = answers.filter_map(|answer| async { answer.ok() });
    let times: Vec<i64> = times.take(majority).collect().await;
    let earliest = times.iter().min().filter(|_| times.len() == majority);
    earliest.copied().ok_or_else(|| Error::unavailable("too few voters tell the time"))
}

/// Every replica watches time pass, so that none is lost with a leader. Only the leader proposes.
async fn raise_floors(node: Arc<Node>) {
    let (mut witnessed, mut looked) = (BTreeMap::<TableId, i64>::new(), Instant::now());
    loop {
        sleep(LOOK_EVERY).await;
        let before = std::mem::replace(&mut looked, Instant::now());
        let passed_micros = (looked - before).as_micros() as i64;
        let (state, mut due) = (node.state(Clone::clone), Vec::new());
        witnessed.retain(|table, _| state.catalog.tables.contains_key(table));
        for table in state.catalog.tables.values() {
            let Some(retention) = table.spec.retention else { continue };
            let time = witnessed.entry(table.id).or_insert(i64::MIN);
            let due_at = table.floor.due(retention);
            let known = table.history.retention_set_micros.map_or(due_at, |set| set.max(due_at));
            *time = time.saturating_add(passed_micros).max(known);
            let vouched = state.newest_time(table.id).map_or(*time, |newest| newest.max(*time));
            if state.raised_floor(table, vouched.min(node.host.wall_clock_micros())).is_some() {
                due.push((table.id, vouched));
            }
        }
        if !due.is_empty()
            && *node.leader.borrow() == Some(node.config.me.id)
            && let Ok(agreed) = poll_clocks(&node).await
        {
            let expire = |(table, vouched): (_, i64)| Command::Expire(table, vouched.min(agreed));
            // If it fails, the next look finds it still to do.
            let _ = node.submit(due.into_iter().map(expire).collect()).await;
        }
    }
}

/// Nobody has asked for a reserved table to go, and one slow clock can have backdated it. So this
/// process must also have seen its whole time pass.
async fn purge_hidden_tables(node: Arc<Node>) {
    let mut first_seen = BTreeMap::<TableId, Instant>::new();
    loop {
        sleep(LOOK_EVERY).await;
        let catalog = node.state(|state| state.catalog.clone());
        let now = node.host.wall_clock_micros();
        first_seen.retain(|id, _| catalog.tables.get(id).is_some_and(|it| is_reserved(it)));
        let mut due = Vec::new();
        for table in catalog.tables.values() {
            let is_witnessed = !is_reserved(table)
                || first_seen.entry(table.id).or_insert_with(Instant::now).elapsed()
                    >= RESERVED_FOR;
            if is_witnessed && table.is_due_for_purge(now) {
                due.push(table);
            }
        }
        if !due.is_empty()
            && *node.leader.borrow() == Some(node.config.me.id)
            && let Ok(agreed) = poll_clocks(&node).await
        {
            // If it fails, the next look finds it still to do.
            let _ = node.submit(due.iter().map(|it| Command::Purge(it.id, agreed)).collect()).await;
        }
    }
}

fn is_reserved(table: &Table) -> bool {
    table.history.hidden.as_ref().is_some_and(|hidden| hidden.reason == HiddenReason::Reserved)
}

/// An idle cluster makes no checkpoints of its own accord, and a busy one too few. A sweep makes
/// one, which shortens a restart, and then frees records.
async fn sweep(node: Arc<Node>) {
    loop {
        sleep(SWEEP_PAUSE).await;
        let (Ok(life), Ok(view)) = (node.life(), node.view()) else { continue };
        life.trim_log(node.config.kept_log_bytes.max(view.index.size_bytes())).await;
        if let Some(through) = view.head.state.last_forgotten_predicate() {
            life.erase_log(through).await;
        }
        let replica = life.replica.clone();
        drop(life);
        if replica.needs_sweep(&view) {
            let swept = node.host.io(move || replica.sweep(&view)).await;
            if let Err(error) = node.suspect_index(swept) {
                node.interrupt(error);
            }
        }
    }
}
