//! A worker knows its own keys by its rows, and hears of their exceptions before it can be refused.

use super::*;

impl Story {
    /// A worker that holds the home of a meter's past.
    fn home_of(&self, meter: i64) -> u32 {
        self.cluster.replicas(self.owner(meter, -1000).0)[0]
    }

    pub(super) async fn restart_workers(&mut self) {
        for worker in 3..12 {
            let machine = self.cluster.kill(worker);
            self.cluster.start(worker, machine).await;
        }
        self.cluster.heal().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_home_asks_nobody_about_its_meters_at_first_or_after_a_restart() {
    let mut story = Story::new().await.settled().await.calm();
    story.visit(0, &[3], 1..2).await;
    // The old owner's newest row of the meter comes after the hand-over, and both owners have rows.
    story.visit(0, &[3], 20..21).await;
    story.save(0, id("editor", 0), &vec![(3, 0)]).await.unwrap();
    seconds(3).await;
    for (seq, time) in [(100, 30), (101, 31)] {
        for (producer, meters) in [("a", 4..10), ("b", 10..20)] {
            let worker = story.home_of(meters.start);
            let rows = [readings(meters, time), vec![(3, 0), (3, 20)]].concat();
            assert_eq!(story.cost(worker, id(producer, seq), &rows).await.0, [0, 0, 0, 1]);
            assert_eq!(story.parts(&id(producer, seq)).await.len(), 2);
        }
        story.restart_workers().await;
    }
    assert_eq!(story.rows_at_their_owners().await, 30 + 23 + 2 * 20);
}

#[tokio::test(start_paused = true)]
async fn hundreds_of_hand_overs_refuse_no_commit() {
    let story = Story::new().await.settled().await.calm();
    story.save(0, id("a", 1), &readings(100..400, 0)).await.unwrap();
    let (worker, to) = (story.home_of(0), story.owner(10, 0));
    seconds(1).await;
    for second in 1..16 {
        for meter in (0..20).map(|nth| 80 + 20 * second + nth) {
            story.hand_over(meter, to, 10 * SECOND).await;
        }
        let rows = readings((0..10).chain([100]), second);
        assert_eq!(story.cost(worker, id("a", 1 + second as u64), &rows).await.0, [0, 0, 0, 1]);
        seconds(1).await;
    }
    assert_eq!(story.owner(100, 15), to);
    assert_eq!(story.rows_at_their_owners().await, 330 + 15 * 11);
}

#[tokio::test(start_paused = true)]
async fn moved_meters_are_listed_in_pages_and_looked_up_once_they_do_not_fit() {
    // That holds 200 of them, and a page has 25.
    let mut cluster = Cluster::of(9).await;
    cluster.exceptions_bytes = 36_000;
    for gateway in 0..3 {
        let machine = cluster.kill(gateway);
        cluster.start(gateway, machine).await;
        cluster.heal().await;
    }
    let mut story = Story::of(cluster, spec(&[0, 1])).await.settled().await.calm();
    story.save(0, id("a", 1), &readings(100..400, 0)).await.unwrap();
    let (worker, to, mut seq) = (story.home_of(0), story.owner(10, 0), 1);
    for (moved, look_ups) in [(100..250, 0), (250..400, 1)] {
        for meter in moved.clone() {
            story.hand_over(meter, to, 10 * SECOND).await;
        }
        // A batch finds the mirror as the feed has left it, and the next needs a listing.
        for _ in 0..2 {
            seq += 1;
            seconds(2).await;
            let rows = [readings(100..moved.end, 0), readings(100..moved.end, 500)].concat();
            let (calls, took) = story.cost(worker, id("a", seq), &rows).await;
            assert!(
                calls[0].min(1) == look_ups && took < Duration::from_secs(1),
                "{calls:?}, {took:?}"
            );
            assert_eq!(story.parts(&id("a", seq)).await.len(), 2);
            story.restart_workers().await;
        }
        story.save(worker, id("a", 100 + seq), &readings([0], 0)).await.unwrap();
    }
    assert_eq!(story.rows_at_their_owners().await, 332 + 4 * 150 + 4 * 300);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_refused_takes_no_look_up_and_no_wait_for_the_feed() {
    let story = Story::new().await.settled().await.calm();
    let worker = story.home_of(0);
    seconds(1).await;
    story.hand_over(3, story.owner(10, 0), 0).await;
    let (calls, took) = story.cost(worker, id("a", 1), &readings(0..10, 1)).await;
    assert!(calls == [0, 0, 0, 2] && took < Duration::from_millis(140), "{calls:?}, {took:?}");
    let counts = story.cluster.intake(worker).routing_counts();
    let counts = [&counts.look_ups, &counts.misrouted_commits, &counts.further_parts];
    assert_eq!(counts.map(|it| it.load(std::sync::atomic::Ordering::Relaxed)), [0, 1, 1]);
    assert_eq!(story.rows_at_their_owners().await, 40);
}

#[tokio::test(start_paused = true)]
async fn an_erased_row_on_an_old_disk_proves_nothing() {
    let mut story = Story::erasing().await;
    let worker = story.home_of(0);
    story.save(worker, id("a", 1), &readings([77], 1)).await.unwrap();
    seconds(5).await;
    let disk = story.cluster.machine(worker).image();
    story.erase(&id("a", 1)).await;
    story.save(0, id("b", 1), &readings([77], 1)).await.unwrap();

    let machine = story.cluster.kill(worker).restart_from(disk);
    story.cluster.start(worker, machine).await;
    for seq in 2..12 {
        story.save(worker, id("a", seq), &readings([77, 3], 1)).await.unwrap();
    }
    assert_eq!(story.owner(77, 1), story.owner(10, 0));
    for seq in 2..12 {
        assert_eq!(story.fetch(&id("a", seq), Some(story.owner(10, 0))).await.unwrap(), [(77, 1)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_part_goes_through_a_gateway_unless_that_fails() {
    let story = Story::new().await.settled().await.calm();
    let (worker, strangers) = (story.home_of(0), story.cluster.replicas(story.owner(10, 0).0));
    let rows = |time| [readings(0..10, time), vec![(10, 0)]].concat();
    strangers.iter().for_each(|&it| story.cluster.wires.cut(NodeId(worker), NodeId(it)));
    story.save(worker, id("a", 1), &rows(1)).await.unwrap();

    let story = Story::new().await.settled().await.calm();
    let (worker, strangers) = (story.home_of(0), story.cluster.replicas(story.owner(10, 0).0));
    for (gateway, stranger) in (0..3).flat_map(|it| strangers.iter().map(move |&other| (it, other)))
    {
        story.cluster.wires.cut(NodeId(gateway), NodeId(stranger));
    }
    let began = tokio::time::Instant::now();
    story.save(worker, id("a", 1), &rows(1)).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
    assert_eq!(story.parts(&id("a", 1)).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_freezes_during_a_listing_holds_no_batch_up_for_long() {
    let mut story = Story::new().await.settled().await.calm();
    story.restart_workers().await;
    let worker = story.home_of(0);
    let site = story.cluster.ledger(0).layout();
    let gateway =
        (0..3).map(NodeId).find(|&it| site.site(it) == site.site(NodeId(worker))).unwrap();
    story.cluster.wires.pause(gateway);
    let began = tokio::time::Instant::now();
    story.save(worker, id("a", 1), &readings(0..10, 1)).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
}
