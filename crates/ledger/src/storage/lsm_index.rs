//! The index of a real node, in a log-structured merge tree.
//!
//! The tree has no write-ahead log of its own, since Raft's log is one: a checkpoint flushes the
//! memtable, and a restart applies the log from there. So a restart reads nothing of the tree but
//! its list of tables.

use std::{
    fs::{self, File},
    io::{self, Read},
    ops::Range,
    panic::catch_unwind,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Guard, SeqNo, SequenceNumberCounter, compaction::Leveled,
    config::PinningPolicy,
};
use parking_lot::{Mutex, RwLock};
use tallyfold_model::{Code, Error, Result};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::{
    Index, IndexFiles, Pairs, Writes,
    identity_filter::IdentityFilter,
    keys,
    spare_files::{Original, SpareFiles},
};

const CACHE_BYTES: u64 = 16 << 20;
/// Only the transfer of a whole state writes this much between two checkpoints.
const MEMTABLE_BYTES: u64 = 16 << 20;
/// Most records are deleted within minutes. Small tables let their tombstones catch up with them.
const TABLE_BYTES: u64 = 4 << 20;
const FLUSHES_TO_A_COMPACTION: u8 = 2;
/// The only file that changes. It names the present list of tables.
const CURRENT: &str = "current";

pub(super) struct LsmIndex {
    tree: AnyTree,
    folder: PathBuf,
    seqnos: SequenceNumberCounter,
    /// Held through each write, so that no flush takes half of one.
    writing: Mutex<()>,
    /// Readers see the writes below this. They hold it until they have their version of the tree.
    visible: RwLock<SeqNo>,
    /// Held through a flush and its compactions. After one has failed, the tree's memory may lag its
    /// files, and another would overwrite the list that is in use. So the error stays here.
    flushing: Mutex<Option<Error>>,
    /// It has an identity before the tree does.
    identities: RwLock<IdentityFilter>,
}

impl LsmIndex {
    pub fn open(folder: &Path) -> Result<Self> {
        if !folder.try_exists()? {
            Self::mend(folder)?;
        }
        let index = Self::open_tree(folder)?;
        // The tree may give the name of a table that it has just deleted to another.
        index.update_spare_files().map(|()| index)
    }

    /// Mends what its [second copy](SpareFiles) can, and says whether there was any such file. No flush may
    /// run meanwhile.
    pub fn mend(folder: &Path) -> Result<bool> {
        let spare_files = SpareFiles::of(folder);
        let has_mended = spare_files.mend(|name| name != CURRENT)?;
        // After a crash the copy may name an earlier list, to which a sound index must not go back.
        let lacks_list = check_list_of_tables(folder).is_err();
        Ok(lacks_list && spare_files.mend(|name| name == CURRENT)? || has_mended)
    }

    fn open_tree(folder: &Path) -> Result<Self> {
        // The tree deletes whatever its list does not name, so the list must be right and durable.
        if folder.try_exists()? {
            check_list_of_tables(folder)?;
            File::open(folder)?.sync_all()?;
        }
        let open = || {
            let seqnos = SequenceNumberCounter::default();
            // A table's index and filter are cached in parts, or a miss would read all of one.
            let tree = lsm_tree::Config::new(folder, seqnos.clone(), Default::default())
                .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
                .index_block_partitioning_policy(PinningPolicy::all(true))
                .filter_block_partitioning_policy(PinningPolicy::all(true))
                .open()?;
            seqnos.fetch_max(tree.get_highest_seqno().map_or(1, |seqno| seqno + 1));
            lsm_tree::Result::Ok(Self {
                tree,
                folder: folder.into(),
                visible: RwLock::new(seqnos.get()),
                seqnos,
                writing: Mutex::default(),
                flushing: Mutex::default(),
                identities: RwLock::default(),
            })
        };
        // Some damage makes the tree's recovery panic, and no damage may keep a node from starting.
        let opened =
            catch_unwind(open).map_err(|_| Error::corrupt("the ledger's index is damaged"));
        opened?.map_err(blame)
    }

    /// A sequence number below which no reader will ask for a version of the tree.
    fn watermark(&self) -> SeqNo {
        let _no_write_meanwhile = self.writing.lock();
        let mut visible = self.visible.write();
        *visible = self.seqnos.get();
        *visible
    }

    fn flush(&self, failure: &mut Option<Error>) -> Result<()> {
        if failure.is_none() {
            let flushed = self.flush_and_compact().map_err(blame);
            *failure = flushed.and_then(|()| self.update_spare_files()).err();
        }
        failure.clone().map_or(Ok(()), Err)
    }

    /// No flush may run meanwhile.
    fn update_spare_files(&self) -> Result<()> {
        let mut files = Vec::from(check_list_of_tables(&self.folder)?);
        files.extend(self.tree.current_version().iter_tables().map(|table| Original {
            name: format!("tables/{}", table.id()),
            checksum: table.checksum().into_u128(),
        }));
        Ok(SpareFiles::of(&self.folder).keep_only(&files)?)
    }

    fn check_files(&self) -> Result<()> {
        let flushing = self.flushing.lock();
        check_list_of_tables(&self.folder)?;
        // A version keeps its tables from being deleted.
        let version = self.tree.current_version();
        drop(flushing);
        version.iter_tables().try_for_each(|it| check_file(&it.path, it.checksum().into_u128()))
    }

    /// Only one of these may run at a time.
    fn refill_identity_filter(&self) {
        let no_write_meanwhile = self.writing.lock();
        let is_due = self.identities.write().begin_again_if_full();
        drop(no_write_meanwhile);
        if is_due {
            // Damage is for the scrubber to find, and for those who read it.
            let new = self.hashes_of_identities().ok().map(IdentityFilter::of);
            self.identities.write().replace(new);
        }
    }

    fn hashes_of_identities(&self) -> Result<Vec<u64>> {
        let (mut hashes, mut from) = (Vec::new(), Bytes::from_static(&[0]));
        while let Some(first) = self.range(from..Bytes::from_static(keys::PURGED)).next()
            && let Some((ranges, next)) = keys::identities_around(&first?.0)
        {
            for pair in ranges.into_iter().flat_map(|keys| self.range(keys)) {
                hashes.extend(keys::identity_in(&pair?.0).map(IdentityFilter::hash));
            }
            from = next;
        }
        Ok(hashes)
    }

    fn flush_and_compact(&self) -> lsm_tree::Result<()> {
        let writing = self.writing.lock();
        self.tree.rotate_memtable();
        drop(writing);
        self.tree.flush(&self.tree.get_flush_lock(), self.watermark())?;
        let strategy = Leveled::default()
            .with_table_target_size(TABLE_BYTES)
            .with_l0_threshold(FLUSHES_TO_A_COMPACTION);
        let strategy = Arc::new(strategy);
        loop {
            let before = self.tree.current_version().id();
            self.tree.compact(strategy.clone(), self.watermark())?;
            if self.tree.current_version().id() == before {
                break;
            }
        }
        // This lets go of the flushed memtable, and of the tables that were compacted away.
        let watermark = self.watermark();
        self.tree.get_version_history_lock().maintenance(&self.folder, watermark)
    }
}

/// The file `current` has the list's number and its checksum, which the tree writes and never reads.
/// Gives these two files.
fn check_list_of_tables(folder: &Path) -> Result<[Original; 2]> {
    let current = fs::read(folder.join(CURRENT)).map_err(blame)?;
    let parts = current.split_first_chunk().and_then(|(id, rest)| Some((id, rest.first_chunk()?)));
    let (id, checksum) = parts.ok_or_else(|| Error::corrupt("the ledger's index is cut short"))?;
    let (name, checksum) =
        (format!("v{}", u64::from_le_bytes(*id)), u128::from_le_bytes(*checksum));
    check_file(&folder.join(&name), checksum)?;
    Ok([
        Original { name, checksum },
        Original { name: CURRENT.into(), checksum: xxh3_128(&current) },
    ])
}

fn check_file(path: &Path, checksum: u128) -> Result<()> {
    let mut file = File::open(path).map_err(blame)?;
    let mut hasher = Xxh3::new();
    let mut buffer = vec![0; 64 << 10];
    while let length @ 1.. = file.read(&mut buffer).map_err(blame)? {
        hasher.update(&buffer[..length]);
    }
    match hasher.digest128() == checksum {
        true => Ok(()),
        false => Err(Error::corrupt(format!("{} is damaged", path.display()))),
    }
}

/// Tells a disk that fails for now from files that will never be right again.
pub fn blame(error: impl std::error::Error + 'static) -> Error {
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    let first: &dyn std::error::Error = &error;
    let mut causes = std::iter::successors(Some(first), |cause| cause.source());
    let io = causes.find_map(|cause| cause.downcast_ref::<io::Error>());
    let is_passing = io.is_some_and(|io| {
        !matches!(io.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof)
    });
    Error::new(if is_passing { Code::Disk } else { Code::Corrupt }, error.to_string())
        .at("the ledger's index")
}

impl Index for LsmIndex {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let visible = self.visible.read();
        Ok(self.tree.get(key, *visible).map_err(blame)?.map(Bytes::from_owner))
    }

    fn range(&self, keys: Range<Bytes>) -> Pairs {
        if keys::as_identity(&keys).is_some_and(|it| !self.identities.read().may_have(it)) {
            return Box::new(std::iter::empty());
        }
        let visible = self.visible.read();
        Box::new(self.tree.range(keys, *visible, None).map(|pair| {
            let (key, value) = pair.into_inner().map_err(blame)?;
            Ok((Bytes::from_owner(key), Bytes::from_owner(value)))
        }))
    }

    fn write(&self, writes: Writes) -> Result<()> {
        let writing = self.writing.lock();
        let added = writes.iter().filter(|(_, value)| value.is_some());
        for identity in added.filter_map(|(key, _)| keys::identity_in(key)) {
            self.identities.write().add(IdentityFilter::hash(identity));
        }
        let seqno = self.seqnos.next();
        let mut memtable_bytes = 0;
        for (key, value) in writes {
            (_, memtable_bytes) = match value {
                Some(value) => self.tree.insert(&key[..], &value[..], seqno),
                None => self.tree.remove(&key[..], seqno),
            };
        }
        *self.visible.write() = seqno + 1;
        drop(writing);
        if memtable_bytes > MEMTABLE_BYTES
            && let Some(mut failure) = self.flushing.try_lock()
        {
            self.flush(&mut failure)?;
        }
        Ok(())
    }

    fn size_bytes(&self) -> u64 {
        self.tree.disk_space()
    }

    fn sync(&self) -> Result<()> {
        let failure = &mut *self.flushing.lock();
        self.flush(failure).map(|()| self.refill_identity_filter())
    }

    fn purge(&self) -> Result<()> {
        let failure = &mut *self.flushing.lock();
        self.flush(failure)?;
        *failure = self.tree.major_compact(TABLE_BYTES, self.watermark()).map_err(blame).err();
        self.flush(failure)
    }

    fn check(&self) -> Result<()> {
        let are_spares_sound = SpareFiles::of(&self.folder).remove_damaged()?;
        if self.check_files().is_ok() && are_spares_sound {
            return Ok(());
        }
        let flushing = self.flushing.lock();
        Self::mend(&self.folder)?;
        // After a flush that has failed, the tree's memory may lag its files.
        if flushing.is_none() {
            self.update_spare_files()?;
        }
        drop(flushing);
        self.check_files()
    }

    fn files(&self) -> Result<IndexFiles> {
        let flushing = self.flushing.lock();
        flushing.clone().map_or(Ok(()), Err)?;
        let read = |Original { name, .. }| {
            Ok((format!("/{name}"), fs::read(self.folder.join(&name)).map_err(blame)?.into()))
        };
        let changing = check_list_of_tables(&self.folder)?.into_iter().map(read);
        let version = self.tree.current_version();
        Ok(IndexFiles {
            changing: changing.collect::<Result<_>>()?,
            lasting: version.iter_tables().map(|it| format!("/tables/{}", it.id())).collect(),
            _hold: Box::new(version),
        })
    }
}
