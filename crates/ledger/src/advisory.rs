//! A gateway's side of advisory locks, which clients take and which last until their transactions end.
//!
//! They share the ledger's [locks](crate::rules::locks) with commits. But a commit's lock is soon broken
//! if its release is lost, and one of these is not. So the gateway keeps a list of its own, and releases
//! each until the ledger has confirmed that.

use std::{collections::BTreeMap, time::Duration};

use tallyfold_model::{Code, Error, Reason, Result};
use tokio::{sync::watch, time::sleep};

use crate::{
    Ledger,
    rules::{Command, Done, MOST_ADVISORY_LOCKS, WriteSet},
};

/// A waiter looks at its own replica so often. It asks the leader only to join the queue, and in its turn.
const LOOK_EVERY: Duration = Duration::from_millis(10);
const RELEASE_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// The advisory locks of one gateway's sessions. Cheap to clone.
#[derive(Clone)]
pub struct AdvisoryLocks {
    ledger: Ledger,
    /// Those that the ledger may have, held or queued, by their ids.
    own: watch::Sender<BTreeMap<u64, Phase>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Wanted,
    Releasing,
    /// The same, and its session has waited for that once.
    Awaited,
}

/// An advisory lock or a place in its queue, which is released when this is dropped.
pub struct AdvisoryLock {
    locks: AdvisoryLocks,
    id: u64,
}

impl AdvisoryLocks {
    /// Those of a gateway that has just started.
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, own: watch::Sender::default() }
    }

    /// Takes a lock for a session. Unless it `waits`, it gives `None` if another session holds that lock.
    pub async fn take(&self, pid: i32, key: i64, waits: bool) -> Result<Option<AdvisoryLock>> {
        let ledger = &self.ledger;
        // The session's process id leads the lock's id, so that any gateway can tell whose it is.
        let id = u64::from(pid as u32) << 32 | ledger.0.host.random() >> 32;
        let (wanted, mut asked) = ([WriteSet::advisory(key)], None);
        loop {
            let locks = ledger.0.state(|state| state.locks.clone());
            let is_taken = locks.exclude(&wanted[0], Some(id));
            if is_taken && !waits {
                return Ok(None);
            }
            let is_due = !locks.hold_up(id, &wanted);
            if is_due && !locks.may_grant_advisory() {
                return Err(too_many());
            }
            if is_due || waits && locks.may_queue_advisory(id) {
                asked.get_or_insert_with(|| self.track(id));
                let (at, done) = ledger.submit_at_once(Command::Lock(id, wanted.to_vec())).await?;
                ledger.reached(at).await;
                if done != Done::CheckAgain {
                    return Ok(asked);
                }
            } else {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    /// Waits until the ledger has released all that a session has dropped.
    pub async fn released(&self, pid: i32) {
        let is_releasing =
            |(&id, &phase): (&u64, &Phase)| pid_of(id) == pid && phase != Phase::Wanted;
        self.own.subscribe().wait_for(|own| !own.iter().any(is_releasing)).await.ok();
    }

    /// Whether a session has dropped a lock since it last asked, which the ledger has yet to release.
    pub fn has_new_releases(&self, pid: i32) -> bool {
        let mut has_any = false;
        self.own.send_if_modified(|own| {
            let all = own.iter_mut().filter(|(id, _)| pid_of(**id) == pid);
            for (_, phase) in all.filter(|(_, phase)| **phase == Phase::Releasing) {
                (*phase, has_any) = (Phase::Awaited, true);
            }
            false
        });
        has_any
    }

    /// The id of each advisory lock and request in the cluster, with the process id of its session.
    pub fn all(&self) -> BTreeMap<u64, i32> {
        self.ledger.0.state(|state| state.locks.advisory().map(|id| (id, pid_of(id))).collect())
    }

    /// Whether a session of this gateway holds a lock, waits for it, or is releasing it.
    pub fn is_tracked(&self, id: u64) -> bool {
        self.own.borrow().contains_key(&id)
    }

    /// Breaks a lock whose holder has gone.
    pub async fn break_lock(&self, id: u64) {
        self.ledger.unlock(id).await;
    }

    fn track(&self, id: u64) -> AdvisoryLock {
        self.own.send_modify(|own| _ = own.insert(id, Phase::Wanted));
        AdvisoryLock { locks: self.clone(), id }
    }
}

impl AdvisoryLock {
    /// What [`crate::Step::StillLocked`] calls it.
    pub fn id(&self) -> u64 {
        self.id
    }
}

impl Drop for AdvisoryLock {
    fn drop(&mut self) {
        let (AdvisoryLocks { ledger, own }, id) = (self.locks.clone(), self.id);
        own.send_modify(|own| _ = own.insert(id, Phase::Releasing));
        self.locks.ledger.0.host.spawn(async move {
            while ledger.submit_at_once(Command::Unlock(id)).await.is_err() {
                sleep(RELEASE_AGAIN_AFTER).await;
            }
            own.send_modify(|own| _ = own.remove(&id));
        });
    }
}

fn pid_of(id: u64) -> i32 {
    (id >> 32) as i32
}

fn too_many() -> Error {
    let message = format!("the cluster may hold {MOST_ADVISORY_LOCKS} advisory locks at once");
    Error::new(Code::Overloaded, message).because(Reason::TooManyLocks)
}
