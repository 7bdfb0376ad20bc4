//! A store of release 0.1 is rewritten, and nothing in it is lost whatever happens to the disk meanwhile.

mod history;

use std::{fs, path::Path, sync::Arc, time::Duration};

use history::{BATCHES, FOLLOWED, History, histories};
use tallyfold_codec::{Reader, digest};
use tallyfold_host::{DiskImage, Host, MemoryMachine};
use tallyfold_model::{KeySet, Member, NodeId, Result, Roles, Snapshot, Span, Table, TableId};
use tallyfold_net::MemoryNetwork;
use tallyfold_store::{Scan, Store, StoreConfig, Wanted};
use tokio::{runtime::Runtime, time::timeout};

use super::{DescribeShard, Facts, ListEntries};
use crate::{Config, Migration};

static HISTORIES: std::sync::LazyLock<[History; 2]> = std::sync::LazyLock::new(histories);

/// The folder that `write_golden.rs` made with the code of commit 54f7501.
fn golden() -> DiskImage {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/store/tests/golden");
    let paths = |folder: &Path| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let files = paths(&root.join("shards")).flat_map(|shard| paths(&shard)).map(|path| {
        let name = path.strip_prefix(&root).unwrap().to_str().unwrap().to_owned();
        (name, fs::read(path).unwrap())
    });
    DiskImage { files: files.collect() }
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

fn table(id: TableId) -> Option<Arc<Table>> {
    Some(Table::new(id, Snapshot::EMPTY, HISTORIES[id.0 as usize - 1].table.clone()).into())
}

/// Migrates the store and opens it, on a node that answers for the ledger itself.
async fn try_open(machine: &MemoryMachine) -> Result<Store> {
    let roles = Roles { ledger: true, gateway: false, worker: true };
    let me = Member { id: NodeId(0), site: "s".into(), peer: "n0".into(), roles, retiring: false };
    let host = Host::new(machine.clone());
    let net = MemoryNetwork::new(0).attach(&me, host.clone());
    net.serve(async |_, DescribeShard(shard)| {
        let (newest, erasing) = (Snapshot(BATCHES), Snapshot::EMPTY);
        Ok(Facts { newest, table: table(shard.table), erasing, holders: Vec::new() })
    });
    net.serve(async |_, ListEntries(shard, span)| {
        let entries = HISTORIES[shard.table.0 as usize - 1].batches.iter().map(|it| it.0.clone());
        Ok(entries.filter(|entry| span.contains(entry.snapshot)).collect())
    });
    let (seeds, data_dir, store, quarantine) = Default::default();
    let migration =
        Migration::prepare(Config { me, seeds, data_dir, store, quarantine }, host.clone(), net)?;
    if migration.has_rows() {
        migration.convert_store(&host, true).await?;
    }
    let store = Store::open(host, StoreConfig::default()).await?;
    store.verify_by(Box::new(table));
    Ok(store)
}

/// It is `None` if the machine halts or fails.
async fn open(machine: &MemoryMachine) -> Option<Store> {
    timeout(Duration::from_secs(1), try_open(machine)).await.ok()?.ok()
}

/// The serials of the batches that the store cannot give. Those that it gives must be right.
async fn lost(store: &Store, History { shard, table, batches }: &History) -> Vec<u64> {
    let wanted = batches.iter().map(|(entry, _)| Wanted::from(entry)).collect();
    let found = store.read(*shard, wanted, usize::MAX).await;
    assert_eq!(found.len(), batches.len());
    let mut lost = Vec::new();
    for ((entry, _), copy) in batches.iter().zip(found) {
        match copy.map(|copy| Reader::new(&copy.bytes).rows(&table.arrow_schema(), None).unwrap()) {
            Some(rows) => assert_eq!(digest(&rows), entry.digest),
            None => lost.push(entry.attempt.serial),
        }
    }
    lost
}

/// Tells the store what the ledger knows, and checks that it then holds and scans all of it.
async fn assert_whole(store: &Store, history: &History) {
    let History { shard, table, batches } = history;
    let span = Span::through(Snapshot(BATCHES));
    let entries = Vec::from_iter(batches.iter().map(|(entry, _)| entry.clone()));
    store.follow(*shard, span, &entries).unwrap();
    assert_eq!(lost(store, history).await, [0; 0]);
    assert_eq!(store.followed(*shard), span.through);
    let reader = store.reader(*shard, span.through, BATCHES).await.unwrap();
    let scan = Scan { span, times: None, keys: KeySet::Any, columns: vec![0, 1, 2, 3] };
    let rows = reader.scan(scan, &table.arrow_schema()).map(|rows| rows.unwrap().num_rows());
    assert_eq!(rows.sum::<usize>(), entries.iter().map(|entry| entry.rows as usize).sum::<usize>());
}

fn has_old_files(machine: &MemoryMachine) -> bool {
    machine.image().files.keys().any(|path| !path.starts_with("shards/"))
}

#[tokio::test(start_paused = true)]
async fn every_batch_of_an_old_folder_comes_back() {
    let machine = MemoryMachine::new(0).restart_from(golden());
    let store = try_open(&machine).await.unwrap();
    assert!(!has_old_files(&machine));
    for history in &*HISTORIES {
        assert_eq!(store.followed(history.shard), Snapshot(FOLLOWED));
        assert_whole(&store, history).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_cannot_be_read_at_the_first_start_is_migrated_at_the_next() {
    let machine = MemoryMachine::new(0).restart_from(golden());
    machine.fail_reads(Some("shards/"));
    assert!(open(&machine).await.is_none(), "it was taken for a store of this release");
    machine.fail_reads(None);
    let store = try_open(&machine.restart()).await.unwrap();
    for history in &*HISTORIES {
        assert_whole(&store, history).await;
    }
}

#[test]
fn a_power_loss_a_kill_or_an_error_at_any_step_of_the_conversion_loses_nothing() {
    let story = async |steps: u64, seed: u64| {
        let mut machine = MemoryMachine::new(steps * 100 + seed).restart_from(golden());
        match seed / 3 {
            0 => machine.fail_once_after(steps),
            _ => machine.halt_after(steps),
        }
        open(&machine).await;
        let was_cut_short = machine.has_halted();
        machine.fail_once_after(u64::MAX);
        if seed / 3 == 1 {
            machine = machine.restart();
            machine.halt_after(steps % 9);
            open(&machine).await;
        }
        machine = machine.power_loss();
        let store = open(&machine).await;
        let store = store.unwrap_or_else(|| panic!("it does not open: step {steps}, seed {seed}"));
        for history in &*HISTORIES {
            assert_whole(&store, history).await;
        }
        assert!(!has_old_files(&machine), "step {steps}, seed {seed}");
        was_cut_short
    };
    let is_cut_short =
        |steps| (0..12).fold(false, |any, seed| runtime().block_on(story(steps, seed)) | any);
    assert!((0..).take_while(|&steps| is_cut_short(steps)).count() > 50);
}

#[test]
fn a_damaged_old_file_costs_only_some_of_its_own_batches_which_a_peer_then_gives() {
    let sound = golden();
    let story = async |image: DiskImage, most_lost: usize| {
        let store = open(&MemoryMachine::new(0).restart_from(image)).await.unwrap();
        for history in &*HISTORIES {
            let lost = lost(&store, history).await;
            assert!(lost.len() <= most_lost, "{lost:?} are lost");
            for (entry, copy) in lost.iter().map(|&serial| &history.batches[serial as usize - 1]) {
                store.put(history.shard, entry.attempt, entry.digest, copy.clone()).await.unwrap();
            }
            assert_whole(&store, history).await;
        }
    };
    for (path, bytes) in &sound.files {
        let is_segment = path.ends_with(".segment");
        for at in (0..bytes.len()).step_by(41) {
            let mut image = sound.clone();
            image.files.get_mut(path).unwrap()[at] ^= 1 << (at % 8);
            runtime().block_on(story(image.clone(), if is_segment { 8 } else { 1 }));
            image.files.get_mut(path).unwrap().truncate(at);
            runtime().block_on(story(image, 8));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_file_that_is_put_among_the_new_ones_counts_as_damaged_and_is_kept() {
    let machine = MemoryMachine::new(0).restart_from(golden());
    open(&machine).await.unwrap();
    for (path, old) in golden().files.into_iter().filter(|it| it.0.starts_with("shards/1-")) {
        let mut image = machine.image();
        image.files.insert(path.clone(), old.clone());
        let machine = MemoryMachine::new(0).restart_from(image);
        let store = try_open(&machine).await.unwrap();
        let overwritten = if path.ends_with(".segment") { 8 } else { 0 };
        assert_eq!(lost(&store, &HISTORIES[0]).await.len(), overwritten);
        assert_eq!(machine.image().files[&path], old);
    }
}
