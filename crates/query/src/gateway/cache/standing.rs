//! One question whose answer a gateway keeps, and brings up to date when it is next needed.

use std::{panic::AssertUnwindSafe, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tallyfold_model::{Code, ColumnType, Error, PartitionId, Result, Snapshot, Table};
use tallyfold_sql::{Fragment, Shape, Sieve};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::sheet::Sheet;
use crate::{
    cell_shape::{Bucket, CellShape},
    error::met_a_bug,
    fold::{Keys, identifying_column},
    gateway::{
        Shared, Stats,
        gathering::{Gathering, Reached},
    },
    grain::Grain,
    plan::{GroupPlan, Plan},
    region::{window, within},
};

/// After a partition was out of reach, questions go their own way for this long. Each has its own
/// partitions, and its own idea of what to do.
const TROUBLED_FOR: Duration = Duration::from_secs(1);
/// A later wave that takes this long may be waiting for a call that was lost. Others stop waiting for
/// it, and it outlives its own asker by no more.
const LONG_WAVE: Duration = Duration::from_secs(2);

/// A question as it is kept: by the start of each bucket of time, over whole buckets only. Every
/// way of writing the bucket, and every window that slides over it, then has the same `family`.
pub struct Normal {
    pub family: Fragment,
    pub fragment: Fragment,
    pub bucket: Option<Bucket>,
}

impl Normal {
    pub fn of(plan: &Plan) -> Self {
        let mut fragment = plan.fragment.clone();
        if has_few_groups(plan) {
            fragment.sieve = Sieve::default();
        }
        let by_bucket =
            Self::by_bucket(&plan.table, &fragment).filter(|_| fragment.sieve.is_open());
        by_bucket.unwrap_or_else(|| Self { family: fragment.clone(), fragment, bucket: None })
    }

    fn by_bucket(table: &Table, fragment: &Fragment) -> Option<Self> {
        let time = &table.spec.columns[table.spec.time_column?];
        let (column, mut family) = (time.name.clone(), fragment.clone());
        let Shape::Groups { keys, .. } = &mut family.shape else { return None };
        let (at, grain) =
            (0..).zip(&*keys).find_map(|(at, key)| Some((at, Grain::naming(key, &column)?)))?;
        keys.remove(at);
        keys.insert(0, grain.start_of(&column));

        let times;
        (times, family.filter) = window(&family.filter, &column);
        let mut fragment = family.clone();
        if let Some(times) = times {
            fragment.filter.extend(within(&column, grain.cut(times)?.0));
        }
        (time.column_type == ColumnType::Timestamp).then_some(Self {
            family,
            fragment,
            bucket: Some(Bucket { column, grain }),
        })
    }
}

/// Whether it is a dashboard's: by buckets of time, and perhaps by `cluster_by`. Kept without its
/// sieve, such a question can slide and be shared, which spares more than the sieve would.
fn has_few_groups(plan: &Plan) -> bool {
    let (spec, Some(groups)) = (&plan.table.spec, plan.groups()) else { return false };
    let grain = |key| Grain::naming(key, spec.time_column_name()?).filter(|it| it.width > 1);
    let is_cluster =
        |key| identifying_column(key, spec).is_some_and(|at| Some(at) == spec.cluster_by);
    let keys = &groups.grouping.keys;
    keys.iter().any(|key| grain(key).is_some())
        && keys.iter().all(|key| grain(key).is_some() || is_cluster(key))
}

pub enum Hindrance {
    OutOfReach(PartitionId),
    WaveUnderWay,
}

pub struct Standing {
    pub number: u32,
    pub family: Fragment,
    pub plan: Arc<Plan>,
    pub shape: CellShape,
    pub status: Mutex<Status>,
    groups: Arc<GroupPlan>,
    /// Held for a wave, so that all the questions that wait share the next one.
    work: Arc<tokio::sync::Mutex<Work>>,
}

/// The partial, and the numbers of the sheet's rows. `None` before the first wave, and after a failure.
type Work = Option<(Gathering, Keys)>;

#[derive(Clone)]
pub struct Status {
    pub sheet: Option<Arc<Sheet>>,
    pub heap_bytes: usize,
    pub made: Instant,
    /// When it last answered anything, and when it last answered a question of its own family.
    pub used: Instant,
    pub wanted: Instant,
    pub askings: u64,
    troubled: Option<(Instant, PartitionId)>,
}

impl Standing {
    pub fn new(gateway: &Shared, number: u32, question: &Plan, normal: Normal) -> Result<Self> {
        let Normal { family, fragment, bucket } = normal;
        let plan = Arc::new(Plan::compile(&gateway.planner, question.table.clone(), fragment)?);
        let groups = plan.groups().expect("only groups are kept").clone();
        let shape = CellShape::new(
            &plan.fragment.filter,
            &groups.grouping.keys,
            &groups.types.keys,
            bucket,
        );
        let now = Instant::now();
        let status = Status {
            sheet: None,
            heap_bytes: 0,
            made: now,
            used: now,
            wanted: now,
            askings: 0,
            troubled: None,
        };
        Ok(Self {
            number,
            family,
            plan,
            shape,
            status: status.into(),
            groups,
            work: Arc::default(),
        })
    }

    pub fn is_troubled(&self) -> bool {
        matches!(self.hindrance(), Some(Hindrance::OutOfReach(_)))
    }

    pub fn hindrance(&self) -> Option<Hindrance> {
        match self.status.lock().troubled {
            Some((at, partition)) if at.elapsed() < TROUBLED_FOR => {
                Some(Hindrance::OutOfReach(partition))
            }
            _ => self.work.try_lock().is_err().then_some(Hindrance::WaveUnderWay),
        }
    }

    /// The groups at a snapshot or, if `or_later`, at any that is no older. `None` if they are
    /// better had some other way.
    pub async fn sheet(
        self: &Arc<Self>,
        gateway: &Arc<Shared>,
        snapshot: Snapshot,
        or_later: bool,
        stats: &Stats,
    ) -> Result<Option<Arc<Sheet>>> {
        let will_do = |sheet: &Arc<Sheet>| {
            sheet.snapshot == snapshot || or_later && sheet.snapshot > snapshot
        };
        let ready = || self.status.lock().sheet.clone().filter(will_do);
        if let Some(sheet) = ready() {
            return Ok(Some(sheet));
        }
        let has_sheet = self.status.lock().sheet.is_some();
        let mut work = tokio::select! {
            biased;
            work = self.work.clone().lock_owned() => work,
            () = sleep(LONG_WAVE), if has_sheet => return Ok(None),
        };
        let target = if or_later { gateway.ledger.applied().max(snapshot) } else { snapshot };
        let is_past = work.as_ref().is_some_and(|(gathering, _)| gathering.furthest > target);
        if is_past || self.is_troubled() || ready().is_some() {
            return Ok(ready());
        }

        let (standing, shared, stats) = (self.clone(), gateway.clone(), stats.clone());
        // A later wave is short, and goes on for a while if its asker hangs up, for those who wait.
        let grace = if has_sheet { LONG_WAVE } else { Duration::ZERO };
        let (mut done, sheet) = oneshot::channel();
        gateway.tree.host.spawn(async move {
            let abandoned = async {
                done.closed().await;
                sleep(grace).await;
            };
            let wave = standing.wave(&shared, &mut work, target, &stats, abandoned);
            let sheet = AssertUnwindSafe(wave).catch_unwind().await;
            drop(done.send(sheet.unwrap_or_else(|_| Err(met_a_bug()))));
        });
        sheet.await.map_err(|_| Error::unavailable("this node is stopping"))?
    }

    /// Where it ends early, it keeps what it can: to begin again would cost a first asking.
    async fn wave(
        self: Arc<Self>,
        gateway: &Shared,
        work: &mut Work,
        target: Snapshot,
        stats: &Stats,
        abandoned: impl Future<Output = ()>,
    ) -> Result<Option<Arc<Sheet>>> {
        let no_keys = || Keys::new(&self.groups.types.keys);
        let (mut gathering, keys) = match work.take() {
            Some(work) => work,
            None => (Gathering::new(gateway, self.plan.clone(), Some(self.number))?, no_keys()?),
        };
        let reached = tokio::select! {
            biased;
            reached = gathering.reach(gateway, target, |_| true, stats) => reached,
            () = abandoned => Err(Error::new(Code::Overloaded, "nobody waits for this wave")),
        };
        let (rows, is_anew) = match reached {
            Ok(Reached::Whole { rows, is_anew }) => (rows, is_anew),
            Ok(Reached::Short(unreached)) => {
                (self.status.lock().troubled, *work) =
                    (Some((Instant::now(), unreached[0].0)), Some((gathering, keys)));
                return Ok(None);
            }
            Err(error) => {
                let can_go_on = error.code == Code::Overloaded && gathering.is_intact();
                *work = can_go_on.then_some((gathering, keys));
                return Err(error);
            }
        };
        let earlier = self.status.lock().sheet.clone();
        let (earlier, mut keys) = if is_anew { (None, no_keys()?) } else { (earlier, keys) };
        let standing = self.clone();
        let patch = move || {
            let plan = (&*standing.groups, &standing.shape);
            let sheet = Sheet::patched(earlier.as_deref(), &mut keys, plan, &rows, target);
            sheet.map(|sheet| (Arc::new(sheet), keys))
        };
        let (sheet, keys) = gateway.tree.host.compute(patch).await?;
        let mut status = self.status.lock();
        status.heap_bytes = gathering.heap_bytes() + keys.heap_bytes() + sheet.heap_bytes();
        (status.sheet, *work) = (Some(sheet.clone()), Some((gathering, keys)));
        Ok(Some(sheet))
    }
}
