//! The cluster's active [`Version`], and which version has added each command.
//!
//! Every replica must make the same of every entry. So a command that an older binary cannot read enters
//! the log only after the entry that has activated its version, and that entry is refused unless every
//! member has declared that it understands the version.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Layout, NodeId, Result, Version};

use super::command::{Change, Command};

/// What the cluster uses, and what its members could.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterVersion {
    /// `None` until the cluster is founded.
    pub active: Option<Version>,
    /// The newest version of each member that understands a later one than is active.
    ahead: Arc<BTreeMap<NodeId, Version>>,
}

impl ClusterVersion {
    /// That of a cluster in which no upgrade has begun.
    pub fn at(active: Version) -> Self {
        Self { active: Some(active), ahead: Arc::default() }
    }

    /// The newest version that a member has declared.
    pub fn newest_of(&self, node: NodeId) -> Option<Version> {
        self.ahead.get(&node).copied().or(self.active)
    }

    pub(super) fn declare(&mut self, node: NodeId, newest: Version) {
        self.forget(node);
        if Some(newest) > self.active {
            Arc::make_mut(&mut self.ahead).insert(node, newest);
        }
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        Arc::make_mut(&mut self.ahead).remove(&node);
    }

    pub(super) fn finalize(&mut self, version: Version, layout: &Layout) -> Result<()> {
        let members = layout.members.keys().copied();
        if let Some(behind) = NodeId::list(members.filter(|&it| self.newest_of(it) < Some(version)))
        {
            let message = format!("upgrade or retire the nodes that lack {version}: {behind}");
            return Err(Error::new(Code::Conflict, message));
        }
        self.active = self.active.max(Some(version));
        Arc::make_mut(&mut self.ahead).retain(|_, newest| *newest > version);
        Ok(())
    }
}

impl Command {
    /// The version that must be active before this is sent. Every variant is listed, so that whoever adds
    /// one has to say. A new variant of a type further inside needs an arm of its own too.
    pub fn since(&self) -> Version {
        match self {
            Self::Once { change, .. } => change.since(),
            Self::FenceWriter(..)
            | Self::Found(..)
            | Self::Expire(..)
            | Self::Claim(..)
            | Self::CheckedCommit { .. }
            | Self::Close(..)
            | Self::Seal(..)
            | Self::CommitWith { .. }
            | Self::Advance(..)
            | Self::Purge(..)
            | Self::Retract(..)
            | Self::Replace { .. }
            | Self::Erase(..)
            | Self::Anchor(..)
            | Self::TimelineId(..)
            | Self::Appeal(..)
            | Self::FenceAround(..)
            | Self::Reseal(..)
            | Self::KeepTaken(..)
            | Self::UnlessRevokedSince(..)
            | Self::SplitWithLosses(..)
            | Self::Promote(..)
            | Self::NarrowKeys(..)
            | Self::Keys(..)
            | Self::Lock(..)
            | Self::Unlock(..)
            | Self::Note(..)
            | Self::RenewLock(..)
            | Self::ExpireFolded(..) => Version::FIRST,
        }
    }
}

impl Change {
    fn since(&self) -> Version {
        match self {
            Self::Token(..)
            | Self::Membership(..)
            | Self::Transact { .. }
            | Self::CorrectTime { .. }
            | Self::ReplaceWriter { .. }
            | Self::CheckedGiveUp { .. }
            | Self::ReserveTableWithin { .. } => Version::FIRST,
        }
    }
}
