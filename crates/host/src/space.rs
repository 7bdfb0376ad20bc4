//! Holds the files of a real disk to a [`Reserve`].
//!
//! This process leaves the reserve alone by looking before it writes. Against other programs it holds a
//! *ballast*, a file without a name that takes up space until the disk is all but full.

use std::{
    ffi::CString,
    fs,
    io::{ErrorKind, Result},
    mem::MaybeUninit,
    os::{fd::AsRawFd, unix::ffi::OsStrExt},
    path::PathBuf,
};

use parking_lot::Mutex;

use crate::Reserve;

const BALLAST: &str = "ballast.draft";

pub(crate) struct DiskSpace {
    root: PathBuf,
    reserve: Mutex<Reserve>,
    ballast: Mutex<Option<fs::File>>,
}

impl DiskSpace {
    pub fn new(root: PathBuf) -> Self {
        Self { root, reserve: Mutex::default(), ballast: Mutex::default() }
    }

    pub fn free_bytes(&self) -> Result<u64> {
        Ok(self.free_on_volume()?.saturating_sub(self.reserve.lock().bytes))
    }

    /// Fails if a write that ends at this offset would take of the reserve, and may not.
    pub fn admit(&self, path: &str, file: &fs::File, end: u64) -> Result<()> {
        let denied = self.reserve.lock().denied_to(path);
        if denied == 0 {
            return Ok(());
        }
        let growth = end.saturating_sub(file.metadata()?.len());
        if growth > 0 && self.free_on_volume()?.saturating_sub(denied) < growth {
            return Err(std::io::Error::new(
                ErrorKind::StorageFull,
                "No space left on device, but for a reserve",
            ));
        }
        Ok(())
    }

    pub fn keep(&self, reserve: Reserve) -> bool {
        *self.reserve.lock() = reserve;
        let Ok(free) = self.free_on_volume() else { return true };
        let mut ballast = self.ballast.lock();
        if free < reserve.bytes / 4 {
            *ballast = None;
        } else if ballast.is_none() && reserve.bytes > 0 && free / 2 > reserve.bytes {
            *ballast = self.take_up(reserve.bytes / 2).ok();
        }
        ballast.is_some() || free / 2 > reserve.bytes
    }

    #[allow(unsafe_code)]
    fn take_up(&self, bytes: u64) -> Result<fs::File> {
        let path = self.root.join(BALLAST);
        let file = fs::File::create(&path)?;
        fs::remove_file(path)?;
        // SAFETY: the call touches no memory.
        match unsafe { libc::posix_fallocate(file.as_raw_fd(), 0, bytes as libc::off_t) } {
            0 => Ok(file),
            error => Err(std::io::Error::from_raw_os_error(error)),
        }
    }

    // The widths of the fields differ between systems.
    #[allow(unsafe_code, clippy::unnecessary_cast)]
    fn free_on_volume(&self) -> Result<u64> {
        let root = CString::new(self.root.as_os_str().as_bytes())?;
        let mut volume = MaybeUninit::<libc::statvfs>::uninit();
        // SAFETY: the call is given a whole string, and has filled the struct if it returns 0.
        let volume = unsafe {
            if libc::statvfs(root.as_ptr(), volume.as_mut_ptr()) != 0 {
                return Err(std::io::Error::last_os_error());
            }
            volume.assume_init()
        };
        Ok((volume.f_bavail as u64).saturating_mul(volume.f_frsize as u64))
    }
}
