//! Replicas on a real disk, with their indexes in a log-structured merge tree.

use std::{fs, path::Path, sync::mpsc, time::Duration};

use tallyfold_host::{Host, LocalMachine};
use tallyfold_ledger::{Config, Ledger, Step, Storage};
use tallyfold_model::Code;
use tallyfold_net::MemoryNetwork;

use crate::{
    harness::{Writer, check, member, table},
    transfers::PAGE,
};

async fn start(network: &MemoryNetwork, folder: &Path, i: u32) -> (Host, Ledger) {
    let folder = folder.join(i.to_string());
    let host = Host::new(LocalMachine::new(&folder, 1, 2 << 20).unwrap());
    let seeds = (0..3).map(|i| member(i, 3).peer).collect();
    let config = Config { checkpoint_entries: 4, ..Config::new(member(i, 3), seeds) };
    let net = network.attach(&config.me, host.clone());
    (host.clone(), Ledger::start(config, host, net, Storage::Lsm(folder)).await.unwrap())
}

/// Spoils a byte in the middle of each file of an index.
fn spoil(path: &Path) -> usize {
    if path.is_dir() {
        fs::read_dir(path).unwrap().map(|entry| spoil(&entry.unwrap().path())).sum()
    } else if path.to_string_lossy().contains("index-") && fs::metadata(path).unwrap().len() > 0 {
        let file = fs::File::options().write(true).open(path).unwrap();
        let middle = file.metadata().unwrap().len().min(4000) / 2;
        std::os::unix::fs::FileExt::write_all_at(&file, &[0xa5], middle).unwrap();
        1
    } else {
        0
    }
}

/// Runs three replicas until `work` is done, and gives the methods that they have called. Ending the runtime closes
/// their files.
fn run(folder: &Path, work: impl AsyncFnOnce(Vec<Ledger>)) -> Vec<u8> {
    let (note, methods) = mpsc::channel();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (network, mut hosts, mut ledgers) = (MemoryNetwork::new(0), Vec::new(), Vec::new());
        network.set_meddler(move |method, body| {
            note.send(method.id).ok();
            body
        });
        for i in 0..3 {
            let (host, ledger) = start(&network, folder, i).await;
            hosts.push(host);
            ledgers.push(ledger);
        }
        tokio::time::timeout(Duration::from_secs(120), work(ledgers)).await.unwrap();
        hosts.iter().for_each(Host::stop);
    });
    methods.try_iter().collect()
}

#[test]
fn batches_survive_a_restart_and_a_spoilt_index_is_fetched_again() {
    let (folder, mut acknowledged) =
        (tempfile::tempdir().unwrap(), std::collections::BTreeMap::new());
    let founders = || (0..3).map(|i| member(i, 3)).collect();
    run(folder.path(), async |ledgers| {
        ledgers[0].init(founders()).await.unwrap();
        ledgers[0].transact(Step::CreateTable(table("t")).into()).await.unwrap();
        let writer = Writer::open(ledgers[1].clone()).await;
        for seq in 0..30 {
            acknowledged.insert(seq, writer.save(seq).await.unwrap());
        }
    });
    assert!(spoil(&folder.path().join("2")) > 0, "no file was spoilt");
    let methods = run(folder.path(), async |ledgers| {
        assert_eq!(ledgers[0].init(founders()).await.unwrap_err().code, Code::AlreadyExists);
        for ledger in ledgers {
            check(&ledger, &acknowledged).await;
            assert_eq!(Writer::open(ledger).await.save(7).await.unwrap(), acknowledged[&7]);
        }
    });
    assert!(!methods.contains(&PAGE), "its files were not fetched");
}

#[test]
fn either_copy_of_an_index_is_enough_when_all_replicas_are_damaged() {
    let (folder, mut acknowledged) =
        (tempfile::tempdir().unwrap(), std::collections::BTreeMap::new());
    run(folder.path(), async |ledgers| {
        ledgers[0].init((0..3).map(|i| member(i, 3)).collect()).await.unwrap();
        ledgers[0].transact(Step::CreateTable(table("t")).into()).await.unwrap();
        let writer = Writer::open(ledgers[1].clone()).await;
        for seq in 0..40 {
            acknowledged.insert(seq, writer.save(seq).await.unwrap());
        }
    });
    let list = |path: &Path| fs::read_dir(path).into_iter().flatten().map(|it| it.unwrap().path());
    for spoils_spares in [false, true] {
        let replicas = list(folder.path()).flat_map(|node| list(&node.join("ledger")));
        let mut copies = Vec::from_iter(replicas.flat_map(|replica| list(&replica)));
        copies.retain(|it| it.to_string_lossy().ends_with("-spare") == spoils_spares);
        assert!(copies.iter().map(|it| spoil(it)).sum::<usize>() >= 9);
        run(folder.path(), async |ledgers| {
            for ledger in ledgers {
                check(&ledger, &acknowledged).await;
            }
        });
        // This short log could also have been replayed into a new index, which has another name.
        assert!(copies.iter().any(|it| it.to_string_lossy().contains("index-") && it.exists()));
    }
}
