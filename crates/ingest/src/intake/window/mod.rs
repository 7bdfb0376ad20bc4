//! How many batches a node has on their way to the workers at once, and whose go first.
//!
//! More than the cluster can work on only lengthens its queues, in which dashboards and the ledger's
//! heartbeats stand too. So the excess waits here, where it costs nothing, and is refused if its turn
//! would not come soon. One that has sent nothing lately goes first, and among equals producers take turns.
//!
//! There are two windows. Every batch needs a place in the first while it is copied, which keeps copies
//! from timing out. A batch of old rows is part of a backlog, and also needs one in the second until it is
//! committed. That one narrows as soon as commits take longer than they must, so backlogs get what the live
//! traffic leaves.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    mem,
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_host::{Admitted, Backlog, Budget, Class, Gauge, Host, Place, Turn, Work};
use tallyfold_model::{Code, Error, Result, TableId};
use tokio::time::Instant;

use super::write::Parcel;

const WIDEST: usize = 1024;
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A backlog that is refused comes back at once, and its refusals would take the cores from the work.
const LONGEST_BACKLOG_WAIT: Duration = Duration::from_secs(8);
/// For how long copies may stand in queues, and how many go at once whatever that is.
const COPY_SLACK: Duration = Duration::from_millis(60);
const FEWEST_COPIES: usize = 16;
/// The same for backlogs, through their commits.
const BACKLOG_SLACK: Duration = Duration::from_millis(30);
const FEWEST_OF_BACKLOGS: usize = 4;
/// A producer is remembered for one or two of these after each batch.
const LATELY: Duration = Duration::from_secs(1);
/// Rows are old if their table has had some that are later by this much.
const OLD_MICROS: i64 = 3_600_000_000;
/// The bound on the tables whose latest time is remembered, which may have been dropped.
const MOST_TABLES: usize = 4096;

pub struct Window {
    host: Host,
    copies: Gauge,
    backlogs: Gauge,
    /// The memory for the batches in hand, of which waiting backlogs may take half.
    budget: Budget,
    /// The batches in hand that do not wait here.
    under_way: Backlog,
    senders: Mutex<Senders>,
}

/// Who has sent what lately. A producer's old rows and its new ones are two flows.
struct Senders {
    since: Instant,
    flows: BTreeSet<u64>,
    earlier_flows: BTreeSet<u64>,
    latest_micros: BTreeMap<TableId, i64>,
}

/// A batch's claim on the window.
pub struct Permit<'a> {
    window: &'a Window,
    table: TableId,
    producer: &'a str,
    under_way: Option<Admitted<'a>>,
    /// Known once its standing is.
    flow: Option<u64>,
    /// When its copying began, and its size.
    began: Option<(Instant, usize)>,
    _of_backlogs: Option<Place>,
    is_awaited: bool,
}

/// All that decides a batch's turn.
pub struct Standing {
    flow: u64,
    is_busy: bool,
    pub is_backlog: bool,
    bytes: usize,
}

impl Window {
    pub fn new(host: Host, budget: Budget) -> Self {
        // A node has at least as many batches of backlogs in hand as it has cores to code them on.
        let of_backlogs = host.background_width().max(FEWEST_OF_BACKLOGS);
        let (flows, earlier_flows, latest_micros) = Default::default();
        Self {
            copies: Gauge::new(FEWEST_COPIES..=WIDEST, WIDEST, COPY_SLACK),
            backlogs: Gauge::new(of_backlogs..=WIDEST, 2 * of_backlogs, BACKLOG_SLACK),
            under_way: Backlog::default(),
            senders: Senders { since: Instant::now(), flows, earlier_flows, latest_micros }.into(),
            host,
            budget,
        }
    }

    /// Refuses a batch, before any work is spent on it, if it could hardly get a place.
    pub fn admit<'a>(&'a self, table: TableId, producer: &'a str) -> Result<Permit<'a>> {
        let has_lately_sent = |is_old| self.senders.lock().repeat(flow_of(producer, is_old));
        if self.copies.places.delay() > LONGEST_WAIT && has_lately_sent(false) {
            return Err(full());
        }
        let stalled = "earlier batches are still waiting; send this one again";
        let under_way =
            self.under_way.admit().ok_or_else(|| Error::new(Code::Overloaded, stalled))?;
        Ok(Permit {
            window: self,
            table,
            producer,
            under_way: Some(under_way),
            flow: None,
            began: None,
            _of_backlogs: None,
            is_awaited: false,
        })
    }

    /// Whether batches wait for places.
    pub fn is_full(&self) -> bool {
        self.copies.is_full() || self.backlogs.is_full()
    }

    /// Of a batch whose latest row has this time: its flow, whether that has had a batch lately, and whether
    /// it is a backlog. In a table without times, that is whatever comes in quick succession.
    fn classify(
        &self,
        table: TableId,
        producer: &str,
        last_micros: Option<i64>,
    ) -> (u64, bool, bool) {
        let mut senders = self.senders.lock();
        let is_old = last_micros.map(|last| {
            if senders.latest_micros.len() > MOST_TABLES {
                senders.latest_micros.clear();
            }
            let latest = senders.latest_micros.entry(table).or_insert(i64::MIN);
            // One meter whose clock is far ahead must not make all the others old.
            *latest = last.min(self.host.wall_clock_micros()).max(*latest);
            last < latest.saturating_sub(OLD_MICROS)
        });
        let flow = flow_of(producer, is_old == Some(true));
        let is_busy = senders.repeat(flow);
        senders.flows.insert(flow);
        (flow, is_busy, is_old.unwrap_or(is_busy))
    }

    fn backlog_patience(&self) -> Duration {
        let is_memory_short = self.budget.reserved_bytes() > self.budget.total_bytes() / 2;
        if is_memory_short { LONGEST_WAIT / 8 } else { LONGEST_BACKLOG_WAIT }
    }
}

impl Senders {
    /// Whether a flow has had a batch lately. If so, it is remembered anew.
    fn repeat(&mut self, flow: u64) -> bool {
        let elapsed = self.since.elapsed();
        if elapsed >= LATELY {
            self.since = Instant::now();
            self.earlier_flows = mem::take(&mut self.flows);
            self.earlier_flows.retain(|_| elapsed < 2 * LATELY);
        }
        let is_known = self.flows.contains(&flow) || self.earlier_flows.contains(&flow);
        self.flows.extend(is_known.then_some(flow));
        is_known
    }
}

impl Permit<'_> {
    /// Notes that the batch has come, and says where it stands.
    pub fn standing(&mut self, parcel: &Parcel) -> Standing {
        self.standing_at(parcel.zone_map.times.map(|times| times.last), parcel.copy.len())
    }

    fn standing_at(&mut self, last_micros: Option<i64>, bytes: usize) -> Standing {
        let (flow, is_busy, is_backlog) =
            self.window.classify(self.table, self.producer, last_micros);
        self.flow = Some(flow);
        Standing { flow, is_busy, is_backlog, bytes }
    }

    /// Awaits the copying of the batch, for which it first waits for a place.
    pub async fn copy<T>(
        &mut self,
        Standing { flow, is_busy, is_backlog, bytes }: Standing,
        copying: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let window = self.window;
        self.under_way = None;
        let class = if is_backlog { Class::Backlog } else { Class::Live };
        let turn = Turn { class, rank: is_busy.into() };
        if is_backlog {
            let place = window.backlogs.enter(flow, turn.into(), window.backlog_patience()).await;
            self._of_backlogs = Some(place.ok_or_else(full)?);
            self.is_awaited = window.backlogs.is_full();
        }
        let _place = window.copies.enter(flow, turn.into(), LONGEST_WAIT).await.ok_or_else(full)?;
        self.under_way = Some(window.under_way.track());
        let began = Instant::now();
        self.began = Some((began, bytes));
        // One that fails says nothing of how quick batches can be.
        Work::new(class).run(copying).await.inspect(|_| window.copies.note(began, bytes))
    }

    /// Says that it waits elsewhere, as a backlog may, and gives how long. It is then no sign of a stall.
    pub fn stand_aside(&mut self) -> Duration {
        self.under_way = None;
        self.window.backlog_patience()
    }

    /// Whether other batches may be waiting for its place, which it has until it is committed.
    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// The ledger has counted the batch. One that may have waited for a beat shows only how quick that can be.
    pub fn committed(self) {
        let Some((began, bytes)) = self.began else { return };
        match self.is_awaited {
            true => self.window.backlogs.note(began, bytes),
            false => self.window.backlogs.note_possible(began.elapsed()),
        }
    }
}

impl Drop for Permit<'_> {
    /// A producer that waits for each reply has been busy until now, however long that took.
    fn drop(&mut self) {
        let mut senders = self.window.senders.lock();
        if let Some(flow) = self.flow.filter(|&flow| !senders.repeat(flow)) {
            senders.flows.insert(flow);
        }
    }
}

fn flow_of(producer: &str, is_old: bool) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((producer, is_old))
}

fn full() -> Error {
    let message = "the cluster is taking all the batches that it can; send this one again";
    Error::new(Code::Overloaded, message)
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tallyfold_host::MemoryMachine;
    use tokio::time::sleep;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A window before workers that can finish one batch in so long, in order.
    struct Rig {
        window: Window,
        workers: tokio::sync::Mutex<()>,
    }

    impl Rig {
        fn new() -> Self {
            let window = Window::new(Host::new(MemoryMachine::new(0)), Budget::new(1 << 20));
            Self { window, workers: Default::default() }
        }

        async fn save(
            &self,
            producer: &str,
            hour: i64,
            way: Duration,
            each: Duration,
        ) -> Result<()> {
            let copying = async {
                sleep(way).await;
                if !each.is_zero() {
                    let _busy = self.workers.lock().await;
                    sleep(each).await;
                }
                Ok(())
            };
            let mut permit = self.window.admit(TableId(1), producer)?;
            let standing = permit.standing_at(Some(hour * OLD_MICROS), 0);
            permit.copy(standing, copying).await.map(|()| permit.committed())
        }

        /// Offers a batch each millisecond, and counts those refused. One that `is_stuck` takes a second more.
        async fn refused(&self, each: Duration, is_stuck: fn(u32) -> bool) -> usize {
            let offer = |nth: u32| async move {
                sleep(nth * MS).await;
                self.save(&nth.to_string(), 0, if is_stuck(nth) { 1030 } else { 30 } * MS, each)
                    .await
            };
            join_all((0..10_000).map(offer)).await.iter().filter(|it| it.is_err()).count()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn it_narrows_to_what_is_carried_and_widens_again() {
        let rig = Rig::new();
        let refused_at_thrice = rig.refused(3 * MS, |_| false).await;
        assert!((5500..6500).contains(&refused_at_thrice), "{refused_at_thrice}");
        assert!(rig.window.copies.places.width() < 64);
        assert_eq!(rig.refused(Duration::ZERO, |_| false).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn some_slow_batches_do_not_narrow_it() {
        assert_eq!(Rig::new().refused(Duration::ZERO, |nth| nth % 2 == 0).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn new_readings_pass_a_thousand_backlogs_even_those_of_their_own_producer() {
        let (rig, end) = (&Rig::new(), Instant::now() + 10_000 * MS);
        rig.save("0", 48, MS, MS).await.unwrap();
        let backlog = |producer: u32| async move {
            let mut saved = 0;
            while Instant::now() < end {
                match rig.save(&producer.to_string(), 0, MS, 3 * MS).await {
                    Ok(()) => saved += 1,
                    Err(_) => sleep(500 * MS).await,
                }
            }
            saved
        };
        let live = |producer: u32| async move {
            sleep((500 + 50 * producer) * MS).await;
            let sent = Instant::now();
            rig.save(&producer.to_string(), 48, MS, 3 * MS).await.map(|()| sent.elapsed()).unwrap()
        };
        let (saved, waits) =
            tokio::join!(join_all((0..1000).map(backlog)), join_all((0..180).map(live)));
        assert!(waits.iter().all(|&wait| wait < 150 * MS), "{:?}", waits.iter().max());
        assert!(saved.iter().all(|saved| (2..=6).contains(saved)), "{saved:?}");
    }
}
