//! Looks after the layout: survey, plan, tell the ledger, and again.
//!
//! Every node that keeps the ledger has a placement controller, but only the leader's acts. It
//! keeps nothing that matters: a new leader starts by trusting everybody, and each change names the
//! epoch that it was planned for, so the ledger refuses the plans of a placement controller that
//! has fallen behind.

pub(crate) mod alarms;
pub(crate) mod correction;
pub(crate) mod erasure;
pub(crate) mod forecasts;
mod key_lists;
pub(crate) mod keys;
pub(crate) mod losses;
mod overload;
mod plan;
mod reach;
pub(crate) mod release;
mod report;
pub(crate) mod restart;
mod sightings;
pub(crate) mod sizes;
mod space;
pub(crate) mod stalls;
mod status;
pub(crate) mod survey;
pub(crate) mod taken;

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::future::{join, join_all, select};
use tallyfold_host::{Host, rest};
use tallyfold_ledger::Ledger;
use tallyfold_model::{Catalog, Error, Layout, NodeId, Result, Shard, Snapshot, TableId, Version};
use tallyfold_net::Net;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use self::{
    alarms::Alarms,
    overload::Overloads,
    plan::{Change, Facts, Standing, plan},
    survey::{Answer, LedgerReport, ProbeLedger, ProbeLedgerThrough, Survey},
};
pub use self::{
    erasure::ErasureStatus,
    status::{ClusterStatus, NodeStatus, PartitionStatus},
};
use crate::Config;

/// How many surveys in a row a node should miss, within `replace_after`, before it is taken for dead.
const SURVEYS_TO_DIE: u32 = 12;
/// After so many times `replace_after`, even a site that is down is no longer waited for.
const LONG_DEAD_AFTER: u32 = 10;
/// The pause between surveys while something is on the move.
const BUSY_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const LEDGER_TIMEOUT: Duration = Duration::from_secs(2);

/// Replaces dead workers, makes use of new ones, relieves full ones, sees retiring ones off, and tells how the cluster
/// stands. Cheap to clone.
#[derive(Clone)]
pub struct PlacementController {
    host: Host,
    net: Net,
    ledger: Ledger,
    has_quarantined: bool,
    has_undeleted_spills: bool,
    alarms: Arc<Alarms>,
    /// The last status, and when work on it began.
    last_status: Arc<tokio::sync::Mutex<Option<(Instant, ClusterStatus)>>>,
}

impl PlacementController {
    /// Starts on a node that keeps the ledger.
    pub fn start(config: &Config, host: Host, net: Net, ledger: Ledger) -> Self {
        let probed = ledger.clone();
        net.serve(move |_, ProbeLedger| std::future::ready(Ok(LedgerReport::of(&probed))));
        net.serve_with(ledger.clone(), |ledger, _, ProbeLedgerThrough(snapshot)| {
            LedgerReport::through(ledger, snapshot)
        });
        net.serve_with(ledger.clone(), |ledger, worker, restart::AnnounceStart| {
            restart::renew_epochs(ledger, worker)
        });
        net.serve_with(ledger.clone(), |ledger, _, correction::Correct(shard)| {
            correction::record(ledger, shard)
        });
        net.serve_with(ledger.clone(), |ledger, _, readmit| {
            correction::record_readmission(ledger, readmit)
        });
        net.serve_with(ledger.clone(), |ledger, _, keys| correction::claim(ledger, keys));
        net.serve_with(ledger.clone(), |ledger, _, erasure::HoldErasure| async move {
            ledger.hold_for_backup();
            Ok(())
        });
        net.serve_with(ledger.clone(), |ledger, _, erasure::HoldTables(tables)| async move {
            ledger.hold_for_write(tables);
            Ok(())
        });
        host.spawn(crate::expiry::keep_dispatching(host.clone(), net.clone(), ledger.clone()));
        let Config { has_quarantined, has_undeleted_spills, .. } = *config;
        let controller = Self {
            host: host.clone(),
            net,
            ledger,
            has_quarantined,
            has_undeleted_spills,
            alarms: Arc::default(),
            last_status: Arc::default(),
        };
        controller.serve_reach();
        controller
            .net
            .serve_with(controller.clone(), |controller, _, alarm| controller.hear(alarm));
        controller.net.serve_with(
            controller.clone(),
            |controller, _, erasure::ProbeLogErasure(table)| {
                std::future::ready(Ok(match controller.may_have_quarantined(table) {
                    true => Snapshot::EMPTY,
                    false => controller.ledger.log_erased_through(table),
                }))
            },
        );
        let (incomplete, to_mend) = watch::channel(BTreeSet::new());
        let (is_amiss, to_report) = watch::channel(false);
        host.spawn(controller.clone().keep_watch(config.replace_after, incomplete, is_amiss));
        host.spawn(controller.clone().keep_reporting(to_report));
        host.spawn(controller.clone().keep_mending(to_mend));
        let searched = release::Searched::default();
        host.spawn(release::keep_releasing(
            host.clone(),
            controller.net.clone(),
            controller.ledger.clone(),
            searched.clone(),
        ));
        host.spawn(erasure::keep_erasing(
            host.clone(),
            controller.net.clone(),
            controller.ledger.clone(),
            searched,
            config.erase_within,
        ));
        controller
    }

    /// Whether this node may have quarantined a ledger or key directories with values of a table,
    /// which no erasure reaches. A table that was made after the last accepted loss is in none.
    /// Spills that could not be deleted may have values of any.
    pub fn may_have_quarantined(&self, table: TableId) -> bool {
        let catalog = self.ledger.catalog();
        let table = catalog.tables.get(&table).filter(|_| self.has_quarantined);
        self.has_undeleted_spills || table.is_some_and(|table| table.last_accepted_loss().is_some())
    }

    /// Holds back expiry and new rounds of erasure for the next five seconds, as far as it can.
    pub async fn hold_erasure(&self) {
        erasure::hold(&self.net, &self.ledger.layout(), &erasure::HoldErasure).await;
    }

    /// The same for some tables and three seconds. Before version 13, only all tables can be held.
    pub async fn hold_for_write(&self, tables: &BTreeSet<TableId>) {
        if !self.net.versions().has(tallyfold_model::Version::V13) {
            return self.hold_erasure().await;
        }
        erasure::hold(&self.net, &self.ledger.layout(), &erasure::HoldTables(tables.clone())).await;
    }

    /// How far the erasure has come in each table that has had removals.
    pub async fn erasures(&self) -> Vec<ErasureStatus> {
        erasure::statuses(&self.net, &self.ledger).await
    }

    /// The bytes on disk of one copy of each table in this catalog.
    pub async fn table_bytes(&self, catalog: &Catalog) -> Result<BTreeMap<TableId, u64>> {
        sizes::of_tables(&self.net, &self.ledger, catalog).await
    }

    /// How the cluster stands, by a survey begun after this call and shared by all who wait.
    pub async fn status(&self) -> ClusterStatus {
        let asked = Instant::now();
        let mut last = self.last_status.lock().await;
        if let Some((_, status)) = last.as_ref().filter(|(begun, _)| *begun > asked) {
            return status.clone();
        }
        let begun = Instant::now();
        let leader = self.confirmed_leader().await;
        let survey = Survey::take(&self.net, &self.ledger).await;
        let mut status =
            ClusterStatus::of(&survey, &self.ledger.catalog(), leader, &self.ledger.voters());
        let why_leaderless = self.ledger.why_waiting().filter(|_| leader.is_none());
        if let Some(why) = self.ledger.why_stopped().or(why_leaderless) {
            status.problems.push(why.message);
            (status.healthy, status.serving) = (false, false);
        }
        let failed = self.ledger.why_failed().filter(|_| !status.healthy);
        let me = self.net.me();
        let failed = failed.map(|why| format!("the ledger does not run on {me}: {}", why.message));
        status.problems.extend(failed);
        status.version = status::VersionStatus::of(&self.ledger);
        status.clock_gap_s =
            Some(self.ledger.clock_gap_micros() / 1_000_000).filter(|it| it.abs() > 60);
        if let Some(late_s @ 1..) = status.clock_gap_s {
            status.problems.push(format!(
                "retention is {late_s} s behind the voters' clocks: if those are right, run \
                 `tallyfold cluster set-time`"
            ));
        }
        let stalls = self.stalls_at(survey.answers.keys().copied().collect());
        let (stalls, forecasts) =
            join(stalls, forecasts::gather(&self.net, &self.ledger, &survey)).await;
        status.problems.extend(stalls);
        for (id, node) in survey.layout.members.keys().zip(&mut status.nodes) {
            node.disk_free_bytes = forecasts.get(id).map(|it| it.free_bytes);
            node.disk_full_in_s = forecasts.get(id).and_then(|it| it.full_in_s);
        }
        for table in self.ledger.catalog().visible_tables() {
            let (name, producers) = (&table.spec.name, self.ledger.producers_ahead(table.id));
            status.clocks_ahead.extend((!producers.is_empty()).then(|| (name.clone(), producers)));
        }
        last.insert((begun, status)).1.clone()
    }

    async fn confirmed_leader(&self) -> Option<NodeId> {
        timeout(self.ledger.stretched(LEDGER_TIMEOUT), self.ledger.newest()).await.ok()?.ok()?;
        self.ledger.leader()
    }

    async fn keep_watch(
        self,
        replace_after: Duration,
        incomplete: watch::Sender<BTreeSet<Shard>>,
        is_amiss: watch::Sender<bool>,
    ) {
        let idle_pause = (replace_after / SURVEYS_TO_DIE).clamp(BUSY_PAUSE, LONGEST_PAUSE);
        let me = Some(self.net.me());
        let mut streaks = Streaks { replace_after, idle_pause, of: BTreeMap::new() };
        let watchdog = self.host.watchdog("the layout of partitions cannot be changed", None);
        let mut overloads = Overloads::new(&self.host);
        let (mut surveyed, mut version) = (Instant::now(), None);
        loop {
            select(pin!(rest(BUSY_PAUSE)), pin!(self.alarms.raised.notified())).await;
            let alarms = self.alarms.take();
            let layout = self.ledger.layout();
            let is_busy =
                version != Some(layout.version) || is_on_the_move(&layout) || !alarms.is_empty();
            if self.ledger.leader() != me {
                streaks.of.clear();
                watchdog.note(None);
                overloads.forget();
                is_amiss.send_replace(false);
            } else if is_busy || surveyed.elapsed() >= idle_pause {
                let survey = Survey::take(&self.net, &self.ledger).await;
                // To a leader that is cut off, everybody else looks dead.
                let leader = self.confirmed_leader().await;
                let status = ClusterStatus::of(
                    &survey,
                    &self.ledger.catalog(),
                    leader,
                    &self.ledger.voters(),
                );
                is_amiss.send_replace(!status.problems.is_empty());
                if leader == me {
                    incomplete.send_replace(survey.incomplete_everywhere());
                    overloads.note(&survey.layout, &survey.rows);
                    let standings = streaks.update(&survey, surveyed.elapsed());
                    let stranded = self.alarms.stranded(&alarms, &survey);
                    let acted = self
                        .act(&survey, Facts { stranded, ..self.facts(&survey, standings) })
                        .await;
                    watchdog.note(acted.as_ref().err().map(|error| error.message.as_str()));
                } else {
                    streaks.of.clear();
                }
                (surveyed, version) = (Instant::now(), Some(survey.layout.version));
            }
        }
    }

    async fn act(&self, survey: &Survey, facts: Facts) -> Result<()> {
        let layout = &survey.layout;
        let fences = self.ledger.fences();
        let is_gone = |node| {
            !survey.answers.contains_key(&node)
                && facts.standings.get(&node).is_none_or(|&it| it <= Standing::Dead)
        };
        // Fencing a live gateway by mistake only makes it open a new writer.
        let orphans = fences.writers().filter(|&(_, node)| is_gone(node));
        let orphans: Vec<_> = orphans.map(|(writer, _)| self.ledger.fence_writer(writer)).collect();

        let changes = plan(layout, &facts).into_iter().map(|it| self.make(it));
        let adrift = survey.answers.iter().filter(|(_, answer)| answer.is_adrift);
        let adrift = Vec::from_iter(adrift.map(|(&worker, _)| self.ledger.introduce_to(worker)));
        let all = futures::future::join3(join_all(orphans), join_all(changes), join_all(adrift));
        // Whatever fails or is late is planned again after the next survey.
        let done = timeout(self.ledger.stretched(LEDGER_TIMEOUT), all).await;
        let (_, made, _) = done.map_err(|_| Error::unavailable("the ledger does not answer"))?;
        made.into_iter().collect()
    }

    fn facts(&self, survey: &Survey, standings: BTreeMap<NodeId, Standing>) -> Facts {
        let Layout { partitions, members, .. } = &*survey.layout;
        let replicas =
            partitions.iter().flat_map(|(&id, it)| it.replicas.iter().map(move |&node| (id, node)));
        let has_spaces = self.ledger.version().has(Version::V12);
        Facts {
            standings,
            stranded: BTreeSet::new(),
            whole: partitions.keys().copied().filter(|&id| survey.is_whole(id)).collect(),
            complete: replicas.filter(|&(id, node)| survey.lacking(id, node) == Some(0)).collect(),
            failing: survey.failing(),
            full: survey
                .answers
                .iter()
                .filter(|(_, it)| it.is_only_full())
                .map(|(&id, _)| id)
                .collect(),
            usages: partitions
                .keys()
                .filter(|_| has_spaces)
                .filter_map(|&id| Some((id, survey.usage(id)?)))
                .collect(),
            voters: members.keys().copied().filter(|&node| self.ledger.may_vote(node)).collect(),
            has_accepted_loss: self.ledger.catalog().has_accepted_loss(),
            sizes_kib: partitions.keys().map(|&id| (id, survey.size_kib(id))).collect(),
            space_kib: members.keys().filter_map(|&it| Some((it, survey.space_kib(it)?))).collect(),
        }
    }

    async fn make(&self, change: Change) -> Result<()> {
        let ledger = &self.ledger;
        let made = match change.clone() {
            Change::Add { partition, replicas } => ledger.add_partition(partition, replicas).await,
            Change::Replace { partition, epoch, from, to } => {
                ledger.replace_replica(partition, epoch, from, Some(to)).await
            }
            Change::Release { partition, epoch, node } => {
                ledger.release(partition, epoch, node).await
            }
            Change::Remove(node) => ledger.remove(node).await,
            Change::SetSpace { partition, space, seen } => {
                ledger.set_space(partition, space, seen).await
            }
        };
        match &made {
            Ok(_) => tracing::info!(?change, "changed the layout"),
            Err(error) => tracing::warn!(?change, %error, "the ledger refused a change of layout"),
        }
        made.map(drop)
    }
}

/// Whether the next step waits for a survey to show that some copying is done.
fn is_on_the_move(layout: &Layout) -> bool {
    layout.partitions.values().any(|partition| !partition.leaving.is_empty())
}

/// For how long each node has been seen up, or down, without a break.
struct Streaks {
    replace_after: Duration,
    idle_pause: Duration,
    of: BTreeMap<NodeId, (bool, Duration)>,
}

impl Streaks {
    fn update(&mut self, survey: &Survey, elapsed: Duration) -> BTreeMap<NodeId, Standing> {
        // Time in which this process was itself paused says nothing about the others.
        let watched = elapsed.min(self.idle_pause + LEDGER_TIMEOUT);
        self.of.retain(|node, _| survey.layout.members.contains_key(node));
        let standing = |&node| {
            let answer = survey.answers.get(&node);
            let is_up = answer.is_some_and(|answer| !answer.is_disk_failing);
            let streak = match self.of.get(&node) {
                // Its producers are moved, and to copy its rows would only fill another disk.
                _ if answer.is_some_and(Answer::lives_on_its_reserve) => Duration::ZERO,
                Some(&(was_up, streak)) if was_up == is_up => streak + watched,
                _ => Duration::ZERO,
            };
            self.of.insert(node, (is_up, streak));
            let standing = match is_up {
                true if streak >= self.idle_pause => Standing::Steady,
                true => Standing::Up,
                false if streak >= self.replace_after.saturating_mul(LONG_DEAD_AFTER) => {
                    Standing::LongDead
                }
                false if streak >= self.replace_after => Standing::Dead,
                false => Standing::Down,
            };
            (node, standing)
        };
        survey.layout.members.keys().map(standing).collect()
    }
}
