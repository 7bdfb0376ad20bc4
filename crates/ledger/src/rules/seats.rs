//! Which replicas vote.
//!
//! There are as many seats as nodes with the role `ledger`, up to six, and a seat that falls free
//! is filled by any replica that is up to date. Seats are spread over sites, and a dead voter's
//! never moves to a site that would then have too many: a site that is down will come back.
//!
//! Four never vote. Two of them would share one of three sites, and losing it would lose the quorum.

use std::collections::BTreeSet;

use tallyfold_model::{Layout, Member, NodeId};

/// Two in each of three sites, so that a voter can restart while a site is down.
const MOST_SEATS: usize = 6;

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
    let willing = staying().filter(|m| m.roles.ledger).count();
    let seats = willing.min(MOST_SEATS).max(now.len());
    let seats_in = |voters: &BTreeSet<NodeId>, site: &str| {
        voters.iter().filter(|&&voter| layout.site(voter) == Some(site)).count()
    };
    let best_spare = |voters: &BTreeSet<NodeId>| -> Option<&Member> {
        let spares =
            staying().filter(|m| !voters.contains(&m.id) && health(m.id) == Health::Current);
        spares.min_by_key(|m| (!m.roles.ledger, seats_in(voters, &m.site)))
    };

    let mut voters: BTreeSet<_> = staying().map(|m| m.id).filter(|id| now.contains(id)).collect();
    while let Some(spare) = best_spare(&voters).filter(|_| voters.len() < seats) {
        voters.insert(spare.id);
    }
    for dead in staying().filter(|m| now.contains(&m.id) && health(m.id) == Health::Dead) {
        let heir = staying().find(|m| {
            let fits =
                m.site == dead.site || seats_in(&voters, &m.site) < seats_in(&voters, &dead.site);
            fits && !voters.contains(&m.id) && health(m.id) == Health::Current
        });
        if let Some(heir) = heir {
            voters.remove(&dead.id);
            voters.insert(heir.id);
        }
    }
    if voters.len() == 4 {
        // One of the most crowded site stands by. A sitting voter goes before a newcomer only if dead.
        let seated = staying().filter(|m| voters.contains(&m.id));
        let fourth = seated.max_by_key(|m| {
            let (is_dead, is_lagging) =
                (health(m.id) == Health::Dead, health(m.id) == Health::Lagging);
            (seats_in(&voters, &m.site), is_dead, !now.contains(&m.id), is_lagging)
        });
        voters.retain(|&voter| Some(voter) != fourth.map(|m| m.id));
    }

    // A change is made only if those who are up could carry on after it.
    let current = voters.iter().filter(|&&voter| health(voter) == Health::Current).count();
    if current > voters.len() / 2 { voters } else { now.clone() }
}
