//! One memory limit for a node and its sandboxes, kept by killing the largest sandbox.
//!
//! The sandboxes may have what the node itself is not using. Each has an account, which lasts until
//! its process has exited, so memory is never promised twice.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Result};
use tokio::{sync::Notify, time::sleep};
use tokio_util::sync::CancellationToken;

/// A sandbox up to this size is not killed while it holds a slot of the pool. Slots are few, so
/// that costs little, and ordinary queries go on beside any number of greedy ones.
pub(crate) const MODEST_BYTES: usize = 16 << 20;

/// A node grows by some 40 MiB at most in this time.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// How the node's own memory is measured.
pub(crate) struct NodeMemory {
    pub(crate) resident_bytes: Box<dyn Fn() -> usize + Send + Sync>,
    /// Returns the allocator's free pages to the system.
    pub(crate) trim: Box<dyn Fn() + Send + Sync>,
}

pub(crate) struct Budget {
    limit_bytes: usize,
    node: NodeMemory,
    books: Mutex<Books>,
    freed: Notify,
}

#[derive(Default)]
struct Books {
    accounts: BTreeMap<u64, Entry>,
    opened: u64,
    /// The sum of all [`Reservation`]s.
    reserved_bytes: usize,
    /// How many sandboxes have been killed for their size.
    killed: u64,
}

struct Entry {
    bytes: usize,
    state: State,
    pid: Option<u32>,
    kill: CancellationToken,
}

/// What a sandbox is doing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    /// It waits in its slot.
    Idle,
    /// It works, and holds a slot.
    InSlot,
    /// It has left its slot, since its work takes long.
    Detached,
}

/// One sandbox's line in the budget.
#[derive(Clone)]
pub(crate) struct Account {
    budget: Arc<Budget>,
    pub(crate) number: u64,
    /// Cancelled when the process is to be killed.
    pub(crate) kill: CancellationToken,
    detached: Arc<Notify>,
}

/// Memory that is set aside for something that the node does for a query, until this is dropped.
pub struct Reservation {
    budget: Arc<Budget>,
    bytes: usize,
}

/// What an account asks for.
#[derive(Clone, Copy)]
enum Ask {
    GrowTo(usize),
    Reserve(usize),
}

impl Budget {
    pub(crate) fn new(limit_bytes: usize, node: NodeMemory) -> Arc<Self> {
        Arc::new(Self { limit_bytes, node, books: Mutex::default(), freed: Notify::new() })
    }

    pub(crate) fn open(self: &Arc<Self>) -> Account {
        let kill = CancellationToken::new();
        let mut books = self.books.lock();
        books.opened += 1;
        let number = books.opened;
        books.accounts.insert(
            number,
            Entry { bytes: 0, state: State::InSlot, pid: None, kill: kill.clone() },
        );
        Account { budget: self.clone(), number, kill, detached: Arc::default() }
    }

    /// Sets memory aside for no sandbox. It fails if that would be more than any of them has.
    pub(crate) async fn reserve(self: &Arc<Self>, bytes: usize) -> Result<Reservation> {
        struct Closing(Account);
        impl Drop for Closing {
            fn drop(&mut self) {
                self.0.close();
            }
        }
        let account = Closing(self.open());
        account.0.enter(State::Detached);
        account.0.reserve(bytes).await
    }

    pub(crate) fn pids(&self) -> Vec<u32> {
        self.books.lock().accounts.values().filter_map(|entry| entry.pid).collect()
    }

    pub(crate) fn killed(&self) -> u64 {
        self.books.lock().killed
    }

    /// What all sandboxes may have now. They get an eighth of the limit however full the node is.
    fn available_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub((self.node.resident_bytes)()).max(self.limit_bytes / 8)
    }
}

impl Books {
    /// Grants the ask and says so, or else has sandboxes killed until it will fit once they are gone.
    fn decide(&mut self, asker: u64, ask: Ask, available_bytes: usize) -> bool {
        let wanted = |(&number, entry): (&u64, &Entry)| match ask {
            _ if number != asker => entry.bytes,
            Ask::GrowTo(bytes) => entry.bytes.max(bytes),
            Ask::Reserve(bytes) => entry.bytes.saturating_add(bytes),
        };
        let living = || self.accounts.iter().filter(|(_, entry)| !entry.kill.is_cancelled());
        let mut killed = 0;
        while living().map(wanted).fold(self.reserved_bytes, usize::saturating_add)
            > available_bytes
        {
            let victims = living()
                .filter(|&line| line.1.state != State::InSlot || wanted(line) > MODEST_BYTES);
            let Some((_, largest)) = victims.max_by_key(|&line| wanted(line)) else { break };
            largest.kill.cancel();
            killed += u64::from(largest.state != State::Idle);
        }
        let total =
            self.accounts.iter().map(wanted).fold(self.reserved_bytes, usize::saturating_add);
        let must_wait = total > available_bytes && living().count() < self.accounts.len();
        self.killed += killed;
        let Some(entry) = self.accounts.get_mut(&asker) else { return false };
        let is_modest = entry.state == State::InSlot && wanted((&asker, entry)) <= MODEST_BYTES;
        if entry.kill.is_cancelled() || must_wait && !is_modest {
            return false;
        }
        match ask {
            Ask::GrowTo(bytes) => entry.bytes = entry.bytes.max(bytes),
            Ask::Reserve(bytes) => self.reserved_bytes += bytes,
        }
        true
    }

    fn total_bytes(&self) -> usize {
        self.accounts.values().map(|entry| entry.bytes).sum::<usize>() + self.reserved_bytes
    }
}

impl Account {
    /// Waits until the sandbox may take so much in all. It fails if the sandbox is killed instead.
    pub(crate) async fn grow_to(&self, bytes: usize) -> Result<()> {
        self.ask(Ask::GrowTo(bytes), bytes.saturating_sub(self.bytes())).await
    }

    /// The same for memory that the node will use on the sandbox's behalf.
    pub(crate) async fn reserve(&self, bytes: usize) -> Result<Reservation> {
        self.ask(Ask::Reserve(bytes), bytes).await?;
        Ok(Reservation { budget: self.budget.clone(), bytes })
    }

    async fn ask(&self, ask: Ask, more_bytes: usize) -> Result<()> {
        let budget = &self.budget;
        loop {
            let freed = budget.freed.notified();
            let mut available_bytes = budget.available_bytes();
            if budget.books.lock().total_bytes().saturating_add(more_bytes) > available_bytes {
                (budget.node.trim)();
                available_bytes = budget.available_bytes();
            }
            if budget.books.lock().decide(self.number, ask, available_bytes) {
                return Ok(());
            }
            self.kill.run_until_cancelled(freed).await.ok_or_else(|| self.out_of_memory())?;
        }
    }

    /// Keeps the limit while the sandbox is detached, and never returns. One that waits for its client or for
    /// rows asks for nothing, so nobody would notice that the node has grown into the memory which it was given.
    pub(crate) async fn yield_to_the_node(&self) {
        let budget = &self.budget;
        let state = || budget.books.lock().accounts.get(&self.number).map(|entry| entry.state);
        loop {
            self.detached.notified().await;
            while state() == Some(State::Detached) {
                // A little excess is not worth the life of a query that is not growing.
                let tolerated_bytes = budget.available_bytes() + budget.limit_bytes / 16;
                if budget.books.lock().total_bytes() > tolerated_bytes {
                    self.grow_to(0).await.ok();
                }
                sleep(LOOK_EVERY).await;
            }
        }
    }

    /// The error for the work of a sandbox that the budget has killed.
    pub(crate) fn out_of_memory(&self) -> Error {
        let limit = self.budget.limit_bytes >> 20;
        let why = format!("the node's {limit} MiB of memory ran out");
        Error::new(Code::TooLarge, format!("{why}, and this query was using the most"))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.budget.books.lock().accounts.get(&self.number).map_or(0, |entry| entry.bytes)
    }

    pub(crate) fn pid(&self) -> Option<u32> {
        self.budget.books.lock().accounts.get(&self.number)?.pid
    }

    pub(crate) fn started(&self, pid: Option<u32>) {
        self.budget.books.lock().accounts.entry(self.number).and_modify(|entry| entry.pid = pid);
    }

    /// False if the sandbox is dead, or about to be.
    pub(crate) fn enter(&self, state: State) -> bool {
        let mut books = self.budget.books.lock();
        books.accounts.entry(self.number).and_modify(|entry| entry.state = state);
        if state == State::Detached {
            self.detached.notify_one();
        }
        !self.kill.is_cancelled()
    }

    pub(crate) fn kill_if_idle(&self) {
        let books = self.budget.books.lock();
        if books.accounts.get(&self.number).is_some_and(|entry| entry.state == State::Idle) {
            self.kill.cancel();
        }
    }

    /// The process has exited, so its memory is free.
    pub(crate) fn close(&self) {
        self.kill.cancel();
        self.budget.books.lock().accounts.remove(&self.number);
        self.budget.freed.notify_waiters();
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.books.lock().reserved_bytes -= self.bytes;
        self.budget.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use futures::poll;

    use super::*;

    const MIB: usize = 1 << 20;

    /// The limit is 400 MiB.
    fn budget(node_bytes: usize) -> Arc<Budget> {
        let node =
            NodeMemory { resident_bytes: Box::new(move || node_bytes), trim: Box::new(|| ()) };
        Budget::new(400 * MIB, node)
    }

    #[tokio::test]
    async fn the_largest_is_killed_and_its_memory_is_granted_only_once_it_has_exited() {
        let budget = budget(100 * MIB);
        let [large, middling, asker] = [(); 3].map(|()| budget.open());
        large.grow_to(150 * MIB).await.unwrap();
        middling.grow_to(100 * MIB).await.unwrap();

        let mut asking = pin!(asker.grow_to(60 * MIB));
        assert!(poll!(&mut asking).is_pending());
        assert!(large.kill.is_cancelled() && !middling.kill.is_cancelled());
        large.close();
        asking.await.unwrap();
    }

    #[tokio::test]
    async fn an_asker_that_would_be_the_largest_is_killed_alone() {
        let budget = budget(100 * MIB);
        let [other, asker] = [(); 2].map(|()| budget.open());
        other.grow_to(200 * MIB).await.unwrap();
        assert_eq!(asker.grow_to(usize::MAX).await.unwrap_err().code, Code::TooLarge);
        assert!(!other.kill.is_cancelled());
    }

    #[tokio::test]
    async fn a_full_node_spares_only_the_modest_sandboxes_that_hold_a_slot() {
        let budget = budget(400 * MIB);
        let [streaming, quick @ ..] = [(); 6].map(|()| budget.open());
        streaming.grow_to(8 * MIB).await.unwrap();
        streaming.enter(State::Detached);
        for account in &quick {
            account.grow_to(MODEST_BYTES).await.unwrap();
        }
        assert!(streaming.kill.is_cancelled());
        assert!(quick.iter().all(|account| !account.kill.is_cancelled()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_sandbox_that_asks_for_nothing_is_killed_once_the_node_has_grown() {
        static NODE_BYTES: AtomicUsize = AtomicUsize::new(100 * MIB);
        let node = NodeMemory {
            resident_bytes: Box::new(|| NODE_BYTES.load(Relaxed)),
            trim: Box::new(|| ()),
        };
        let waiting = Budget::new(400 * MIB, node).open();
        waiting.grow_to(290 * MIB).await.unwrap();
        for (node_bytes, is_killed) in [(120 * MIB, false), (200 * MIB, true)] {
            waiting.enter(State::Detached);
            NODE_BYTES.store(node_bytes, Relaxed);
            tokio::time::timeout(3 * LOOK_EVERY, waiting.yield_to_the_node()).await.unwrap_err();
            assert_eq!(waiting.kill.is_cancelled(), is_killed);
        }
    }

    #[tokio::test]
    async fn a_reservation_counts_until_it_is_dropped() {
        let budget = budget(100 * MIB);
        let [first, second, third] = [(); 3].map(|()| budget.open());
        let reservation = first.reserve(250 * MIB).await.unwrap();
        first.close();
        assert!(second.grow_to(100 * MIB).await.is_err());
        drop(reservation);
        third.grow_to(100 * MIB).await.unwrap();
    }
}
