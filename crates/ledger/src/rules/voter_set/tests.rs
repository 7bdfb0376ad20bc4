use tallyfold_model::Roles;

use super::*;
use crate::rules::{founding_layout, tests::members};

#[test]
fn a_dead_voter_s_vote_stays_in_its_site() {
    let mut founders = members(9, 3);
    founders[7].roles.gateway = true;
    let layout = founding_layout(&founders, Default::default()).unwrap();
    let choose = |dead: &[u32]| {
        let health = |id: NodeId| if dead.contains(&id.0) { Health::Dead } else { Health::Current };
        Vec::from_iter(
            choose_voters(&layout, &(0..6).map(NodeId).collect(), &Default::default(), health)
                .iter()
                .map(|id| id.0),
        )
    };
    assert_eq!(choose(&[0, 3, 6]), [0, 1, 2, 4, 5]);
    assert_eq!(choose(&[4]), [0, 1, 2, 3, 5, 7]);
}

#[test]
fn four_voters_become_three_and_stay_so() {
    let layout = founding_layout(&members(4, 3), Default::default()).unwrap();
    let choose = |now: &[u32], ailing: u32, ailment: Health| {
        let health = |id: NodeId| if id.0 == ailing { ailment } else { Health::Current };
        let now = now.iter().copied().map(NodeId).collect();
        Vec::from_iter(
            choose_voters(&layout, &now, &Default::default(), health).iter().map(|id| id.0),
        )
    };
    assert_eq!(choose(&[0, 1, 2, 3], 0, Health::Lagging), [1, 2, 3]);
    assert_eq!(choose(&[1, 2, 3], 3, Health::Lagging), [1, 2, 3]);
    assert_eq!(choose(&[1, 2, 3], 1, Health::Lagging), [1, 2, 3]);
    // The vote of a site that is down is only lent.
    assert_eq!(choose(&[1, 2, 3], 1, Health::Dead), [0, 2, 3]);
    assert_eq!(choose(&[2, 3], 1, Health::Dead), [0, 2, 3]);
    assert_eq!(choose(&[2, 3], 1, Health::Current), [1, 2, 3]);
    assert_eq!(choose(&[0, 2, 3], 1, Health::Current), [0, 1, 2]);
    assert_eq!(choose(&[1, 2, 3], 3, Health::Dead), [0, 1, 2]);
}

/// The voters after the leader has looked twice, with all replicas but `lagging` current.
fn voting(members: &[Member], now: &[u32], lagging: &[u32]) -> Vec<u32> {
    let layout = founding_layout(members, Default::default()).unwrap();
    let health =
        |id: NodeId| if lagging.contains(&id.0) { Health::Lagging } else { Health::Current };
    let voters = choose_voters(
        &layout,
        &now.iter().copied().map(NodeId).collect(),
        &Default::default(),
        health,
    );
    assert_eq!(
        choose_voters(&layout, &voters, &Default::default(), health),
        voters,
        "the seats do not settle"
    );
    voters.iter().map(|id| id.0).collect()
}

#[test]
fn no_site_keeps_half_the_votes_once_there_are_three() {
    let in_sites = |sites: &[u32]| {
        let member = |(member, site): (Member, &u32)| Member {
            site: format!("s{site}"),
            roles: Roles { ledger: true, ..member.roles },
            ..member
        };
        Vec::from_iter(members(9, 3).into_iter().zip(sites).map(member))
    };
    let voter_set = voting(&in_sites(&[0, 0, 0, 1, 2, 1, 2]), &[0, 1, 2, 3, 4, 5], &[]);
    assert_eq!(voter_set, [0, 1, 3, 4, 5, 6]);
    assert_eq!(voting(&in_sites(&[0, 0, 0, 1, 2]), &[0, 1, 2, 3, 4], &[]), [0, 3, 4]);
    assert_eq!(voting(&in_sites(&[0, 0, 0, 1, 1]), &[0, 1, 2, 3, 4], &[]), [0, 1, 2, 3, 4]);
}

#[test]
fn the_third_voter_keeps_its_vote_until_its_heir_is_ready() {
    let mut founders = members(4, 3);
    founders[2].retiring = true;
    founders[3].roles = Roles { gateway: true, ..Roles::default() };
    assert_eq!(voting(&founders, &[0, 1, 2], &[3]), [0, 1, 2]);
    assert_eq!(voting(&founders, &[0, 1, 2], &[]), [0, 1, 3]);
}

#[test]
fn a_gateway_that_has_stood_by_while_it_was_dead_gets_the_third_vote_back() {
    let mut founders = members(3, 3);
    founders[2].roles = Roles { gateway: true, ..Roles::default() };
    assert_eq!(voting(&founders, &[0, 1], &[]), [0, 1, 2]);
}

/// The workers that are promoted beside the voters 0, 1 and 2.
fn promoted(nodes: u32, sites: u32, dead: &[u32]) -> Vec<u32> {
    let mut founders = members(nodes, sites);
    founders[3..].iter_mut().for_each(|worker| worker.roles.ledger = false);
    let health = |id: NodeId| if dead.contains(&id.0) { Health::Dead } else { Health::Lagging };
    let (layout, now) =
        (founding_layout(&founders, Default::default()).unwrap(), (0..3).map(NodeId).collect());
    workers_to_promote(&layout, &now, &Default::default(), health).iter().map(|id| id.0).collect()
}

#[test]
fn workers_are_promoted_until_each_of_three_sites_has_two_voters() {
    assert_eq!(promoted(600, 3, &[]), [3, 4, 5]);
    assert_eq!(promoted(600, 3, &[4]), [3, 5, 7]);
    assert_eq!(promoted(5, 3, &[]), [3, 4]);
    assert_eq!(promoted(9, 3, &[2, 5, 8]), [3, 4]);
}

#[test]
fn no_worker_is_promoted_that_would_not_vote_or_whose_vote_spares_no_site() {
    for (nodes, sites) in [(4, 3), (9, 1), (9, 2)] {
        assert_eq!(promoted(nodes, sites, &[]), [0; 0]);
        assert_eq!(promoted(nodes, sites, &[2]), [3]);
    }
}

/// The voters of nine nodes, each in a site of its own, once the leader has nothing left to do.
fn settled(regions: u32, now: &[u32], dead: &[u32], without_reserve: &[u32]) -> Vec<u32> {
    let mut layout = founding_layout(&members(9, 9), Default::default()).unwrap();
    (0..9).for_each(|it| layout.regions.set(&format!("s{it}"), &format!("r{}", it % regions)));
    layout.members.values_mut().for_each(|it| it.roles.ledger = now.contains(&it.id.0));
    let ids = |nodes: &[u32]| BTreeSet::from_iter(nodes.iter().copied().map(NodeId));
    let precautions =
        Precautions { spreads_over_regions: true, without_reserve: ids(without_reserve) };
    let health = |id: NodeId| if dead.contains(&id.0) { Health::Dead } else { Health::Current };
    let mut voters = ids(now);
    for _ in 0..3 {
        for worker in workers_to_promote(&layout, &voters, &precautions, health) {
            assert!(!without_reserve.contains(&worker.0));
            layout.members.get_mut(&worker).unwrap().roles.ledger = true;
        }
        voters = choose_voters(&layout, &voters, &precautions, health);
    }
    assert_eq!(choose_voters(&layout, &voters, &precautions, health), voters);
    let is_settled =
        |voters| are_settled(&layout, voters, &precautions, |it| !dead.contains(&it.0));
    let before = ids(now);
    assert!(!dead.is_empty() || is_settled(&voters) && is_settled(&before) == (before == voters));
    voters.iter().map(|id| id.0).collect()
}

#[test]
fn no_region_keeps_half_the_votes_once_there_are_three() {
    assert_eq!(settled(3, &[0, 1, 3, 4, 6, 7], &[], &[]), [0, 1, 2, 3, 4, 5]);
    assert_eq!(settled(3, &[0, 1, 2, 3, 4, 5], &[2, 5, 8], &[]), [0, 1, 2, 3, 4]);
    assert_eq!(settled(3, &[0, 3, 6], &[], &[]), [0, 1, 2, 3, 4, 5]);
    assert_eq!(settled(2, &[0, 1, 2, 3, 4, 6], &[], &[]), [0, 1, 2, 3, 4, 6]);
}

#[test]
fn a_member_without_its_reserve_votes_only_if_the_others_are_too_few() {
    let six = [0, 1, 2, 3, 4, 5];
    assert_eq!(settled(1, &six, &[], &[0, 6]), [1, 2, 3, 4, 5, 7]);
    assert_eq!(settled(1, &six, &[], &[0, 1, 2, 6, 7, 8]), [3, 4, 5]);
    assert_eq!(settled(1, &six, &[], &[0, 1, 2, 3, 4, 5, 6, 7, 8]), six);
}
