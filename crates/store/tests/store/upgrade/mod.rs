//! A folder of version 0.1 is converted when it is first opened, and nothing in it is lost.

mod history;

use std::{fs, path::Path, time::Duration};

use crc32c::{crc32c, crc32c_append};
use history::{BATCHES, FOLLOWED, History, histories};
use tallyfold_codec::{Reader, digest};
use tallyfold_host::{DiskImage, Host, MemoryMachine};
use tallyfold_model::{Code, KeySet, Snapshot, Span};
use tallyfold_store::{Scan, Store, StoreConfig, Wanted};
use tokio::time::timeout;

use crate::world::{rest, runtime};

/// The folder that `write_golden.rs` made with the code of commit 54f7501.
fn golden() -> DiskImage {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/store/upgrade/golden");
    let paths = |folder: &Path| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let files = paths(&root.join("shards")).flat_map(|shard| paths(&shard)).map(|path| {
        let name = path.strip_prefix(&root).unwrap().to_str().unwrap().to_owned();
        (name, fs::read(path).unwrap())
    });
    DiskImage { files: files.collect() }
}

/// Opens the store with flushes of so many batches. It is `None` if the machine halts or fails.
async fn open(machine: &MemoryMachine, segment_batches: usize) -> Option<Store> {
    let config = StoreConfig { segment_batches, log_slack_bytes: 500, ..StoreConfig::default() };
    timeout(Duration::from_secs(1), Store::open(Host::new(machine.clone()), config))
        .await
        .ok()?
        .ok()
}

/// The serials of the batches that the store cannot give. Those that it gives must be right.
async fn lost(store: &Store, History { shard, table, batches }: &History) -> Vec<u64> {
    let wanted = batches.iter().map(|(entry, _)| Wanted::from(entry)).collect();
    let found = store.read(*shard, wanted, usize::MAX).await;
    assert_eq!(found.len(), batches.len());
    let mut lost = Vec::new();
    for ((entry, _), copy) in batches.iter().zip(found) {
        match copy.map(|copy| Reader::new(&copy).rows(&table.arrow_schema(), None).unwrap()) {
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

/// The version of a file's first frame, if version 0.1 takes that frame for sound.
fn version_seen_by_old_code(path: &str, file: &[u8]) -> Option<u8> {
    let word = |at: usize| Some(u32::from_le_bytes(*file.get(4 * at..)?.first_chunk()?));
    let body = file.get(12..12 + word(0)? as usize)?;
    let salt = crc32c_append(crc32c(path.as_bytes()), &0u64.to_le_bytes());
    let is_sound = word(1)? == crc32c(body) && word(2)? == crc32c_append(salt, &file[..8]);
    body.first().copied().filter(|_| is_sound)
}

/// Version 0.1 refuses to start if a log in a shard's folder has a sound frame of another version.
fn is_refused_by_old_code(image: &DiskImage) -> bool {
    let mut logs = image.files.iter().filter(|(path, _)| path.ends_with(".log"));
    logs.any(|(path, file)| version_seen_by_old_code(path, file).is_some_and(|it| it != 2))
}

/// How many segments are in the old format, and how many are not.
fn segments(image: &DiskImage) -> (usize, usize) {
    let all = image.files.iter().filter(|(path, _)| path.ends_with(".segment"));
    let old = all.clone().filter(|(path, file)| version_seen_by_old_code(path, file) == Some(2));
    let old = old.count();
    (old, all.count() - old)
}

#[tokio::test(start_paused = true)]
async fn every_batch_of_an_old_folder_comes_back() {
    assert_eq!(segments(&golden()), (6, 0));
    assert!(!is_refused_by_old_code(&golden()));
    // With flushes of eight batches, new segments get the very names of the old ones.
    for segment_batches in [3, 8, 20] {
        let machine = MemoryMachine::new(0).restart_from(golden());
        let store = open(&machine, segment_batches).await.unwrap();
        assert_eq!(segments(&machine.image()).0, 0);
        assert!(is_refused_by_old_code(&machine.image()));
        for history in &histories() {
            assert_eq!(store.followed(history.shard), Snapshot(FOLLOWED));
            assert_whole(&store, history).await;
        }
    }
}

#[test]
fn a_power_loss_a_kill_or_an_error_at_any_step_of_the_conversion_loses_nothing() {
    let histories = histories();
    let story = async |steps: u64, seed: u64| {
        let segment_batches = [3, 8, 20][seed as usize % 3];
        let mut machine = MemoryMachine::new(steps * 100 + seed).restart_from(golden());
        match seed / 3 {
            0 => machine.fail_once_after(steps),
            _ => machine.halt_after(steps),
        }
        open(&machine, segment_batches).await;
        let was_cut_short = machine.has_halted();
        machine.fail_once_after(u64::MAX);
        if seed / 3 == 1 {
            machine = machine.restart();
            machine.halt_after(steps % 9);
            open(&machine, segment_batches).await;
        }
        machine = machine.power_loss();
        let image = machine.image();
        let is_safe = segments(&image).1 == 0 || is_refused_by_old_code(&image);
        assert!(is_safe, "old code would delete new segments: step {steps}, seed {seed}");
        let store = open(&machine, segment_batches).await;
        let store = store.unwrap_or_else(|| panic!("it does not open: step {steps}, seed {seed}"));
        for history in &histories {
            assert_whole(&store, history).await;
        }
        rest().await;
        assert_eq!(segments(&machine.image()).0, 0);
        was_cut_short
    };
    let is_cut_short =
        |steps| (0..12).fold(false, |any, seed| runtime().block_on(story(steps, seed)) | any);
    assert!((0..).take_while(|&steps| is_cut_short(steps)).count() > 50);
}

#[test]
fn a_damaged_old_file_costs_only_some_of_its_own_batches_which_a_peer_then_gives() {
    let histories = histories();
    let sound = golden();
    let story = async |image: DiskImage, most_lost: usize| {
        let store = open(&MemoryMachine::new(0).restart_from(image), 8).await.unwrap();
        for history in &histories {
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
async fn a_new_folder_is_refused_by_old_code_and_a_later_one_by_this() {
    let machine = MemoryMachine::new(0);
    open(&machine, 8).await.unwrap();
    machine.flip_bit("");
    open(&machine, 8).await.unwrap();
    let mut image = machine.image();
    assert!(is_refused_by_old_code(&image));

    let (path, marker) = image.files.iter_mut().next().unwrap();
    marker[12] += 1;
    let checksum = crc32c(&marker[12..]);
    marker[4..8].copy_from_slice(&checksum.to_le_bytes());
    let salt = crc32c_append(crc32c(path.as_bytes()), &0u64.to_le_bytes());
    let checksum = crc32c_append(salt, &marker[..8]);
    marker[8..12].copy_from_slice(&checksum.to_le_bytes());
    let refused = Store::open(Host::new(machine.restart_from(image)), StoreConfig::default()).await;
    assert_eq!(refused.err().map(|error| error.code), Some(Code::Unsupported));
}

#[tokio::test(start_paused = true)]
async fn a_later_folder_is_refused_though_its_marker_cannot_be_read() {
    let machine = MemoryMachine::new(0);
    open(&machine, 8).await.unwrap();
    let mut image = machine.image();
    image.files.insert("shards/4294967295-0-0/format-5".into(), Vec::new());
    let machine = machine.restart_from(image);
    machine.fail_reads(Some("format.log"));
    let refused = Store::open(Host::new(machine), StoreConfig::default()).await;
    assert_eq!(refused.err().map(|error| error.code), Some(Code::Unsupported));
}
