//! Logs that are copied into a table from their offsets, while it is truncated and exported.
//!
//! Two senders race for each log, as two consumers of one Kafka partition would. Some records are dead
//! letters, which go to a second table in the same snapshot, and some parts of a log have no records.
//! Readers dawdle over their rows, so that faults and erasures land in the midst of a stream.
//! [`record`] judges what they all saw.

mod log;
mod record;

use std::time::Duration;

use anyhow::{Context, Result, bail};
use arrow::{array::AsArray, datatypes::Int64Type};
use futures::{
    TryStreamExt,
    future::{try_join, try_join_all, try_join3},
};
use parking_lot::Mutex;
use tallyfold_client::{self as client, Failure};
use tallyfold_ingest::Format;
use tallyfold_ledger::Clause;
use tallyfold_model::{BatchId, NodeId, Snapshot};
use tallyfold_node::{Append, Caller, Node};
use tallyfold_query::{OnUnreachable, QueryRequest};
use tallyfold_workload::faults::Gateways;
use tokio::time::{sleep, timeout};

use self::{
    log::{Kind, LOGS, SCHEMA, Shape, Stretch, producer},
    record::{Fate, Read, Record, Truncation},
};
use crate::{
    audit,
    world::{SITES, World},
};

/// Seeds from here on have these clients beside the others.
pub const FIRST_SEED: u64 = 5_000_000;
const PATIENCE: Duration = Duration::from_secs(15);

/// The clients of the two tables.
pub struct Tailing {
    world: World,
    record: Mutex<Record>,
}

impl Tailing {
    /// Keeps the tables busy for as long as `trouble` lasts, and then checks the record.
    pub async fn during(world: &World, trouble: impl Future<Output = Result<()>>) -> Result<()> {
        let tailing = Self::start(world).await?;
        tokio::select! {
            biased;
            outcome = trouble => outcome?,
            failure = try_join(tailing.work(), tailing.keep_truncating()) => drop(failure?),
        }
        tailing.audit().await
    }

    /// Makes the tables.
    pub async fn start(world: &World) -> Result<Self> {
        for sql in SCHEMA {
            world.ask(0, client::QueryRequest::new(sql)).await?;
        }
        Ok(Self { world: world.clone(), record: Mutex::default() })
    }

    /// The same clients with a record of their own, to go on from once the ledger has gone back to now.
    pub fn fork(&self) -> Self {
        Self { world: self.world.clone(), record: self.record.lock().clone().into() }
    }

    /// Sends and reads until a promise is broken.
    pub async fn work(&self) -> Result<()> {
        let senders = try_join_all((0..2 * LOGS).map(|sender| self.keep_sending(sender % LOGS)));
        try_join3(senders, self.keep_reading(), self.keep_reading()).await.map(drop)
    }

    /// Sends old batches again, reads everything in every way, and checks the record.
    pub async fn audit(&self) -> Result<()> {
        let sent = self.record.lock().sent();
        for &stretch in sent.iter().step_by(sent.len() / 8 + 1) {
            self.send(stretch).await?;
        }
        for shape in Shape::ALL {
            self.insist(|| self.read(shape, None)).await.context(shape.sql())?;
        }
        for log in 0..LOGS {
            self.insist(|| self.offset(log)).await?;
        }
        self.record.lock().check()
    }

    /// A request that is refused may be tried again, but one that shows a broken promise may not.
    async fn insist<T, Reply>(&self, request: impl Fn() -> Reply) -> Result<T>
    where
        Reply: Future<Output = Result<Option<T>>>,
    {
        let querying = async {
            loop {
                match request().await? {
                    Some(reply) => return Ok(reply),
                    None => sleep(Duration::from_millis(250)).await,
                }
            }
        };
        timeout(audit::PATIENCE, querying).await.context("it is never answered")?
    }

    async fn rest(&self, longest_ms: u64) {
        sleep(Duration::from_millis(self.world.draw(longest_ms))).await;
    }

    fn gateway(&self) -> usize {
        self.world.draw(SITES.into()) as usize
    }

    async fn keep_sending(&self, log: u64) -> Result<()> {
        loop {
            self.rest(600).await;
            let Some(mut from) = self.offset(log).await? else { continue };
            loop {
                let stretch = Stretch::starting(log, from, 1 + self.world.draw(6));
                let mut fate = self.send(stretch).await?;
                // A sender that lives on tries again, and one that is restarted cuts its batches anew.
                while fate == Fate::InDoubt && self.world.draw(3) > 0 {
                    self.rest(600).await;
                    fate = self.send(stretch).await?;
                }
                let Fate::Saved { .. } = fate else { break };
                from = stretch.to;
                self.rest(600).await;
            }
            let sent = self.record.lock().sent();
            if let Some(stretch) = self.world.pick(&sent).filter(|_| self.world.draw(4) == 0) {
                self.send(stretch).await?;
            }
        }
    }

    async fn offset(&self, log: u64) -> Result<Option<u64>> {
        let least = self.record.lock().least_offset(log);
        let querying = self.world.visit(self.gateway(), async move |front| {
            Ok(front.offsets("records").await?.get(&producer(log)).copied())
        });
        match within(PATIENCE, querying).await {
            Ok(offset) => {
                let (next, snapshot) = offset.map_or((0, 0), |it| (it.next, it.snapshot.0));
                self.record.lock().note_offset(log, next, snapshot, least).map(|()| Some(next))
            }
            Err(failure) if failure.is_retryable() => Ok(None),
            Err(failure) => bail!("the offset of log {log}: {failure}"),
        }
    }

    async fn send(&self, stretch: Stretch) -> Result<Fate> {
        let kind = stretch.kind();
        let takers = self.world.all(|member| member.roles.gateway || kind == Kind::Batch);
        let NodeId(node) = self.world.pick(&takers).context("nobody takes batches")?;
        let attempt = self.record.lock().note_attempt(stretch);
        let sending = self.world.visit_node(node as usize, async move |it| save(it, stretch).await);
        let fate = match within(self.patience(), sending).await {
            Ok(fate) => fate,
            Err(Failure::Refused(it)) if it.code == "conflict" => Fate::Conflict,
            Err(failure) if !failure.is_retryable() => bail!("{stretch:?}: {failure}"),
            // A transaction says so if it may have been committed.
            Err(Failure::Refused(it)) if kind == Kind::TwoTables && it.code != "in_doubt" => {
                Fate::Refused
            }
            Err(_) => Fate::InDoubt,
        };
        tracing::info!("{stretch:?}, sent to n{node}, is {fate:?}");
        self.record.lock().note_fate(attempt, fate);
        Ok(fate)
    }

    /// At times a client walks away in the midst of its commit.
    fn patience(&self) -> Duration {
        match self.world.draw(8) {
            0 => Duration::from_millis(self.world.draw(150)),
            _ => PATIENCE,
        }
    }

    async fn keep_truncating(&self) -> Result<()> {
        loop {
            self.rest(10_000).await;
            let after = self.record.lock().newest();
            self.record.lock().truncations.push(Truncation::InDoubt { after });
            let querying =
                self.world.ask(self.gateway(), client::QueryRequest::new("TRUNCATE records"));
            let outcome = within(self.patience(), querying).await.map(|answer| answer.snapshot);
            tracing::info!("a TRUNCATE after snapshot {after} gives {outcome:?}");
            let truncations = &mut self.record.lock().truncations;
            match outcome {
                Ok(at) if at <= after => bail!("a TRUNCATE after {after} names snapshot {at}"),
                Ok(at) => *truncations.last_mut().expect("it was noted") = Truncation::At(at),
                Err(failure) if !failure.is_retryable() => bail!("a TRUNCATE: {failure}"),
                Err(Failure::Refused(it)) if it.code != "in_doubt" => drop(truncations.pop()),
                Err(_) => {}
            }
        }
    }

    async fn keep_reading(&self) -> Result<()> {
        loop {
            self.rest(800).await;
            let earlier = self.record.lock().reads.iter().rev().nth(3).map(|read| read.snapshot);
            let shape = self.world.pick(&Shape::ALL).context("there are no shapes")?;
            self.read(shape, earlier.filter(|_| self.world.draw(5) == 0)).await?;
        }
    }

    /// `None` if it is refused, or breaks off.
    async fn read(&self, shape: Shape, as_of: Option<u64>) -> Result<Option<()>> {
        let on_unreachable = self.world.pick(&[OnUnreachable::Wait, OnUnreachable::Refuse]);
        let query = QueryRequest {
            as_of: as_of.map(Snapshot),
            on_unreachable: on_unreachable.unwrap_or_default(),
            // The result cache would read ahead of the client.
            cache: self.world.draw(3) == 0,
            timeout: PATIENCE,
            ..QueryRequest::new(shape.sql())
        };
        let (world, mut pauses) = (self.world.clone(), self.world.draw(4));
        let least = as_of.unwrap_or(self.record.lock().newest());
        let reading = self.world.visit(self.gateway(), async move |front| {
            let (mut answer, _) = front.ask(query, Caller::plain("simulation")).await?;
            let mut rows = Vec::new();
            while let Some(piece) = answer.rows.try_next().await? {
                let columns = [0, 1, 2].map(|at| piece.column(at).as_primitive::<Int64Type>());
                rows.extend((0..piece.num_rows()).map(|at| columns.map(|it| it.value(at) as u64)));
                if pauses > 0 {
                    pauses -= 1;
                    sleep(Duration::from_millis(world.draw(1200))).await;
                }
            }
            Ok((Read { shape, snapshot: answer.snapshot.0, rows }, answer.missing))
        });
        match within(2 * PATIENCE, reading).await {
            Ok((_, missing)) if !missing.is_empty() => bail!("{shape:?} lacks {missing:?}"),
            Ok((read, _))
                if read.snapshot < least || as_of.is_some_and(|it| it != read.snapshot) =>
            {
                bail!("{shape:?} was answered at snapshot {}, and not at {least}", read.snapshot)
            }
            Ok((read, _)) => self.record.lock().reads.push(read),
            Err(Failure::Refused(it)) if it.code == "expired" && as_of.is_some() => {
                return Ok(None);
            }
            Err(failure) if failure.is_retryable() => return Ok(None),
            Err(failure) => bail!("{shape:?}: {failure}"),
        }
        Ok(Some(()))
    }
}

async fn save(node: Node, stretch: Stretch) -> tallyfold_model::Result<Fate> {
    let Stretch { log, from, to } = stretch;
    let producer = producer(log);
    let mut bodies = stretch.bodies();
    let (snapshot, is_first) = match stretch.kind() {
        Kind::Batch => {
            let (batch, clause) = (BatchId { producer, seq: to }, Clause::FromOffset(from));
            let (table, body) = bodies.remove(0);
            let saving =
                node.intake()?.save_with(&table, batch, Some(&clause), Format::Arrow, body);
            saving.await.map(|receipt| (receipt.snapshot, !receipt.duplicate))?
        }
        Kind::TwoTables => {
            let table = "records".into();
            let append = Append { table, table_version: None, producer, offsets: from..to, bodies };
            (node.front()?.append(append, &QueryRequest::new("")).await?.0, true)
        }
        Kind::Empty => (node.front()?.advance("records", producer, from..to).await?, false),
    };
    Ok(Fate::Saved { snapshot: snapshot.0, is_first })
}

async fn within<T>(
    patience: Duration,
    request: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let gave_up = |_| Err(Failure::Unanswered(format!("gave up after {patience:?}")));
    timeout(patience, request).await.unwrap_or_else(gave_up)
}
