//! Shuffles under stress: hot keys, nodes that die in the middle, and clients that go away.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use arrow::{array::AsArray, datatypes::Int64Type};
use futures::{FutureExt, TryStreamExt, future::try_join_all};
use tallyfold_model::NodeId;
use tallyfold_net::Purpose;
use tallyfold_query::{AggregationBypass, Answer, OnUnreachable, QueryRequest};
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, PLAIN, Setup, catch_up},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_hot_key_drowns_no_merger", || a_hot_key().boxed_local()),
    ("ties_at_a_limit_go_to_the_smaller_keys", || ties().boxed_local()),
    ("so_do_ties_at_a_limit_of_thousands", || many_ties().boxed_local()),
    ("a_death_in_the_middle_costs_one_share", || a_death().boxed_local()),
    ("a_frozen_source_is_waited_for_once", || a_frozen_source().boxed_local()),
    ("a_pull_that_is_lost_is_made_again", || lost_pulls().boxed_local()),
    ("a_partition_that_goes_dark_breaks_the_stream", || darkness().boxed_local()),
    ("a_shuffle_breaks_off_if_a_lost_partition_is_erased", || erased().boxed_local()),
    ("an_abandoned_or_late_question_stops_everywhere", || abandoned().boxed_local()),
    ("groups_beyond_the_budget_are_shuffled", || beyond_the_budget().boxed_local()),
    ("groups_that_share_long_texts_are_sized_by_them", || shared_texts().boxed_local()),
    ("a_query_that_turns_into_a_shuffle_reads_no_row_twice", || read_once().boxed_local()),
    ("keys_that_recur_in_every_run_make_no_more_slices", || recurring_keys().boxed_local()),
    ("private_groups_stay_home_with_little_memory", || private_groups().boxed_local()),
    ("a_second_aggregate_runs_where_the_groups_are", || second_aggregate().boxed_local()),
    ("bytes_follow_the_better_of_states_and_rows", || the_better().boxed_local()),
    ("keys_that_share_a_long_prefix_are_cut_into_slices", || long_prefixes().boxed_local()),
];

const SLICED: Setup = Setup {
    name: "sliced",
    nodes: 18,
    sites: 3,
    tune: |it| (it.query.gather_bytes, it.query.slice_bytes) = (50_000, 20_000),
};

const BATCHES: i64 = 36;
const ROWS: i64 = BATCHES * 1000;
const SUMS: &str = "SELECT k, sum(v) FROM t GROUP BY k";

fn noise(nth: i64) -> i64 {
    ((nth as u64 + 1).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as i64
}

/// 35% of the rows have one key, and each other key is in most partitions.
fn skewed(nth: i64) -> i64 {
    if nth % 20 < 7 { 1500 } else { noise(nth) % 3000 }
}

async fn filled(setup: &'static Setup, key: fn(i64) -> i64) -> Result<Cluster> {
    let cluster = Cluster::start(setup).await;
    cluster.ask("CREATE TABLE t (k BIGINT, v INT) WITH (placement = 'scattered')", None).await?;
    for batch in 0..BATCHES {
        let rows = (batch * 1000..(batch + 1) * 1000).map(|n| format!("{},{}\n", key(n), value(n)));
        cluster.save("t", "p", batch as u64, &format!("k,v\n{}", rows.collect::<String>())).await?;
    }
    catch_up().await;
    Ok(cluster)
}

fn value(nth: i64) -> i64 {
    noise(ROWS + nth) % 5000 - 1000
}

/// Reads the rest of an answer to [`SUMS`], and holds all of it to the truth.
async fn check_sums(
    mut answer: Answer,
    mut got: Vec<(i64, i64)>,
    key: fn(i64) -> i64,
) -> Result<()> {
    while read_some(&mut answer, &mut got).await? {}
    let mut sums = BTreeMap::new();
    (0..ROWS).for_each(|nth| *sums.entry(key(nth)).or_default() += value(nth));
    ensure!(got == Vec::from_iter(sums), "the sums are wrong, or out of order");
    Ok(())
}

async fn read_some(answer: &mut Answer, got: &mut Vec<(i64, i64)>) -> Result<bool> {
    let Some(rows) = answer.rows.try_next().await? else { return Ok(false) };
    let [keys, sums] =
        [0, 1].map(|at| rows.column(at).as_primitive::<Int64Type>().values().to_vec());
    got.extend(keys.into_iter().zip(sums));
    Ok(true)
}

/// An answer of which only the first slice has been read.
async fn begun(cluster: &Cluster, query: QueryRequest) -> Result<(Answer, Vec<(i64, i64)>)> {
    let (mut answer, mut got) = (cluster.gateway(0).ask(query).await?, Vec::new());
    read_some(&mut answer, &mut got).await?;
    ensure!((1..200).contains(&got.len()), "the answer does not come in slices");
    Ok((answer, got))
}

async fn ties() -> Result<()> {
    let cluster = filled(&crate::cluster::SHUFFLED, |nth| nth % 300).await?;
    for limit in [3, 20, 77] {
        let top =
            format!("SELECT k, sum(v) % 9 AS s FROM t GROUP BY k ORDER BY s DESC LIMIT {limit}");
        let got = cluster.ask(&top, None).await?.rows;
        let truth = cluster.ask(&top.replace("DESC", "DESC, k"), None).await?.rows;
        ensure!(
            got.len() == limit && got.iter().all(|row| truth.contains(row)),
            "{got:?} are not {truth:?}"
        );
    }
    Ok(())
}

/// The key is not selected, and the limit is more than any one slice holds.
async fn many_ties() -> Result<()> {
    let cluster = filled(&SLICED, |nth| nth % 18_000).await?;
    let top = "SELECT sum(v) FROM t GROUP BY k ORDER BY sum(v) % 2 DESC LIMIT 12000";
    let got = cluster.ask(top, None).await?.rows;
    let truth = cluster.ask(&top.replace("DESC", "DESC, k"), None).await?.rows;
    ensure!(got.len() == 12_000 && got == truth, "the ties fell another way");
    Ok(())
}

async fn a_hot_key() -> Result<()> {
    let cluster = filled(&SLICED, skewed).await?;
    let sql = "SELECT k, sum(v), approx_quantile(v, 0.5) FROM t GROUP BY k";
    let answer = cluster.gateway(0).ask(QueryRequest::new(sql)).await?;
    let stats = answer.stats.clone();
    check_sums(answer, Vec::new(), skewed).await?;
    let mut received: BTreeMap<NodeId, u64> = BTreeMap::new();
    for edge in stats.tree().into_iter().filter(|edge| edge.level == 2) {
        *received.entry(edge.parent).or_default() += edge.bytes;
    }
    let mut bytes: Vec<u64> = received.into_values().collect();
    bytes.sort_unstable();
    ensure!(bytes.len() == 5 && bytes[4] <= 2 * bytes[2], "the mergers took in {bytes:?}");
    Ok(())
}

/// Every worker of the gateway's site is a source and a merger. Each dies in turn, or hangs.
async fn a_death() -> Result<()> {
    for (victim, hangs) in [(3, false), (9, true), (15, false)] {
        let cluster = filled(&SLICED, skewed).await?;
        let (answer, got) = begun(&cluster, QueryRequest::new(SUMS)).await?;
        let (stats, victim) = (answer.stats.clone(), NodeId(victim));
        let before = stats.rows_scanned();
        if hangs {
            cluster.wires.pause(victim)
        } else {
            cluster.wires.detach(victim)
        }
        check_sums(answer, got, skewed).await?;

        let layout = cluster.layout();
        let homes = cluster.partitions_of("t").await?.into_values();
        let share = homes.filter(|it| layout.partitions[it].replicas.contains(&victim)).count();
        let again = stats.rows_scanned() - before;
        ensure!(again > 0 && again == share as u64 * 1000, "{again} rows were scanned again");
    }
    Ok(())
}

/// Three queries have all their slices queued at a merger with few permits. The clock is simulated.
async fn a_frozen_source() -> Result<()> {
    const NARROW: Setup = Setup {
        name: "narrow",
        nodes: 9,
        sites: 3,
        tune: |it| {
            (it.query.gather_bytes, it.query.slice_bytes) = (0, 10_000);
            it.query.groups_budget_bytes = 300_000;
        },
    };
    let cluster = filled(&NARROW, |nth| nth % 1500).await?;
    let mut answers = Vec::new();
    for _ in 0..3 {
        let query = QueryRequest { timeout: Duration::from_secs(1), ..QueryRequest::new(SUMS) };
        answers.push(begun(&cluster, query).await?);
    }
    cluster.wires.pause(NodeId(3));
    let checks = answers.into_iter().map(|(it, got)| check_sums(it, got, |nth| nth % 1500));
    try_join_all(checks).await.map(drop)
}

/// The cut is over before anyone is probed, so no node seems to be at fault.
async fn lost_pulls() -> Result<()> {
    let cluster = filled(&SLICED, skewed).await?;
    let (answer, got) = begun(&cluster, QueryRequest::new(SUMS)).await?;
    cluster.wires.cut(NodeId(3), NodeId(6));
    let heal = async {
        sleep(Duration::from_millis(30)).await;
        cluster.wires.heal();
    };
    tokio::join!(check_sums(answer, got, skewed), heal).0
}

async fn darkness() -> Result<()> {
    for on_unreachable in [OnUnreachable::Partial, OnUnreachable::Wait] {
        let cluster = filled(&SLICED, skewed).await?;
        let (answer, got) =
            begun(&cluster, QueryRequest { on_unreachable, ..QueryRequest::new(SUMS) }).await?;
        let layout = cluster.layout();
        let dark = layout.partitions.values().find(|it| it.holders().all(|node| node.0 > 2));
        dark.expect("not all are gateways").holders().for_each(|node| cluster.wires.isolate(node));
        let heal = async {
            sleep(Duration::from_secs(15)).await;
            cluster.wires.heal();
        };
        let (outcome, ()) = tokio::join!(check_sums(answer, got, skewed), heal);
        match on_unreachable {
            OnUnreachable::Wait => outcome?,
            _ => ensure!(outcome.is_err_and(|error| error.to_string().contains("out of reach"))),
        }
    }
    Ok(())
}

async fn abandoned() -> Result<()> {
    let cluster = filled(&SLICED, skewed).await?;
    let query_bytes = || cluster.wires.traffic().bytes_for(Purpose::Query);
    let is_quiet = async || {
        let before = query_bytes();
        sleep(Duration::from_secs(12)).await;
        query_bytes() == before && cluster.spills() == 0
    };
    let timeout = Duration::from_secs(100);
    let query = || QueryRequest { timeout, ..QueryRequest::new(SUMS) };

    // A slow reader holds the slices back, and loses none of them.
    let (answer, got) = begun(&cluster, query()).await?;
    let stats = answer.stats.clone();
    sleep(timeout / 2).await;
    let (early, scanned) = (stats.bytes_moved(), stats.rows_scanned());
    ensure!(cluster.spills() == 6, "each partition is spilled once");
    check_sums(answer, got, skewed).await?;
    let all = stats.bytes_moved();
    ensure!(early < all / 2, "{early} of {all} bytes moved before they were wanted");
    ensure!(scanned == stats.rows_scanned(), "some rows were read twice");

    drop(begun(&cluster, query()).await?);
    sleep(Duration::from_millis(100)).await;
    ensure!(cluster.spills() == 0 && is_quiet().await, "the client hung up");

    let (answer, got) = begun(&cluster, query()).await?;
    sleep(timeout + Duration::from_secs(1)).await;
    ensure!(is_quiet().await, "the time is up");
    ensure!(check_sums(answer, got, skewed).await.is_err());

    let _forgotten = begun(&cluster, query()).await?;
    cluster.wires.isolate(NodeId(0));
    sleep(Duration::from_secs(25)).await;
    ensure!(cluster.spills() <= 1, "the gateway is gone, and only its own is left");
    Ok(())
}

async fn beyond_the_budget() -> Result<()> {
    const CRAMPED: Setup = Setup {
        tune: |it| (it.query.groups_budget_bytes, it.query.slice_bytes) = (1 << 20, 1 << 16),
        ..PLAIN
    };
    let cluster = filled(&CRAMPED, |nth| -nth).await?;
    let (mut answer, mut got) =
        (cluster.gateway(0).ask(QueryRequest::new(SUMS)).await?, Vec::new());
    ensure!(read_some(&mut answer, &mut got).await? && cluster.spills() == 1);
    check_sums(answer, got, |nth| -nth).await
}

async fn read_once() -> Result<()> {
    let cluster = filled(&SLICED, |nth| nth).await?;
    let answer = cluster.gateway(0).ask(QueryRequest::new(SUMS)).await?;
    let stats = answer.stats.clone();
    check_sums(answer, Vec::new(), |nth| nth).await?;
    ensure!(stats.rows_scanned() == ROWS as u64, "{} rows were read", stats.rows_scanned());
    Ok(())
}

/// Each batch has all the keys and becomes a run, so the runs weigh 36 times what the groups do.
async fn recurring_keys() -> Result<()> {
    const SPILLING: Setup =
        Setup { tune: |it| (it.query.gather_bytes, it.query.slice_bytes) = (0, 10_000), ..PLAIN };
    let cluster = filled(&SPILLING, |nth| nth % 1000).await?;
    let (answer, got) = begun(&cluster, QueryRequest::new(SUMS)).await?;
    ensure!(got.len() >= 1000 / 32, "a slice has only {} groups", got.len());
    check_sums(answer, got, |nth| nth % 1000).await
}

/// There is space for the fingerprints of a partition's keys, but not for the keys.
async fn private_groups() -> Result<()> {
    const BARE: Setup = Setup {
        name: "bare",
        nodes: 9,
        sites: 3,
        tune: |it| {
            it.query.dictionaries_budget_bytes = 60_000;
            (it.query.groups_budget_bytes, it.query.gather_bytes) = (1 << 20, 0);
        },
    };
    let cluster = Cluster::start(&BARE).await;
    cluster.ask("CREATE TABLE t (k BIGINT, v INT)", None).await?;
    let save = async |producer: i64, seq: u64, keys: &mut dyn Iterator<Item = i64>| {
        let rows: String = keys.map(|key| format!("{key},{}\n", value(key))).collect();
        cluster.save("t", &format!("p{producer}"), seq, &format!("k,v\n{rows}")).await
    };
    for (producer, seq) in (0..12).flat_map(|producer| [0, 1, 2, 3].map(|seq| (producer, seq))) {
        save(producer, seq, &mut (0..1000).map(|nth| nth * 12 + producer)).await?;
    }
    let heavy = async |least: i64| {
        let sql = format!("SELECT k, sum(v) FROM t GROUP BY k HAVING sum(v) >= {least}");
        let mut answer = cluster.gateway(0).ask(QueryRequest::new(sql)).await?;
        let mut got = Vec::new();
        while read_some(&mut answer, &mut got).await? {}
        anyhow::Ok((got, answer.stats.bytes_moved()))
    };
    let expected = (0..12_000).map(|key| (key, 4 * value(key))).filter(|it| it.1 >= 15_900);
    heavy(15_950).await?;
    let (got, bytes) = heavy(15_900).await?;
    ensure!(got == expected.collect::<Vec<_>>() && bytes < 6000, "{bytes} B for {got:?}");

    // A key that every producer now has is a stray, and its group must be merged.
    let key = (0..12_000).max_by_key(|&key| value(key)).expect("there are keys");
    for producer in 0..12 {
        save(producer, 4, &mut [key].into_iter()).await?;
    }
    ensure!(heavy(20_000).await?.0 == [(key, 16 * value(key))]);
    Ok(())
}

async fn second_aggregate() -> Result<()> {
    const METERS: i64 = 600;
    const HOURS: i64 = 40;
    let cluster = Cluster::start(&SLICED).await;
    cluster.ask("CREATE TABLE t (k BIGINT, hour INT, v INT)", None).await?;
    // The first meter reports through every producer, so its groups must be merged before they are regrouped.
    let meters_of = |producer: i64| (producer + 1..METERS).step_by(12).chain([0]);
    let mut hours = BTreeMap::<_, i64>::new();
    for (producer, seq) in (0..12).flat_map(|producer| [(producer, 0), (producer, 1)]) {
        let mut csv = "k,hour,v\n".to_owned();
        for (meter, hour) in meters_of(producer).flat_map(|it| (0..HOURS).map(move |at| (it, at))) {
            let value = value((meter * HOURS + hour) * 24 + producer * 2 + seq);
            *hours.entry((meter, hour)).or_default() += value;
            csv += &format!("{meter},{hour},{value}\n");
        }
        cluster.save("t", &format!("p{producer}"), seq as u64, &csv).await?;
    }
    let peak_of = |meter| hours.range((meter, 0)..(meter + 1, 0)).map(|it| *it.1).max();
    let expected = Vec::from_iter((0..METERS).filter_map(|it| Some((it, peak_of(it)?))));
    let inner = "SELECT k, hour, sum(v) AS used FROM t GROUP BY 1, 2";
    let sql = format!("SELECT k, max(used) FROM ({inner}) AS hours GROUP BY 1 ORDER BY 1");
    let moved = async |sql: &str| {
        anyhow::Ok(cluster.ask(sql, None).await?.stats["bytes_moved"].as_u64().unwrap_or(0))
    };
    // With slices so small, the samples and calls of a shuffle that gives no group take as much as all the groups.
    let overhead = moved(&sql.replace("AS hours", "AS hours WHERE used = 77777")).await?;
    let all_bytes = moved(inner).await? - overhead;
    let (mut answer, mut got) =
        (cluster.gateway(0).ask(QueryRequest::new(&sql)).await?, Vec::new());
    while read_some(&mut answer, &mut got).await? {}
    ensure!(got == expected, "the peaks are wrong");
    let bytes = answer.stats.bytes_moved().saturating_sub(overhead);
    ensure!(bytes * 3 < all_bytes, "it moved {bytes} B, and all the groups take {all_bytes}");

    // A worker that is both a source and a merger dies, or hangs, once the groups are being pulled.
    const PULL: u8 = 92;
    for (victim, hangs) in [(NodeId(3), false), (NodeId(9), true)] {
        let (wires, mut pulls) = (cluster.wires.clone(), 0);
        cluster.wires.set_meddler(move |method, body| {
            pulls += usize::from(method.id == PULL);
            if method.id == PULL && pulls == 20 {
                let wires = wires.clone();
                tokio::spawn(async move {
                    if hangs { wires.pause(victim) } else { wires.detach(victim) }
                });
            }
            body
        });
        let query = QueryRequest { cache: false, ..QueryRequest::new(&sql) };
        let (mut disturbed, mut got) = (cluster.gateway(0).ask(query).await?, Vec::new());
        while read_some(&mut disturbed, &mut got).await? {}
        ensure!(got == expected, "the peaks are wrong after the loss of {victim}");
        let [all, with_loss] = [&answer, &disturbed].map(|it| it.stats.rows_scanned());
        ensure!(all < with_loss, "no row was scanned again after the loss of {victim}");
    }
    Ok(())
}

async fn the_better() -> Result<()> {
    const fn under(tune: fn(&mut tallyfold_node::Config)) -> Setup {
        Setup { name: "passing", nodes: 6, sites: 3, tune }
    }
    const RULES: &[Setup; 3] = &[
        under(|it| it.query.aggregation_bypass = AggregationBypass::Never),
        under(|it| it.query.aggregation_bypass = AggregationBypass::Always),
        under(|_| {}),
    ];
    let mix = "sum(v), min(v), max(v), var_pop(v), sum(v) FILTER (WHERE v > 0)";
    let keys: [fn(i64) -> i64; 4] =
        [|nth| nth % 10, |nth| noise(nth) % 9000, noise, |nth| noise(nth) * (nth % 2)];
    let (mut states_won, mut rows_won) = (false, false);
    for key in keys {
        let mut bytes = Vec::new();
        for rule in RULES {
            let cluster = filled(rule, key).await?;
            let answer = cluster
                .gateway(0)
                .ask(QueryRequest::new(format!("SELECT k, {mix} FROM t GROUP BY k")));
            let answer = answer.await?;
            let stats = answer.stats.clone();
            check_sums(answer, Vec::new(), key).await?;
            bytes.push(stats.bytes_moved());
        }
        ensure!(bytes[2] * 10 <= bytes[0].min(bytes[1]) * 11, "states, rows, measured: {bytes:?}");
        states_won |= bytes[0] * 3 < bytes[1] * 2;
        rows_won |= bytes[1] * 3 < bytes[0] * 2;
    }
    ensure!(states_won && rows_won, "the test does not try both sides");
    Ok(())
}

async fn erased() -> Result<()> {
    const ERASING: Setup = Setup {
        name: "sliced_and_erasing",
        tune: |it| {
            (SLICED.tune)(it);
            it.ingest.erase_within = Duration::from_secs(3);
        },
        ..SLICED
    };
    let mut cluster = filled(&ERASING, skewed).await?;
    let patient = QueryRequest { timeout: Duration::from_secs(120), ..QueryRequest::new(SUMS) };
    let (answer, _) = begun(&cluster, patient).await?;
    cluster.ask("DELETE FROM t WHERE k = 7", None).await?;
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.restart(NodeId(3)).await;
    let error = answer.rows.try_collect::<Vec<_>>().await.err();
    ensure!(error.as_ref().is_some_and(|it| it.message.contains("were erased")), "{error:?}");
    Ok(())
}

async fn shared_texts() -> Result<()> {
    const SINGLE: Setup = Setup {
        name: "single",
        nodes: 3,
        sites: 3,
        tune: |it| (it.query.gather_bytes, it.query.slice_bytes) = (4 << 20, 1 << 20),
    };
    let cluster = Cluster::start(&SINGLE).await;
    cluster.ask("CREATE TABLE t (meter BIGINT, status TEXT)", None).await?;
    for seq in 0..10 {
        let row = |meter: u64| format!("\n{meter},{}", (meter % 3).to_string().repeat(2000));
        let rows = String::from_iter((seq * 1000..(seq + 1) * 1000).map(row));
        cluster.save("t", "p", seq, &format!("meter,status{rows}")).await?;
    }
    for groups in ["meter, max(status) FROM t GROUP BY 1", "meter, status FROM t GROUP BY 1, 2"] {
        let answer = cluster
            .gateway(0)
            .ask(QueryRequest { cache: false, ..QueryRequest::new(format!("SELECT {groups}")) })
            .await?;
        ensure!(cluster.spills() > 0, "{groups} was gathered whole");
        let count =
            answer.rows.try_fold(0, async |count, rows| Ok(count + rows.num_rows())).await?;
        ensure!(count == 10_000);
        catch_up().await;
    }
    let top = "SELECT meter FROM t GROUP BY meter, status ORDER BY sum(meter % 4000) DESC LIMIT 3";
    ensure!(cluster.ask(top, None).await?.rows == [[3999], [7999], [3998]]);

    // Every hundredth group has the text, and none of them is at a round place.
    cluster.ask("CREATE TABLE rare (meter BIGINT, status TEXT)", None).await?;
    let row =
        |meter| format!("\n{meter},{}", "x".repeat(if meter % 100 == 77 { 50_000 } else { 1 }));
    let rows = String::from_iter((0..6400).map(row));
    cluster.save("rare", "p", 0, &format!("meter,status{rows}")).await?;
    ensure!(cluster.spills() == 0);
    let groups = QueryRequest::new("SELECT meter, status FROM rare GROUP BY 1, 2");
    let _answer = cluster.gateway(0).ask(QueryRequest { cache: false, ..groups }).await?;
    ensure!(cluster.spills() > 0, "a rare long text was gathered whole");
    Ok(())
}

async fn long_prefixes() -> Result<()> {
    const SMALL: Setup = Setup {
        name: "small",
        nodes: 6,
        sites: 3,
        tune: |it| {
            it.query.groups_budget_bytes = 6 << 20;
            (it.query.gather_bytes, it.query.slice_bytes) = (2 << 20, 500_000);
        },
    };
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t (name TEXT)", None).await?;
    for seq in 0..20 {
        let row = |n: u64| format!("\n{}{}", (n % 2).to_string().repeat(1500), n % 15_000);
        let rows = String::from_iter((seq * 1000..(seq + 1) * 1000).map(row));
        cluster.save("t", &format!("p{}", seq % 4), seq, &format!("name{rows}")).await?;
    }
    ensure!(cluster.ask("SELECT count(DISTINCT name) FROM t", None).await?.rows == [[15_000]]);
    let groups =
        "SELECT count(*), sum(n)::int FROM (SELECT name, count(*) AS n FROM t GROUP BY 1) g";
    ensure!(cluster.ask(groups, None).await?.rows == [[15_000, 20_000]]);
    Ok(())
}
