//! The keys that each of some shards owns, from one pass over their table's directory.
//!
//! The directory is in the order of fingerprints, so a shard's keys are spread over all of it. The pass reads it
//! a range at a time, and spills each range but the last. If the disk takes no more, the pass ends early.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use tallyfold_host::{File, Host, spill};
use tallyfold_ledger::{KeysByOwner, Ledger, storage::frame};
use tallyfold_model::{Error, KeyFingerprint, PartitionId, Result, TableId};

/// About so many keys are in memory at a time, and looked for in one scan.
const KEYS_AT_ONCE: usize = 2 << 20;

#[derive(Default)]
pub struct KeyLists {
    file: Option<Arc<dyn File>>,
    /// Where the file has each partition's keys of each range.
    spilled: BTreeMap<PartitionId, Vec<Range<u64>>>,
    last: KeysByOwner,
    /// The fingerprint from which another pass must go on, if this one has ended early.
    pub rest: Option<KeyFingerprint>,
}

impl KeyLists {
    pub async fn read(
        host: &Host,
        ledger: &Ledger,
        (table, partitions): (TableId, BTreeSet<PartitionId>),
        from: KeyFingerprint,
    ) -> Result<Self> {
        let range = |from| ledger.keys_of(table, partitions.clone(), from, KEYS_AT_ONCE);
        Self::of_ranges(host, from, range).await
    }

    async fn of_ranges<F: Future<Output = Result<(KeysByOwner, Option<KeyFingerprint>)>>>(
        host: &Host,
        from: KeyFingerprint,
        range: impl Fn(KeyFingerprint) -> F,
    ) -> Result<Self> {
        let mut lists = Self { rest: Some(from), ..Self::default() };
        while let Some(from) = lists.rest.filter(|_| lists.last.is_empty()) {
            (lists.last, lists.rest) = range(from).await?;
            if lists.rest.is_some() {
                let disk = host.clone();
                lists = host.io(move || (lists.spill(&disk), lists).1).await;
            }
        }
        Ok(lists)
    }

    /// The keys that cannot be written stay in memory.
    fn spill(&mut self, host: &Host) -> Result<()> {
        let file = self.file.insert(self.file.clone().map_or_else(|| spill::create(host), Ok)?);
        while let Some(entry) = self.last.first_entry() {
            let (start, bytes) = (file.size()?, frame::seal(entry.get()));
            file.write_at(start, &bytes)?;
            let written = start..start + bytes.len() as u64;
            self.spilled.entry(entry.remove_entry().0).or_default().push(written);
        }
        Ok(())
    }

    /// Takes as many of a partition's keys as one scan looks for, unless none is left.
    pub async fn take(
        &mut self,
        host: &Host,
        partition: PartitionId,
    ) -> Result<Option<Vec<KeyFingerprint>>> {
        let mut keys = self.last.remove(&partition).unwrap_or_default();
        while keys.len() < KEYS_AT_ONCE
            && let Some((written, file)) =
                self.spilled.get_mut(&partition).and_then(Vec::pop).zip(self.file.clone())
        {
            let read = move || file.read_at(written.start, (written.end - written.start) as usize);
            let more = frame::first_value::<Vec<KeyFingerprint>>(&host.io(read).await?)?;
            keys.extend(more.ok_or_else(|| Error::unavailable("a list of keys is damaged"))?);
        }
        keys.sort_unstable();
        Ok(Some(keys).filter(|keys| !keys.is_empty()))
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::ready};

    use tallyfold_host::MemoryMachine;

    use super::*;

    const KEYS: u64 = 5000;

    fn owner(key: u64) -> PartitionId {
        PartitionId((key * key % 7) as u32)
    }

    /// How many passes it takes until each partition has had each of its keys once.
    async fn passes(disk_bytes: Option<u64>) -> u32 {
        let machine = MemoryMachine::new(0);
        machine.set_capacity(disk_bytes);
        let (host, reads) = (Host::new(machine), Cell::new(0));
        let range = |KeyFingerprint(from)| {
            reads.set(reads.get() + 1);
            let mut keys = KeysByOwner::new();
            (from..from + 100)
                .for_each(|it| keys.entry(owner(it)).or_default().push(KeyFingerprint(it)));
            ready(Ok((keys, Some(KeyFingerprint(from + 100)).filter(|it| it.0 < KEYS))))
        };
        let (mut next, mut passes, mut listed) = (Some(KeyFingerprint(0)), 0, Vec::new());
        while let Some(from) = next {
            let mut lists = KeyLists::of_ranges(&host, from, range).await.unwrap();
            for partition in (0..7).map(PartitionId) {
                while let Some(keys) = lists.take(&host, partition).await.unwrap() {
                    listed.extend(keys.into_iter().map(|key| (key.0, partition)));
                }
            }
            (next, passes) = (lists.rest, passes + 1);
        }
        listed.sort();
        assert!(listed.into_iter().eq((0..KEYS).map(|key| (key, owner(key)))));
        assert_eq!(reads.get(), KEYS / 100);
        passes
    }

    #[tokio::test]
    async fn each_range_is_read_once_whatever_the_disk_takes() {
        assert_eq!(passes(None).await, 1);
        assert!((2..50).contains(&passes(Some(5000)).await));
        assert_eq!(passes(Some(0)).await, 50);
    }
}
