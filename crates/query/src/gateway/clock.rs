//! The time that `now()` stands for.
//!
//! It only has to lie between a statement's arrival and its answer. So the statements that wait for
//! the ledger together share one reading of the clock. Those with the same text then have the same
//! plan, even if their window slides, and one run answers them all. The later statements of a
//! transaction keep the reading of its first.

use parking_lot::Mutex;
use tallyfold_host::Host;

/// The latest reading of the wall clock.
#[derive(Default)]
pub struct SharedClock(Mutex<Reading>);

#[derive(Default)]
struct Reading {
    count: u64,
    micros: i64,
}

/// A moment, known by how many readings came before it.
pub struct Mark(u64);

impl SharedClock {
    pub fn mark(&self) -> Mark {
        Mark(self.0.lock().count)
    }

    /// A time that was read after the mark was made, in microseconds since 1970.
    pub fn read_since(&self, Mark(count): Mark, host: &Host) -> i64 {
        let mut latest = self.0.lock();
        if latest.count == count {
            *latest = Reading { count: count + 1, micros: host.wall_clock_micros() };
        }
        latest.micros
    }
}
