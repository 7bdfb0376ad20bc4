//! The cluster as an operator sees it. What could not be found out counts as bad news.

use std::collections::BTreeMap;

use serde::Serialize;
use tallyfold_ledger::Ledger;
use tallyfold_model::{Catalog, Member, NodeId, Partition, PartitionId, Shard, Space, Version};

use super::{
    plan::is_writable,
    survey::{Fitness, Survey},
};

/// The state of the cluster, in the shape of `GET /v1/cluster`.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// Who leads the ledger, or `None` if no quorum could be reached.
    pub ledger_leader: Option<String>,
    /// Whether the ledger and every batch have all their copies, so that the next node may fail.
    pub healthy: bool,
    /// Whether every voter and replica [serves](NodeStatus::serving), so that the next node may be restarted.
    pub serving: bool,
    /// Why the cluster is not healthy, and which members are slow or hold up erasures even though it is.
    /// Retention that is late is named too.
    pub problems: Vec<String>,
    /// Every member.
    pub nodes: Vec<NodeStatus>,
    /// Every partition.
    pub partitions: Vec<PartitionStatus>,
    /// How far most voters' clocks are ahead of the time that retention goes by, or behind it. Either
    /// way batches expire so much too late. It is left out unless it is over a minute.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clock_gap_s: Option<i64>,
    /// For each table with a retention, the producers that have lately sent it rows from over a day ahead.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub clocks_ahead: BTreeMap<String, Vec<String>>,
    /// How far an upgrade has come.
    pub version: VersionStatus,
}

/// The versions of the protocol, as the ledger has them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct VersionStatus {
    /// The one in use. A node can run any binary that understands it.
    pub active: Option<Version>,
    /// The members, by the newest version that each understands.
    pub nodes: BTreeMap<Version, Vec<String>>,
}

impl VersionStatus {
    pub(super) fn of(ledger: &Ledger) -> Self {
        let (version, mut nodes) = (ledger.version(), BTreeMap::<_, Vec<_>>::new());
        for &node in ledger.layout().members.keys() {
            if let Some(newest) = version.newest_of(node) {
                nodes.entry(newest).or_default().push(node.to_string());
            }
        }
        Self { active: version.active, nodes }
    }
}

/// The state of one node.
#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    /// Its id, like `n7`.
    pub id: String,
    /// Its site.
    pub site: String,
    /// The region of its site.
    pub region: String,
    /// Where other nodes reach it.
    pub peer: String,
    /// Any of `ledger`, `gateway` and `worker`.
    pub roles: Vec<&'static str>,
    /// Whether it votes in the ledger now.
    pub voter: bool,
    /// Whether it has just answered.
    pub alive: bool,
    /// Whether it holds all that it should, of the ledger and of its partitions.
    pub caught_up: bool,
    /// Whether it can answer for all of that, though it may have yet to check its files after a start.
    pub serving: bool,
    /// Whether its disk refuses copies, or has stopped answering.
    pub disk_failing: bool,
    /// How much space a worker's disk has.
    pub disk_free_bytes: Option<u64>,
    /// When it will refuse new readings, if its rows go on growing as in the last hour.
    pub disk_full_in_s: Option<u64>,
    /// How many of its files cannot be read, or have missed an erasure, and are kept until their
    /// batches are held again.
    #[serde(rename = "files_set_aside")]
    pub files_quarantined: u64,
    /// Whether it is on its way out.
    pub retiring: bool,
}

/// The state of one partition.
#[derive(Clone, Debug, Serialize)]
pub struct PartitionStatus {
    /// Its id.
    pub id: u32,
    /// The region of its replicas.
    pub region: String,
    /// The workers that take its batches.
    pub replicas: Vec<String>,
    /// Former replicas that still keep their copies.
    pub leaving: Vec<String>,
    /// Its rows, of all tables.
    pub rows: u64,
    /// Whether it takes its share of new rows, or has given producers up for want of space.
    pub space: Space,
    /// How many batches each replica lacks, or `None` if it is down, behind the ledger, or checking its disk.
    pub lacking: BTreeMap<String, Option<u64>>,
    /// False only if it has all its replicas, and each has just shown that it holds every batch.
    pub under_replicated: bool,
    /// The tables, dropped or not, of which no replica within reach has everything.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub incomplete_tables: Vec<String>,
}

impl ClusterStatus {
    /// Without a `leader`, the survey rests on a ledger that may be behind, and proves nothing.
    pub(super) fn of(
        survey: &Survey,
        catalog: &Catalog,
        leader: Option<NodeId>,
        voters: &[NodeId],
    ) -> Self {
        let names = |nodes: &[NodeId]| nodes.iter().map(NodeId::to_string).collect();
        let workers = survey.layout.members.values().filter(|it| it.roles.worker && !it.retiring);
        let copies = workers.count().min(Partition::REPLICAS);
        let incomplete = survey.incomplete_everywhere();
        let partition = |(&id, partition): (&PartitionId, &Partition)| {
            let tables = catalog.tables.values();
            let tables =
                tables.filter(|it| incomplete.contains(&Shard { table: it.id, partition: id }));
            let lacking = |&node: &NodeId| (node.to_string(), survey.lacking(id, node));
            PartitionStatus {
                id: id.0,
                region: survey.layout.region_of(partition).into(),
                replicas: names(&partition.replicas),
                leaving: names(&partition.leaving),
                rows: survey.rows.get(&id).copied().unwrap_or(0),
                space: partition.space,
                lacking: partition.replicas.iter().map(lacking).collect(),
                under_replicated: leader.is_none()
                    || partition.replicas.len() < copies
                    || !survey.is_whole(id),
                incomplete_tables: tables.map(|table| table.spec.name.clone()).collect(),
            }
        };
        let partitions: Vec<_> = survey.layout.partitions.iter().map(partition).collect();
        let node = |member: &Member| NodeStatus::of(survey, member, voters.contains(&member.id));
        let nodes: Vec<_> = survey.layout.members.values().map(node).collect();
        let failing = survey.failing();
        let takes_batches = survey.layout.partitions.values().any(|it| is_writable(it, &failing));
        let could_spread = survey.layout.partitions.keys().any(|&id| survey.could_spread(id));
        let problems = [
            (leader.is_none(), "the ledger has no leader"),
            (nodes.iter().any(|it| it.voter && !it.caught_up), "a voter has not caught up"),
            (!survey.are_voters_settled, "the ledger's voters have yet to be added or moved"),
            (partitions.iter().any(|it| it.under_replicated), "a partition is under-replicated"),
            (could_spread, "a partition has yet to be spread over more sites"),
            (
                !survey.layout.members.values().any(|it| it.roles.worker),
                "the cluster has no workers",
            ),
            (copies > 0 && !takes_batches, "no partition has enough disks that take batches"),
        ];
        let problems = problems.into_iter().filter(|&(is_so, _)| is_so);
        let mut problems = Vec::from_iter(problems.map(|(_, problem)| problem.to_owned()));
        let stuck = survey.layout.partitions.keys().flat_map(|&id| survey.without_successor(id));
        problems.extend(naming("no worker can take over from the retiring", stuck));
        let checking = survey.workers_that(|it| it.is_checking_disk);
        let is_replica = |node: &NodeId| !survey.answers[node].lacking.is_empty();
        problems.extend(naming("files have yet to be checked at", checking.filter(is_replica)));
        let resolving = survey.workers_that(|it| it.is_resolving);
        problems
            .extend(naming("corrections of a keyed table have yet to be worked in at", resolving));
        for table in catalog.tables.values() {
            let disagrees = |it: &Fitness| it.disagreeing.iter().any(|it| it.table == table.id);
            let name = &table.spec.name;
            let problem = format!("the batches of {name} differ from the ledger's record at");
            problems.extend(naming(&problem, survey.workers_that(disagrees)));
        }
        let healthy = problems.is_empty();
        let is_served = |(&id, it): (&PartitionId, &Partition)| {
            copies <= it.replicas.len() && survey.is_served(id)
        };
        let serving = leader.is_some()
            && survey.are_voters_settled
            && nodes.iter().all(|it| it.serving || !it.voter)
            && survey.layout.partitions.iter().all(is_served)
            && survey.workers_that(|it| it.is_resolving).next().is_none();
        problems.extend(survey.answers.iter().filter_map(|(node, answer)| {
            Some(format!(
                "{node} cannot open {}, which holds up erasures",
                answer.fitness.unopened.as_ref()?
            ))
        }));
        let members = survey.layout.members.keys().copied();
        let silent = members.filter(|id| !survey.answers.contains_key(id));
        let is_spare =
            |&node: &NodeId| !survey.layout.partitions.values().any(|it| it.is_held_by(node));
        let spares = "no erasure can be done until these silent nodes are started or retired:";
        problems.splice(0..0, naming(spares, silent.clone().filter(is_spare)));
        problems
            .extend(naming("work waits much longer for a core than elsewhere at", survey.slow()));
        let regions = survey.layout.regions_with_workers().into_iter();
        let unused = regions.filter(|region| survey.layout.partitions_in(region).next().is_none());
        problems.extend(unused.map(|region| {
            format!("region {region} has too few workers or sites to be given partitions")
        }));
        // Any silent node may be the cause of a problem.
        if !healthy {
            problems.extend(naming("there is no answer from", silent));
            problems.extend(naming("the disk is full or hangs at", failing.into_iter()));
        }
        let ledger_leader = leader.map(|node| node.to_string());
        Self {
            ledger_leader,
            healthy,
            serving,
            problems,
            nodes,
            partitions,
            clock_gap_s: None,
            clocks_ahead: BTreeMap::new(),
            version: VersionStatus::default(),
        }
    }
}

/// A problem with the first few of its nodes, if it has any.
fn naming(problem: &str, nodes: impl Iterator<Item = NodeId>) -> Option<String> {
    NodeId::list(nodes).map(|nodes| format!("{problem} {nodes}"))
}

impl NodeStatus {
    fn of(survey: &Survey, member: &Member, voter: bool) -> Self {
        let (answer, roles) = (survey.answers.get(&member.id), member.roles);
        let roles =
            [(roles.ledger, "ledger"), (roles.gateway, "gateway"), (roles.worker, "worker")];
        let whole = answer.filter(|it| {
            !it.is_ledger_behind && it.lacking.values().all(|&lacking| lacking == Some(0))
        });
        Self {
            id: member.id.to_string(),
            site: member.site.clone(),
            region: survey.layout.regions.of(&member.site).into(),
            peer: member.peer.clone(),
            roles: roles.into_iter().filter_map(|(has, name)| has.then_some(name)).collect(),
            voter,
            alive: answer.is_some(),
            caught_up: whole.is_some_and(|it| !it.fitness.is_checking_disk),
            serving: whole.is_some_and(|it| !it.fitness.is_resolving),
            disk_failing: answer.is_some_and(|it| it.is_disk_failing),
            disk_free_bytes: None,
            disk_full_in_s: None,
            files_quarantined: answer.map_or(0, |it| it.files_quarantined),
            retiring: member.retiring,
        }
    }
}
