//! Whether this worker's disk takes copies, and how much space it has.
//!
//! A disk that has failed is soon given no more copies, which could clear its name. So it is tried
//! with a file of its own.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyfold_host::{Host, rest};
use tallyfold_model::{Code, Error, Result};
use tokio::time::Instant;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// How long after its last failure a disk is tried. A repair tries more often than that.
const DOUBT: Duration = Duration::from_secs(5);
/// A disk that has left a call unanswered for so long counts as failing.
const HUNG_AFTER: Duration = Duration::from_secs(15);
const TRIAL_FILE: &str = "disk-trial";
/// Enough that a disk which is all but full does not pass.
const TRIAL_BYTES: usize = 8 << 20;
/// No write has to leave more room than this.
pub const AMPLE_BYTES: u64 = 1 << 30;

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct DiskHealth(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    failure: Option<Failure>,
    /// When a copy was last refused to leave some room. That says nothing of the disk, so no trial need clear it.
    refused_at: Option<Instant>,
    /// When each call that has yet to return began, oldest first.
    calls: BTreeMap<u64, Instant>,
    calls_made: u64,
    free_bytes: Option<u64>,
}

impl State {
    fn is_refusing(&self) -> bool {
        self.refused_at.is_some_and(|at| at.elapsed() < DOUBT)
    }
}

#[derive(Clone, Copy)]
struct Failure {
    at: Instant,
    /// The largest write that has failed. Only one as large clears the disk's name.
    bytes: usize,
}

/// A call that is under way.
struct Call<'a>(&'a DiskHealth, u64);

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.0.0.lock().calls.remove(&self.1);
    }
}

impl DiskHealth {
    pub fn start(host: &Host) -> Self {
        let health = Self::default();
        host.spawn(health.clone().keep_looking(host.clone()));
        health
    }

    pub fn is_failing(&self) -> bool {
        let state = self.0.lock();
        let oldest_call = state.calls.values().next();
        state.failure.is_some()
            || state.is_refusing()
            || oldest_call.is_some_and(|began| began.elapsed() >= HUNG_AFTER)
    }

    pub fn free_bytes(&self) -> Option<u64> {
        self.0.lock().free_bytes
    }

    /// Takes so many bytes off the free space until the next look, or fails if that would not leave some room.
    pub fn take_space(&self, bytes: usize, room_bytes: impl FnOnce() -> u64) -> Result<()> {
        let after = |free: u64| free.saturating_sub(bytes as u64);
        if self
            .free_bytes()
            .map(after)
            .is_some_and(|left| left < AMPLE_BYTES && left < room_bytes())
        {
            let message =
                "No space left on device, but for corrections and the states of expiring rows";
            let mut state = self.0.lock();
            if !state.is_refusing() {
                tracing::error!(error = message, "the disk refuses copies");
            }
            state.refused_at = Some(Instant::now());
            return Err(Error::new(Code::Disk, message));
        }
        let mut state = self.0.lock();
        state.free_bytes = state.free_bytes.map(after);
        Ok(())
    }

    /// Runs a write of so many bytes, and notes how it fares.
    pub async fn watch<T>(
        &self,
        bytes: usize,
        write: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let outcome = self.wait_for(write).await;
        match &outcome {
            Ok(_) => _ = self.0.lock().failure.take_if(|failure| failure.bytes <= bytes),
            Err(error) => self.note_failure(bytes, error),
        }
        outcome
    }

    /// Runs a call to the disk, which counts as hung if it takes too long.
    pub async fn wait_for<T>(&self, call: impl Future<Output = T>) -> T {
        let _call = self.begin_call();
        call.await
    }

    /// Notes that so many bytes could not be stored, if the disk is to blame.
    pub fn note_failure(&self, bytes: usize, error: &Error) {
        if error.code != Code::Disk {
            return;
        }
        let failure = &mut self.0.lock().failure;
        if failure.is_none() {
            tracing::error!(%error, "the disk refuses copies");
        }
        let bytes = failure.map_or(bytes, |earlier| earlier.bytes.max(bytes));
        *failure = Some(Failure { at: Instant::now(), bytes });
    }

    fn begin_call(&self) -> Call<'_> {
        let mut state = self.0.lock();
        state.calls_made += 1;
        let number = state.calls_made;
        state.calls.insert(number, Instant::now());
        Call(self, number)
    }

    async fn keep_looking(self, host: Host) {
        loop {
            let disk = host.clone();
            let free_bytes = host.io(move || disk.free_bytes()).await.ok();
            self.0.lock().free_bytes = free_bytes;
            let failure = self.0.lock().failure.filter(|failure| failure.at.elapsed() >= DOUBT);
            // A trial that cannot fit would only take the last space from others.
            let needed_bytes = failure.map(|failure| failure.bytes.max(TRIAL_BYTES));
            if let Some(bytes) =
                needed_bytes.filter(|&it| free_bytes.is_none_or(|free| free >= it as u64))
            {
                let disk = host.clone();
                let trial = async { Ok(host.io(move || try_out(&disk)).await?) };
                let _ = self.watch(bytes, trial).await;
            }
            rest(LOOK_EVERY).await;
        }
    }
}

fn try_out(disk: &Host) -> io::Result<()> {
    let file = disk.create(TRIAL_FILE)?;
    let written = file.write_at(0, &vec![0xa5; TRIAL_BYTES]).and_then(|()| file.sync());
    written.and(disk.remove(TRIAL_FILE))
}
