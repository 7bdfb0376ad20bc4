//! The cache's single flight: one task brings an entry up to date for all the queries that wait.
//!
//! A refresh never waits for a partition that is out of reach. It keeps what it got, and tells its
//! waiters what is lacking. Each of them then waits, fails or does without, as its client has asked.

use std::{mem, sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use tallyfold_host::Work;
use tallyfold_model::{Code, Error, Result, Snapshot, TimeSpan};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{
    Method, Request, Served, Sheet,
    entry::{Entry, Waiter},
    shared::Subscriber,
};
use crate::{
    error::{contained, log_hidden},
    fold::Keys,
    gateway::{
        Shared,
        execute::{Attempt, Stop},
        gathering::{Fanout, Gathering},
        rounds::{self, History},
    },
    partial::Changes,
    tuning::cache::{LONGEST_PATIENCE, MOST_EXTENSIONS_AT_ONCE, SHORTEST_PATIENCE},
};

/// What an entry keeps from one refresh to the next, apart from its sheet.
#[derive(Default)]
pub struct Refresher {
    /// The mergeable states, and the numbers of the sheet's rows.
    merged: Option<(Gathering, Keys)>,
    /// How long the next refresh may take, if that is longer than the shortest patience.
    patience: Duration,
    subscriber: Subscriber,
}

/// One refresh, and the queries that it is for.
struct Flight {
    snapshot: Snapshot,
    /// Each with the snapshot that its answer will name.
    waiters: Vec<(Waiter, Snapshot)>,
    /// Theirs, each listed once.
    extensions: Vec<Vec<TimeSpan>>,
}

/// The new sheet, and the groups for each of the flight's extensions.
type Refreshed = (Arc<Sheet>, Vec<Vec<RecordBatch>>);

impl Refresher {
    /// Runs until nobody waits, and then goes back into the entry.
    pub(super) async fn run(mut self: Box<Self>, entry: Arc<Entry>, gateway: Arc<Shared>) {
        loop {
            let queue = {
                let mut state = entry.state.lock();
                if state.queue.is_empty() {
                    state.refresher = Some(self);
                    return;
                }
                mem::take(&mut state.queue)
            };
            let refresh = async {
                if let Some(mut flight) = self.board(&entry, &gateway, queue) {
                    let outcome = match self.through_hub(&entry, &gateway, &mut flight).await {
                        Some(sheet) => Ok((sheet, Vec::new())),
                        None => self.fly(&entry, &gateway, &mut flight).await,
                    };
                    let outcome = self.record(&entry, &gateway, flight.snapshot, outcome);
                    flight.land(outcome);
                }
            };
            if let Err(bug) = contained(refresh).await {
                *self = Self::default();
                self.record(&entry, &gateway, Snapshot::EMPTY, Err(bug.into())).ok();
            }
        }
    }

    /// Answers the waiters that need no refresh, and chooses a snapshot for the others. Those that
    /// cannot use that snapshot go back into the queue.
    fn board(&self, entry: &Entry, gateway: &Shared, queue: Vec<Waiter>) -> Option<Flight> {
        let furthest =
            self.merged.as_ref().map_or(self.subscriber.furthest(), |(it, _)| it.furthest);
        let newest = queue.iter().map(|it| it.request.point.snapshot).max()?;
        let newest = newest.max(gateway.ledger.applied()).max(furthest);
        let mut snapshot = newest;
        let mut waiters = Vec::new();
        for waiter in queue.into_iter().filter(|waiter| !waiter.reply.is_closed()) {
            let request = &waiter.request;
            let outcome = match entry.serve_as_is(gateway, request) {
                Ok(Some(served)) => Ok(served),
                Err(error) => Err(error.into()),
                Ok(None) => match latest_for(entry, gateway, request, furthest, newest) {
                    Ok(latest) => {
                        snapshot = snapshot.min(latest);
                        waiters.push(waiter);
                        continue;
                    }
                    Err(stop) => Err(stop),
                },
            };
            waiter.reply.send(outcome).ok();
        }

        let mut flight = Flight { snapshot, waiters: Vec::new(), extensions: Vec::new() };
        let mut later = Vec::new();
        for waiter in waiters {
            let request = &waiter.request;
            let has_capacity = flight.extensions.len() < MOST_EXTENSIONS_AT_ONCE;
            match check_scope(entry, gateway, request, snapshot)
                .and_then(|()| Ok(entry.serves_as(gateway, request, snapshot)?))
            {
                Ok(Some(named)) if has_capacity => flight.take_on(waiter, named),
                Ok(_) => later.push(waiter),
                Err(stop) => drop(waiter.reply.send(Err(stop))),
            }
        }
        entry.state.lock().queue.splice(..0, later);
        (!flight.waiters.is_empty()).then_some(flight)
    }

    /// Has another gateway run the refresh, if that pays and it will. The flight then takes that one's
    /// snapshot, and loses the waiters that cannot use it.
    async fn through_hub(
        &mut self,
        entry: &Entry,
        gateway: &Arc<Shared>,
        flight: &mut Flight,
    ) -> Option<Arc<Sheet>> {
        let requests = || flight.waiters.iter().map(|(waiter, _)| &waiter.request);
        let is_plain =
            |it: &Request| it.extension.is_empty() && matches!(it.method, Method::Deltas);
        if !requests().all(is_plain) {
            self.subscriber.leave();
            return None;
        }
        self.subscriber.end_trial();
        // The hub may have the earliest snapshot that will do, and goes to its newest if not.
        let earliest = requests().map(|it| it.point.earliest);
        let earliest = earliest.fold(self.subscriber.furthest(), Snapshot::max);
        let will_do = |it| entry.serves_as(gateway, it, earliest).is_ok_and(|it| it.is_some());
        let may_advance = requests().all(|it| it.point.may_advance);
        let asked = if may_advance && requests().all(will_do) { earliest } else { flight.snapshot };
        let point = (asked, may_advance);
        let stats = &flight.waiters[0].0.request.stats;
        let refresh = self.subscriber.refresh((gateway, entry), point, stats);
        let (snapshot, sheet) = stats.work().run(refresh).await?;
        (self.merged, flight.snapshot) = (None, snapshot);
        for (waiter, _) in mem::take(&mut flight.waiters) {
            match entry.serves_as(gateway, &waiter.request, snapshot) {
                Ok(Some(named)) => flight.take_on(waiter, named),
                Ok(None) => drop(waiter.reply.send(Err(Stop::GaveUp))),
                Err(error) => drop(waiter.reply.send(Err(error.into()))),
            }
        }
        Some(sheet)
    }

    /// Runs a refresh, and cuts it off once it has stood still for long: it may be waiting for a call that was lost.
    async fn fly(
        &mut self,
        entry: &Arc<Entry>,
        gateway: &Shared,
        flight: &mut Flight,
    ) -> Attempt<Refreshed> {
        // Rounds must not replace a sheet whose rows the merged states have numbered.
        let wants_deltas = self.merged.is_some()
            || flight.waiters.iter().any(|(it, _)| !matches!(it.request.method, Method::Rounds(_)));
        let Waiter { request, reply: oldest } = &mut flight.waiters[0].0;
        let partial = entry.state.lock().partial.clone();
        let history = match &request.method {
            Method::Rounds(inherited) if !wants_deltas => {
                Some(partial.history.or(inherited.clone()))
            }
            _ => None,
        };
        let is_first = partial.sheet.is_none() || history.is_none() && self.merged.is_none();
        let fanout = Fanout {
            gateway,
            snapshot: flight.snapshot,
            left_out: &entry.definition.key.left_out,
            survivors: &Default::default(),
            pins: &Default::default(),
            may_cache: true,
            stats: &request.stats,
            cutoff: CancellationToken::new(),
        };
        let patience = self.patience.max(SHORTEST_PATIENCE);
        let watch = async {
            let overdue = async {
                silence(request.stats.work(), patience).await;
                // A first refresh may be a long scan, and has as long as its first query waits.
                if is_first {
                    oldest.closed().await;
                }
            };
            tokio::select! {
                biased;
                () = entry.interest.closed(), if is_first => {}
                () = overdue => {}
            }
            fanout.cutoff.cancel();
            std::future::pending().await
        };
        let refresh = async {
            match history {
                Some(history) => by_rounds(entry, &fanout, history).await,
                None => self.by_deltas(entry, &fanout, &flight.extensions).await,
            }
        };
        let (began, calls_before) = (Instant::now(), request.stats.costs().edges.len());
        let outcome = tokio::select! {
            biased;
            outcome = request.stats.work().run(refresh) => outcome,
            never = watch => never,
        };
        self.subscriber.note_own_refresh(began, &request.stats.costs().edges[calls_before..]);
        // The workers may only be slow, so the next refresh has twice as long as this one took.
        self.patience = LONGEST_PATIENCE.min(2 * began.elapsed());
        outcome
    }

    async fn by_deltas(
        &mut self,
        entry: &Arc<Entry>,
        fanout: &Fanout<'_>,
        extensions: &[Vec<TimeSpan>],
    ) -> Attempt<Refreshed> {
        let definition = entry.definition.clone();
        let no_keys = Keys::new(&definition.groups.types.keys)?;
        let (mut gathering, mut keys) = match self.merged.take() {
            Some(merged) => merged,
            None => {
                let plan = definition.plan.clone();
                let gathering = Gathering::cached(fanout.gateway, plan, entry.number)?;
                (gathering, Keys::new(&definition.groups.types.keys)?)
            }
        };
        if let Err(stop) = gathering.cover(fanout, extensions).await {
            // To begin again would cost as much as the first refresh did.
            if matches!(
                &stop,
                Stop::Unreachable(_) | Stop::Failed(Error { code: Code::Overloaded, .. })
            ) {
                self.merged = Some((gathering, keys));
            }
            return Err(stop);
        }
        let mut earlier = entry.state.lock().partial.sheet.clone();
        let extension_count = extensions.len();
        let finish = move || -> Result<_> {
            let changes = gathering.take_changes()?;
            if changes.are_all {
                earlier = None;
                keys = no_keys;
            }
            let sheet = Sheet::patched(earlier.as_deref(), &mut keys, &definition, &changes)?;
            let extend = |nth| match gathering.extended(nth)? {
                changes if changes.are_all => Ok(changes.rows),
                changes => sheet.overlaid(&keys, &definition, changes.rows),
            };
            let extended = (0..extension_count).map(extend).collect::<Result<_>>()?;
            Ok(((Arc::new(sheet), extended), (gathering, keys)))
        };
        let (refreshed, merged) = fanout.gateway.tree.host.compute(finish).await?;
        self.merged = Some(merged);
        Ok(refreshed)
    }

    /// Stores the outcome of a refresh in the entry, and says what its waiters are to be told.
    fn record(
        &self,
        entry: &Entry,
        gateway: &Shared,
        snapshot: Snapshot,
        outcome: Attempt<Refreshed>,
    ) -> Attempt<Refreshed> {
        let is_pressed = gateway.ledger.beat().is_some_and(|it| self.subscriber.is_pressed(it));
        let shards = gateway.shards(&entry.definition.plan.table, gateway.ledger.applied());
        let table_rows = shards.map_or(0, |shards| shards.iter().map(|it| it.rows).sum());
        let mut state = entry.state.lock();
        state.may_refresh_ahead = is_pressed && outcome.is_ok();
        match &outcome {
            Ok((sheet, _)) => {
                state.partial.sheet = Some(sheet.clone());
                state.partial.table_rows = table_rows;
                state.partial.lacking.clear();
                state.partial.has_failed = false;
                state.partial.takes_deltas |= self.merged.is_some();
                state.valid = (snapshot, snapshot);
            }
            Err(Stop::Unreachable(unreached)) => {
                state.partial.lacking = unreached.iter().map(|(partition, _)| *partition).collect();
            }
            Err(Stop::GaveUp) => {}
            Err(Stop::Failed(error)) if error.code.is_retryable() => {}
            Err(Stop::Failed(_) | Stop::TooLarge(_)) => {
                state.partial.sheet = None;
                state.partial.takes_deltas = false;
                state.partial.has_failed = true;
            }
        }
        state.heap_bytes = entry.definition.plan.heap_bytes()
            + self.merged.as_ref().map_or(0, |(it, keys)| it.heap_bytes() + keys.heap_bytes())
            + state.partial.sheet.as_ref().map_or(0, |sheet| sheet.heap_bytes())
            + state.partial.history.as_ref().map_or(0, |history| history.heap_bytes());
        // Its waiters read it only now. Else the longer a fill took, the surer it would be evicted.
        state.usage.last_read = Instant::now();
        drop(state);
        gateway.cache.enforce_budget();

        match outcome {
            // The fault may lie in rows or measures that a waiter does not ask about. If it does
            // ask about them, its fallback will meet the same error.
            Err(Stop::Failed(error)) if !error.code.is_retryable() => {
                log_hidden("refreshing a cached partial", &error);
                Err(Stop::GaveUp)
            }
            outcome => outcome,
        }
    }
}

/// Returns once no reply has come for some work, and no job of it has ended, for so long. To cut off a refresh
/// that gets on would throw away the folds that returning workers have begun.
async fn silence(work: &Work, length: Duration) {
    let (mut charged, mut since) = (work.cpu_time(), Instant::now());
    while since.elapsed() < length {
        sleep(length / 4).await;
        if mem::replace(&mut charged, work.cpu_time()) != charged {
            since = Instant::now();
        }
    }
}

async fn by_rounds(
    entry: &Entry,
    fanout: &Fanout<'_>,
    history: Option<Arc<History>>,
) -> Attempt<Refreshed> {
    let definition = entry.definition.clone();
    let (rows, history) = rounds::run(fanout, &definition.plan, history.as_deref()).await?;
    entry.state.lock().partial.history = Some(Arc::new(history));
    let mut keys = Keys::new(&definition.groups.types.keys)?;
    let finish = move || Sheet::patched(None, &mut keys, &definition, &Changes::all(rows));
    Ok((Arc::new(fanout.gateway.tree.host.compute(finish).await?), Vec::new()))
}

/// The latest snapshot at which a refresh is of use to a request. Merged states cannot give batches
/// back, so it must not be before the `furthest` that they have reached.
fn latest_for(
    entry: &Entry,
    gateway: &Shared,
    request: &Request,
    furthest: Snapshot,
    newest: Snapshot,
) -> Attempt<Snapshot> {
    for snapshot in [newest, request.point.snapshot.max(furthest)] {
        if entry.serves_as(gateway, request, snapshot)?.is_some() {
            return Ok(snapshot);
        }
    }
    Err(Stop::GaveUp)
}

/// Gives up if a partition's zone map meets the request's extension, but not the entry's window. A
/// refresh would not ask that partition, and the others may have been told that they are alone.
fn check_scope(entry: &Entry, gateway: &Shared, request: &Request, at: Snapshot) -> Attempt<()> {
    let plan = &entry.definition.plan;
    for &times in &request.extension {
        let extension = plan.region.during(times);
        let shards = gateway.shards(&plan.table, at.max(request.point.snapshot))?;
        if shards.iter().any(|it| extension.meets(&it.zone_map) && !plan.region.meets(&it.zone_map))
        {
            return Err(Stop::GaveUp);
        }
    }
    Ok(())
}

impl Flight {
    fn take_on(&mut self, waiter: Waiter, named: Snapshot) {
        let extension = &waiter.request.extension;
        if !extension.is_empty() && !self.extensions.contains(extension) {
            self.extensions.push(extension.clone());
        }
        self.waiters.push((waiter, named));
    }

    fn land(self, outcome: Attempt<Refreshed>) {
        for (Waiter { request, reply }, snapshot) in self.waiters {
            let extension = self.extensions.iter().position(|it| *it == request.extension);
            let served = outcome.as_ref().map(|(sheet, extended)| {
                let rows = extension.map_or(vec![sheet.rows.clone()], |nth| extended[nth].clone());
                Served { snapshot, sheet: sheet.clone(), rows }
            });
            reply.send(served.map_err(Stop::clone)).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_refresh_is_timed_from_its_last_reply() {
        let (work, second, began) = (Work::default(), Duration::from_secs(1), Instant::now());
        let replies = async {
            for _ in 0..10 {
                sleep(second).await;
                work.charge(second);
            }
        };
        let watched = silence(&work, 2 * second).map(|()| began.elapsed());
        let ((), cut_off) = tokio::join!(biased; replies, watched);
        assert_eq!(cut_off.as_secs(), 12);
    }
}
