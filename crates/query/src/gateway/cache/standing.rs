//! One question whose answer a gateway keeps, and brings up to date when it is next needed.

use std::{panic::AssertUnwindSafe, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{OptionFuture, join},
};
use parking_lot::Mutex;
use tallyfold_host::Backlog;
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{Code, Error, PartitionId, Result, Snapshot};
use tallyfold_sql::Fragment;
use tokio::{
    sync::{OwnedMutexGuard, oneshot, watch},
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use super::{normal::Normal, sheet::Sheet};
use crate::{
    cell_shape::CellShape,
    fold::Keys,
    gateway::{
        Shared, Stats,
        gathering::{Gathering, Reached},
    },
    plan::{GroupPlan, Plan},
    tree::cut_off,
};

/// After a partition was out of reach, questions go their own way for this long. Each has its own
/// partitions, and its own idea of what to do.
const TROUBLED_FOR: Duration = Duration::from_secs(1);
/// A wave that takes this long may be waiting for a call that was lost. It ends with what it has, and
/// the next asks for the rest. That one is given twice as long, in case the workers are only slow.
const LONG_WAVE: Duration = Duration::from_secs(2);
const LONGEST_WAVE: Duration = Duration::from_secs(600);

/// What came of asking a standing question.
pub enum Outcome<T> {
    Ready(T),
    /// Its waves cannot get past this partition.
    OutOfReach(PartitionId),
    /// They are slow. It is worth asking again.
    Slow,
    /// It is of no use to this question.
    Unfit,
}

/// What a question asks of a standing one.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub snapshot: Snapshot,
    /// Whether any newer snapshot will do as well.
    pub or_later: bool,
    /// Whether it waits for any number of slow waves.
    pub is_patient: bool,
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
    /// Each question that waits has a receiver.
    interest: watch::Sender<()>,
    /// The same questions, once there is a sheet that a quick wave should bring up to date.
    backlog: Backlog,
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
    pub wanted: Option<Instant>,
    pub askings: u64,
    troubled: Option<(Instant, PartitionId)>,
    /// How long the next wave may take.
    patience: Duration,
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
            wanted: None,
            askings: 0,
            troubled: None,
            patience: LONG_WAVE,
        };
        Ok(Self {
            number,
            family,
            plan,
            shape,
            status: status.into(),
            groups,
            work: Arc::default(),
            interest: watch::Sender::default(),
            backlog: Backlog::default(),
        })
    }

    /// The partition that was out of reach just now, if any.
    pub fn trouble(&self) -> Option<PartitionId> {
        let (at, partition) = self.status.lock().troubled?;
        (at.elapsed() < TROUBLED_FOR).then_some(partition)
    }

    /// Whether it would keep a question waiting for a partition which that one has no need of.
    pub fn holds_up(&self, gateway: &Shared, question: &Plan) -> bool {
        let Some(lost) = self.trouble() else { return false };
        let is_needed =
            |it: &ShardStatus| it.partition == lost && question.region.meets(&it.extent);
        let shards = gateway.shards(&question.table, gateway.ledger.applied());
        shards.is_ok_and(|shards| !shards.iter().any(is_needed))
    }

    /// The groups, after a wave if need be.
    pub async fn sheet(
        self: &Arc<Self>,
        gateway: &Arc<Shared>,
        Wanted { snapshot, or_later, is_patient }: Wanted,
        stats: &Stats,
    ) -> Result<Outcome<Arc<Sheet>>> {
        let will_do = |sheet: &Arc<Sheet>| {
            sheet.snapshot == snapshot || or_later && sheet.snapshot > snapshot
        };
        let ready = || self.status.lock().sheet.clone().filter(will_do).map(Outcome::Ready);
        if let Some(ready) = ready() {
            return Ok(ready);
        }
        let (_interest, has_sheet) =
            (self.interest.subscribe(), self.status.lock().sheet.is_some());
        let behind = || Error::new(Code::Overloaded, "the workers are behind with this question");
        let _admitted = has_sheet.then(|| self.backlog.admit().ok_or_else(behind)).transpose()?;
        loop {
            let work = tokio::select! {
                biased;
                work = self.work.clone().lock_owned() => work,
                () = sleep(LONG_WAVE), if has_sheet && !is_patient => return Ok(Outcome::Slow),
            };
            if let Some(outcome) = ready().or_else(|| self.trouble().map(Outcome::OutOfReach)) {
                return Ok(outcome);
            }
            let target = if or_later { gateway.ledger.applied().max(snapshot) } else { snapshot };
            if work.as_ref().is_some_and(|(gathering, _)| gathering.furthest > target) {
                return Ok(Outcome::Unfit);
            }
            match self.launch(gateway, work, target, stats).await? {
                Outcome::Slow if is_patient => {}
                outcome => return Ok(outcome),
            }
        }
    }

    /// Runs a wave in a task of its own, since it is for all who wait and not only for this asker.
    async fn launch(
        self: &Arc<Self>,
        gateway: &Arc<Shared>,
        mut work: OwnedMutexGuard<Work>,
        target: Snapshot,
        stats: &Stats,
    ) -> Result<Outcome<Arc<Sheet>>> {
        let (standing, shared, stats) = (self.clone(), gateway.clone(), stats.clone());
        let (mut done, outcome) = oneshot::channel();
        gateway.tree.host.spawn(async move {
            let (cutoff, Status { patience, sheet, .. }) =
                (CancellationToken::new(), standing.status.lock().clone());
            // A first wave may be a long scan, and is not held to a time while its asker waits.
            let is_first = sheet.is_none();
            let overdue =
                join(sleep(patience), OptionFuture::from(is_first.then(|| done.closed())));
            let watch = async {
                tokio::select! {
                    biased;
                    () = standing.interest.closed(), if is_first => {}
                    _ = overdue => standing.status.lock().patience = LONGEST_WAVE.min(2 * patience),
                }
                cutoff.cancel();
                std::future::pending().await
            };
            let wave = standing.wave(&shared, &mut work, target, &stats, &cutoff);
            let outcome = tokio::select! {
                biased;
                outcome = AssertUnwindSafe(wave).catch_unwind() => outcome,
                never = watch => never,
            };
            standing.weigh(&work);
            drop(done.send(outcome.unwrap_or_else(|_| Err(Error::met_a_bug()))));
        });
        outcome.await.map_err(|_| Error::unavailable("this node is stopping"))?
    }

    /// Notes what a wave has left in memory, whether or not it came to its end.
    fn weigh(&self, work: &Work) {
        let mut status = self.status.lock();
        let of_work = work.as_ref().map_or(0, |(it, keys)| it.heap_bytes() + keys.heap_bytes());
        status.heap_bytes = self.plan.heap_bytes()
            + of_work
            + status.sheet.as_ref().map_or(0, |sheet| sheet.heap_bytes());
    }

    /// Where it ends early, it keeps what it can: to begin again would cost a first asking.
    async fn wave(
        self: &Arc<Self>,
        gateway: &Shared,
        work: &mut Work,
        target: Snapshot,
        stats: &Stats,
        cutoff: &CancellationToken,
    ) -> Result<Outcome<Arc<Sheet>>> {
        let no_keys = || Keys::new(&self.groups.types.keys);
        let (mut gathering, keys) = match work.take() {
            Some(work) => work,
            None => (Gathering::new(gateway, self.plan.clone(), Some(self.number))?, no_keys()?),
        };
        gathering.cutoff = cutoff.clone();
        let (rows, is_anew) = match gathering.reach(gateway, target, |_| true, stats).await {
            Ok(Reached::Whole { rows, is_anew }) => (rows, is_anew),
            Ok(Reached::Short(unreached)) => {
                *work = Some((gathering, keys));
                let lost = unreached.into_iter().find(|(_, why)| *why != cut_off());
                self.status.lock().troubled =
                    lost.map(|(partition, _)| (Instant::now(), partition));
                return Ok(self.trouble().map_or(Outcome::Slow, Outcome::OutOfReach));
            }
            Err(error) => {
                *work = (error.code == Code::Overloaded).then_some((gathering, keys));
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
        status.patience = LONG_WAVE.max(status.patience / 2);
        (status.sheet, *work) = (Some(sheet.clone()), Some((gathering, keys)));
        Ok(Outcome::Ready(sheet))
    }
}
