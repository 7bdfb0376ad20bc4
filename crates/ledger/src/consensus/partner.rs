//! An operator has one of two voters go on with another replica, in place of its dead partner.
//!
//! A cluster of three nodes shrinks to two voters while one node is dead, so that either can restart. If one
//! of those two then dies and the first returns, most nodes are up, but Raft has no majority with which to
//! give the vote back.
//!
//! Both of two voters are in every quorum. So the survivor's log has every committed entry, and its partner
//! can commit nothing without it. The survivor may thus write the change of voters into its own log, with no
//! election. That holds only if its disk is not an old one, which is why it takes an operator's word. The
//! [inquiry](super::inquiry) that follows still stops the ledger if a member has seen more.

use std::collections::{BTreeMap, BTreeSet};

use openraft::{EntryPayload, LogIdOptionExt, async_runtime::WatchReceiver};
use tallyfold_model::{Error, NodeId, Result};

use super::{Ballot, LogEntry, LogId, leap::leap, standing::reports_of_others, unavailable};
use crate::node::Node;

impl Node {
    /// The other voter, if this replica is one of just two, or was until a change that is only half made.
    fn partner(&self) -> Option<NodeId> {
        let (me, incarnation) = (self.config.me.id, self.incarnation().ok()?);
        let membership = incarnation.raft.metrics().borrow_watched().membership_config.clone();
        let is_own_pair = |voters: &&BTreeSet<_>| voters.len() == 2 && voters.contains(&me);
        let pair = membership.get_joint_config().iter().find(is_own_pair)?;
        pair.iter().copied().find(|&voter| voter != me)
    }

    /// What an operator can do, if this replica is one of two voters and there is no leader.
    pub(super) fn why_partner_is_needed(&self) -> Option<Error> {
        let (me, partner) = (self.config.me.id, self.partner()?);
        Some(Error::unavailable(format!(
            "the ledger waits for {partner}, since only that and {me} vote: start it, or start a former \
             voter and run `tallyfold cluster accept-loss` at {me}"
        )))
    }

    /// Restarts this replica with another partner, and says so, if its own is silent and another answers.
    pub(super) async fn replace_partner(&self) -> Result<bool> {
        let Some(partner) = self.partner() else { return Ok(false) };
        let (me, incarnation) = (self.config.me.id, self.incarnation()?);
        let others = reports_of_others(self).await;
        // In one step, so that the voters are those of this very log.
        let read = incarnation.raft.with_raft_state(|state| {
            (state.log_ids.last().copied(), state.membership_state.effective().clone())
        });
        let (last, membership) = read.await.map_err(unavailable)?;
        let pair = BTreeSet::from([me, partner]);
        // Entries that a sound voter of the two lacks were never committed.
        let has_all_that_counts = others.values().all(|other| {
            other.last <= last || incarnation.remembers() && other.voters.contains(&pair)
        });
        let may_replace = membership.get_joint_config().contains(&pair)
            && !others.contains_key(&partner)
            && has_all_that_counts;
        let heir = others.into_keys().find(|other| membership.get_node(other).is_some());
        let Some(heir) = heir.filter(|_| may_replace) else { return Ok(false) };

        let nodes = BTreeMap::from_iter(membership.nodes().map(|(&id, it)| (id, it.clone())));
        let next =
            openraft::Membership::new(vec![[me, heir].into()], nodes).map_err(unavailable)?;
        let term = incarnation.log.ballot().map_or(0, |ballot| ballot.term);
        let losses = self.cluster.high_water_mark.seen().losses;
        let ballot =
            Ballot { term: leap(term, losses, self.host.wall_clock_micros()), node_id: me };
        let log_id = LogId::new(ballot, last.next_index());
        *self.forced_entry.lock() =
            Some((last, LogEntry { log_id, payload: EntryPayload::Membership(next) }));
        self.interrupt(unavailable(format!(
            "an operator has given the vote of {partner} to {heir}"
        )));
        Ok(true)
    }
}
