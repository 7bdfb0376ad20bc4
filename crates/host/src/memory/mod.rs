//! A machine for tests and the simulation, on which every mishap can be ordered and replayed.
//!
//! A [`MemoryMachine`] is a handle on one *incarnation* of a machine. A crash ends that
//! incarnation: its files fail from then on, so that a task which lingers cannot touch the disk of
//! the next. The methods that order faults work through a handle on any incarnation.

mod stalls;
mod volume;

use std::{
    io::{Error, ErrorKind, Result},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{Disk, File, Job, Lane, Machine, Reserve};
use stalls::{Stall, SyncDelays};
pub use volume::DiskImage;
use volume::{Change, Inode, Volume};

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

    /// Kills the process and returns the next incarnation, on another disk: old, damaged or empty.
    pub fn restart_from(&self, image: DiskImage) -> Self {
        self.state.lock().volume = Volume::from_image(image);
        self.restart()
    }

    /// Lets so many more changes and syncs reach the disk, and then ends this incarnation in the
    /// midst of whatever it does. Follow it with [`Self::power_loss`] or [`Self::restart`].
    pub fn halt_after(&self, steps: u64) {
        self.state.lock().steps_left = Some(steps);
    }

    /// Lets so many more changes and syncs reach the disk, and makes just the next one fail.
    pub fn fail_once_after(&self, steps: u64) {
        self.state.lock().steps_before_error = Some(steps);
    }

    /// Whether this incarnation has ended.
    pub fn has_halted(&self) -> bool {
        self.state.lock().incarnation != self.incarnation
    }

    /// Flips one bit, drawn from the files whose paths start with `prefix`, and says in which file.
    pub fn flip_bit(&self, prefix: &str) -> Option<String> {
        let state = &mut *self.state.lock();
        let files = state.volume.names.iter().filter(|(path, _)| path.starts_with(prefix));
        let files: Vec<_> = files.filter(|(_, file)| !file.lock().seen.is_empty()).collect();
        let (path, file) = files.get(state.chance.random_range(0..files.len().max(1)))?;
        let file = &mut *file.lock();
        let at = state.chance.random_range(0..file.seen.len());
        let bit = 1 << state.chance.random_range(0..8);
        for byte in file.seen.get_mut(at).into_iter().chain(file.durable.get_mut(at)) {
            *byte ^= bit;
        }
        Some((*path).clone())
    }

    /// The size of all files together.
    pub fn used_bytes(&self) -> u64 {
        self.state.lock().volume.used_bytes()
    }

    /// How much has been read, in all incarnations, from files that were ever synced: not from
    /// spills.
    pub fn read_bytes(&self) -> u64 {
        self.state.lock().read_bytes
    }

    /// How many files are open that have neither a name nor anything durable, as spills are.
    pub fn scratch_files(&self) -> usize {
        let state = self.state.lock();
        let is_named = |inode| state.volume.names.values().any(|named| Arc::ptr_eq(named, inode));
        let open: Vec<_> = state.open_files.iter().filter_map(Weak::upgrade).collect();
        open.iter().filter(|it| !is_named(&it.inode) && it.inode.lock().durable.is_empty()).count()
    }

    /// Sets or lifts a limit on [`Self::used_bytes`]. A write that passes it is cut short and fails.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state.lock().capacity_bytes = bytes;
    }

    /// Makes every sync fail, or work again. As on Linux, the writes that a failed sync was to save
    /// can still be read, but no later sync saves them.
    pub fn fail_syncs(&self, fail: bool) {
        self.state.lock().syncs_fail = fail;
    }

    /// Makes every read fail in the files that have this in their paths, or all reads work again.
    pub fn fail_reads(&self, part: Option<&str>) {
        self.fail_reads_from(part, 0);
    }

    /// The same for the reads that begin at an offset, or later.
    pub fn fail_reads_from(&self, part: Option<&str>, offset: u64) {
        let mut state = self.state.lock();
        state.unreadable = part.map(|part| (part.into(), offset));
        state.are_reads_flaky = false;
    }

    /// The same for about half of the reads.
    pub fn fail_reads_at_random(&self, part: &str) {
        self.fail_reads(Some(part));
        self.state.lock().are_reads_flaky = true;
    }

    /// The same for opening such files.
    pub fn fail_opens(&self, part: Option<&str>) {
        self.state.lock().unopenable = part.map(String::from);
    }

    /// Has the listing of the folder with this path fail, or of none.
    pub fn fail_listings(&self, folder: Option<&str>) {
        self.state.lock().unlistable = folder.map(String::from);
    }

    /// Lets no more than so many files be open at once.
    pub fn limit_open_files(&self, most: usize) {
        self.state.lock().most_open_files = most;
    }

    /// The same for removing them.
    pub fn fail_removals(&self, part: Option<&str>) {
        self.state.lock().unremovable = part.map(String::from);
    }

    /// Makes whoever creates or opens a file with this in its path panic, as a bug there would.
    pub fn panic_on(&self, part_of_path: &'static str) {
        self.state.lock().cursed = Some(part_of_path);
    }

    /// Makes each job in the disk's lane take so much longer.
    pub fn slow_disk(&self, delay: Duration) {
        self.state.lock().disk_delay = delay;
    }

    /// Makes each sync of a file take as much longer as `delay` says for its path. What a job syncs last
    /// can be lost to a power loss meanwhile. The syncs that are under way finish now.
    pub fn slow_syncs(&self, delay: impl FnMut(&str) -> Duration + Send + 'static) {
        let mut state = self.state.lock();
        state.sync_delays = Box::new(delay);
        std::mem::take(&mut state.stalls_end).cancel();
    }

    /// Makes each computation take this much longer.
    pub fn slow_cores(&self, delay: Duration) {
        self.state.lock().core_delay = delay;
    }

    /// Moves the wall clock, either way.
    pub fn jump_clock(&self, micros: i64) {
        self.state.lock().clock_offset_micros += micros;
    }

    fn alive(&self) -> Result<MutexGuard<'_, State>> {
        let state = self.state.lock();
        (state.incarnation == self.incarnation)
            .then_some(state)
            .ok_or_else(|| Error::other("the machine is off"))
    }

    /// Comes before each change to the disk.
    fn step(&self) -> Result<MutexGuard<'_, State>> {
        let mut state = self.alive()?;
        state.stall.finish_sync();
        match &mut state.steps_left {
            Some(0) => state.incarnation += 1,
            Some(steps) => *steps -= 1,
            None => {}
        }
        let fails = state.steps_before_error == Some(0);
        state.steps_before_error = state.steps_before_error.and_then(|steps| steps.checked_sub(1));
        drop(state);
        self.alive().and_then(|state| if fails { Err(io_failure()) } else { Ok(state) })
    }

    fn check_curse(&self, path: &str) {
        let cursed = self.state.lock().cursed;
        assert!(cursed.is_none_or(|part| !path.contains(part)), "a panic was asked for at {path}");
    }

    fn handle(&self, path: &str, inode: Inode) -> Result<Arc<dyn File>> {
        let file = Arc::new(MemoryFile { machine: self.clone(), path: path.into(), inode });
        let State { open_files, most_open_files, .. } = &mut *self.state.lock();
        open_files.retain(|file| file.strong_count() > 0);
        if open_files.len() >= *most_open_files {
            return Err(nix::errno::Errno::EMFILE.into());
        }
        open_files.push(Arc::downgrade(&file));
        Ok(file)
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

impl Disk for MemoryMachine {
    fn create(&self, path: &str) -> Result<Arc<dyn File>> {
        self.check_curse(path);
        let inode = self.step()?.volume.create(path);
        self.handle(path, inode)
    }

    fn open(&self, path: &str) -> Result<Arc<dyn File>> {
        self.check_curse(path);
        if self.alive()?.unopenable.as_ref().is_some_and(|part| path.contains(part)) {
            return Err(std::io::Error::other("the file cannot be opened"));
        }
        let inode = self.alive()?.volume.open(path)?;
        self.handle(path, inode)
    }

    fn most_open_files(&self) -> usize {
        self.state.lock().most_open_files
    }

    fn list(&self, folder: &str) -> Result<Vec<String>> {
        if self.alive()?.unlistable.as_deref() == Some(folder) {
            return Err(io_failure());
        }
        Ok(self.alive()?.volume.list(folder))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.step()?.volume.rename(from, to)
    }

    fn remove(&self, path: &str) -> Result<()> {
        let mut state = self.step()?;
        let fails = state.unremovable.as_ref().is_some_and(|part| path.contains(part));
        if fails { Err(io_failure()) } else { state.volume.remove(path) }
    }

    fn sync_folder(&self, folder: &str) -> Result<()> {
        let mut state = self.step()?;
        if state.syncs_fail { Err(io_failure()) } else { state.volume.sync_folder(folder) }
    }

    fn free_bytes(&self) -> Result<u64> {
        const UNBOUNDED_BYTES: u64 = 1 << 40;
        let state = self.alive()?;
        let free = |all: u64| all.saturating_sub(state.volume.used_bytes() + state.reserve.bytes);
        Ok(state.capacity_bytes.map_or(UNBOUNDED_BYTES, free))
    }

    fn reserve(&self, reserve: Reserve) {
        self.state.lock().reserve = reserve;
    }
}

fn io_failure() -> Error {
    Error::other("input/output error")
}

struct MemoryFile {
    machine: MemoryMachine,
    /// The one that it was opened by.
    path: String,
    inode: Inode,
}

impl File for MemoryFile {
    fn size(&self) -> Result<u64> {
        self.machine.alive().map(|_state| self.inode.lock().seen.len() as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        let (mut state, file) = (self.machine.alive()?, self.inode.lock());
        let is_spared = state.are_reads_flaky && state.chance.random::<bool>();
        if let Some((part, first)) = &state.unreadable
            && !is_spared
            && *first <= offset
            && let mut names = state.volume.names.iter()
            && names.any(|(path, inode)| path.contains(part) && Arc::ptr_eq(inode, &self.inode))
        {
            return Err(io_failure());
        }
        state.read_bytes += if file.durable.is_empty() { 0 } else { length as u64 };
        let bytes = file.seen.get(offset as usize..).and_then(|rest| rest.get(..length));
        bytes.map(Bytes::copy_from_slice).ok_or_else(|| ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let state = self.machine.step()?;
        let taken = || state.volume.used_bytes() + state.reserve.denied_to(&self.path);
        let free = state.capacity_bytes.map(|all| all.saturating_sub(taken()));
        let mut file = self.inode.lock();
        let space =
            free.map(|free| (file.seen.len() as u64 + free).saturating_sub(offset) as usize);
        let fits = &bytes[..space.map_or(bytes.len(), |space| space.min(bytes.len()))];
        if !fits.is_empty() {
            file.change(Change::Write { offset: offset as usize, bytes: fits.to_vec() });
        }
        (fits.len() == bytes.len()).then_some(()).ok_or_else(|| ErrorKind::StorageFull.into())
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.machine.step().map(|_state| self.inode.lock().change(Change::Resize(length as usize)))
    }

    fn sync(&self) -> Result<()> {
        let works = self.machine.step().is_ok_and(|state| !state.syncs_fail);
        let mut state = self.machine.alive()?;
        if !works {
            self.inode.lock().fail_sync();
            return Err(io_failure());
        }
        let delay = (state.sync_delays)(&self.path);
        state.stall.begin_sync(&self.inode, delay);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Each thing that the file `a/b` can hold after `story` and a power loss.
    fn outcomes(story: impl Fn(&MemoryMachine) -> Result<()>) -> BTreeSet<Option<Bytes>> {
        let outcome = |seed| {
            let machine = MemoryMachine::new(seed);
            assert!(story(&machine).is_ok() || machine.has_halted());
            machine.power_loss().read("a/b").ok()
        };
        (0..300).map(outcome).collect()
    }

    fn holding<const N: usize>(contents: [&'static str; N]) -> BTreeSet<Option<Bytes>> {
        contents.map(|bytes| Some(bytes.into())).into()
    }

    #[test]
    fn an_unsynced_write_is_kept_lost_or_torn() {
        let found = outcomes(|machine| {
            machine.replace("a/b", b"x")?;
            machine.restart().open("a/b")?.write_at(1, b"yz")
        });
        assert_eq!(found, holding(["x", "xy", "xyz", "x\0", "x\0z", "x\0\0"]));
    }

    #[test]
    fn an_unsynced_name_may_be_lost() {
        assert_eq!(
            outcomes(|machine| machine.create("a/b")?.sync()),
            [None, Some("".into())].into()
        );
    }

    #[test]
    fn a_replacement_halted_at_any_step_leaves_the_old_or_the_new() {
        let found = outcomes(|machine| {
            machine.replace("a/b", b"old")?;
            machine.halt_after(machine.random() % 6);
            machine.replace("a/b", b"new")
        });
        assert_eq!(found, holding(["old", "new"]));
    }

    #[test]
    fn a_later_sync_does_not_make_up_for_a_failed_one() {
        let found = outcomes(|machine| {
            machine.replace("a/b", b"x")?;
            let file = machine.open("a/b")?;
            file.write_at(1, b"y")?;
            machine.fail_syncs(true);
            assert!(file.sync().is_err());
            machine.fail_syncs(false);
            file.sync()
        });
        assert_eq!(found, holding(["x"]));
    }

    #[test]
    fn a_former_incarnation_cannot_touch_the_disk() {
        let machine = MemoryMachine::new(0);
        let file = machine.create("a").unwrap();
        machine.restart();
        assert!(file.write_at(0, b"late").is_err() && machine.remove("a").is_err());
    }
}
