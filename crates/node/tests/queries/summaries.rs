//! Rollups, key dictionaries and key directories on disk.
//!
//! Every answer is compared with one worked out here from the rows that were sent. What a restart or
//! a loss costs is measured in bytes read and rows scanned.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use tallyfold_host::Disk;
use tallyfold_model::NodeId;
use tallyfold_net::Purpose;
use tallyfold_node::json;
use tallyfold_query::{QueryRequest, SummaryConfig};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Story,
    cluster::{Cluster, Reply, Setup, catch_up},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_restart_reads_no_rows", || a_restart_reads_no_rows().boxed_local()),
    ("any_file_may_be_lost_or_damaged", || any_file_may_be_lost().boxed_local()),
    ("old_and_new_files_may_be_mixed", || old_and_new_files().boxed_local()),
    ("a_power_loss_at_any_step_leaves_a_checkpoint", || a_power_loss().boxed_local()),
    ("a_rollup_larger_than_memory_still_answers", || larger_than_memory().boxed_local()),
    ("a_new_view_is_answered_from_rows_meanwhile", || a_new_view().boxed_local()),
    ("expired_keys_and_pages_go_without_a_rescan", || expired_keys().boxed_local()),
    ("a_gateway_that_returns_fetches_only_new_keys", || a_gateway_returns().boxed_local()),
    ("a_panic_in_summaries_costs_no_node", || a_panic().boxed_local()),
    ("a_directory_forgets_expired_keys", || a_directory_forgets().boxed_local()),
    ("a_rollup_that_is_given_up_is_named_until_its_view_goes", || given_up().boxed_local()),
];

const PAGED: Setup = Setup {
    name: "paged",
    nodes: 1,
    sites: 1,
    tune: |it| it.query.summaries = SummaryConfig::EAGER,
};
const SPREAD: Setup = Setup { nodes: 9, sites: 3, ..PAGED };

/// 2027-01-01, when the clocks start, in seconds.
const START: i64 = 1_798_761_600;
/// The width of the view's buckets, in seconds.
const BUCKET: i64 = 10;
/// Long enough for a shard that has no new rows to be saved.
const IDLE: Duration = Duration::from_secs(45);

/// The files of a folder, by path.
type Files = BTreeMap<String, Bytes>;

struct Meters {
    cluster: Cluster,
    /// Each batch's bucket, counted from the start, and its meters.
    sent: Vec<(i64, Range<i64>)>,
}

/// Scattered, so that a list of them does not compress to nothing.
fn meter_id(meter: i64) -> i64 {
    meter * meter * 7919 % 1_000_003 * 1000 + meter / 1000
}

impl Meters {
    async fn start(setup: &'static Setup, options: &str) -> Result<Self> {
        let cluster = Cluster::start(setup).await;
        let table = format!(
            "CREATE TABLE t (meter BIGINT, v INT, ts TIMESTAMP) WITH (time_column = 'ts'{options})"
        );
        cluster.ask(&table, None).await?;
        Ok(Self { cluster, sent: Vec::new() })
    }

    /// A view, and six buckets of 300 meters each, of which a third are new.
    async fn with_history(setup: &'static Setup) -> Result<Self> {
        let mut meters = Self::start(setup, "").await?;
        meters.add_view().await?;
        for bucket in 0..6 {
            meters.save(0, bucket, bucket * 100..bucket * 100 + 300).await?;
        }
        sleep(IDLE).await;
        Ok(meters)
    }

    async fn add_view(&self) -> Result<()> {
        let view = "CREATE MATERIALIZED VIEW v AS SELECT date_bin('10 seconds', ts, '2000-01-01'), \
                    sum(v), count(DISTINCT meter) FROM t GROUP BY 1";
        self.cluster.ask(view, None).await?;
        Ok(())
    }

    async fn save(&mut self, producer: i64, bucket: i64, meters: Range<i64>) -> Result<()> {
        let time = timestamp(bucket);
        let rows = meters.clone().map(|meter| format!("{},{meter},{time}\n", meter_id(meter)));
        let csv = format!("meter,v,ts\n{}", String::from_iter(rows));
        self.cluster.save("t", &format!("p{producer}"), self.sent.len() as u64, &csv).await?;
        self.sent.push((bucket, meters));
        Ok(())
    }

    /// Checks the sum and the distinct meters from a bucket on, and says how many rows were scanned.
    async fn check(&self, first: i64) -> Result<u64> {
        let sql = format!(
            "SELECT sum(v), count(DISTINCT meter) FROM t WHERE ts >= '{}'",
            timestamp(first)
        );
        let answer = self
            .cluster
            .gateway(0)
            .ask(QueryRequest { cache: false, ..QueryRequest::new(&sql) })
            .await?;
        let stats = answer.stats.clone();
        let body: Vec<u8> =
            json::answer(answer, Instant::now(), false).map_ok(Vec::from).try_concat().await?;
        let reply: Reply = serde_json::from_slice(&body)?;

        let wanted = self.sent.iter().filter(|(bucket, _)| *bucket >= first);
        let meters = wanted.flat_map(|(_, meters)| meters.clone());
        let distinct = BTreeSet::from_iter(meters.clone().map(meter_id)).len() as i64;
        let expected = [meters.sum(), distinct];
        ensure!(reply.rows == [expected], "{sql} gives {:?}, and not {expected:?}", reply.rows);
        Ok(stats.rows_scanned())
    }

    /// The answers must be right at once, and need no rows once the node has had some time.
    async fn restart_and_check(&mut self) -> Result<()> {
        self.cluster.restart(NodeId(0)).await;
        self.check(0).await?;
        self.check(3).await?;
        catch_up().await;
        ensure!(self.check(0).await? == 0, "the rollup has not been mended");
        Ok(())
    }

    fn folder(&self) -> Result<String> {
        Ok(format!("shards/{}/summaries", self.cluster.machines[0].list("shards")?[0]))
    }

    fn files_in(&self, folder: &str) -> Result<Files> {
        let disk = &self.cluster.machines[0];
        let paths = disk.list(folder)?.into_iter().map(|name| format!("{folder}/{name}"));
        paths.map(|path| Ok((path.clone(), disk.read(&path)?))).collect()
    }

    fn files(&self) -> Result<Files> {
        self.files_in(&self.folder()?)
    }

    fn set_files(&self, files: &Files) -> Result<()> {
        let disk = &self.cluster.machines[0];
        self.files()?.keys().try_for_each(|path| disk.remove(path))?;
        Ok(files.iter().try_for_each(|(path, bytes)| disk.replace(path, bytes))?)
    }

    /// What the first node reads in its first seconds, once the store and the ledger have opened.
    async fn bytes_read_after_restart(&mut self) -> Result<u64> {
        self.cluster.restart(NodeId(0)).await;
        sleep(Duration::from_millis(100)).await;
        let before = self.cluster.read_bytes();
        catch_up().await;
        let read = self.cluster.read_bytes() - before;
        // A sole voter listens for others first, and only then looks at what its worker has seen.
        let disk = &self.cluster.machines[0];
        let of_inquiry = disk.read("witness/worker")?.len() + disk.read("shards/lineage")?.len();
        Ok(read - of_inquiry as u64)
    }
}

fn timestamp(bucket: i64) -> String {
    let time = chrono::DateTime::from_timestamp(START + bucket * BUCKET, 0);
    time.unwrap_or_default().naive_utc().to_string()
}

fn total_bytes(files: &Files) -> u64 {
    files.values().map(|bytes| bytes.len() as u64).sum()
}

async fn a_restart_reads_no_rows() -> Result<()> {
    const USUAL: Setup = Setup { tune: |_| {}, ..PAGED };
    for setup in [&PAGED, &USUAL] {
        let mut meters = Meters::with_history(setup).await?;
        let read = meters.bytes_read_after_restart().await?;
        let stored = total_bytes(&meters.files()?);
        ensure!(read <= stored, "{read} B were read, and the summaries have {stored}");
        meters.cluster.restart(NodeId(0)).await;
        ensure!(meters.check(0).await? == 0);

        // A late batch lands in a page that is only on the disk.
        meters.cluster.restart(NodeId(0)).await;
        meters.save(0, 1, 5000..5010).await?;
        catch_up().await;
        ensure!(meters.check(0).await? == 0);
    }
    Ok(())
}

async fn any_file_may_be_lost() -> Result<()> {
    let mut meters = Meters::with_history(&PAGED).await?;
    let sound = meters.files()?;
    let mut one_page_only = 0;
    for path in sound.keys() {
        for is_deleted in [false, true] {
            meters.set_files(&sound)?;
            match is_deleted {
                true => meters.cluster.machines[0].remove(path)?,
                false => drop(meters.cluster.machines[0].flip_bit(path)),
            }
            meters.cluster.restart(NodeId(0)).await;
            one_page_only += usize::from(meters.check(0).await? == 300);
            catch_up().await;
            ensure!(meters.check(0).await? == 0, "the rollup is not mended without {path}");
        }
    }
    ensure!(one_page_only == 2 * 6, "a lost page costs more than its own rows");
    Ok(())
}

/// The two incarnations number their new meters differently, so their pages must never be mixed.
async fn old_and_new_files() -> Result<()> {
    let mut meters = Meters::with_history(&PAGED).await?;
    let old = meters.files()?;
    meters.save(0, 2, 1000..1100).await?;
    meters.save(0, 4, 1050..1200).await?;
    catch_up().await;
    let new = meters.files()?;
    meters.set_files(&Files::new())?;
    meters.restart_and_check().await?;
    let rebuilt = meters.files()?;

    let states = [old, new, rebuilt];
    let paths = BTreeSet::from_iter(states.iter().flat_map(Files::keys));
    for seed in 0..24u64 {
        let pick = |(nth, &path): (usize, &&String)| {
            let chance = (seed * 1000 + nth as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
            let tried = states.iter().cycle().skip(chance as usize % 3).take(1 + seed as usize % 3);
            Some((path.clone(), tried.filter_map(|state| state.get(path)).next()?.clone()))
        };
        meters.set_files(&paths.iter().enumerate().filter_map(pick).collect())?;
        meters.restart_and_check().await?;
    }
    Ok(())
}

async fn a_power_loss() -> Result<()> {
    let mut meters = Meters::with_history(&PAGED).await?;
    for steps in 0.. {
        meters.save(0, steps % 6, 1000 + steps * 10..1010 + steps * 10).await?;
        meters.cluster.machines[0].halt_after(steps as u64);
        catch_up().await;
        let has_halted = meters.cluster.machines[0].has_halted();
        meters.cluster.machines[0].power_loss();
        meters.cluster.restart(NodeId(0)).await;
        let scanned = meters.check(0).await?;
        ensure!(scanned <= 10, "{scanned} rows are scanned after a loss at step {steps}");
        catch_up().await;
        if !has_halted {
            ensure!(steps > 10, "a checkpoint takes only {steps} steps");
            break;
        }
    }
    Ok(())
}

async fn larger_than_memory() -> Result<()> {
    const CRAMPED: Setup = Setup { tune: |it| it.query.rollups_budget_bytes = 60_000, ..PAGED };
    let mut meters = Meters::start(&CRAMPED, "").await?;
    meters.cluster.save("t", "untimed", 0, "meter,v,ts\n0,1,").await?;
    let view = "CREATE MATERIALIZED VIEW v AS SELECT date_bin('10 seconds', ts, '2000-01-01'), \
                meter, sum(v), count(DISTINCT meter) FROM t GROUP BY 1, 2";
    // It is too large both when it is first built and as it grows, and the last batches are late.
    for (nth, bucket) in (0..28).chain(0..28).enumerate() {
        meters.save(0, bucket, 0..100).await?;
        if nth == 14 {
            meters.cluster.ask(view, None).await?;
        }
        if (14..28).contains(&nth) || nth == 55 {
            catch_up().await;
            ensure!(meters.check(0).await? + meters.check(bucket).await? == 0, "batch {nth}");
            let before = meters.cluster.read_bytes();
            meters.check(bucket).await?;
            ensure!(
                meters.cluster.read_bytes() == before,
                "a page that was just used is not cached"
            );
            meters.check(0).await?;
            ensure!(meters.cluster.read_bytes() > before, "all pages are in memory");
        }
    }
    let all = meters.cluster.ask("SELECT sum(v) FROM t", None).await?;
    ensure!(all.rows == [[56 * 4950 + 1]], "{all:?}");
    let cut = "SELECT sum(v) FROM t WHERE ts >= '2027-01-01 00:00:01'";
    let cut = meters.cluster.ask(cut, None).await?;
    ensure!(cut.rows == [[54 * 4950]], "a window that cuts a bucket gives {cut:?}");
    Ok(())
}

async fn a_new_view() -> Result<()> {
    let mut meters = Meters::start(&PAGED, "").await?;
    for nth in 0..200 {
        meters.save(0, nth / 10, nth..nth + 20).await?;
    }
    catch_up().await;
    meters.cluster.machines[0].slow_cores(Duration::from_millis(20));
    meters.add_view().await?;
    let mut scanned = Vec::new();
    while scanned.last() != Some(&0) {
        sleep(Duration::from_millis(500)).await;
        scanned.push(meters.check(0).await?);
        // It goes on from where it was.
        if scanned.len() == 3 {
            meters.cluster.restart(NodeId(0)).await;
        }
        ensure!(scanned.len() < 100, "the backfill does not end: {scanned:?}");
    }
    ensure!(scanned.len() > 4 && scanned[0] == 4000, "{scanned:?}");
    Ok(())
}

/// Each bucket has meters of its own, besides some that stay.
async fn expired_keys() -> Result<()> {
    const SMALL_BUDGET: Setup = Setup {
        tune: |it| {
            it.query.summaries = SummaryConfig::EAGER;
            it.query.dictionaries_budget_bytes = 300_000;
            it.store.quiet_segment_bytes = u64::MAX;
            it.store.log_slack_bytes = 1 << 40;
        },
        ..PAGED
    };
    let mut meters = Meters::start(&SMALL_BUDGET, ", retention = '2 minutes'").await?;
    meters.add_view().await?;
    let began = Instant::now();
    let mut costs = Vec::new();
    for bucket in 0..60 {
        let before = meters.cluster.read_bytes();
        meters.save(0, bucket, 0..20).await?;
        meters.save(0, bucket, (bucket + 1) * 300..(bucket + 2) * 300).await?;
        sleep_until(began + Duration::from_secs(((bucket + 1) * BUCKET) as u64)).await;
        let read = meters.cluster.read_bytes() - before;
        ensure!(meters.check(bucket - 8).await? == 0, "rows are scanned in bucket {bucket}");
        costs.push((total_bytes(&meters.files()?), read));
    }
    let most_bytes = |costs: &[(u64, u64)]| costs.iter().map(|(bytes, _)| *bytes).max();
    let levels_off = most_bytes(&costs[40..]) <= most_bytes(&costs[..20]).map(|it| it * 5 / 4);
    ensure!(levels_off && costs[59].1 < 2 * costs[5].1, "bytes kept and read: {costs:?}");
    Ok(())
}

async fn a_gateway_returns() -> Result<()> {
    let mut meters = Meters::start(&SPREAD, "").await?;
    meters.add_view().await?;
    for (bucket, producer) in (0..4).flat_map(|bucket| (0..6).map(move |it| (bucket, it))) {
        meters.save(producer, bucket, producer * 2000..(producer + 1) * 2000).await?;
    }
    sleep(IDLE).await;
    let return_after_a_roamer = async |meters: &mut Meters, roamer: i64| {
        let moved = |meters: &Meters| meters.cluster.wires.traffic().bytes_for(Purpose::Query);
        let before = moved(meters);
        meters.cluster.restart(NodeId(0)).await;
        for producer in 0..6 {
            meters.save(producer, 3, roamer..roamer + 1).await?;
        }
        catch_up().await;
        meters.check(0).await?;
        anyhow::Ok(moved(meters) - before)
    };
    let with_its_disk = return_after_a_roamer(&mut meters, 7).await?;
    meters.cluster.machines[0].remove("directories")?;
    let without = return_after_a_roamer(&mut meters, 8).await?;
    ensure!(with_its_disk * 5 < without, "{with_its_disk} B, and {without} B without its disk");
    Ok(())
}

async fn a_directory_forgets() -> Result<()> {
    let mut meters = Meters::start(&SPREAD, ", retention = '1 minute'").await?;
    meters.add_view().await?;
    let began = Instant::now();
    let mut sizes = Vec::new();
    for bucket in 0..36 {
        for producer in 0..3 {
            // Neighbours share a meter, which must be counted once by every directory in turn.
            let first = (bucket * 3 + producer) * 100;
            for _ in 0..4 {
                meters.save(producer, bucket, first..first + 101).await?;
            }
        }
        sleep_until(began + Duration::from_secs(((bucket + 1) * BUCKET) as u64)).await;
        meters.check(bucket - 3).await?;
        let folder = meters.cluster.machines[0].list("directories")?.pop().unwrap_or_default();
        sizes.push(total_bytes(&meters.files_in(&format!("directories/{folder}"))?));
    }
    let largest = |sizes: &[u64]| sizes.iter().copied().max().unwrap_or_default();
    ensure!(sizes[35] > 0 && largest(&sizes[24..]) < largest(&sizes[..12]) * 3 / 2, "{sizes:?}");
    Ok(())
}

async fn a_panic() -> Result<()> {
    for folder in ["summaries/", "directories/"] {
        let mut meters = Meters::start(&SPREAD, "").await?;
        meters.add_view().await?;
        for bucket in 0..12 {
            meters.save(bucket, bucket, bucket * 100..bucket * 100 + 100).await?;
            if bucket == 5 {
                sleep(2 * IDLE).await;
                meters.cluster.machines.iter().for_each(|machine| machine.panic_on(folder));
            }
        }
        sleep(2 * IDLE).await;
        meters.check(0).await?;
        for node in 0..SPREAD.nodes {
            meters.cluster.restart(NodeId(node)).await;
        }
        sleep(IDLE).await;
        meters.check(0).await?;
    }
    Ok(())
}

async fn given_up() -> Result<()> {
    let cluster = Cluster::start(&PAGED).await;
    cluster.ask("CREATE TABLE t (k INT, n INT)", None).await?;
    cluster
        .ask("CREATE MATERIALIZED VIEW v AS SELECT k, sum(1 / n) FROM t GROUP BY k", None)
        .await?;
    cluster.save("t", "p", 0, "k,n\n1,0").await?;
    let stalls = || cluster.node(NodeId(0)).host().stalls();
    sleep(2 * IDLE).await;
    ensure!(stalls().iter().any(|it| it.effect.contains("materialized view")), "{:?}", stalls());
    cluster.ask("DROP MATERIALIZED VIEW v", None).await?;
    sleep(IDLE).await;
    ensure!(stalls().is_empty(), "{:?}", stalls());
    Ok(())
}
