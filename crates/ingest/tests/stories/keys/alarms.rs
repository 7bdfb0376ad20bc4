//! An owner that has lost its quorum gets a new replica as soon as a batch waits for it.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_batch_whose_owner_has_lost_two_replicas_is_saved_on_a_new_one() {
    for is_frozen in [false, true] {
        let mut story = Story::new().await.settled().await;
        let owner = story.owner(0, 0).0;
        let before = story.cluster.replicas(owner);
        for &worker in &before[..2] {
            match is_frozen {
                true => story.cluster.wires.pause(NodeId(worker)),
                false => drop(story.cluster.kill(worker)),
            }
        }
        seconds(10).await;
        assert_eq!(story.cluster.replicas(owner), before, "nothing waits for them yet");

        for (seq, node) in [(1, before[2]), (2, 1)] {
            story.save(node, id("a", seq), &readings(0..10, 0)).await.unwrap();
        }
        let after = story.cluster.replicas(owner);
        assert_eq!(after.iter().filter(|it| before.contains(it)).count(), 2, "{after:?}");
        assert_eq!(story.rows_at_their_owners().await, 50);
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_workers_to_come_back_from_a_restart_of_all_are_waited_for() {
    let mut story = Story::new().await.settled().await;
    let owner = story.owner(0, 0).0;
    let before = story.cluster.replicas(owner);
    let machines = Vec::from_iter((3..12).map(|worker| (worker, story.cluster.kill(worker))));
    story.save(0, id("a", 1), &readings(0..10, 0)).await.unwrap_err();
    for (worker, machine) in machines.into_iter().filter(|(it, _)| !before[..2].contains(it)) {
        story.cluster.start(worker, machine).await;
    }
    seconds(10).await;
    story.save(0, id("a", 1), &readings(0..10, 0)).await.unwrap_err();
    assert_eq!(story.cluster.replicas(owner), before);
}
