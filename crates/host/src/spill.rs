//! Files for what does not fit in memory. Nothing in them outlives its process, so they have no
//! format to keep. Together they take no more of the disk than they leave free, so that saving goes on.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;

use crate::{File, Host};

/// Where they have a name for a moment.
pub const FOLDER: &str = "spill";

/// The file has no name, so its space comes back when it is closed, even by a crash.
pub fn create(host: &Host) -> io::Result<Arc<dyn File>> {
    let path = format!("{FOLDER}/{:016x}", host.random());
    let file = host.create(&path)?;
    host.remove(&path)?;
    Ok(Arc::new(Spill { file, host: host.clone(), counted_bytes: AtomicU64::new(0) }))
}

struct Spill {
    file: Arc<dyn File>,
    host: Host,
    /// The greatest length that it has had.
    counted_bytes: AtomicU64,
}

impl File for Spill {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.file.read_at(offset, length)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        let growth = end.saturating_sub(self.counted_bytes.fetch_max(end, Relaxed));
        let all_bytes = self.host.spilled_bytes.fetch_add(growth, Relaxed) + growth;
        if all_bytes + growth > self.host.free_bytes()? {
            let why = "queries may spill into half of the node's free disk, and these need more";
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        self.file.write_at(offset, bytes)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.file.truncate(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        self.host.spilled_bytes.fetch_sub(*self.counted_bytes.get_mut(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryMachine;

    #[tokio::test]
    async fn spills_leave_half_of_the_free_disk() {
        let machine = MemoryMachine::new(0);
        machine.set_capacity(Some(1000));
        let host = Host::new(machine);
        let first = create(&host).unwrap();
        first.write_at(0, &[0; 400]).unwrap();
        assert!(create(&host).unwrap().write_at(0, &[0; 400]).is_err());
        drop(first);
        create(&host).unwrap().write_at(0, &[0; 400]).unwrap();
    }
}
