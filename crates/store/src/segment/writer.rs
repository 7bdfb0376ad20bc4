//! Writes a segment a unit at a time, so that its size does not bound the memory that it takes.

use std::sync::Arc;

use bytes::Bytes;
use crc32c::crc32c;
use tallyfold_codec::{Block, Writer};
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, Result};

use super::{
    Contents, OpenSegment, SegmentMetadata, UnitHash,
    index::{self, Index, UnitStorage},
    key_index::{self, Keys},
};

/// Units are gathered until they take this much, and then written.
const WRITE_BYTES: usize = 4 << 20;
/// The draft is synced after this much, so that no one sync keeps the disk from the log for long.
const SYNC_BYTES: u64 = 16 << 20;

pub enum CodedUnit {
    Block(Block),
    Copies(Vec<Bytes>),
}

impl CodedUnit {
    pub fn hash(&self) -> UnitHash {
        match self {
            Self::Block(block) => UnitHash::of([&block.head[..], &block.body]),
            Self::Copies(copies) => UnitHash::of(copies),
        }
    }
}

pub struct SegmentWriter {
    host: Host,
    path: String,
    draft: Arc<dyn File>,
    index: Index,
    units_written: usize,
    keys: Keys,
    /// What follows the first `written_bytes` of the file. At first it is the space for the index.
    pending: Vec<u8>,
    written_bytes: u64,
    synced_bytes: u64,
}

impl SegmentWriter {
    pub fn draft_path(path: &str) -> String {
        format!("{path}.draft")
    }

    /// `unit_sizes` says how many batches of the stored order each unit will have.
    pub fn create(
        host: &Host,
        path: &str,
        contents: &Contents,
        unit_sizes: impl Iterator<Item = usize>,
    ) -> Result<Self> {
        let index = Index::new(contents, unit_sizes);
        if !index.lists(contents) {
            return Err(wrong_index());
        }
        Ok(Self {
            host: host.clone(),
            path: path.into(),
            draft: host.create(&Self::draft_path(path))?,
            pending: vec![0; index.write(index::framing(path)).len()],
            index,
            units_written: 0,
            keys: Keys::default(),
            written_bytes: 0,
            synced_bytes: 0,
        })
    }

    pub fn append(&mut self, unit: CodedUnit, hash: UnitHash) -> Result<()> {
        let start = self.pending.len();
        let (mut storage, mut indexed) = (UnitStorage::default(), Vec::new());
        match unit {
            CodedUnit::Block(Block { head, body, keys }) => {
                [&head[..], &body, &head].iter().for_each(|it| self.pending.extend_from_slice(it));
                storage.head_bytes = head.len() as u32;
                storage.checksum = crc32c(&head);
                for (column, hashes) in keys.into_iter().filter(|it| it.0 < u32::BITS as usize) {
                    storage.indexed_columns |= 1 << column;
                    indexed.extend(hashes);
                }
            }
            CodedUnit::Copies(copies) => {
                let mut out = Writer::new();
                copies.iter().for_each(|copy| out.bytes(copy));
                self.pending.extend(out.into_bytes());
                storage.checksum = crc32c(&self.pending[start..]);
            }
        }
        self.keys.push_unit(indexed);
        storage.size_bytes = (self.pending.len() - start) as u32;
        let listed = &mut self.index.directory[self.units_written];
        listed.storage = storage;
        listed.hash = hash;
        self.units_written += 1;
        if self.pending.len() >= WRITE_BYTES {
            self.write_pending()?;
        }
        Ok(())
    }

    /// Makes the segment durable under its name. All units must have been appended.
    pub fn finish(
        mut self,
        before_naming: impl FnOnce(&str, &SegmentMetadata, &dyn File) -> Result<()>,
    ) -> Result<SegmentMetadata> {
        let framing = index::framing(&self.path);
        let (buckets, key_index) =
            key_index::write(&self.keys, self.written_bytes + self.pending.len() as u64);
        self.index.seal(&key_index);
        self.pending.extend_from_slice(&key_index);
        let index_bytes = self.index.write(framing).len();
        let metadata = &mut self.index.metadata;
        metadata.key_index_buckets = buckets;
        metadata.key_index_checksum = crc32c(&key_index);
        metadata.size_bytes =
            self.written_bytes + (self.pending.len() + index_bytes + size_of::<u32>()) as u64;
        let index = self.index.write(framing);
        self.pending.extend_from_slice(&index);
        self.pending.extend((index_bytes as u32).to_le_bytes());
        match self.written_bytes {
            0 => self.pending[..index_bytes].copy_from_slice(&index),
            _ => self.draft.write_at(0, &index)?,
        }
        self.draft.write_at(self.written_bytes, &self.pending)?;
        self.draft.sync()?;
        let metadata = self.verified_metadata()?;
        before_naming(&self.path, &metadata, &*self.draft)?;
        self.host.rename(&Self::draft_path(&self.path), &self.path)?;
        self.host.sync_folder(self.path.rsplit_once('/').map_or("", |(folder, _)| folder))?;
        Ok(metadata)
    }

    /// Reads the index back from the draft, and fails unless it has all the batches and keys.
    fn verified_metadata(&self) -> Result<SegmentMetadata> {
        let is_true = |open: &OpenSegment| {
            open.follows_from_its_list() == Some(true)
                && open.whole_key_index().is_some_and(|index| index.lists_just(&self.keys))
        };
        let open = OpenSegment::of(self.draft.clone(), &self.path)?;
        Ok(open.filter(is_true).ok_or_else(wrong_index)?.metadata)
    }

    fn write_pending(&mut self) -> Result<()> {
        self.draft.write_at(self.written_bytes, &self.pending)?;
        self.written_bytes += self.pending.len() as u64;
        self.pending.clear();
        if self.written_bytes - self.synced_bytes >= SYNC_BYTES {
            self.draft.sync()?;
            self.synced_bytes = self.written_bytes;
        }
        Ok(())
    }
}

fn wrong_index() -> Error {
    Error::corrupt("a new segment's index does not come back")
}
