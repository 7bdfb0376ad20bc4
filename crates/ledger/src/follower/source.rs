//! Which replica a worker polls, and whether its news may linger.
//!
//! It polls a gateway, since those hear of a commit first, and in its own site if there is one. A
//! replica that fails a poll is asked last for a while.
//!
//! News lingers on its way, and is hurried when someone waits for it. That takes a round trip, so a
//! worker has it sent at once if the gateway is in another site, or if its queries keep coming from
//! elsewhere, as they do in a deep merge tree.

use std::time::Duration;

use tallyfold_model::{Member, NodeId, Snapshot};
use tokio::time::Instant;

use super::{Follower, REPLY_TIMEOUT};
use crate::cluster::Hello;

const SHUNNED_FOR: Duration = Duration::from_secs(5);
/// After so many polls in a row had to be hurried, none lingers for a while.
const HURRIES_IN_A_ROW: u32 = 4;
const EAGER_FOR: Duration = Duration::from_secs(20);
#[derive(Default)]
pub(super) struct Hurries {
    in_a_row: u32,
    eager_until: Option<Instant>,
}

impl Hurries {
    pub fn note(&mut self, was_hurried: bool) {
        self.in_a_row = if was_hurried { self.in_a_row + 1 } else { 0 };
        if self.in_a_row >= HURRIES_IN_A_ROW {
            *self = Self { in_a_row: 0, eager_until: Some(Instant::now() + EAGER_FOR) };
        }
    }
}

impl Follower {
    pub(super) async fn find_replicas(&self) {
        let cluster = &self.0.cluster;
        if cluster.me.roles.keeps_ledger() {
            // The node's own replica has seen to that.
            let card = cluster.net.call(cluster.me.id, &Hello(None), REPLY_TIMEOUT).await;
            if let Ok(Some(card)) = card {
                let _ = cluster.adopt(&card).await;
            }
        } else {
            cluster.ask_seeds().await;
        }
    }

    /// The replica that is polled: a gateway of this site, unless those have failed lately.
    pub fn source(&self) -> Option<NodeId> {
        let (me, mut shunned) = (&self.0.cluster.me, self.0.shunned.lock());
        shunned.retain(|_, since| since.elapsed() < SHUNNED_FOR);
        let layout = self.layout();
        let best = self.0.cluster.replicas().into_iter().min_by_key(|replica| {
            let Member { id, site, roles, .. } = replica;
            // Workers of one site spread over its gateways, so that not all wait when one is frozen.
            let luck = crc32c::crc32c_append(me.id.0, &id.0.to_le_bytes());
            let gone = !layout.members.contains_key(id);
            (shunned.get(id).copied(), gone, !roles.gateway, *site != me.site, *id != me.id, luck)
        });
        best.map(|replica| replica.id)
    }

    pub(super) fn can_wait(&self, source: NodeId, seen: Option<Snapshot>) -> bool {
        let is_awaited = Some(*self.0.expected.borrow()) > seen;
        let is_near = self.layout().site(source) == Some(&self.0.cluster.me.site);
        let is_eager = self.0.hurries.lock().eager_until > Some(Instant::now());
        is_near && !is_awaited && !is_eager
    }
}
