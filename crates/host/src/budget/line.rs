//! The order in which those who wait are served. Every queue of a node has this one.
//!
//! The more urgent [`Turn`] goes first. Among equals, clients are served by weighted fair queueing: each
//! request is tagged with the total cost that its client will have had, so a client with a thousand
//! requests delays one with a single request by one of them. So that no class starves, every eighth to be
//! served is the one that has waited longest.

use std::collections::BTreeMap;

use tokio::sync::oneshot;

use crate::Turn;

const OLDEST_GOES_EVERY: u64 = 8;

/// Whom a reservation is for, and the most that all of its reservations may add up to.
#[derive(Clone, Copy)]
pub struct Client {
    pub id: Option<u64>,
    pub most: usize,
    /// The most that they may add up to with those of all other clients.
    pub most_of_all: usize,
}

/// Where a waiter stands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    turn: Turn,
    tag: u64,
    ticket: u64,
}

pub struct Waiter {
    pub client: Client,
    pub amount: usize,
    pub cost: u64,
    /// It is dropped once the waiter has its amount, which wakes it.
    pub _until_served: oneshot::Sender<()>,
}

#[derive(Default)]
pub struct Line {
    waiters: BTreeMap<Position, Waiter>,
    /// The same by their tickets.
    arrivals: BTreeMap<u64, Position>,
    /// For each client that waits, how many requests it has here, and the last one's tag.
    flows: BTreeMap<Option<u64>, (usize, u64)>,
    /// The greatest tag that has been served.
    round: u64,
    amount: usize,
    tickets: u64,
    served: u64,
}

impl Line {
    pub fn join(&mut self, turn: Turn, waiter: Waiter) -> Position {
        let (count, tag) = self.flows.entry(waiter.client.id).or_default();
        *count += 1;
        *tag = self.round.max(*tag).saturating_add(waiter.cost);
        self.tickets += 1;
        let position = Position { turn, tag: *tag, ticket: self.tickets };
        self.amount += waiter.amount;
        self.arrivals.insert(position.ticket, position);
        self.waiters.insert(position, waiter);
        position
    }

    /// Who is to be served next, of those whose client may have more.
    pub fn next(&self, is_eligible: impl Fn(&Waiter) -> bool) -> Option<(Position, &Waiter)> {
        if self.served % OLDEST_GOES_EVERY == OLDEST_GOES_EVERY - 1 {
            let by_age =
                self.arrivals.values().map(|position| (*position, &self.waiters[position]));
            return { by_age }.find(|(_, waiter)| is_eligible(waiter));
        }
        self.waiters.iter().map(|(at, waiter)| (*at, waiter)).find(|(_, it)| is_eligible(it))
    }

    pub fn serve(&mut self, position: Position) -> Option<Waiter> {
        // One that goes out of turn must not push every newcomer behind those who still wait.
        if self.waiters.first_key_value().is_some_and(|(first, _)| *first == position) {
            self.round = self.round.max(position.tag);
        }
        self.served += 1;
        self.remove(position)
    }

    /// Says whether it was still waiting. Its client does not pay for what it has not had.
    pub fn leave(&mut self, position: Position) -> bool {
        let Some(waiter) = self.remove(position) else { return false };
        if let Some((_, tag)) = self.flows.get_mut(&waiter.client.id)
            && *tag == position.tag
        {
            *tag -= waiter.cost;
        }
        true
    }

    /// What all the waiters want.
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// What a waiter and those before it want.
    pub fn amount_through(&self, position: Position) -> usize {
        let behind = self.waiters.range(position..).skip(1).map(|(_, waiter)| waiter.amount);
        if self.waiters.contains_key(&position) { self.amount - behind.sum::<usize>() } else { 0 }
    }

    fn remove(&mut self, position: Position) -> Option<Waiter> {
        let waiter = self.waiters.remove(&position)?;
        self.arrivals.remove(&position.ticket);
        self.amount -= waiter.amount;
        match self.flows.get_mut(&waiter.client.id) {
            Some((count, _)) if *count > 1 => *count -= 1,
            _ => _ = self.flows.remove(&waiter.client.id),
        }
        Some(waiter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Class;

    fn join(line: &mut Line, class: Class, id: u64, cost: u64) -> Position {
        let client = Client { id: Some(id), most: usize::MAX, most_of_all: usize::MAX };
        line.join(
            class.into(),
            Waiter { client, amount: 1, cost, _until_served: oneshot::channel().0 },
        )
    }

    /// The clients of the next so many.
    fn serve(line: &mut Line, count: usize) -> Vec<u64> {
        let one = || line.next(|_| true).map(|(at, _)| at).and_then(|at| line.serve(at)?.client.id);
        std::iter::from_fn(one).take(count).collect()
    }

    #[test]
    fn the_urgent_go_first_and_nobody_starves() {
        let mut line = Line::default();
        for (class, id) in [(Class::Upkeep, 0), (Class::Live, 1)] {
            (0..100).for_each(|_| _ = join(&mut line, class, id, 1));
        }
        assert_eq!(serve(&mut line, 16), [1, 1, 1, 1, 1, 1, 1, 0].repeat(2));
    }

    #[test]
    fn a_client_with_many_requests_delays_a_newcomer_by_one() {
        let mut line = Line::default();
        (0..100).for_each(|_| _ = join(&mut line, Class::Scan, 0, 1));
        serve(&mut line, 40);
        let newcomer = join(&mut line, Class::Scan, 1, 1);
        assert_eq!((line.amount_through(newcomer), line.amount()), (2, 61));
        assert_eq!(serve(&mut line, 3), [0, 1, 0]);
    }

    #[test]
    fn clients_get_equal_shares_of_the_cost_and_pay_nothing_for_leaving() {
        let mut line = Line::default();
        (0..10).for_each(|_| _ = join(&mut line, Class::Scan, 0, 3));
        join(&mut line, Class::Scan, 1, 1);
        let refused = join(&mut line, Class::Scan, 1, 1000);
        assert!(line.leave(refused) && !line.leave(refused));
        (0..10).for_each(|_| _ = join(&mut line, Class::Scan, 1, 1));
        assert_eq!(serve(&mut line, 7), [1, 1, 0, 1, 1, 1, 0]);
    }
}
