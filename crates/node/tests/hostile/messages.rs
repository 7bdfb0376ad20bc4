//! Requests and replies that are changed on their way.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use tallyfold_mutate::{Mutator, excusing, for_cases};
use tallyfold_net::{Method, Purpose};

use crate::{
    MOST_BYTES, QUERIES,
    cluster::{Cluster, runtime},
    is_in_raft,
};

/// Changes one in four of the messages that are `chosen`.
fn forge(
    cluster: &Cluster,
    mut mutator: Mutator,
    chosen: impl Fn(Method) -> bool + Send + 'static,
) {
    cluster.network.set_meddler(move |method, body| {
        if chosen(method) && mutator.below(4) == 0 { mutator.bytes(&body).into() } else { body }
    });
}

#[test]
fn forged_fragments_and_partials_are_run_merged_and_finished() {
    forge_queries(Cluster::filled(), QUERIES);
}

#[test]
fn forged_rounds_are_led_and_answered() {
    const IN_ROUNDS: [&str; 4] = [
        "SELECT id % 9, sum(x) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 2",
        "SELECT day, n, count(*) FROM t GROUP BY 1, 2 HAVING max(money) > 1",
        "SELECT ok, median(x), percentile_disc(0.9) WITHIN GROUP (ORDER BY word) FROM t GROUP BY 1",
        "SELECT ok, count(DISTINCT x) FROM t GROUP BY 1",
    ];
    forge_queries(Cluster::filled_for_rounds(), IN_ROUNDS);
}

#[test]
fn forged_lookups_and_states_are_joined() {
    const JOINS: [&str; 3] = [
        "SELECT b.x, sum(a.n) FROM t a JOIN (SELECT word, max(x) x FROM t GROUP BY 1) b USING (word) GROUP BY 1",
        "SELECT id FROM t a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE b.n = a.n AND b.word <> a.word)",
        "SELECT n, avg(x), median(x) FROM (SELECT n, x FROM t UNION ALL SELECT n, -x FROM t) u GROUP BY 1",
    ];
    forge_queries(Cluster::filled(), JOINS);
}

fn forge_queries<const N: usize>(cluster: impl Future<Output = Cluster>, queries: [&str; N]) {
    let runtime = runtime();
    let cluster = runtime.block_on(cluster);
    let ask_all = || queries.map(|sql| runtime.block_on(cluster.ask(sql, None)).expect(sql));
    ask_all();
    for_cases(300, MOST_BYTES, |mut mutator| {
        let sql = *mutator.pick(&queries);
        forge(&cluster, mutator, |method| method.purpose == Purpose::Query);
        runtime.block_on(cluster.ask(sql, None)).ok();
    });
    cluster.network.set_meddler(|_, body| body);
    ask_all();
}

#[test]
fn every_other_message_is_forged_in_the_incarnation_of_a_cluster() {
    let heard = Arc::new(Mutex::new(BTreeMap::new()));
    runtime().block_on(async {
        let (mut cluster, heard) = (Cluster::on_empty_disks().await, heard.clone());
        cluster.network.set_meddler(move |method, body| {
            let other = (method.purpose != Purpose::Query).then_some((method.id, method.purpose));
            heard.lock().unwrap().extend(other);
            body
        });
        cluster.live().await.unwrap();
    });
    let methods = Vec::from_iter(heard.lock().unwrap().clone());
    assert!(methods.len() >= 12, "the life has left out some methods: {methods:?}");
    for_cases(24, MOST_BYTES, |mut mutator| {
        let (victim, purpose) = *mutator.pick(&methods);
        let incarnation = async {
            let mut cluster = Cluster::on_empty_disks().await;
            forge(&cluster, mutator, move |method| method.id == victim);
            cluster.live().await.ok();
        };
        let is_excused = |place: &str| purpose == Purpose::Ledger && is_in_raft(place);
        excusing(is_excused, || runtime().block_on(incarnation));
    });
}
