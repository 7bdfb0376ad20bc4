//! The replica as openraft's state machine.
//!
//! What openraft calls a snapshot is not stored apart: building one is a checkpoint, and sending
//! one reads the live index.

use std::{io, sync::Arc};

use futures::{Stream, StreamExt};
use openraft::{
    LogIdOptionExt, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias,
};
use tallyfold_model::Result;

use super::{LogId, Membership, Types};
use crate::{
    node::Node,
    rules::Finding,
    storage::{Pairs, Replica, View, Watchdog},
};

/// Bounds the memory that one step of catching up takes.
const ENTRIES_PER_STEP: usize = 128;

pub(super) type RaftSnapshot = alias::SnapshotOf<Types, Parcel>;

/// A whole state on its way between replicas.
pub(crate) struct Parcel {
    pub view: Arc<View>,
    /// Its records, safe from a later sweep.
    pub records: Pairs,
}

pub(super) fn parcel(view: Arc<View>) -> RaftSnapshot {
    let last_membership = Membership::clone(&view.head.membership);
    let meta = openraft::SnapshotMeta { last_log_id: view.head.applied, last_membership };
    RaftSnapshot { meta, snapshot: Parcel { records: view.index.all(), view } }
}

#[derive(Clone)]
pub(crate) struct Machine {
    pub(super) node: Arc<Node>,
    pub(super) replica: Arc<Replica>,
    pub(super) view: Arc<View>,
    pub(super) watchdog: Watchdog,
}

impl Machine {
    /// A damaged last frame of the log looks like a torn write. If no other voter has its entries, only
    /// the high-water mark can show that they were confirmed, so nobody hears of them until that is durable.
    async fn save_high_water_mark_if_alone(&self) {
        let (head, high_water_mark) = (&self.view.head, &self.node.cluster.high_water_mark);
        let history = &head.state.timeline_ids;
        if head.membership.voter_ids().eq([self.node.config.me.id])
            && history.find(high_water_mark.seen()) == Finding::Held
        {
            high_water_mark.save(history.newest()).await;
        }
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Replica, &View) -> Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (replica, view) = (self.replica.clone(), self.view.clone());
        let result = self.node.host.io(move || work(&replica, &view)).await;
        self.node.suspect_index(result).map_err(io::Error::other)
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Parcel;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok((self.view.head.applied, Membership::clone(&self.view.head.membership)))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut steps = entries.ready_chunks(ENTRIES_PER_STEP);
        while let Some(step) = steps.next().await {
            let (entries, responders): (Vec<_>, Vec<_>) =
                step.into_iter().collect::<io::Result<_>>()?;
            // The library does not notice if the log gives it too few entries.
            let due = self.view.head.applied.next_index()..;
            if let Some((entry, index)) =
                entries.iter().zip(due).find(|(it, i)| it.log_id.index != *i)
            {
                let found = entry.log_id.index;
                return Err(io::Error::other(format!("entry {found} came in place of {index}")));
            }
            let applying = self.on_disk(|_, view| view.apply(entries));
            let (view, answers, grown) = self.watchdog.watch(applying).await?;
            self.view = Arc::new(view);
            self.save_high_water_mark_if_alone().await;
            self.node.publish(self.view.clone(), Some(grown));
            for (responder, answers) in responders.into_iter().zip(answers) {
                if let Some(responder) = responder {
                    responder.send(answers);
                }
            }
        }
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Self> {
        // A replica that is being sent the state will need the log that follows it, as far as that fits.
        let most_bytes = self.node.config.most_log_bytes;
        let must_wait = self.node.incarnation().is_ok_and(|incarnation| {
            incarnation.transfers.is_sending() && incarnation.log.last_beyond(most_bytes).is_none()
        });
        (force || !must_wait).then(|| self.clone())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &alias::SnapshotMetaOf<Types>,
        parcel: Parcel,
    ) -> io::Result<()> {
        self.view = parcel.view;
        self.on_disk(|replica, view| replica.checkpoint(view)).await?;
        self.node.publish(self.view.clone(), None);
        // The scrubber may be mending a file of the old index while its folder is deleted.
        self.on_disk(|replica, view| replica.keep_only(view).or_else(|_| replica.keep_only(view)))
            .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        Ok(self.view.head.applied.map(|_| parcel(self.view.clone())))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Parcel;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        self.on_disk(|replica, view| replica.checkpoint(view)).await?;
        Ok(parcel(self.view.clone()))
    }
}
