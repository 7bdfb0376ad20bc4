//! Whose word an [inquiry](super::inquiry) needs, and what clients are told while it lacks that.
//!
//! Voters that restart together cannot tell a power loss from having been put back to older disks. Only a
//! member that was not put back can tell them, so they must hear from enough members to be sure of one.

use std::collections::BTreeSet;

use tallyfold_model::{Error, Layout, NodeId};

use crate::rules::{LogPosition, forgotten};

/// Whether the ledger may go on without the word of the `silent` members. That takes three things:
///
/// 1. Most replicas of each partition have answered, since a confirmed batch is on most of them.
/// 2. Those may be the voters themselves, whose disks are in doubt, so most other members have answered
///    too. One absent node is excused, or a small cluster would wait for any dead worker, unless it is the only
///    member that does not vote, and so the only witness. Even that is not awaited once the log shows
///    that its vote or all its partitions have gone to others, since it may have been dead for long. But if
///    the asker's folder [is a copy](super::original), and no majority has its own, that log may be from before the
///    member returned.
/// 3. Some member of every site has answered. Whole sites are put back from snapshots of their volumes,
///    and the one that is absent may be the only one that was not.
pub(super) fn are_enough(
    layout: &Layout,
    voters: &BTreeSet<NodeId>,
    silent: &[NodeId],
    is_copy: bool,
) -> bool {
    let have_most_answered = |nodes: &[NodeId]| {
        2 * nodes.iter().filter(|node| !silent.contains(node)).count() > nodes.len()
    };
    let others = Vec::from_iter(layout.members.keys().copied().filter(|it| !voters.contains(it)));
    let heard = layout.members.values().filter(|member| !silent.contains(&member.id));
    let heard_sites = BTreeSet::from_iter(heard.map(|member| &member.site));
    let holds_any = |node| layout.partitions.values().any(|it| it.holders().any(|id| id == node));
    let was_replaced = |node| {
        layout
            .members
            .get(node)
            .is_some_and(|it| it.roles.ledger || it.roles.worker && !holds_any(it.id))
    };
    let is_excused = match silent {
        [] => true,
        [absent] => silent != others || was_replaced(absent) && !is_copy,
        _ => false,
    };
    layout.partitions.values().all(|partition| have_most_answered(&partition.replicas))
        && (is_excused || have_most_answered(&others))
        && layout.members.values().all(|member| heard_sites.contains(&member.site))
}

/// Why the ledger answers nothing, and what ends that. `missing` is what a member has seen and the best
/// log lacks.
pub(super) fn why_held(missing: Option<(NodeId, LogPosition)>, awaited: &[NodeId]) -> Error {
    let names = Vec::from_iter(awaited.iter().map(NodeId::to_string)).join(", ");
    match missing {
        Some((observer, seen)) if awaited.is_empty() => forgotten(observer, seen),
        Some((observer, seen)) => Error::unavailable(format!(
            "{}; but first start {names}, which may have what it lacks",
            forgotten(observer, seen).message
        )),
        None => Error::unavailable(format!(
            "the ledger waits for {names}, since its voters have restarted and cannot tell whether \
             their disks are old: start those nodes on the folders that they had, or run \
             `tallyfold cluster accept-loss` to go on without what only they may have seen"
        )),
    }
}
