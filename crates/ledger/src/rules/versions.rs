//! The cluster's active [`Version`], and which version has added each command.
//!
//! Every replica must make the same of every entry. So a command that an older binary cannot read enters
//! the log only after the entry that has activated its version, and that entry is refused unless every
//! member has declared that it understands the version.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Layout, NodeId, Result, Version, ViewChange, encoding::Tagged};

use super::{
    claims::KeyChange,
    command::{Change, Command},
    commit::Clause,
    membership::MembershipChange,
    removals::ErasureStep,
    step::Step,
};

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

    /// Whether a version is active. A rule that a version has changed asks this, so that every replica,
    /// and every replay of the log, changes over at the same entry.
    pub fn has(&self, version: Version) -> bool {
        Some(version) <= self.active
    }

    /// The newest version that a member has declared.
    pub fn newest_of(&self, node: NodeId) -> Option<Version> {
        self.ahead.get(&node).copied().or(self.active)
    }

    /// What activates a version that some node already uses, if this ledger has forgotten that step.
    pub(crate) fn changes_up_to(&self, used: Version, layout: &Layout) -> Vec<Change> {
        if self.active.is_none_or(|active| used <= active) {
            return Vec::new();
        }
        let declarations = layout.members.keys().map(|&it| MembershipChange::Declare(it, used));
        declarations.chain([MembershipChange::Finalize(used)]).map(Change::Membership).collect()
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
            Self::Tagged(Tagged(command)) => command.since().max(Version::V12),
            Self::CompactCommit(..) => Version::V12,
            Self::WidenKeys(..) | Self::Stamp(_) => Version::V13,
            Self::Once { change, .. } => change.since(),
            Self::CommitWith { clause, .. } => clause.since(),
            Self::Erase(_, step) => step.since(),
            Self::Keys(_, change) => change.since(),
            Self::SplitWithRemoved { .. } => Version::V11,
            Self::FenceAround(_, spared) if !spared.slow.is_empty() => Version::V11,
            Self::FenceWriter(..)
            | Self::Found(..)
            | Self::Expire(..)
            | Self::Claim(..)
            | Self::CheckedCommit { .. }
            | Self::Close(..)
            | Self::Seal(..)
            | Self::Advance(..)
            | Self::Purge(..)
            | Self::Retract(..)
            | Self::Replace { .. }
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
            Self::Membership(change) => change.since(),
            Self::Transact { steps, .. } => {
                steps.iter().map(Step::since).fold(Version::FIRST, Version::max)
            }
            Self::Token(..)
            | Self::CorrectTime { .. }
            | Self::ReplaceWriter { .. }
            | Self::CheckedGiveUp { .. } => Version::FIRST,
            Self::ReserveTableWithin { spec, .. } => spec.since(),
        }
    }
}

impl Clause {
    fn since(&self) -> Version {
        match self {
            Self::FromOffset(..) | Self::Replaces(..) => Version::FIRST,
        }
    }
}

impl ErasureStep {
    fn since(&self) -> Version {
        match self {
            Self::Schedule(..)
            | Self::Begin(..)
            | Self::Finish { .. }
            | Self::Confirm(..)
            | Self::FinishAtHolders { .. }
            | Self::BeginKnowing(..) => Version::FIRST,
            Self::ConfirmThrough(..)
            | Self::BeginInDetail(..)
            | Self::FinishAtReachable(..)
            | Self::NarrowRetractions(..)
            | Self::ScheduleThrough(..) => Version::V11,
            Self::BeginWithFindings(..) | Self::NoteFindings { .. } => Version::V12,
        }
    }
}

impl KeyChange {
    fn since(&self) -> Version {
        match self {
            Self::Claim(..)
            | Self::HandOver(..)
            | Self::Doubt(..)
            | Self::Fence(..)
            | Self::Vacate { .. }
            | Self::Searched(..)
            | Self::ClaimNew(..) => Version::FIRST,
            Self::HandOverWithLead(..) | Self::ClaimTimes(..) => Version::V12,
            Self::HandOverGaps(..) => Version::V13,
        }
    }
}

impl MembershipChange {
    fn since(&self) -> Version {
        match self {
            Self::Join(..)
            | Self::Retire(..)
            | Self::RetireIfSpare(..)
            | Self::Remove(..)
            | Self::Move { .. }
            | Self::AddPartition { .. }
            | Self::Replace { .. }
            | Self::Release { .. }
            | Self::Declare(..)
            | Self::Finalize(..) => Version::FIRST,
            Self::SetSpace { .. } => Version::V12,
        }
    }
}

impl Step {
    fn since(&self) -> Version {
        match self {
            Self::MoveRows { .. } | Self::NoteCriterion(..) | Self::TrimExpired(..) => Version::V11,
            Self::NoRetraction { .. } | Self::InheritFloor(..) => Version::V11,
            Self::InheritIdentities(..) => Version::V13,
            Self::CreatePlainView { security, .. } if !security.is_none() => Version::V12,
            Self::CreateTable(spec) => spec.since(),
            Self::AlterTable(alter) => alter.spec.since(),
            Self::SameSchema { .. } | Self::KeepPurged | Self::BarRetractions { .. } => {
                Version::V11
            }
            Self::ChangeView(
                ViewChange::Create { source, .. } | ViewChange::Attach { source, .. },
            ) => {
                if source.is_since_v13 {
                    Version::V13
                } else {
                    source.first_spec.since()
                }
            }
            Self::DropTable { .. }
            | Self::CreateView { .. }
            | Self::DropView { .. }
            | Self::CreatePlainView { .. }
            | Self::DropPlainView(..)
            | Self::SoftDropTable { .. }
            | Self::UndropTable { .. }
            | Self::Insert { .. }
            | Self::Unchanged { .. }
            | Self::Delete { .. }
            | Self::Advance { .. }
            | Self::DeleteCounted(..)
            | Self::Truncate { .. }
            | Self::SameNames { .. }
            | Self::InheritWatermark { .. }
            | Self::SameDependencies(..)
            | Self::NoLoss { .. }
            | Self::CatalogWithin(..)
            | Self::Checked(..)
            | Self::Declare(..)
            | Self::StillLocked(..)
            | Self::ChangeView(..)
            | Self::DropViewIfExists { .. } => Version::FIRST,
        }
    }
}
