//! A keyed table whose meters are corrected, retracted, deleted, and moved from collector to collector.
//!
//! The collectors race for each new meter, and send through any node, so most nodes know stale owners.
//! An editor's batches have parts in every partition, so that some owner is often away. The seed says
//! whether the key has the time, and whether there is a version. [`record`] judges what they all saw.

mod record;

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use arrow::{
    array::AsArray,
    datatypes::{Int64Type, TimestampMicrosecondType},
};
use futures::{
    TryStreamExt,
    future::{try_join_all, try_join4},
};
use parking_lot::Mutex;
use tallyfold_client::{Failure, OnUnreachable, QueryRequest};
use tallyfold_host::Machine;
use tallyfold_ingest::{Format, Permit};
use tallyfold_ledger::Clause;
use tallyfold_model::{BatchId, NodeId, Snapshot};
use tallyfold_node::{Caller, Front, Node};
use tallyfold_workload::faults::Gateways;
use tokio::time::{Instant, sleep, timeout};

use self::record::{Record, Row, SECOND, Shape, Sought};
use crate::{
    audit,
    world::{SITES, World},
};

/// Seeds from here on have these clients beside the others.
pub const FIRST_SEED: u64 = 9_000_000;
const TABLE: &str = "keyed";
const COLLECTORS: u64 = 4;
const FIRST_METERS: u64 = 12;
/// The meters that the collectors race for, and those that are deleted, are numbered from here.
const FIRST_NEW_METER: i64 = 100;
const FIRST_DELETED_METER: i64 = 10_000;
const PATIENCE: Duration = Duration::from_secs(8);

/// The clients of the table.
pub struct Keyed {
    world: World,
    /// With the time then, in whole seconds.
    began: (Instant, i64),
    /// The collector of each of the first meters.
    collectors: Mutex<Vec<u64>>,
    record: Mutex<Record>,
}

impl Keyed {
    /// Keeps the table busy for as long as `trouble` lasts, and then checks the record.
    pub async fn during(world: &World, trouble: impl Future<Output = Result<()>>) -> Result<()> {
        let shape = Shape { has_time: world.draw(4) > 0, has_version: world.draw(2) == 0 };
        for sql in shape.schema() {
            world.ask(0, QueryRequest::new(sql)).await?;
        }
        let keyed = Self {
            world: world.clone(),
            began: (Instant::now(), world.machine(NodeId(0)).wall_clock_micros() / SECOND),
            collectors: Vec::from_iter((0..FIRST_METERS).map(|meter| meter % COLLECTORS)).into(),
            record: Record::new(shape).into(),
        };
        let (trouble_ends, has_ended) = tokio::sync::watch::channel(false);
        let goes_on = || !*has_ended.borrow();
        let collectors = try_join_all((0..COLLECTORS).map(|it| keyed.collect(it, &goes_on)));
        let clients = try_join4(
            collectors,
            keyed.edit(&goes_on),
            keyed.delete(&goes_on),
            keyed.read(&goes_on),
        );
        // Every batch is sent until it is acknowledged, so that the end has none in doubt.
        let trouble = async {
            trouble.await?;
            trouble_ends.send_replace(true);
            sleep(audit::PATIENCE).await;
            bail!("a batch of the keyed table is never saved")
        };
        tokio::select! {
            biased;
            outcome = clients => drop(outcome?),
            failure = trouble => return failure,
        }
        keyed.audit().await
    }

    fn now(&self) -> i64 {
        self.began.1 + self.began.0.elapsed().as_secs() as i64
    }

    fn draw(&self, end: i64) -> i64 {
        self.world.draw(end.max(1) as u64) as i64
    }

    fn row(&self, meter: i64, time: i64) -> Row {
        let version = Some(self.draw(3)).filter(|&version| version > 0);
        Row { meter, time, v: self.draw(1_000_000), version }
    }

    /// A row for some time so far.
    fn correction(&self, meter: i64) -> Row {
        self.row(meter, self.now() - self.draw(self.now() - self.began.1 + 1))
    }

    async fn rest(&self, longest_ms: u64) {
        sleep(Duration::from_millis(self.world.draw(longest_ms))).await;
    }

    fn any_node(&self) -> usize {
        self.world.pick(&self.world.all(|_| true)).map_or(0, |node| node.0 as usize)
    }

    /// Repeats a request at any node until it is answered.
    async fn insist<T, Reply>(&self, request: impl Fn(Node) -> Reply) -> Result<T>
    where
        Reply: Future<Output = tallyfold_model::Result<T>>,
    {
        loop {
            let asking = self.world.visit_node(self.any_node(), async |node| request(node).await);
            match timeout(PATIENCE, asking).await {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(failure)) if !failure.is_retryable() => bail!("{failure}"),
                _ => self.rest(400).await,
            }
        }
    }

    async fn save(&self, batch: BatchId, rows: Vec<Row>, replaces: Option<BatchId>) -> Result<()> {
        let csv = Row::csv(&rows);
        let clause = replaces.clone().map(Clause::Replaces);
        let saving = |node: Node| {
            let (batch, clause, csv) = (batch.clone(), clause.clone(), csv.clone().into());
            async move {
                node.intake()?.save_with(TABLE, batch, clause.as_ref(), Format::Csv, csv).await
            }
        };
        let receipt = self.insist(saving).await.with_context(|| format!("batch {batch}"))?;
        if self.draw(8) == 0 {
            let again = self.insist(saving).await.with_context(|| format!("replay of {batch}"))?;
            ensure!(again.duplicate && again.snapshot == receipt.snapshot, "{batch}: {again:?}");
        }
        let mut record = self.record.lock();
        record.retractions.extend(replaces.map(|replaced| (replaced, receipt.snapshot)));
        record.batches.insert(batch, (receipt.snapshot, rows));
        Ok(())
    }

    async fn collect(&self, collector: u64, goes_on: &impl Fn() -> bool) -> Result<()> {
        for seq in (0..).take_while(|_| goes_on()) {
            sleep(Duration::from_millis(800)).await;
            self.rest(400).await;
            let now = self.now();
            let own = {
                let mut collectors = self.collectors.lock();
                if self.draw(5) == 0 {
                    collectors[self.draw(FIRST_METERS as i64) as usize] = collector;
                }
                Vec::from_iter(
                    (0..).zip(&*collectors).filter(|(_, it)| **it == collector).map(|it| it.0),
                )
            };
            let mut rows = Vec::from_iter(own.iter().map(|&meter| self.row(meter, now)));
            rows.push(self.row(FIRST_NEW_METER + (now - self.began.1) / 2, now - now % 2));
            rows.extend(self.world.pick(&own).map(|meter| self.correction(meter)));
            // A clock is wrong now and then.
            let wrong = self.world.pick(&own).filter(|_| self.draw(30) == 0);
            rows.extend(
                wrong.map(|meter| self.row(meter, self.began.1 + 86_400 * (1 + self.draw(2)))),
            );
            let deleted = FIRST_DELETED_METER + self.draw(3);
            rows.extend((self.draw(6) == 0).then(|| self.correction(deleted)));
            self.save(BatchId { producer: format!("c{collector}"), seq }, rows, None).await?;
        }
        Ok(())
    }

    async fn edit(&self, goes_on: &impl Fn() -> bool) -> Result<()> {
        let mut last: Option<BatchId> = None;
        for seq in (0..).take_while(|_| goes_on()) {
            self.rest(1500).await;
            let batch = BatchId { producer: "editor".into(), seq };
            let rows = (0..self.draw(12)).map(|_| self.correction(self.draw(FIRST_METERS as i64)));
            match (self.draw(5), last.replace(batch.clone())) {
                (0, Some(earlier)) => {
                    let retracting = |node: Node| {
                        let earlier = earlier.clone();
                        async move { node.intake()?.retract(TABLE, &earlier).await }
                    };
                    let snapshot = self.insist(retracting).await.context("a retraction")?;
                    self.record.lock().retractions.insert(earlier, snapshot);
                    last = None;
                }
                (1, replaced) => self.save(batch, rows.collect(), replaced).await?,
                _ => self.save(batch, rows.collect(), None).await?,
            }
        }
        Ok(())
    }

    /// Deletes meters that come back a little later, so that their claims are released meanwhile.
    async fn delete(&self, goes_on: &impl Fn() -> bool) -> Result<()> {
        while goes_on() {
            self.rest(6000).await;
            let meter = FIRST_DELETED_METER + self.draw(3);
            let sql = format!("DELETE FROM {TABLE} WHERE meter = {meter}");
            let deleting = self.world.visit(self.draw(SITES.into()) as usize, async |front| {
                front
                    .ask(tallyfold_query::QueryRequest::new(sql), Caller::plain("simulation"))
                    .await
            });
            match timeout(PATIENCE, deleting).await {
                Ok(Ok((answer, _))) => {
                    let through = answer.counted_through.context("a DELETE has counted nothing")?;
                    self.record.lock().deletions.push((meter, through, answer.snapshot));
                }
                _ => _ = self.record.lock().in_doubt.insert(meter),
            }
        }
        Ok(())
    }

    async fn read(&self, goes_on: &impl Fn() -> bool) -> Result<()> {
        while goes_on() {
            self.rest(700).await;
            let sought = match self.draw(4) {
                0 => Sought::Meter(self.draw(FIRST_METERS as i64)),
                1 => Sought::Meter(FIRST_DELETED_METER + self.draw(3)),
                _ => Sought::All,
            };
            let earlier = self.record.lock().answers.iter().rev().nth(3).map(|it| it.1);
            match timeout(PATIENCE, self.ask(sought, earlier.filter(|_| self.draw(5) == 0))).await {
                Ok(Err(Failure::Refused(it))) if it.code == "expired" => {}
                Ok(Err(failure)) if !failure.is_retryable() => bail!("{sought:?}: {failure}"),
                _ => {}
            }
        }
        Ok(())
    }

    async fn ask(&self, sought: Sought, as_of: Option<Snapshot>) -> Result<(), Failure> {
        let mut query = QueryRequest::new(sought.sql());
        query.as_of = as_of.map(|snapshot| snapshot.0);
        query.on_unreachable = Some(OnUnreachable::Refuse);
        query.timeout_ms = Some(3000);
        let answer = self.world.ask(self.draw(SITES.into()) as usize, query).await?;
        let rows = serde_json::from_value(answer.rows.into());
        let rows = rows.map_err(|error| Failure::Malformed(error.to_string()))?;
        self.record.lock().answers.push((sought, Snapshot(answer.snapshot), rows));
        Ok(())
    }

    async fn at_gateway<T, Reply>(&self, request: impl Fn(Front) -> Reply) -> Result<T>
    where
        Reply: Future<Output = tallyfold_model::Result<T>>,
    {
        let asking = async {
            loop {
                match self.world.visit(0, async |front| request(front).await).await {
                    Err(failure) if failure.is_retryable() => self.rest(400).await,
                    reply => return reply,
                }
            }
        };
        Ok(timeout(audit::PATIENCE, asking).await.context("it is never answered")??)
    }

    /// Reads everything in every way, and checks the record.
    async fn audit(&self) -> Result<()> {
        audit::eventually(async || Ok(self.ask(Sought::All, None).await?)).await?;
        let listing = |front: Front| async move {
            front.list(TABLE, Snapshot::EMPTY, None).await?.1.try_concat().await
        };
        let listed = self.at_gateway(listing).await.context("the listing")?;
        let fetch = async |batch: &BatchId| {
            let fetching = |front: Front| async move {
                front.fetcher.fetch(TABLE, batch, None, &mut Permit::default()).await
            };
            let rows =
                self.at_gateway(fetching).await.with_context(|| format!("fetching {batch}"))?;
            let [meters, values] = [0, 2].map(|at| rows.column(at).as_primitive::<Int64Type>());
            let times = rows.column(1).as_primitive::<TimestampMicrosecondType>();
            let row = |at| (meters.value(at), times.value(at) / SECOND, values.value(at));
            self.record.lock().check_fetched(batch, (0..rows.num_rows()).map(row).collect())
        };
        let split = listed.iter().filter(|it| it.parts.len() > 1 && !it.is_removed);
        let some =
            split.step_by(3).map(|it| BatchId { producer: it.producer.clone(), seq: it.seq });
        self.record.lock().check(&listed)?;
        for batch in some {
            fetch(&batch).await?;
        }
        Ok(())
    }
}
