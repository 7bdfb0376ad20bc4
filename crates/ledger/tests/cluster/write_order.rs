//! Votes and entries reach the disk in the order in which Raft gave them.

use std::time::Duration;

use tallyfold_host::DiskImage;
use tallyfold_model::NodeId;
use tokio::time::{sleep, timeout};

use crate::harness::*;

/// The followers' logs stall just as they are sent an entry. They then lose the leader, which still
/// hears one of them, and hold an election. Before the stall ends the power fails, and the leader
/// loses its disk.
#[test]
fn a_follower_that_votes_acknowledges_no_entry_that_it_has_yet_to_sync() {
    for_seeds(async |seed| {
        let mut cluster = Cluster::new(seed, 3, 3, |_| {}).await;
        let leader = cluster.leader(0).await;
        cluster.save(leader, 0..5).await;
        let writer = Writer::open(cluster.ledger(leader)).await;
        sleep(ms(200)).await;

        let followers = [1, 2].map(|step| (leader + step) % 3);
        for follower in followers {
            let delay = |path: &str| ms(if path.contains("/log/") { 4000 } else { 0 });
            cluster.nodes[&follower].machine.slow_syncs(delay);
        }
        let mute_the_leader = async {
            sleep(ms(100)).await;
            for follower in followers {
                cluster.network.cut_one_way(NodeId(leader), NodeId(follower));
            }
            // Of two with equal logs, the higher campaigns. Its request would unseat the leader.
            let candidate = followers[0].max(followers[1]);
            cluster.network.cut_one_way(NodeId(candidate), NodeId(leader));
        };
        let (saved, ()) = tokio::join!(timeout(ms(3000), writer.save(5)), mute_the_leader);
        if let Ok(Ok(snapshot)) = saved {
            cluster.acknowledged.insert(5, snapshot);
        }

        (0..3).for_each(|i| cluster.kill(i));
        cluster.network.heal();
        cluster.restart_from(leader, DiskImage::default()).await;
        for follower in followers {
            cluster.nodes[&follower].machine.slow_syncs(|_| Duration::ZERO);
            cluster.restart(follower).await;
        }
        cluster.check(0..3).await;
        assert!(!matches!(saved, Ok(Ok(_))), "a batch was confirmed on the leader's sync alone");
    });
}
