//! Random nestings of all that may follow an aggregate. Each relation has two integers, `p` and `q`,
//! so any can stand inside any other.

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng};

use super::{Chance, Postgres, pick, verdict};
use crate::cluster::{Cluster, PLAIN};

const QUERIES: usize = 80;
const ORDERS: [&str; 4] = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
const LEAVES: [&str; 11] = [
    "SELECT * FROM (VALUES (1, 10), (1, 11), (2, 1), (3, NULL), (NULL, 2), (NULL, NULL)) v (p, q)",
    "SELECT 1 p, 10 q",
    "SELECT n::int p, n::int % 2 q FROM generate_series(1, 4) n",
    "SELECT k p, count(*)::int q FROM t GROUP BY k",
    "SELECT k p, sum(n)::int q FROM t GROUP BY ROLLUP (k)",
    "SELECT k p, max(n) q FROM t WHERE n < 0 GROUP BY k",
    "SELECT max(k) p, count(*)::int q FROM t WHERE n < 0",
    "SELECT DISTINCT k p, n % 2 q FROM t",
    "SELECT k p, n q FROM t ORDER BY n DESC LIMIT 6",
    "SELECT k p, n % 4 q FROM t WHERE n < 9",
    "SELECT n p, k q FROM t WHERE n % 3 = 1",
];

pub async fn run(seed: u64, postgres: Postgres) -> Result<()> {
    let (table, cluster) = ("CREATE TABLE t (n INT, k INT)", Cluster::start(&PLAIN).await);
    let key = |n: u32| if n.is_multiple_of(7) { String::new() } else { (n * n % 5).to_string() };
    let csv = (0..20).fold("n,k".to_owned(), |csv, n| format!("{csv}\n{n},{}", key(n)));
    postgres.run(table)?;
    postgres.copy(&csv)?;
    cluster.ask(table, None).await?;
    cluster.save("t", "producer", 0, &csv).await?;
    let mut draw = Draw(Chance::seed_from_u64(seed));
    for _ in 0..QUERIES {
        let depth = draw.0.random_range(1..=3);
        let sql = format!("SELECT * FROM ({}) a ORDER BY {}", draw.relation(depth), draw.order());
        let truth = postgres.run(&sql)?;
        let judged = async { verdict::is_true(&cluster.ask(&sql, None).await?, &truth, true) };
        judged.await.with_context(|| format!("SEEDS={seed}..{}\n{sql}\n", seed + 1))?;
    }
    Ok(())
}

struct Draw(Chance);

impl Draw {
    fn of(&mut self, among: &[&str]) -> String {
        pick(&mut self.0, among).into()
    }

    /// An order of `a` in which only equal rows tie.
    fn order(&mut self) -> String {
        let (first, second) = pick(&mut self.0, &[("p", "q"), ("q", "p")]);
        format!("a.{first}{}, a.{second}{}", self.of(&ORDERS), self.of(&ORDERS))
    }

    fn column(&mut self, tables: &[&str]) -> String {
        format!("{}.{}", self.of(tables), self.of(&["p", "q"]))
    }

    fn value(&mut self, tables: &[&str]) -> String {
        let forms = ["#", "#", "#", "# % 3", "-#", "abs(#)", "coalesce(#, 0)", "nullif(#, 1)"];
        self.of(&forms).replace('#', &self.column(tables))
    }

    fn condition(&mut self, tables: &[&str]) -> String {
        let test = self.of(&["= 1", "< 3", ">= 2", "IS NULL", "IS NOT NULL", "NOT IN (1, 10)"]);
        format!("{} {test}", self.value(tables))
    }

    fn matching(&mut self) -> String {
        let op = self.of(&["=", "=", "<", "IS NOT DISTINCT FROM"]);
        let keys = format!("{} {op} {}", self.value(&["a"]), self.value(&["b"]));
        let more = self.condition(&["a", "b"]);
        self.of(&["#", "#", "(#) AND (@)", "(#) OR (@)"]).replace('#', &keys).replace('@', &more)
    }

    fn aggregate(&mut self, table: &str) -> String {
        let forms = ["count(*)", "count(#)", "sum(#)", "max(#)", "count(DISTINCT #)"];
        self.of(&forms).replace('#', &self.value(&[table])) + "::int"
    }

    fn window(&mut self) -> String {
        let partition = self.of(&["", "", "PARTITION BY a.p % 2"]);
        let (key, order) = (self.column(&["a"]) + &self.of(&ORDERS), self.order());
        let start = self.of(&["1 PRECEDING", "UNBOUNDED PRECEDING", "CURRENT ROW"]);
        let end = self.of(&["CURRENT ROW", "2 FOLLOWING", "UNBOUNDED FOLLOWING"]);
        let frame = format!("{} BETWEEN {start} AND {end}", self.of(&["RANGE", "GROUPS"]));
        let call = match self.0.random_range(0..4) {
            0 => format!("{} OVER ({partition} ORDER BY {key})", self.of(&["rank()", "count(*)"])),
            1 => format!("sum(a.q) OVER ({partition} ORDER BY {key} {frame})"),
            2 => format!("nth_value(a.q, 2) OVER ({partition} ORDER BY {order})"),
            _ => format!("max(a.p) OVER ({partition})"),
        };
        call + "::int"
    }

    fn relation(&mut self, depth: usize) -> String {
        if depth == 0 {
            return self.of(&LEAVES);
        }
        let other_depth = self.0.random_range(0..depth);
        let (one, other) = (self.relation(depth - 1), self.relation(other_depth));
        let (a, b, both) = (format!("({one}) a"), format!("({other}) b"), ["a", "b"]);
        let distinct = self.of(&["", "", "DISTINCT"]);
        let pair = format!("{distinct} {} p, {} q", self.value(&both), self.value(&both));
        match self.0.random_range(0..12) {
            0 | 1 => {
                let side = self.of(&["INNER", "LEFT", "RIGHT"]);
                format!("SELECT {pair} FROM {a} {side} JOIN {b} ON {}", self.matching())
            }
            2 => format!("SELECT {pair} FROM {a} FULL JOIN {b} ON a.p = {}", self.column(&["b"])),
            3 => format!("SELECT {pair} FROM {a}, {b} WHERE {}", self.matching()),
            4 => {
                let keys = self.of(&["a.p", "ROLLUP (a.p)", "CUBE (a.p, a.q)", "a.q, a.p"]);
                let having = self.of(&["", "", "HAVING count(*) > 1", "HAVING a.p > 1"]);
                format!("SELECT a.p, {} q FROM {a} GROUP BY {keys} {having}", self.aggregate("a"))
            }
            5 => {
                let op = self.of(&["UNION", "UNION ALL", "INTERSECT", "EXCEPT"]);
                format!("({one}) {op} ({other})")
            }
            6 => {
                let rows = self.of(&["LIMIT 3", "LIMIT 2 OFFSET 1", "OFFSET 2", ""]);
                format!("SELECT a.p, a.q FROM {a} ORDER BY {} {rows}", self.order())
            }
            7 => {
                let order = format!("a.p{}, a.q{}", self.of(&ORDERS), self.of(&ORDERS));
                format!("SELECT DISTINCT ON (a.p) a.p, a.q FROM {a} ORDER BY {order}")
            }
            8 => format!("SELECT {} p, {} q FROM {a}", self.window(), self.window()),
            9 => {
                let not = self.of(&["", "NOT"]);
                let matches = format!("SELECT 1 FROM {b} WHERE {}", self.matching());
                format!("SELECT a.p, a.q FROM {a} WHERE {not} EXISTS ({matches})")
            }
            10 => {
                let (value, not) = (self.value(&["a"]), self.of(&["", "NOT"]));
                let listed = format!("SELECT {} FROM {b}", self.value(&["b"]));
                format!("SELECT a.p, a.q FROM {a} WHERE {value} {not} IN ({listed})")
            }
            _ => {
                let (total, matches) = (self.aggregate("b"), self.of(&["", "WHERE b.p = a.p"]));
                format!("SELECT a.p, (SELECT {total} FROM {b} {matches}) q FROM {a}")
            }
        }
    }
}
