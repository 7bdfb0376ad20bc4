//! Gives a partition that has lost its quorum a new replica at once, if batches wait for it.
//!
//! Most rows can go to any partition, so a silent worker is waited for before its rows are copied. A keyed
//! table's cannot. Their sender therefore raises an *alarm*, and the leader's controller looks for itself, and
//! replaces one silent replica without waiting. The newcomer takes new copies before it has the old ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{PartitionId, Result, Snapshot, Version};
use tallyfold_net::{Method, Purpose, Request};
use tokio::{
    sync::{Notify, SetOnce},
    time::Instant,
};

use super::{PlacementController, survey::Survey};

/// An alarm that has come to nothing answers for those that follow within so long.
const REFUSAL_HOLDS: Duration = Duration::from_secs(3);
/// After most workers were silent, the last to come back are given so long.
const RESTART_TAKES: Duration = Duration::from_secs(30);

/// Says that a partition has no quorum in this epoch. The reply is whether it has another epoch now.
#[derive(Serialize, Deserialize)]
pub struct Alarm {
    pub partition: PartitionId,
    pub epoch: Snapshot,
    /// Whether a gateway has passed it on to the leader.
    pub is_forwarded: bool,
}

impl Alarm {
    /// A survey may be under way, and must be followed by another.
    pub const TIMEOUT: Duration = Duration::from_secs(3);
}

impl Request for Alarm {
    type Reply = bool;
    const METHOD: Method = Method { id: 142, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V12;
}

/// The alarms that the leader has been sent.
#[derive(Default)]
pub struct Alarms {
    pub raised: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    waiting: Waiting,
    refused: BTreeMap<PartitionId, Instant>,
    most_were_silent: Option<Instant>,
}

/// Alarms whose senders wait until this is dropped.
#[derive(Default)]
pub struct Waiting(BTreeMap<PartitionId, Arc<SetOnce<()>>>);

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.values().for_each(|answered| _ = answered.set(()));
    }
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Alarms {
    /// Those that the next survey is to answer.
    pub fn take(&self) -> Waiting {
        std::mem::take(&mut self.state.lock().waiting)
    }

    /// The partitions among those of some alarms that should be helped, given a survey that was begun later.
    pub fn stranded(&self, waiting: &Waiting, survey: &Survey) -> BTreeSet<PartitionId> {
        let silent = survey.layout.workers().filter(|it| !survey.answers.contains_key(it)).count();
        let state = &mut *self.state.lock();
        if 2 * silent > survey.layout.workers().count() {
            state.most_were_silent = Some(Instant::now());
        }
        let is_calm = state.most_were_silent.is_none_or(|it| it.elapsed() > RESTART_TAKES);
        let lacks_quorum = |id: &PartitionId| {
            survey.layout.partitions.get(id).is_some_and(|partition| {
                let up = partition.replicas.iter().filter(|it| survey.answers.contains_key(it));
                up.count() < partition.write_quorum()
            })
        };
        waiting.0.keys().copied().filter(|id| is_calm && lacks_quorum(id)).collect()
    }
}

impl PlacementController {
    pub(super) async fn hear(self, alarm: Alarm) -> Result<bool> {
        let Alarm { partition, epoch, is_forwarded } = alarm;
        let has_moved =
            || self.ledger.layout().partitions.get(&partition).is_some_and(|it| epoch < it.epoch);
        if has_moved() {
            return Ok(true);
        }
        match self.ledger.leader() {
            Some(leader) if leader == self.net.me() => {}
            Some(leader) if !is_forwarded => {
                let alarm = Alarm { is_forwarded: true, ..alarm };
                return Ok(self.net.call(leader, &alarm, Alarm::TIMEOUT).await == Ok(true));
            }
            _ => return Ok(false),
        }
        let answered = {
            let state = &mut *self.alarms.state.lock();
            if state.refused.get(&partition).is_some_and(|at| at.elapsed() < REFUSAL_HOLDS) {
                return Ok(false);
            }
            state.waiting.0.entry(partition).or_default().clone()
        };
        self.alarms.raised.notify_one();
        answered.wait().await;
        if !has_moved() {
            self.alarms.state.lock().refused.insert(partition, Instant::now());
        }
        Ok(has_moved())
    }
}
