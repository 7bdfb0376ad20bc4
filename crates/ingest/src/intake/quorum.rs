//! Sends one copy to a partition's replicas, and waits until enough of them have synced it.

use std::time::Duration;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tallyfold_model::{Code, Error, Layout, NodeId, Partition, PartitionId, Result};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Shared, delta::Delta, hint::AskUrl, timetable::Slot};
use crate::{
    budget,
    controller::alarms::Alarm,
    copies::{Keep, Kept, until},
};

/// How long replicas that answer, but are slow to sync, are waited for at the first try.
const PATIENCE: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const HURRY_AGAIN: Duration = Duration::from_millis(50);
const SLOWEST_BYTES_PER_SECOND: f64 = 2e6;

impl Shared {
    /// Sends a copy to every replica, and returns once a quorum has made it durable.
    pub(super) async fn copy(
        &self,
        layout: &Layout,
        to: &Partition,
        keep: &Keep,
        delta: Option<&Delta>,
        tries: u32,
        slot: Option<Slot>,
    ) -> Result<()> {
        let bytes = keep.form.bytes().len();
        let travel = Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
        let timeout = PATIENCE * (tries + 1) + travel;
        let mut spare = slot.and_then(|slot| self.spare(to, slot));
        let send = |&node| {
            let is_spare = spare.is_some_and(|(spare, _)| spare == node);
            let timeout = if is_spare { timeout + Keep::SPARE_LINGER } else { timeout };
            let keep = Keep { is_spare, ..keep.clone() };
            self.send(node, keep, delta, timeout).map(move |reply| (node, reply))
        };
        let mut replies: FuturesUnordered<_> = to.replicas.iter().map(send).collect();
        let (mut awaited, mut needed) = (to.replicas.clone(), to.write_quorum());
        let mut overloads = Vec::new();
        while needed > 0 {
            let is_better_elsewhere = || {
                self.answering(&awaited) < needed
                    && layout.partitions.values().any(|other| self.seems_reachable(other))
            };
            let (node, reply) = tokio::select! {
                biased;
                Some(reply) = replies.next() => reply,
                never = self.hurry_once_needed(spare, &awaited) => never,
                () = until(is_better_elsewhere) => {
                    return Err(Error::unavailable("they do not answer"));
                }
            };
            awaited.retain(|&other| other != node);
            let Err(error) = reply else {
                needed -= 1;
                continue;
            };
            overloads.extend((error.code == Code::Overloaded).then(|| error.clone()));
            if awaited.len() < needed {
                // If waiting can make a quorum, a replica that has failed otherwise does not matter.
                let may_wait = awaited.len() + overloads.len() >= needed;
                return Err(overloads.pop().filter(|_| may_wait).unwrap_or(error));
            }
            spare = spare.map(|(spare, _)| (spare, Instant::now()));
        }
        // The last copy has a budget of its own, so that a stalled worker cannot use up the space
        // of new batches. If it is dropped here, its replica fetches it from the others.
        if let Ok(reservation) = budget::admit(&self.stragglers, bytes) {
            self.host.spawn(replies.count().map(|_| drop(reservation)));
        }
        Ok(())
    }

    /// The replica whose word can wait, and until when. Only a fellow replica has packets to give it a lift.
    fn spare(&self, of: &Partition, slot: Slot) -> Option<(NodeId, Instant)> {
        let others = of.replicas.iter().copied().filter(|&node| node != self.net.me());
        let others = <[NodeId; 2]>::try_from(Vec::from_iter(others)).ok()?;
        let has_one_to_spare = of.replicas.len() == 3 && self.answering(&others) == 2;
        self.timetable.spare(slot, others).filter(|_| has_one_to_spare)
    }

    /// Asks for the spare's word when that is due, and again now and then, as it may be sent a second form.
    async fn hurry_once_needed<Never>(
        &self,
        spare: Option<(NodeId, Instant)>,
        awaited: &[NodeId],
    ) -> Never {
        if let Some((spare, needed_by)) = spare.filter(|(spare, _)| awaited.contains(spare)) {
            sleep_until(needed_by).await;
            let late = awaited.iter().filter(|&&node| node != spare && node != self.net.me());
            late.for_each(|&node| self.timetable.note_late(node));
            for doublings in 0..6 {
                self.net.hurry(spare);
                sleep(HURRY_AGAIN * (1 << doublings)).await;
            }
        }
        std::future::pending().await
    }

    /// Has one replica make a copy durable: from the delta, or else from the whole copy.
    fn send(
        &self,
        to: NodeId,
        whole: Keep,
        delta: Option<&Delta>,
        timeout: Duration,
    ) -> impl Future<Output = Result<()>> + use<> {
        let net = self.net.clone();
        let delta = delta.cloned();
        async move {
            // A call to oneself does not linger, but this copy should share a sync with the others.
            if let Some(leaves) = whole.leaves.filter(|&at| to == net.me() && Instant::now() < at) {
                sleep_until(leaves).await;
            }
            if let Some(delta) = delta
                && delta.offer(&net, to, &whole, timeout).await?
            {
                return Ok(());
            }
            match net.call(to, &whole, timeout).await? {
                Kept::Durable => Ok(()),
                _ => Err(Error::corrupt(format!("{to} refuses a whole copy"))),
            }
        }
    }

    /// Whether enough of a partition's replicas answer now. This node may not have called them lately.
    pub(super) async fn has_quorum(&self, partition: PartitionId) -> bool {
        let layout = self.ledger.layout();
        let Some(partition) = layout.partitions.get(&partition) else { return false };
        let probe = |&node| self.net.probe(node, &AskUrl, PROBE_TIMEOUT);
        let mut replies = FuturesUnordered::from_iter(partition.replicas.iter().map(probe));
        let mut needed = partition.write_quorum();
        while needed > 0
            && let Some(reply) = replies.next().await
        {
            needed -= usize::from(reply.is_ok());
        }
        needed == 0
    }

    /// Asks that a partition which has lost its quorum get a new replica, and says whether it has got one.
    pub(super) async fn raise_alarm(&self, partition: PartitionId, layout: &Layout) -> bool {
        let Some(&Partition { epoch, .. }) = layout.partitions.get(&partition) else {
            return false;
        };
        let alarm = Alarm { partition, epoch, is_forwarded: false };
        let to = self.ledger.relaying_gateway().unwrap_or(self.net.me());
        self.net.call(to, &alarm, Alarm::TIMEOUT).await == Ok(true)
            && self.ledger.newest().await.is_ok()
    }

    pub(super) fn seems_reachable(&self, partition: &Partition) -> bool {
        self.answering(&partition.replicas) >= partition.write_quorum()
    }

    pub(super) fn seems_to_reach(&self, partition: PartitionId) -> bool {
        self.ledger.layout().partitions.get(&partition).is_none_or(|it| self.seems_reachable(it))
    }

    fn answering(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|&&node| !self.net.is_suspect(node)).count()
    }
}
