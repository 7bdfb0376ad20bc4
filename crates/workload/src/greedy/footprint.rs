//! What a node and its sandboxes use together, as Linux tells. The node itself is not asked.

use std::{fs, ops::Range, time::Duration};

use nix::{
    sys::signal::{self, Signal},
    unistd::{Pid, SysconfVar, sysconf},
};

/// Where `/proc` gives user and system time, for a process and for the children that it has reaped.
const OWN: Range<usize> = 11..13;
const REAPED: Range<usize> = 13..15;

/// A reading of one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    /// The node's resident memory, and that of its sandboxes without the program's shared pages.
    pub memory_bytes: u64,
    /// With that of its sandboxes, living and dead.
    pub cpu_time: Duration,
}

impl Footprint {
    /// `None` if the node has died.
    pub fn of(pid: u32) -> Option<Self> {
        let mut total = Self::of_process(pid, true).filter(|it| it.memory_bytes > 0)?;
        for sandbox in sandboxes_of(pid).into_iter().filter_map(|it| Self::of_process(it, false)) {
            total.memory_bytes += sandbox.memory_bytes;
            total.cpu_time += sandbox.cpu_time;
        }
        Some(total)
    }

    fn of_process(pid: u32, with_shared_pages: bool) -> Option<Self> {
        let statm = fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
        let [_, resident, shared, ..] = numbers(&statm)[..] else { return None };
        // Until a child has loaded its program, it shows the memory of its parent.
        let is_starting = !with_shared_pages
            && !fs::read(format!("/proc/{pid}/cmdline"))
                .ok()?
                .split(|&it| it == 0)
                .any(|it| it == b"sandbox");
        let pages = if with_shared_pages { resident } else { resident - shared };
        Some(Self {
            memory_bytes: if is_starting { 0 } else { pages * constant(SysconfVar::PAGE_SIZE)? },
            cpu_time: cpu_time(pid, OWN)? + cpu_time(pid, REAPED)?,
        })
    }
}

/// The CPU time of a node's sandboxes that have ended.
pub fn cpu_time_of_ended_sandboxes(pid: u32) -> Option<Duration> {
    cpu_time(pid, REAPED)
}

fn cpu_time(pid: u32, fields: Range<usize>) -> Option<Duration> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let ticks = numbers(stat.rsplit_once(") ")?.1).get(fields)?.iter().sum();
    Some(Duration::from_secs(ticks) / constant(SysconfVar::CLK_TCK)? as u32)
}

/// The process ids of a node's children.
pub fn sandboxes_of(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    let mut children = Vec::from_iter(lists.flat_map(|list| numbers(&list)).map(|it| it as u32));
    children.sort_unstable();
    children.dedup();
    children
}

pub(super) fn kill(pid: u32) {
    signal::kill(Pid::from_raw(pid as i32), Signal::SIGKILL).ok();
}

/// A field that is not a count is given as 0.
fn numbers(line: &str) -> Vec<u64> {
    line.split_whitespace().map(|field| field.parse().unwrap_or(0)).collect()
}

fn constant(name: SysconfVar) -> Option<u64> {
    Some(sysconf(name).ok()?? as u64)
}
