//! Holds expressions to PostgreSQL's values, on a grid of edge cases and on a list of known traps.

pub mod cases;
pub mod grid;

use anyhow::{Result, bail};
use tallyfold_model::Code;

use crate::{
    cluster::{Cluster, text},
    random::Postgres,
};

/// What a statement gave.
#[derive(Clone, Debug, PartialEq)]
enum Outcome {
    /// The rows, as `a b; c d`.
    Rows(String),
    /// An error. From PostgreSQL, it is the SQLSTATE.
    Error(String),
}

async fn from_cluster(cluster: &Cluster, sql: &str) -> Result<Outcome> {
    match cluster.ask(sql, None).await {
        Ok(reply) => {
            let line = |row: &Vec<_>| row.iter().map(text).collect::<Vec<_>>().join(" ");
            Ok(Outcome::Rows(reply.rows.iter().map(line).collect::<Vec<_>>().join("; ")))
        }
        Err(error) if error.code == Code::Internal => bail!("{sql}: {error}"),
        Err(error) => Ok(Outcome::Error(error.message)),
    }
}

/// Runs all the statements in one session, with PostgreSQL's own aggregates.
fn from_postgres(postgres: &Postgres, statements: &[String]) -> Result<Vec<Outcome>> {
    let mut script = String::from(include_str!("outcome.sql"));
    for sql in statements {
        script += &format!("SELECT pg_temp.outcome($statement${sql}$statement$);\n");
    }
    let outcome = |row: Vec<String>| {
        let (rows, sqlstate): (Option<String>, String) = serde_json::from_str(&row[0])?;
        Ok(rows.map_or(Outcome::Error(sqlstate), Outcome::Rows))
    };
    postgres.run(&script)?.into_iter().map(outcome).collect()
}
