//! Which replicas vote.
//!
//! There are as many votes as nodes with the role `ledger`, up to six, and a vote that falls free
//! is filled by any replica that is up to date. Votes are spread over sites, and a dead voter's
//! moves to a site that would then have too many only if no other voter could restart meanwhile: a site
//! that is down will come back.
//!
//! With replicas in three sites, no site keeps half the votes: they move, or stay empty.
//! Four never vote. Two of them would share one of three sites, and losing it would lose the quorum.

use std::collections::BTreeSet;

use tallyfold_model::{Layout, Member, NodeId};

/// Two in each of three sites, so that a voter can restart while a site is down.
const MOST_VOTERS: usize = 6;
/// With fewer, the loss of one voter's disk stops the cluster for good.
pub(super) const FEWEST_SAFE_VOTERS: usize = 3;

/// What the leader sees of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    Current,
    Lagging,
    Dead,
}

/// Who should vote, given who does now.
pub(crate) fn choose_voters(
    layout: &Layout,
    now: &BTreeSet<NodeId>,
    health: impl Fn(NodeId) -> Health,
) -> BTreeSet<NodeId> {
    let staying = || layout.members.values().filter(|m| m.roles.keeps_ledger() && !m.retiring);
    let voter_set = voter_count(layout, now);
    let voters_in = |voters: &BTreeSet<NodeId>, site: &str| {
        voters.iter().filter(|&&voter| layout.site(voter) == Some(site)).count()
    };
    // The best first.
    let spares = |voters: &BTreeSet<NodeId>| {
        let is_spare = |m: &&Member| !voters.contains(&m.id) && health(m.id) == Health::Current;
        let mut spares = Vec::from_iter(staying().filter(is_spare));
        spares.sort_by_key(|m| (!m.roles.ledger, voters_in(voters, &m.site)));
        spares
    };

    let mut voters: BTreeSet<_> = staying().map(|m| m.id).filter(|id| now.contains(id)).collect();
    while let Some(spare) = spares(&voters).first().filter(|_| voters.len() < voter_set) {
        voters.insert(spare.id);
    }
    for dead in staying().filter(|m| now.contains(&m.id) && health(m.id) == Health::Dead) {
        let heir = staying().find(|m| {
            let fits =
                m.site == dead.site || voters_in(&voters, &m.site) < voters_in(&voters, &dead.site);
            fits && !voters.contains(&m.id) && health(m.id) == Health::Current
        });
        if let Some(heir) = heir {
            voters.remove(&dead.id);
            voters.insert(heir.id);
        }
    }
    // The voter of the most crowded site that stands by first. One that sits goes before a newcomer
    // only if it is dead.
    let least_needed = |voters: &BTreeSet<NodeId>| {
        staying().filter(|m| voters.contains(&m.id)).max_by_key(|m| {
            let (is_dead, is_lagging) =
                (health(m.id) == Health::Dead, health(m.id) == Health::Lagging);
            (voters_in(voters, &m.site), is_dead, !now.contains(&m.id), is_lagging)
        })
    };
    let at_hand = staying().filter(|m| voters.contains(&m.id) || health(m.id) == Health::Current);
    let has_three_sites = BTreeSet::from_iter(at_hand.map(|m| &m.site)).len() >= 3;
    while let Some(going) = least_needed(&voters) {
        let crowd = voters_in(&voters, &going.site);
        let is_lopsided = has_three_sites && crowd > 1 && 2 * crowd >= voters.len();
        if !is_lopsided && voters.len() != 4 {
            break;
        }
        let heir = spares(&voters).into_iter().find(|m| voters_in(&voters, &m.site) + 1 < crowd);
        voters.remove(&going.id);
        voters.extend(heir.filter(|_| is_lopsided).map(|m| m.id));
    }

    // A change is made only if those who are up could carry on after it. A retiring voter that is
    // one of the last few waits for its heir.
    let current = voters.iter().filter(|&&voter| health(voter) == Health::Current).count();
    let fewest = FEWEST_SAFE_VOTERS.min(now.len()).min(staying().count());
    if current <= voters.len() / 2 || voters.len() < fewest {
        voters = now.clone();
    }

    // A voter that restarts must hear from half of all. Where only the dead could make up that number,
    // they stand by until they are back. The rest could not spare one more before, either.
    let mut living = voters.clone();
    living.retain(|&voter| health(voter) != Health::Dead);
    let are_current = living.iter().all(|&voter| health(voter) == Health::Current);
    let are_bare_majority = 2 * living.len() == voters.len() + 1;
    if voters == *now && are_current && are_bare_majority { living } else { voters }
}

/// Where there would be two votes, a gateway may take a third, which it may have held before it died.
fn voter_count(layout: &Layout, now: &BTreeSet<NodeId>) -> usize {
    let willing = layout.members.values().filter(|m| m.roles.ledger && !m.retiring).count();
    match willing.min(MOST_VOTERS).max(now.len()) {
        2 => FEWEST_SAFE_VOTERS,
        voter_set => voter_set,
    }
}

/// Whether the votes are as they should be, given which replicas are up.
pub(crate) fn are_settled(
    layout: &Layout,
    now: &BTreeSet<NodeId>,
    is_up: impl Fn(NodeId) -> bool,
) -> bool {
    let health = |node| if is_up(node) { Health::Current } else { Health::Lagging };
    let keepers = layout.members.values().filter(|m| m.roles.keeps_ledger() && !m.retiring);
    let fewest = voter_count(layout, now).min(keepers.count()).min(FEWEST_SAFE_VOTERS);
    now.len() >= fewest && choose_voters(layout, now, health) == *now
}
