//! Which members vote in the ledger: plain functions of the layout and of who is alive.
//!
//! The voters take the first of these shapes that the living members can fill:
//!
//! | voters | at most in one site | survives |
//! | --- | --- | --- |
//! | 6 or 5, at most two in a region | 2 | any two voters, or a region |
//! | 3, each in another region | 1 | a region |
//! | 4, and one that is dead, at most two in a region | 1 | one more voter; or another region, once the dead one has returned |
//! | 6 or 5 | 2 | any two voters, or a site |
//! | 3 | 1 | a site |
//! | 4, and one that is dead | 2 | one more voter; or another site, once the dead one has returned |
//! | 6, 5, 4 and one that is dead, or 3 | all | a minority of the voters |
//! | 2 or 1 | all | only restarts |
//!
//! Four never vote, since every quorum of four contains one of any three. A dead voter keeps its vote
//! only as the fifth: a voter that restarts must hear from half of all, and beside two or three
//! living ones the dead would be needed for that.
//!
//! The ledger stops on a full disk unless it has its reserve there. So a member without one votes only if the
//! others can fill no shape that survives as much.
//!
//! A plain worker keeps no replica of the ledger. Where a shape needs it, it is first
//! [promoted](workers_to_promote), and gets its vote when its new replica has caught up.

use std::collections::{BTreeMap, BTreeSet};

use tallyfold_model::{Layout, Member, NodeId};

/// With two in each of three sites, a voter can restart while a site is down.
const VOTERS_PER_SITE: usize = 2;
/// With fewer, the loss of one voter's disk stops the cluster for good.
pub(super) const FEWEST_SAFE_VOTERS: usize = 3;
/// With fewer sites, or regions, one of them has half the voters wherever those are.
const FEWEST_SAFE_SITES: usize = 3;

/// What the leader sees of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    /// Its replica is up to date.
    Current,
    /// It has been silent only briefly, or answers but has no replica that is up to date.
    Lagging,
    /// It is not expected to be of use soon.
    Dead,
}

/// What a choice goes by besides the layout and health. Before version 13 it is nothing, since every gateway
/// judges whether the voters are settled.
#[derive(Clone, Debug, Default)]
pub(crate) struct Precautions {
    pub spreads_over_regions: bool,
    /// The members whose disks lack the ledger's reserve.
    pub without_reserve: BTreeSet<NodeId>,
}

/// How many vote, and how they are spread.
struct Shape {
    living: usize,
    dead: usize,
    most_in_a_site: usize,
    most_in_a_region: usize,
}

const fn shape(
    living: usize,
    dead: usize,
    most_in_a_site: usize,
    most_in_a_region: usize,
) -> Shape {
    Shape { living, dead, most_in_a_site, most_in_a_region }
}

const ALL: usize = usize::MAX;
/// Each list has the best first.
const OVER_REGIONS: &[Shape] =
    &[shape(6, 0, 2, 2), shape(5, 0, 2, 2), shape(3, 0, 1, 1), shape(4, 1, 1, 2)];
const OVER_SITES: &[Shape] =
    &[shape(6, 0, 2, ALL), shape(5, 0, 2, ALL), shape(3, 0, 1, ALL), shape(4, 1, 2, ALL)];
const ANYWHERE: &[Shape] =
    &[shape(6, 0, ALL, ALL), shape(5, 0, ALL, ALL), shape(4, 1, ALL, ALL), shape(3, 0, ALL, ALL)];
const TOO_FEW: &[Shape] = &[shape(2, 0, ALL, ALL), shape(1, 0, ALL, ALL)];

/// Who should vote next, given who does now.
pub(crate) fn choose_voters(
    layout: &Layout,
    now: &BTreeSet<NodeId>,
    precautions: &Precautions,
    health: impl Fn(NodeId) -> Health,
) -> BTreeSet<NodeId> {
    let choice = Choice { layout, now, precautions, health: &health };
    let next =
        choice.best(|spare| spare.roles.keeps_ledger() && health(spare.id) == Health::Current);

    // A change needs a majority of the old voters and of the new.
    let could_carry_on = |voters: &BTreeSet<NodeId>| {
        2 * voters.iter().filter(|&&voter| health(voter) == Health::Current).count() > voters.len()
    };
    // A retiring voter that is one of the last few waits for its heir, and so does a dead one if it has any.
    let replicas = choice.staying().filter(|member| member.roles.keeps_ledger()).count();
    let is_retirement = choice.staying().filter(|it| now.contains(&it.id)).count() < now.len();
    let awaits_an_heir = next.len() < FEWEST_SAFE_VOTERS.min(now.len()).min(replicas)
        && (is_retirement || next.len() < choice.goal().len());
    if could_carry_on(now) && could_carry_on(&next) && !awaits_an_heir { next } else { now.clone() }
}

/// The plain workers that should get a replica of the ledger, since they would then get a vote.
pub(crate) fn workers_to_promote(
    layout: &Layout,
    now: &BTreeSet<NodeId>,
    precautions: &Precautions,
    health: impl Fn(NodeId) -> Health,
) -> BTreeSet<NodeId> {
    let mut goal = Choice { layout, now, precautions, health: &health }.goal();
    goal.retain(|voter| !layout.members[voter].roles.keeps_ledger());
    goal
}

/// Whether the voters are as they should be, given which other members could become one.
pub(crate) fn are_settled(
    layout: &Layout,
    now: &BTreeSet<NodeId>,
    precautions: &Precautions,
    could_vote: impl Fn(NodeId) -> bool,
) -> bool {
    let is_alive = |node| now.contains(&node) || could_vote(node);
    let health = |node| if is_alive(node) { Health::Lagging } else { Health::Dead };
    let choice = Choice { layout, now, precautions, health: &health };
    let replicas = choice.staying().filter(|member| member.roles.keeps_ledger()).count();
    now.len() >= choice.most_voters().min(replicas).min(FEWEST_SAFE_VOTERS) && choice.goal() == *now
}

/// What a choice of voters goes by.
struct Choice<'a> {
    layout: &'a Layout,
    now: &'a BTreeSet<NodeId>,
    precautions: &'a Precautions,
    health: &'a dyn Fn(NodeId) -> Health,
}

impl Choice<'_> {
    fn staying(&self) -> impl Iterator<Item = &Member> {
        self.layout.members.values().filter(|member| !member.retiring)
    }

    /// As many as have the role `ledger`, or two for each site where that lets the cluster lose one.
    /// A second voter calls for a third.
    fn most_voters(&self) -> usize {
        let mut sites = BTreeMap::<&str, usize>::new();
        self.staying().for_each(|member| *sites.entry(&member.site).or_default() += 1);
        let for_sites = match sites.len() {
            ..FEWEST_SAFE_SITES => 0,
            _ => sites.into_values().map(|nodes| nodes.min(VOTERS_PER_SITE)).sum(),
        };
        let willing = self.staying().filter(|member| member.roles.ledger).count();
        match willing.max(for_sites).max(self.now.len()) {
            2 => FEWEST_SAFE_VOTERS,
            voters => voters,
        }
    }

    /// Who would vote, if every member that is alive had a replica that is up to date.
    fn goal(&self) -> BTreeSet<NodeId> {
        self.best(|spare| (self.health)(spare.id) != Health::Dead)
    }

    /// Fills the first shape that it can, from the voters and from those others that are ready.
    fn best(&self, is_ready: impl Fn(&Member) -> bool) -> BTreeSet<NodeId> {
        let candidates = self.staying().filter(|it| self.now.contains(&it.id) || is_ready(it));
        let candidates = candidates.filter(|it| it.roles.keeps_ledger() || self.has_reserve(it));
        let (dead, living): (Vec<_>, Vec<_>) =
            candidates.partition(|it| (self.health)(it.id) == Health::Dead);
        let with_reserve = Vec::from_iter(living.iter().copied().filter(|it| self.has_reserve(it)));
        let most_voters = self.most_voters();
        let first_of = |shapes: &[Shape], living: &[&Member]| {
            let mut shapes = shapes.iter().filter(|shape| shape.living + shape.dead <= most_voters);
            shapes.find_map(|shape| self.fill(shape, living, &dead))
        };
        let lists = self.has_regions_to_spare().then_some(OVER_REGIONS).into_iter();
        lists
            .chain([OVER_SITES, ANYWHERE])
            .find_map(|shapes| {
                first_of(shapes, &with_reserve).or_else(|| first_of(shapes, &living))
            })
            .or_else(|| first_of(TOO_FEW, &living))
            .unwrap_or_default()
    }

    fn has_reserve(&self, member: &Member) -> bool {
        !self.precautions.without_reserve.contains(&member.id)
    }

    /// A region with nothing but gateways does not count, or a far office would slow down every commit.
    fn has_regions_to_spare(&self) -> bool {
        let members = self.staying().filter(|it| it.roles.worker || it.roles.ledger);
        let regions = BTreeSet::from_iter(members.map(|it| self.layout.regions.of(&it.site)));
        self.precautions.spreads_over_regions && regions.len() >= FEWEST_SAFE_SITES
    }

    fn fill(
        &self,
        shape: &Shape,
        living: &[&Member],
        dead: &[&Member],
    ) -> Option<BTreeSet<NodeId>> {
        let mut voters = Vec::<&Member>::new();
        while voters.len() < shape.living + shape.dead {
            let neighbours = |of: &Member| voters.iter().filter(|it| it.site == of.site).count();
            let in_region = |of: &Member| {
                let region = self.layout.regions.of(&of.site);
                voters.iter().filter(|it| self.layout.regions.of(&it.site) == region).count()
            };
            // A site's third voter is worth a further replica only as one of the last three.
            let is_worth_promoting = |worker: &Member| {
                neighbours(worker) < VOTERS_PER_SITE || shape.living <= FEWEST_SAFE_VOTERS
            };
            let fits = |member: &&Member| {
                voters.iter().all(|voter| voter.id != member.id)
                    && neighbours(member) < shape.most_in_a_site
                    && in_region(member) < shape.most_in_a_region
                    && (member.roles.keeps_ledger() || is_worth_promoting(member))
            };
            // A vote stays where it is, or else goes where the operator has asked for one.
            let rank = |member: &&Member| {
                let Member { id, roles, .. } = **member;
                let is_lagging = (self.health)(id) == Health::Lagging;
                let is_new = !self.now.contains(&id);
                let crowding = (neighbours(member), in_region(member));
                (
                    !self.has_reserve(member),
                    is_new,
                    !roles.ledger,
                    !roles.keeps_ledger(),
                    crowding,
                    is_lagging,
                )
            };
            let candidates = if voters.len() < shape.living { living } else { dead };
            let next = candidates.iter().copied().filter(fits).min_by_key(rank)?;
            voters.push(next);
        }
        Some(voters.into_iter().map(|voter| voter.id).collect())
    }
}

#[cfg(test)]
mod tests;
