//! A view that outlives its rows, which expire within seconds, so that faults meet every step of a fold.
//!
//! Each meter has a short life: it sends three readings near the edge of the retention, and may then be
//! corrected, retracted, deleted or erased. Each reading's value is a bit of its own, so a meter's sum says
//! just which of them the view holds. That must be what the replies allow, and must never change while
//! nobody writes to the meter, however often rows expire meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use tallyfold_client::{Failure, OnUnreachable, QueryRequest};
use tallyfold_host::Machine;
use tallyfold_ingest::Format;
use tallyfold_model::{BatchId, NodeId};
use tallyfold_node::{Caller, Front};
use tallyfold_workload::faults::Gateways;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    audit,
    world::{SITES, World},
};

/// Seeds from here on have these clients beside the others.
pub const FIRST_SEED: u64 = 30_000_000;

const TABLE: &str = "lasting";
const VIEW: &str = "lasting_cells";
const SECOND: i64 = 1_000_000;
const WRITERS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(8);

/// The clients of the view.
pub struct Lasting {
    world: World,
    is_keyed: bool,
    meters: Mutex<Vec<Meter>>,
}

/// What is known of one meter.
struct Meter {
    /// How many writes to it have begun, and how many have ended.
    writes: [u32; 2],
    /// The sums that the view may have for it, while no write is under way.
    sums: BTreeSet<i64>,
}

/// What came of a request that was repeated until it was answered.
struct Reply<T> {
    /// `None` if what it is about has expired.
    value: Option<T>,
    /// Whether an earlier try may have taken effect.
    is_retry: bool,
}

impl Lasting {
    /// Keeps the table busy for as long as `trouble` lasts, and then lets all its rows expire.
    pub async fn during(world: &World, trouble: impl Future<Output = Result<()>>) -> Result<()> {
        let is_keyed = world.draw(2) == 0;
        let key = if is_keyed { ", PRIMARY KEY (meter, ts)" } else { "" };
        for sql in [
            format!(
                "CREATE TABLE {TABLE} (meter INT, ts TIMESTAMP, v INT{key}) WITH (time_column = 'ts', retention = '3 seconds')"
            ),
            format!(
                "CREATE MATERIALIZED VIEW {VIEW} WITH (retention = '10 years') AS SELECT meter, date_bin('2 seconds', ts), \
                sum(v) AS total, count(*) AS n, count(DISTINCT v) AS different FROM {TABLE} GROUP BY 1, 2"
            ),
        ] {
            world.ask(0, QueryRequest::new(sql)).await?;
        }
        let began = (Instant::now(), world.machine(NodeId(0)).wall_clock_micros());
        let lasting = Self { world: world.clone(), is_keyed, meters: Mutex::default() };
        let (trouble_ends, has_ended) = tokio::sync::watch::channel(false);
        let repeat = async |is_reader: bool| {
            while !*has_ended.borrow() {
                lasting.rest().await;
                if is_reader { lasting.read().await.map(drop)? } else { lasting.live().await? }
            }
            anyhow::Ok(())
        };
        let trouble = async {
            trouble.await?;
            trouble_ends.send_replace(true);
            sleep(audit::PATIENCE).await;
            bail!("a write to the table {TABLE} is never answered")
        };
        tokio::select! {
            biased;
            outcome = try_join(try_join_all([false; WRITERS].map(&repeat)), repeat(true)) => drop(outcome?),
            failure = trouble => return failure,
        }
        let now = || began.1 + began.0.elapsed().as_micros() as i64;
        audit::set_time_after_blackout(world, now).await?;
        // Retention waits for clocks that are behind.
        let may_stall = !world
            .all(|it| world.machine(it.id).wall_clock_micros().abs_diff(now()) > SECOND as u64)
            .is_empty();
        let has_expired = async || {
            let rows = world
                .ask(0, QueryRequest::new(format!("SELECT count(*) FROM {TABLE}")))
                .await?
                .rows;
            ensure!(may_stall || rows[0][0] == 0, "{rows:?} rows of {TABLE} have not expired");
            Ok(())
        };
        audit::eventually(has_expired).await?;
        timeout(audit::PATIENCE, async {
            while !lasting.read().await? {
                lasting.rest().await;
            }
            Ok(())
        })
        .await
        .context("the view is never answered")?
    }

    async fn rest(&self) {
        sleep(Duration::from_millis(self.world.draw(800))).await;
    }

    /// The life of one meter.
    async fn live(&self) -> Result<()> {
        let meter = {
            let mut meters = self.meters.lock();
            meters.push(Meter { writes: [0; 2], sums: [0].into() });
            meters.len() - 1
        };
        let limit = self
            .insist(|front| async move { Ok(front.catalog().await?.table(TABLE)?.limit.0) })
            .await?;
        let mut time = limit.value.context("the catalog has expired")? - SECOND;
        let times = [(); 3].map(|()| {
            time += 1 + self.world.draw(if self.is_keyed { 4 } else { 2 } * SECOND as u64) as i64;
            time
        });
        let first = BatchId { producer: format!("p{}", meter % 5), seq: meter as u64 };
        self.save(meter, &first, &[(times[0], 1), (times[1], 2), (times[2], 4)], 0).await?;
        if self.world.draw(2) == 0 {
            self.rest().await;
            let correction = BatchId { producer: "editor".into(), ..first };
            self.save(meter, &correction, &[(times[1], 8)], if self.is_keyed { 2 } else { 0 })
                .await?;
        }
        self.rest().await;
        match self.world.draw(8) {
            0 => self.retract(meter, &first).await,
            1 => self.delete(meter).await,
            2 => self.erase(meter).await,
            _ => Ok(()),
        }
    }

    async fn insist<T, Asking>(&self, request: impl Fn(Front) -> Asking) -> Result<Reply<T>>
    where
        Asking: Future<Output = tallyfold_model::Result<T>>,
    {
        let mut is_retry = false;
        loop {
            let asking = self
                .world
                .visit(self.world.draw(SITES.into()) as usize, async |front| request(front).await);
            match timeout(PATIENCE, asking).await {
                Ok(Ok(value)) => return Ok(Reply { value: Some(value), is_retry }),
                Ok(Err(Failure::Refused(it)))
                    if ["expired", "unknown_batch"].contains(&&*it.code) =>
                {
                    return Ok(Reply { value: None, is_retry });
                }
                Ok(Err(Failure::Refused(it)))
                    if ["in_doubt", "serialization_failure"].contains(&&*it.code) => {}
                Ok(Err(failure)) if !failure.is_retryable() => bail!("{failure}"),
                _ => {}
            }
            is_retry = true;
            self.rest().await;
        }
    }

    /// Makes a write, which gives a test of whether a sum before it may have become another.
    async fn write<Test: Fn(i64, i64) -> bool>(
        &self,
        meter: usize,
        write: impl Future<Output = Result<Test>>,
    ) -> Result<()> {
        self.meters.lock()[meter].writes[0] += 1;
        let may_become = write.await.with_context(|| format!("meter {meter}"))?;
        let Meter { writes, sums } = &mut self.meters.lock()[meter];
        *sums =
            (0..16).filter(|&after| sums.iter().any(|&before| may_become(before, after))).collect();
        writes[1] += 1;
        Ok(())
    }

    /// Saves some times with their bits, which take the place of some other bits.
    async fn save(
        &self,
        meter: usize,
        batch: &BatchId,
        rows: &[(i64, i64)],
        superseded: i64,
    ) -> Result<()> {
        let line = |&(time, bit): &(i64, i64)| {
            format!("{meter},{},{bit}\n", crate::fading::timestamp(time))
        };
        let csv = &format!("meter,ts,v\n{}", String::from_iter(rows.iter().map(line)));
        self.write(meter, async {
            let saving = |front: Front| async move {
                front.intake.save(TABLE, batch.clone(), Format::Csv, csv.clone().into()).await
            };
            // How many of the oldest rows may have come too late.
            let late = match self.insist(saving).await? {
                Reply { value: Some(receipt), .. } if receipt.duplicate => {
                    0..=receipt.expired_rows as usize
                }
                Reply { value: Some(receipt), .. } => {
                    receipt.expired_rows as usize..=receipt.expired_rows as usize
                }
                Reply { value: None, is_retry } => {
                    if is_retry {
                        0..=rows.len()
                    } else {
                        rows.len()..=rows.len()
                    }
                }
            };
            Ok(move |before: i64, after| {
                late.clone().filter(|late| self.is_keyed || late % rows.len() == 0).any(|late| {
                    after
                        == rows[late..].iter().fold(before, |sum, (_, bit)| sum & !superseded | bit)
                })
            })
        })
        .await
    }

    async fn retract(&self, meter: usize, batch: &BatchId) -> Result<()> {
        self.write(meter, async {
            self.insist(|front| async move { front.intake.retract(TABLE, batch).await }).await?;
            Ok(|before: i64, after: i64| after & !before == 0 && after & 8 == before & 8)
        })
        .await
    }

    async fn delete(&self, meter: usize) -> Result<()> {
        self.write(meter, async {
            let Reply { value, is_retry } = self.delete_from(TABLE, meter).await?;
            Ok(move |before: i64, after: i64| {
                after & !before == 0
                    && (is_retry || value == Some((before ^ after).count_ones().into()))
            })
        })
        .await
    }

    async fn erase(&self, meter: usize) -> Result<()> {
        self.write(meter, async {
            for relation in [TABLE, VIEW] {
                self.delete_from(relation, meter)
                    .await?
                    .value
                    .context("a DELETE is refused as expired")?;
            }
            Ok(|_, after| after == 0)
        })
        .await
    }

    async fn delete_from(&self, relation: &str, meter: usize) -> Result<Reply<u64>> {
        self.insist(|front| async move {
            let request = tallyfold_query::QueryRequest::new(format!(
                "DELETE FROM {relation} WHERE meter = {meter}"
            ));
            Ok(front.ask(request, Caller::plain("simulation")).await?.0.rows_affected.unwrap_or(0))
        })
        .await
    }

    /// Checks an answer of the view, and says whether there was one.
    async fn read(&self) -> Result<bool> {
        let writes_before = Vec::from_iter(self.meters.lock().iter().map(|meter| meter.writes));
        let mut query = QueryRequest::new(format!(
            "SELECT meter, merged(total), merged(n), merged(different) FROM {VIEW} GROUP BY 1"
        ));
        (query.on_unreachable, query.timeout_ms) = (Some(OnUnreachable::Refuse), Some(3000));
        let answer =
            match timeout(PATIENCE, self.world.ask(self.world.draw(SITES.into()) as usize, query))
                .await
            {
                Ok(Ok(answer)) => answer,
                Ok(Err(failure)) if !failure.is_retryable() => bail!("{VIEW}: {failure}"),
                _ => return Ok(false),
            };
        let mut found = BTreeMap::new();
        for [meter, sum, count, different] in
            serde_json::from_value::<Vec<[i64; 4]>>(answer.rows.into())?
        {
            ensure!(
                [count, different] == [i64::from(sum.count_ones()); 2],
                "meter {meter} has the sum {sum} of {count} rows with {different} values"
            );
            found.insert(meter, sum);
        }
        for ((number, meter), [begun, ended]) in
            (0..).zip(self.meters.lock().iter_mut()).zip(writes_before)
        {
            let sum = found.get(&number).copied().unwrap_or(0);
            if begun == ended && meter.writes[0] == begun {
                ensure!(
                    meter.sums.contains(&sum),
                    "at {}, meter {number} has {sum}, and none of {:?}",
                    answer.snapshot,
                    meter.sums
                );
                meter.sums = [sum].into();
            }
        }
        Ok(true)
    }
}
