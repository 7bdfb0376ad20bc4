//! What a large key directory costs one replica: bytes written for a key, and the time to find an owner.
//!
//! `KEYS=65000000 cargo test --release --workspace --lib large_directory -- --ignored --nocapture` runs this.
//! The claims go through the real index and sweeps, but not through Raft's log.

use std::time::Instant;

use tallyfold_host::{Host, LocalMachine};
use tallyfold_model::{KeyFingerprint, NodeId, Owners, PartitionId, Snapshot, TableId, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::Amendments;
use crate::{
    Storage,
    consensus::{Ballot, LogId},
    rules::{ClusterVersion, Directory},
    storage::{Replica, View},
};

const TABLE: TableId = TableId(1);
const KEYS_AN_ENTRY: u64 = 20_000;
/// That is about when the log calls for a checkpoint.
const ENTRIES_A_SWEEP: u64 = 8;
/// That of a node with 1 GiB.
const BUDGET_BYTES: u64 = 32 << 20;

fn key(nth: u64) -> KeyFingerprint {
    KeyFingerprint(xxh3_64(&nth.to_le_bytes()) >> (u64::BITS - KeyFingerprint::BITS))
}

fn figure(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// For each of 200,000 keys, in batches of 2,000.
fn micros_a_look_up(view: &View, keys: std::ops::Range<u64>, are_claimed: bool) -> f64 {
    let keys = Vec::from_iter(keys.clone().step_by(keys.count() / 200_000).map(key));
    let began = Instant::now();
    let all = keys.chunks(2000).flat_map(|some| view.owners(TABLE, some).unwrap());
    assert!(all.filter(|owners| owners.is_some() != are_claimed).count() < 10);
    began.elapsed().as_secs_f64() * 1e6 / keys.len() as f64
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn large_directory() {
    let keys: u64 = std::env::var("KEYS").unwrap().parse().unwrap();
    let root = tempfile::tempdir().unwrap();
    let replica = || {
        let host = Host::new(LocalMachine::new(root.path(), 2, 2 << 20).unwrap());
        let replica = Replica::new(host, Storage::Lsm(root.path().into()), "ledger".into());
        replica.with_directory_bytes(BUDGET_BYTES)
    };
    let (first, began, mut applying) = (replica(), Instant::now(), 0.0);
    let mut view = first.empty_view().unwrap();
    view.head.state.ownership.0.entry(TABLE).or_default();
    view.head.state.membership.version = ClusterVersion::at(Version::V12);
    for entry in 0..keys / KEYS_AN_ENTRY {
        let (mut amendments, began) = (Amendments::to(&view), Instant::now());
        let numbers = Vec::from_iter(entry * KEYS_AN_ENTRY..(entry + 1) * KEYS_AN_ENTRY);
        for batch in numbers.chunks(2000) {
            let claim = |_, _| Some(Owners::only(PartitionId((batch[0] / 2000 % 333) as u32)));
            let (at, keys) = (Snapshot(entry + 1), Vec::from_iter(batch.iter().map(|&it| key(it))));
            amendments.amend_knowing(at, (TABLE, &keys), Snapshot(entry), claim).unwrap();
        }
        view.index.write(amendments.writes()).unwrap();
        view.head.applied = Some(LogId::new(Ballot { term: 1, node_id: NodeId(0) }, entry + 1));
        applying += began.elapsed().as_secs_f64();
        if entry % ENTRIES_A_SWEEP == 0 {
            first.sweep(&view, u64::MAX).unwrap();
        }
    }
    first.sweep(&view, u64::MAX).unwrap();
    let for_a_key = |all: f64| all / keys as f64;
    println!(
        "for each of {keys} keys: {:.1} B written, {:.2} µs to apply, and {:.2} µs with the sweeps",
        for_a_key(figure("io", "wchar:")),
        for_a_key(applying * 1e6),
        for_a_key(began.elapsed().as_secs_f64() * 1e6),
    );
    println!(
        "a look-up takes {:.2} µs for a claimed key, and {:.2} for a new one; most memory: {:.0} MB",
        micros_a_look_up(&view, 0..keys, true),
        micros_a_look_up(&view, keys..2 * keys, false),
        figure("status", "VmHWM:") / 1e3,
    );
    let began = Instant::now();
    let mut next = Some(KeyFingerprint(0));
    while let Some(from) = next {
        next = view.exceptions(TABLE, from, 1, |_, _| 0).unwrap().1;
    }
    println!("one pass over all keys takes {:.2?}", began.elapsed());

    drop((view, first));
    let (began, view) = (Instant::now(), replica().load().unwrap().unwrap());
    view.owners(TABLE, &[key(0)]).unwrap();
    println!("the first look-up after a restart ends after {:.2?}", began.elapsed());
    view.directories.buffers.lock().retain(|_| false);
    view.directories.files.remove_all(TABLE).unwrap();
    let began = Instant::now();
    view.owners(TABLE, &[key(0)]).unwrap();
    println!("without any run, as after damage or a transfer, it takes {:.2?}", began.elapsed());
}
