//! The chores of retention: to raise watermarks as time passes, to purge dropped tables, and to
//! sweep away what is left of both.
//!
//! Both go by the ledger's own [time](crate::time), so no wall clock can hurry them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyfold_host::rest;
use tallyfold_model::{Result, RetentionWatermark, Snapshot, Table, TableId};
use tokio::time::{Instant, sleep};

use crate::{
    Config, Ledger,
    node::Node,
    rules::{Command, State},
    time::{self, Time},
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A sweep begins with a checkpoint, which takes a few fsyncs.
const SWEEP_PAUSE: Duration = Duration::from_secs(2);
/// TTL buckets that cannot be split are tried again and again, so that may take only one part in so
/// many of the time.
const SPLITTING_ONE_PART_IN: u32 = 10;
const SHORTEST_KEYED_STEP_MICROS: i64 = 5_000_000;
/// A hold lapses unless it is renewed within this time, so a backup that is killed leaves none behind.
const HOLD_LEASE: Duration = Duration::from_secs(5);
/// That of a statement which ends soon after one step of a keyed table has lapsed by the next.
const WRITE_HOLD_LEASE: Duration = Duration::from_secs(3);

impl Ledger {
    /// Lets no batch expire and no table be purged through this replica for a few seconds, so that a
    /// backup finds all the batches of its snapshot.
    pub fn hold_for_backup(&self) {
        *self.0.backup_hold_ends.lock() = Some(Instant::now() + HOLD_LEASE);
    }

    /// Whether such a hold lasts. No round of erasure should begin meanwhile.
    pub fn is_held_for_backup(&self) -> bool {
        is_held_for_backup(&self.0)
    }

    /// Lets no rows of some tables expire through this replica for a few seconds, so that a long statement can end.
    pub fn hold_for_write(&self, tables: impl IntoIterator<Item = TableId>) {
        let (mut ends, now) = (self.0.write_holds_end.lock(), Instant::now());
        ends.retain(|_, end| now < *end);
        ends.extend(tables.into_iter().map(|it| (it, now + WRITE_HOLD_LEASE)));
    }

    /// What holds back a table's expiry, if anything. No round of its erasure should begin meanwhile.
    pub fn holder_of(&self, table: TableId) -> Option<&'static str> {
        holder_of(&self.0, table)
    }
}

fn holder_of(node: &Node, table: TableId) -> Option<&'static str> {
    let is_written = node.write_holds_end.lock().get(&table) > Some(&Instant::now());
    is_held_for_backup(node).then_some("a backup").or(is_written.then_some("a statement"))
}

fn is_held_for_backup(node: &Node) -> bool {
    *node.backup_hold_ends.lock() > Some(Instant::now())
}

pub(crate) fn start(node: &Arc<Node>) {
    node.host.spawn(expire_and_purge(node.clone()));
    node.host.spawn(split_ttl_buckets(node.clone()));
    node.host.spawn(detail_epochs(node.clone()));
    node.host.spawn(watch_expiries(node.clone()));
    node.host.spawn(sweep(node.clone()));
}

async fn expire_and_purge(node: Arc<Node>) {
    loop {
        rest(LOOK_EVERY).await;
        let due = |time| node.state(|state| due_at(state, time, &node));
        if *node.leader.borrow() == Some(node.config.me.id)
            && let Some(time) = time::agreed_if(&node, |time| !due(time).is_empty()).await
        {
            // If it fails, the next look finds it still to do.
            let _ = node.submit(due(time)).await;
        }
    }
}

/// Has the leader name each table whose retention or purge is due and does not get on. A fold tells its own cause.
async fn watch_expiries(node: Arc<Node>) {
    let mut watchdogs = BTreeMap::new();
    loop {
        rest(SWEEP_PAUSE).await;
        let is_leader = *node.leader.borrow() == Some(node.config.me.id);
        let mut former = std::mem::take(&mut watchdogs);
        let Some(time) = time::own_time(&node).filter(|_| is_leader) else { continue };
        node.state(|state| {
            for table in state.definitions.catalog.tables.values() {
                let Some(cause) = why_late(state, table, time, holder_of(&node, table.id)) else {
                    continue;
                };
                // A new limit is progress, and so gets a new watchdog.
                let stage = (table.id, table.limit);
                let new =
                    || node.host.watchdog("{table} is kept beyond its time", Some(table.id.0));
                watchdogs
                    .entry(stage)
                    .or_insert(former.remove(&stage).unwrap_or_else(new))
                    .note(Some(&cause));
            }
        });
    }
}

fn why_late(state: &State, table: &Table, time: Time, holder: Option<&str>) -> Option<String> {
    let now = time.retention_micros;
    let has_step = table.is_due_for_purge(time.steady_micros) || is_due(state, table, now);
    if !has_step && !is_held_back(state, table, now) {
        None
    } else if let Some(holder) = holder {
        Some(format!("{holder} is under way"))
    } else if !has_step {
        Some(
            "its batches have yet to be counted under a shorter retention, which may need their manifests".into(),
        )
    } else {
        (!state.must_fold(table.id, now))
            .then(|| "too few voters tell the time, or take commands".into())
    }
}

/// Each rise makes a table's running queries begin again. Expiry by row raises it even while
/// nothing is written, so with the shortest steps a query of over a second would never end. A step
/// that only takes late rows does not recur, and so need not wait.
fn is_worth_raising(table: &Table, limit: RetentionWatermark) -> bool {
    !table.spec.expires_by_row()
        || limit == table.limit
        || limit.0.saturating_sub(table.limit.0) >= SHORTEST_KEYED_STEP_MICROS
}

/// Whether a table's retention should take a step at the time `now`.
pub(crate) fn is_due(state: &State, table: &Table, now: i64) -> bool {
    state.raised_limit(table, now).is_some_and(|limit| is_worth_raising(table, limit))
}

fn due_at(
    state: &State,
    Time { steady_micros, retention_micros }: Time,
    node: &Node,
) -> Vec<Command> {
    let mut due = Vec::new();
    for table in
        state.definitions.catalog.tables.values().filter(|it| holder_of(node, it.id).is_none())
    {
        if table.is_due_for_purge(steady_micros) {
            due.push(Command::Purge(table.id, steady_micros));
        } else if is_due(state, table, retention_micros)
            && !state.must_fold(table.id, retention_micros)
        {
            due.push(Command::Expire(table.id, retention_micros));
        }
    }
    due
}

async fn split_ttl_buckets(node: Arc<Node>) {
    let mut took = Duration::ZERO;
    loop {
        sleep(LOOK_EVERY.max(took * SPLITTING_ONE_PART_IN)).await;
        took = Duration::ZERO;
        let held = |time: Time| {
            let mut tables = node.state(|state| held_back(state, time.retention_micros));
            tables.retain(|&it| holder_of(&node, it).is_none());
            tables
        };
        if *node.leader.borrow() == Some(node.config.me.id)
            && let Some(time) = time::agreed_if(&node, |time| !held(time).is_empty()).await
        {
            let began = Instant::now();
            for table in held(time) {
                // If it fails, the next look finds it still to do.
                let _ = split(&node, table, time.retention_micros).await;
            }
            took = began.elapsed().min(SWEEP_PAUSE);
        }
    }
}

/// The leader needs an epoch's timeline to split a TTL bucket, and every replica to count it afterwards.
async fn detail_epochs(node: Arc<Node>) {
    loop {
        rest(SWEEP_PAUSE).await;
        if node.state(|state| {
            state
                .definitions
                .catalog
                .tables
                .values()
                .any(|it| it.has_shorter_steps() || it.last_rewrite().is_some())
        }) {
            let began = Instant::now();
            // If it fails, the next look finds it still to do.
            let _ = node.detail_epochs().await;
            sleep(began.elapsed().min(SWEEP_PAUSE) * SPLITTING_ONE_PART_IN).await;
        }
    }
}

/// The tables whose limits wait in front of a TTL bucket that is only partly due.
fn held_back(state: &State, now: i64) -> Vec<TableId> {
    let tables = state.definitions.catalog.tables.values();
    tables.filter(|table| is_held_back(state, table, now)).map(|table| table.id).collect()
}

fn is_held_back(state: &State, table: &Table, now: i64) -> bool {
    let due = table.spec.retention.map(|kept| RetentionWatermark::at(now, kept));
    Some(state.raised_limit(table, now).unwrap_or(table.limit)) < due
}

async fn split(node: &Arc<Node>, table: TableId, now: i64) -> Result<()> {
    let reader = node.clone();
    let count = move || {
        reader.read_view(Snapshot::EMPTY, |view| {
            view.head
                .state
                .definitions
                .table(table)
                .map_or(Ok(None), |table| view.split(table, now))
        })
    };
    if let Some(split) = node.host.io(count).await? {
        let (at, _) = node.submit(vec![split, Command::Expire(table, now)]).await?;
        node.reached(at).await;
    }
    Ok(())
}

/// An idle cluster makes no checkpoints of its own accord, and a busy one too few. A sweep makes
/// one, which shortens a restart, and then frees records.
async fn sweep(node: Arc<Node>) {
    let goal = || node.state(|state| state.removals.log_erasing());
    let (mut is_erasing, mut last_goal) = (false, None);
    // An erasure awaits two sweeps, between which the other replicas must fetch what the second purges.
    let pause = 2 * node.host.erasure_pause(SWEEP_PAUSE / 4);
    loop {
        for _ in 0..SWEEP_PAUSE.as_millis() / pause.as_millis() {
            rest(pause).await;
            if is_erasing || last_goal < goal() {
                break;
            }
        }
        last_goal = goal();
        is_erasing = false;
        let (Ok(incarnation), Ok(view)) = (node.incarnation(), node.view()) else { continue };
        node.reserve_space().await;
        let wanted_bytes = node.config.kept_log_bytes.max(view.index.size_bytes());
        let most_bytes = node.config.most_log_bytes;
        incarnation.trim_log(wanted_bytes.min(most_bytes / 2), most_bytes).await;
        if let Some(through) = view.head.state.removals.log_erasing() {
            incarnation.erase_log(through).await;
            is_erasing = incarnation.log_erased_through() < through;
        }
        let replica = incarnation.replica.clone();
        drop(incarnation);
        if replica.needs_sweep(&view) {
            let Config { detailed_batches, timed_snapshots, .. } = node.config;
            let sweep = move || {
                view.thin_stamps(timed_snapshots)?;
                replica.sweep(&view, detailed_batches)
            };
            let swept = node.host.io(sweep).await;
            if let Err(error) = node.suspect_index(swept) {
                node.interrupt(error);
            }
        }
    }
}
