//! Rolling upgrades, among nodes that stand for this release and the next two.

use serde::{Deserialize, Serialize};
use tallyfold_ledger::{Cursor, Step};
use tallyfold_model::*;
use tallyfold_net::{Method, Purpose, Request};

use crate::harness::*;

const THIS: Version = VersionRange::SUPPORTED.newest;
const NEXT: Version = Version(THIS.0 + 1);
const OLD: VersionRange = VersionRange::SUPPORTED;
const NEW: VersionRange = VersionRange { oldest: THIS, newest: NEXT };
const NEWER: VersionRange = VersionRange { oldest: NEXT, newest: Version(NEXT.0 + 1) };

#[derive(Serialize, Deserialize)]
struct Novelty;

impl Request for Novelty {
    type Reply = ();
    const METHOD: Method = Method { id: 255, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = NEXT;
}

/// Three voters and the plain worker 3.
async fn four_nodes(seed: u64) -> Cluster {
    let cluster = Cluster::new(seed, 4, 3, |config| config.checkpoint_entries = 4).await;
    cluster.enrol_workers().await;
    cluster
}

async fn restart_as(
    cluster: &mut Cluster,
    nodes: impl IntoIterator<Item = u32>,
    release: VersionRange,
) {
    for i in nodes {
        cluster.releases.insert(i, release);
        cluster.restart(i).await;
        cluster.nodes[&i].net.serve(|_, Novelty| async { Ok(()) });
        soon(cluster.nodes[&i].follower.next(&Cursor::new())).await.unwrap();
        cluster.settle().await;
    }
}

async fn why_not_final(cluster: &Cluster) -> String {
    let refusal = soon(cluster.ledger(0).finalize()).await.unwrap_err();
    assert_eq!((refusal.code, cluster.ledger(0).version().active), (Code::Conflict, Some(THIS)));
    refusal.message
}

#[test]
fn a_new_message_waits_until_every_member_is_upgraded_and_the_operator_has_finalized() {
    for_seeds(async |seed| {
        let mut cluster = four_nodes(seed).await;
        assert_eq!(soon(cluster.ledger(0).finalize()).await, Ok(THIS));
        restart_as(&mut cluster, [0, 3], NEW).await;
        cluster.save(0, 0..5).await;
        let declared =
            ids([0, 1, 3]).into_iter().map(|it| cluster.ledger(0).version().newest_of(it));
        assert!(declared.eq([NEXT, THIS, NEXT].map(Some)));
        assert!(why_not_final(&cluster).await.ends_with(": n1, n2"));

        restart_as(&mut cluster, [1, 2], NEW).await;
        let call = |cluster: &Cluster| cluster.nodes[&3].net.call(NodeId(0), &Novelty, ms(1000));
        assert_eq!(call(&cluster).await.unwrap_err().code, Code::Unsupported);
        restart_as(&mut cluster, [1], OLD).await;
        cluster.save(1, 5..10).await;
        assert!(why_not_final(&cluster).await.ends_with(": n1"));

        restart_as(&mut cluster, [1], NEW).await;
        cluster.kill(3);
        assert!(why_not_final(&cluster).await.ends_with("do not answer: n3"));
        restart_as(&mut cluster, [3], NEW).await;
        assert_eq!(soon(cluster.ledger(2).finalize()).await, Ok(NEXT));
        cluster.enrol_workers().await;
        call(&cluster).await.unwrap();

        restart_as(&mut cluster, 0..4, NEWER).await;
        assert_eq!(soon(cluster.ledger(1).finalize()).await, Ok(NEWER.newest));
        cluster.save(2, 10..15).await;
        cluster.check(0..3).await;
    });
}

#[tokio::test(start_paused = true)]
async fn an_older_binary_is_refused_afterwards_on_its_own_disk_an_old_one_or_an_empty_one() {
    let mut cluster = four_nodes(1).await;
    let old_disks = [1, 3].map(|i| (i, cluster.nodes[&i].machine.image()));
    restart_as(&mut cluster, 0..4, NEW).await;
    soon(cluster.ledger(0).finalize()).await.unwrap();
    cluster.enrol_workers().await;
    cluster.save(0, 0..5).await;
    let expected = OLD.require(NEXT).unwrap_err();
    for (i, old_disk) in old_disks {
        cluster.kill(i);
        cluster.releases.insert(i, OLD);
        let Node { config, machine, .. } = &cluster.nodes[&i];
        let started = cluster.try_start(i, config.clone(), machine.power_loss()).await;
        assert_eq!(started, Err(expected.clone()));
        for disk in [old_disk, Default::default()] {
            cluster.restart_from(i, disk).await;
            let refusal = match cluster.nodes[&i].config.me.roles.keeps_ledger() {
                true => soon(cluster.ledger(i).refused()).await,
                false => soon(cluster.nodes[&i].follower.next(&Cursor::new())).await.unwrap_err(),
            };
            assert_eq!(refusal, expected);
        }
        restart_as(&mut cluster, [i], NEW).await;
    }
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn a_release_cannot_be_skipped() {
    let mut cluster = four_nodes(2).await;
    restart_as(&mut cluster, 0..4, NEW).await;
    let expected = NEWER.require(THIS).unwrap_err();
    cluster.kill(3);
    cluster.releases.insert(3, NEWER);
    let Node { config, machine, .. } = &cluster.nodes[&3];
    assert_eq!(
        cluster.try_start(3, config.clone(), machine.power_loss()).await,
        Err(expected.clone())
    );
    cluster.restart_from(3, Default::default()).await;
    assert_eq!(soon(cluster.nodes[&3].follower.next(&Cursor::new())).await.unwrap_err(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_has_forgotten_a_finalize_takes_the_version_of_its_nodes() {
    let mut cluster = four_nodes(1).await;
    restart_as(&mut cluster, 0..4, NEW).await;
    let before = [0, 1, 2].map(|i| cluster.nodes[&i].machine.image());
    assert_eq!(soon(cluster.ledger(0).finalize()).await, Ok(NEXT));
    cluster.save(0, 0..5).await;
    cluster.enrol_workers().await;
    for (i, mut disk) in (0..).zip(before) {
        disk.files.insert(format!("witness/{}.version", NEXT.0), Vec::new());
        cluster.restart_from(i, disk).await;
    }
    crate::forgetting::has_stopped(cluster.ledger(0)).await;
    soon(cluster.ledger(0).accept_loss()).await.unwrap();
    cluster.settle().await;
    soon(cluster.ledger(1).newest()).await.unwrap();
    assert_eq!(cluster.ledger(1).version().active, Some(NEXT));
}

#[tokio::test(start_paused = true)]
async fn a_ledger_of_version_10_takes_this_version_once_its_nodes_run_this_release() {
    upgrade_together_from(Version::FIRST).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_of_version_11_and_its_tokens_gain_no_schema() {
    upgrade_together_from(Version::V11).await;
}

async fn upgrade_together_from(former: Version) {
    let members = Vec::from_iter((0..3).map(|i| member(i, 3)));
    let mut cluster = Cluster::unfounded(3, members.clone(), |_| {}).await;
    for node in 0..3 {
        cluster.releases.insert(node, VersionRange { oldest: Version::FIRST, newest: former });
        cluster.restart(node).await;
    }
    soon(cluster.ledger(0).init(members)).await.unwrap();
    soon(cluster.ledger(0).transact(Step::Declare(Declaration::CreateSchema("s".into())).into()))
        .await
        .unwrap();
    let rights = Rights::new(&[Right::Read], Some(["s.*".into(), "t".into()].into())).unwrap();
    soon(cluster.ledger(0).add_token([7; 32], Token { name: "ann".into(), rights })).await.unwrap();
    assert_eq!(cluster.ledger(0).version().active, Some(former));

    (0..3).for_each(|node| cluster.kill(node));
    cluster.releases.clear();
    for node in 0..3 {
        cluster.restart(node).await;
    }
    cluster.settle().await;
    soon(cluster.ledger(0).transact(Step::CreateTable(table("t")).into())).await.unwrap();
    assert_eq!(cluster.ledger(0).version().active, Some(THIS));
    let rights = cluster.ledger(0).tokens()[&[7; 32]].rights.clone();
    assert!(rights.reaches("t") && !rights.reaches("s.pay"));
    tokio::time::sleep(ms(5000)).await;
    let version = cluster.ledger(0).version();
    assert!(ids([0, 1, 2]).into_iter().all(|node| version.newest_of(node) == Some(THIS)));
    assert_eq!(soon(cluster.ledger(0).finalize()).await, Ok(THIS));
    assert!(cluster.ledger(0).catalog().schemas.contains_key("s"));
}
