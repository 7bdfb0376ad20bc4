//! Views with a retention of their own.
//!
//! The table `t` keeps its rows for a minute, and its twin `kept_t` for ever. Both get the same writes, and
//! each view of `t` has a twin without a retention. So whatever is asked of a view has a known answer.

mod answers;
mod catalog;
mod durability;
mod expiry;
mod removals;
mod retentions;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use serde_json::{Value, json};
use tallyfold_model::Code;
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("every_aggregate_outlives_its_rows", || answers::all_aggregates(&SETUP, "").boxed_local()),
    ("keyed_rows_are_folded_by_their_own_times", || {
        answers::all_aggregates(&SETUP, KEY).boxed_local()
    }),
    ("states_are_spilled_and_shuffled", || {
        answers::all_aggregates(&crate::cluster::SHUFFLED, KEY).boxed_local()
    }),
    ("estimates_keep_their_bounds", || answers::bounds().boxed_local()),
    ("reports_and_lookups_move_few_groups", || answers::few_bytes().boxed_local()),
    ("groups_expire_whole", || answers::own_retention().boxed_local()),
    ("removals_reach_only_retained_rows", || removals::of_rows("").boxed_local()),
    ("corrections_reach_only_retained_rows", || removals::of_rows(KEY).boxed_local()),
    ("a_meter_is_erased_from_the_states", || removals::of_states().boxed_local()),
    ("an_update_cannot_double_a_folded_row", || removals::overtaken().boxed_local()),
    ("steady_writes_to_expiring_rows_hold_nothing_up", || removals::contended().boxed_local()),
    ("states_follow_alterations", || catalog::altered().boxed_local()),
    ("states_follow_schemas_and_dropped_columns", || catalog::redeclared().boxed_local()),
    ("no_update_is_lost_to_an_expiry", || removals::counted_up().boxed_local()),
    ("rivals_erase_other_meters", || removals::rivals().boxed_local()),
    ("rows_without_a_time_are_folded_with_their_batch", || removals::by_row().boxed_local()),
    ("a_dropped_view_comes_back_whole", || catalog::dropped().boxed_local()),
    ("folds_at_one_limit_have_their_own_identities", || retentions::same_limit().boxed_local()),
    ("a_view_keeps_all_rows_under_a_longer_retention", || retentions::lengthened().boxed_local()),
    ("a_view_refuses_a_retention_that_it_cannot_keep", || retentions::too_late().boxed_local()),
    ("rows_stay_while_their_view_would_lose_them", || retentions::unkeepable().boxed_local()),
    ("groups_that_are_folded_too_old_expire_at_once", || retentions::born_old().boxed_local()),
    ("a_session_keeps_the_rows_that_were_folded", || retentions::in_session().boxed_local()),
    ("a_session_keeps_what_a_removed_batch_has_left", || {
        retentions::partly_folded_in_session().boxed_local()
    }),
    ("a_group_beyond_the_memory_is_folded_in_parts", || retentions::large_group().boxed_local()),
    ("an_erasure_reaches_an_abandoned_fold", || retentions::abandoned().boxed_local()),
    ("rows_expire_from_the_disks_that_they_have_filled", || retentions::filled().boxed_local()),
    ("a_view_that_stops_an_expiry_is_named", || expiry::stuck().boxed_local()),
    ("a_row_on_which_a_view_fails_is_refused", || expiry::refused().boxed_local()),
    ("a_lost_call_holds_no_expiry_up", || expiry::lost_call().boxed_local()),
    ("a_fold_of_minutes_is_begun_once_and_named", || expiry::slow().boxed_local()),
    ("a_fold_outlasts_the_restarts_of_a_replica", || expiry::restarted().boxed_local()),
    ("work_that_dead_workers_hold_up_is_named", || expiry::held_up().boxed_local()),
    ("a_look_back_reads_the_states_of_its_own_rows", || retentions::looked_back().boxed_local()),
    ("rights_go_by_the_table", || catalog::rights().boxed_local()),
    ("mistakes_are_refused", || catalog::mistakes().boxed_local()),
    ("states_are_repaired_listed_and_given_up", || durability::wiped().boxed_local()),
    ("the_power_fails_at_each_step_of_an_expiry", || durability::crashed().boxed_local()),
    ("lost_rows_are_named_after_they_expire", || durability::lost_rows().boxed_local()),
    ("unlike_replicas_make_the_same_states", || durability::unlike_replicas().boxed_local()),
];

/// So many nodes that the replicas of some partitions are no gateways.
const SETUP: Setup = Setup {
    name: "state_tables",
    nodes: 12,
    sites: 3,
    tune: |it| {
        it.ledger.epoch_batches = 4;
        it.ledger.promotes_workers = false;
        it.ledger.undrop_grace = Duration::from_secs(100);
        it.store.segment_batches = 4;
        it.ingest.erase_within = Duration::from_secs(9);
    },
};
const THREE: Setup = Setup { name: "three", nodes: 3, sites: 3, tune: |_| {} };
const KEY: &str = ", PRIMARY KEY (meter, ts)";
const METERS: &str = "SELECT district, meter, date_bin('10 seconds', ts) AS slot, count(*) AS n, sum(kwh) AS kwh, \
    var_samp(kwh) AS spread, max(kwh) AS peak, approx_quantile(kwh, 0.5) AS median FROM {t} GROUP BY 1, 2, 3";
const ALL: &str = "SELECT * FROM {v} ORDER BY 1, 2, 3";

struct Twins {
    cluster: Cluster,
}

/// The time so many seconds after the cluster's start.
pub fn at(seconds: i64) -> String {
    let seconds = seconds + 86_400;
    let day = if seconds < 86_400 { "2026-12-31" } else { "2027-01-01" };
    format!("{day} {:02}:{:02}:{:02}", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60)
}

/// A statement for `t` and `v`, and the same for their twins.
fn both(sql: &str) -> [String; 2] {
    ["", "kept_"].map(|prefix| sql.replace('{', prefix).replace('}', ""))
}

impl Twins {
    async fn start(setup: &'static Setup, key: &str, select: &str) -> Result<Self> {
        let twins = Self { cluster: Cluster::start(setup).await };
        twins.run(&format!(
            "CREATE TABLE {{t}} (district TEXT, meter BIGINT, ts TIMESTAMP, kwh DECIMAL(12,3), volts FLOAT8, phase INT{key}) \
             WITH (time_column = 'ts', cluster_by = 'district')"
        )).await?;
        twins.ask("ALTER TABLE t SET (retention = '60 seconds')").await?;
        twins.add_view("v", select).await.map(|()| twins)
    }

    async fn add_view(&self, name: &str, select: &str) -> Result<()> {
        let [own, twin] = both(select);
        self.ask(&format!(
            "CREATE MATERIALIZED VIEW {name} WITH (retention = '10 years') AS {own}"
        ))
        .await?;
        self.ask(&format!("CREATE MATERIALIZED VIEW kept_{name} AS {twin}")).await.map(drop)
    }

    async fn ask(&self, sql: &str) -> Result<Value> {
        Ok(json!(self.cluster.ask(sql, None).await.with_context(|| sql.to_owned())?.rows))
    }

    async fn refuses(&self, sql: &str, code: Code) -> Result<()> {
        let outcome = self.cluster.ask(sql, None).await;
        ensure!(outcome.as_ref().is_err_and(|it| it.code == code), "{sql}: {outcome:?}");
        Ok(())
    }

    async fn run(&self, sql: &str) -> Result<()> {
        for sql in both(sql) {
            self.ask(&sql).await?;
        }
        Ok(())
    }

    async fn save(&self, producer: &str, seq: u64, rows: &str) -> Result<()> {
        for table in both("{t}") {
            self.cluster
                .save(&table, producer, seq, &format!("district,meter,ts,kwh,volts,phase\n{rows}"))
                .await?;
        }
        Ok(())
    }

    /// Six districts of five meters, each read every third second of the half minute before the start.
    async fn fill(&self) -> Result<()> {
        for (district, seq) in (0..6).flat_map(|district| (0..5).map(move |seq| (district, seq))) {
            let row = |nth: i64| {
                let (meter, time) = (district * 5 + nth % 5, seq * 6 + nth / 5 * 3 - 30);
                let noise = (meter * 7919 + time * 104_729).rem_euclid(9973);
                let kwh = if noise % 11 == 0 {
                    String::new()
                } else {
                    format!("{}.{:03}", noise / 1000, noise % 1000)
                };
                format!(
                    "district-{district},{meter},{},{kwh},{},{}\n",
                    at(time),
                    230.0 + (noise as f64).sin(),
                    noise % 3
                )
            };
            self.save(&format!("c{district}"), seq as u64, &String::from_iter((0..10).map(row)))
                .await?;
        }
        Ok(())
    }

    /// Fails unless a query gives the same columns and rows of the view as of its twin.
    async fn agree(&self, sql: &str) -> Result<()> {
        let [own, twin] = both(sql);
        let reply = self.cluster.ask(&own, None).await.with_context(|| own.clone())?;
        let truth = self.cluster.ask(&twin, None).await.with_context(|| twin)?;
        ensure!(
            reply.columns == truth.columns,
            "{own}: {:?} is not {:?}",
            reply.columns,
            truth.columns
        );
        let wrong = reply.rows.iter().zip(&truth.rows).find(|(own, twin)| own != twin);
        ensure!(
            reply.rows == truth.rows,
            "{own}: {} rows for {}, and {wrong:?}",
            reply.rows.len(),
            truth.rows.len()
        );
        Ok(())
    }

    /// Returns once the table has no more than so many rows.
    async fn expire_to(&self, rows: u64) -> Result<()> {
        for _ in 0..200 {
            if self.ask("SELECT count(*) FROM t").await?[0][0].as_u64() <= Some(rows) {
                return Ok(());
            }
            sleep(Duration::from_millis(500)).await;
        }
        anyhow::bail!("the rows never expire")
    }
}
