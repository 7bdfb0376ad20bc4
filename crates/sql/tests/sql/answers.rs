//! Queries and their answers, as PostgreSQL would give them.

use tallyfold_sql::Planner;

use crate::harness::{Database, check};

async fn check_answers(cases: &str) {
    let database = Database::new();
    check(cases, async |sql| database.ask(sql).await).await;
}

#[tokio::test]
async fn expressions() {
    check_answers(include_str!("cases/expressions.txt")).await;
}

#[tokio::test]
async fn time() {
    check_answers(include_str!("cases/time.txt")).await;
}

#[tokio::test]
async fn gaps() {
    check_answers(include_str!("cases/gaps.txt")).await;
}

#[tokio::test]
async fn queries() {
    check_answers(include_str!("cases/queries.txt")).await;
}

#[tokio::test]
async fn refusals() {
    check_answers(include_str!("cases/refusals.txt")).await;
}

#[tokio::test]
async fn what_follows_the_aggregate() {
    check_answers(include_str!("cases/results.txt")).await;
}

#[tokio::test]
async fn a_full_memory_budget_is_an_error_and_not_a_shorter_answer() {
    let database = Database::with(Planner::new(64, None));
    let answer = database
        .ask("SELECT n, count(*) FROM (SELECT count(*) n FROM r GROUP BY id) g GROUP BY n")
        .await;
    assert!(answer.starts_with("too_large"), "{answer}");
}

/// A fragment is decoded outside any sandbox. A test's thread has as small a stack as a node's.
#[tokio::test]
async fn what_is_sent_to_the_rows_is_bounded() {
    let database = Database::new();
    let through_subqueries = |value: &str, times: usize| {
        let open = format!("(SELECT {value} AS id FROM ").repeat(times);
        format!("SELECT max(id) FROM {open}r{}", ") t".repeat(times))
    };
    let list = |count| format!("SELECT max(greatest(id{})) FROM r", ", 0".repeat(count));
    let hundred_deep = format!("id{}", " * 1".repeat(100));
    let case = "CASE WHEN NULL THEN 0 ELSE id END";
    let cases = [
        (list(32_000), list(40_000)),
        (through_subqueries("greatest(id, id)", 8), through_subqueries("greatest(id, id)", 16)),
        (through_subqueries(&hundred_deep, 2), through_subqueries(&hundred_deep, 3)),
        (through_subqueries(case, 10), through_subqueries(case, 20)),
    ];
    for (within, beyond) in cases {
        let answer = database.ask(&within).await;
        assert!(answer.parse::<i64>().is_ok(), "{within:.80}: {answer:.200}");
        let answer = database.ask(&beyond).await;
        assert!(answer.starts_with("too_large"), "{beyond:.80}: {answer:.200}");
    }
}

/// If each level doubled the time, these would take days.
#[tokio::test]
async fn deeply_nested_calls_are_answered() {
    let database = Database::new();
    for (function, rest) in [
        ("lower", ""),
        ("replace", ", 'x', 'y'"),
        ("concat", ", ''"),
        ("greatest", ", ''"),
        ("coalesce", ", ''"),
        ("nullif", ", ''"),
    ] {
        let value = format!(
            "{}district{}",
            format!("{function}(").repeat(40),
            format!("{rest})").repeat(40)
        );
        assert_eq!(
            database.ask(&format!("SELECT max({value}) FROM r WHERE id = 1")).await,
            "a",
            "{function}"
        );
    }
}
