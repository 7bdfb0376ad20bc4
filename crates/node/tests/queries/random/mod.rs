//! Random tables, views and queries, all drawn from one seed.
//!
//! The same queries are asked again after each round of batches, so whatever a cluster remembers
//! from one round is put to the test in the next. Some come while the rollups still lag.

pub mod aggregates;
pub mod joins;
pub mod nested;
mod postgres;
mod query;
mod rows;
mod scalar;
mod second;
mod table;
mod verdict;

use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance, seq::SliceRandom};
use tallyfold_model::Snapshot;

pub use self::postgres::Postgres;
use self::{query::Shape, table::Table};
use crate::cluster::{Cluster, PLAIN, Reply, SETUPS, catch_up};

const ROUNDS: usize = 3;
const VIEWS: usize = 2;
const QUERIES: usize = 24;
const EXPRESSIONS: usize = 8;
const STREAMS: usize = 12;

fn pick<T: Clone>(chance: &mut Chance, among: &[T]) -> T {
    among[chance.random_range(0..among.len())].clone()
}

pub async fn run(seed: u64, postgres: Option<Postgres>) -> Result<()> {
    let chance = &mut Chance::seed_from_u64(seed);
    let table = Table::draw(chance);
    let views: Vec<_> = (0..VIEWS).map(|_| Shape::view(chance, &table)).collect();
    let mut queries: Vec<_> = (0..QUERIES).map(|_| query::draw(chance, &table, &views)).collect();
    queries.extend((0..EXPRESSIONS).map(|_| scalar::query(chance)));
    queries.extend((0..EXPRESSIONS).map(|_| scalar::query_of_time(chance)));
    let create_view =
        |(nth, view): (_, &Shape)| format!("CREATE MATERIALIZED VIEW v{nth} AS {view}");
    let mut schema = vec![format!("CREATE TABLE t ({}) WITH ({})", table.columns(), table.options)];
    schema.extend(views.iter().enumerate().map(create_view));

    let outcome = play(chance, &table, &schema, &queries, postgres).await;
    outcome.with_context(|| format!("SEEDS={seed}..{}\n{};\n", seed + 1, schema.join(";\n")))
}

/// The same for queries whose rows are streamed.
pub async fn run_streams(seed: u64, postgres: Option<Postgres>) -> Result<()> {
    run_drawn(seed, postgres, rows::draw).await
}

/// The same for aggregates of aggregates.
pub async fn run_second_aggregates(seed: u64) -> Result<()> {
    run_drawn(seed, None, |chance, _| second::draw(chance)).await
}

async fn run_drawn(
    seed: u64,
    postgres: Option<Postgres>,
    draw: fn(&mut Chance, &Table) -> String,
) -> Result<()> {
    let chance = &mut Chance::seed_from_u64(seed);
    let table = Table::draw(chance);
    let queries: Vec<_> = (0..STREAMS).map(|_| draw(chance, &table)).collect();
    let create = format!("CREATE TABLE t ({}) WITH ({})", table.columns(), table.options);
    let outcome = play(chance, &table, std::slice::from_ref(&create), &queries, postgres).await;
    outcome.with_context(|| format!("SEEDS={seed}..{}\n{create};\n", seed + 1))
}

/// Each statement of `schema` comes before a round, so that later views meet old data.
async fn play(
    chance: &mut Chance,
    table: &Table,
    schema: &[String],
    queries: &[String],
    postgres: Option<Postgres>,
) -> Result<()> {
    let mut clusters = Vec::new();
    for setup in [&PLAIN].into_iter().chain(SETUPS) {
        clusters.push(Cluster::start(setup).await);
    }
    if let Some(postgres) = &postgres {
        // A column of ours holds instants.
        let columns = table.columns().replace("TIMESTAMP", "TIMESTAMPTZ");
        postgres.run(&format!("CREATE TABLE t ({columns})"))?;
    }
    let (mut sent, mut past) = (Vec::new(), Vec::new());
    for round in 0..ROUNDS {
        let fresh = sent.len()..sent.len() + chance.random_range(1..16);
        sent.extend(fresh.clone().map(|_| table.batch(chance)));
        for cluster in &clusters {
            if let Some(statement) = schema.get(round) {
                cluster.ask(statement, None).await?;
            }
        }
        catch_up().await;
        for cluster in &clusters {
            let retries: Vec<_> = (0..3).map(|_| chance.random_range(0..sent.len())).collect();
            let mut order: Vec<_> = fresh.clone().chain(retries).collect();
            order.shuffle(chance);
            for seq in order {
                cluster.save("t", &sent[seq].producer, seq as u64, &sent[seq].csv).await?;
            }
        }
        if let Some(postgres) = &postgres {
            sent[fresh].iter().try_for_each(|batch| postgres.copy(&batch.csv))?;
        }
        for (nth, sql) in queries.iter().enumerate() {
            if nth == 4 {
                catch_up().await;
            }
            let truth = postgres.as_ref().map(|postgres| postgres.run(sql)).transpose()?;
            let replies = ask_all(&clusters, sql, truth.as_deref()).await;
            let replies = replies.with_context(|| format!("round {round}: {sql}\n"))?;
            if chance.random_ratio(1, 8) {
                past.push((sql, replies));
            }
        }
    }
    for (sql, replies) in past {
        for (cluster, then) in clusters.iter().zip(replies) {
            let again = look_back(cluster, sql, then.snapshot).await?;
            let place = || format!("{}, looking back: {sql}\n", cluster.setup.name);
            verdict::same_bits(&again, &then).with_context(place)?;
        }
    }
    Ok(())
}

/// Holds each cluster to the first, and to PostgreSQL's rows if there are any.
async fn ask_all(
    clusters: &[Cluster],
    sql: &str,
    truth: Option<&[Vec<String>]>,
) -> Result<Vec<Reply>> {
    let mut replies = Vec::new();
    for cluster in clusters {
        let name = cluster.setup.name;
        let reply = ask(cluster, sql, None).await.context(name)?;
        if let Some(truth) = truth {
            verdict::is_true(&reply, truth, is_ordered(sql)).context(name)?;
        }
        verdict::same_bits(&reply, replies.first().unwrap_or(&reply)).context(name)?;
        replies.push(reply);
    }
    Ok(replies)
}

/// Whether the query as a whole has an order: it names a column `c0`, `c1`, … among its keys.
fn is_ordered(sql: &str) -> bool {
    !sql.ends_with(rows::ANY_ORDER) && (sql.contains(" ORDER BY c") || sql.ends_with(", c0"))
}

/// Rows that may come in any order are sorted, so that replies can be compared.
async fn ask(cluster: &Cluster, sql: &str, as_of: Option<Snapshot>) -> Result<Reply> {
    let mut reply = cluster.ask(sql, as_of).await?;
    if sql.ends_with(rows::ANY_ORDER) {
        reply.rows.sort_by_cached_key(|row| format!("{row:?}"));
    }
    Ok(reply)
}

async fn look_back(cluster: &Cluster, sql: &str, at: Snapshot) -> Result<Reply> {
    let reply = ask(cluster, sql, Some(at)).await?;
    ensure!(reply.snapshot == at, "asked at snapshot {at}, and answered at {}", reply.snapshot);
    Ok(reply)
}
