//! Standing questions: answers that a gateway keeps, so that it need ask only for what is new.
//!
//! Nothing here expires by time for the sake of being right. An answer is kept with the snapshot
//! that it is of, and is used only after the ledger has said that no newer one is due, or after a
//! *wave* has brought it up to date. Nothing is pushed: a question that nobody asks costs nothing.
//!
//! One standing question serves many. Stats by district and hour also answer one district's day,
//! every district's last hour, and the sums alone. So each new batch is fetched once for a gateway,
//! however many dashboards are open.

mod normal;
mod sheet;
mod standing;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Result, Snapshot, TimeSpan};
use tokio::time::Instant;

pub use self::standing::{Outcome, Wanted};
use self::{
    normal::Normal,
    sheet::Reading,
    standing::{Standing, Status},
};
use super::{Shared, Stats};
use crate::plan::Plan;

/// A question serves narrower ones only while it is being asked itself, since its waves cost more.
const WANTED_FOR: Duration = Duration::from_secs(10);
/// How long the choice of which standing question serves another is trusted to be the best.
const ROUTE_KEPT_FOR: Duration = Duration::from_secs(1);
/// How long one is kept unused, if it has been asked once and if more often.
const IDLE_ONCE: Duration = Duration::from_secs(90);
const IDLE: Duration = Duration::from_secs(600);
/// A window that slides leaves old buckets behind, which are shed by starting afresh.
const OLDEST: Duration = Duration::from_secs(3600);
const MOST_STANDING: usize = 1024;
const MOST_ROUTES: usize = 4096;
/// With those two, this bounds the memory of the questions themselves. A dashboard's has a few hundred.
const LONGEST_QUESTION_BYTES: usize = 8 << 10;

pub struct Cache {
    budget_bytes: usize,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    standing: BTreeMap<u32, Arc<Standing>>,
    routes: BTreeMap<Bytes, Arc<Route>>,
    made: u32,
}

struct Route {
    standing: Arc<Standing>,
    reading: Reading,
    is_own: bool,
    chosen: Instant,
}

/// What the cache gave towards an answer: all its groups but those in `edges`.
pub struct Served {
    pub snapshot: Snapshot,
    pub rows: RecordBatch,
    pub edges: Vec<TimeSpan>,
}

impl Cache {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, kept: Mutex::default() }
    }

    /// A question's groups, from whichever standing question serves it best.
    pub async fn serve(
        &self,
        gateway: &Arc<Shared>,
        question: &Arc<Plan>,
        wanted: Wanted,
        stats: &Stats,
    ) -> Result<Outcome<Served>> {
        let may_keep = self.budget_bytes > 0 && question.encoded.len() <= LONGEST_QUESTION_BYTES;
        let Some(groups) = question.groups().filter(|_| may_keep).cloned() else {
            return Ok(Outcome::Unfit);
        };
        let Some(route) = self.route(gateway, question, stats)? else { return Ok(Outcome::Unfit) };
        {
            let mut status = route.standing.status.lock();
            (status.used, status.askings) = (Instant::now(), status.askings + 1);
            status.wanted = if route.is_own { Some(status.used) } else { status.wanted };
        }
        let sheet = match route.standing.sheet(gateway, wanted, stats).await {
            Ok(Outcome::Ready(sheet)) => sheet,
            Ok(Outcome::OutOfReach(partition)) => return Ok(Outcome::OutOfReach(partition)),
            Ok(Outcome::Slow) => return Ok(Outcome::Slow),
            Ok(Outcome::Unfit) => return Ok(Outcome::Unfit),
            Err(error) if error.code.is_retryable() => return Err(error),
            // The fault may lie in rows or measures that this question does not ask about.
            Err(error) => {
                self.kept.lock().forget(route.standing.number);
                let is_ours = error.code == Code::TooLarge && route.is_own;
                return if is_ours { Err(error) } else { Ok(Outcome::Unfit) };
            }
        };
        let read = move || {
            let (snapshot, edges) = (sheet.snapshot, route.reading.fit.edges.clone());
            let served = |rows| Outcome::Ready(Served { snapshot, rows, edges });
            Ok(route.reading.read(&sheet, &groups)?.map_or(Outcome::Unfit, served))
        };
        gateway.tree.host.compute(read).await
    }

    /// Whether some standing question would serve this one.
    pub fn has(&self, gateway: &Shared, question: &Plan) -> bool {
        let is_routed = self.kept.lock().routes.contains_key(&question.encoded);
        is_routed || self.describe(gateway, question).is_some()
    }

    /// For `EXPLAIN`: the standing question that would serve this one, and its snapshot.
    pub fn describe(&self, gateway: &Shared, question: &Plan) -> Option<(Arc<Plan>, Snapshot)> {
        let route = self.best(gateway, question, &Normal::of(question))?;
        let sheet = route.standing.status.lock().sheet.clone()?;
        Some((route.standing.plan.clone(), sheet.snapshot))
    }

    /// Has every question choose anew which standing one serves it.
    pub fn reroute(&self) {
        self.kept.lock().routes.clear();
    }

    /// A question, by its encoding, serves no narrower ones until it is asked again.
    pub fn withdraw(&self, question: &Bytes) {
        let route = self.kept.lock().routes.get(question).cloned();
        if let Some(route) = route.filter(|it| it.is_own) {
            route.standing.status.lock().wanted = None;
            self.reroute();
        }
    }

    pub fn recall(&self, number: u32) -> Result<Bytes> {
        let encoded = self.kept.lock().standing.get(&number).map(|it| it.plan.encoded.clone());
        encoded.ok_or_else(|| Error::unavailable("the gateway no longer keeps that question"))
    }

    fn route(
        &self,
        gateway: &Shared,
        question: &Plan,
        stats: &Stats,
    ) -> Result<Option<Arc<Route>>> {
        let known = self.kept.lock().routes.get(&question.encoded).cloned();
        let is_good = |it: &Arc<Route>| {
            it.chosen.elapsed() < ROUTE_KEPT_FOR
                && it.standing.plan.table == question.table
                && !it.standing.holds_up(gateway, question)
        };
        if let Some(route) = known.filter(is_good) {
            return Ok(Some(route));
        }
        self.kept.lock().evict(self.budget_bytes);
        let normal = Normal::of(question);
        let best = self.best(gateway, question, &normal);
        let mut kept = self.kept.lock();
        // A crowd that is let in at one tick comes here on several threads at once.
        if let Some(route) = kept.routes.get(&question.encoded).cloned().filter(is_good) {
            return Ok(Some(route));
        }
        let route = match best {
            Some(route) => Arc::new(route),
            None => {
                kept.made += 1;
                let standing = Arc::new(Standing::new(gateway, kept.made, question, normal)?);
                let reading =
                    Reading::find(&gateway.planner, &standing.plan, &standing.shape, question);
                let Some(reading) = reading else { return Ok(None) };
                kept.standing.insert(standing.number, standing.clone());
                stats.pace().note_new();
                Arc::new(Route { standing, reading, is_own: true, chosen: Instant::now() })
            }
        };
        kept.routes.insert(question.encoded.clone(), route.clone());
        Ok(Some(route))
    }

    /// The widest standing question that can serve this one, so that as many as possible share it.
    fn best(&self, gateway: &Shared, question: &Plan, normal: &Normal) -> Option<Route> {
        let groups = question.groups()?;
        let same_table = |it: &&Arc<Standing>| it.plan.table == question.table;
        let candidates: Vec<_> =
            self.kept.lock().standing.values().filter(same_table).cloned().collect();
        let mut ranked: Vec<_> = (candidates.into_iter())
            .filter_map(|standing| {
                let Status { sheet, wanted, askings, .. } = standing.status.lock().clone();
                let is_own = standing.family == normal.family;
                let is_shared = sheet.is_some()
                    && askings > 1
                    && wanted.is_some_and(|at| at.elapsed() < WANTED_FOR)
                    && standing.trouble().is_none();
                let will_do = is_shared || is_own && !standing.holds_up(gateway, question);
                will_do.then_some((standing, sheet, is_own))
            })
            .collect();
        ranked.sort_by_key(|(_, sheet, _)| {
            std::cmp::Reverse(
                sheet.as_ref().map_or(0, |it| it.rows.num_rows() * it.rows.num_columns()),
            )
        });
        ranked.into_iter().find_map(|(standing, sheet, is_own)| {
            let reading =
                Reading::find(&gateway.planner, &standing.plan, &standing.shape, question)?;
            // An edge's rows must fall in groups of their own, and so must each of the sheet's.
            let edges_are_apart = reading.fit.edges.is_empty()
                || normal
                    .bucket
                    .as_ref()
                    .zip(standing.shape.bucket.as_ref())
                    .is_some_and(|(a, b)| a.grain == b.grain);
            let is_one_to_one =
                || sheet.is_some_and(|it| matches!(reading.read(&it, groups), Ok(Some(_))));
            (edges_are_apart && (is_own || is_one_to_one())).then(|| Route {
                standing,
                reading,
                is_own,
                chosen: Instant::now(),
            })
        })
    }
}

impl Shared {
    /// A question that only helps with another, at a snapshot or a later one. Whatever fails here,
    /// the other will meet if it matters.
    pub(super) async fn aside(
        self: &Arc<Self>,
        plan: &Arc<Plan>,
        snapshot: Snapshot,
        stats: &Stats,
    ) -> Option<Served> {
        let wanted = Wanted { snapshot, or_later: true, is_patient: false };
        match self.cache.serve(self, plan, wanted, stats).await {
            Ok(Outcome::Ready(served)) => Some(served),
            _ => None,
        }
    }
}

impl Kept {
    fn forget(&mut self, number: u32) {
        self.standing.remove(&number);
        self.routes.retain(|_, route| route.standing.number != number);
    }

    fn evict(&mut self, budget_bytes: usize) {
        if self.routes.len() >= MOST_ROUTES {
            self.routes.clear();
        }
        let mut kept: Vec<_> =
            self.standing.values().map(|it| (it.number, it.status.lock().clone())).collect();
        // Those that have lately proved their worth come first, and then the most recently used. The
        // ones that a sliding window has left behind must not keep out its next.
        let now = Instant::now();
        let is_proven = |status: &Status| status.askings > 1 && now - status.used < IDLE_ONCE;
        kept.sort_by_key(|(_, status)| std::cmp::Reverse((is_proven(status), status.used)));
        let (mut bytes, mut count) = (0, 0);
        for (number, status) in kept {
            let idle = if status.askings > 1 { IDLE } else { IDLE_ONCE };
            let is_stale = status.used.elapsed() > idle || status.made.elapsed() > OLDEST;
            if is_stale || count >= MOST_STANDING || bytes + status.heap_bytes > budget_bytes {
                self.forget(number);
            } else {
                (bytes, count) = (bytes + status.heap_bytes, count + 1);
            }
        }
    }
}
