//! Asks every node, at one go, whether it is alive and what it lacks.
//!
//! Nodes send nothing unasked. A survey is one small call to each, so its cost for a node is the
//! same in a cluster of any size, and there is no second, gossiped view of the cluster to disagree
//! with the ledger's.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::OptionFuture, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tallyfold_ledger::{Ledger, is_slow_beside};
use tallyfold_model::{Layout, Member, NodeId, PartitionId, Result, Shard, Snapshot, Version};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::timeout;

use super::{plan::SPACE_TO_GROW, space::Usage};
use crate::replica::room::reserve_bytes;

const TIMEOUT: Duration = Duration::from_secs(1);
/// A disk that refuses copies is taken to be broken, not full, if it has room for the largest batch.
const LARGEST_BATCH_KIB: u64 = 64 << 10;

/// Asks a worker how many batches it lacks in each of these partitions, through these snapshots.
#[derive(Serialize, Deserialize)]
pub struct Probe(pub Vec<(PartitionId, Snapshot)>);

impl Probe {
    /// How long a worker may wait for batches that are merely on their way before it answers.
    pub const GRACE: Duration = Duration::from_millis(300);
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    /// For each partition asked about; `None` if the worker has not followed the ledger so far.
    /// In the reply to a plain [`Probe`] it is also `None` if the worker is [unfit](Fitness).
    pub lacking: Vec<Option<u64>>,
    /// The shards in which it lacks them.
    pub incomplete: Vec<Shard>,
    pub is_disk_failing: bool,
    pub files_quarantined: u64,
    /// Whether it has heard nothing of the ledger lately.
    pub is_adrift: bool,
    pub scheduling_lag: Duration,
    /// How much space its disk has, if that is known.
    pub free_kib: Option<u64>,
    /// How much each partition asked about takes of it.
    pub used_kib: Vec<u64>,
}

impl Request for Probe {
    type Reply = Report;
    const METHOD: Method = Method { id: 34, purpose: Purpose::Maintenance, cancellable: true };
}

/// Follows a [`Probe`] whose reply shows something amiss. It is answered at once, with the worker's [`Fitness`].
#[derive(Serialize, Deserialize)]
pub struct ProbeFitness(pub Probe);

/// What may be amiss with a worker although it lacks no batch.
#[derive(Default, Serialize, Deserialize)]
pub struct Fitness {
    /// Whether it has yet to read some of the files that it has started with, or to compare them with its manifests.
    pub is_checking_disk: bool,
    /// Whether it is far behind with working out which rows of a keyed table count.
    pub is_resolving: bool,
    /// A file or folder of a shard that it cannot open.
    pub unopened: Option<String>,
    /// The shards in which it lists other batches than the ledger. There are none before version 13.
    #[serde(default, with = "tallyfold_model::since_v12")]
    pub disagreeing: Vec<Shard>,
}

impl Request for ProbeFitness {
    type Reply = (Report, Fitness);
    const METHOD: Method = Method { id: 210, purpose: Purpose::Maintenance, cancellable: true };
}

/// Asks a node that keeps the ledger how its replica is.
#[derive(Serialize, Deserialize)]
pub struct ProbeLedger;

/// The same, where a replica has caught up only once it has applied a snapshot.
#[derive(Serialize, Deserialize)]
pub struct ProbeLedgerThrough(pub Snapshot);

/// What the [`Ledger`]'s methods of these names say.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LedgerReport {
    pub is_caught_up: bool,
    pub is_isolated: bool,
    pub scheduling_lag: Duration,
    /// It is false before version 13.
    #[serde(default, with = "tallyfold_model::since_v12")]
    pub lacks_reserve: bool,
}

impl LedgerReport {
    pub fn of(ledger: &Ledger) -> Self {
        Self {
            is_caught_up: ledger.is_caught_up(),
            is_isolated: ledger.is_isolated(),
            scheduling_lag: ledger.scheduling_lag(),
            lacks_reserve: false,
        }
    }

    /// A replica hears heartbeats even while it fetches the whole ledger, or its disk falls ever further behind.
    pub async fn through(ledger: Ledger, snapshot: Snapshot) -> Result<Self> {
        let is_level = timeout(Probe::GRACE, ledger.reached(snapshot)).await.is_ok();
        let report = Self::of(&ledger);
        Ok(Self {
            is_caught_up: report.is_caught_up && is_level,
            lacks_reserve: ledger.lacks_reserve(),
            ..report
        })
    }
}

impl Request for ProbeLedger {
    type Reply = LedgerReport;
    const METHOD: Method = Method { id: 35, purpose: Purpose::Maintenance, cancellable: true };
}

impl Request for ProbeLedgerThrough {
    type Reply = LedgerReport;
    const METHOD: Method = Method { id: 113, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V13;
}

/// What the nodes said, about the batches that were committed when they were asked.
pub struct Survey {
    pub layout: Arc<Layout>,
    pub rows: BTreeMap<PartitionId, u64>,
    /// The nodes that answered.
    pub answers: BTreeMap<NodeId, Answer>,
    /// Whether no vote of the ledger has yet to be filled or moved.
    pub are_voters_settled: bool,
}

pub struct Answer {
    /// For each partition that the node is a replica of.
    pub lacking: BTreeMap<PartitionId, Option<u64>>,
    pub incomplete: Vec<Shard>,
    pub is_disk_failing: bool,
    pub files_quarantined: u64,
    pub fitness: Fitness,
    pub is_ledger_behind: bool,
    /// Whether its replica of the ledger lacks its reserve, if it keeps one.
    pub lacks_reserve: Option<bool>,
    pub is_adrift: bool,
    pub scheduling_lag: Duration,
    pub free_kib: Option<u64>,
    pub used_kib: BTreeMap<PartitionId, u64>,
}

impl Answer {
    /// The reserve that the worker keeps if all its rows have keys.
    fn reserve_kib(&self) -> u64 {
        reserve_bytes(self.used_kib.values().sum::<u64>().saturating_mul(1024)) / 1024
    }

    /// Whether its disk refuses copies for want of space, and it has all that were saved.
    pub fn is_only_full(&self) -> bool {
        self.is_disk_failing
            && self.free_kib.is_some_and(|free| free < self.reserve_kib() + LARGEST_BATCH_KIB)
            && self.lacking.values().all(|&lacking| lacking == Some(0))
    }

    /// Whether it can still take the rows that no other partition may have.
    pub fn lives_on_its_reserve(&self) -> bool {
        self.is_only_full() && self.free_kib > Some(self.reserve_kib() / 4)
    }
}

impl Survey {
    pub async fn take(net: &Net, ledger: &Ledger) -> Self {
        // The layout is read first, so that `at` takes in every commit made under an earlier epoch.
        let layout = ledger.layout();
        let at = ledger.applied().max(layout.version);
        let (mut rows, mut changes) = (BTreeMap::new(), BTreeMap::new());
        for &table in ledger.catalog().tables.keys() {
            let Ok(shards) = ledger.shards(table, at) else {
                // Any partition may have had a batch just now.
                changes.extend(layout.partitions.keys().map(|&partition| (partition, at)));
                continue;
            };
            for shard in shards {
                *rows.entry(shard.partition).or_default() += shard.rows;
                let changed = changes.entry(shard.partition).or_insert(shard.changed);
                *changed = shard.changed.max(*changed);
            }
        }
        let mut duties: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
        for (&id, partition) in &layout.partitions {
            let changed = changes.get(&id).copied().unwrap_or_default();
            let through = partition.epoch.max(changed).max(ledger.last_closing(id));
            for &node in &partition.replicas {
                duties.entry(node).or_default().push((id, through));
            }
        }
        let limit = ledger.stretched(TIMEOUT);
        let calls = FuturesUnordered::new();
        for (&node, member) in &layout.members {
            let probe = Probe(duties.remove(&node).unwrap_or_default());
            calls.push(ask(net, member, probe, at, limit).map(move |answer| (node, answer)));
        }
        let answers: Vec<_> = calls.collect().await;
        let answers: BTreeMap<_, _> =
            answers.into_iter().filter_map(|(node, it)| Some((node, it?))).collect();
        let sound = answers.iter().filter(|(_, answer)| !answer.is_disk_failing);
        ledger.note_sound_members(sound.map(|(&node, _)| node).collect());
        let is_small = |kib: u64| !ledger.could_keep_reserve(kib.saturating_mul(1024));
        let lacks_reserve =
            |it: &Answer| it.lacks_reserve.unwrap_or(it.free_kib.is_some_and(is_small));
        let without_reserve = answers.iter().filter(|(_, answer)| lacks_reserve(answer));
        ledger.note_members_without_reserve(without_reserve.map(|(&node, _)| node).collect());
        Self { layout, rows, answers, are_voters_settled: ledger.are_voters_settled() }
    }

    /// How many of a partition's batches a replica lacks, if that is known.
    pub fn lacking(&self, partition: PartitionId, node: NodeId) -> Option<u64> {
        let answer = self.answers.get(&node).filter(|it| !it.fitness.is_checking_disk)?;
        *answer.lacking.get(&partition)?
    }

    /// Whether every replica holds every batch, if the files that it has yet to check are sound.
    pub fn is_served(&self, partition: PartitionId) -> bool {
        let lacking = |node| *self.answers.get(node)?.lacking.get(&partition)?;
        self.layout.partitions[&partition].replicas.iter().all(|node| lacking(node) == Some(0))
    }

    /// The workers whose fitness passes a test.
    pub fn workers_that(&self, test: impl Fn(&Fitness) -> bool) -> impl Iterator<Item = NodeId> {
        self.answers.iter().filter(move |(_, it)| test(&it.fitness)).map(|(&node, _)| node)
    }

    /// The shards of which no replica that has answered has everything.
    pub fn incomplete_everywhere(&self) -> BTreeSet<Shard> {
        let mut shards = BTreeSet::from_iter(self.answers.values().flat_map(|it| &it.incomplete));
        shards.retain(|shard| {
            let replicas = self
                .layout
                .partitions
                .get(&shard.partition)
                .into_iter()
                .flat_map(|it| &it.replicas);
            replicas.filter_map(|it| self.answers.get(it)).all(|it| it.incomplete.contains(shard))
        });
        shards.into_iter().copied().collect()
    }

    /// Whether every replica has shown that it holds every batch.
    pub fn is_whole(&self, partition: PartitionId) -> bool {
        let replicas = &self.layout.partitions[&partition].replicas;
        replicas.iter().all(|&node| self.lacking(partition, node) == Some(0))
    }

    /// The workers that answer, but whose disks take no copies.
    pub fn failing(&self) -> BTreeSet<NodeId> {
        self.answers.iter().filter(|(_, it)| it.is_disk_failing).map(|(&node, _)| node).collect()
    }

    /// The nodes that are slow beside most others.
    pub fn slow(&self) -> impl Iterator<Item = NodeId> {
        let mut lags = Vec::from_iter(self.answers.values().map(|it| it.scheduling_lag));
        lags.sort_unstable();
        let usual = lags.get(lags.len() / 2).copied().unwrap_or_default();
        let slow =
            self.answers.iter().filter(move |(_, it)| is_slow_beside(it.scheduling_lag, usual));
        slow.map(|(&node, _)| node)
    }

    /// Whether two of a partition's replicas share a site, while another site has a worker for it.
    pub fn could_spread(&self, partition: PartitionId) -> bool {
        let replicas = &self.layout.partitions[&partition].replicas;
        let sites = BTreeSet::from_iter(replicas.iter().filter_map(|&node| self.layout.site(node)));
        let could_take = |member: &Member| {
            member.roles.worker
                && !member.retiring
                && !sites.contains(member.site.as_str())
                && self.answers.get(&member.id).is_some_and(|it| !it.is_disk_failing)
                && self.space_kib(member.id) > Some(SPACE_TO_GROW * self.size_kib(partition))
        };
        let region = self.layout.region_of(&self.layout.partitions[&partition]);
        sites.len() < replicas.len() && self.layout.members_in(region).any(could_take)
    }

    /// The retiring replicas of a partition, if no worker that answers could take it over.
    pub fn without_successor(&self, partition: PartitionId) -> impl Iterator<Item = NodeId> {
        let it = &self.layout.partitions[&partition];
        let could_take = move |member: &Member| {
            let has_capacity = |space| space >= self.size_kib(partition);
            member.roles.worker
                && !member.retiring
                && !it.replicas.contains(&member.id)
                && self.answers.get(&member.id).is_some_and(|it| !it.is_disk_failing)
                && (it.leaving.contains(&member.id)
                    || self.space_kib(member.id).is_none_or(has_capacity))
        };
        let members = &self.layout.members;
        let retiring =
            it.replicas.iter().filter(|id| members.get(id).is_some_and(|it| it.retiring));
        let region = self.layout.region_of(it);
        retiring.copied().filter(move |_| !self.layout.members_in(region).any(could_take))
    }

    /// About how much space a partition takes on a replica that has all of it.
    pub fn size_kib(&self, partition: PartitionId) -> u64 {
        let replicas = self.layout.partitions[&partition].replicas.iter();
        let used = replicas.filter_map(|node| self.answers.get(node)?.used_kib.get(&partition));
        used.copied().max().unwrap_or(0)
    }

    /// How a partition stands on the disks of the replicas that have answered, if any has.
    pub fn usage(&self, partition: PartitionId) -> Option<Usage> {
        let room_kib = |&node: &NodeId| {
            let answer = self.answers.get(&node)?;
            let room_kib = self.space_kib(node)?.saturating_sub(answer.reserve_kib());
            room_kib.checked_div(answer.used_kib.len() as u64)
        };
        let room_kib =
            self.layout.partitions[&partition].replicas.iter().filter_map(room_kib).min()?;
        Some(Usage { size_kib: self.size_kib(partition), room_kib })
    }

    /// How much space a worker will have once it has fetched what it lacks, if that is known.
    pub fn space_kib(&self, node: NodeId) -> Option<u64> {
        let answer = self.answers.get(&node)?;
        let unfilled = answer.used_kib.iter().filter(|(id, _)| self.lacking(**id, node) != Some(0));
        let to_come: u64 = unfilled.map(|(&id, used)| self.size_kib(id) - used).sum();
        Some(answer.free_kib?.saturating_sub(to_come))
    }
}

async fn ask(
    net: &Net,
    member: &Member,
    probe: Probe,
    at: Snapshot,
    limit: Duration,
) -> Option<Answer> {
    let Member { id, roles, .. } = *member;
    let of_fitness = ProbeFitness(probe);
    let probe = &of_fitness.0;
    let worker = OptionFuture::from(roles.worker.then_some(async {
        let brief = net.probe(id, probe, limit).await?;
        let is_unclear = brief.lacking.contains(&None) || brief.files_quarantined > 0;
        let full = OptionFuture::from(is_unclear.then(|| net.probe(id, &of_fitness, limit))).await;
        Result::<_>::Ok(full.and_then(Result::ok).unwrap_or((brief, Fitness::default())))
    }));
    let keeper = OptionFuture::from(roles.keeps_ledger().then_some(async {
        match net.versions().has(ProbeLedgerThrough::SINCE) {
            true => net.probe(id, &ProbeLedgerThrough(at), limit).await,
            false => net.probe(id, &ProbeLedger, limit).await,
        }
    }));
    let (report, replica) = futures::future::join(worker, keeper).await;
    let (report, replica) = (report.transpose().ok()?, replica.transpose().ok()?);
    let (report, fitness) = report.unzip();
    let lacking = |at: usize| *report.as_ref()?.lacking.get(at)?;
    let used_kib = report.iter().flat_map(|report| report.used_kib.iter().copied());
    Some(Answer {
        fitness: fitness.unwrap_or_default(),
        lacking: probe.0.iter().enumerate().map(|(at, &(id, _))| (id, lacking(at))).collect(),
        incomplete: report.as_ref().map(|report| report.incomplete.clone()).unwrap_or_default(),
        is_disk_failing: report.as_ref().is_some_and(|report| report.is_disk_failing),
        files_quarantined: report.as_ref().map_or(0, |report| report.files_quarantined),
        is_adrift: report.as_ref().is_some_and(|report| report.is_adrift),
        lacks_reserve: replica.map(|it| it.lacks_reserve),
        is_ledger_behind: replica.is_some_and(|it| !it.is_caught_up),
        scheduling_lag: replica
            .map(|it| it.scheduling_lag)
            .or(report.as_ref().map(|it| it.scheduling_lag))?,
        free_kib: report.as_ref().and_then(|report| report.free_kib),
        used_kib: probe.0.iter().map(|&(id, _)| id).zip(used_kib).collect(),
    })
}
