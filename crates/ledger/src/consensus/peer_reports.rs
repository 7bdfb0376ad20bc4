//! What the replicas tell each other of their [inquiries](super::inquiry), so that any of them can say why
//! there is no service, and can pass on an operator's word.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, Layout, Member, NodeId, Result};
use tokio::time::Instant;

use super::{attendance::why_held, excused, unavailable};
use crate::{
    cluster::message,
    node::Node,
    rules::{Finding, LogPosition},
};

/// The news that members are awaited is repeated for as long as it is true, and lapses after this long.
const NEWS_LASTS: Duration = Duration::from_secs(5);

/// A node, and a log position that it has seen.
pub(super) type Testimony = (NodeId, LogPosition);

/// What one replica tells all others, while there may be no leader.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum News {
    /// What a member has seen that cannot be asked, since the ledger has yet to record its new address.
    Heard(Testimony),
    /// The best log lacks this, and these members have not answered.
    Held(Option<Testimony>, Awaited),
    /// An operator has ended the wait.
    GoOn,
}
message!(News => (), 18, Maintenance);

/// The members that an inquiry waits for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Awaited {
    pub members: Vec<NodeId>,
    /// Requests are refused if the voters have restarted together. Where some have kept running, a restart
    /// has only met a brief absence, and requests wait as they do for any majority.
    pub refuses_requests: bool,
}

/// What a replica has been told of its own inquiry and of those of others.
#[derive(Default)]
pub(crate) struct PeerReports(Mutex<Told>);

#[derive(Default)]
struct Told {
    moved: BTreeMap<NodeId, LogPosition>,
    /// What nodes have shown with their own calls, while this replica had yet to catch up.
    callers: BTreeMap<NodeId, LogPosition>,
    missing: Option<Testimony>,
    awaited: Option<(Instant, Awaited)>,
    /// Who was awaited when an operator ended the wait.
    excused: Vec<NodeId>,
}

impl PeerReports {
    /// The word of the nodes that cannot be asked, since a layout lacks them or their addresses.
    pub(super) fn volunteered(&self, layout: &Layout) -> Vec<Testimony> {
        let told = self.0.lock();
        let strangers = told.callers.iter().filter(|(id, _)| !layout.members.contains_key(id));
        strangers.chain(&told.moved).map(|(&observer, &seen)| (observer, seen)).collect()
    }
}

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, news: News| async move {
        if let members @ [_, ..] = &hear(&node, news)?[..] {
            excused::note(&node, members.into()).await;
        }
        Ok(())
    });
}

/// Takes in some news, and gives the members to note as [excused] if a loss is about to be accepted.
fn hear(node: &Node, news: News) -> Result<Vec<NodeId>> {
    let mut told = node.peer_reports.0.lock();
    match news {
        News::Heard((member, seen)) => {
            let newest = told.moved.entry(member).or_default();
            *newest = seen.max(*newest);
        }
        News::Held(missing, awaited) => {
            told.missing = missing.or(told.missing);
            told.awaited = Some((Instant::now(), awaited));
        }
        News::GoOn => {
            told.excused = told.awaited.take().map(|(_, it)| it.members).unwrap_or_default();
            node.incarnation()?.may_go_on.store(true, Relaxed);
        }
    }
    let is_loss_due =
        told.missing.is_some() && node.incarnation().is_ok_and(|it| it.may_go_on.load(Relaxed));
    Ok(if is_loss_due { std::mem::take(&mut told.excused) } else { Vec::new() })
}

impl Node {
    /// Keeps for the inquiry what a caller has seen, since old disks may not know that it is a member.
    pub fn note_observer(&self, observer: NodeId, seen: LogPosition) {
        if !self.incarnation().is_ok_and(|incarnation| incarnation.remembers()) {
            let callers = &mut self.peer_reports.0.lock().callers;
            callers.entry(observer).and_modify(|it| *it = seen.max(*it)).or_insert(seen);
        }
    }

    /// Passes on what a member has seen that is at a new address, where no voter would ask it.
    pub fn hear_moved_observer(&self, observer: NodeId, seen: LogPosition) {
        self.host.spawn(self.tell_replicas(News::Heard((observer, seen))));
    }

    /// Fails, with the reason, while an inquiry holds the ledger up.
    pub fn check_inquiries(&self) -> Result<()> {
        let (missing, awaited) = (self.missing(), self.awaited());
        match missing.is_some() || awaited.refuses_requests && !self.has_a_leader() {
            true => Err(why_held(missing, &awaited.members)),
            false => Ok(()),
        }
    }

    /// See [`crate::Ledger::why_waiting`].
    pub fn why_waiting(&self) -> Option<Error> {
        let awaited = self.awaited().members;
        (!awaited.is_empty())
            .then(|| why_held(None, &awaited))
            .or_else(|| self.why_partner_is_needed())
    }

    /// Whether this replica knows that entries are missing from the ledger.
    pub(super) fn has_forgotten(&self) -> bool {
        self.missing().is_some() || self.state(|state| state.timeline_ids.check().is_err())
    }

    /// What an inquiry has missed, until this replica has it after all or its loss is accepted.
    pub(super) fn missing(&self) -> Option<Testimony> {
        let missing = self.peer_reports.0.lock().missing;
        missing.filter(|&(_, seen)| {
            self.state(|state| state.timeline_ids.find(seen)) == Finding::Lacking
        })
    }

    pub(super) fn awaited(&self) -> Awaited {
        let news = self.peer_reports.0.lock().awaited.clone();
        let fresh = news.filter(|(at, _)| at.elapsed() < NEWS_LASTS);
        fresh.map(|(_, awaited)| awaited).unwrap_or_default()
    }

    pub(super) fn tell_replicas(&self, news: News) -> impl Future<Output = ()> + use<> {
        let (cluster, limit) = (self.cluster.clone(), 2 * *self.lease.lock());
        async move {
            let tell = |replica: Member| cluster.call(replica.id, news.clone(), limit);
            join_all(cluster.replicas().into_iter().map(tell)).await;
        }
    }

    pub(super) fn has_a_leader(&self) -> bool {
        self.known_leader().is_ok()
            && self.incarnation().is_ok_and(|incarnation| incarnation.is_in_touch())
    }

    pub(super) fn known_leader(&self) -> Result<NodeId> {
        self.leader.borrow().ok_or_else(|| unavailable("there is no leader"))
    }
}
