//! The cases of `cases.txt`. Their answers are written down, so they are checked without
//! PostgreSQL too.

use anyhow::{Result, ensure};

use super::{Outcome, from_cluster, from_postgres};
use crate::{
    cluster::{Cluster, PLAIN},
    random::Postgres,
};

const ERROR: &str = "error";
const REFUSED: &str = "refused";

/// Each statement, and what it must give.
fn cases() -> (Vec<String>, Vec<&'static str>) {
    let lines = include_str!("cases.txt").lines();
    let lines = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
    let case = |line: &'static str| {
        let (sql, expected) = line.rsplit_once(" => ").expect("a case has an arrow");
        let sql = sql.replace('⏎', "\n");
        let is_query = sql.starts_with("SELECT") || sql.starts_with("WITH");
        (if is_query { sql } else { format!("SELECT ({sql})::text") }, expected)
    };
    lines.map(case).unzip()
}

fn shown(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Rows(rows) => rows.replace('\n', "⏎"),
        Outcome::Error(_) => ERROR.into(),
    }
}

pub async fn hold_here() -> Result<()> {
    let cluster = Cluster::start(&PLAIN).await;
    let (statements, expected) = cases();
    let mut misses = String::new();
    for (sql, expected) in statements.iter().zip(expected) {
        let outcome = from_cluster(&cluster, sql).await?;
        if shown(&outcome) != if expected == REFUSED { ERROR } else { expected } {
            misses += &format!("{sql}\n  expected {expected}, got {outcome:?}\n");
        }
    }
    ensure!(misses.is_empty(), "{misses}");
    Ok(())
}

pub async fn hold_in_postgres() -> Result<()> {
    let (statements, expected) = cases();
    let outcomes = from_postgres(&Postgres::start()?, &statements)?;
    let mut misses = String::new();
    for ((sql, expected), outcome) in statements.iter().zip(expected).zip(outcomes) {
        let holds = match expected {
            REFUSED => matches!(outcome, Outcome::Rows(_)),
            _ => shown(&outcome) == expected,
        };
        if !holds {
            misses += &format!("{sql}\n  expected {expected}, got {outcome:?}\n");
        }
    }
    ensure!(misses.is_empty(), "{misses}");
    Ok(())
}
