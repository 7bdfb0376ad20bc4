//! How memory that grows with a client's input is reserved and released.
//!
//! Each use has a [`Budget`] of its own, whose size is a [share](crate::Share) of the node's memory, so
//! that scans cannot starve batches. Three rules hold for all of them. What is larger than its budget
//! goes alone, so that whatever has been confirmed can be read. Those who wait come first, in order of
//! arrival. And a [`Reservation`] never waits to grow, so that two cannot block each other.
//!
//! Whoever frees space hands it to those who wait, whose own tasks may be busy with something else.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A cheap handle on the memory for one use.
#[derive(Clone)]
pub struct Budget(Arc<Shared>);

struct Shared {
    total_bytes: usize,
    books: Mutex<Books>,
}

#[derive(Default)]
struct Books {
    reserved_bytes: usize,
    /// By ticket, how much each waiter wants, and a sender that is dropped once it has that.
    line: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
    tickets: u64,
}

/// Some of a budget, which goes back when this is dropped.
pub struct Reservation {
    budget: Budget,
    bytes: usize,
}

/// A budget for each client, which it pays besides a common one, so that it cannot take all of that.
pub struct Portions {
    each_bytes: usize,
    in_use: Mutex<BTreeMap<u64, Weak<Shared>>>,
}

/// A place in the line. When it is dropped, it gives up that place, or what it was handed and still has.
struct Waiting<'a> {
    budget: &'a Budget,
    ticket: u64,
    bytes: usize,
}

impl Budget {
    /// All of it is free.
    pub fn new(total_bytes: usize) -> Self {
        Self(Arc::new(Shared { total_bytes: total_bytes.max(1), books: Mutex::default() }))
    }

    /// Its size.
    pub fn total_bytes(&self) -> usize {
        self.0.total_bytes
    }

    /// What all its reservations add up to.
    pub fn reserved_bytes(&self) -> usize {
        self.0.books.lock().reserved_bytes
    }

    /// A reservation of nothing, which may grow.
    pub fn empty_reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), bytes: 0 }
    }

    /// Refuses at once if there is no space. What is larger than the budget is given all of it.
    pub fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        let mut reservation = self.empty_reservation();
        reservation.try_resize(bytes.min(self.total_bytes()), 0).then_some(reservation)
    }

    /// The same, but waits for space. The caller must hold nothing of this budget meanwhile.
    pub async fn reserve(&self, bytes: usize) -> Reservation {
        if let Some(reservation) = self.try_reserve(bytes) {
            return reservation;
        }
        let bytes = bytes.min(self.total_bytes());
        let (until_served, served) = oneshot::channel();
        let ticket = self.amend(|books| {
            books.tickets += 1;
            books.line.insert(books.tickets, (bytes, until_served));
            books.tickets
        });
        let mut waiting = Waiting { budget: self, ticket, bytes };
        served.await.ok();
        Reservation { budget: self.clone(), bytes: std::mem::take(&mut waiting.bytes) }
    }

    /// Changes the books, and then serves the line as far as there is space.
    fn amend<T>(&self, change: impl FnOnce(&mut Books) -> T) -> T {
        let mut books = self.0.books.lock();
        let outcome = change(&mut books);
        let mut served = Vec::new();
        while let Some((_, &(bytes, _))) = books.line.first_key_value()
            && books.take(bytes, self.total_bytes())
        {
            served.push(books.line.pop_first());
        }
        // They are woken outside the lock.
        drop(books);
        outcome
    }
}

impl Portions {
    /// Each has this size.
    pub fn new(each_bytes: usize) -> Self {
        Self { each_bytes, in_use: Mutex::default() }
    }

    /// The same one, for as long as it or any of its reservations is kept.
    pub fn of(&self, client: u64) -> Budget {
        let mut in_use = self.in_use.lock();
        in_use.get(&client).and_then(Weak::upgrade).map(Budget).unwrap_or_else(|| {
            in_use.retain(|_, portion| portion.strong_count() > 0);
            let portion = Budget::new(self.each_bytes);
            in_use.insert(client, Arc::downgrade(&portion.0));
            portion
        })
    }
}

impl Books {
    fn take(&mut self, bytes: usize, limit_bytes: usize) -> bool {
        let has_capacity = bytes <= limit_bytes.saturating_sub(self.reserved_bytes);
        if has_capacity {
            self.reserved_bytes += bytes;
        }
        has_capacity
    }
}

impl Reservation {
    /// How much it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What it is a part of.
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// Says whether it now has that size. It grows only if that leaves `spared_bytes` to others.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize, spared_bytes: usize) -> bool {
        if bytes <= self.bytes {
            self.set(bytes);
            return true;
        }
        let limit_bytes = self.budget.total_bytes().saturating_sub(spared_bytes);
        let mut books = self.budget.0.books.lock();
        let has_grown = books.line.is_empty() && books.take(bytes - self.bytes, limit_bytes);
        if has_grown {
            self.bytes = bytes;
        }
        has_grown
    }

    /// Gives back what it has beyond this.
    pub fn shrink_to(&mut self, bytes: usize) {
        self.set(bytes.min(self.bytes));
    }

    /// Records memory that could be measured only once it was taken, even if that overdraws the budget.
    pub fn set(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if bytes != before {
            self.budget.amend(|books| books.reserved_bytes = books.reserved_bytes - before + bytes);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.budget.amend(|books| {
            if books.line.remove(&self.ticket).is_none() {
                books.reserved_bytes -= self.bytes;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    #[test]
    fn what_is_larger_than_the_budget_goes_alone() {
        let budget = Budget::new(10);
        let small = budget.try_reserve(1).unwrap();
        assert!(budget.try_reserve(usize::MAX).is_none());
        drop(small);
        let _large = budget.try_reserve(usize::MAX).unwrap();
        assert!(budget.try_reserve(1).is_none());
        assert!(budget.try_reserve(0).is_some());
    }

    #[test]
    fn a_reservation_grows_only_into_what_is_neither_taken_nor_spared() {
        let budget = Budget::new(10);
        let mut first = budget.try_reserve(4).unwrap();
        let mut second = budget.empty_reservation();
        assert!(!second.try_resize(7, 0) && !second.try_resize(4, 3) && second.try_resize(3, 3));
        first.set(20);
        assert!(!second.try_resize(4, 0) && second.try_resize(2, 0));
        first.shrink_to(1);
        assert_eq!(budget.reserved_bytes(), 3);
        drop((first, second));
        assert_eq!(budget.reserved_bytes(), 0);
    }

    #[tokio::test]
    async fn those_who_wait_come_first_and_in_order() {
        let budget = Budget::new(10);
        let mut held = budget.reserve(8).await;
        let mut large = pin!(budget.reserve(9));
        let mut small = pin!(budget.reserve(2));
        assert!(poll!(&mut large).is_pending() && poll!(&mut small).is_pending());
        assert!(budget.try_reserve(1).is_none() && !held.try_resize(9, 0));
        held.shrink_to(1);
        assert!(poll!(&mut small).is_pending());
        let large = large.await;
        assert!(poll!(&mut small).is_pending());
        drop(large);
        assert_eq!(small.await.bytes(), 2);
    }

    #[tokio::test]
    async fn one_whose_task_is_busy_elsewhere_holds_up_nobody() {
        let budget = Budget::new(10);
        let held = budget.reserve(10).await;
        let mut busy = Box::pin(budget.reserve(4));
        let mut next = pin!(budget.reserve(4));
        assert!(poll!(&mut busy).is_pending() && poll!(&mut next).is_pending());
        drop(held);
        assert!(budget.try_reserve(2).is_some() && budget.try_reserve(3).is_none());
        assert!(poll!(&mut next).is_ready());
        drop(busy);
        assert_eq!(budget.reserved_bytes(), 0);
    }

    #[tokio::test]
    async fn one_who_stops_waiting_holds_up_nobody() {
        let budget = Budget::new(10);
        let _held = budget.reserve(5).await;
        let mut large = Box::pin(budget.reserve(9));
        let mut small = pin!(budget.reserve(2));
        assert!(poll!(&mut large).is_pending() && poll!(&mut small).is_pending());
        drop(large);
        let _small = small.await;
        assert!(budget.try_reserve(3).is_some());
    }
}
