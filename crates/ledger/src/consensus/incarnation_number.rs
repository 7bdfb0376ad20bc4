//! Keeps two processes from holding one vote.
//!
//! A machine that was given up for dead may wake, while another has taken its node's id. So each
//! incarnation of a replica claims an *incarnation* above all that the others know of it, in the
//! very poll by which it
//! [returns](super::returning). That poll meets every quorum. Raft's messages name the incarnations of
//! both ends, and are refused if either has been superseded. A voter that the poll did not reach hears of
//! it with the first votes that it asks for, and counts only the second.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_model::{Error, NodeId, Result};
use tokio::sync::watch;

use crate::storage::frame;

/// How long changes gather before they are saved. Replicas often start together.
const SAVE_PAUSE: Duration = Duration::from_millis(200);

/// A count, and below it some random bits, in case two processes claim the same count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct IncarnationNumber(u64);

impl IncarnationNumber {
    fn next(self, host: &Host) -> Self {
        Self((self.0 | 0xffff).saturating_add(1) | host.random() & 0xffff)
    }
}

/// The newest incarnation that is known of each replica.
pub(super) type Known = BTreeMap<NodeId, IncarnationNumber>;

/// Who sends a message, and whom it takes for the receiver.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Ends {
    from: IncarnationNumber,
    to: IncarnationNumber,
}

pub(super) struct IncarnationNumbers {
    host: Host,
    path: String,
    me: NodeId,
    own: Mutex<IncarnationNumber>,
    known: watch::Sender<Known>,
}

impl IncarnationNumbers {
    /// A file that is lost costs nothing, since the others know as much.
    pub async fn load(host: &Host, folder: &str, me: NodeId) -> Self {
        let path = format!("{folder}/incarnations");
        let (disk, file) = (host.clone(), path.clone());
        let known = host.io(move || frame::load(&disk, &file)).await.ok().flatten();
        let known = watch::Sender::new(known.unwrap_or_default());
        let loaded = Self { host: host.clone(), path, me, own: Mutex::default(), known };
        loaded.claim_next();
        loaded
    }

    /// The same numbers, for an incarnation that goes on where the one that had these left off.
    pub fn continued(&self) -> Self {
        let Self { host, path, me, .. } = self;
        let (own, known) = (Mutex::new(self.own()), watch::Sender::new(self.known()));
        Self { host: host.clone(), path: path.clone(), me: *me, own, known }
    }

    /// Saves what is known, whenever it changes.
    pub async fn keep_saved<Never>(&self) -> Never {
        let mut changes = self.known.subscribe();
        loop {
            tokio::time::sleep(SAVE_PAUSE).await;
            let bytes = frame::seal(&*changes.borrow_and_update());
            let (disk, path) = (self.host.clone(), self.path.clone());
            let _ = self.host.io(move || disk.replace(&path, &bytes)).await;
            let _ = changes.changed().await;
        }
    }

    /// Only a replica that is suspect may do this.
    pub fn claim_next(&self) {
        let next = self.newest_of(self.me).next(&self.host);
        *self.own.lock() = next;
        self.learn([(self.me, next)]);
    }

    pub fn own(&self) -> IncarnationNumber {
        *self.own.lock()
    }

    pub fn known(&self) -> Known {
        self.known.borrow().clone()
    }

    pub fn learn(&self, news: impl IntoIterator<Item = (NodeId, IncarnationNumber)>) {
        for (replica, incarnation_number) in news {
            self.known.send_if_modified(|known| {
                let newest = known.entry(replica).or_default();
                std::mem::replace(newest, incarnation_number.max(*newest)) < incarnation_number
            });
        }
    }

    pub fn newest_of(&self, replica: NodeId) -> IncarnationNumber {
        self.known.borrow().get(&replica).copied().unwrap_or_default()
    }

    pub fn is_superseded(&self) -> bool {
        self.own() < self.newest_of(self.me)
    }

    /// Returns once another incarnation has claimed this replica's id.
    pub async fn superseded(&self) {
        let mut changes = self.known.subscribe();
        while !self.is_superseded() && changes.changed().await.is_ok() {}
    }

    pub fn ends(&self, to: NodeId) -> Ends {
        Ends { from: self.own(), to: self.newest_of(to) }
    }

    /// Fails if a message's sender or this replica has been superseded.
    pub fn check(&self, sender: NodeId, Ends { from, to }: Ends) -> Result<()> {
        self.learn([(sender, from), (self.me, to)]);
        if from < self.newest_of(sender) || self.is_superseded() {
            return Err(Error::unavailable("another process has taken that node's place"));
        }
        Ok(())
    }
}
