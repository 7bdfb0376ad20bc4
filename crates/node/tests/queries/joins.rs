//! What joins move, what they refuse, and what they do when nodes are lost.

mod in_force;

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, TryStreamExt, future::join};
use tallyfold_model::{Code, NodeId};
use tallyfold_net::Purpose;
use tallyfold_query::{JoinLimits, OnUnreachable, QueryRequest};
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup, catch_up, text},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_changed_customer_moves_only_itself", || changed_customers().boxed_local()),
    ("two_large_tables_join_in_passes", || in_passes().boxed_local()),
    ("a_side_travels_once_for_each_version", || once_for_each_version().boxed_local()),
    ("a_partition_gets_only_its_own_keys", || own_keys().boxed_local()),
    ("a_large_side_goes_from_worker_to_worker", || worker_to_worker().boxed_local()),
    ("few_readings_fetch_their_keys_of_many_customers", || a_larger_side().boxed_local()),
    ("a_worker_fetches_its_share_though_replicas_die", || a_share_and_deaths().boxed_local()),
    ("a_streamed_join_ends_once_its_side_is_erased", || erased_side().boxed_local()),
    ("conditions_are_carried_across_and_out_of_an_or", || implied_conditions().boxed_local()),
    ("two_large_tables_are_refused_with_their_sizes", || two_large_tables().boxed_local()),
    ("a_large_table_is_aggregated_before_it_moves", || aggregated_first().boxed_local()),
    ("a_partial_answer_says_what_both_sides_lack", || a_partial_answer(&WHOLE).boxed_local()),
    ("a_partial_join_of_large_tables_lacks_no_healthy_partition", || {
        a_partial_answer(&PARTITIONED).boxed_local()
    }),
    ("a_large_side_lacks_the_rows_that_its_transaction_deleted", || own_delete().boxed_local()),
    ("restarted_workers_fetch_the_side_again", || restarts().boxed_local()),
    ("three_charges_leave_the_readings_in_place", || in_force::charges(&WHOLE).boxed_local()),
    ("three_charges_of_a_large_side_do_too", || in_force::charges(&in_force::STORED).boxed_local()),
    ("three_charges_are_fetched_in_passes", || in_force::charges_in_passes().boxed_local()),
    ("the_nearest_of_many_periods_is_found_on_the_workers", || in_force::nearest().boxed_local()),
    ("steps_of_strays_and_others_meet_their_charges", || in_force::steps().boxed_local()),
    ("steps_may_have_more_groups_than_fit", || in_force::steps_in_many_groups().boxed_local()),
    ("few_visits_are_sent_only_their_nearest_readings", || in_force::visits().boxed_local()),
    ("a_long_joined_text_is_computed_with", || a_long_text().boxed_local()),
];

const WHOLE: Setup =
    Setup { name: "whole", nodes: 8, sites: 1, tune: |it| it.query.joins.small_bytes = 200_000 };
const OWN_KEYS: Setup = Setup {
    name: "own_keys",
    nodes: 8,
    sites: 1,
    tune: |it| {
        (WHOLE.tune)(it);
        it.query.joins.own_keys_from_rows = 1000;
    },
};

/// The customers are too many for any one node, and each partition's own are not.
const PARTITIONED: Setup = Setup {
    name: "partitioned",
    nodes: 8,
    sites: 1,
    tune: |it| {
        it.query.joins =
            JoinLimits { small_bytes: 4000, budget_bytes: 40_000, own_keys_from_rows: 1000 };
        it.query.slice_bytes = 2000;
    },
};

const COLLECTORS: u64 = 16;
const METERS_EACH: u64 = 250;
const METERS: u64 = COLLECTORS * METERS_EACH;
const HOURS: u64 = 8;

const BY_TARIFF: &str = "SELECT tariff, count(*), sum(wh) FROM readings GROUP BY 1 ORDER BY 1";
/// A customer's segment is its meter's tariff, so this has the same answer.
const BY_SEGMENT: &str = "SELECT segment, count(*), sum(wh) FROM readings JOIN customers USING (meter) GROUP BY 1 ORDER BY 1";

/// A number below 5 that does not follow from its neighbours', and so cannot be compressed away.
fn tariff(meter: u64) -> u64 {
    let mixed = meter.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 40) % 5
}

struct Utility(Cluster);

impl Utility {
    async fn start(setup: &'static Setup) -> Result<Self> {
        let utility = Self(Cluster::start(setup).await);
        for create in [
            "readings (meter BIGINT, tariff INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')",
            "customers (meter BIGINT, segment INT)",
        ] {
            utility.0.ask(&format!("CREATE TABLE {create}"), None).await?;
        }
        for collector in 0..COLLECTORS {
            utility.sign_up(collector * METERS_EACH..(collector + 1) * METERS_EACH).await?;
        }
        for hour in 0..HOURS {
            utility.read_all(hour).await?;
        }
        catch_up().await;
        Ok(utility)
    }

    async fn sign_up(&self, meters: Range<u64>) -> Result<()> {
        let producer = format!("office{}", meters.start);
        let csv = String::from_iter(meters.map(|meter| format!("\n{meter},{}", tariff(meter))));
        self.0.save("customers", &producer, 0, &format!("meter,segment{csv}")).await?;
        Ok(())
    }

    async fn read_all(&self, hour: u64) -> Result<()> {
        for collector in 0..COLLECTORS {
            self.read(collector, hour, collector * METERS_EACH..(collector + 1) * METERS_EACH)
                .await?;
        }
        Ok(())
    }

    async fn read(&self, collector: u64, hour: u64, meters: Range<u64>) -> Result<()> {
        let row = |meter| {
            format!("\n{meter},{},2026-12-31 {hour:02}:00:00,{}", tariff(meter), meter % 97 + hour)
        };
        let csv = format!("meter,tariff,ts,wh{}", String::from_iter(meters.map(row)));
        self.0.save("readings", &format!("c{collector}"), hour, &csv).await?;
        Ok(())
    }

    /// The rows, and the bytes that went between nodes for them.
    async fn ask(&self, sql: &str) -> Result<(Vec<Vec<String>>, u64)> {
        let before = self.0.wires.traffic().bytes_for(Purpose::Query);
        let reply = self.0.put_at(0, QueryRequest::new(sql)).await?;
        let rows = reply.rows.iter().map(|row| row.iter().map(text).collect()).collect();
        Ok((rows, self.0.wires.traffic().bytes_for(Purpose::Query) - before))
    }

    /// The bytes of the join, and those of the same answer without one.
    async fn compare(&self) -> Result<(u64, u64)> {
        let (joined, joined_bytes) = self.ask(BY_SEGMENT).await?;
        let (plain, plain_bytes) = self.ask(BY_TARIFF).await?;
        ensure!(joined == plain, "{joined:?} is not {plain:?}");
        Ok((joined_bytes, plain_bytes))
    }
}

async fn once_for_each_version() -> Result<()> {
    let utility = Utility::start(&WHOLE).await?;
    let (plan, _) = utility.ask(&format!("EXPLAIN {BY_SEGMENT}")).await?;
    ensure!(
        plan[0][0].starts_with("BroadcastJoin: send \"customers\" (about 4000 rows"),
        "{plan:?}"
    );
    let (first, _) = utility.compare().await?;
    for hour in HOURS..HOURS + 2 {
        utility.read_all(hour).await?;
        let (again, plain) = utility.compare().await?;
        ensure!(again <= 2 * plain, "{again} bytes, against {plain} without a join");
    }
    let (_, other) = utility.ask(&BY_SEGMENT.replace("sum(wh)", "max(wh)")).await?;
    ensure!(
        other < first / 4,
        "another query of the same side moved {other} bytes, and the first {first}"
    );

    // The readings come first, so that a stale side would lose them.
    utility.read(0, 20, METERS..METERS + 10).await?;
    utility.ask(BY_SEGMENT).await?;
    utility.sign_up(METERS..METERS + 10).await?;
    utility.compare().await.map(drop)
}

async fn own_keys() -> Result<()> {
    let (whole, _) = Utility::start(&WHOLE).await?.compare().await?;
    let utility = Utility::start(&OWN_KEYS).await?;
    let (own, _) = utility.compare().await?;
    ensure!(own < whole * 2 / 3, "{own} bytes, against {whole} for the whole side");

    // Some meters move to another partition, which has yet to be sent their customers.
    for collector in 0..4 {
        utility.read(collector, 20, METERS - 5..METERS).await?;
    }
    let (again, _) = utility.compare().await?;
    ensure!(again < own / 4, "{again} bytes for a few more keys, and {own} at first");
    Ok(())
}

async fn worker_to_worker() -> Result<()> {
    let utility = Utility::start(&PARTITIONED).await?;
    let (plan, _) = utility.ask(&format!("EXPLAIN {BY_SEGMENT}")).await?;
    ensure!(plan[0][0].starts_with("PartitionedJoin: each partition of \"readings\""), "{plan:?}");
    let (first, _) = utility.compare().await?;
    utility.read_all(HOURS).await?;
    let (again, plain) = utility.compare().await?;
    ensure!(
        again <= 2 * plain && again < first / 4,
        "{again} bytes, {plain} without a join, {first} at first"
    );

    // Meters come before their customers do, and some customers leave.
    let unknown = "SELECT count(*) FROM readings LEFT JOIN customers USING (meter) WHERE coalesce(segment, 9) = 9";
    utility.read(0, 20, METERS..METERS + 10).await?;
    ensure!(utility.ask(unknown).await?.0 == [["10"]]);
    utility.sign_up(METERS..METERS + 10).await?;
    utility.compare().await?;
    let before = utility.0.ask(unknown, None).await?.snapshot;
    utility.0.ask("DELETE FROM customers WHERE meter >= 4003", None).await?;
    ensure!(utility.ask(unknown).await?.0 == [["7"]]);
    ensure!(text(&utility.0.ask(unknown, Some(before)).await?.rows[0][0]) == "0");

    let rows = "SELECT meter, segment FROM readings JOIN customers USING (meter) WHERE wh = 103 ORDER BY 1, 2";
    let plain = "SELECT meter, tariff FROM readings WHERE wh = 103 ORDER BY 1, 2";
    ensure!(utility.ask(rows).await?.0 == utility.ask(plain).await?.0);

    // A lookup cannot give a reading two rows, and must not drop one of them.
    utility.0.ask("INSERT INTO customers VALUES (5, 4)", None).await?;
    let twice = "SELECT segment, count(*), sum(wh) FROM (SELECT tariff AS segment, wh FROM readings WHERE meter < 4003 \
                 UNION ALL SELECT 4, wh FROM readings WHERE meter = 5) u GROUP BY 1 ORDER BY 1";
    ensure!(utility.ask(BY_SEGMENT).await?.0 == utility.ask(twice).await?.0);
    Ok(())
}

async fn changed_customers() -> Result<()> {
    const WITH_SPACE_FOR_NAMES: Setup = Setup {
        tune: |it| {
            (PARTITIONED.tune)(it);
            it.query.joins.budget_bytes = 200_000;
        },
        ..PARTITIONED
    };
    let utility = Utility::start(&WITH_SPACE_FOR_NAMES).await?;
    for (table, key) in [("unkeyed", ""), ("keyed", "PRIMARY KEY")] {
        let columns = format!("meter BIGINT {key}, segment INT, name TEXT");
        utility.0.ask(&format!("CREATE TABLE {table} ({columns})"), None).await?;
        let named = "SELECT meter, segment, md5(meter::TEXT) FROM customers";
        utility.0.ask(&format!("INSERT INTO {table} {named}"), None).await?;
        let joined = format!("readings JOIN {table} USING (meter) WHERE segment < 100");
        let sql = format!("SELECT sum(segment), max(name) FROM {joined}");
        let (_, first) = utility.ask(&sql).await?;
        let mut total: u64 = (0..METERS).map(tariff).sum();
        for (change, gained, lost) in [
            ("INSERT INTO {} VALUES (999999, 1)", 0, 0),
            ("UPDATE {} SET segment = 50 WHERE meter = 7", 50, tariff(7)),
            ("UPDATE {} SET segment = 100 WHERE meter = 7", 0, 50),
            ("DELETE FROM {} WHERE meter IN (8, 3999)", 0, tariff(8) + tariff(3999)),
            ("INSERT INTO {} VALUES (8, 70)", 70, 0),
        ] {
            utility.0.ask(&change.replace("{}", table), None).await?;
            total = total + gained - lost;
            let (rows, bytes) = utility.ask(&sql).await?;
            ensure!(
                rows[0][0] == (total * HOURS).to_string(),
                "{rows:?} in {table} after {change}"
            );
            ensure!(bytes < first / 10, "{bytes} bytes after {change}, and {first} at first");
        }
    }
    Ok(())
}

async fn own_delete() -> Result<()> {
    let utility = Utility::start(&PARTITIONED).await?;
    let joined = "SELECT count(*), sum(segment) FROM readings JOIN customers USING (meter)";
    let mut writes = tallyfold_node::Writes::default();
    let delete = QueryRequest::new("DELETE FROM customers WHERE meter < 100");
    utility.0.put_in(0, &mut writes, delete).await?;
    let own = utility.0.put_in(0, &mut writes, QueryRequest::new(joined)).await?.rows;
    ensure!(text(&own[0][0]) == ((METERS - 100) * HOURS).to_string(), "{own:?}");
    ensure!(utility.ask(joined).await?.0[0][0] == (METERS * HOURS).to_string());
    Ok(())
}

async fn in_passes() -> Result<()> {
    let utility = Utility::start(&PARTITIONED).await?;
    let copy = "SELECT meter, ts, wh + 1 AS wh FROM readings WHERE meter % 10 > 0";
    utility
        .0
        .ask(&format!("CREATE TABLE forecasts WITH (time_column = 'ts') AS {copy}"), None)
        .await?;
    let joined = |kind| {
        format!("FROM readings r {kind} JOIN forecasts f ON f.ts = r.ts AND f.meter = r.meter")
    };
    let (all, matched) = (METERS * HOURS, METERS * HOURS / 10 * 9);
    for (kind, rows) in [("INNER", matched), ("LEFT", all)] {
        let sql = format!("SELECT count(*), sum(f.wh - r.wh) {}", joined(kind));
        let (plan, _) = utility.ask(&format!("EXPLAIN {sql}")).await?;
        ensure!(plan[0][0].contains(" passes"), "{plan:?}");
        let (answer, bytes) = utility.ask(&sql).await?;
        ensure!(
            answer == [[rows.to_string(), matched.to_string()]] && bytes > matched,
            "{answer:?}"
        );
    }
    let sql = format!("SELECT r.meter, f.wh - r.wh {} ORDER BY r.ts, 1 LIMIT 2", joined("INNER"));
    ensure!(utility.ask(&sql).await?.0 == [["1", "1"], ["2", "1"]]);
    Ok(())
}

async fn a_larger_side() -> Result<()> {
    let utility = Utility::start(&PARTITIONED).await?;
    let create = "CREATE TABLE visits (meter BIGINT, ts TIMESTAMP) WITH (time_column = 'ts')";
    utility.0.ask(create, None).await?;
    let csv = String::from_iter((0..900).map(|meter| format!("\n{meter},2026-12-31 00:00:00")));
    utility.0.save("visits", "van", 0, &format!("meter,ts{csv}")).await?;
    catch_up().await;
    let sql = "SELECT count(*), sum(segment) FROM visits JOIN customers USING (meter)";
    let (plan, _) = utility.ask(&format!("EXPLAIN {sql}")).await?;
    ensure!(plan[0][0].starts_with("PartitionedJoin: each partition of \"visits\""), "{plan:?}");
    let total: u64 = (0..900).map(tariff).sum();
    ensure!(utility.ask(sql).await?.0 == [["900".to_string(), total.to_string()]]);

    // Now the guess is wrong: only the visits have one row for each key.
    utility.0.ask("INSERT INTO customers VALUES (5, 4)", None).await?;
    ensure!(utility.ask(sql).await?.0 == [["901".to_string(), (total + 4).to_string()]]);
    Ok(())
}

async fn a_share_and_deaths() -> Result<()> {
    const COPIED: Setup = Setup { nodes: 24, sites: 3, ..PARTITIONED };
    let utility = Utility::start(&COPIED).await?;
    let (expected, _) = utility.ask(BY_TARIFF).await?;
    for (round, victim) in (0..).zip([3, 6, 9, 12, 15]) {
        // Each new customer makes a new version, of which every share is fetched.
        utility.sign_up(METERS + round..METERS + round + 1).await?;
        utility.0.machines[victim as usize].slow_cores(Duration::from_millis(20));
        let death = async {
            sleep(Duration::from_millis(10 + 25 * round)).await;
            utility.0.wires.isolate(NodeId(victim));
        };
        let (answer, ()) = join(utility.ask(BY_SEGMENT), death).await;
        ensure!(answer?.0 == expected, "round {round}");
        utility.0.wires.heal();
        catch_up().await;
    }
    Ok(())
}

async fn implied_conditions() -> Result<()> {
    let utility = Utility::start(&OWN_KEYS).await?;
    let plan = async |sql: &str| {
        anyhow::Ok(utility.ask(&format!("EXPLAIN {sql}")).await?.0.concat().join("\n"))
    };
    let one = "SELECT segment, count(*) FROM readings r JOIN customers c ON c.meter = r.meter WHERE r.meter = 7 GROUP BY 1";
    for sql in [one, &one.replace("JOIN", "LEFT JOIN")] {
        let plan = plan(sql).await?;
        ensure!(
            plan.contains("fold customers: rows of [meter, segment] where meter = 7"),
            "{plan}"
        );
        ensure!(utility.ask(sql).await?.0 == [[tariff(7).to_string(), HOURS.to_string()]]);
    }
    let kept = "SELECT count(*) FROM readings r LEFT JOIN customers c ON c.meter = r.meter AND c.meter = 7";
    ensure!(utility.ask(kept).await?.0 == [[(METERS * HOURS).to_string()]]);

    let arms = "SELECT count(*) FROM readings r, customers c \
        WHERE r.meter = c.meter AND segment = 1 AND wh > 50 OR c.meter = r.meter AND 4 / (segment + 1) = 1";
    let plain =
        "SELECT count(*) FROM readings WHERE tariff = 1 AND wh > 50 OR 4 / (tariff + 1) = 1";
    let plan = plan(arms).await?;
    ensure!(plan.contains("where matches(meter,"), "{plan}");
    ensure!(utility.ask(arms).await?.0 == utility.ask(plain).await?.0);
    Ok(())
}

async fn two_large_tables() -> Result<()> {
    let utility = Utility::start(&WHOLE).await?;
    let pairs = "SELECT count(*) FROM readings a JOIN readings b USING (meter)";
    ensure!(utility.ask(pairs).await?.0 == [[(METERS * HOURS * HOURS).to_string()]]);
    let unequal = "SELECT count(*) FROM readings a JOIN readings b ON a.meter < b.meter";
    let refusal = utility.0.ask(unequal, None).await.err().context("it is not refused")?;
    let sizes = refusal.message.matches("\"readings\" (about 32000 rows, 250 KiB)").count();
    ensure!(refusal.code == Code::Unsupported && sizes == 2, "{refusal}");

    // The ledger cannot tell that this filter makes one of them small.
    let (rows, _) = utility.ask(&format!("{pairs} WHERE b.meter = 7 AND b.wh = 7")).await?;
    ensure!(rows == [[HOURS.to_string()]], "{rows:?}");
    Ok(())
}

async fn aggregated_first() -> Result<()> {
    let utility = Utility::start(&WHOLE).await?;
    let (plain, plain_bytes) = utility.ask(BY_TARIFF).await?;
    for source in [
        "(VALUES (0), (1), (2), (3), (4)) t (tariff) LEFT JOIN readings USING (tariff)",
        "(SELECT * FROM readings WHERE meter < 9 UNION ALL SELECT * FROM readings WHERE meter >= 9) u",
    ] {
        let sql = format!("SELECT tariff, count(*), sum(wh) FROM {source} GROUP BY 1 ORDER BY 1");
        let (rows, bytes) = utility.ask(&sql).await?;
        ensure!(
            rows == plain && bytes < 3 * plain_bytes,
            "{rows:?} for {bytes} bytes against {plain_bytes}: {sql}"
        );
    }
    // Each meter is in one partition, and in both parts of the union.
    let twice = "SELECT count(DISTINCT meter), approx_count_distinct(meter) \
                 FROM (SELECT meter FROM readings UNION ALL SELECT meter FROM customers) u";
    let (rows, _) = utility.ask(twice).await?;
    let error = rows[0][1].parse::<u64>()?.abs_diff(METERS);
    ensure!(rows[0][0] == METERS.to_string() && error <= METERS / 50, "{rows:?}");

    let one = "SELECT wh FROM customers LEFT JOIN readings USING (meter) WHERE customers.meter = 7";
    let (rows, bytes) = utility.ask(one).await?;
    ensure!(rows.len() as u64 == HOURS && bytes < 5000, "{bytes} bytes for {rows:?}");

    let silent = "SELECT count(*) FROM customers c LEFT JOIN readings r ON r.meter = c.meter AND r.wh > 100 WHERE r.meter IS NULL";
    let (rows, _) = utility.ask(silent).await?;
    let expected = (0..METERS).filter(|meter| meter % 97 + HOURS - 1 <= 100).count();
    ensure!(rows == [[expected.to_string()]], "{rows:?}, and not {expected}");
    Ok(())
}

async fn a_partial_answer(setup: &'static Setup) -> Result<()> {
    let utility = Utility::start(setup).await?;
    let cluster = &utility.0;
    utility.compare().await?;
    let readings = cluster.partitions_of("readings").await?;
    let customers = cluster.partitions_of("customers").await?;
    let layout = cluster.layout();
    let replicas = |partition| &layout.partitions[partition].replicas;
    let has_both = |it: &&_| customers.values().any(|other| other == *it);
    let dark =
        readings.values().filter(has_both).find(|it| replicas(it).iter().all(|node| node.0 > 2));
    let dark = dark.context("no partition away from the gateways has both tables")?;
    replicas(dark).iter().for_each(|&node| cluster.wires.isolate(node));

    let sql = "SELECT count(*) FROM readings JOIN customers USING (meter)";
    let query = QueryRequest { on_unreachable: OnUnreachable::Partial, ..QueryRequest::new(sql) };
    let reply = cluster.put_at(0, query).await?;
    let lacks = |table: &str, partition: u64| {
        reply.missing.iter().any(|it| it["table"] == table && it["partition"] == partition)
    };
    ensure!(
        lacks("readings", dark.0.into()) && lacks("customers", dark.0.into()),
        "{:?}",
        reply.missing
    );
    let is_dark = |partition| replicas(partition).iter().all(|it| replicas(dark).contains(it));
    let mut healthy = layout.partitions.keys().filter(|&it| !is_dark(it));
    ensure!(!healthy.any(|it| lacks("readings", it.0.into())), "{:?}", reply.missing);
    let mut expected = 0;
    for collector in 0..COLLECTORS {
        let office = customers[&(format!("office{}", collector * METERS_EACH), 0)];
        let is_covered =
            |hour: &u64| !lacks("readings", readings[&(format!("c{collector}"), *hour)].0.into());
        if !lacks("customers", office.0.into()) {
            expected += METERS_EACH * (0..HOURS).filter(is_covered).count() as u64;
        }
    }
    ensure!(reply.rows[0][0] == expected, "{:?}, and not {expected}", reply.rows);
    Ok(())
}

async fn restarts() -> Result<()> {
    let mut utility = Utility::start(&OWN_KEYS).await?;
    utility.compare().await?;
    let sql = "SELECT wh, segment FROM readings JOIN customers USING (meter)";
    let mut stream = utility.0.gateway(0).ask(QueryRequest::new(sql)).await?.rows;
    let mut streamed = stream.try_next().await?.map_or(0, |batch| batch.num_rows());
    for node in 3..OWN_KEYS.nodes {
        utility.0.restart(NodeId(node)).await;
    }
    while let Some(batch) = stream.try_next().await? {
        streamed += batch.num_rows();
    }
    ensure!(streamed as u64 == METERS * HOURS, "{streamed} rows");
    utility.read_all(HOURS).await?;
    utility.compare().await.map(drop)
}

/// Written out for all the rows of one batch, the text would take 150 MB.
async fn a_long_text() -> Result<()> {
    const ALONE: Setup = Setup { name: "alone", nodes: 1, sites: 1, tune: |_| {} };
    let cluster = Cluster::start(&ALONE).await;
    for create in ["orders (id INT, plan INT)", "plans (plan INT, terms TEXT)"] {
        cluster.ask(&format!("CREATE TABLE {create}"), None).await?;
    }
    let orders = String::from_iter((0..50_000).map(|id| format!("\n{id},{}", id % 2)));
    cluster.save("orders", "shop", 0, &format!("id,plan{orders}")).await?;
    let terms = "x".repeat(3000);
    cluster.save("plans", "shop", 0, &format!("plan,terms\n0,{terms}\n1,{terms}y")).await?;
    catch_up().await;
    for (value, filter, expected) in [
        ("sum(CASE WHEN terms LIKE '%y' THEN id END)", "true", "625000000"),
        ("sum(length(terms) + id)", "true", "1400000000"),
        ("length(max(terms) FILTER (WHERE id > 5))", "true", "3001"),
        ("length(arg_max(terms, id))", "true", "3001"),
        ("count(*)", "length(terms) > id", "3000"),
    ] {
        let sql = format!("SELECT {value} FROM orders JOIN plans USING (plan) WHERE {filter}");
        let rows = cluster.ask(&sql, None).await?.rows;
        ensure!(text(&rows[0][0]) == expected, "{sql} gave {rows:?}");
    }
    // Here each row has a key of its own.
    let sql = "SELECT sum(length(terms)) FROM orders JOIN plans ON plans.plan = id % 2";
    let rows = cluster.ask(sql, None).await?.rows;
    ensure!(text(&rows[0][0]) == "150025000", "{sql} gave {rows:?}");
    Ok(())
}

async fn erased_side() -> Result<()> {
    const ERASING: Setup = Setup {
        tune: |it| {
            (PARTITIONED.tune)(it);
            it.ingest.erase_within = Duration::from_secs(3);
        },
        ..PARTITIONED
    };
    let Utility(mut cluster) = Utility::start(&ERASING).await?;
    let join = QueryRequest::new("SELECT wh, segment FROM readings JOIN customers USING (meter)");
    let join = QueryRequest { cache: false, timeout: Duration::from_secs(100), ..join };
    let export = cluster.gateway(0).ask(join).await?;
    cluster.ask("DELETE FROM customers WHERE segment = 1", None).await?;
    sleep(Duration::from_secs(8)).await;
    // Restarted workers must fetch their shares again.
    for node in 3..8 {
        cluster.restart(NodeId(node)).await;
    }
    let error = export.rows.try_collect::<Vec<_>>().await.err();
    ensure!(error.as_ref().is_some_and(|it| it.message.contains("were erased")), "{error:?}");
    Ok(())
}
