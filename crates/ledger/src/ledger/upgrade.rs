//! The steps of a rolling upgrade: each member declares what it understands, and an operator finalizes.

use std::{collections::BTreeMap, time::Duration};

use futures::{FutureExt, future::join_all};
use tallyfold_model::{Code, Error, NodeId, Result, Version};
use tallyfold_net::Versions;
use tokio::time::{sleep, timeout};

use super::Ledger;
use crate::{
    cluster::AskVersions,
    node::Node,
    rules::{Change, ClusterVersion, Command, MembershipChange},
};

const ASK_TIMEOUT: Duration = Duration::from_secs(2);
/// How long [`Ledger::finalize`] waits for all members to hear of the new version.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(5);
const SPREAD_PAUSE: Duration = Duration::from_millis(100);

impl Ledger {
    /// The active version, and those that the members have declared.
    pub fn version(&self) -> ClusterVersion {
        self.0.state(|state| state.membership.version.clone())
    }

    /// Activates the newest version that any member understands, and gives it. `Conflict` unless every
    /// member answers and understands it. It cannot be undone, and is safe to repeat.
    pub async fn finalize(&self) -> Result<Version> {
        self.newest().await?;
        // A declaration that was held up may have overwritten a later one, and a node that is down may be
        // on its way back to the old binary. So each member is asked again.
        let answers = self.versions_of_members().await?;
        let mut version = Version::FIRST;
        for (node, Versions { supported, .. }) in answers {
            self.declare(node, supported.newest).await?;
            version = version.max(supported.newest);
        }
        if Some(version) > self.version().active {
            self.once(Change::Membership(MembershipChange::Finalize(version))).await?;
            tracing::info!("the upgrade to {version} is final");
        }
        let spread = async {
            let has_spread = |all: BTreeMap<_, Versions>| all.values().all(|it| it.has(version));
            while !self.versions_of_members().await.is_ok_and(has_spread) {
                sleep(SPREAD_PAUSE).await;
            }
        };
        // A member that has failed just now hears of it when it returns.
        let _ = timeout(SPREAD_TIMEOUT, spread).await;
        Ok(version)
    }

    /// Records a member's newest version, if that is news. This replica must be up to date.
    pub(super) async fn declare(&self, node: NodeId, newest: Version) -> Result<()> {
        if self.version().newest_of(node) != Some(newest) {
            self.once(Change::Membership(MembershipChange::Declare(node, newest))).await?;
        }
        Ok(())
    }

    async fn versions_of_members(&self) -> Result<BTreeMap<NodeId, Versions>> {
        let (net, limit) = (&self.0.cluster.net, self.stretched(ASK_TIMEOUT));
        let ask = |&node| net.call(node, &AskVersions, limit).map(move |it| (node, it));
        let answers = join_all(Vec::from_iter(self.layout().members.keys().map(ask))).await;
        let silent = answers.iter().filter(|(_, answer)| answer.is_err()).map(|(node, _)| *node);
        if let Some(silent) = NodeId::list(silent) {
            let message = format!("start or retire the nodes that do not answer: {silent}");
            return Err(Error::new(Code::Conflict, message));
        }
        answers.into_iter().map(|(node, answer)| Ok((node, answer?))).collect()
    }
}

impl Node {
    /// What a leader puts before some commands if the ledger is at an earlier version than the nodes use, since
    /// it has forgotten a `finalize` or is older than they support. The nodes cannot go back, and under the earlier version a
    /// replica that restarts would lose the effects of newer commands.
    pub fn finalize_again(&self, commands: &[Command]) -> Result<Vec<Command>> {
        if self.state(|state| state.membership.version.active.is_none()) {
            return Err(Error::unavailable(
                "the leader has yet to replay its log, which has its version",
            ));
        }
        let Versions { supported, active } = self.cluster.net.versions();
        // Only nodes of this release talk in such a cluster. It skips the versions in between, since a rule that
        // the release before lacks must tell that its tokens are older than version 12.
        let is_left_behind = active.is_some_and(|it| it < supported.oldest);
        let least = if is_left_behind { supported.newest } else { supported.oldest };
        let used = commands.iter().map(Command::since).chain(active).fold(least, Ord::max);
        let changes = self.state(|state| {
            state
                .membership
                .version
                .changes_up_to(used.min(supported.newest), &state.membership.layout)
        });
        Ok(changes.into_iter().map(|change| self.unrepeated(change)).collect())
    }
}
