//! What the batches of a busy cluster share, and who does not have to wait for them.

use std::time::Duration;

use futures::future::join_all;
use tallyfold_ingest::Format;
use tallyfold_model::BatchId;
use tallyfold_net::{Purpose, Weather};
use tokio::time::{Instant, sleep};

use crate::cluster::*;

const BATCHES: u64 = 1500;

/// One partition, whose sites are a millisecond apart.
async fn near_cluster() -> Cluster {
    let cluster = Cluster::of(3).await;
    let delay = Duration::from_millis(1);
    cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    cluster
}

/// Has 300 producers send a batch a second each to the workers, and gives the longest wait.
async fn steady_load(cluster: &Cluster) -> Duration {
    let save = async |nth: u64| {
        sleep(Duration::from_secs(nth) / 300).await;
        let batch = BatchId { producer: format!("steady-{}", nth % 300), seq: nth };
        let (began, intake) = (Instant::now(), cluster.intake(3 + nth as u32 % 3));
        intake.save("t", batch, Format::Csv, format!("v\n{nth}").into()).await.unwrap();
        began.elapsed()
    };
    join_all((0..BATCHES).map(save)).await.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_batches_of_a_beat_share_an_entry_and_none_waits_for_two() {
    let cluster = near_cluster().await;
    let (before, fed_bytes) = (cluster.ledger(0).applied(), cluster.sent_bytes(Purpose::Feed));
    let longest = steady_load(&cluster).await;
    let entries = cluster.ledger(0).applied().0 - before.0;
    assert!(entries < 100 && longest < Duration::from_millis(250), "{entries} {longest:?}");
    cluster.heal().await;
    assert_eq!((cluster.total(held), cluster.sent_bytes(Purpose::Repair)), (3 * BATCHES, 0));
    // A page that had to be asked for again would double this.
    let each_bytes = (cluster.sent_bytes(Purpose::Feed) - fed_bytes) / (3 * BATCHES);
    assert!(each_bytes < 60, "{each_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_producer_that_waits_for_each_answer_is_not_held_to_the_beat_of_others() {
    for node in [0, 1, 4] {
        let cluster = near_cluster().await;
        let one_by_one = async {
            seconds(1).await;
            let began = Instant::now();
            for seq in 0..50 {
                cluster.save_csv(node, seq, "v\n0").await.unwrap();
            }
            began.elapsed() / 50
        };
        let (_, each) = tokio::join!(steady_load(&cluster), one_by_one);
        assert!(each < Duration::from_millis(40), "at {node}: {each:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_freezes_under_load_costs_no_batch_a_second_beat() {
    for frozen in 4..6 {
        let cluster = near_cluster().await;
        let save = async |nth: u64| {
            sleep(Duration::from_millis(10 * nth)).await;
            if nth == 200 {
                cluster.wires.pause(tallyfold_model::NodeId(frozen));
            }
            let (began, batch) = (Instant::now(), BatchId { producer: nth.to_string(), seq: 0 });
            cluster.intake(3).save("t", batch, Format::Csv, "v\n0".into()).await.unwrap();
            began.elapsed()
        };
        let longest = join_all((0..400).map(save)).await.into_iter().skip(100).max().unwrap();
        assert!(longest < Duration::from_millis(200), "{frozen}: {longest:?}");
    }
}
