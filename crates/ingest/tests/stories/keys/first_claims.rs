//! A fleet's first batches wait for their claims side by side.

use arrow::ipc::{CompressionType, writer::IpcWriteOptions};
use tallyfold_ledger::Claim;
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

#[tokio::test(start_paused = true)]
async fn a_flood_of_new_keys_is_not_held_to_one_window_a_round_trip() {
    let story = &Story::new().await.settled().await;
    let delay = Duration::from_millis(50);
    story.cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    let claim = |nth: u64| {
        let key = |it: u64| KeyFingerprint(xxh3_64(&it.to_le_bytes()) >> 16);
        let keys = BTreeSet::from_iter((nth * 4096..(nth + 1) * 4096).map(key));
        let (keys, homes) = (Vec::from_iter(keys), vec![PartitionId(0)]);
        let claim = Claim { keys, reservations: BTreeMap::new(), homes };
        story.cluster.ledger(1).claim_keys(story.table().id, claim)
    };
    let began = Instant::now();
    claim(0).await.unwrap();
    let (round, began) = (began.elapsed(), Instant::now());
    // These are sixteen of the narrowest windows.
    assert!(join_all((1..=128).map(claim)).await.iter().all(Result::is_ok));
    assert!(began.elapsed() < 10 * round, "{:?}, against {round:?} for one", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_compressed_batch_counts_for_the_memory_that_it_takes_while_it_waits() {
    let mut story = Story::new().await.settled().await;
    story.cluster.config.budget_bytes = 1 << 20;
    let machine = story.cluster.kill(2);
    story.cluster.start(2, machine).await;
    story.cluster.heal().await;
    let rows = story.arrow(&(-500..0).flat_map(|time| readings(0..10, time)).collect());
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::ZSTD));
    let mut body =
        StreamWriter::try_new_with_options(Vec::new(), rows.schema_ref(), options.unwrap())
            .unwrap();
    body.write(&rows).unwrap();
    let body = bytes::Bytes::from(body.into_inner().unwrap());
    let save = |seq| story.cluster.intake(2).save("t", id("a", seq), Format::Arrow, body.clone());
    let outcomes = join_all((1..=10).map(save)).await;
    let refusals = Vec::from_iter(outcomes.into_iter().filter_map(|it| Some(it.err()?.code)));
    assert!((5..10).contains(&refusals.len()), "{refusals:?}");
    assert!(refusals.iter().all(|&code| code == Code::Overloaded));
    save(10).await.unwrap();
}
