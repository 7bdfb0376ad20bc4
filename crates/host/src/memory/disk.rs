//! The simulated machine's file system: its [volume](super::volume) behind the [faults](super::faults) that
//! have been ordered, and counts of its use.

use std::{
    io::{Error, ErrorKind, Result},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::MutexGuard;
use rand::RngExt;

use super::{
    MemoryMachine, State,
    volume::{Change, Inode},
};
use crate::{Disk, File, Reserve};

impl MemoryMachine {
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

    fn reserve(&self, reserve: Reserve) -> bool {
        let mut state = self.state.lock();
        state.reserve = reserve;
        let free = |all: u64| all.saturating_sub(state.volume.used_bytes());
        state.capacity_bytes.is_none_or(|all| free(all) >= reserve.bytes / 2)
    }
}

fn io_failure() -> Error {
    Error::other("input/output error")
}

pub struct MemoryFile {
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
    use crate::Machine;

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
