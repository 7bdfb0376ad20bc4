//! Random views and queries with aggregates of two columns, the mode, ordered lists and grouping sets.

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng};

use super::{
    Chance, Postgres, Table, pick, play,
    query::{BUCKETS, KEYS, NUMBERS, OTHERS, any_test},
};

const VIEWS: usize = 2;
const QUERIES: usize = 20;

/// Aggregates of the number `@` and of any value `#`.
const MERGEABLE: &[&str] = &[
    "corr(@, n)",
    "corr(x, @)",
    "covar_samp(@, n)",
    "covar_pop(x, @)",
    "regr_slope(@, amount)",
    "regr_intercept(x, @)",
    "regr_r2(@, x)",
    "regr_count(@, n)",
    "regr_avgx(amount, @)",
    "regr_avgy(@, x)",
    "regr_sxx(amount, @)",
    "regr_syy(@, id)",
    "regr_sxy(@, id)",
    "arg_max(@, #)",
    "arg_max(#, @)",
    "arg_min(@, #)",
    "arg_min(#, flag)",
    "mode() WITHIN GROUP (ORDER BY @)",
    "mode() WITHIN GROUP (ORDER BY # DESC)",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY @)",
    "count(DISTINCT #)",
    "sum(@)",
];

/// Aggregates that a view cannot hold.
const LISTS: &[&str] = &[
    "string_agg(zone, '/' ORDER BY @ DESC, zone)",
    "string_agg(DISTINCT zone, '')",
    "cardinality(array_agg(#))",
    "array_agg(n ORDER BY flag NULLS FIRST, # DESC NULLS LAST, n)::text",
    "array_agg(DISTINCT id ORDER BY id DESC)::text",
];

/// Ways to group by three keys.
const GROUPING_SETS: &[&str] = &[
    "ROLLUP ($1, $2, $3)",
    "CUBE ($1, $2, $3)",
    "$1, ROLLUP ($2), ROLLUP ($3)",
    "ROLLUP (($1, $2), $3)",
    "GROUPING SETS ($1, $2, ($3), (), ())",
    "GROUPING SETS (($1, $2), ROLLUP ($3, $2))",
];

/// `SELECT keys, aggregates FROM t GROUP BY keys`.
struct Summary {
    keys: Vec<String>,
    aggregates: Vec<String>,
}

impl Summary {
    fn draw(chance: &mut Chance, table: &Table) -> Self {
        let mut keys =
            vec![pick(chance, KEYS).0.to_owned(), pick(chance, BUCKETS).replace('@', "ts")];
        keys.extend(chance.random_bool(0.5).then(|| pick(chance, KEYS).0.to_owned()));
        let aggregate = |_| {
            let call = spell(pick(chance, MERGEABLE), chance);
            match chance.random_ratio(1, 6) {
                true => format!("{call} FILTER (WHERE {})", any_test(chance, table)),
                false => call,
            }
        };
        Self { keys, aggregates: (0..6).map(aggregate).collect() }
    }

    /// A query that a view of this summary could answer, unless it has a list.
    fn query(&self, chance: &mut Chance, table: &Table) -> String {
        let keys = Vec::from_iter(self.keys.iter().filter(|_| chance.random_bool(0.6)).cloned());
        let mut aggregates = Vec::from_iter((0..3).map(|_| pick(chance, &self.aggregates)));
        aggregates.extend(chance.random_ratio(1, 3).then(|| spell(pick(chance, LISTS), chance)));
        if chance.random_bool(0.5) {
            return Self { keys, aggregates }.sql();
        }
        let mut sets = pick(chance, GROUPING_SETS).to_owned();
        let keys = Vec::from_iter(self.keys.iter().cycle().take(3).cloned());
        for (name, key) in ["$1", "$2", "$3"].into_iter().zip(&keys) {
            sets = sets.replace(name, key);
        }
        aggregates.push(format!("grouping({})", keys.join(", ")));
        let test = if chance.random_bool(0.3) { any_test(chance, table) } else { "true".into() };
        format!("{} WHERE {test} GROUP BY {sets}", Self { keys, aggregates }.select())
    }

    fn sql(&self) -> String {
        format!("{} GROUP BY ({})", self.select(), self.keys.join(", "))
    }

    fn select(&self) -> String {
        let columns = self.keys.iter().chain(&self.aggregates).enumerate();
        let columns = Vec::from_iter(columns.map(|(at, column)| format!("{column} AS c{at}")));
        format!("SELECT {} FROM t", columns.join(", "))
    }
}

fn spell(call: &str, chance: &mut Chance) -> String {
    call.replace('@', pick(chance, NUMBERS)).replace('#', pick(chance, OTHERS))
}

pub async fn run(seed: u64, postgres: Postgres) -> Result<()> {
    let chance = &mut Chance::seed_from_u64(seed);
    let table = Table::draw(chance);
    // The last has no view.
    let summaries = Vec::from_iter((0..=VIEWS).map(|_| Summary::draw(chance, &table)));
    let queries =
        Vec::from_iter(summaries.iter().cycle().take(QUERIES).map(|it| it.query(chance, &table)));
    let create_view =
        |nth| format!("CREATE MATERIALIZED VIEW v{nth} AS {}", Summary::sql(&summaries[nth]));
    let mut schema = vec![format!("CREATE TABLE t ({}) WITH ({})", table.columns(), table.options)];
    schema.extend((0..VIEWS).map(create_view));

    let outcome = play(chance, &table, &schema, &queries, Some(postgres)).await;
    outcome.with_context(|| format!("SEEDS={seed}..{}\n{};\n", seed + 1, schema.join(";\n")))
}
