//! A fleet's first batches wait for their claims side by side.

use tallyfold_net::Weather;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::*;

const ROUNDS: i64 = 750;

#[tokio::test(start_paused = true)]
async fn the_wait_for_claims_does_not_narrow_the_window_of_copies() {
    let story = &Story::new().await.settled().await;
    let delay = Duration::from_millis(30);
    story.cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    let first_batch = |nth: u32| async move {
        sleep(nth * Duration::from_millis(7)).await;
        // It is too large to be kept for a beat, ahead of which it would be routed in any case.
        let meters = [0, 1, 2].map(|it| xxh3_64(&(3 * nth + it).to_le_bytes()) as i64);
        let rows = (-ROUNDS..0).flat_map(|time| readings(meters, time)).collect();
        let began = Instant::now();
        story.save(0, id(&nth.to_string(), 0), &rows).await.unwrap();
        began.elapsed()
    };
    let slowest = join_all((0..300).map(first_batch)).await.into_iter().max().unwrap();
    assert!(slowest < Duration::from_millis(1200), "{slowest:?}");
    seconds(2).await;
    assert_eq!(story.rows_at_their_owners().await, 30 + 300 * 3 * ROUNDS as usize);
}
