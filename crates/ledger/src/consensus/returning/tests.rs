//! What the [model](super::model) is asked.
//!
//! The larger searches take minutes, and are made only if `LEDGER_THOROUGH` is set.

use stateright::{Checker, HasDiscoveries, Model};

use self::Depth::*;
use super::{
    OwnDisk::Suspect,
    model::{Raft, Rule, Step, VoterRole},
    *,
};

/// How much of what may happen is searched.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Depth {
    /// The disk is wiped, and a poll is one step.
    Wiped,
    /// The disk may also go back to any earlier state.
    RolledBack,
    /// And polls are interleaved with all else.
    Interleaved,
}

pub(super) fn is_thorough() -> bool {
    std::env::var_os("LEDGER_THOROUGH").is_some()
}

/// The steps by which a committed entry is lost, if there are any. Each replica's vote is a sign:
/// `=` for a voter that stays, `-` for one that leaves and `+` for one that joins.
fn loss(signs: &str, forgetful: usize, rule: Rule, depth: Depth) -> Option<Vec<Step>> {
    let role = |sign| match sign {
        '-' => VoterRole::Leaves,
        '+' => VoterRole::Joins,
        _ => VoterRole::Stays,
    };
    let (rolls_back, interleaves) = (depth >= RolledBack, depth >= Interleaved);
    let roles = signs.chars().map(role).collect();
    let checker = Raft { roles, forgetful, rule, rolls_back, interleaves }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).threads(4).spawn_bfs().join();
    let loss = checker.discovery("keeps commits").map(|path| path.into_actions());
    let states = checker.unique_state_count();
    println!("{signs}, {forgetful} forgets, {rule:?}, {depth:?}: {states} states, {loss:?}");
    assert!(loss.is_some() || checker.discovery("carries on").is_some());
    loss
}

fn holds(signs: &str, forgetful: usize, depth: Depth) {
    assert_eq!(loss(signs, forgetful, Rule::Whole, depth), None);
}

#[test]
fn no_commit_is_lost_whichever_of_three_voters_forgets() {
    (0..3).for_each(|forgetful| holds("===", forgetful, Interleaved));
}

#[test]
fn no_commit_is_lost_when_only_some_of_the_voters_are_heard() {
    for roles in ["====", "=====", "======"] {
        holds(roles, 2, if is_thorough() { Interleaved } else { Wiped });
    }
}

#[test]
fn no_commit_is_lost_while_a_voter_leaves_or_is_replaced() {
    holds("===-", 2, Wiped);
    holds("-+==", 2, RolledBack);
    // By these changes three workers are promoted, and a dead site is left one vote of five.
    if is_thorough() {
        ["===+++", "==+=++", "=====-", "==-==="]
            .into_iter()
            .for_each(|signs| holds(signs, 2, Wiped));
    }
}

#[test]
fn no_commit_is_lost_in_a_change_of_voters_whoever_leads_and_whoever_forgets() {
    let quick = [("==+", Wiped), ("==-", Wiped)];
    let thorough = [
        ("==+", Interleaved),
        ("==-", Interleaved),
        ("==-+", RolledBack),
        ("===-", RolledBack),
        ("===++", Wiped),
        ("===--", Wiped),
    ];
    for &(signs, depth) in if is_thorough() { &thorough[..] } else { &quick } {
        // Two that have yet to join cannot elect the first leader.
        for roles in castings(signs).filter(|roles| !roles.starts_with("++")) {
            (0..3).for_each(|forgetful| holds(&roles, forgetful, depth));
        }
    }
}

/// The orders of these votes that differ in their first three: only those campaign or forget.
fn castings(signs: &str) -> impl Iterator<Item = String> {
    let mut wanted = Vec::from(signs);
    wanted.sort_unstable();
    let count = signs.len() as u32;
    (0..3_usize.pow(count)).filter_map(move |number| {
        let mut roles = Vec::from_iter((0..count).map(|at| b"+-="[number / 3_usize.pow(at) % 3]));
        let casting = roles[3..].is_sorted().then(|| String::from_utf8_lossy(&roles).into_owned());
        roles.sort_unstable();
        casting.filter(|_| roles == wanted)
    })
}

#[test]
fn a_sole_voter_that_gains_others_may_be_wiped_but_not_rolled_back_out_of_their_reach() {
    holds("=++", 0, Wiped);
    holds("=++", 1, RolledBack);
    assert!(loss("=++", 0, Rule::Whole, RolledBack).is_some());
}

#[test]
fn a_commit_is_lost_without_the_rule_or_any_part_of_it() {
    for (roles, rule) in [
        ("===", Rule::None),
        ("===", Rule::NoTarget),
        ("=====", Rule::NoRaise),
        ("=====", Rule::AskOnce),
        ("===-", Rule::None),
        ("===-", Rule::NoJoint),
    ] {
        assert!(loss(roles, 2, rule, Wiped).is_some(), "{roles} {rule:?}");
    }
}

#[test]
fn a_trusted_disk_loses_a_commit_only_if_it_is_in_fact_old() {
    for signs in ["===", "=====", "===-", "==+"] {
        assert_eq!(loss(signs, 2, Rule::TrustsSoundDisk, RolledBack), None, "{signs}");
    }
    assert!(loss("===", 2, Rule::TrustsAnyDisk, RolledBack).is_some());
}

#[test]
fn those_heard_meet_every_quorum_and_a_site_of_six_may_be_down() {
    for count in 1..=7 {
        let voters: BTreeSet<_> = (0..count).map(NodeId).collect();
        let ballot = Ballot { term: 1, node_id: NodeId(0) };
        let report = Report {
            ballot: Some(ballot),
            last: None,
            voters: vec![voters],
            remembers: true,
            is_copy: false,
        };
        let with_me = || (0..1_u32 << count).filter(|set| set & 1 == 1);
        for heard in with_me() {
            let ids = (0..count).filter(|id| heard >> id & 1 == 1);
            let verdict =
                judge(NodeId(0), &ids.map(|id| (NodeId(id), report.clone())).collect(), Suspect);
            let mut quorums = with_me().filter(|set| set.count_ones() > count / 2);
            let meets_all = quorums.all(|quorum| quorum & heard != 1 || count == 1);
            assert_eq!(verdict != Verdict::Wait, meets_all, "{count} voters, heard {heard:b}");
            assert!(count != 6 || meets_all == (heard.count_ones() >= 4));
        }
    }
}

/// Node 9 led in term 1, gave up its vote, and holds an entry that it sent to nobody.
fn after_a_leader_left(voters: &[u32], ballot: Ballot) -> BTreeMap<NodeId, Report> {
    let former = Ballot { term: 1, node_id: NodeId(9) };
    let report = |ballot, index| Report {
        ballot: Some(ballot),
        last: Some(LogId::new(former, index)),
        voters: vec![voters.iter().copied().map(NodeId).collect()],
        remembers: true,
        is_copy: false,
    };
    let voting = voters.iter().map(|&voter| (NodeId(voter), report(ballot, 7)));
    voting.chain([(NodeId(9), report(former, 8))]).collect()
}

#[test]
fn a_leader_that_has_lost_its_vote_is_shut_out_and_sets_no_floor() {
    let [former, own] = [(1, 9), (2, 0)].map(|(term, id)| Ballot { term, node_id: NodeId(id) });
    let back = Verdict::Return { ballot: own, target: Some(LogId::new(former, 7)) };
    assert_eq!(
        judge(NodeId(0), &after_a_leader_left(&[0, 1, 2], former), Suspect),
        Verdict::Raise(own)
    );
    assert_eq!(judge(NodeId(0), &after_a_leader_left(&[0, 1, 2], own), Suspect), back);
    assert_eq!(judge(NodeId(0), &after_a_leader_left(&[0], former), Suspect), back);
}

/// Node 2 led while node 1 lost its vote, sent the end of that change to one replica without a vote, and
/// has lost its disk.
#[test]
fn the_end_of_a_change_that_no_voter_holds_sets_no_floor() {
    let ballot = Ballot { term: 1, node_id: NodeId(2) };
    let at = |index| Some(LogId::new(ballot, index));
    let report = |last, voters: &[&[u32]]| Report {
        ballot: Some(ballot),
        last,
        voters: voters.iter().map(|set| set.iter().copied().map(NodeId).collect()).collect(),
        remembers: false,
        is_copy: false,
    };
    for holder in [1, 6] {
        let mut reports = BTreeMap::from([
            (NodeId(0), report(at(7), &[&[0, 1, 2], &[0, 2]])),
            (NodeId(1), report(at(3), &[&[0, 1, 2]])),
            (NodeId(2), report(None, &[])),
        ]);
        reports.insert(NodeId(holder), report(at(8), &[&[0, 2]]));
        assert_eq!(judge(NodeId(2), &reports, Suspect), Verdict::Return { ballot, target: at(7) });
    }
}
