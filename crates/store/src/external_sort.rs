//! An external merge sort of records of a few words each. All that is here blocks.
//!
//! Sorted runs are appended to a scratch file in chunks, and a merge holds one chunk of each run. The file is
//! never synced, since it is of no use after a restart.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    sync::Arc,
};

use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::{File, Host};
use tallyfold_model::{Code, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::{allowance::Allowance, context::StoreContext, records};

/// So many runs are merged at a time.
const FAN_IN: usize = 128;
const FEWEST_CHUNK_RECORDS: usize = 16;

/// It fails with `TooLarge` if neither the disk nor the memory has room for its runs.
pub struct Sorter<const N: usize> {
    unsorted: Vec<[u64; N]>,
    run_records: usize,
    runs: Vec<Vec<Chunk>>,
    scratch: Scratch,
}

enum Chunk {
    InFile { file: Arc<dyn File>, offset: u64, length: usize, hash: u64 },
    InMemory(Bytes),
}

struct Scratch {
    host: Host,
    path: String,
    file: Option<Arc<dyn File>>,
    file_bytes: u64,
    /// The chunks that the disk has refused.
    memory_bytes: usize,
    allowance: Allowance,
}

impl<const N: usize> Sorter<N> {
    /// It takes half of the budget for masks. The file at `path` is made if that is too little.
    pub fn new(context: &StoreContext, path: String) -> Self {
        let (host, allowance) = (context.host.clone(), context.unspilled.clone());
        Self {
            unsorted: Vec::new(),
            run_records: context.config.masks_budget_bytes / 2 / size_of::<[u64; N]>(),
            runs: Vec::new(),
            scratch: Scratch { host, path, file: None, file_bytes: 0, memory_bytes: 0, allowance },
        }
    }

    pub fn push(&mut self, record: [u64; N]) -> Result<()> {
        if self.unsorted.len() >= self.run_records {
            self.end_run()?;
        }
        self.unsorted.push(record);
        Ok(())
    }

    fn chunk_records(&self) -> usize {
        (self.run_records / FAN_IN).max(FEWEST_CHUNK_RECORDS)
    }

    fn end_run(&mut self) -> Result<()> {
        self.unsorted.sort_unstable();
        let chunks = self.unsorted.chunks(self.chunk_records());
        self.runs.push(chunks.map(|it| self.scratch.put(it)).collect::<Result<_>>()?);
        self.unsorted.clear();
        Ok(())
    }

    /// Visits all the records in ascending order.
    pub fn finish(mut self, visit: impl FnMut([u64; N]) -> Result<()>) -> Result<()> {
        if self.runs.is_empty() {
            self.unsorted.sort_unstable();
            return self.unsorted.into_iter().try_for_each(visit);
        }
        self.end_run()?;
        self.unsorted = Vec::new();
        while self.runs.len() > FAN_IN {
            let later = self.runs.split_off(FAN_IN.min(self.runs.len() - FAN_IN + 1));
            let (mut run, mut chunk) = (Vec::new(), Vec::new());
            merge::<N>(std::mem::replace(&mut self.runs, later), |record| {
                if chunk.len() == self.chunk_records() {
                    run.push(self.scratch.put(&chunk)?);
                    chunk.clear();
                }
                chunk.push(record);
                Ok(())
            })?;
            run.push(self.scratch.put(&chunk)?);
            self.runs.push(run);
        }
        merge(self.runs, visit)
    }
}

/// No chunk is empty.
fn merge<const N: usize>(
    runs: Vec<Vec<Chunk>>,
    mut visit: impl FnMut([u64; N]) -> Result<()>,
) -> Result<()> {
    let mut cursors = Vec::from_iter(runs.into_iter().map(|run| {
        let (mut chunks, mut loaded) = (run.into_iter(), None);
        move || -> Result<Option<[u64; N]>> {
            if let Some(record) = loaded.as_mut().and_then(Iterator::next) {
                return Ok(Some(record));
            }
            loaded = chunks.next().map(Chunk::load).transpose()?;
            Ok(loaded.as_mut().and_then(Iterator::next))
        }
    }));
    let mut heads = BinaryHeap::new();
    for (run, next) in cursors.iter_mut().enumerate() {
        heads.extend(next()?.map(|record| Reverse((record, run))));
    }
    while let Some(mut least) = heads.peek_mut() {
        let Reverse((record, run)) = *least;
        visit(record)?;
        match cursors[run]()? {
            Some(next) => *least = Reverse((next, run)),
            None => drop(PeekMut::pop(least)),
        }
    }
    Ok(())
}

impl Chunk {
    fn load<const N: usize>(self) -> Result<impl Iterator<Item = [u64; N]>> {
        let bytes = match self {
            Self::InMemory(bytes) => bytes,
            Self::InFile { file, offset, length, hash } => Some(file.read_at(offset, length)?)
                .filter(|bytes| xxh3_64(bytes) == hash)
                .ok_or_else(|| Error::corrupt("a scratch file is damaged"))?,
        };
        records::read(&mut Reader::new(&bytes))
    }
}

impl Scratch {
    fn put<const N: usize>(&mut self, chunk: &[[u64; N]]) -> Result<Chunk> {
        let mut out = Writer::unsent();
        records::write(&mut out, chunk.iter().copied());
        let bytes = out.into_bytes();
        self.append(&bytes).or_else(|error| {
            // Replicas fill their disks together, and readers must not wait for space.
            self.memory_bytes += bytes.len();
            let fits = !self.allowance.is_exceeded_by(self.memory_bytes);
            let chunk = fits.then(|| Chunk::InMemory(Bytes::copy_from_slice(&bytes)));
            chunk.ok_or(Error::new(Code::TooLarge, error.message))
        })
    }

    fn append(&mut self, bytes: &[u8]) -> Result<Chunk> {
        let file = match &mut self.file {
            Some(file) => file.clone(),
            none => none.insert(self.host.create(&self.path)?).clone(),
        };
        let (offset, length) = (self.file_bytes, bytes.len());
        file.write_at(offset, bytes)?;
        self.file_bytes += length as u64;
        Ok(Chunk::InFile { file, offset, length, hash: xxh3_64(bytes) })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if self.file.is_some() {
            // The owner of the folder deletes what this or a crash leaves behind.
            let _ = self.host.remove(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;

    use super::*;
    use crate::StoreConfig;

    fn sorter_of(machine: &MemoryMachine, count: u64) -> Result<Sorter<2>> {
        let config = StoreConfig { masks_budget_bytes: 1 << 10, ..Default::default() };
        let context = StoreContext::new(Host::new(machine.clone()), config);
        let mut sorter = Sorter::new(&context, "scratch".into());
        (0..count).try_for_each(|nth| sorter.push([nth * 7919 % count, nth]))?;
        Ok(sorter)
    }

    #[tokio::test]
    async fn it_sorts_in_memory_in_several_passes_and_on_a_full_disk() {
        for (count, capacity) in [(0, None), (32, None), (33, None), (9000, None), (900, Some(99))]
        {
            let (machine, mut sorted) = (MemoryMachine::new(0), Vec::new());
            machine.set_capacity(capacity);
            let visit = |[first, _]: [u64; 2]| {
                sorted.push(first);
                Ok(())
            };
            sorter_of(&machine, count).unwrap().finish(visit).unwrap();
            assert_eq!((sorted, machine.used_bytes()), (Vec::from_iter(0..count), 0));
        }
    }

    #[tokio::test]
    async fn it_fails_if_its_file_is_damaged_or_if_neither_disk_nor_memory_has_room() {
        let machine = MemoryMachine::new(0);
        let sorter = sorter_of(&machine, 100).unwrap();
        machine.flip_bit("scratch");
        assert!(sorter.finish(|_| Ok(())).is_err());
        machine.set_capacity(Some(0));
        assert!(sorter_of(&machine, 100_000).is_err());
    }
}
