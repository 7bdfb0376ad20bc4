//! Draws statements that multiply rows, bytes or the size of the plan, by stacking ways to do so.
//!
//! Every relation has a number `n` and a text `s`, so that any way fits on top of any other. Counts
//! are drawn evenly on a logarithmic scale, since harm can lie just below a limit as well as far above.

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::known::{list, nested};

/// The statement that a seed stands for.
pub(super) fn statement(seed: u64) -> String {
    let mut draw = Draw(StdRng::seed_from_u64(seed));
    loop {
        let depth = draw.below(4);
        let rows = draw.relation(depth);
        let sql = match draw.below(3) {
            0 => format!("SELECT * FROM ({rows}) r"),
            _ => format!("SELECT count(*), max(n), max(length(s)) FROM ({rows}) r"),
        };
        if sql.len() <= 1 << 20 {
            return sql;
        }
    }
}

struct Draw(StdRng);

impl Draw {
    fn below(&mut self, end: usize) -> usize {
        self.0.random_range(0..end)
    }

    /// From 1 to `most`, with each order of magnitude as likely as the next.
    fn count(&mut self, most: usize) -> usize {
        (most as f64).powf(self.0.random::<f64>()).round() as usize
    }

    fn pick<'a>(&mut self, choices: &[&'a str]) -> &'a str {
        choices[self.below(choices.len())]
    }

    fn relation(&mut self, depth: usize) -> String {
        let Some(depth) = depth.checked_sub(1) else { return self.source() };
        let rows = self.relation(depth);
        match self.below(10) {
            0 => format!("SELECT {} n, {} s FROM ({rows}) r", self.number(2), self.text(3)),
            1 => format!("SELECT n, s FROM ({rows}) r WHERE {}", self.condition()),
            2 => {
                let on = self.pick(&["true", "a.n < b.n", "a.n % 2 = b.n % 2", "a.s ~ b.s"]);
                format!("SELECT a.n, b.s FROM ({rows}) a JOIN ({}) b ON {on}", self.relation(depth))
            }
            3 => {
                let all = vec!["SELECT * FROM w"; self.count(200) + 1].join(" UNION ALL ");
                format!("WITH w AS ({rows}) {all}")
            }
            4 => format!("SELECT n, ({})::text s FROM ({rows}) r", self.window()),
            5 => {
                let sets = list(self.count(5), |at| format!("n + {at}"));
                format!("SELECT count(*) n, max(s) s FROM ({rows}) r GROUP BY CUBE({sets})")
            }
            6 => {
                let times = self.count(20);
                let value = nested("(SELECT ", "max(n) FROM w", ")", times);
                format!("WITH w AS ({rows}) SELECT {value} n, s FROM w")
            }
            7 => format!(
                "SELECT unnest(a) n, s FROM (SELECT array_agg(n) a, string_agg(s, '') s FROM ({rows}) r) g"
            ),
            8 => {
                let keys = list(self.count(64), |_| self.text(2));
                format!("SELECT n, s FROM ({rows}) r ORDER BY {keys}")
            }
            _ => format!(
                "SELECT n, s FROM ({rows}) r WHERE n IN (SELECT n FROM ({}) q)",
                self.source()
            ),
        }
    }

    /// A series, or something that the workers fold.
    fn source(&mut self) -> String {
        let table = format!("(SELECT id n, {} s FROM t) t", self.pick(&["word", "note"]));
        let filter = if self.below(2) == 0 { self.condition() } else { "true".into() };
        let rows = format!("{table} WHERE {filter}");
        match self.below(5) {
            0 | 1 => {
                format!("SELECT n, n::text s FROM generate_series(1, {}) n", self.count(30_000_000))
            }
            2 => {
                let values = list(self.count(300), |_| self.text(2));
                let order = self.pick(&["", "ORDER BY 1 DESC", "ORDER BY 2"]);
                let limit = self.count(1_000_000);
                format!("SELECT n, concat({values}) s FROM {rows} {order} LIMIT {limit}")
            }
            _ => {
                let keys = list(self.count(30), |_| match self.below(2) {
                    0 => self.text(2),
                    _ => format!("{} % {}", self.number(2), self.count(1_000_000)),
                });
                let measures = list(self.count(500), |_| self.measure());
                format!("SELECT count(*) n, concat({measures}) s FROM {rows} GROUP BY {keys}")
            }
        }
    }

    fn measure(&mut self) -> String {
        let value = format!("{} + {}", self.number(1), self.below(1000));
        match self.below(8) {
            0 => format!("count(DISTINCT {value})"),
            1 => format!("count(DISTINCT {})", self.text(2)),
            2 => format!("percentile_disc(0.5) WITHIN GROUP (ORDER BY {value})"),
            3 => format!("approx_quantile({value}, 0.5)"),
            4 => format!("approx_count_distinct({value})"),
            5 => format!("cardinality(approx_top_k({}, {}))", self.text(1), self.count(100)),
            6 => format!("max({})", self.text(2)),
            _ => format!("var_samp(({value})::float8)"),
        }
    }

    fn window(&mut self) -> String {
        let function = self.pick(&[
            "median(n)",
            "array_agg(s)",
            "string_agg(s, s)",
            "max(s)",
            "rank()",
            "count(DISTINCT s)",
        ]);
        let rows = self.count(100_000);
        match self.below(3) {
            0 => format!("{function} OVER ()"),
            1 => format!("{function} OVER (ORDER BY {})", self.text(2)),
            _ => format!(
                "{function} OVER (ORDER BY n ROWS BETWEEN {rows} PRECEDING AND {rows} FOLLOWING)"
            ),
        }
    }

    fn condition(&mut self) -> String {
        match self.below(5) {
            0 => format!("regexp_count({}, '[a1 ](.*z)?') >= 0", self.text(2)),
            1 => format!("s !~ ('(a|b){{{}}}z' || n)", self.count(255)),
            2 => format!("{} NOT ILIKE '{}z'", self.text(2), "%a_".repeat(self.count(1000))),
            3 => format!("n NOT IN ({})", list(self.count(60_000), |at| (at * 7).to_string())),
            _ => format!("{} >= 0", self.number(3)),
        }
    }

    fn number(&mut self, depth: usize) -> String {
        let Some(depth) = depth.checked_sub(1) else { return "n".into() };
        match self.below(6) {
            0 => format!("length({})", self.text(depth + 1)),
            1 => format!("strpos({}, {})", self.text(depth), self.text(depth)),
            2 => format!("({}{})", self.number(depth), " + n".repeat(self.count(60))),
            3 => nested("coalesce(", &self.number(depth), ", 1)", self.count(10)),
            _ => self.number(depth),
        }
    }

    fn text(&mut self, depth: usize) -> String {
        let Some(depth) = depth.checked_sub(1) else { return self.pick(&["s", "n::text"]).into() };
        let inner = self.text(depth);
        match self.below(10) {
            0 => format!("repeat({inner}, {})", self.count(100_000)),
            1 => format!("lpad({inner}, {})", self.count(1_000_000)),
            2 => format!("replace({inner}, 'a', {})", self.text(depth)),
            3 => format!("regexp_replace({inner}, '', {}, 'g')", self.text(depth)),
            4 => format!("({inner} || '{}')", "\u{1}".repeat(self.count(20_000))),
            5 => format!("concat({})", vec![inner; self.count(30)].join(", ")),
            6 => format!("{}({inner})", self.pick(&["upper", "md5", "reverse", "initcap"])),
            7 => format!("array_to_string(string_to_array({inner}, NULL), {})", self.text(depth)),
            8 => format!("translate({inner}, {}, s)", self.text(depth)),
            _ => inner,
        }
    }
}
