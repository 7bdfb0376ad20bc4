//! Whether a gateway is out of everybody's reach. One node's view would not tell that from one cut link.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_model::{NodeId, Version};
use tallyfold_net::{Method, Purpose, Request};

use super::{PlacementController, survey::ProbeLedger};

const OWN_TIMEOUT: Duration = Duration::from_secs(1);
const VOTERS_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks a voter whether a gateway answers it.
#[derive(Serialize, Deserialize)]
struct TryToReach(NodeId);

impl Request for TryToReach {
    type Reply = bool;
    const METHOD: Method = Method { id: 233, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V13;
}

impl PlacementController {
    pub(super) fn serve_reach(&self) {
        self.net.serve_with(self.clone(), |controller, _, TryToReach(gateway)| async move {
            Ok(controller.reaches(gateway, VOTERS_TIMEOUT).await)
        });
    }

    /// Whether most voters say that a gateway does not answer them, and nobody that it does. Never before version 13.
    pub async fn is_out_of_reach(&self, gateway: NodeId) -> bool {
        if self.reaches(gateway, OWN_TIMEOUT).await {
            return false;
        }
        let (voters, request) = (self.ledger.voters(), &TryToReach(gateway));
        let timeout = self.ledger.stretched(VOTERS_TIMEOUT + OWN_TIMEOUT);
        let asking = Vec::from_iter(voters.iter().map(|&it| self.net.call(it, request, timeout)));
        let replies = Vec::from_iter(join_all(asking).await.into_iter().flatten());
        replies.len() > voters.len() / 2 && !replies.contains(&true)
    }

    async fn reaches(&self, gateway: NodeId, timeout: Duration) -> bool {
        self.net.call(gateway, &ProbeLedger, self.ledger.stretched(timeout)).await.is_ok()
    }
}
