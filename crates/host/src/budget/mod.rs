//! The one scheduler: a hierarchy of node, use, client and request, for memory and for places alike.
//!
//! A [`Budget`] is one use of something scarce, and a [`Reservation`] is what one request holds of it.
//! Below the budget, each client may have a [portion](Budget::portion) that it cannot exceed. Above it
//! may be the node's pool, from which it [borrows](Budget::child) what is not guaranteed to it.
//!
//! Three rules hold for all of them. What is larger than its budget goes alone, so that whatever has been
//! confirmed can be read. Those who wait come first, in the order of their [`line`]. And a reservation
//! never waits to grow, so that two cannot block each other.
//!
//! Whoever frees space hands it to those who wait, whose own tasks may be busy with something else.

mod line;
mod pool;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, sync::Arc};

use tokio::sync::oneshot;

use self::line::{Client, Line, Position, Waiter};
pub use self::pool::limit_of_a_use;
use crate::{Turn, lock::Mutex};

/// A cheap handle on the memory for one use, or on one client's portion of that.
#[derive(Clone)]
pub struct Budget {
    books: Arc<Mutex<Books>>,
    client: Client,
}

#[derive(Default)]
struct Books {
    total_bytes: usize,
    reserved_bytes: usize,
    /// The same for each client that holds anything.
    of_clients: BTreeMap<u64, usize>,
    line: Line,
    loan: Option<Loan>,
}

/// What a budget holds of the one above it.
struct Loan {
    guaranteed_bytes: usize,
    held: Reservation,
}

/// Some of a budget, which goes back when this is dropped.
pub struct Reservation {
    budget: Budget,
    bytes: usize,
}

/// A place in the line. When it is dropped, it gives up that place, or what it was handed and still has.
pub(crate) struct Waiting {
    budget: Budget,
    position: Position,
    bytes: usize,
    served: oneshot::Receiver<()>,
}

impl Budget {
    /// All of it is free.
    pub fn new(total_bytes: usize) -> Self {
        let books = Books { total_bytes: total_bytes.max(1), ..Books::default() };
        Self {
            books: Arc::new(books.into()),
            client: Client { id: None, most: usize::MAX, most_of_all: usize::MAX },
        }
    }

    /// A budget within this one. It can count on `guaranteed_bytes`, and has the rest of its size for as
    /// long as this one has that to spare. One request at a time it takes in any case, so that no use
    /// waits for another.
    pub fn child(&self, guaranteed_bytes: usize, total_bytes: usize) -> Self {
        let (child, mut held) = (Self::new(total_bytes), self.empty_reservation());
        held.set(guaranteed_bytes);
        child.books.lock().loan = Some(Loan { guaranteed_bytes, held });
        child
    }

    /// Whether it holds more than its size, or has borrowed what the pool above it does not have.
    pub fn is_overdrawn(&self) -> bool {
        let Books { total_bytes, reserved_bytes, loan, .. } = &*self.books.lock();
        let is_unpaid = |loan: &Loan| {
            *reserved_bytes > loan.guaranteed_bytes && loan.held.budget.is_overdrawn()
        };
        reserved_bytes > total_bytes || loan.as_ref().is_some_and(is_unpaid)
    }

    /// The same budget for a client that may hold only so much of it, and takes turns with the others.
    /// Without a client there is no such limit.
    pub fn portion(&self, client: Option<u64>, most_bytes: usize) -> Self {
        let most = if client.is_some() { most_bytes.max(1) } else { usize::MAX };
        Self {
            books: self.books.clone(),
            client: Client { id: client, most, most_of_all: usize::MAX },
        }
    }

    /// A [portion](Self::portion) for one of many clients, which together get only half of what one leaves.
    /// The rest stays for those who reserve as no client.
    pub fn ration(&self, client: Option<u64>, most_bytes: usize) -> Self {
        let mut portion = self.portion(client, most_bytes);
        if client.is_some() {
            portion.client.most_of_all = most_bytes.midpoint(self.total_bytes());
        }
        portion
    }

    /// Its size, or that of its client's portion.
    pub fn total_bytes(&self) -> usize {
        self.books.lock().total_bytes.min(self.client.most)
    }

    /// What all its reservations add up to, whoever they are for.
    pub fn reserved_bytes(&self) -> usize {
        self.books.lock().reserved_bytes
    }

    /// What those of its client add up to.
    pub fn portion_bytes(&self) -> usize {
        self.books.lock().held_by(self.client)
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
        match self.try_reserve(bytes) {
            Some(reservation) => reservation,
            None => self.join(Turn::current(), bytes, 1).await_turn().await,
        }
    }

    /// Joins the line. Clients get equal shares of the `cost`.
    pub(crate) fn join(&self, turn: Turn, bytes: usize, cost: u64) -> Waiting {
        let bytes = bytes.min(self.total_bytes());
        let (_until_served, served) = oneshot::channel();
        let waiter = Waiter { client: self.client, amount: bytes, cost, _until_served };
        let position = self.amend(|books| books.line.join(turn, waiter));
        Waiting { budget: self.clone(), position, bytes, served }
    }

    /// What all those who wait want.
    pub(crate) fn wanted_bytes(&self) -> usize {
        self.books.lock().line.amount()
    }

    /// What is held beyond a smaller size is not taken away.
    pub(crate) fn resize(&self, total_bytes: usize) {
        self.amend(|books| books.total_bytes = total_bytes.max(1));
    }

    /// Changes the books, and then serves the line as far as there is space.
    fn amend<T>(&self, change: impl FnOnce(&mut Books) -> T) -> T {
        let mut books = self.books.lock();
        let outcome = change(&mut books);
        let mut served = Vec::new();
        while let Some((position, client, bytes)) = books.next_in_line()
            && books.take(client, bytes, 0)
        {
            served.push(books.line.serve(position));
        }
        // They are woken outside the lock.
        drop(books);
        outcome
    }
}

impl Books {
    /// A waiter whose client has its whole portion holds up nobody else.
    fn next_in_line(&self) -> Option<(Position, Client, usize)> {
        let (position, waiter) = self.line.next(|it| self.fits_portion(it.client, it.amount))?;
        Some((position, waiter.client, waiter.amount))
    }

    fn fits_portion(&self, client: Client, bytes: usize) -> bool {
        let left_to_all = || client.most_of_all.saturating_sub(self.of_clients.values().sum());
        bytes <= client.most.saturating_sub(self.held_by(client))
            && (client.most_of_all == usize::MAX || bytes <= left_to_all())
    }

    fn held_by(&self, client: Client) -> usize {
        client.id.and_then(|id| self.of_clients.get(&id)).copied().unwrap_or(0)
    }

    fn take(&mut self, client: Client, bytes: usize, spared_bytes: usize) -> bool {
        let reserved_bytes = self.reserved_bytes;
        let free_bytes =
            self.total_bytes.saturating_sub(spared_bytes).saturating_sub(reserved_bytes);
        // A waiter may be larger than a budget that has shrunk since it came.
        let goes_alone = reserved_bytes == 0 && spared_bytes == 0;
        let borrow = |loan: &mut Loan| {
            let wanted_bytes = (reserved_bytes + bytes).max(loan.guaranteed_bytes);
            reserved_bytes == 0 || loan.held.try_resize(wanted_bytes, 0)
        };
        let has_capacity = (bytes <= free_bytes || goes_alone)
            && self.fits_portion(client, bytes)
            && self.loan.as_mut().is_none_or(borrow);
        if has_capacity {
            self.record(client, 0, bytes);
        }
        has_capacity
    }

    /// Notes that one of a client's reservations has changed its size.
    fn record(&mut self, client: Client, before: usize, after: usize) {
        self.reserved_bytes = self.reserved_bytes - before + after;
        if let Some(id) = client.id {
            match self.of_clients.get(&id).unwrap_or(&0) - before + after {
                0 => self.of_clients.remove(&id),
                bytes => self.of_clients.insert(id, bytes),
            };
        }
        if let Some(Loan { guaranteed_bytes, held }) = &mut self.loan {
            held.set(self.reserved_bytes.max(*guaranteed_bytes));
        }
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
        let mut books = self.budget.books.lock();
        let has_grown = books.next_in_line().is_none()
            && bytes <= books.total_bytes
            && books.take(self.budget.client, bytes - self.bytes, spared_bytes);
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
            self.budget.amend(|books| books.record(self.budget.client, before, bytes));
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Waiting {
    /// What it and those before it want, or nothing if it has been served.
    pub fn wanted_through(&self) -> usize {
        self.budget.books.lock().line.amount_through(self.position)
    }

    pub async fn await_turn(mut self) -> Reservation {
        (&mut self.served).await.ok();
        Reservation { budget: self.budget.clone(), bytes: std::mem::take(&mut self.bytes) }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.budget.amend(|books| {
            if !books.line.leave(self.position) {
                books.record(self.budget.client, self.bytes, 0);
            }
        });
    }
}
