//! What the operating system knows about a process. The readings need Linux's `/proc`.

use std::{ffi::CString, fmt::Display, fs, os::unix::ffi::OsStrExt, path::Path, time::Duration};

use nix::{
    sys::resource::{Resource, UsageWho, getrusage, setrlimit},
    sys::time::TimeValLike,
    time::clock_getcpuclockid,
    unistd::{Pid, SysconfVar, sysconf},
};

/// About a thirtieth of another thread's share of a core, like a long scan.
const LOW_PRIORITY: i32 = 15;

/// The memory of a process that is in RAM.
pub(crate) struct Resident {
    pub(crate) total_bytes: usize,
    /// Without the pages of the program's file, which a node and its children share.
    pub(crate) private_bytes: usize,
}

/// `process` is a process id, or `self`.
pub(crate) fn resident(process: impl Display) -> Option<Resident> {
    let page_bytes = sysconf(SysconfVar::PAGE_SIZE).ok()?? as usize;
    let text = fs::read_to_string(format!("/proc/{process}/statm")).ok()?;
    let mut pages = text.split(' ').skip(1).map(str::parse::<usize>);
    let total = pages.next()?.ok()?;
    let shared = pages.next()?.ok()?;
    Some(Resident {
        total_bytes: total * page_bytes,
        private_bytes: total.saturating_sub(shared) * page_bytes,
    })
}

/// The memory that this process holds, where the system says.
pub fn own_resident_bytes() -> Option<usize> {
    resident("self").map(|it| it.total_bytes)
}

/// The time that all the threads of a process have spent on a core.
pub(crate) fn cpu_time(pid: u32) -> Option<Duration> {
    clock_getcpuclockid(Pid::from_raw(pid as i32)).ok()?.now().ok().map(Duration::from)
}

/// The same for all the children that this process has reaped.
pub(crate) fn cpu_time_of_reaped() -> Duration {
    let usage = getrusage(UsageWho::RUSAGE_CHILDREN);
    let micros = usage.map_or(0, |it| (it.user_time() + it.system_time()).num_microseconds());
    Duration::from_micros(micros as u64)
}

/// The size of all the files under a folder.
pub(crate) fn bytes_in(folder: &Path) -> u64 {
    let bytes = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { bytes_in(&entry.path()) } else { metadata.len() })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(bytes).sum()
}

/// The space that is left on the disk of a folder.
#[allow(unsafe_code, clippy::useless_conversion)]
pub(crate) fn free_bytes(folder: &Path) -> Option<u64> {
    let folder = CString::new(folder.as_os_str().as_bytes()).ok()?;
    // SAFETY: the struct is plain numbers, and the call writes nothing else.
    let (status, disk) = unsafe {
        let mut disk: libc::statvfs = std::mem::zeroed();
        (libc::statvfs(folder.as_ptr(), &raw mut disk), disk)
    };
    (status == 0).then(|| u64::from(disk.f_bavail) * u64::from(disk.f_frsize))
}

/// Has a process run mostly when nothing else wants the core. It cannot be undone.
#[allow(unsafe_code)]
pub(crate) fn lower_priority(pid: u32) {
    // Linux keeps a priority for each thread. A sandbox leads a process group, which names them all.
    // SAFETY: the call touches no memory.
    unsafe { libc::setpriority(libc::PRIO_PGRP, pid, LOW_PRIORITY) };
}

/// Makes this process the kernel's first choice when memory runs out, and forbids it a core dump.
pub(crate) fn prepare_to_be_killed() {
    fs::write("/proc/self/oom_score_adj", "1000").ok();
    setrlimit(Resource::RLIMIT_CORE, 0, 0).ok();
}
