//! Locks with priority inheritance, for all that scans share with dashboards and batches.
//!
//! A scan's step runs in the [idle class](crate::idle_class), and may lose its core for a tenth of a second while it
//! holds a lock. Linux lends a waiter's priority only among real-time threads. So whoever has waited for longer
//! than a running holder would take lends its own to the steps of this process, each until it ends.

use std::time::Duration;

use parking_lot::{MutexGuard, RwLockReadGuard, RwLockWriteGuard};

use crate::idle_class::lend_priority;

/// A holder that takes longer has probably lost its core.
const PATIENCE: Duration = Duration::from_millis(1);

/// See [`parking_lot::Mutex`].
#[derive(Debug, Default)]
pub struct Mutex<T>(parking_lot::Mutex<T>);

/// See [`parking_lot::RwLock`].
#[derive(Debug, Default)]
pub struct RwLock<T>(parking_lot::RwLock<T>);

#[cold]
fn after_lending<Guard>(wait: impl FnOnce() -> Guard) -> Guard {
    lend_priority();
    wait()
}

impl<T> Mutex<T> {
    /// One that nobody holds.
    pub const fn new(value: T) -> Self {
        Self(parking_lot::Mutex::new(value))
    }

    /// Blocks until no other thread holds it.
    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.try_lock_for(PATIENCE).unwrap_or_else(|| after_lending(|| self.0.lock()))
    }

    /// It is `None` if another thread holds it.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock()
    }
}

impl<T> RwLock<T> {
    /// One that nobody holds.
    pub const fn new(value: T) -> Self {
        Self(parking_lot::RwLock::new(value))
    }

    /// Blocks until no writer holds it or waits for it.
    #[inline]
    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.try_read_for(PATIENCE).unwrap_or_else(|| after_lending(|| self.0.read()))
    }

    /// Blocks until no other thread holds it.
    #[inline]
    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.0.try_write_for(PATIENCE).unwrap_or_else(|| after_lending(|| self.0.write()))
    }

    /// The value, which no other thread can reach.
    pub fn get_mut(&mut self) -> &mut T {
        self.0.get_mut()
    }
}

impl<T> From<T> for Mutex<T> {
    fn from(value: T) -> Self {
        Self::new(value)
    }
}

impl<T> From<T> for RwLock<T> {
    fn from(value: T) -> Self {
        Self::new(value)
    }
}
