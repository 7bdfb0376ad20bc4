//! Finds out what each fragment of one statement has to read, and gets it its turn.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures::StreamExt;
use tallyfold_host::Class;
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{Code, Error, Limits, Result};
use tokio::time::{Instant, sleep, timeout};

use super::{
    QueryRequest, Shared, Stats,
    places::StatementPlace,
    planner::{FragmentPlan, Statistics, Unread},
    scans::{Admission, Asker, Reading, shape_of, too_many},
};
use crate::{stream::Rows, tuning::gateway::LONGEST_QUEUEING};

pub struct Admitter<'a> {
    gateway: &'a Shared,
    sql: &'a str,
    token: Option<u64>,
    limits: Limits,
    place: StatementPlace<'a>,
    fragments: u64,
    current: Weak<Admission<'a>>,
    has_stood_aside: AtomicBool,
}

impl<'a> Admitter<'a> {
    pub fn new(gateway: &'a Shared, request: &'a QueryRequest, place: StatementPlace<'a>) -> Self {
        Self {
            gateway,
            sql: &request.sql,
            token: request.token,
            limits: request.rights.limits(),
            place,
            fragments: 0,
            current: Weak::new(),
            has_stood_aside: AtomicBool::new(false),
        }
    }

    /// Returns once the fragment may run. The refresh of a busy partial needs no admission. One that has lain
    /// unread may lack as many rows as a scan reads, and would hold up the busy ones.
    pub async fn admit(
        &mut self,
        planned: &FragmentPlan,
        statistics: &Statistics,
        stats: &Stats,
        deadline: Instant,
    ) -> Result<Option<Arc<Admission<'a>>>> {
        self.fragments += 1;
        let (work, region) = (stats.work(), &planned.plan.region);
        if self.gateway.places.is_any_away(|| statistics.shards_in(region).map(|it| it.partition)) {
            // A cache may have its answer, so it has a try even if too many are waiting.
            self.place.wait().ok();
        }
        let share = match statistics.unread(&planned.root) {
            Unread::Few => {
                work.set_turn(Class::Live);
                return Ok(None);
            }
            Unread::Share(share) => Some(share),
            Unread::All => None,
        };
        let rows_in = |shard: &ShardStatus| {
            share.map_or_else(|| region.rows_in(shard), |share| share * shard.rows as f64)
        };
        let scans = &self.gateway.scans;
        let shape = (shape_of(self.sql), statistics.table.id, self.fragments, share.is_some());
        let reading = Reading {
            shape: BuildHasherDefault::<DefaultHasher>::new().hash_one(shape),
            rows: statistics.shards_in(region).map(rows_in).sum(),
            partitions: statistics.shards_in(region).count(),
            all_partitions: self.gateway.ledger.layout().partitions.len(),
        };
        // The tries of those that wait would fill the line, and keep out the scans that need no such partition.
        let needed = || statistics.shards_in(region).map(|it| it.partition);
        while self.has_stood_aside.load(Relaxed)
            && scans.cost_of(&reading).is_some()
            && Instant::now() < deadline
            && !self.gateway.places.gives_turn_to_retry(needed())
        {
            sleep(self.place.wait()?).await;
        }
        if !self.place.is_among(scans.statements()) && scans.cost_of(&reading).is_some() {
            self.place.move_to(scans.statements(), deadline).await.ok_or_else(too_many)?;
        }
        let asker =
            Asker { work, token: self.token, weight: self.limits.priority.weight(), deadline };
        stats.costs().is_queued = true;
        let admission = scans.admit(reading, asker).await;
        stats.costs().is_queued = false;
        let admission = Arc::new(admission?);
        self.current = Arc::downgrade(&admission);
        Ok(Some(admission))
    }

    /// A fragment's rows, which end with an error once the query has moved more than its token may.
    pub fn metered(&self, rows: Rows, stats: &Stats) -> Result<Rows> {
        let Some(most_bytes) = self.limits.max_bytes_moved else { return Ok(rows) };
        let stats = stats.clone();
        let check = move || match stats.bytes_moved() <= most_bytes.get() {
            true => Ok(()),
            false => {
                let why =
                    format!("the query moves more than the {most_bytes} bytes that this token may");
                Err(Error::new(Code::TooLarge, why))
            }
        };
        check()?;
        Ok(rows.map(move |rows| check().and(rows)).boxed())
    }

    /// Awaits work that another statement has begun. To refuse this one would spare the workers nothing, so if that
    /// work is slow it joins the waiting ones, and keeps no other dashboard out.
    pub async fn behind_another<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let mut work = pin!(work);
        if let Ok(outcome) = timeout(LONGEST_QUEUEING / 2, &mut work).await {
            return Ok(outcome);
        }
        if !self.place.is_among(self.gateway.scans.statements()) {
            self.place.wait()?;
        }
        Ok(work.await)
    }

    /// Pauses before a partition that was out of reach is tried again, and lets others run and scan meanwhile.
    pub async fn stand_aside(&self) -> Result<()> {
        self.current.upgrade().inspect(|admission| _ = admission.end());
        self.has_stood_aside.store(true, Relaxed);
        sleep(self.place.wait()?).await;
        Ok(())
    }
}
