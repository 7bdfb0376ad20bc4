//! What a node has seen of the ledger, kept apart from the ledger itself.
//!
//! Every replica and every worker remembers the newest [`LogPosition`] that it has seen, and obeys
//! no ledger that lacks it. It shows that log position when it joins, with every poll of the feed
//! and every tick, and to a voter that [asks](crate::consensus).
//!
//! The file has two slots, of which one is overwritten while the other is safe. A write that fails stops
//! nothing, or a full disk could never be freed, and a damaged file counts as none. One that cannot be
//! read may yet be whole, and the only proof of a loss, so its node does not start.

use std::{io, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_host::{File, Host};
use tallyfold_model::{Code, Error, NodeId, Reason, Result};
use tallyfold_net::Net;
use tokio::{
    sync::{SetOnce, watch},
    time::{Instant, sleep, sleep_until, timeout_at},
};

use crate::{
    cluster::{HIGH_WATER_MARK_FOLDER, message},
    rules::{LogPosition, TimelineHistory},
    storage::frame,
};

/// A sector, so that a torn write harms only one slot.
const SLOT_BYTES: usize = 512;
const WRITE_PAUSE: Duration = Duration::from_millis(10);
const SYNC_EVERY: Duration = Duration::from_secs(1);

/// Asks a replica for the newest log position that its node has seen.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskReplica;
message!(AskReplica => LogPosition, 27, Maintenance);

/// Asks a worker for its log position.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskWorker;
message!(AskWorker => LogPosition, 28, Maintenance);

/// Shows a worker the ledger's timelines just after a loss has been accepted, so that it stops if
/// it must.
#[derive(Serialize, Deserialize)]
pub(crate) struct LossAccepted(pub TimelineHistory);
message!(LossAccepted => (), 31, Maintenance);

/// What a node must quarantine before it goes on, since it has seen entries whose loss was
/// accepted. Their snapshots, and the ids of their tables and attempts, now mean something else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outdated {
    /// Its rows, and all that it has worked out from rows.
    Rows,
    /// Its replica of the ledger too.
    RowsAndLedger,
}

/// What the ledger tells such a node.
pub(crate) fn given_up(high_water_mark: NodeId) -> Error {
    let message = "it has seen entries of the ledger whose loss has been accepted; \
                   start it again, and it sets its data aside and takes back what still counts";
    Error::new(Code::Expired, message)
        .because(Reason::SawLostEntries(high_water_mark))
        .at(high_water_mark)
}

/// What the ledger tells a worker whose rows are newer than the ledger itself, though its
/// high-water mark is not.
pub(crate) fn rows_are_ahead() -> Error {
    Error::unavailable("the worker has followed the ledger beyond its end")
        .because(Reason::RowsAreAhead)
}

pub(crate) struct HighWaterMark {
    name: &'static str,
    net: Net,
    seen: watch::Sender<LogPosition>,
    due: watch::Sender<Due>,
    /// What the file is known to have. It is `None` while that cannot be written.
    synced: watch::Receiver<Option<LogPosition>>,
    pub outdated: SetOnce<Outdated>,
}

/// What the file should have.
#[derive(Clone, Copy, Default)]
struct Due {
    newest: LogPosition,
    /// Somebody waits until this one is synced.
    awaited: LogPosition,
}

impl HighWaterMark {
    /// Reads the file with this name, and keeps it up to date from now on.
    pub async fn open(host: &Host, net: Net, name: &'static str) -> Result<Self> {
        let path = format!("{HIGH_WATER_MARK_FOLDER}/{name}");
        let slots = read_slots(host, name).await?;
        let newest = slots[0].max(slots[1]).unwrap_or_default();
        let (due, changes) = watch::channel(Due { newest, ..Due::default() });
        let (announce, synced) = watch::channel(Some(LogPosition::default()));
        let (slot, losses) = (usize::from(slots[0] > slots[1]), newest.losses);
        let slots = Slots {
            host: host.clone(),
            path,
            file: None,
            slot,
            losses,
            written_at: Instant::now(),
            synced: announce,
        };
        host.spawn(slots.keep(changes));
        net.note_losses(name, losses);
        Ok(Self {
            name,
            net,
            seen: watch::Sender::new(newest),
            due,
            synced,
            outdated: SetOnce::new(),
        })
    }

    /// Has the file outlast a power loss with a log position that is about to be [seen](Self::see), unless
    /// the disk refuses that.
    pub async fn save(&self, log_position: LogPosition) {
        self.due.send_if_modified(|due| {
            due.newest = due.newest.max(log_position);
            std::mem::replace(&mut due.awaited, log_position) != log_position
        });
        let mut synced = self.synced.clone();
        let _ = synced.wait_for(|it| it.is_none_or(|synced| log_position <= synced)).await;
    }

    pub fn seen(&self) -> LogPosition {
        *self.seen.borrow()
    }

    /// Counts a log position as seen, but leaves it out of the file. This node may have seen far more
    /// before it lost that file, and must not pass for a witness of the rest.
    pub fn assume(&self, log_position: LogPosition) {
        self.seen.send_if_modified(|seen| {
            if seen.losses < log_position.losses {
                self.net.note_losses(self.name, log_position.losses);
            }
            std::mem::replace(seen, log_position.max(*seen)) < log_position
        });
    }

    /// Moves on to the log position of a ledger that holds the present one.
    pub fn see(&self, log_position: LogPosition) {
        self.assume(log_position);
        self.due.send_if_modified(|Due { newest, .. }| {
            std::mem::replace(newest, log_position.max(*newest)) < log_position
        });
    }
}

/// What the file with this name has in its two slots.
pub(crate) async fn read_slots(host: &Host, name: &str) -> Result<[Option<LogPosition>; 2]> {
    let (disk, path) = (host.clone(), format!("{HIGH_WATER_MARK_FOLDER}/{name}"));
    let bytes = host.io(move || frame::read(&disk, &path).map_err(|error| error.at(path))).await?;
    Ok([0, 1].map(|slot| frame::first_value(bytes.get(slot * SLOT_BYTES..)?).ok()?))
}

struct Slots {
    host: Host,
    path: String,
    file: Option<Arc<dyn File>>,
    /// The one that may be overwritten.
    slot: usize,
    /// How many accepted losses the last log position that was written knows of.
    losses: u32,
    written_at: Instant,
    synced: watch::Sender<Option<LogPosition>>,
}

impl Slots {
    async fn keep(mut self, mut changes: watch::Receiver<Due>) {
        while changes.changed().await.is_ok() {
            while let Err(error) = self.write_and_sync(&mut changes).await {
                tracing::debug!(%error, "what this node has seen of the ledger cannot be saved");
                self.file = None;
                self.synced.send_replace(None);
                sleep(SYNC_EVERY).await;
            }
        }
    }

    /// Writes each new log position for a while, which outlasts the process, and then syncs the
    /// last.
    async fn write_and_sync(&mut self, changes: &mut watch::Receiver<Due>) -> io::Result<()> {
        let file = self.file().await?;
        let due = Instant::now() + SYNC_EVERY;
        let written = loop {
            let Due { newest, awaited } = *changes.borrow_and_update();
            let now = Instant::now();
            let pause = WRITE_PAUSE.max(now - std::mem::replace(&mut self.written_at, now));
            // Rows that outlast a power loss without the news of a loss would be quarantined. And a write
            // that is likely to be the last in time takes its sync along, which spares a change of thread.
            let is_last = self.losses < newest.losses
                || self.synced.borrow().unwrap_or_default() < awaited
                || now + pause >= due;
            let (bytes, offset) = (frame::seal(&newest), (self.slot * SLOT_BYTES) as u64);
            let job = file.clone();
            let write = move || {
                job.write_at(offset, &bytes)
                    .and_then(|()| if is_last { job.sync() } else { Ok(()) })
            };
            self.host.io(write).await?;
            self.losses = newest.losses;
            if is_last {
                break newest;
            }
            let rested = Instant::now() + WRITE_PAUSE;
            if rested >= due || !matches!(timeout_at(due, changes.changed()).await, Ok(Ok(()))) {
                self.host.io(move || file.sync()).await?;
                break newest;
            }
            if Instant::now() < rested {
                sleep_until(rested).await;
            }
        };
        self.synced.send_replace(Some(written));
        self.slot ^= 1;
        Ok(())
    }

    async fn file(&mut self) -> io::Result<Arc<dyn File>> {
        if let Some(file) = &self.file {
            return Ok(file.clone());
        }
        let (disk, path) = (self.host.clone(), self.path.clone());
        let open = move || {
            let file = match disk.open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(&path)?,
                opened => opened?,
            };
            disk.sync_folder(HIGH_WATER_MARK_FOLDER).map(|()| file)
        };
        Ok(self.file.insert(self.host.io(open).await?).clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CheckedWrites, retired};

    #[test]
    fn the_errors_that_nodes_act_on_are_known_in_the_layout_of_version_11() {
        let node = NodeId(7);
        for error in [given_up(node), retired(node), rows_are_ahead(), CheckedWrites::overtaken()] {
            let sent = postcard::to_stdvec(&error).unwrap();
            assert_eq!(sent, postcard::to_stdvec(&(error.code, &error.message)).unwrap());
            assert_eq!(postcard::from_bytes::<Error>(&sent).unwrap(), error);
        }
    }
}
