//! Tells a piece of a scan that is late from one that is merely long.
//!
//! A scan takes from a millisecond to minutes, so no fixed delay could. The other pieces of the same scan
//! are the measure. Where all are slow none is late, and never more than a third or so are.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::SetOnce,
    time::{Instant, sleep_until},
};

use crate::tuning::hedge::{LATE_TIMES, OVERDUE};

/// Of the pieces that one node has asked for side by side.
pub struct Pace {
    began: Instant,
    pieces: usize,
    done: AtomicUsize,
    patience: SetOnce<Duration>,
}

impl Pace {
    pub fn new(pieces: usize) -> Self {
        Self { began: Instant::now(), pieces, done: AtomicUsize::new(0), patience: SetOnce::new() }
    }

    pub fn note_done(&self, pieces: usize) {
        if self.done.fetch_add(pieces, Relaxed) + pieces >= self.pieces * 2 / 3 {
            self.patience.set(LATE_TIMES * self.began.elapsed() + OVERDUE).ok();
        }
    }

    /// How long a piece may take, once enough of them have come.
    pub fn patience(&self) -> Option<Duration> {
        self.patience.get().copied()
    }

    /// Returns when a piece that was asked for at some time is late.
    pub async fn late(&self, asked: Instant) {
        sleep_until(asked + *self.patience.wait().await).await;
    }
}
