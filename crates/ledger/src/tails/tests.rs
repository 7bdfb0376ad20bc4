//! Tails in a sealed epoch, and the lists from which its manifest is made again.

use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::*;
use tallyfold_net::{MemoryNetwork, Net};
use tokio::time::{sleep, timeout};

use super::*;
use crate::{
    Commit, Config, Cursor, Follower, Inventory, Ledger, Step, Storage,
    rules::Command,
    sealing::{closing, verify},
};

const PATIENCE: Duration = Duration::from_secs(30);

/// Node 0 keeps the ledger, and the others hold the shard.
fn member(id: u32) -> Member {
    let roles = Roles { ledger: id == 0, gateway: id == 0, worker: id > 0 };
    let (site, peer) = (format!("s{}", id % 3), format!("n{id}:1"));
    Member { id: NodeId(id), site, peer, roles, retiring: false }
}

struct Story {
    network: MemoryNetwork,
    ledger: Ledger,
    workers: Vec<(MemoryMachine, Follower, Net)>,
    saved: Vec<Entry>,
    tail: Tail,
}

fn inventory(entries: &[Entry]) -> Inventory {
    let entries = entries.to_vec();
    Inventory { entries, ..Inventory::default() }
}

impl Story {
    /// The epoch has four batches, and the tail the first three. Only n3 hears of it, and gets the manifest.
    async fn new() -> Self {
        let network = MemoryNetwork::new(1);
        let node = |id: u32| {
            let machine = MemoryMachine::new(id.into());
            let host = Host::new(machine.clone());
            let net = network.attach(&member(id), host.clone());
            (machine, Config::new(member(id), vec![member(0).peer]), host, net)
        };
        let (_, config, host, net) = node(0);
        let ledger = Ledger::start(config, host, net, Storage::Plain).await.unwrap();
        let mut workers = Vec::new();
        for (machine, config, host, net) in [1, 2, 3].map(node) {
            workers.push((machine, Follower::start(config, host, net.clone()).await.unwrap(), net));
        }
        ledger.init((0..4).map(member).collect()).await.unwrap();
        workers[1].1.next(&Cursor::new()).await.unwrap();
        let spec = TableSpec {
            name: "t".into(),
            columns: Vec::new(),
            time_column: None,
            cluster_by: None,
            retention: None,
            placement: Placement::Scattered,
            primary_key: None,
            expiry: Default::default(),
            declared: Default::default(),
        };
        ledger.transact(Step::CreateTable(spec).into()).await.unwrap();
        let shard = Shard { table: TableId(0), partition: PartitionId(0) };
        let writer = ledger.open_writer().await.unwrap();
        for seq in 0..4 {
            let commit = Commit {
                shard,
                epoch: ledger.layout().partitions[&shard.partition].epoch,
                batch: BatchId { producer: "p".into(), seq },
                attempt: Attempt { writer, serial: seq },
                digest: Digest([seq as u8; 16]),
                rows: 1,
                zone_map: ZoneMap::default(),
                route: None,
            };
            ledger.commit(commit).await.unwrap();
        }

        let all = Span::through(ledger.newest().await.unwrap());
        let view = ledger.0.view().unwrap();
        let records = Vec::from_iter(view.live_records(shard, all).map(Result::unwrap));
        let closing = closing(&view.head.state, shard, Snapshot::EMPTY, &records).unwrap();
        let through = closing.epoch.span.through;
        ledger.0.submit(vec![Command::Close(closing)]).await.unwrap();
        workers[2].1.next(&Cursor::new()).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        ledger.0.submit(vec![Command::Seal(shard, through)]).await.unwrap();
        let saved = Vec::from_iter(records.into_iter().map(|record| record.entry));
        let entries = saved[..3].to_vec();
        let tail = Tail { shard, span: Span::through(entries[2].snapshot), entries };
        Self { network, ledger, workers, saved, tail }
    }

    fn forget_last_batch(&mut self) {
        self.tail.entries[2].digest.0[0] ^= 1;
    }

    fn lose_manifest(&self) {
        self.workers[2].0.fail_reads(Some("manifests/"));
    }

    /// Whether n1 is fed, or nothing if it waits.
    async fn is_fed(&self) -> Option<bool> {
        let follower = &self.workers[0].1;
        follower.note_tail(self.tail.clone());
        Some(timeout(PATIENCE, follower.next(&Cursor::new())).await.ok()?.is_ok())
    }
}

#[tokio::test(start_paused = true)]
async fn while_a_holder_is_silent_a_manifest_is_made_only_from_a_list_that_has_no_forgotten_batch()
{
    for is_sound in [true, false] {
        let mut story = Story::new().await;
        let Tail { shard, .. } = story.tail;
        let sealed = story.ledger.sealed(shard);
        story.tail.entries = story.ledger.entries(shard, Span::through(sealed), 9).await.unwrap();
        if !is_sound {
            story.forget_last_batch();
        }
        story.network.isolate(NodeId(3));
        let list = async |holder, _, _| {
            let inventory = inventory(&story.tail.entries);
            (holder != NodeId(3)).then_some(inventory).ok_or(Error::unavailable("it is silent"))
        };
        story.ledger.reseal(shard, list).await.unwrap();
        story.ledger.newest().await.unwrap();
        let resealing = story.ledger.0.view().unwrap().resealing(shard, sealed).unwrap();
        assert_eq!(resealing.is_some(), is_sound);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sound_list_goes_before_one_with_a_forgotten_batch() {
    for forgetful in [1, 2, 3].map(NodeId) {
        let story = Story::new().await;
        story.lose_manifest();
        let mut other = story.saved.clone();
        other[2].digest.0[0] ^= 1;
        let list = async |holder, _, _| {
            Ok(inventory(if holder == forgetful { &other } else { &story.saved }))
        };
        let (ledger, shard) = (&story.ledger, story.tail.shard);
        ledger.reseal(shard, list).await.unwrap();
        ledger.newest().await.unwrap();
        let made =
            ledger.0.view().unwrap().resealing(shard, ledger.sealed(shard)).unwrap().unwrap();
        assert_eq!(verify(&made.epoch, &made.manifest).unwrap(), story.saved);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tail_is_judged_though_every_manifest_is_lost_and_a_holder_is_silent() {
    for is_sound in [true, false] {
        let mut story = Story::new().await;
        if !is_sound {
            story.forget_last_batch();
        }
        story.lose_manifest();
        story.network.isolate(NodeId(3));
        assert_eq!(story.is_fed().await, Some(is_sound));
    }
}
