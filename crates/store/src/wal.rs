//! A shard's write-ahead log, where copies and entries wait until they are flushed to a segment.
//!
//! [`crate::log`] has the format of its files. This keeps those files and the shard's state in step.
//! A file is removed only once the state names no copy in it, and has not quarantined it. Whoever reads
//! a damaged or wrong copy, for whatever purpose, sets off its repair. All that is here blocks.

use std::{
    collections::HashSet,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use parking_lot::Mutex;
use tallyfold_codec::BatchRows;
use tallyfold_host::is_out_of_descriptors;
use tallyfold_model::{Digest, Result, Snapshot, ZoneMap};

use crate::{
    batch::{Batch, CopyName},
    batch_copy::{BatchCopy, CopyHash},
    cache::LogFileId,
    folder::Folder,
    index_verification::zone_map_of,
    log::{Log, LogCopy, LogFile, Place, Salvage},
    notice::Notice,
};

/// A rewrite of the log lets new copies go ahead after moving this much.
const MOVE_BYTES: usize = 1 << 20;

pub struct Wal {
    folder: Arc<Folder>,
    notice: Arc<Notice>,
    /// Held through an fsync, and taken before the shard's state.
    log: Mutex<Log>,
}

impl Wal {
    pub fn new(folder: Arc<Folder>, notice: Arc<Notice>) -> Self {
        let log = Log::new(&folder.path, folder.context.open_logs.clone());
        Self { log: Mutex::new(log), folder, notice }
    }

    /// Takes in a file of an earlier incarnation, and gives all that is sound in it.
    pub fn recover_file(&self, path: &str) -> Result<Salvage> {
        self.log.lock().recover(&self.folder.context.host, path.into())
    }

    /// Reads one of its files again.
    pub fn reread_file(&self, path: &str) -> Result<Salvage> {
        let file = self.log.lock().files.iter().find(|file| file.path == path).cloned();
        file.map_or_else(|| Ok(Salvage::default()), |file| Salvage::of(&file))
    }

    /// Makes copies durable, and takes along the entries that are not yet written.
    pub fn append(&self, copies: &[LogCopy]) -> Result<()> {
        self.append_verified(copies, &[])
    }

    /// The same. The copies that have been verified against the digests in their names have `hashes`.
    pub fn append_verified(&self, copies: &[LogCopy], hashes: &[Option<CopyHash>]) -> Result<()> {
        if !copies.is_empty() {
            self.notice
                .give()
                .map_err(|error| error.at(format!("cannot write to {}", self.folder.path)))?;
        }
        let mut log = self.log.lock();
        let (recorded, news) = {
            let mut shard_state = self.folder.shard_state.lock();
            (shard_state.recorded, shard_state.take_news())
        };
        if news.is_empty() && copies.is_empty() {
            return Ok(());
        }
        let files = log.files.len();
        let appended = log.append(&self.folder.context.host, news, copies);
        let mut shard_state = self.folder.shard_state.lock();
        if log.files.len() > files && files > 0 {
            shard_state.dead_bytes += self.folder.context.config.clutter_bytes();
        }
        if appended.is_err() {
            // The entries were not written after all, and must go along with the next append.
            shard_state.recorded = shard_state.recorded.min(recorded);
        }
        let places =
            appended.map_err(|error| error.at(format!("cannot write to {}", self.folder.path)))?;
        for (at, (copy, place)) in copies.iter().zip(places).enumerate() {
            if let Some(&Some(hash)) = hashes.get(at) {
                place.note_verified_on_arrival(Digest(copy.name.1), hash);
            }
            shard_state.add_copy(copy.name, place);
        }
        self.folder.advanced.notify_waiters();
        Ok(())
    }

    /// A committed batch's copy in the log.
    pub fn read_committed(&self, batch: &Batch, place: &Place) -> Result<BatchCopy> {
        let name = self.folder.shard_state.lock().copy_name(&batch.id);
        self.try_read_copy(name, place)?.ok_or_else(|| self.folder.damaged())
    }

    pub fn read_copy(&self, name: CopyName, place: &Place) -> Option<BatchCopy> {
        self.try_read_copy(name, place).ok()?
    }

    /// Fails only for want of descriptors, which is no damage.
    fn try_read_copy(&self, name: CopyName, place: &Place) -> Result<Option<BatchCopy>> {
        let copy = place.try_read()?;
        if copy.is_none() {
            self.folder.report(&place.file.path, |shard_state| {
                self.folder
                    .context
                    .uncommitted_copies_lost
                    .fetch_add(shard_state.is_unclaimed(name).into(), SeqCst);
                shard_state.quarantine_copy(name, place);
            });
        }
        Ok(copy)
    }

    /// A committed batch's copy in the log, unless it is damaged or wrong.
    pub fn read_verified(&self, batch: &Batch, place: &Place) -> Result<BatchCopy> {
        match place.is_right() {
            Some(true) => self.read_committed(batch, place),
            _ => self.verify_anew(batch, place),
        }
    }

    /// The same whatever an earlier read has shown, for a copy that may be about to be trimmed.
    pub fn verify_anew(&self, batch: &Batch, place: &Place) -> Result<BatchCopy> {
        let copy = self.read_committed(batch, place)?;
        let is_right = place.was_verified_on_arrival(batch.id.digest, &copy)
            || self.folder.is_right(batch, &copy)?;
        place.note_right(is_right);
        // A corrupt copy fails this read, which quarantines it.
        if is_right { Ok(copy) } else { self.read_committed(batch, place) }
    }

    /// The zone map of the rows that the log has of a batch.
    pub fn zone_map(&self, batch: &Batch, place: &Place) -> Result<Arc<ZoneMap>> {
        if let Some(known) = place.zone_map() {
            return Ok(known);
        }
        let copy = self.verify_anew(batch, place)?;
        let found = Arc::new(zone_map_of(&self.folder.table()?.spec, &BatchRows::of(&copy.bytes))?);
        place.note_zone_map(found.clone());
        Ok(found)
    }

    /// Reads every copy in the log, reports what is damaged, and says how many bytes that was.
    pub fn check(&self) -> Result<u64> {
        let copies = self.folder.shard_state.lock().copies().clone();
        for (name, place) in &copies {
            self.try_read_copy(*name, place)?;
        }
        // A file that was deleted under us can still be read, and so be saved by a rewrite.
        let log = self.log.lock();
        let mut unopenable = log.files.iter().filter(|it| {
            self.folder.context.host.open(&it.path).is_err_and(|it| !is_out_of_descriptors(&it))
        });
        if let Some(gone) = unopenable.find(|file| !file.is_spent.load(SeqCst)) {
            let slack_bytes = self.folder.context.config.log_slack_bytes;
            self.folder
                .report(&gone.path, |held| held.dead_bytes += held.live_bytes() + slack_bytes);
        }
        Ok(copies.values().map(|place| u64::from(place.length)).sum())
    }

    /// Writes the latest entries; and if a third of the log is dead or it `must_rewrite`, moves the
    /// rest to a new file.
    pub fn tidy(&self, must_rewrite: bool) -> Result<()> {
        self.delete_dead_files()?;
        let (live_bytes, dead_bytes, is_ordered) = {
            let shard_state = self.folder.shard_state.lock();
            let is_ordered = shard_state.rewrites_done < shard_state.rewrites_ordered;
            (shard_state.live_bytes(), shard_state.dead_bytes, is_ordered)
        };
        let must_rewrite = must_rewrite || is_ordered;
        if !must_rewrite
            && dead_bytes < self.folder.context.config.log_slack_bytes.max(live_bytes / 2)
        {
            return self.append(&[]);
        }
        // A killed process may have left a segment whose name is not yet durable.
        self.folder.sync_names()?;
        let (old_files, live, ordered) = {
            let (mut log, mut shard_state) = (self.log.lock(), self.folder.shard_state.lock());
            shard_state.recorded = Snapshot::EMPTY;
            (log.seal(), shard_state.copies().clone(), shard_state.rewrites_ordered)
        };
        let mut live = live.into_iter().peekable();
        let mut moved = self.append(&[]);
        while moved.is_ok() && live.peek().is_some() {
            let (mut copies, mut bytes) = (Vec::new(), 0);
            while let Some((name, place)) = live.next_if(|_| bytes < MOVE_BYTES) {
                bytes += place.length as usize;
                copies.extend(self.read_copy(name, &place).map(|copy| LogCopy { name, copy }));
            }
            moved = self.append(&copies);
        }
        // On a full disk nothing can be moved, but files that are wholly dead can still go.
        for file in old_files {
            let shard_state = self.folder.shard_state.lock();
            let is_needed = shard_state.quarantine.logs.contains_key(&file.path)
                || shard_state.copies().values().any(|place| Arc::ptr_eq(&place.file, &file));
            drop(shard_state);
            if !is_needed {
                self.delete_file(&file)?;
            }
        }
        moved?;
        if is_ordered {
            self.folder.sync_names()?;
        }
        let mut shard_state = self.folder.shard_state.lock();
        shard_state.dead_bytes = 0;
        shard_state.rewrites_done = ordered;
        Ok(())
    }

    /// Deletes the full files of the log that have no live copy. Under a steady load that frees nearly
    /// all of it, and nothing has to be moved.
    fn delete_dead_files(&self) -> Result<()> {
        let log = self.log.lock();
        let mut dead: Vec<_> =
            log.full_files().map(|(file, bytes)| (file.clone(), bytes)).collect();
        let mut shard_state = self.folder.shard_state.lock();
        let live: HashSet<_> =
            shard_state.copies().values().map(|it| Arc::as_ptr(&it.file)).collect();
        dead.retain(|(file, _)| !live.contains(&Arc::as_ptr(file)));
        dead.retain(|(file, _)| !shard_state.quarantine.logs.contains_key(&file.path));
        if dead.is_empty() {
            return Ok(());
        }
        shard_state.recorded = Snapshot::EMPTY;
        drop((shard_state, log));
        // A killed process may have left a segment whose name is not yet durable.
        self.folder.sync_names()?;
        let recorded = self.append(&[]);
        for (file, size_bytes) in dead {
            self.delete_file(&file)?;
            let mut shard_state = self.folder.shard_state.lock();
            let freed_bytes = size_bytes + self.folder.context.config.clutter_bytes();
            shard_state.dead_bytes = shard_state.dead_bytes.saturating_sub(freed_bytes);
        }
        recorded
    }

    /// Deletes all its files, whatever they hold.
    pub fn delete_all(&self) -> Result<()> {
        let files = self.log.lock().seal();
        files.iter().try_for_each(|file| self.delete_file(file))
    }

    fn delete_file(&self, file: &Arc<LogFile>) -> Result<()> {
        file.is_spent.store(true, SeqCst);
        file.keep_open();
        self.folder.delete(&file.path)?;
        self.folder.context.cache.forget_copies(LogFileId::of(&file.path));
        self.log.lock().files.retain(|other| !Arc::ptr_eq(other, file));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tallyfold_host::{Disk, Host, MemoryMachine};
    use tallyfold_model::{Attempt, PartitionId, Shard, TableId, WriterId};

    use super::*;
    use crate::{config::StoreConfig, context::StoreContext};

    #[tokio::test(start_paused = true)]
    async fn a_log_file_that_is_gone_is_damage_unless_maintenance_is_deleting_it() {
        for is_maintenance in [false, true] {
            let machine = MemoryMachine::new(0);
            let context =
                Arc::new(StoreContext::new(Host::new(machine.clone()), StoreConfig::default()));
            let shard = Shard { table: TableId(0), partition: PartitionId(0) };
            let folder = Arc::new(Folder::new(context.clone(), shard, "shard".into(), Vec::new()));
            let wal = Wal::new(folder.clone(), Arc::new(Notice::new(folder)));
            let name = (Attempt { writer: WriterId(1), serial: 0 }, [0; 16]);
            wal.append(&[LogCopy { name, copy: BatchCopy::whole(vec![0].into()) }]).unwrap();
            let file = wal.log.lock().files[0].clone();
            if is_maintenance {
                // This stops it before it takes the file off the list.
                machine.fail_once_after(0);
                wal.delete_file(&file).unwrap_err();
            }
            machine.remove(&file.path).unwrap();
            wal.check().unwrap();
            assert_eq!(context.damage_found.notified().now_or_never().is_none(), is_maintenance);
        }
    }
}
