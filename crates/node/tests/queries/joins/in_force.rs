//! Readings meet what was in force for them, and stay where they are.

use anyhow::{Result, ensure};
use tallyfold_query::JoinLimits;

use super::{HOURS, METERS, PARTITIONED, Utility};
use crate::cluster::{Setup, catch_up};

const IN_FORCE: &str =
    "l.meter = r.meter AND r.ts >= l.valid_from AND (l.valid_to IS NULL OR r.ts < l.valid_to)";
const CHANGE: u64 = 5;

/// The links stay on the workers, and each partition's own fit its memory.
pub const STORED: Setup = Setup {
    tune: |it| {
        it.query.joins =
            JoinLimits { small_bytes: 4000, budget_bytes: 600_000, own_keys_from_rows: 1000 }
    },
    ..PARTITIONED
};

/// Each meter has the charges 1 and 2 for ever, and 3 until 4 takes its place.
async fn with_links(setup: &'static Setup) -> Result<Utility> {
    let utility = Utility::start(setup).await?;
    let create =
        "CREATE TABLE links (meter BIGINT, charge INT, valid_from TIMESTAMP, valid_to TIMESTAMP)";
    utility.0.ask(create, None).await?;
    let change = format!("2026-12-31 {CHANGE:02}:00:00");
    for office in 0..4 {
        let links = |it| {
            format!(
                "\n{it},1,2020-01-01,\n{it},2,2021-01-01,\n{it},3,2022-01-01,{change}\n{it},4,{change},"
            )
        };
        let csv = String::from_iter((office * METERS / 4..(office + 1) * METERS / 4).map(links));
        let csv = format!("meter,charge,valid_from,valid_to{csv}");
        utility.0.save("links", &format!("office{office}"), 0, &csv).await?;
    }
    catch_up().await;
    Ok(utility)
}

fn texts<const N: usize>(rows: impl IntoIterator<Item = [u64; N]>) -> Vec<Vec<String>> {
    rows.into_iter().map(|row| row.iter().map(u64::to_string).collect()).collect()
}

impl Utility {
    /// Demands some rows, for fewer bytes than there are readings.
    async fn expect<const N: usize>(
        &self,
        sql: &str,
        due: impl IntoIterator<Item = [u64; N]>,
    ) -> Result<()> {
        let (rows, due) = (self.ask(sql).await?.0, texts(due));
        ensure!(rows == due, "{rows:?} is not {due:?}: {sql}");
        // The sides have travelled by now, and no cache knows this text.
        let (rows, bytes) = self.ask(&sql.replacen("count(*)", "count(r.ts)", 1)).await?;
        ensure!(rows == due && bytes < METERS * HOURS, "{rows:?} for {bytes} bytes: {sql}");
        Ok(())
    }
}

pub async fn charges(setup: &'static Setup) -> Result<()> {
    let utility = with_links(setup).await?;
    let sql = format!(
        "SELECT charge, count(*) FROM readings r JOIN links l ON {IN_FORCE} GROUP BY 1 ORDER BY 1"
    );
    let due =
        |hours| (1..).zip([hours, hours, CHANGE, hours - CHANGE]).map(|(it, n)| [it, n * METERS]);
    utility.expect(&sql, due(HOURS)).await?;
    // A cached partial takes deltas, and subtracts.
    utility.read_all(HOURS).await?;
    utility.expect(&sql, due(HOURS + 1)).await?;
    utility.0.ask("DELETE FROM readings WHERE ts >= '2026-12-31 07:00:00'", None).await?;
    utility.expect(&sql, due(7)).await
}

pub async fn charges_in_passes() -> Result<()> {
    const SCARCE: Setup = Setup {
        tune: |it| {
            (STORED.tune)(it);
            it.query.joins.budget_bytes = 40_000;
        },
        ..STORED
    };
    let utility = with_links(&SCARCE).await?;
    let sql = format!("SELECT count(*) FROM readings r JOIN links l ON {IN_FORCE}");
    ensure!(utility.ask(&sql).await?.0 == texts([[3 * HOURS * METERS]]));
    Ok(())
}

pub async fn nearest() -> Result<()> {
    let utility = with_links(&STORED).await?;
    let sql = "SELECT charge, count(*) FROM readings r \
               ASOF JOIN links l MATCH_CONDITION (r.ts >= l.valid_from) USING (meter) GROUP BY 1 ORDER BY 1";
    let (plan, _) = utility.ask(&format!("EXPLAIN {sql}")).await?;
    ensure!(plan[0][0].starts_with("PartitionedJoin"), "{plan:?}");
    utility.expect(sql, [[3, CHANGE * METERS], [4, (HOURS - CHANGE) * METERS]]).await?;
    // This row lies in another partition than its meter's others, and shortens one of them.
    utility.0.ask("INSERT INTO links VALUES (7, 5, '2026-12-31 07:00:00', NULL)", None).await?;
    utility.expect(sql, [[3, CHANGE * METERS], [4, (HOURS - CHANGE) * METERS - 1], [5, 1]]).await
}

pub async fn steps() -> Result<()> {
    let utility = with_links(&STORED).await?;
    // Some collectors lie in other partitions than the first, whose meters so become strays.
    for collector in 1..5 {
        utility.read(collector, HOURS, collector * 10..collector * 10 + 10).await?;
    }
    catch_up().await;
    let sql = format!(
        "SELECT charge, count(*), sum(step) \
         FROM (SELECT meter, ts, wh - lag(wh) OVER (PARTITION BY meter ORDER BY ts) AS step FROM readings) r \
         JOIN links l ON {IN_FORCE} WHERE step = 1 GROUP BY 1 ORDER BY 1"
    );
    let steps = |hours: u64, late: u64| hours * METERS + late;
    let due = [
        steps(HOURS - 1, 40),
        steps(HOURS - 1, 40),
        steps(CHANGE - 1, 0),
        steps(HOURS - CHANGE, 40),
    ];
    utility.expect(&sql, (1..).zip(due).map(|(charge, count)| [charge, count, count])).await
}

pub async fn steps_in_many_groups() -> Result<()> {
    const SCARCE: Setup = Setup {
        tune: |it| {
            (STORED.tune)(it);
            it.query.groups_budget_bytes = 2 << 20;
            it.query.slice_bytes = 64 << 10;
        },
        ..STORED
    };
    let utility = with_links(&SCARCE).await?;
    let sql = format!(
        "SELECT count(*), sum(steps) FROM (SELECT r.meter + 0, r.ts, charge, count(step) AS steps, min(step), avg(wh) \
         FROM (SELECT *, wh - lag(wh) OVER (PARTITION BY meter ORDER BY ts) AS step FROM readings) r \
         JOIN links l ON {IN_FORCE} GROUP BY 1, 2, 3) AS groups"
    );
    let (rows, _) = utility.ask(&sql).await?;
    ensure!(rows == texts([[3 * HOURS * METERS, 3 * (HOURS - 1) * METERS]]), "{rows:?}");
    Ok(())
}

pub async fn visits() -> Result<()> {
    let utility = Utility::start(&STORED).await?;
    let visits = "SELECT n * 100::bigint AS meter, TIMESTAMP '2026-12-31 02:30' AS day FROM generate_series(0, 39) n";
    utility.0.ask(&format!("CREATE TABLE visits AS {visits}"), None).await?;
    let sql = "SELECT count(*), sum(wh) FROM visits v ASOF JOIN readings r MATCH_CONDITION (v.day >= r.ts) USING (meter)";
    utility.expect(sql, [[40, (0..40).map(|it| it * 100 % 97 + 2).sum()]]).await
}
