//! The chores of retention: to raise floors as time passes, to purge dropped tables, and to sweep
//! away what is left of both.
//!
//! Both go by the ledger's own [time](crate::time), so no wall clock can hurry them.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use crate::{
    node::Node,
    rules::{Command, State},
    time::{self, Time},
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A sweep begins with a checkpoint, which takes a few fsyncs.
const SWEEP_PAUSE: Duration = Duration::from_secs(2);

pub(crate) fn start(node: &Arc<Node>) {
    node.host.spawn(expire_and_purge(node.clone()));
    node.host.spawn(sweep(node.clone()));
}

async fn expire_and_purge(node: Arc<Node>) {
    loop {
        sleep(LOOK_EVERY).await;
        let due = |time| node.state(|state| due_at(state, time));
        if *node.leader.borrow() == Some(node.config.me.id)
            && let Some(time) = time::agreed_if(&node, |time| !due(time).is_empty()).await
        {
            // If it fails, the next look finds it still to do.
            let _ = node.submit(due(time)).await;
        }
    }
}

fn due_at(state: &State, Time { steady_micros, retention_micros }: Time) -> Vec<Command> {
    let mut due = Vec::new();
    for table in state.catalog.tables.values() {
        if table.is_due_for_purge(steady_micros) {
            due.push(Command::Purge(table.id, steady_micros));
        } else if state.raised_limit(table, retention_micros).is_some() {
            due.push(Command::Expire(table.id, retention_micros));
        }
    }
    due
}

/// An idle cluster makes no checkpoints of its own accord, and a busy one too few. A sweep makes
/// one, which shortens a restart, and then frees records.
async fn sweep(node: Arc<Node>) {
    loop {
        sleep(SWEEP_PAUSE).await;
        let (Ok(life), Ok(view)) = (node.life(), node.view()) else { continue };
        node.reserve_room().await;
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
