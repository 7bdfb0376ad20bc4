//! Runs a sqllogictest file.
//!
//! All that a file does is done twice: on the cluster under test, and on the [`PLAIN`] one, which
//! has no tree and keeps no rollup. The two must always agree, so a file need not spell out a result
//! just to show that a shortcut does not change it. These stand in the place of SQL:
//!
//! | first line | then | does |
//! | --- | --- | --- |
//! | `SAVE table producer seq` | CSV | saves a batch; gives `saved` or `duplicate` |
//! | `SPREAD table producer` | CSV | saves each row as a batch of a producer of its own |
//! | `FILL table producer` | a query | spreads its rows likewise, a thousand to a batch |
//! | `CATCH UP` | | lets the rollups take in every batch |
//! | `WAIT seconds` | | lets time pass |
//! | `MARK name` | | names the newest snapshot |
//! | `AS OF name` | a query | asks at that snapshot |
//! | `AFRESH` | a query | asks without the cache |
//! | `COLUMNS` | a query | gives the name, type and bound of each column |
//! | `COMPARE` | a query a line | asks each, and demands some rows |
//! | `FITS` | a query a line | the same; once caught up, a rollup must answer, and no row be scanned |

use std::{collections::BTreeMap, future::ready, path::Path, time::Duration};

use anyhow::anyhow;
use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType, Runner};
use tallyfold_model::{Result, Snapshot};
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use crate::cluster::{Cluster, Column, PLAIN, Reply, Setup, catch_up, text};

type Rows = Vec<Vec<String>>;

pub async fn run(file: &Path, setup: &'static Setup) -> anyhow::Result<()> {
    let (tested, plain) = (Side::start(setup).await, Side::start(&PLAIN).await);
    let mut pair = Some(Pair { tested, plain, is_caught_up: false });
    let mut runner = Runner::new(|| ready(Ok(pair.take().expect("a file has one connection"))));
    let mut failures = Vec::new();
    for record in sqllogictest::parse_file(file)? {
        failures.extend(runner.run_async(record).await.err().map(|error| error.to_string()));
    }
    if failures.is_empty() { Ok(()) } else { Err(anyhow!(failures.join("\n"))) }
}

/// One cluster, with its own numbers for the snapshots that have names.
struct Side {
    cluster: Cluster,
    marks: BTreeMap<String, Snapshot>,
}

impl Side {
    async fn start(setup: &'static Setup) -> Self {
        Self { cluster: Cluster::start(setup).await, marks: BTreeMap::new() }
    }

    async fn run(&mut self, step: &str) -> Result<Rows> {
        let (first, rest) = step.split_once('\n').unwrap_or((step, ""));
        let cluster = &self.cluster;
        Ok(match first.split(' ').collect::<Vec<_>>()[..] {
            ["SAVE", table, producer, seq] => {
                let receipt = cluster.save(table, producer, seq.parse().unwrap(), rest).await?;
                vec![vec![if receipt.duplicate { "duplicate" } else { "saved" }.into()]]
            }
            ["SPREAD", table, producer] => {
                spread(cluster, table, producer, rest.lines().map(String::from).collect(), 1)
                    .await?
            }
            ["FILL", table, producer] => {
                let reply = cluster.ask(rest, None).await?;
                let header = reply.columns.iter().map(|column| column.name.clone()).collect();
                let csv = [header].into_iter().chain(rows(reply)).map(|row| row.join(","));
                spread(cluster, table, producer, csv.collect(), 1000).await?
            }
            ["MARK", name] => {
                self.marks.insert(name.into(), cluster.ask("SELECT 1", None).await?.snapshot);
                Vec::new()
            }
            ["AS", "OF", name] => rows(cluster.ask(rest, Some(self.marks[name])).await?),
            ["AFRESH"] => {
                rows(cluster.put(QueryRequest { cache: false, ..QueryRequest::new(rest) }).await?)
            }
            ["COLUMNS"] => cluster.ask(rest, None).await?.columns.iter().map(describe).collect(),
            _ => rows(cluster.ask(step, None).await?),
        })
    }
}

async fn spread(
    cluster: &Cluster,
    table: &str,
    producer: &str,
    csv: Vec<String>,
    rows_a_batch: usize,
) -> Result<Rows> {
    for (nth, rows) in csv[1..].chunks(rows_a_batch).enumerate() {
        let batch = format!("{}\n{}", csv[0], rows.join("\n"));
        cluster.save(table, &format!("{producer}{nth}"), 0, &batch).await?;
    }
    Ok(Vec::new())
}

fn rows(reply: Reply) -> Rows {
    reply.rows.iter().map(|row| row.iter().map(text).collect()).collect()
}

fn describe(Column { name, type_name, exact, bound }: &Column) -> Vec<String> {
    let bound = ["kind", "epsilon", "confidence"].iter().filter_map(|part| bound.get(part));
    let words = [name.clone(), type_name.clone()].into_iter();
    words.chain(exact.then(|| "exact".into())).chain(bound.map(text)).collect()
}

struct Pair {
    tested: Side,
    plain: Side,
    is_caught_up: bool,
}

/// An error as a file sees it: its code, a colon, and its message.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Failure(String);

impl Pair {
    /// Panics if the two differ, so that a file cannot take that for an error which it expects.
    async fn both(&mut self, step: &str) -> Result<Rows, Failure> {
        let (tested, plain) = (self.tested.run(step).await, self.plain.run(step).await);
        let gist = |outcome: &Result<Rows>| outcome.clone().map_err(|error| error.code);
        assert!(gist(&tested) == gist(&plain), "{step}\ngives {tested:?}\nand not {plain:?}");
        tested.map_err(|error| Failure(format!("{}: {error}", error.code.name())))
    }

    async fn compare(&mut self, queries: &str, must_scan_nothing: bool) -> Result<(), Failure> {
        for query in queries.lines() {
            let fail = |why: &str| Failure(format!("{why}: {query}"));
            if self.both(query).await.map_err(|Failure(why)| fail(&why))?.is_empty() {
                return Err(fail("no rows to compare"));
            }
            // Without the cache, which reads the batches since the last query and not a rollup.
            self.both(&format!("AFRESH\n{query}")).await.map_err(|Failure(why)| fail(&why))?;
            // The disks cannot tell, since they are also read for upkeep.
            let afresh = QueryRequest { cache: false, ..QueryRequest::new(query) };
            if must_scan_nothing {
                let reply = self.tested.cluster.put(afresh).await;
                if !reply.is_ok_and(|reply| reply.stats["rows_scanned"] == 0) {
                    return Err(fail("not answered from a rollup"));
                }
            }
        }
        Ok(())
    }
}

#[async_trait::async_trait]
impl AsyncDB for Pair {
    type Error = Failure;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, step: &str) -> Result<DBOutput<DefaultColumnType>, Failure> {
        let mut rows = Vec::new();
        match step.split_once('\n').unwrap_or((step, "")) {
            ("CATCH UP", _) => {
                catch_up().await;
                self.is_caught_up = true;
            }
            (wait, _) if let Some(seconds) = wait.strip_prefix("WAIT ") => {
                sleep(Duration::from_secs(seconds.parse().unwrap())).await;
            }
            ("COMPARE", queries) => self.compare(queries, false).await?,
            ("FITS", queries) => self.compare(queries, self.is_caught_up).await?,
            _ => {
                self.is_caught_up &=
                    !["SAVE", "SPREAD", "FILL", "CREATE"].iter().any(|it| step.starts_with(it));
                rows = self.both(step).await?;
            }
        }
        if rows.is_empty() {
            return Ok(DBOutput::StatementComplete(0));
        }
        Ok(DBOutput::Rows { types: vec![DefaultColumnType::Any; rows[0].len()], rows })
    }

    async fn shutdown(&mut self) {}
}
