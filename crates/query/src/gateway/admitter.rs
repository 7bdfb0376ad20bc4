//! Finds out what each fragment of one statement has to read, and gets it its turn.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::{Arc, Weak},
};

use futures::StreamExt;
use tallyfold_host::{Class, Queue};
use tallyfold_model::{Code, Error, Limits, Result};
use tokio::time::{Instant, timeout_at};

use super::{
    QueryRequest, Shared, Stats,
    planner::{FragmentPlan, Statistics},
    scans::{Admission, Asker, Reading, shape_of, too_many},
    statement::StatementPlace,
};
use crate::{stream::Rows, tuning::gateway::LONGEST_QUEUEING};

pub struct Admitter<'a> {
    gateway: &'a Shared,
    sql: &'a str,
    token: Option<u64>,
    limits: Limits,
    place: StatementPlace,
    /// Its token's portion of the places for statements that scan.
    scanning: Queue,
    fragments: u64,
    current: Weak<Admission<'a>>,
}

impl<'a> Admitter<'a> {
    pub fn new(gateway: &'a Shared, request: &'a QueryRequest, place: StatementPlace) -> Self {
        Self {
            gateway,
            sql: &request.sql,
            token: request.token,
            limits: request.rights.limits(),
            place,
            scanning: request.half_of(gateway.scans.statements()),
            fragments: 0,
            current: Weak::new(),
        }
    }

    /// Returns once the fragment may run. A refresh needs no admission.
    pub async fn admit(
        &mut self,
        planned: &FragmentPlan,
        statistics: &Statistics,
        stats: &Stats,
        deadline: Instant,
    ) -> Result<Option<Arc<Admission<'a>>>> {
        self.fragments += 1;
        let work = stats.work();
        if !statistics.reads_anew(&planned.root) {
            work.set_turn(Class::Live);
            return Ok(None);
        }
        let (scans, region) = (&self.gateway.scans, &planned.plan.region);
        let shape = (shape_of(self.sql), statistics.table.id, self.fragments);
        let reading = Reading {
            shape: BuildHasherDefault::<DefaultHasher>::new().hash_one(shape),
            rows: statistics.shards_in(region).map(|shard| region.rows_in(shard)).sum(),
            partitions: statistics.shards_in(region).count(),
            all_partitions: self.gateway.ledger.layout().partitions.len(),
        };
        let is_scanning = self.place.lock().as_ref().is_some_and(|it| self.scanning.has(it));
        if !is_scanning && scans.cost_of(&reading).is_some() {
            *self.place.lock() = None;
            let until = deadline.min(Instant::now() + LONGEST_QUEUEING);
            let place = timeout_at(until, self.scanning.enter()).await;
            *self.place.lock() = Some(place.map_err(|_| too_many())?);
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

    /// Lets others scan while the fragment waits for a partition that is out of reach.
    pub fn stand_aside(&self) {
        self.current.upgrade().inspect(|admission| _ = admission.end());
    }
}
