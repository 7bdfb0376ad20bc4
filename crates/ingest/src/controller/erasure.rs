//! Orders the erasure of removed rows in time, and records when every worker has done it.
//!
//! Removals are erased in rounds, since each round rewrites the segments that they touch. A round
//! is *scheduled* once the one before it has begun, and begins a third of `erase_within` after its last
//! removal. Its first has then waited up to two thirds, and the last third is left for the rewriting.
//!
//! A round is *finished* when all who hold a partition have rewritten their files, and the ledger then
//! forgets its deletions, of which it can keep only so many. A silent member that holds none needs no
//! deletion, since it will drop its shards whole. But the round is *done* only once that member, too, has
//! shown a clean folder or has been retired.
//!
//! A silent holder may have the last copy of a batch, which is of use only together with the deletions. So
//! those are kept for it. Once all others have erased them, they leave room for new ones all the same.
//!
//! A ledger that has gone back may have forgotten that a round had begun. The copies which that has trimmed are
//! taken back only once it has begun again, so the removals from before an accepted loss do not wait.
//!
//! A round ends the backup of every earlier snapshot. So that a backup can finish even if it takes longer
//! than the time between rounds, it may put the next one on [hold](HoldErasure). So may a long write, for
//! [its own tables](HoldTables).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use tallyfold_host::{Host, Watchdog, rest};
use tallyfold_ledger::{Arrival, CROWDED_AT_ONE_IN, ErasureStep, Ledger};
use tallyfold_model::{
    Error, Layout, NodeId, Removals, Result, Roles, Snapshot, Table, TableId, Version,
};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::timeout;

use super::{
    release::Searched,
    sightings::Sightings,
    taken::{self, Survey},
};
use crate::table_tasks::TableTasks;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const STEP_TIMEOUT: Duration = Duration::from_secs(8);

/// Asks a node that keeps the ledger to [hold back](Ledger::hold_for_backup) erasure and expiry.
#[derive(Serialize, Deserialize)]
pub struct HoldErasure;

impl Request for HoldErasure {
    type Reply = ();
    const METHOD: Method = Method { id: 98, purpose: Purpose::Maintenance, cancellable: true };
}

/// The same [for some tables](Ledger::hold_for_write).
#[derive(Serialize, Deserialize)]
pub struct HoldTables(pub BTreeSet<TableId>);

impl Request for HoldTables {
    type Reply = ();
    const METHOD: Method = Method { id: 223, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V13;
}

/// Tells every node that keeps the ledger, so that a hold outlasts a change of leader.
pub async fn hold(net: &Net, layout: &Layout, request: &(impl Request + Sync)) {
    let keepers = layout.members.values().filter(|member| member.roles.keeps_ledger());
    join_all(keepers.map(|member| net.call(member.id, request, PROBE_TIMEOUT))).await;
}

/// Asks a worker through which snapshot its disk has no row that was removed from a table.
#[derive(Serialize, Deserialize)]
pub struct ProbeErasure(pub TableId);

impl Request for ProbeErasure {
    type Reply = Snapshot;
    const METHOD: Method = Method { id: 58, purpose: Purpose::Maintenance, cancellable: true };
}

/// Asks a gateway the same of its key directories.
#[derive(Serialize, Deserialize)]
pub struct ProbeKeyErasure(pub TableId);

impl Request for ProbeKeyErasure {
    type Reply = Snapshot;
    const METHOD: Method = Method { id: 79, purpose: Purpose::Maintenance, cancellable: true };
}

/// Asks a node that keeps the ledger through which snapshot its disk has no entry of the log
/// that is about a table.
#[derive(Serialize, Deserialize)]
pub struct ProbeLogErasure(pub TableId);

impl Request for ProbeLogErasure {
    type Reply = Snapshot;
    const METHOD: Method = Method { id: 59, purpose: Purpose::Maintenance, cancellable: true };
}

/// How far one table's removed rows have been erased.
#[derive(Clone, Debug, Serialize)]
pub struct ErasureStatus {
    /// The table.
    pub table_name: String,
    /// The snapshot of its last removal.
    pub last_removal: Snapshot,
    /// The workers have been told to erase the removals through this snapshot.
    pub erasing_through: Snapshot,
    /// Every node has erased those through this one.
    pub erased_through: Snapshot,
    /// Whether that is all the removals.
    pub done: bool,
    /// The nodes that have yet to do as they were told, or do not answer.
    pub waiting_for: Vec<String>,
}

#[derive(Clone, Copy)]
struct Pace {
    /// The deadline of an erasure.
    within: Duration,
    /// The time between two looks at it.
    pause: Duration,
}

/// Runs on every node that keeps the ledger, and acts only on its leader.
pub async fn keep_erasing(
    host: Host,
    net: Net,
    ledger: Ledger,
    searched: Searched,
    within: Duration,
) {
    let pace = Pace { within, pause: host.erasure_pause(LOOK_EVERY) };
    let mut sightings = BTreeMap::<TableId, Sightings>::new();
    let mut rounds = TableTasks::on(host.clone(), "the removed rows of {table} are not erased");
    let mut surveys = TableTasks::on(host.clone(), "the removed rows of {table} are not surveyed");
    let mut confirmations = TableTasks::on(host, "the erasure of {table} is not confirmed");
    loop {
        rest(pace.pause).await;
        let (catalog, is_leader) = (ledger.catalog(), ledger.leader() == Some(net.me()));
        let tables = catalog.tables.keys().filter(|_| is_leader);
        let states =
            Vec::from_iter(tables.filter_map(|&it| Some((it, ledger.removals(it).state()?))));
        let unfinished = states.iter().filter(|(table, state)| {
            state.erased < ledger.removals(*table).last().max(state.erasing)
                || state.scheduled.is_some()
        });
        sightings = BTreeMap::from_iter(unfinished.map(|(table, state)| {
            let mut own = sightings.remove(table).unwrap_or_default();
            own.note(ledger.removals(*table).last(), state.erasing);
            (*table, own)
        }));
        rounds.start(sightings.keys().copied(), |table, watchdog| {
            let next_round = sightings[&table].next_round(within / 3);
            let (net, ledger) = (net.clone(), ledger.clone());
            async move {
                // A round takes several commands one after another, so none waits for a tick.
                let step =
                    Arrival::Awaited.scope(tend(&net, &ledger, table, within / 3, next_round));
                // Whatever fails or is late is found still to do at the next look.
                let outcome = timeout(ledger.stretched(STEP_TIMEOUT), step).await;
                match outcome.unwrap_or_else(|_| Err(Error::unavailable("a step takes too long"))) {
                    Ok(awaited) => note_awaited(&watchdog, &awaited, within),
                    Err(error) => watchdog.note(Some(error.for_log())),
                }
            }
        });
        let unsurveyed = sightings.keys().filter(|&&it| ledger.removals(it).wants_findings());
        surveys.start(unsurveyed.copied(), |table, watchdog| {
            let (net, ledger) = (net.clone(), ledger.clone());
            async move {
                taken::keep_asking(&net, &ledger, table, &watchdog, (within, pace.pause)).await
            }
        });
        let lingering = states.iter().filter(|(_, state)| state.lingering_after.is_some());
        confirmations.start(lingering.map(|it| it.0), |table, watchdog| {
            let (net, ledger, searched) = (net.clone(), ledger.clone(), searched.clone());
            async move {
                let done = confirm(&net, &ledger, table, &searched, &watchdog, pace).await;
                watchdog.note(done.is_none().then_some("the ledger does not answer"));
            }
        });
    }
}

/// Tells a watchdog which nodes an erasure waits for. Those that answer may take their third of the deadline.
fn note_awaited(watchdog: &Watchdog, awaited: &Replies, within: Duration) {
    let silent = awaited.iter().filter(|(_, reply)| reply.is_none()).map(|(&node, _)| node);
    match (NodeId::list(silent), NodeId::list(awaited.keys().copied())) {
        (Some(silent), _) => watchdog.note(Some(&format!("it awaits an answer from {silent}"))),
        (None, Some(slow)) => {
            note_slow(watchdog, &format!("it is still under way at {slow}"), within)
        }
        (None, None) => watchdog.note(None),
    }
}

fn note_slow(watchdog: &Watchdog, cause: &str, within: Duration) {
    watchdog.note_setback(cause, Watchdog::PATIENCE.max(within / 3));
}

/// Takes a table's erasure a step further, and gives the nodes that its oldest round waits for.
async fn tend(
    net: &Net,
    ledger: &Ledger,
    table: TableId,
    wait: Duration,
    next_round: Option<(Snapshot, Duration)>,
) -> Result<Replies> {
    let micros = |time: Duration| i64::try_from(time.as_micros()).unwrap_or(i64::MAX);
    let wait_micros = micros(wait);
    let removals = ledger.removals(table);
    let Some(state) = removals.state() else { return Ok(Replies::new()) };
    let mut holder = None;
    let is_crowded = !removals.has_capacity_for(CROWDED_AT_ONE_IN);
    let loss = ledger.catalog().tables.get(&table).and_then(|it| it.last_accepted_loss());
    let overdue = loss.map(|it| it.min(removals.last())).filter(|&it| state.erasing < it);
    match state.scheduled {
        None if state.erasing < removals.last() => {
            let now = ledger.steady_micros().await;
            let overdue_round = overdue.map(|through| (through, Duration::ZERO));
            let step = match overdue_round.or(next_round.filter(|_| !is_crowded)) {
                Some((through, age)) => ErasureStep::ScheduleThrough(through, now - micros(age)),
                None => ErasureStep::Schedule(now),
            };
            removals.erase(step).await?
        }
        Some((_, since)) if let Some(name) = ledger.holder_of(table) => {
            holder = ledger.has_time_come(since.saturating_add(wait_micros)).await.then_some(name);
        }
        Some((through, since))
            if is_crowded
                || overdue.is_some()
                || ledger.has_time_come(since.saturating_add(wait_micros)).await =>
        {
            let survey = Survey::of(net, ledger, table, through).await;
            let must_begin = !removals.has_capacity_for(CROWDED_AT_ONE_IN / 2);
            let latest = since.saturating_add(wait_micros).saturating_add(wait_micros / 8);
            if !survey.is_looking || must_begin || ledger.has_time_come(latest).await {
                survey.begin(net, ledger, table, through).await?;
            }
        }
        _ => {}
    }
    if state.erased < state.erasing {
        finish(net, ledger, table, &state).await
    } else if let Some(holder) = holder {
        Err(Error::unavailable(format!("it waits for {holder} to end")))
    } else {
        Ok(Replies::new())
    }
}

/// Confirms the rounds that are finished by now, once no member has their values. Later rounds wait their
/// turn, since a goal that followed them might never be reached. `None` if it was not seen to be recorded.
async fn confirm(
    net: &Net,
    ledger: &Ledger,
    table: TableId,
    searched: &Searched,
    watchdog: &Watchdog,
    Pace { within, pause }: Pace,
) -> Option<()> {
    let removals = ledger.removals(table);
    let rest_as_leader = || async {
        rest(pause).await;
        removals.state().filter(|_| ledger.leader() == Some(net.me()))
    };
    let searches = || {
        let own = ledger.key_searches().into_iter().filter(|it| it.shard.table == table);
        BTreeMap::from_iter(own.filter_map(|it| Some((it.shard, it.erasure?))))
    };
    let through = removals.state()?.erased;
    for (shard, called_at) in searches() {
        while searches().contains_key(&shard) && !searched.covers(shard, called_at) {
            note_slow(watchdog, "the claims of its keys have yet to be released", within);
            rest_as_leader().await?;
        }
    }
    // The searches have put the fingerprints of the erased keys into the log, so its goal is fixed only now.
    ledger.newest_at_once().await.ok()?;
    let log_through = removals.state()?.log_erasing?;
    while let awaited = unconfirmed(net, ledger, table, through, log_through).await
        && !awaited.is_empty()
    {
        note_awaited(watchdog, &awaited, within);
        rest_as_leader().await?;
    }
    let step = ErasureStep::ConfirmThrough(through);
    timeout(ledger.stretched(STEP_TIMEOUT), Arrival::Awaited.scope(removals.erase(step)))
        .await
        .ok()?
        .ok()
}

/// Records how far the holders of partitions, and all others that answer, have come. If that finishes no
/// round, it gives those that are behind.
async fn finish(net: &Net, ledger: &Ledger, table: TableId, state: &Removals) -> Result<Replies> {
    let layout = ledger.layout();
    let mut replies = survey_workers(net, ledger, &layout, table).await;
    let have_all_answered = replies.values().all(Option::is_some);
    let is_holder = |node| layout.partitions.values().any(|it| it.is_held_by(node));
    replies.retain(|&node, reply| reply.is_some() || is_holder(node));
    let by_reachable = replies.values().flatten().min().copied().unwrap_or_default();
    let through = replies.values().copied().min().flatten().unwrap_or_default();
    let removals = ledger.removals(table);
    if through <= state.erased {
        if state.erased.max(removals.erased_by_reachable()) < by_reachable {
            removals.erase(ErasureStep::FinishAtReachable(by_reachable)).await?;
        }
        return Ok(behind(replies, Snapshot(state.erased.0 + 1)).collect());
    }
    super::keys::narrow(net, ledger, table, through).await?;
    let step = match have_all_answered {
        true => ErasureStep::Finish { through, layout: layout.version },
        false => ErasureStep::FinishAtHolders { through, layout: layout.version },
    };
    removals.erase(step).await.map(|()| Replies::new())
}

/// The members that may still have rows or values of the removals through a snapshot, or an entry of the
/// log through another.
async fn unconfirmed(
    net: &Net,
    ledger: &Ledger,
    table: TableId,
    through: Snapshot,
    log_through: Snapshot,
) -> Replies {
    let (layout, of_logs) = (ledger.layout(), ProbeLogErasure(table));
    let logs = survey(net, ledger, &layout, Roles::keeps_ledger, &of_logs);
    let (logs, rows) = join(logs, survey_workers(net, ledger, &layout, table)).await;
    behind(logs, log_through).chain(behind(rows, through)).collect()
}

/// The nodes that have not shown that they have erased through a snapshot.
fn behind(replies: Replies, goal: Snapshot) -> impl Iterator<Item = (NodeId, Option<Snapshot>)> {
    replies.into_iter().filter(move |&(_, reply)| reply < Some(goal))
}

pub async fn statuses(net: &Net, ledger: &Ledger) -> Vec<ErasureStatus> {
    let catalog = ledger.catalog();
    let statuses = Vec::from_iter(catalog.tables_in_use().map(|table| status(net, ledger, table)));
    join_all(statuses).await.into_iter().flatten().collect()
}

async fn status(net: &Net, ledger: &Ledger, table: &Table) -> Option<ErasureStatus> {
    let removals = ledger.removals(table.id);
    let state = removals.state()?;
    let last_removal = removals.last();
    let mut awaited = Replies::new();
    if state.erased < state.erasing {
        let replies = survey_workers(net, ledger, &ledger.layout(), table.id).await;
        awaited.extend(behind(replies, state.erasing));
    }
    if state.lingering_after.is_some() {
        let log_through = state.log_erasing.unwrap_or_default();
        awaited.extend(unconfirmed(net, ledger, table.id, state.erased, log_through).await);
    }
    Some(ErasureStatus {
        table_name: table.spec.name.clone(),
        last_removal,
        erasing_through: state.erasing,
        erased_through: state.erased_everywhere(),
        done: last_removal <= state.erased_everywhere(),
        waiting_for: awaited.keys().map(NodeId::to_string).collect(),
    })
}

/// How far each node that was asked has erased, if it has answered.
type Replies = BTreeMap<NodeId, Option<Snapshot>>;

/// What each worker and gateway says. One that holds no partition any more is asked too, since it may
/// have been away and still have its files.
async fn survey_workers(net: &Net, ledger: &Ledger, layout: &Layout, table: TableId) -> Replies {
    let (of_rows, of_keys) = (ProbeErasure(table), ProbeKeyErasure(table));
    let workers = survey(net, ledger, layout, |roles| roles.worker, &of_rows);
    let (mut erased, gateways) =
        join(workers, survey(net, ledger, layout, |it| it.gateway, &of_keys)).await;
    for (node, through) in gateways {
        erased.entry(node).and_modify(|rows| *rows = through.min(*rows)).or_insert(through);
    }
    erased
}

async fn survey(
    net: &Net,
    ledger: &Ledger,
    layout: &Layout,
    is_asked: fn(Roles) -> bool,
    probe: &(impl Request<Reply = Snapshot> + Sync),
) -> Replies {
    let asked = layout.members.values().filter(|member| is_asked(member.roles));
    let asked = Vec::from_iter(asked.map(|member| member.id));
    let limit = ledger.stretched(PROBE_TIMEOUT);
    let replies = join_all(Vec::from_iter(asked.iter().map(|&node| net.probe(node, probe, limit))));
    asked.into_iter().zip(replies.await.into_iter().map(Result::ok)).collect()
}
