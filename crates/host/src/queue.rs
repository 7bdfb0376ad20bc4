//! A [`Budget`] of places, for cores, statements, scans or batches, that knows how long its line takes.
//!
//! A request that waits in vain has cost its client the wait, and one that is let in too late has cost the
//! work too. So the queue learns how long a place is usually kept, and refuses at once whoever would not
//! get one in time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::time::{Instant, timeout};

use crate::{Budget, Reservation, Turn};

/// The usual stay is an average over about so many.
const STAYS_AVERAGED: u64 = 16;

/// A cheap handle on some places, or on one client's portion of them.
#[derive(Clone)]
pub struct Queue {
    places: Budget,
    usual_stay_micros: Arc<AtomicU64>,
}

/// What a request asks of a queue.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// Where it stands.
    pub turn: Turn,
    /// How many places it takes.
    pub places: usize,
    /// Clients whose turn is the same get equal shares of this.
    pub cost: u64,
}

/// What a request holds of a queue, until this is dropped.
pub struct Place {
    _held: Reservation,
    since: Instant,
    usual_stay_micros: Arc<AtomicU64>,
}

impl<T: Into<Turn>> From<T> for Demand {
    fn from(turn: T) -> Self {
        Self { turn: turn.into(), places: 1, cost: 1 }
    }
}

impl Queue {
    /// All places are free.
    pub fn new(width: usize) -> Self {
        Self { places: Budget::new(width), usual_stay_micros: Arc::default() }
    }

    /// See [`Budget::portion`].
    pub fn portion(&self, client: Option<u64>, most_places: usize) -> Self {
        Self { places: self.places.portion(client, most_places), ..self.clone() }
    }

    /// See [`Budget::ration`].
    pub fn ration(&self, client: Option<u64>, most_places: usize) -> Self {
        Self { places: self.places.ration(client, most_places), ..self.clone() }
    }

    /// How many places it has.
    pub fn width(&self) -> usize {
        self.places.total_bytes()
    }

    /// Those who hold places beyond a narrower width keep them.
    pub fn set_width(&self, width: usize) {
        self.places.resize(width);
    }

    /// How many places are taken.
    pub fn taken(&self) -> usize {
        self.places.reserved_bytes()
    }

    /// How many places are waited for.
    pub fn wanted(&self) -> usize {
        self.places.wanted_bytes()
    }

    /// About how long it takes until all who wait have their places.
    pub fn delay(&self) -> Duration {
        self.time_for(self.wanted())
    }

    /// So many places, if they are free and nobody is waiting for them.
    pub fn try_enter(&self, places: usize) -> Option<Place> {
        self.places.try_reserve(places).map(|held| self.place(held))
    }

    /// Waits for one place, in the current task's turn.
    pub async fn enter(&self) -> Place {
        self.place(self.places.reserve(1).await)
    }

    /// Waits no longer than `patience`, and not at all if the line before it is expected to take longer.
    pub async fn enter_within(&self, demand: Demand, patience: Duration) -> Option<Place> {
        if let Some(place) = self.try_enter(demand.places) {
            return Some(place);
        }
        let waiting = self.places.join(demand.turn, demand.places, demand.cost);
        let before_it = || waiting.wanted_through().saturating_sub(demand.places);
        if self.delay() > patience && self.time_for(before_it()) > patience {
            return None;
        }
        timeout(patience, waiting.await_turn()).await.ok().map(|held| self.place(held))
    }

    /// Whether a place is one of its own.
    pub fn has(&self, place: &Place) -> bool {
        Arc::ptr_eq(&self.usual_stay_micros, &place.usual_stay_micros)
    }

    fn time_for(&self, places: usize) -> Duration {
        let stay = Duration::from_micros(self.usual_stay_micros.load(Relaxed));
        stay.mul_f64(places as f64 / self.places.portion(None, 0).total_bytes() as f64)
    }

    fn place(&self, held: Reservation) -> Place {
        let usual_stay_micros = self.usual_stay_micros.clone();
        Place { _held: held, since: Instant::now(), usual_stay_micros }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let stay = self.since.elapsed().as_micros() as u64;
        let usual = self.usual_stay_micros.load(Relaxed);
        // Of two that end at once one may be lost, which an average can bear.
        let average = (usual * (STAYS_AVERAGED - 1) + stay) / STAYS_AVERAGED;
        self.usual_stay_micros.store(average, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;
    use crate::Class;

    #[tokio::test(start_paused = true)]
    async fn at_five_times_the_load_it_stays_full_and_refuses_the_rest_at_once() {
        const STAY: Duration = Duration::from_millis(100);
        let queue = &Queue::new(2);
        // Says after how long it was refused, if it was.
        let offer = |nth: u32, class: Class| async move {
            sleep(STAY / 10 * nth).await;
            let asked = Instant::now();
            let Some(_place) = queue.enter_within(class.into(), 20 * STAY).await else {
                return Some(asked.elapsed());
            };
            sleep(STAY).await;
            None
        };
        let scans = join_all((0..6000).map(|nth| offer(nth, Class::Scan)));
        let (scans, urgent) = tokio::join!(scans, offer(3000, Class::Live));
        let refusals = Vec::from_iter(scans.into_iter().flatten());
        let quick = refusals.iter().filter(|waited| waited.is_zero()).count();
        assert!((4750..4800).contains(&refusals.len()), "{}", refusals.len());
        assert!(quick > 4400 && urgent.is_none(), "{quick} {urgent:?}");
    }
}
