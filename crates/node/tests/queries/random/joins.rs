//! Random joins, subqueries and unions of tables, on clusters that are made to run them in each way.
//!
//! All tables have the same columns, so any can stand anywhere. They differ in their keys: those of
//! `one` and `other` are unique, those of `many` repeat, and `nothing` has no rows.

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng};
use tallyfold_node::Config;
use tallyfold_query::{AggregationBypass, JoinSite};

use super::{Chance, Postgres, ask_all, pick};
use crate::cluster::{Cluster, PLAIN, SHUFFLED, Setup, catch_up};

const ROUNDS: i64 = 2;
const QUERIES: usize = 30;
const COLUMNS: &str = "k BIGINT, j INT, s TEXT, d DECIMAL(9,2), x DOUBLE PRECISION, ts TIMESTAMPTZ";
/// Each table, and how many batches of how many rows it gains in a round.
const TABLES: [(&str, i64, i64); 6] = [
    ("facts", 6, 25),
    ("more", 2, 20),
    ("one", 2, 6),
    ("other", 1, 4),
    ("many", 2, 5),
    ("nothing", 0, 0),
];
const SMALL: [&str; 9] = [
    "one",
    "one",
    "one",
    "other",
    "many",
    "nothing",
    "(SELECT k, j, s, coalesce(d, 1) d, x, ts FROM one WHERE j <> 1)",
    "(SELECT k, max(j) j, min(s) s, sum(d) d, avg(x) x, max(ts) ts FROM facts GROUP BY k)",
    "both_small",
];
const LARGE: [&str; 7] = [
    "(SELECT k, count(j) OVER (PARTITION BY k)::int j, s, d, x, ts FROM facts)",
    "facts",
    "facts",
    "facts",
    "(SELECT k, j + 1 j, s, d, x, ts FROM facts WHERE d > 0)",
    "(SELECT * FROM facts UNION ALL SELECT * FROM more)",
    "described",
];
const VIEWS: [&str; 2] = [
    "CREATE VIEW both_small AS SELECT * FROM other UNION ALL SELECT k + 30, j, s, d, x, ts FROM one",
    "CREATE VIEW described AS SELECT f.k, o.j, o.s, f.d, f.x, f.ts FROM facts f LEFT JOIN one o USING (k)",
];
const ROLLUP: &str = "CREATE MATERIALIZED VIEW by_key AS SELECT k, j, count(*), sum(d), var_pop(x), \
                      count(DISTINCT s) AS texts FROM facts GROUP BY 1, 2";

fn broadcast(config: &mut Config) {
    config.query.join_site = Some(JoinSite::Workers);
    config.store.segment_batches = 2;
}

const SETUPS: [Setup; 6] = [
    Setup { name: "by_bytes", nodes: 4, sites: 1, tune: |it| it.query.fan_in = 2 },
    Setup {
        name: "at_gateway",
        nodes: 4,
        sites: 2,
        tune: |it| it.query.join_site = Some(JoinSite::Gateway),
    },
    Setup {
        name: "broadcast",
        nodes: 6,
        sites: 1,
        tune: |it| {
            broadcast(it);
            it.query.fan_in = 2;
            it.query.aggregation_bypass = AggregationBypass::Always;
        },
    },
    Setup {
        name: "own_keys",
        nodes: 6,
        sites: 1,
        tune: |it| {
            broadcast(it);
            it.query.joins.own_keys_from_rows = 0;
        },
    },
    Setup {
        name: "broadcast_shuffled",
        nodes: 5,
        sites: 1,
        tune: |it| {
            broadcast(it);
            (SHUFFLED.tune)(it);
        },
    },
    Setup {
        name: "at_gateway_shuffled",
        nodes: 4,
        sites: 1,
        tune: |it| {
            it.query.join_site = Some(JoinSite::Gateway);
            (SHUFFLED.tune)(it);
        },
    },
];

pub async fn run(seed: u64, postgres: Option<Postgres>) -> Result<()> {
    let mut draw = Draw(Chance::seed_from_u64(seed));
    let queries = Vec::from_iter((0..QUERIES).map(|_| draw.query()));
    let mut clusters = Vec::new();
    for setup in [&PLAIN].into_iter().chain(&SETUPS) {
        clusters.push(Cluster::start(setup).await);
    }
    let options = draw.of(&["time_column = 'ts', cluster_by = 'j'", "placement = 'scattered'"]);
    for (table, ..) in TABLES {
        let create = format!("CREATE TABLE {table} ({COLUMNS})");
        postgres.iter().try_for_each(|it| it.run(&create).map(drop))?;
        for cluster in &clusters {
            cluster.ask(&format!("{create} WITH ({options})"), None).await?;
        }
    }
    for create in VIEWS.into_iter().chain([ROLLUP]) {
        postgres.iter().try_for_each(|it| it.run(create).map(drop))?;
        for cluster in &clusters {
            cluster.ask(create, None).await?;
        }
    }
    for round in 0..ROUNDS {
        for (table, batches, rows) in TABLES {
            // A small side that stays the same lets the partials over it take deltas.
            let batches =
                if round > 0 && table != "facts" && draw.0.random_bool(0.6) { 0 } else { batches };
            for batch in round * batches..(round + 1) * batches {
                let csv = draw.batch(table, batch * rows..(batch + 1) * rows);
                postgres.iter().try_for_each(|it| it.copy_into(table, &csv))?;
                for cluster in &clusters {
                    cluster.save(table, &format!("p{batch}"), 0, &csv).await?;
                }
            }
        }
        if round > 0 {
            let delete =
                draw.form(&["DELETE FROM # WHERE k % 4 = 3"], &["facts", "one", "nothing"], &[""]);
            postgres.iter().try_for_each(|it| it.run(&delete).map(drop))?;
            for cluster in &clusters {
                cluster.ask(&delete, None).await?;
            }
        }
        catch_up().await;
        for sql in &queries {
            let truth = postgres.as_ref().map(|postgres| postgres.run(sql)).transpose()?;
            let place = || format!("SEEDS={seed}..{}, round {round}\n{sql}\n", seed + 1);
            ask_all(&clusters, sql, truth.as_deref()).await.with_context(place)?;
        }
    }
    Ok(())
}

struct Draw(Chance);

impl Draw {
    fn of(&mut self, among: &[&str]) -> String {
        pick(&mut self.0, among).into()
    }

    fn batch(&mut self, table: &str, rows: std::ops::Range<i64>) -> String {
        let mut csv = "k,j,s,d,x,ts".to_owned();
        for row in rows {
            let key = match table {
                "one" | "other" => row,
                "many" => self.0.random_range(0..6),
                _ => self.0.random_range(0..14 + row / 20),
            };
            let mut values = [
                key.to_string(),
                self.0.random_range(0..4).to_string(),
                self.of(&["a", "b", "é", "a b"]),
                format!("{:.2}", f64::from(self.0.random_range(-8..20)) / 4.0),
                self.of(&["0.1", "1e15", "-0.3", "2", "0", "1e-9"]),
                format!("2026-12-31 0{}:{}:00", self.0.random_range(0..6), self.of(&["00", "30"])),
            ];
            values.iter_mut().filter(|_| self.0.random_ratio(1, 12)).for_each(String::clear);
            csv += &format!("\n{}", values.join(","));
        }
        csv
    }

    /// One of some forms, with one of the tables for each `#`, and for each `@`.
    fn form(&mut self, forms: &[&str], firsts: &[&str], seconds: &[&str]) -> String {
        self.of(forms).replace('#', &self.of(firsts)).replace('@', &self.of(seconds))
    }

    fn test(&mut self, tables: &[&str]) -> String {
        let forms = [
            "#.j <> 1",
            "#.s = 'a'",
            "#.k IS NULL",
            "#.d > 0.5",
            "#.ts >= '2026-12-31 02:00'",
            "coalesce(#.j, 0) < 2",
            "#.j <> 0 AND 6 / #.j > 2",
            "(#.j = 1 OR @.s <> 'b')",
            "#.d <= @.d",
        ];
        self.form(&forms, tables, tables)
    }

    fn matching(&mut self, earlier: &[&str], table: &str) -> String {
        let keys = [
            "#.k = @.k",
            "#.k = @.k",
            "@.k = #.k",
            "#.j = @.k",
            "#.k = @.j",
            "#.k % 5 = @.k + 1",
            "#.k = @.k AND #.j = @.j",
            "#.s = @.s AND #.j = @.k",
            "#.d = @.k",
            "#.x = @.x AND #.k = @.k",
            "extract(hour FROM #.ts) = @.k",
            "#.k IS NOT DISTINCT FROM @.k",
            "#.d >= @.k AND #.d < @.k + 1",
            "#.k = @.k AND #.ts > @.ts",
            "#.j = @.j AND #.k > @.k",
        ];
        let keys = self.form(&keys, earlier, &[table]);
        match self.0.random_ratio(1, 3) {
            true => format!("{keys} AND {}", self.test(&[earlier, &[table]].concat())),
            false => keys,
        }
    }

    fn subquery_test(&mut self, tables: &[&str]) -> String {
        let inner = if self.0.random() { self.of(&SMALL) } else { self.of(&LARGE) };
        let not = self.of(&["", "NOT"]);
        let outer = self.of(tables);
        let own = self.test(&["i"]);
        match self.0.random_range(0..6) {
            0 | 1 => format!(
                "{not} EXISTS (SELECT 1 FROM {inner} i WHERE {})",
                self.matching(tables, "i")
            ),
            2 => format!("{outer}.k {not} IN (SELECT i.k FROM {inner} i WHERE {own})"),
            4 => format!(
                "({outer}.k, {outer}.s) {not} IN (SELECT i.k, i.s FROM {inner} i WHERE {own})"
            ),
            3 => format!(
                "{outer}.d > (SELECT min(i.d) + count(*) / 9 FROM {inner} i WHERE i.k = {outer}.k)"
            ),
            _ => {
                format!("(SELECT count(*) FROM {inner} i WHERE i.j = {outer}.j AND {own}) % 2 = 0")
            }
        }
    }

    /// What may stand wherever a table's rows are computed with, though not over results.
    fn subquery_of_rows(&mut self) -> String {
        let forms = [
            "a.k IN (SELECT k FROM #)",
            "a.j NOT IN (SELECT i.j FROM # i WHERE i.k = a.k)",
            "a.s IN (SELECT i.s FROM # i WHERE i.k > a.k)",
            "NOT EXISTS (SELECT 1 FROM # i WHERE i.k = a.k) OR a.j = 1",
            "(SELECT i.s FROM one i WHERE i.k = a.k)",
            "(SELECT sum(i.d) - a.d FROM # i WHERE i.k = a.k AND i.j = a.j)",
        ];
        self.form(&forms, &["one", "many", "nothing", "more"], &[""])
    }

    /// A `FROM` and a `WHERE`, and the names of their tables.
    fn source(&mut self) -> (String, Vec<&'static str>) {
        let mut inputs = vec![self.of(&LARGE)];
        inputs.extend((0..pick(&mut self.0, &[0, 1, 1, 1, 2, 2])).map(|_| self.of(&SMALL)));
        let first = self.0.random_range(0..inputs.len());
        inputs.swap(0, first);
        let names = &["a", "b", "c"][..inputs.len()];
        let has_commas = self.0.random_ratio(1, 5);
        let mut from = format!("FROM {} a", inputs[0]);
        let mut tests = vec!["true".to_owned()];
        for (at, (input, name)) in inputs.iter().zip(names).enumerate().skip(1) {
            let on = self.matching(&names[..at], name);
            match self.of(&["INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"]).as_str() {
                _ if has_commas => {
                    from += &format!(", {input} {name}");
                    tests.push(on);
                }
                "FULL" => from += &format!(" FULL JOIN {input} {name} ON a.k = {name}.k"),
                kind => from += &format!(" {kind} JOIN {input} {name} ON {on}"),
            }
        }
        if self.0.random() {
            tests.push(self.test(names));
        }
        if names.len() == 1 || self.0.random_ratio(1, 5) {
            tests.push(self.subquery_test(names));
        }
        (format!("{from} WHERE {}", tests.join(" AND ")), names.to_vec())
    }

    fn query(&mut self) -> String {
        if self.0.random_ratio(1, 8) {
            let value = self.subquery_of_rows();
            return format!(
                "SELECT {value} c0, count(*) c1 FROM {} a GROUP BY 1 ORDER BY c0",
                self.of(&["facts", "one"])
            );
        }
        let (source, tables) = self.source();
        let keys =
            ["#.j", "#.s", "#.k", "coalesce(#.s, 'none')", "#.j + @.j", "date_trunc('hour', #.ts)"];
        let measures = [
            "count(*)",
            "count(#.k)",
            "sum(#.d)",
            "sum(#.x)",
            "avg(#.x)",
            "var_pop(#.x)",
            "sum(#.d * @.j)",
            "avg(#.x * @.j)",
            "min(#.s)",
            "max(#.d - @.d)",
            "count(DISTINCT #.k)",
            "count(DISTINCT #.s)",
            "sum(coalesce(#.d, 1))",
            "sum(#.d) FILTER (WHERE @.j > 1)",
            "sum(DISTINCT #.j)",
            "percentile_disc(0.5) WITHIN GROUP (ORDER BY #.d)",
            "approx_count_distinct(#.k)",
            "approx_quantile(#.d, 0.25)",
            "regr_count(#.d, @.j)",
            "mode() WITHIN GROUP (ORDER BY #.j)",
            "string_agg(#.s, ',' ORDER BY @.j, #.s)",
        ];
        let [key, second_key] = [(); 2].map(|()| self.form(&keys, &tables, &tables));
        let [first, second] = [(); 2].map(|()| self.form(&measures, &tables, &tables));
        let exact = self.form(&measures[..12], &tables, &tables);
        match self.0.random_range(0..9) {
            0 => format!("SELECT {first} c0, {second} c1 {source}"),
            1 => format!(
                "SELECT {key} c0, {second_key} c1 {source} ORDER BY c0, c1 {}",
                self.of(&["", "", "LIMIT 5"])
            ),
            5 => format!(
                "SELECT {key} c0, count({second_key}) OVER (PARTITION BY a.k) c1 {source} ORDER BY c0, c1"
            ),
            2 => format!("SELECT DISTINCT {key} c0, {second_key} c1 {source} ORDER BY c0, c1"),
            3 => format!(
                "SELECT {key} c0, {exact} c1 {source} GROUP BY 1 HAVING count(*) > 1 ORDER BY c1 DESC, c0 LIMIT 3"
            ),
            4 => format!(
                "SELECT {key} c0, {exact} c1 {source} GROUP BY ROLLUP ({key}) ORDER BY c0, c1"
            ),
            _ => {
                format!("SELECT {key} c0, {first} c1, {second} c2 {source} GROUP BY 1 ORDER BY c0")
            }
        }
    }
}
