//! What is sent to the workers, and what each column promises.

use datafusion::logical_expr::Expr;
use tallyfold_model::Code;
use tallyfold_sql::Accuracy;

use crate::harness::{Database, check};

const DASHBOARD: &str = "SELECT date_trunc('hour', ts), count(*), sum(kwh), avg(kwh), var_samp(kwh), \
    approx_count_distinct(id), approx_quantile(kwh, 0.5), approx_quantile(kwh, 0.99) FROM r \
    WHERE district = 'district-10' AND ts >= date_trunc('hour', now()) - interval '23 hours' \
    GROUP BY 1 ORDER BY 1";

#[tokio::test]
async fn fragments_have_the_plainest_form() {
    let database = Database::new();
    check(include_str!("cases/fragments.txt"), async |sql| {
        let fragments = database.query(sql).fragments;
        fragments.iter().map(ToString::to_string).collect::<Vec<_>>().join(" | ")
    })
    .await;
}

#[tokio::test]
async fn columns_have_names_types_and_bounds() {
    let database = Database::new();
    check(include_str!("cases/columns.txt"), async |sql| {
        let described = database.query(sql).columns.into_iter().map(|column| {
            let bound = match column.bound {
                Accuracy::Exact => "",
                Accuracy::Within(_) => " bounded",
                Accuracy::Derived => " derived",
            };
            format!("{} {}{bound}", column.name, column.type_name())
        });
        described.collect::<Vec<_>>().join(", ")
    })
    .await;
}

#[test]
fn a_dashboard_query_takes_few_bytes_and_always_the_same() {
    let encoded = |sql: &str| {
        let database = Database::new();
        database.query(sql).fragments[0].encode(&database.table).unwrap()
    };
    let bytes = encoded(DASHBOARD);
    assert!(bytes.len() <= 100, "{} bytes", bytes.len());
    let reworded =
        DASHBOARD.replace("FROM r", "FROM public.r AS x").replace("'hour', ts", "'HOUR', x.ts");
    assert_eq!(bytes, encoded(&reworded.replace("count(*)", "COUNT(1) AS n")));
}

#[test]
fn damaged_bytes_are_refused_or_harmless() {
    let database = Database::new();
    let mixed = "SELECT upper(district) LIKE 'A%', CASE WHEN kwh IN (1, 2) THEN ts::time END, \
        round(kwh / 3, 1) FROM r WHERE NOT ok ORDER BY day LIMIT 3";
    for sql in [DASHBOARD, mixed] {
        let bytes = database.query(sql).fragments[0].encode(&database.table).unwrap();
        for at in 0..bytes.len() {
            assert!(database.planner.decode(&bytes[..at], &database.catalog).is_err());
            for bit in 0..8 {
                let mut damaged = bytes.to_vec();
                damaged[at] ^= 1 << bit;
                match database.planner.decode(&damaged, &database.catalog) {
                    Ok(fragment) => drop(fragment.output_schema(&database.table)),
                    Err(error) => {
                        assert!(matches!(error.code, Code::Corrupt | Code::UnknownTable), "{error}")
                    }
                }
            }
        }
    }
    let bottomless = [&[1, 1, 1][..], &[0; 100_000]].concat();
    assert!(database.planner.decode(&bottomless, &database.catalog).is_err());
}

#[test]
fn a_fragment_that_waits_for_a_subquery_cannot_be_sent() {
    let database = Database::new();
    let query = database.query("SELECT count(*) FROM r WHERE ts = (SELECT max(ts) FROM r)");
    assert!(query.fragments[0].encode(&database.table).is_err());
}

/// A waiting `DELETE` keeps its condition as a fragment, so a number must mean the same in every release.
#[test]
fn the_numbers_of_functions_and_operators_never_change() {
    const OPERATORS: &str =
        "=,!=,<,<=,>,>=,AND,OR,IS DISTINCT FROM,IS NOT DISTINCT FROM,&,|,BIT_XOR,<<,>>";
    const FUNCTIONS: &str = "cast relabel numeric int2 float4 + - * / % date_trunc date_bin to_timestamp \
        date make_date timezone instant_in_zone instant_as_text parse_wall_clock round_timestamp \
        interval_length longest_interval shortest_interval now localtimestamp current_date round trunc \
        floor ceil at_least_zero abs sign sqrt exp sin cos tan cot asin acos degrees ln log10 log2 log \
        power width_bucket to_char row_key extract date_part || upper lower initcap chr right to_hex \
        like_escape regexp_like regexp_count regexp_instr regexp_match";
    let database = Database::new();
    let meaning = |condition: &[u8]| {
        // The version, the table and one condition; then rows without columns, an order or a limit.
        let bytes = [&[2, 1, 1], condition, &[1, 0, 0, 0]].concat();
        match &database.planner.decode(&bytes, &database.catalog).unwrap().filter[0] {
            Expr::ScalarFunction(call) => call.name().to_owned(),
            Expr::BinaryExpr(binary) => binary.op.to_string(),
            other => panic!("{other}"),
        }
    };
    let operators = Vec::from_iter((32..47).map(|tag| meaning(&[tag, 128, 128])));
    assert_eq!(operators.join(","), OPERATORS);
    assert_eq!(Vec::from_iter((64..128).map(|tag| meaning(&[tag, 0]))).join(" "), FUNCTIONS);
}

/// A view's state table has a column for each measure, so two must not become one in a later release.
#[test]
fn a_count_of_times_is_not_one_of_their_texts() {
    let query = Database::new().query("SELECT count(ts::time) a, count(ts::time::text) b FROM r");
    let shape = &query.fragments[0].shape;
    assert!(matches!(shape, tallyfold_sql::Shape::Groups { measures, .. } if measures.len() == 2));
}
