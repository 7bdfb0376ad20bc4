//! Look-ups and parts take further hops, so they go ahead while their batches wait for the beat.

use tallyfold_net::Weather;
use tokio::time::{Instant, sleep};

use super::*;

#[tokio::test(start_paused = true)]
async fn a_row_of_another_partition_is_delivered_while_its_batch_waits_for_the_beat() {
    const BATCHES: u64 = 2400;
    /// A look-up and a part take a few hops of a millisecond each.
    const HOPS: Duration = Duration::from_millis(15);
    let story = Story::new().await.settled().await.calm();
    let [workers, others] = [0, 15].map(|meter| story.cluster.replicas(story.owner(meter, 0).0));
    let copies_at = |worker: &u32| story.cluster.count(*worker, |it| held(it) + uncommitted(it));
    let copies_of_parts = || others.iter().map(copies_at).sum::<u64>();
    let has_part = |nth: u64| nth.is_multiple_of(10);
    let sent = |nth: u64| {
        let mut rows = readings(0..10, 1);
        rows.extend(has_part(nth).then_some((15, -1)));
        (id(&format!("steady-{}", nth % 300), nth), rows)
    };
    let save = async |nth: u64| {
        sleep(Duration::from_secs(nth) / 300).await;
        let (began, before, (batch, rows)) = (Instant::now(), copies_of_parts(), sent(nth));
        let has_beat = (0..3).all(|gateway| story.cluster.ledger(gateway).beat().is_some());
        let saving = async {
            story.save(workers[nth as usize % 3], batch, &rows).await.unwrap();
            (began.elapsed(), story.cluster.ledger(0).applied())
        };
        let watching = async {
            sleep(HOPS).await;
            copies_of_parts() >= before + 2
        };
        let ((took, entry), is_ahead) = tokio::join!(saving, watching);
        has_beat.then_some((nth, took, entry, is_ahead))
    };
    // A new load may get a trial of bypass, which puts the long beat off for up to three seconds.
    let saved = join_all((0..BATCHES).map(save)).await;
    let saved = Vec::from_iter(saved.into_iter().flatten().rev().take(600));
    assert_eq!(saved.len(), 600, "the beat does not become long");

    // A part that waited with its batch would be there so soon only just before a beat, as one in three are.
    let ahead = saved.iter().filter(|&&(nth, .., is_ahead)| has_part(nth) && is_ahead).count();
    assert!(ahead >= 50, "{ahead} of 60 parts went ahead");
    let longest = saved.iter().map(|it| it.1).max().unwrap();
    assert!(longest < Duration::from_millis(200), "{longest:?}");
    // A beat has 30 batches. Those that miss it take entries of their own, and so vary the number of entries widely.
    let entries = Vec::from_iter(saved.iter().map(|it| it.2));
    let is_shared = |entry: &&Snapshot| entries.iter().filter(|it| it == entry).count() >= 10;
    let sharing = entries.iter().filter(is_shared).count();
    assert!(sharing >= 450, "{sharing} of 600 batches shared an entry");
    let with_part = saved.iter().filter(|it| has_part(it.0) && is_shared(&&it.2)).count();
    assert!(with_part >= 45, "{with_part} of 60 batches with a part shared an entry");

    for (batch, rows) in (0..BATCHES).step_by(10).map(sent) {
        let parts = story.parts(&batch).await;
        assert!(parts.array_windows().all(|[a, b]| a.1.attempt.serial + 1 == b.1.attempt.serial));
        assert_eq!(story.fetch(&batch, None).await, Ok(rows), "{batch}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_with_a_new_key_does_not_wait_for_two_beats() {
    let story = Story::new().await.settled().await.calm();
    let workers = story.cluster.replicas(story.owner(0, 0).0);
    let save = async |nth: u64| {
        sleep(Duration::from_secs(nth) / 300).await;
        let has_beat = (0..3).all(|gateway| story.cluster.ledger(gateway).beat().is_some());
        let is_new = has_beat && nth.is_multiple_of(13);
        let meter = if is_new { 1000 + nth as i64 } else { 0 };
        let (began, rows) = (Instant::now(), readings([meter], nth as i64 % 50));
        let batch = id(&format!("steady-{}", nth % 300), nth);
        story.save(workers[nth as usize % 3], batch, &rows).await.unwrap();
        has_beat.then(|| (is_new, began.elapsed()))
    };
    let saved = Vec::from_iter(join_all((0..2400).map(save)).await.into_iter().flatten());
    let [new, known] = [true, false].map(|is_new| {
        let waits = Vec::from_iter(saved.iter().filter(|it| it.0 == is_new).map(|it| it.1));
        assert!(waits.len() >= 30, "the beat does not become long");
        waits.iter().sum::<Duration>() / waits.len() as u32
    });
    assert!(new < known + Duration::from_millis(40), "{new:?} against {known:?}");
}

#[tokio::test(start_paused = true)]
async fn while_batches_keep_coming_none_waits_for_the_voters_clocks() {
    let story = Story::new().await.settled().await;
    let delay = Duration::from_millis(50);
    story.cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    let mut waits = Vec::new();
    for seq in 1..30 {
        seconds(5).await;
        let began = Instant::now();
        story.save(0, id("a", seq), &readings(0..10, seq as i64)).await.unwrap();
        waits.push(began.elapsed());
    }
    waits.sort();
    assert!(waits[waits.len() - 1] < waits[0] + 3 * delay / 2, "{waits:?}");
}
