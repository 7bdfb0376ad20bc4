//! What a long sealed history costs: bytes for each batch, the time to restart, and to catch up.
//!
//! `crates/ledger/scripts/sealed-history` runs this. The history is made by the real rules, closings,
//! filter and index, but without Raft and without writing the records that would be swept again. Three
//! real replicas then start on it, one of them with an empty disk.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tallyfold_host::{Host, LocalMachine};
use tallyfold_model::*;
use tallyfold_net::{MemoryNetwork, Weather};
use tokio::time::sleep;

use super::{Replica, View, identities::FOLDED_FOR_EACH_NEW, keys, records::Additions};
use crate::{
    Commit, Config, Ledger, Step, Storage,
    consensus::LogId,
    rules::{Closing, Command, Directory, MemoryDirectory, Record, Records, Resealing},
    sealing::closing,
};

/// That of a real node.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The full scale: a thousand batches a second, from 2,000 meters of which 98% report.
const PARTITIONS: u32 = 200;
const BATCHES_IN_A_TICK: u64 = 35;
const METERS: u32 = 2000;
const EPOCH_BATCHES: usize = Config::USUAL_EPOCH_BATCHES as usize;
const EPOCHS_TO_A_CHECKPOINT: u64 = 16;
const TABLE: TableId = TableId(0);

fn setting(name: &str) -> String {
    std::env::var(name).unwrap_or_else(|_| panic!("{name} is not set"))
}

fn member(id: u32) -> Member {
    let roles = Roles { ledger: true, gateway: true, worker: true };
    Member {
        id: NodeId(id),
        site: format!("s{id}"),
        peer: format!("n{id}:1"),
        roles,
        retiring: false,
    }
}

fn host(root: &Path, id: u32) -> (Host, Storage) {
    let folder = root.join(id.to_string());
    (Host::new(LocalMachine::new(&folder, 2, 2 << 20).unwrap()), Storage::Lsm(folder))
}

async fn start(root: &Path, network: &MemoryNetwork, id: u32) -> Ledger {
    let (host, storage) = host(root, id);
    let config = Config::new(member(id), (0..3).map(|id| member(id).peer).collect());
    let net = network.attach(&config.me, host.clone());
    Ledger::start(config, host, net, storage).await.unwrap()
}

/// Ending the runtime closes the replicas' files.
fn run<T>(work: impl AsyncFnOnce(MemoryNetwork) -> T) -> T {
    let network = MemoryNetwork::new(0);
    let one_way = Duration::from_millis(15);
    network.set_weather(Weather { delay: one_way..=one_way, ..Weather::default() });
    tokio::runtime::Runtime::new().unwrap().block_on(work(network))
}

fn disk_bytes(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| disk_bytes(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

/// The records that are not closed, by partition.
struct Open(Vec<Vec<Record>>);

impl Records for Open {
    fn find(
        &self,
        _: TableId,
        _: &BatchId,
        _: impl Fn(PartitionId, &Entry) -> bool,
    ) -> Result<Option<Entry>> {
        Ok(None)
    }

    fn has_tombstone(
        &self,
        _: TableId,
        _: &BatchId,
        _: impl Fn(PartitionId, &Tombstone) -> bool,
    ) -> Result<bool> {
        Ok(false)
    }

    fn any_tombstone_after(
        &self,
        _: Shard,
        _: Snapshot,
        _: impl Fn(&Tombstone) -> bool,
    ) -> Result<bool> {
        Ok(false)
    }

    fn add_tombstone(&mut self, _: Shard, _: Record<Tombstone>) {
        unreachable!("nothing is retracted here")
    }

    fn add(&mut self, shard: Shard, record: Record) {
        self.0[shard.partition.0 as usize].push(record);
    }

    fn directory(&mut self) -> &mut impl Directory {
        // No table has a key here.
        Box::leak(Box::<MemoryDirectory>::default())
    }

    fn note(&mut self, _: i64, _: Option<crate::rules::TimeNote>) {}

    fn add_stamps(&mut self, _: crate::rules::StampPage) {}

    fn close(&mut self, _: Closing) {}

    fn reseal(&mut self, _: Resealing) -> Result<()> {
        Ok(())
    }
}

fn commit(writer: WriterId, serial: u64, producer: u32, seq: u64, rows: u32, time: i64) -> Commit {
    Commit {
        shard: Shard { table: TABLE, partition: PartitionId(producer % PARTITIONS) },
        epoch: Snapshot::EMPTY,
        batch: BatchId { producer: format!("collector-{producer}"), seq },
        attempt: Attempt { writer, serial },
        digest: Digest(xxhash_rust::xxh3::xxh3_128(&serial.to_le_bytes()).to_le_bytes()),
        rows,
        zone_map: ZoneMap {
            times: Some(TimeSpan { first: time, last: time }),
            ..ZoneMap::default()
        },
        route: None,
    }
}

/// Seals a partition's oldest open records, and says in how many blocks of the filter they fall.
fn seal(view: &mut View, open: &mut Open, shard: Shard, at: Snapshot) -> usize {
    let own = &mut open.0[shard.partition.0 as usize];
    let last = own[EPOCH_BATCHES - 1].entry.snapshot;
    let records = Vec::from_iter(own.drain(..own.partition_point(|it| it.entry.snapshot <= last)));
    let state = &mut view.head.state;
    let closing = closing(state, shard, state.seals.of(shard).closed, &records).unwrap();
    for command in [Command::Close(closing.clone()), Command::Seal(shard, last)] {
        state.apply(at, command, open).unwrap().unwrap();
    }
    let mut additions = Additions::to(view);
    additions.close(closing);
    let mut writes = additions.writes().unwrap();
    let blocks = view.identities(TABLE).add(shard, records.iter(), &mut writes).unwrap();
    view.index.write(writes).unwrap();
    blocks
}

/// Adds a history to the first replica's disk.
fn fabricate(root: &Path, writer: WriterId, first_time: i64) {
    let producers: u32 = setting("PRODUCERS").parse().unwrap();
    let rounds: u64 = setting("BATCHES_EACH").parse().unwrap();
    let is_arbitrary = setting("SEQS") == "arbitrary";
    let (host, storage) = host(root, 0);
    let folder = host.list("ledger").unwrap().into_iter().find(|it| !it.contains('.')).unwrap();
    let replica = Replica::new(host, storage, format!("ledger/{folder}"));
    let mut view = replica.load().unwrap().unwrap();
    let layout = Arc::make_mut(&mut view.head.state.membership.layout);
    let first = layout.partitions[&PartitionId(0)].clone();
    layout.partitions.extend((1..PARTITIONS).map(|id| (PartitionId(id), first.clone())));

    let mut chance = SmallRng::seed_from_u64(1);
    let sizes =
        Vec::from_iter((0..4096).map(|_| (0..METERS).filter(|_| chance.random_bool(0.98)).count()));
    let mut order = Vec::from_iter(0..producers);
    let mut seqs = vec![0; producers as usize];
    let mut open = Open(vec![Vec::new(); PARTITIONS as usize]);
    let mut at = Snapshot(view.head.snapshot().0 + 1000);
    let mut samples = Vec::new();
    let [mut serial, mut epochs] = [0; 2];
    let mut blocks = 0;
    for _ in 0..rounds {
        order.shuffle(&mut chance);
        for &producer in &order {
            let seq = &mut seqs[producer as usize];
            *seq = if is_arbitrary {
                chance.random()
            } else {
                *seq + 1 + u64::from(chance.random_bool(0.01))
            };
            let rows = sizes[chance.random_range(0..sizes.len())] as u32;
            let commit =
                commit(writer, serial, producer, *seq, rows, first_time + 1000 * serial as i64);
            let shard = commit.shard;
            samples.extend((serial < 100).then(|| commit.batch.clone()));
            serial += 1;
            at.0 += u64::from(serial % BATCHES_IN_A_TICK == 0);
            let command = Command::CheckedCommit { parts: commit.into(), checked: at };
            view.head.state.apply(at, command, &mut open).unwrap().unwrap();
            if open.0[shard.partition.0 as usize].len() >= EPOCH_BATCHES * 3 / 2 {
                blocks += seal(&mut view, &mut open, shard, at);
                epochs += 1;
                if epochs % EPOCHS_TO_A_CHECKPOINT == 0 {
                    let due = std::mem::take(&mut blocks) * FOLDED_FOR_EACH_NEW;
                    view.identities(TABLE).fold(due, |_| true).unwrap();
                    view.index.sync().unwrap();
                }
            }
        }
    }
    view.identities(TABLE).fold(blocks * FOLDED_FOR_EACH_NEW, |_| true).unwrap();
    view.head.applied = view.head.applied.map(|id| LogId::new(id.leader_id, at.0));
    replica.checkpoint(&view).unwrap();

    let unsealed: usize = open.0.iter().map(Vec::len).sum();
    let sealed = (serial - unsealed as u64) as f64;
    let bytes_by_kind = || {
        let mut bytes = [0; 21];
        for (key, value) in view.index.range(keys::of_table(TABLE)).map(Result::unwrap) {
            bytes[usize::from(key[4])] += key.len() + value.len();
        }
        bytes.map(|it| it as f64 / sealed)
    };
    let [_, _, epochs, timelines, waiting, pages, ..] = bytes_by_kind();
    let on_disk = disk_bytes(&root.join("0")) as f64 / sealed;
    println!(
        "{sealed} sealed batches take {on_disk:.3} B each on disk: {:.3} for identities, \
         {timelines:.3} for timelines, {epochs:.3} for epochs",
        waiting + pages
    );
    for partition in (0..PARTITIONS).map(PartitionId) {
        let (shard, mut budget) = (Shard { table: TABLE, partition }, usize::MAX);
        view.outline_epochs(
            shard,
            tallyfold_model::Span::through(Snapshot(u64::MAX)),
            0,
            &mut budget,
        )
        .unwrap();
    }
    let [_, _, _, timelines, .., outlines] = bytes_by_kind();
    println!("once they are old, timelines take {timelines:.3} and outlines {outlines:.4}");

    for (partition, records) in (0..).map(PartitionId).zip(open.0) {
        let mut additions = Additions::to(&view);
        records.into_iter().for_each(|it| additions.add(Shard { table: TABLE, partition }, it));
        view.index.write(additions.writes().unwrap()).unwrap();
    }
    replica.checkpoint(&view).unwrap();
    println!("with {unsealed} open records: {} MB", disk_bytes(&root.join("0")) / 1_000_000);
    let is_named = |batch| !view.identities(TABLE).look_up(batch).unwrap().is_empty();
    assert!(samples.iter().all(is_named));
    let began = Instant::now();
    let strangers =
        Vec::from_iter((0..100_000).map(|seq| BatchId { producer: format!("s{seq}"), seq }));
    let false_hits = strangers.iter().filter(|it| is_named(it)).count();
    println!(
        "a look-up takes {:.1?}, and {false_hits} in 100,000 are false",
        began.elapsed() / 100_000
    );
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn sealed_history() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let (writer, now) = run(async |network| {
        let ledgers = [start(root, &network, 0).await, start(root, &network, 1).await];
        let _third = start(root, &network, 2).await;
        ledgers[0].init((0..3).map(member).collect()).await.unwrap();
        let spec = TableSpec {
            name: "t".into(),
            columns: Vec::new(),
            time_column: None,
            cluster_by: None,
            retention: Some(Duration::from_secs(35 * 86_400)),
            placement: Placement::Scattered,
            primary_key: None,
            expiry: Default::default(),
            declared: Default::default(),
        };
        let scratch = TableSpec { name: "scratch".into(), ..spec.clone() };
        ledgers[0].transact(Step::CreateTable(spec).into()).await.unwrap();
        let writer = ledgers[0].open_writer().await.unwrap();
        // A dropped table brings on a checkpoint.
        ledgers[0].transact(Step::CreateTable(scratch).into()).await.unwrap();
        let drop = Step::DropTable { id: TableId(1), name: "scratch".into() };
        ledgers[0].transact(drop.into()).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        (writer, host(root, 0).0.wall_clock_micros())
    });
    fabricate(root, writer, now);
    for copy in ["1", "2"] {
        std::fs::remove_dir_all(root.join(copy)).unwrap();
        let mut cp = std::process::Command::new("cp");
        assert!(cp.arg("-r").arg(root.join("0")).arg(root.join(copy)).status().unwrap().success());
    }

    let caught_up = async |ledger: &Ledger| {
        while !ledger.is_caught_up() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    run(async |network| {
        let began = Instant::now();
        let ledgers = futures::future::join_all((0..3).map(|id| start(root, &network, id))).await;
        while ledgers.iter().any(|ledger| ledger.shards(TABLE, Snapshot::EMPTY).is_err()) {
            sleep(Duration::from_millis(1)).await;
        }
        println!("a restart reads its disk in {:.2?}", began.elapsed());
        ledgers[0].newest().await.unwrap();
        println!("with the election, the three serve after {:.2?}", began.elapsed());
    });
    std::fs::remove_dir_all(root.join("2")).unwrap();
    run(async |network| {
        let ledger = start(root, &network, 0).await;
        let _second = start(root, &network, 1).await;
        let began = Instant::now();
        let empty = start(root, &network, 2).await;
        let load = async {
            let mut ticks = tokio::time::interval(Duration::from_millis(1));
            for serial in 1 << 40.. {
                ticks.tick().await;
                let ledger = ledger.clone();
                let commit = commit(writer, serial, serial as u32 % 20_000, serial, METERS, now);
                tokio::spawn(async move { ledger.commit(commit).await });
            }
        };
        tokio::select! {
            () = load => {}
            () = caught_up(&empty) => {}
        }
        println!(
            "under 1,000 commits a second, an empty disk is caught up in {:.1?}",
            began.elapsed()
        );
    });
}
