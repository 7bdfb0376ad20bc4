//! The faults that a test can order: errors, rot, delays and wrong clocks. They work through a handle on
//! any incarnation.

use std::time::Duration;

use rand::RngExt;

use super::MemoryMachine;

impl MemoryMachine {
    /// Lets so many more changes and syncs reach the disk, and then ends this incarnation in the
    /// midst of whatever it does. Follow it with [`Self::power_loss`] or [`Self::restart`].
    pub fn halt_after(&self, steps: u64) {
        self.state.lock().steps_left = Some(steps);
    }

    /// Lets so many more changes and syncs reach the disk, and makes just the next one fail.
    pub fn fail_once_after(&self, steps: u64) {
        self.state.lock().steps_before_error = Some(steps);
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

    /// Makes the removal of files with this in their paths fail, or of none.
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
}
