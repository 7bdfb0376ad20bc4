//! A machine for tests and the simulation, on which every mishap can be ordered and replayed.
//!
//! A [`MemoryMachine`] is a handle on one *incarnation* of a machine. A crash ends that
//! incarnation: its files fail from then on, so that a task which lingers cannot touch the disk of
//! the next.

mod disk;
mod faults;
mod stalls;
mod volume;

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{Job, Lane, Machine, Reserve};
use disk::MemoryFile;
use stalls::{Stall, SyncDelays};
pub use volume::DiskImage;
use volume::Volume;

/// 2027-01-01, when every simulated machine is switched on.
const FIRST_MICROS: i64 = 1_798_761_600_000_000;
/// What it says of itself. In truth it lets any number of jobs wait side by side.
const BACKGROUND_WIDTH: usize = 4;

/// A simulated machine. All that it does follows from its seed.
#[derive(Clone)]
pub struct MemoryMachine {
    state: Arc<Mutex<State>>,
    incarnation: u64,
}

struct State {
    incarnation: u64,
    volume: Volume,
    chance: SmallRng,
    switched_on: Instant,
    /// The incarnation with which it last booted, and when.
    booted: (u64, Instant),
    clock_offset_micros: i64,
    disk_delay: Duration,
    sync_delays: SyncDelays,
    stall: Stall,
    /// Cancelled when the delays are replaced.
    stalls_end: CancellationToken,
    core_delay: Duration,
    capacity_bytes: Option<u64>,
    reserve: Reserve,
    read_bytes: u64,
    open_files: Vec<Weak<MemoryFile>>,
    syncs_fail: bool,
    unreadable: Option<(String, u64)>,
    /// See [`MemoryMachine::fail_reads_at_random`].
    are_reads_flaky: bool,
    unopenable: Option<String>,
    unlistable: Option<String>,
    most_open_files: usize,
    unremovable: Option<String>,
    /// See [`MemoryMachine::panic_on`].
    cursed: Option<&'static str>,
    steps_left: Option<u64>,
    steps_before_error: Option<u64>,
}

impl MemoryMachine {
    /// A machine with an empty disk.
    pub fn new(seed: u64) -> Self {
        let state = State {
            incarnation: 0,
            volume: Volume::default(),
            chance: SmallRng::seed_from_u64(seed),
            switched_on: Instant::now(),
            booted: (0, Instant::now()),
            clock_offset_micros: 0,
            disk_delay: Duration::ZERO,
            sync_delays: Box::new(|_| Duration::ZERO),
            stall: Stall::default(),
            stalls_end: CancellationToken::new(),
            core_delay: Duration::ZERO,
            capacity_bytes: None,
            reserve: Reserve::default(),
            read_bytes: 0,
            open_files: Vec::new(),
            syncs_fail: false,
            unreadable: None,
            are_reads_flaky: false,
            unopenable: None,
            unlistable: None,
            most_open_files: usize::MAX,
            unremovable: None,
            cursed: None,
            steps_left: None,
            steps_before_error: None,
        };
        Self { state: Arc::new(Mutex::new(state)), incarnation: 0 }
    }

    /// Kills the process and returns the next incarnation, which sees all that this one wrote. What
    /// was not synced is still not safe from a power loss.
    pub fn restart(&self) -> Self {
        let mut state = self.state.lock();
        state.incarnation += 1;
        state.steps_left = None;
        Self { state: self.state.clone(), incarnation: state.incarnation }
    }

    /// Cuts the power and returns the next incarnation. Each write and name that was not synced is
    /// kept, lost or torn.
    pub fn power_loss(&self) -> Self {
        let next = self.restart();
        let state = &mut *self.state.lock();
        state.volume = std::mem::take(&mut state.volume).after_power_loss(&mut state.chance);
        state.booted = (state.incarnation, Instant::now());
        next
    }

    /// A copy of the disk as a program would read it now.
    pub fn image(&self) -> DiskImage {
        self.state.lock().volume.image()
    }

    /// The same without anything that is not synced, as the worst power loss would leave it.
    pub fn synced_image(&self) -> DiskImage {
        self.state.lock().volume.synced_image()
    }

    /// Kills the process and returns the next incarnation, on another disk: old, damaged or empty.
    pub fn restart_from(&self, image: DiskImage) -> Self {
        self.state.lock().volume = Volume::from_image(image);
        self.restart()
    }

    /// Whether this incarnation has ended.
    pub fn has_halted(&self) -> bool {
        self.state.lock().incarnation != self.incarnation
    }
}

impl Machine for MemoryMachine {
    fn run(&self, lane: Lane, job: Job) -> BoxFuture<'static, ()> {
        let mut state = self.state.lock();
        let (delay, longest_ms) = match lane {
            Lane::Disk => (state.disk_delay, 4),
            Lane::Compute | Lane::Bulk | Lane::Brief | Lane::Background | Lane::Chore => {
                (state.core_delay, 1)
            }
        };
        let wait = delay + Duration::from_millis(state.chance.random_range(0..=longest_ms));
        let machine = self.clone();
        Box::pin(async move {
            tokio::time::sleep(wait).await;
            job();
            let stall = std::mem::take(&mut machine.state.lock().stall);
            let end = machine.state.lock().stalls_end.clone();
            stall.wait_out(end).await;
        })
    }

    fn background_width(&self) -> usize {
        BACKGROUND_WIDTH
    }

    fn wall_clock_micros(&self) -> i64 {
        let state = self.state.lock();
        FIRST_MICROS + state.switched_on.elapsed().as_micros() as i64 + state.clock_offset_micros
    }

    fn uptime(&self) -> crate::Uptime {
        let (incarnation, since) = self.state.lock().booted;
        crate::Uptime { boot: incarnation.to_string(), micros: since.elapsed().as_micros() as i64 }
    }

    fn random(&self) -> u64 {
        self.state.lock().chance.random()
    }
}
