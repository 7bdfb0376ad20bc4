//! What a client writes: SQL, and session tokens.

use tallyfold_mutate::for_cases;

use crate::{
    MOST_BYTES, QUERIES,
    cluster::{Cluster, TABLE, VIEW, runtime},
};

/// Words that keep a statement well-formed often enough for it to be run.
const WORDS: &str = "id ok n money x word day ts t v NULL true * () 0 -1 0.5 1e308 1e-400 'NaN' '' \
    2147483647 -2147483648 9223372036854775807 -9223372036854775808 18446744073709551615 \
    99999999999999999999999999999999999999 0.00000000000000000000000000000000000001 \
    '9999-12-31' 'é' ARRAY[1] (n,x) $1 x::int n::decimal(38,38) id::timestamp sum(n) (SELECT(1)) \
    sum count min var_pop abs left repeat ntile lead date_bin greatest year microsecond DISTINCT";

#[test]
fn mutated_sql_is_answered_or_refused() {
    let runtime = runtime();
    let cluster = runtime.block_on(Cluster::filled());
    let statements = [&QUERIES[..], &[TABLE, VIEW]].concat();
    let words: Vec<_> = WORDS.split(' ').collect();
    for_cases(600, MOST_BYTES, |mut mutator| {
        let valid = *mutator.pick(&statements);
        let sql = mutator.text(valid, &words);
        runtime.block_on(cluster.ask(&sql, None)).ok();
    });
}

#[test]
fn a_mutated_query_of_the_catalog_is_answered_or_refused() {
    let runtime = runtime();
    let cluster = runtime.block_on(Cluster::filled());
    let statements = [
        "SELECT attname, format_type(atttypid, atttypmod), d.description FROM pg_attribute a \
         LEFT JOIN pg_description d ON d.objoid = a.attrelid WHERE attrelid = 't'::regclass ORDER BY 1",
        "SELECT quote_ident(relname), (SELECT nspname FROM pg_namespace n WHERE n.oid = relnamespace) \
         FROM pg_class WHERE relkind = ANY('{r,m}') UNION SELECT max(conname), version() FROM pg_constraint",
        "SELECT s, count(*), tallyfold_missing() FROM generate_series(now(), now() + '1 day'::interval, '1 hour') s, \
         generate_series(9, 1, -2) g, (SELECT max(n) AS n FROM t) m WHERE n < g GROUP BY 1",
    ];
    for sql in statements {
        runtime.block_on(cluster.ask(sql, None)).expect(sql);
    }
    let words: Vec<_> = WORDS.split(' ').collect();
    for_cases(200, MOST_BYTES, |mut mutator| {
        let valid = *mutator.pick(&statements);
        runtime.block_on(cluster.ask(&mutator.text(valid, &words), None)).ok();
    });
}

#[test]
fn a_mutated_session_is_honoured_or_refused() {
    let runtime = runtime();
    let cluster = runtime.block_on(Cluster::filled());
    let ask = |session| runtime.block_on(cluster.ask("SELECT count(*) FROM t", Some(session)));
    let valid = "s9.0-3.1-5";
    ask(valid.into()).unwrap();
    let words = ["", "0", "7", "4294967295", "18446744073709551615", "s0", "s18446744073709551615"];
    for_cases(60, MOST_BYTES, |mut mutator| drop(ask(mutator.text(valid, &words))));
}

#[test]
fn a_sort_may_be_asked_for_no_rows() {
    runtime().block_on(async {
        let cluster = Cluster::filled().await;
        for sql in [
            "SELECT word, count(*) FROM t GROUP BY 1 ORDER BY 2 LIMIT 0",
            "SELECT id FROM t ORDER BY x LIMIT 0",
            "SELECT * FROM (SELECT word FROM t GROUP BY 1 ORDER BY 1 LIMIT 2) LIMIT 0",
            "SELECT * FROM (SELECT word FROM t GROUP BY 1 ORDER BY 1 LIMIT 0) LIMIT 2",
            "SELECT * FROM (SELECT word FROM t GROUP BY 1 ORDER BY 1 LIMIT 2) LIMIT 1 OFFSET 2",
        ] {
            let answer = cluster.ask(sql, None).await.expect(sql);
            let answer: serde_json::Value = serde_json::from_slice(&answer).unwrap();
            assert_eq!(answer["rows"], serde_json::json!([]), "{sql}");
        }
    });
}
