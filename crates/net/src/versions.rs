//! What a node knows of [versions](Version), and whether two nodes may talk.

use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Result, Version, VersionRange};

/// One node's versions. Every release's hello has this, so its layout never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// Those that its binary understands.
    pub supported: VersionRange,
    /// Its cluster's, as far as it has heard. This only rises.
    pub active: Option<Version>,
}

impl Default for Versions {
    fn default() -> Self {
        Self { supported: VersionRange::SUPPORTED, active: None }
    }
}

impl Versions {
    /// Whether what a version has added may be sent or stored. It may be received sooner, from a node
    /// that has heard of the upgrade first.
    pub fn has(self, version: Version) -> bool {
        version <= self.usable()
    }

    /// The newest version that it [has](Self::has).
    pub fn usable(self) -> Version {
        self.in_use().max(self.supported.oldest)
    }

    /// The version whose layouts files must have. A node that its cluster has refused can still go back.
    pub fn in_use(self) -> Version {
        self.active.unwrap_or(self.supported.oldest)
    }

    /// The same, as an error for a client.
    pub fn require(self, version: Version) -> Result<()> {
        if self.has(version) {
            return Ok(());
        }
        let message = format!(
            "this needs {version}: upgrade every node, and run `tallyfold cluster finalize`"
        );
        Err(Error::new(Code::Unsupported, message))
    }

    /// Fails unless both nodes understand the newest version that either may use, and neither uses an earlier one.
    pub(crate) fn check_peer(self, theirs: Self) -> Result<()> {
        let (ours, theirs, active) =
            (self.supported, theirs.supported, self.active.max(theirs.active));
        let oldest = ours.oldest.max(theirs.oldest);
        let used = active.map_or(oldest, |active| active.max(oldest));
        // At any later version, a node that has dropped it stops when it opens its folder or joins.
        let is_left_behind =
            |it: &Version| *it < oldest.min(Version::V12) && ours.oldest != theirs.oldest;
        let message = if let Some(active) = active.filter(is_left_behind) {
            format!(
                "the cluster is at {active}, and one of these two nodes knows none before {oldest}: \
                 finalize the release between theirs first, or stop all nodes and upgrade them together"
            )
        } else if used > ours.newest.min(theirs.newest) {
            let (ours, theirs) = (ours.newest, theirs.newest);
            format!(
                "{used} is in use, but this node speaks up to {ours} and the other up to {theirs}"
            )
        } else {
            return Ok(());
        };
        Err(Error::unavailable(message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(oldest: u16, newest: u16, active: u16) -> Versions {
        let supported = VersionRange { oldest: Version(oldest), newest: Version(newest) };
        Versions { supported, active: Some(Version(active)) }
    }

    #[test]
    fn neighbouring_releases_talk_until_either_has_heard_of_the_upgrade() {
        for (one, other, may_talk) in [
            (node(10, 10, 10), node(10, 11, 10), true),
            (node(10, 10, 10), node(10, 11, 11), false),
            (node(10, 11, 10), node(11, 12, 11), true),
            (node(10, 10, 10), node(11, 12, 10), false),
            (node(10, 11, 10), node(11, 12, 10), false),
            (node(11, 12, 10), node(11, 12, 10), true),
            (node(10, 11, 11), node(12, 13, 11), false),
            (node(11, 12, 11), node(12, 13, 11), false),
            (node(11, 12, 12), node(12, 13, 11), true),
            (node(12, 13, 11), node(12, 13, 11), true),
        ] {
            assert_eq!(one.check_peer(other).is_ok(), may_talk, "{one:?} {other:?}");
            assert_eq!(other.check_peer(one).is_ok(), may_talk, "{other:?} {one:?}");
        }
    }
}
