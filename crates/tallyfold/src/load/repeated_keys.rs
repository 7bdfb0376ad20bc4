//! How many of a file's new rows only replace an earlier one of its rows, as they have its primary key.
//!
//! Each row leaves a hash of its key. The hashes are dealt to buckets, which go to a temporary file as
//! they fill, so a file of any size needs little memory. All of it happens on a thread of its own.

use std::{
    fs::File,
    io::Write,
    os::unix::fs::FileExt,
    sync::mpsc::{SyncSender, sync_channel},
    thread::{self, JoinHandle},
};

use anyhow::Result;
use arrow::{
    array::{AsArray, RecordBatch},
    compute::{cast, filter_record_batch},
    datatypes::{DataType, Int64Type},
};

use super::key_order::{key_columns, key_hashes};
use crate::connect::KnownTable;

const BUCKETS: usize = 1 << 10;
/// A bucket keeps so many hashes in memory, which makes 64 MiB in all.
const KEPT_HASHES: usize = 1 << 12;

/// Rows that the table has.
pub struct Counting {
    pub values: RecordBatch,
    /// Whether this run has saved them.
    pub are_new: bool,
    /// So many of the oldest were left out.
    pub expired_rows: u64,
}

pub struct RepeatedKeys {
    sender: SyncSender<Counting>,
    counter: JoinHandle<Result<u64>>,
}

impl RepeatedKeys {
    /// `None` for a table without a primary key.
    pub fn of(table: &KnownTable) -> Option<Self> {
        let key = key_columns(table)?;
        let (time, (sender, receiver)) =
            (table.stored.spec.time_column, sync_channel::<Counting>(4));
        let counter = thread::spawn(move || {
            let mut hashes = Hashes::new(KEPT_HASHES);
            for rows in receiver {
                for hash in key_hashes(&unexpired(&rows, time)?, &key)? {
                    hashes.push(hash, rows.are_new)?;
                }
            }
            hashes.new_repeats()
        });
        Some(Self { sender, counter })
    }

    pub fn note(&self, rows: Counting) {
        // If the thread has failed, the count says why.
        _ = self.sender.send(rows);
    }

    pub fn count(self) -> Result<u64> {
        drop(self.sender);
        self.counter.join().expect("the counter does not panic")
    }
}

fn unexpired(rows: &Counting, time: Option<usize>) -> Result<RecordBatch> {
    let times = time.filter(|_| rows.expired_rows > 0).and_then(|at| rows.values.columns().get(at));
    let Some(times) = times else { return Ok(rows.values.clone()) };
    let times = cast(times, &DataType::Int64)?;
    let times = times.as_primitive::<Int64Type>();
    let mut sorted = Vec::from_iter(times.iter().flatten());
    sorted.sort_unstable();
    let last_expired = sorted.get(rows.expired_rows as usize - 1).copied();
    let is_kept = times.iter().map(|time| Some(time.is_none() || time > last_expired));
    Ok(filter_record_batch(&rows.values, &is_kept.collect())?)
}

/// The lowest bit of each says whether its row is new.
struct Hashes {
    kept_hashes: usize,
    /// Those in memory, and where in the file each earlier filling begins.
    buckets: Vec<(Vec<u128>, Vec<u64>)>,
    file: Option<File>,
    file_bytes: u64,
}

impl Hashes {
    fn new(kept_hashes: usize) -> Self {
        Self { kept_hashes, buckets: vec![Default::default(); BUCKETS], file: None, file_bytes: 0 }
    }

    fn push(&mut self, hash: u128, is_new: bool) -> Result<()> {
        let (kept, spilled) = &mut self.buckets[(hash >> 64) as usize % BUCKETS];
        kept.push(hash & !1 | u128::from(is_new));
        if kept.len() == self.kept_hashes {
            let bytes = Vec::from_iter(kept.drain(..).map(u128::to_ne_bytes)).into_flattened();
            let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
            self.file.insert(file).write_all(&bytes)?;
            spilled.push(self.file_bytes);
            self.file_bytes += bytes.len() as u64;
        }
        Ok(())
    }

    /// How many new rows have the key of an old row, or of another new one that is not counted here.
    fn new_repeats(self) -> Result<u64> {
        let (mut repeats, mut filling) = (0, vec![[0; 16]; self.kept_hashes]);
        for (mut hashes, spilled) in self.buckets {
            for (file, start) in self.file.iter().cycle().zip(spilled) {
                file.read_exact_at(filling.as_flattened_mut(), start)?;
                hashes.extend(filling.iter().copied().map(u128::from_ne_bytes));
            }
            hashes.sort_unstable();
            repeats +=
                hashes.array_windows().filter(|&&[one, next]| one | 1 == next).count() as u64;
        }
        Ok(repeats)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    #[test]
    fn repeats_are_counted_in_memory_and_in_the_file() {
        let mut hashes = Hashes::new(4);
        for (keys, is_new) in
            [(0..9000u32, false), (0..50, false), (8000..20_000, true), (19_990..20_005, true)]
        {
            keys.for_each(|key| hashes.push(xxh3_128(&key.to_ne_bytes()), is_new).unwrap());
        }
        assert!(hashes.file_bytes > 0);
        assert_eq!(hashes.new_repeats().unwrap(), 1010);
    }
}
