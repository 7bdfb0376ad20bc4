//! Questions and their answers, as PostgreSQL would give them.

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
    assert!(answer.starts_with("overloaded"), "{answer}");
}

/// A test's thread has as small a stack as a node's.
#[tokio::test]
async fn no_statement_overflows_the_stack_or_runs_away() {
    let nested = |open: &str, close: &str, times: usize| {
        format!("{}feeder{}", open.repeat(times), close.repeat(times))
    };
    let database = Database::new();
    for times in [4, 8, 13, 20, 45, 95, 190, 3000, 100_000] {
        let doubling: String = (1..=times.min(500))
            .map(|n| format!(", t{n} AS (SELECT * FROM t{0} UNION ALL SELECT * FROM t{0})", n - 1))
            .collect();
        let statements = [
            format!("SELECT max({}) FROM r", nested("(", ")", times)),
            format!("SELECT max({}) FROM r", nested("", " * 1", times)),
            format!("SELECT {} FROM r GROUP BY feeder", nested("", " * 1", times)),
            format!("SELECT max({}) FROM r", nested("", "::int", times)),
            format!("SELECT max({}) FROM r", nested("coalesce(", ", 1)", times)),
            format!("SELECT max({}) FROM r", nested("nullif(", ", 1)", times)),
            format!("SELECT max({}) FROM r", nested("abs(CASE WHEN ok THEN ", " END)", times)),
            format!("SELECT count(*) FROM r WHERE {} = 0", nested("id = 1 OR ", "", times)),
            format!("SELECT count(*) FROM r WHERE {} = 0", nested("id / id = 1 OR ", "", times)),
            format!("SELECT count({}) FROM r", nested("(", " BETWEEN 0 AND 1)::int", times)),
            format!(
                "SELECT max(x) FROM {}r{}",
                "(SELECT x % x AS x FROM ".repeat(times),
                ") t".repeat(times)
            )
            .replace("x % x AS x FROM r", "id AS x FROM r"),
            format!("SELECT 1{}", " UNION ALL SELECT 1".repeat(times)),
            format!("SELECT 1 FROM (SELECT 1) t{}", " CROSS JOIN (SELECT 1)".repeat(times)),
            format!("WITH t0 AS (SELECT 1 x){doubling} SELECT count(*) FROM t{}", times.min(500)),
        ];
        for sql in statements {
            let answer = database.ask(&sql).await;
            assert!(!answer.starts_with("internal"), "{sql:.80}: {answer:.200}");
            assert!(times < 3000 || answer.starts_with("too_large"), "{sql:.80}: {answer:.200}");
        }
    }
}
