//! Tells whoever waits for it that a packet is about to leave for some node.
//!
//! A message that [lingers](crate::Linger) has been made already, and grows stale. One that waits here is
//! made only when it can leave.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tallyfold_model::NodeId;
use tokio::{sync::oneshot, time::Instant};

/// How long the message that gives the lift waits for its passenger.
const BOARDING: Duration = Duration::from_millis(3);

/// Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Lifts(Arc<Mutex<BTreeMap<NodeId, Passenger>>>);

struct Passenger {
    replies_from: Instant,
    tell: oneshot::Sender<()>,
}

impl Lifts {
    pub fn await_next(
        &self,
        to: NodeId,
        replies_from: Instant,
    ) -> impl Future<Output = ()> + use<> {
        let (tell, told) = oneshot::channel();
        self.0.lock().insert(to, Passenger { replies_from, tell });
        told.map(drop)
    }

    /// Says that a request for a query is leaving, and how long that should linger.
    pub fn offer_query(&self, to: NodeId) -> Duration {
        self.offer(to, |_| true)
    }

    /// The same for a reply.
    pub fn offer_reply(&self, to: NodeId) -> Duration {
        self.offer(to, |passenger| passenger.replies_from <= Instant::now())
    }

    fn offer(&self, to: NodeId, is_wanted: impl Fn(&Passenger) -> bool) -> Duration {
        let passenger = self.0.lock().extract_if(to..=to, |_, it| is_wanted(it)).next();
        let is_taken = passenger.is_some_and(|(_, it)| it.tell.send(()).is_ok());
        if is_taken { BOARDING } else { Duration::ZERO }
    }
}
