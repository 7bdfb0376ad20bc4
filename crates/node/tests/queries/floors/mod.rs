//! Late batches below what has expired, once a retention has grown.

mod keyed;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use serde_json::json;
use tallyfold_host::DiskImage;
use tallyfold_ingest::Format;
use tallyfold_ledger::{Clause, Step};
use tallyfold_model::{BatchId, Code, NodeId, Reason, RetentionWatermark, Snapshot};
use tallyfold_node::Writes;
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup},
    state_tables::at,
};

pub const STORIES: &[(&str, Story)] = &[
    ("late_batches_count_once_under_changing_retentions", || seeds("batch").boxed_local()),
    ("late_rows_count_once_under_changing_retentions", || seeds("row").boxed_local()),
    ("a_folded_row_is_looked_back_at_and_no_replacement_revives_it", || folded(true).boxed_local()),
    ("no_replacement_of_an_earlier_batch_reaches_below_its_floor", || folded(false).boxed_local()),
    ("a_transaction_that_leaves_a_floor_hides_none_of_its_rows", || own_rows().boxed_local()),
    ("a_file_that_is_cut_anew_revives_no_row", || cut_anew().boxed_local()),
    ("another_change_to_the_catalog_leaves_no_floor", || other_change().boxed_local()),
    ("an_inherited_floor_calls_no_young_row_expired", || inherited().boxed_local()),
    ("late_keyed_rows_count_and_expired_ones_are_no_rivals", || keyed::seeds().boxed_local()),
    ("a_row_that_may_have_a_lower_version_refuses_its_batch", || keyed::versioned().boxed_local()),
    ("a_row_that_a_view_may_have_refuses_its_batch_until_that_goes", || {
        keyed::outlived().boxed_local()
    }),
    ("a_given_up_keyed_batch_returns_without_its_expired_rows", || keyed::given_up().boxed_local()),
    ("no_other_batch_is_cut_at_a_floor", || keyed::sparse().boxed_local()),
];

const SETUP: Setup = Setup {
    name: "floors",
    nodes: 3,
    sites: 3,
    tune: |it| {
        (it.ledger.epoch_batches, it.ledger.detailed_batches) = (4, 16);
        it.store.segment_batches = 4;
        it.ingest.erase_within = Duration::from_secs(90);
    },
};
const HOUR: i64 = 3600;

struct Batch {
    /// The age of each row as it was sent, in hours. Each is half an hour younger, so that no run reaches it.
    ages: Vec<i64>,
    /// Those that the table still has, and those that its view has folded.
    kept: Vec<i64>,
    folded: Vec<i64>,
    has_expired: bool,
}

struct World {
    cluster: Cluster,
    chance: Chance,
    is_by_row: bool,
    batches: Vec<Batch>,
    /// How many rows some snapshots had.
    counts: Vec<(Snapshot, usize)>,
}

async fn start(expiry: &str) -> Result<Cluster> {
    let cluster = Cluster::start(&SETUP).await;
    let options = format!("time_column = 'ts', retention = '1 day', expiry = '{expiry}'");
    for sql in [
        &format!("CREATE TABLE t (nth INT, ts TIMESTAMP) WITH ({options})"),
        "CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT nth, count(*) FROM t GROUP BY 1",
    ] {
        cluster.ask(sql, None).await?;
    }
    Ok(cluster)
}

async fn folded(is_cut: bool) -> Result<()> {
    let (cluster, view) = (start("row").await?, "SELECT * FROM v ORDER BY 1");
    let young = format!("nth,ts\n1,{}\n", at(0));
    let both = format!("{young}0,{}\n", at(-5 * HOUR));
    // After a restore, too, the replaced batch does not span the row that has expired.
    cluster.save("t", "p0", 0, if is_cut { &both } else { &young }).await?;
    if !is_cut {
        cluster.save("t", "old", 0, &format!("nth,ts\n0,{}", at(-5 * HOUR))).await?;
    }
    let then = cluster.ledger.newest().await?;
    for retention in ["2 hours", "forever"] {
        cluster.ask(&format!("ALTER TABLE t SET (retention = '{retention}')"), None).await?;
        sleep(Duration::from_secs(10)).await;
        ensure!(cluster.ask(view, Some(then)).await?.rows == [[0, 1], [1, 1]]);
    }
    for (csv, due) in [(both, Err(Code::Conflict)), (young, Ok(()))] {
        let outcome = cluster
            .intake(0)
            .save_with(
                "t",
                identity(1),
                Some(&Clause::Replaces(identity(0))),
                Format::Csv,
                csv.into(),
            )
            .await;
        ensure!(outcome.as_ref().map(drop).map_err(|error| error.code) == due, "{outcome:?}");
        ensure!(cluster.ask(view, None).await?.rows == [[0, 1], [1, 1]]);
    }
    Ok(())
}

async fn cut_anew() -> Result<()> {
    let (cluster, file) = (start("row").await?, "load~a.csv~1f~0");
    let [old, young] = [(0, -5 * HOUR), (1, 0)].map(|(nth, time)| format!("\n{nth},{}", at(time)));
    cluster.save("t", file, 0, &format!("nth,ts{old}{old}")).await?;
    cluster.save("t", file, 2, &format!("nth,ts{old}")).await?;
    cluster.ask("ALTER TABLE t SET (retention = '2 hours')", None).await?;
    sleep(Duration::from_secs(10)).await;
    cluster.ask("ALTER TABLE t SET (retention = 'forever')", None).await?;
    // Its last row was never loaded, and the ledger cannot tell whether that is a young one.
    let beyond = cluster.save("t", file, 1, &format!("nth,ts{old}{young}{old}")).await;
    ensure!(beyond.as_ref().is_err_and(|it| it.is(Reason::MayRepeatExpired)), "{beyond:?}");
    ensure!(cluster.save("t", file, 1, &format!("nth,ts{old}{young}")).await?.expired_rows == 1);
    ensure!(cluster.ask("SELECT * FROM v ORDER BY 1", None).await?.rows == [[0, 3], [1, 1]]);
    Ok(())
}

async fn other_change() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let options = "time_column = 'ts', retention = '3 seconds'";
    cluster.ask(&format!("CREATE TABLE t (ts TIMESTAMP) WITH ({options})"), None).await?;
    cluster.save("t", "p", 0, &format!("ts\n{}", at(20))).await?;
    sleep(Duration::from_secs(30)).await;
    cluster.ask("CREATE VIEW plain AS SELECT 1", None).await?;
    let table = cluster.ledger.catalog().table("t")?.clone();
    ensure!(RetentionWatermark::NONE < table.watermark && table.losses.is_empty(), "{table:?}");
    Ok(())
}

async fn inherited() -> Result<()> {
    let cluster = start("row").await?;
    cluster.ask("ALTER TABLE t SET (retention = 'forever')", None).await?;
    let step = Step::InheritFloor(cluster.ledger.catalog().table("t")?.id, RetentionWatermark(0));
    cluster.ledger.transact(step.into()).await?;
    for (last, due) in [("1969-02-02", Code::Expired), ("2026-01-01", Code::Conflict)] {
        let outcome =
            cluster.save("t", "load~a.csv~1f~0", 0, &format!("ts\n1969-01-01\n{last}")).await;
        let refusal = outcome.err().context("it is saved")?;
        ensure!(refusal.code == due && refusal.is(Reason::MayRepeatExpired), "{refusal:?}");
    }
    Ok(())
}

async fn own_rows() -> Result<()> {
    let (cluster, mut writes) = (start("row").await?, Writes::default());
    cluster.ask("DROP MATERIALIZED VIEW v PURGE", None).await?;
    cluster.ask("ALTER TABLE t SET (retention = '2 hours')", None).await?;
    let insert = format!("INSERT INTO t VALUES (1, '{}'), (2, '{}')", at(-5 * HOUR), at(0));
    for sql in ["ALTER TABLE t SET (retention = 'forever')", &insert] {
        cluster.put_in(0, &mut writes, QueryRequest::new(sql)).await?;
    }
    cluster.save("t", "p", 0, &format!("ts\n{}\n{}", at(-3 * HOUR), at(0))).await?;
    sleep(Duration::from_secs(10)).await;
    let outcome = cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await;
    ensure!(outcome.as_ref().is_err_and(|it| it.code == Code::Expired), "{outcome:?}");
    Ok(())
}

async fn seeds(expiry: &str) -> Result<()> {
    for seed in 0..4 {
        let cluster = start(expiry).await?;
        let (chance, is_by_row) = (Chance::seed_from_u64(seed), expiry == "row");
        let mut world =
            World { cluster, chance, is_by_row, batches: Vec::new(), counts: Vec::new() };
        for step in 0..100 {
            world.step().await.with_context(|| format!("seed {seed}, step {step}"))?;
        }
    }
    Ok(())
}

fn identity(nth: usize) -> BatchId {
    BatchId { producer: format!("p{}", nth % 3), seq: nth as u64 / 3 }
}

impl World {
    async fn step(&mut self) -> Result<()> {
        let earlier = self.chance.random_range(0..self.batches.len().max(1));
        match self.chance.random_range(0..20) {
            _ if self.batches.is_empty() => self.save().await?,
            0..2 => self.shorten_for_a_while().await?,
            2..5 => self.replay(earlier).await?,
            5..7 => self.retract(earlier).await?,
            7 => self.cluster.lose_power(NodeId(1)).await,
            8 => {
                sleep(Duration::from_secs(10)).await;
                self.cluster.restart_from(NodeId(2), DiskImage::default()).await;
                sleep(Duration::from_secs(10)).await;
            }
            _ => self.save().await?,
        }
        self.check().await
    }

    /// Says whether it was a duplicate.
    async fn send(&self, nth: usize) -> Result<bool, Code> {
        let row = |age| format!("{nth},{}\n", at(HOUR / 2 - age * HOUR));
        let csv = format!("nth,ts\n{}", String::from_iter(self.batches[nth].ages.iter().map(row)));
        let BatchId { producer, seq } = identity(nth);
        let receipt = self.cluster.save("t", &producer, seq, &csv).await;
        receipt.map(|it| it.duplicate).map_err(|error| error.code)
    }

    async fn save(&mut self) -> Result<()> {
        let rows = self.chance.random_range(1..4);
        let ages = Vec::from_iter((0..rows).map(|_| self.chance.random_range(1..12)));
        let (kept, folded) = (ages.clone(), Vec::new());
        self.batches.push(Batch { ages, kept, folded, has_expired: false });
        let outcome = self.send(self.batches.len() - 1).await;
        ensure!(outcome == Ok(false), "a new batch gets {outcome:?}");
        Ok(())
    }

    async fn replay(&self, nth: usize) -> Result<()> {
        let outcome = self.send(nth).await;
        let due = if self.batches[nth].has_expired { Err(Code::Expired) } else { Ok(true) };
        ensure!(outcome == due, "batch {nth} gets {outcome:?}, and not {due:?}");
        Ok(())
    }

    async fn retract(&mut self, nth: usize) -> Result<()> {
        let (outcome, batch) =
            (self.cluster.intake(0).retract("t", &identity(nth)).await, &mut self.batches[nth]);
        ensure!(outcome.is_err() == batch.has_expired, "the retraction of {nth} gets {outcome:?}");
        batch.kept.clear();
        Ok(())
    }

    async fn shorten_for_a_while(&mut self) -> Result<()> {
        let hours = self.chance.random_range(1..11);
        let longer = ["1 day", "10 years", "forever"][self.chance.random_range(0..3)];
        self.cluster.ask(&format!("ALTER TABLE t SET (retention = '{hours} hours')"), None).await?;
        sleep(Duration::from_secs(20)).await;
        for batch in &mut self.batches {
            batch.has_expired |= batch.ages.iter().all(|&age| hours < age);
            let goes = |age: &mut i64| batch.has_expired || self.is_by_row && hours < *age;
            batch.folded.extend(batch.kept.extract_if(.., goes));
        }
        self.check().await.context("under the shorter retention")?;
        let last = self.counts.len() - 1;
        self.cluster.ask(&format!("ALTER TABLE t SET (retention = '{longer}')"), None).await?;
        ensure!(self.look_back(last).await?, "a longer retention bars a look back");
        Ok(())
    }

    async fn check(&mut self) -> Result<()> {
        let due = |count: fn(&Batch) -> usize| {
            let counts = self.batches.iter().map(count).enumerate();
            json!(Vec::from_iter(counts.filter(|&(_, count)| count > 0)))
        };
        let (of_table, of_view) =
            (due(|it| it.kept.len()), due(|it| it.kept.len() + it.folded.len()));
        let distinct = self.batches.iter().filter(|it| !it.kept.is_empty()).count();
        let rows = self.batches.iter().map(|it| it.kept.len()).sum();
        for (sql, due) in [
            ("SELECT nth, count(*) FROM t GROUP BY 1 ORDER BY 1", &of_table),
            ("SELECT nth, count(ts) FROM t WHERE nth + 1 > 0 GROUP BY 1 ORDER BY 1", &of_table),
            ("SELECT count(DISTINCT nth) FROM t", &json!([[distinct]])),
            ("SELECT * FROM v ORDER BY 1", &of_view),
        ] {
            let reply = self.cluster.ask(sql, None).await.context(sql)?;
            ensure!(json!(reply.rows) == *due, "{sql} gives {}, and not {due}", json!(reply.rows));
            self.counts.push((reply.snapshot, rows));
        }
        let earlier = self.chance.random_range(0..self.counts.len());
        self.look_back(earlier).await.map(drop)
    }

    /// Says whether it was answered.
    async fn look_back(&self, nth: usize) -> Result<bool> {
        let (snapshot, rows) = self.counts[nth];
        match self.cluster.ask("SELECT count(*) FROM t", Some(snapshot)).await {
            Err(error) if error.code == Code::Expired => Ok(false),
            reply => {
                let counted = json!(reply?.rows);
                ensure!(
                    counted == json!([[rows]]),
                    "{snapshot} had {rows} rows, and has {counted}"
                );
                Ok(true)
            }
        }
    }
}
