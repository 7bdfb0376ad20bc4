//! Look-ups and parts take further hops, and yet their batches keep to the beat.

use tokio::time::{Instant, sleep};

use super::*;

#[tokio::test(start_paused = true)]
async fn batches_with_a_row_of_another_partition_share_the_entries_of_the_others() {
    const BATCHES: u64 = 1500;
    let story = Story::new().await.settled().await.calm();
    let workers = story.cluster.replicas(story.owner(0, 0).0);
    let sent = |nth: u64| {
        let mut rows = readings(0..10, 1);
        rows.extend(nth.is_multiple_of(10).then_some((15, -1)));
        (id(&format!("steady-{}", nth % 300), nth), rows)
    };
    let save = async |nth: u64| {
        sleep(Duration::from_secs(nth) / 300).await;
        let (began, (batch, rows)) = (Instant::now(), sent(nth));
        story.save(workers[nth as usize % 3], batch, &rows).await.unwrap();
        (nth, began.elapsed(), story.cluster.ledger(0).applied().0)
    };
    let mut saved = join_all((0..BATCHES).map(save)).await;
    // By then each producer has a home, and the beat is long.
    saved.retain(|&(nth, ..)| nth >= BATCHES - 600);
    let longest = saved.iter().map(|it| it.1).max().unwrap();
    let entries = saved[saved.len() - 1].2 - saved[0].2;
    assert!(entries <= 25 && longest < Duration::from_millis(200), "{entries} {longest:?}");
    for (batch, rows) in (0..BATCHES).step_by(10).map(sent) {
        let parts = story.parts(&batch).await;
        assert!(parts.array_windows().all(|[a, b]| a.1.attempt.serial + 1 == b.1.attempt.serial));
        assert_eq!(story.fetch(&batch, None).await, Ok(rows), "{batch}");
    }
}
