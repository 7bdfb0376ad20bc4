//! What is sent to the workers, and what each column promises.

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
