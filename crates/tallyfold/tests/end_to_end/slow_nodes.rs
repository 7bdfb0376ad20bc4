//! A node that is alive, but runs only a tenth of the time.

use std::time::Duration;

use nix::sys::signal::Signal;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, signal};

#[tokio::test]
async fn a_throttled_leader_hands_over_and_is_named() {
    let cluster = Cluster::start(3);
    let leader = loop {
        if let Some(leader) = cluster.client(0).status().await.unwrap().ledger_leader {
            break leader;
        }
    };
    let position = (0..3).find(|&position| cluster.node(position).id == leader).unwrap();
    let (pid, observer) = (cluster.node(position).pid, cluster.client((position + 1) % 3));
    // Each stop is too short to be taken for a freeze.
    let throttle = async {
        loop {
            signal(pid, Signal::SIGSTOP);
            sleep(Duration::from_millis(90)).await;
            signal(pid, Signal::SIGCONT);
            sleep(Duration::from_millis(10)).await;
        }
    };
    let noticed = async {
        loop {
            let status = observer.status().await.unwrap();
            let names_it = |it: &String| it.contains("for a core") && it.ends_with(&leader);
            if status.problems.iter().any(names_it)
                && status.ledger_leader.is_some_and(|it| it != leader)
            {
                break;
            }
            sleep(Duration::from_millis(200)).await;
        }
    };
    let outcome = tokio::select! {
        outcome = timeout(Duration::from_secs(60), noticed) => outcome,
        never = throttle => never,
    };
    signal(pid, Signal::SIGCONT);
    outcome.expect("it goes on leading, or is not named");
}
