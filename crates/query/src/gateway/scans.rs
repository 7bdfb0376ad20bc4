//! Admits each scan once, here, so that no worker begins what another will refuse.
//!
//! About as many scans run as the workers have cores for, and the others wait, in turns by token and
//! short ones first. One that could not finish in time is refused at once. Its time of admission goes with
//! every call, so all workers run the scans in one order.
//!
//! The rows that a statement spans say little of its cost, since a view or an index may serve it. So the
//! gateway learns what each shape of statement costs for a row, and lets the cheap ones pass as lookups.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hasher},
    mem,
    pin::pin,
    time::Duration,
};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tallyfold_host::{Class, Demand, Host, Place, Queue, Turn, Work};
use tallyfold_model::{Code, Error, Result};
use tokio::time::{Instant, timeout};

use super::Stats;

/// A fragment that is expected to take less CPU than this, on all nodes together, is a lookup.
const LOOKUP_CPU: Duration = Duration::from_millis(20);
/// What a row is taken to cost until a statement of the same shape has run.
const USUAL_ROW_NANOS: f64 = 10.0;
/// A call costs about as much as so many rows, which keeps a small window from making a large one look dear.
const ROWS_FOR_A_CALL: f64 = 100_000.0;
const MOST_SHAPES: usize = 4096;
/// Each partition has at least so many scans at once, so that its cores are busy while replies travel.
const FEWEST_AT_ONCE: usize = 4;
/// A scan with less work than this for each partition is mostly on its way, and takes a part of the places.
const BRIEF_CPU: Duration = Duration::from_millis(10);
const BRIEF_PARTS: usize = 4;
/// Scans of few partitions may all be of the same ones, so each counts as one of at least this part of them.
const NARROWEST_PART: usize = 8;
/// Longer scans have places of their own, so that they cannot keep the short ones waiting.
const LONG: Duration = Duration::from_secs(2);

/// One gateway's scans.
pub struct Scans {
    host: Host,
    short: Queue,
    long: Queue,
    /// The statements that scan or wait to, which leave their places among the running ones to dashboards.
    statements: Queue,
    row_nanos: Mutex<Cache<u64, f64>>,
}

/// What a fragment has to read from the beginning.
#[derive(Clone, Copy)]
pub struct Reading {
    /// The same for all that differ only in their constants.
    pub shape: u64,
    pub rows: f64,
    pub partitions: usize,
    /// How many the cluster has.
    pub all_partitions: usize,
}

/// On whose behalf.
pub struct Asker<'a> {
    pub work: &'a Work,
    pub token: Option<u64>,
    /// Its share of the scans' time, beside that of other tokens.
    pub weight: u64,
    pub deadline: Instant,
}

/// A fragment's leave to run. It holds its place until the fragment has its first rows.
pub struct Admission<'a> {
    scans: &'a Scans,
    reading: Reading,
    work: Work,
    cpu_before: Duration,
    began: Instant,
    state: Mutex<State>,
}

enum State {
    /// With its place among the short or the long scans, and how large that is, unless it is a lookup.
    Running(Option<(Place, usize)>),
    /// It has nothing more to teach.
    Ended,
}

/// Tells statements apart by all but their numbers and quoted texts, at far less cost than parsing them.
pub fn shape_of(sql: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    let mut is_in_name = false;
    for byte in sql.split('\'').step_by(2).flat_map(str::bytes) {
        is_in_name =
            byte.is_ascii_alphabetic() || byte == b'_' || is_in_name && byte.is_ascii_digit();
        // A list of constants has the same shape whatever its length.
        if is_in_name || !matches!(byte, b'0'..=b'9' | b'.' | b',' | b' ') {
            hasher.write_u8(byte);
        }
    }
    hasher.finish()
}

impl Scans {
    pub fn new(host: Host, most_statements: usize) -> Self {
        let (short, long, statements) = (Queue::new(1), Queue::new(1), Queue::new(most_statements));
        Self { host, short, long, statements, row_nanos: Cache::new(MOST_SHAPES).into() }
    }

    /// The CPU time that it is expected to take, unless it is a lookup.
    pub fn cost_of(&self, reading: &Reading) -> Option<Duration> {
        let row_nanos = self.row_nanos.lock().get(&reading.shape).copied();
        let nanos = row_nanos.unwrap_or(USUAL_ROW_NANOS) * (reading.rows + ROWS_FOR_A_CALL);
        Some(Duration::from_nanos(nanos as u64)).filter(|&cost| cost >= LOOKUP_CPU)
    }

    pub fn statements(&self) -> &Queue {
        &self.statements
    }

    /// Lets a lookup pass, and has a scan wait for its turn.
    pub async fn admit(&self, reading: Reading, asker: Asker<'_>) -> Result<Admission<'_>> {
        let (mut place, mut turn) = (None, Class::Lookup.into());
        if let Some(cost) = self.cost_of(&reading) {
            let each = cost / reading.partitions.max(1) as u32;
            let partitions =
                reading.partitions.max(reading.all_partitions.div_ceil(NARROWEST_PART));
            let places = partitions * if each < BRIEF_CPU { 1 } else { BRIEF_PARTS };
            let queue = if each >= LONG { &self.long } else { &self.short };
            let at_once = self.host.background_width().max(FEWEST_AT_ONCE);
            for queue in [&self.short, &self.long] {
                queue.set_width(at_once * BRIEF_PARTS * reading.all_partitions.max(1));
            }
            // A token's short scans do not wait for its long ones, since each size is a client of its own.
            let size = (cost.as_millis() as u64).ilog(4);
            let client = BuildHasherDefault::<DefaultHasher>::new().hash_one((asker.token, size));
            let cost = cost.as_micros() as u64 / asker.weight;
            let demand = Demand { turn: Class::Scan.into(), places, cost };
            // It keeps half of its time for running.
            let patience = asker.deadline.saturating_duration_since(Instant::now()) / 2;
            let entered =
                queue.portion(Some(client), usize::MAX).enter_within(demand, patience).await;
            place = Some((entered.ok_or_else(too_many)?, places));
            turn = Turn { class: Class::Scan, rank: self.host.wall_clock_micros() as u64 / 1000 };
        }
        asker.work.set_turn(turn);
        Ok(Admission {
            scans: self,
            reading,
            work: asker.work.clone(),
            cpu_before: asker.work.cpu_time(),
            began: Instant::now(),
            state: State::Running(place).into(),
        })
    }

    /// A dearer run counts at once, and a cheaper one by half, since to let a scan pass is the worse mistake.
    fn learn(&self, reading: &Reading, cost: Duration) {
        let sample = cost.as_nanos() as f64 / (reading.rows + ROWS_FOR_A_CALL);
        let mut row_nanos = self.row_nanos.lock();
        let known = row_nanos.peek(&reading.shape).copied().unwrap_or(sample);
        row_nanos.insert(reading.shape, sample.max(known.midpoint(sample)));
    }
}

impl Admission<'_> {
    /// Awaits the fragment, and learns what it has cost. One that turns out long makes room for short ones.
    pub async fn run<T, E>(
        &self,
        stats: &Stats,
        fragment: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (mut fragment, calls_before) = (pin!(fragment), stats.costs().edges.len());
        let outcome = loop {
            if let Ok(outcome) = timeout(LONG, &mut fragment).await {
                break outcome;
            }
            if let State::Running(Some((place, places))) = &mut *self.state.lock()
                && !self.scans.long.has(place)
                && let Some(long) = self.scans.long.try_enter(*places)
            {
                *place = long;
            }
        };
        // One that has made no call was served by what another had gathered meanwhile.
        if outcome.is_ok() && self.end() && stats.costs().edges.len() > calls_before {
            self.scans.learn(&self.reading, self.cpu_time());
        }
        outcome
    }

    /// Gives up its place, and says whether it was still running. A fragment that waits for a partition
    /// does so too, since that keeps no core busy and says nothing of its cost.
    pub fn end(&self) -> bool {
        matches!(mem::replace(&mut *self.state.lock(), State::Ended), State::Running(_))
    }

    fn cpu_time(&self) -> Duration {
        self.work.cpu_time().saturating_sub(self.cpu_before)
    }
}

impl Drop for Admission<'_> {
    /// Calls that are cancelled tell nothing of their CPU time, so one that has lasted is taken to be dear.
    fn drop(&mut self) {
        if self.end() && self.began.elapsed() >= LONG / 4 {
            let expected = self.scans.cost_of(&self.reading).unwrap_or_default();
            self.scans
                .learn(&self.reading, self.began.elapsed().max(self.cpu_time()).max(expected));
        }
    }
}

pub fn too_many() -> Error {
    Error::new(Code::Overloaded, "the workers have more scans than they could finish in time")
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tallyfold_host::MemoryMachine;
    use tokio::time::sleep;

    use tallyfold_model::NodeId;

    use super::*;
    use crate::Edge;

    const MS: Duration = Duration::from_millis(1);

    /// Runs a statement over ten million rows that takes so long, and says how long it waited first.
    async fn ask(scans: &Scans, sql: &str, token: u64, cost: Duration) -> Result<Duration> {
        let reading = Reading { shape: shape_of(sql), rows: 1e7, partitions: 2, all_partitions: 2 };
        let (work, asked) = (&Work::default(), Instant::now());
        let asker = Asker { work, token: Some(token), weight: 1, deadline: asked + 30_000 * MS };
        let admission = scans.admit(reading, asker).await?;
        let (waited, stats) = (asked.elapsed(), &Stats::default());
        let fragment = async {
            sleep(cost).await;
            work.charge(cost);
            stats.costs().edges.push(Edge {
                level: 1,
                parent: NodeId(0),
                child: NodeId(1),
                bytes: 1,
            });
            Ok(waited)
        };
        admission.run(stats, fragment).await
    }

    fn scans() -> Scans {
        Scans::new(Host::new(MemoryMachine::new(0)), 256)
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_scans_holds_up_neither_lookups_nor_another_token() {
        let scans = &scans();
        ask(scans, "a lookup of meter = 1", 1, MS).await.unwrap();
        let flood = join_all((0..2000).map(|nth| async move {
            sleep(nth * 25 * MS).await;
            let asked = Instant::now();
            ask(scans, "a scan", 1, 500 * MS).await.map_err(|_| asked.elapsed())
        }));
        let others = async {
            sleep(40_000 * MS).await;
            assert_eq!(ask(scans, "a lookup of meter = 22", 1, MS).await, Ok(Duration::ZERO));
            assert!(ask(scans, "a scan", 2, 500 * MS).await.unwrap() < 1000 * MS);
        };
        let (outcomes, ()) = tokio::join!(flood, others);
        let refusals = Vec::from_iter(outcomes.iter().filter_map(|it| it.err()));
        let slow_refusals = refusals.iter().filter(|waited| !waited.is_zero()).count();
        assert!(outcomes.len() - refusals.len() >= 400, "{} refused", refusals.len());
        assert!(slow_refusals * 5 < refusals.len(), "{slow_refusals} were slow");
    }

    #[test]
    fn only_constants_are_no_part_of_a_shape() {
        let shape = shape_of("SELECT a FROM t1 WHERE b IN (1, 2.5) AND c = 'x'");
        assert_eq!(shape, shape_of("SELECT a FROM t1 WHERE b IN (73) AND c = 'it''s'"));
        assert_ne!(shape, shape_of("SELECT a FROM t2 WHERE b IN (1, 2.5) AND c = 'x'"));
        assert_ne!(shape, shape_of("SELECT a FROM t1 WHERE b IN (1, 2.5) AND c > 'x'"));
    }

    #[tokio::test(start_paused = true)]
    async fn long_scans_make_room_for_short_ones() {
        let scans = &scans();
        let at_once = scans.host.background_width().max(FEWEST_AT_ONCE);
        let long = join_all((0..at_once).map(|_| ask(scans, "a long scan", 1, 25_000 * MS)));
        let (_, waited) = tokio::join!(biased; long, ask(scans, "a short scan", 1, 100 * MS));
        assert_eq!(waited, Ok(LONG));
    }
}
