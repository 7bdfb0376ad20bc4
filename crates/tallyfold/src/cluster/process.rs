//! Starting and stopping a node's process, without ever trusting a process id by itself.
//!
//! Ids are reused, and a zombie still has one. So a node is given its `node.pid`, locked, as its
//! standard input. The kernel drops that lock the moment the process dies, and the id in the file
//! is believed only while the lock is held.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::time::{Instant, sleep};

const PID_FILE: &str = "node.pid";
const LOG_FILE: &str = "node.log";
/// How long a node is given to obey a signal.
const STOPPING: Duration = Duration::from_secs(15);

/// Starts the node whose folder this is. It shares no terminal or pipe with the caller.
pub fn spawn(folder: &Path, settings: &toml::Table) -> Result<u32> {
    fs::create_dir_all(folder)?;
    let config = folder.join("node.toml");
    fs::write(&config, format!("# Written at each start; see `cluster up --set`.\n{settings}"))?;
    let log = File::options().create(true).append(true).open(folder.join(LOG_FILE))?;
    let mut pid_file = File::create(folder.join(PID_FILE))?;
    pid_file.lock()?;

    let mut command = tokio::process::Command::new(std::env::current_exe()?);
    // A group of its own keeps the terminal's signals away. A session of its own would too, but
    // Linux shares the cores evenly among sessions, so that a gateway would get no more of them than
    // each of 200 workers that scan, however low those set their priority.
    command.args(["node", "--config"]).arg(config).process_group(0);
    command.stdin(pid_file.try_clone()?).stdout(log.try_clone()?).stderr(log);
    let pid = command.spawn()?.id().context("the process ended at once")?;
    pid_file.write_all(format!("{pid}\n").as_bytes())?;
    Ok(pid)
}

/// The process of the node whose folder this is, if it is alive.
pub fn running(folder: &Path) -> Option<u32> {
    let pid_file = File::open(folder.join(PID_FILE)).ok()?;
    pid_file.try_lock_shared().err()?;
    std::io::read_to_string(pid_file).ok()?.trim().parse().ok()
}

/// Stops the node, by force if it must, and says whether it was running.
pub async fn stop(folder: &Path) -> Result<bool> {
    let Some(pid) = running(folder) else { return Ok(false) };
    for signal in [Signal::SIGTERM, Signal::SIGKILL] {
        // A paused node must be woken to hear it.
        for signal in [signal, Signal::SIGCONT] {
            kill(Pid::from_raw(pid as i32), signal).ok();
        }
        let deadline = Instant::now() + STOPPING;
        while Instant::now() < deadline {
            sleep(Duration::from_millis(20)).await;
            if running(folder) != Some(pid) {
                return Ok(true);
            }
        }
    }
    bail!("process {pid} of {} will not stop", folder.display())
}

/// The last thing that the node said, and where to read the rest.
pub fn last_words(folder: &Path) -> String {
    let path = folder.join(LOG_FILE);
    let log = fs::read_to_string(&path).unwrap_or_default();
    let line = log.lines().rfind(|line| !line.trim().is_empty()).unwrap_or("it said nothing");
    format!("{} (see {})", line.trim_start_matches("error: "), path.display())
}

/// Whether a node has stopped because its cluster has retired it.
pub fn was_retired(folder: &Path) -> bool {
    running(folder).is_none() && last_words(folder).contains("has been retired")
}
