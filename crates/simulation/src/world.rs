//! The simulated machines, and the incarnations of the nodes on them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tallyfold_host::{DiskImage, Host, Machine, MemoryMachine};
use tallyfold_ledger::{Outdated, Storage};
use tallyfold_model::{Member, NodeId, Regions, Roles};
use tallyfold_net::{MemoryNetwork, Weather};
use tallyfold_node::{Config, Node};
use tallyfold_query::{RoundsConfig, ScanConfig, SummaryConfig};
use tokio::time::sleep;

use crate::{lasting, refills, regions, tailing};

/// As many as there are gateways: node `i` lies in site `i % SITES`, and the first of each is one.
/// With several regions, each has so many sites.
pub const SITES: u32 = 3;
/// Short, so that many faults outlast it and set partitions moving.
pub const REPLACE_AFTER: Duration = Duration::from_secs(4);

/// Paths, with their contents.
pub type Files = BTreeSet<(String, Vec<u8>)>;

/// One cluster. Cheap to clone.
#[derive(Clone)]
pub struct World {
    pub network: MemoryNetwork,
    /// How messages fare while nothing is wrong.
    pub fair_weather: Weather,
    state: Arc<Mutex<State>>,
}

struct State {
    chance: Xoshiro256PlusPlus,
    /// How many nodes start with the role `ledger`. The cluster promotes further ones as it needs.
    voters: u32,
    regions: u32,
    /// Whether thresholds are so low that a few batches reach the paths of a large cluster.
    is_cramped: bool,
    /// Whether all but the smallest results are spilled and shuffled.
    is_sliced: bool,
    /// Whether a few rows fill a block, and a few marks a page.
    has_tiny_pages: bool,
    /// So few that every seed seals, and most do so twice a second.
    epoch_batches: u64,
    erase_within: Duration,
    slots: BTreeMap<NodeId, Slot>,
    /// How many nodes there have been: one that has retired takes its id with it.
    added: u32,
    forgotten_manifests: Files,
    has_had_blackout: bool,
}

impl State {
    fn region(&self, node: NodeId) -> String {
        format!("r{}", node.0 % self.regions)
    }
}

struct Slot {
    member: Member,
    /// Whether an earlier process has kept a replica of the ledger.
    has_kept_ledger: bool,
    /// The incarnation that is running, or else the next.
    machine: MemoryMachine,
    /// The process, if there is one.
    host: Option<Host>,
    /// What the process holds once it has opened its disk.
    node: Option<Node>,
    /// The folders with rows that it has quarantined, and the hosts on which the process reads
    /// them.
    quarantine: Vec<(MemoryMachine, Option<Host>)>,
}

impl Slot {
    fn keeps_ledger(&self) -> bool {
        self.has_kept_ledger || self.node.as_ref().is_some_and(|node| node.ledger().is_ok())
    }

    /// The member as it was configured, but with the role `ledger` if it is a promoted worker.
    fn present_member(&self) -> Member {
        let mut member = self.member.clone();
        member.roles.ledger |= self.keeps_ledger();
        member
    }
}

impl World {
    /// Starts and founds a cluster, of a size and on a network that the seed chooses.
    pub async fn found(seed: u64) -> Result<Self> {
        let mut chance = Xoshiro256PlusPlus::seed_from_u64(!seed);
        let nodes: u32 = [3, 3, 4, 5, 6, 7, 9, 9, 12][chance.random_range(0..9)];
        let regions = if (regions::FIRST_SEED..lasting::FIRST_SEED).contains(&seed) {
            regions::REGIONS
        } else {
            1
        };
        let nodes = if regions > 1 { regions * SITES + nodes % 3 } else { nodes };
        let slowest = Duration::from_millis([1, 5, 30][chance.random_range(0..3)]);
        let fair_weather = Weather { delay: Duration::ZERO..=slowest, ..Weather::default() };
        let network = MemoryNetwork::new(chance.random());
        network.set_weather(fair_weather.clone());
        let voters = nodes.min(if nodes < 6 { 3 } else { 6 } + u32::from(chance.random_bool(0.3)));
        let voters = if seed % 11 < 4 { SITES } else { voters };
        let is_cramped = chance.random_bool(0.7);
        // Streamed rows come in many pages only if slices are small.
        let is_sliced = seed.is_multiple_of(3) != (seed >= tailing::FIRST_SEED);
        tracing::info!(nodes, voters, ?slowest, is_cramped, is_sliced, "founding");
        let state = Arc::new(Mutex::new(State {
            chance,
            voters,
            regions,
            is_cramped,
            is_sliced,
            has_tiny_pages: seed >= refills::FIRST_SEED,
            epoch_batches: [1, 2, 4, 8, 24][(seed % 5) as usize],
            erase_within: Duration::from_secs([1, 3, 3, 6, 6, 12, 3600][(seed % 7) as usize]),
            slots: BTreeMap::new(),
            added: 0,
            forgotten_manifests: Files::new(),
            has_had_blackout: false,
        }));
        let world = Self { network, fair_weather, state };
        let founders: Vec<_> = (0..nodes).map(|_| world.add_node()).collect();
        while founders.iter().any(|founder| world.node(founder.id).is_none()) {
            sleep(Duration::from_millis(10)).await;
        }
        let first = world.node(NodeId(0)).context("the first node has stopped")?;
        let mut of_sites = Regions::default();
        founders.iter().for_each(|it| of_sites.set(&it.site, &world.state.lock().region(it.id)));
        first.ledger()?.init_regions(founders, of_sites).await?;
        Ok(world)
    }

    /// Starts a node on a new machine.
    pub fn add_node(&self) -> Member {
        self.add(false)
    }

    /// Starts one that may vote, however many founders do.
    pub fn add_voter(&self) -> Member {
        self.add(true)
    }

    fn add(&self, may_vote: bool) -> Member {
        let mut state = self.state.lock();
        let number = state.added;
        state.added += 1;
        let roles = Roles {
            ledger: may_vote || number < state.voters,
            gateway: number < SITES,
            worker: true,
        };
        let (id, site) = (NodeId(number), format!("s{}", number % (SITES * state.regions)));
        let member = Member { id, site, peer: id.to_string(), roles, retiring: false };
        let machine = MemoryMachine::new(state.chance.random());
        let slot = Slot {
            member: member.clone(),
            has_kept_ledger: false,
            machine,
            host: None,
            node: None,
            quarantine: Vec::new(),
        };
        state.slots.insert(id, slot);
        drop(state);
        self.start(id);
        member
    }

    /// Stops a node, and throws its machine away.
    pub fn remove_node(&self, id: NodeId) {
        self.crash(id, MemoryMachine::restart);
        self.state.lock().slots.remove(&id);
    }

    /// How long removed rows may stay on the disks.
    pub fn erase_within(&self) -> Duration {
        self.state.lock().erase_within
    }

    /// Starts a node's process, unless it is running.
    pub fn start(&self, id: NodeId) {
        let state = &mut *self.state.lock();
        let seeds = (0..state.voters).map(|voter| NodeId(voter).to_string()).collect();
        let region = state.region(id);
        let Some(slot) = state.slots.get_mut(&id).filter(|slot| slot.host.is_none()) else {
            return;
        };
        tracing::info!("{id} starts");
        let mut config = Config::new(slot.member.clone(), seeds, Storage::Plain);
        config.ledger.region = region;
        config.ingest.url = Some(id.to_string());
        config.ingest.replace_after = REPLACE_AFTER;
        config.ingest.erase_within = state.erase_within;
        config.ledger.replace_voter_after = REPLACE_AFTER;
        config.ledger.seal_without_after = REPLACE_AFTER;
        config.ledger.kept_log_bytes = 1024;
        config.ledger.epoch_batches = state.epoch_batches;
        if state.is_cramped {
            config.ledger.checkpoint_entries = 8;
            config.ledger.directory_bytes = 512;
            config.store.segment_batches = 4;
            config.store.merge_fan_in = 4;
            config.store.quiet_segment_bytes = 256;
            config.store.log_slack_bytes = 512;
            config.store.shipping_chunk_bytes = 1024;
            config.ingest.most_lacking_batches = 24;
            config.query.fan_in = 2;
            config.query.rounds = RoundsConfig::EAGER;
            config.query.scans = ScanConfig::EAGER;
            config.query.summaries = SummaryConfig::EAGER;
        }
        if state.has_tiny_pages {
            (config.store.block_rows, config.store.masks_budget_bytes) = (200, 8 << 10);
            config.ledger.exceptions_bytes = 2 << 10;
        }
        if state.is_sliced {
            (config.query.gather_bytes, config.query.slice_bytes) = (4000, 8000);
        }
        for (folder, host) in &mut slot.quarantine {
            config.quarantine.push(host.insert(Host::new(folder.clone())).clone());
        }
        let host = slot.host.insert(Host::new(slot.machine.clone())).clone();
        let (world, net) = (self.clone(), self.network.attach(&slot.member, host.clone()));
        host.clone().spawn(async move {
            let (why, outdated) = match Node::start(config, host, net).await {
                Ok(node) => {
                    world
                        .state
                        .lock()
                        .slots
                        .entry(id)
                        .and_modify(|it| it.node = Some(node.clone()));
                    (node.refused().await, node.outdated())
                }
                Err(error) => (error, None),
            };
            tracing::info!("{id} exits: {why}");
            world.crash(id, MemoryMachine::restart);
            outdated.inspect(|&outdated| world.quarantine(id, outdated));
        });
    }

    /// Does what the binary does with the folder of a node that has seen entries whose loss was accepted.
    fn quarantine(&self, id: NodeId, outdated: Outdated) {
        let mut folders = vec!["shards", "directories", "delta-bases", "witness"];
        folders.extend((outdated == Outdated::RowsAndLedger).then_some("ledger"));
        let is_outdated = |(path, _): &(String, _)| folders.iter().any(|it| path.starts_with(it));
        let (quarantined, files) =
            self.machine(id).image().files.into_iter().partition(is_outdated);
        self.crash(id, |machine| machine.restart_from(DiskImage { files }));
        let folder =
            MemoryMachine::new(self.draw(u64::MAX)).restart_from(DiskImage { files: quarantined });
        self.state.lock().slots.entry(id).and_modify(|slot| slot.quarantine.push((folder, None)));
    }

    /// Stops a node that has quarantined anything, and deletes that.
    pub fn delete_quarantined(&self, id: NodeId) {
        if !self.state.lock().slots[&id].quarantine.is_empty() {
            self.crash(id, MemoryMachine::restart);
            self.state.lock().slots.entry(id).and_modify(|slot| slot.quarantine.clear());
        }
    }

    /// Notes the manifests of epochs that the ledger has forgotten. A worker may keep those.
    pub fn forget_manifests(&self, manifests: Files) {
        self.state.lock().forgotten_manifests.extend(manifests);
    }

    pub fn is_forgotten(&self, path: &str, manifest: &[u8]) -> bool {
        self.state.lock().forgotten_manifests.contains(&(path.into(), manifest.into()))
    }

    /// Starts every node that is not running.
    pub fn start_all(&self) {
        self.members().iter().for_each(|member| self.start(member.id));
    }

    /// Ends a node's process, if it has one, and readies the machine for the next.
    pub fn crash(
        &self,
        id: NodeId,
        next_incarnation: impl FnOnce(&MemoryMachine) -> MemoryMachine,
    ) {
        let mut state = self.state.lock();
        let Some(slot) = state.slots.get_mut(&id) else { return };
        slot.host.take().inspect(|host| host.stop());
        slot.has_kept_ledger = slot.keeps_ledger();
        slot.node = None;
        for (folder, host) in &mut slot.quarantine {
            host.take().inspect(|host| host.stop());
            *folder = folder.restart();
        }
        slot.machine = next_incarnation(&slot.machine);
        let keepers = state.slots.values().filter(|it| it.present_member().roles.keeps_ledger());
        state.has_had_blackout |= keepers.map(|it| it.machine.uptime().micros).max() == Some(0);
    }

    /// Whether the machines of all the ledger's replicas have ever lost their power at one instant.
    pub fn has_had_blackout(&self) -> bool {
        self.state.lock().has_had_blackout
    }

    /// Whether thresholds are so low that a few batches reach the paths of a large cluster.
    pub fn is_cramped(&self) -> bool {
        self.state.lock().is_cramped
    }

    /// A node that is running.
    pub fn node(&self, id: NodeId) -> Option<Node> {
        self.state.lock().slots.get(&id)?.node.clone()
    }

    /// The machine under a node.
    pub fn machine(&self, id: NodeId) -> MemoryMachine {
        self.state.lock().slots[&id].machine.clone()
    }

    /// All nodes, running or not.
    pub fn members(&self) -> Vec<Member> {
        self.state.lock().slots.values().map(Slot::present_member).collect()
    }

    /// The ids of those that pass a test.
    pub fn all(&self, test: impl Fn(&Member) -> bool) -> Vec<NodeId> {
        self.members().iter().filter(|member| test(member)).map(|member| member.id).collect()
    }

    /// One of the nodes that take themselves for the ledger's leader, if any does.
    pub fn leader(&self) -> Option<NodeId> {
        let leads = |id| Some(self.node(id)?.ledger().ok()?.leader()? == id);
        self.pick(&self.all(|member| leads(member.id) == Some(true)))
    }

    /// One of these, by chance.
    pub fn pick<T: Clone>(&self, among: &[T]) -> Option<T> {
        among.choose(&mut self.state.lock().chance).cloned()
    }

    /// A number below `end`, by chance.
    pub fn draw(&self, end: u64) -> u64 {
        self.state.lock().chance.random_range(0..end)
    }

    /// Drops what these nodes send to all others, or hear from them, or both.
    pub fn cut_off(&self, nodes: &[NodeId], sending: bool, hearing: bool) {
        for other in self.all(|member| !nodes.contains(&member.id)) {
            for &node in nodes {
                sending.then(|| self.network.cut_one_way(node, other));
                hearing.then(|| self.network.cut_one_way(other, node));
            }
        }
    }

    /// Ends every fault, and starts every node.
    pub fn mend(&self) {
        self.network.heal();
        self.network.set_weather(self.fair_weather.clone());
        for Member { id, .. } in self.members() {
            self.network.resume(id);
            self.machine(id).set_capacity(None);
            self.machine(id).fail_syncs(false);
            self.machine(id).fail_once_after(u64::MAX);
        }
        self.start_all();
    }

    /// Lets go of everything, since nodes and network hold on to each other.
    pub fn end(&self) {
        for Member { id, .. } in self.members() {
            self.network.detach(id);
            self.remove_node(id);
        }
    }
}
