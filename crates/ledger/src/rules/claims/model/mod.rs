//! A model of one key that changes hands, searched exhaustively by stateright. It calls the real rules.
//!
//! Two partitions may own the key. Senders route a row by whatever they have once been told, however
//! long ago, and their commits arrive at any later time. Meanwhile the key is handed over, its rows are
//! erased, and its claim is released by a leader whose commands are just as late. A row has one of three
//! times, of which the last is ahead of the clock. Once, the ledger may forget a claim that it has answered.
//!
//! The states would be too many with all else at once. So a second [search](Scope) has keys that are claimed for
//! only some times, a third a [`worker`] that routes by its own rows, and a fourth the hand-over of gaps.

mod worker;

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, HasDiscoveries, Model, Property};
use tallyfold_model::*;

use self::worker::{OWN, Step, Worker};
use super::{Claim, HandOver, KeyChange, KeyGaps, Ownership};
use crate::rules::{Commit, Finding, MemoryDirectory, Route, TimelineHistory, TimelineId};

const KEY: KeyFingerprint = KeyFingerprint(7);
const HOUR: i64 = 3_600_000_000;
const AHEAD: i64 = 2 * HOUR;
const TIMES: [i64; 3] = [0, HOUR, AHEAD];
const PARTITIONS: [PartitionId; 2] = [PartitionId(0), PartitionId(1)];
const MOST_ROWS_SENT: u8 = 3;

/// All the rules, or all but one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rules {
    All,
    /// A commit counts whatever its shard has given up since.
    NoCessionCheck,
    /// A row that is ahead of the clock is sent without a reservation.
    NoReservation,
    /// Doubted keys are vacated with no fence.
    NoFence,
    /// They are vacated with no second look at the rows.
    NoSecondSearch,
    /// A commit's position in the log passes for held once the log is as long.
    NoTimelines,
    /// A row is sent to the nearest owner although its time is not claimed.
    NoBounds,
    /// A gap is handed over although its shard has changed since the search.
    NoCheckOfSearch,
    /// A worker takes a copy for a proof before it is committed.
    CopiesProve,
    /// It takes a row for a proof although its store may not have heard of an erasure.
    ErasedRowsProve,
    /// Its store knows of rows that are newer than its exceptions.
    RowsAheadOfMirror,
    /// After a restart it is told only the exceptions that are newer than its rows. A correction may be
    /// committed after its key's hand-over.
    OnlyNewestExceptions,
    /// It uses a listing before its feed has come as far.
    ListingAheadOfFeed,
}

/// What may happen besides claims, commits, hand-overs, erasures and releases.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Scope {
    Forgetting,
    Movers,
    Gaps,
    /// No clock is wrong. Any number of rows are sent, but one at a time.
    Worker,
}

impl Scope {
    /// Its search ends with this snapshot.
    fn last(self) -> Snapshot {
        Snapshot(match self {
            Self::Forgetting => 8,
            Self::Movers | Self::Worker => 5,
            Self::Gaps => 4,
        })
    }
}

#[derive(Clone, Copy, Debug)]
struct Search {
    scope: Scope,
    rules: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    /// A sender claims the key for a partition, and routes a row with this time.
    Route(PartitionId, i64),
    /// The same, but it claims only that time.
    RouteMover(PartitionId, i64),
    /// The same as [`Self::Route`], and the ledger then goes back to before the claim.
    RouteAndForget(PartitionId, i64),
    /// The worker routes a row with this time by what it knows.
    Prove(i64),
    Worker(Step),
    /// The commit of the nth routed row arrives.
    Commit(usize),
    HandOver(PartitionId),
    /// A partition is searched for the gap around a time.
    FindGap(PartitionId, i64),
    /// The command that hands that gap to the other partition arrives.
    HandOverGap,
    Erase,
    /// The leader takes the next step in releasing the key from a partition.
    Release(PartitionId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Release {
    #[default]
    Idle,
    Absent(PartitionId),
    Doubted(PartitionId),
    Fenced(PartitionId, Snapshot),
    StillAbsent(PartitionId, Snapshot),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Routed {
    time: i64,
    partition: PartitionId,
    last_cession: Snapshot,
    /// The snapshot of its claim, if the ledger has forgotten that.
    forgotten: Option<Snapshot>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    at: Snapshot,
    ownership: Ownership,
    directory: MemoryDirectory,
    routed: BTreeSet<Routed>,
    has_forgotten: bool,
    sent: u8,
    stored: BTreeSet<(i64, PartitionId)>,
    release: Release,
    was_released: bool,
    worker: Worker,
    /// The last gap that was found, and whether its shard has had a commit since.
    gap: Option<(KeyGaps, bool)>,
}

fn table() -> Table {
    let column = Column { name: "ts".into(), column_type: ColumnType::Timestamp, nullable: false };
    let key = PrimaryKey { name: "key".into(), columns: vec![0], version_column: None };
    let plain = TableSpec::plain("t", vec![column]);
    let spec = TableSpec { time_column: Some(0), primary_key: Some(key), ..plain };
    Table::new(TableId(0), Snapshot::EMPTY, spec)
}

fn shard(partition: PartitionId) -> Shard {
    Shard { table: TableId(0), partition }
}

impl World {
    fn change(&mut self, change: KeyChange) {
        self.at.0 += 1;
        let before = self.directory.get(&KEY).cloned();
        self.ownership.apply(self.at, &table(), change, &mut self.directory).unwrap();
        self.worker.note_change(before.as_ref(), self.directory.get(&KEY));
    }

    fn route(&mut self, home: PartitionId, time: i64, is_mover: bool, rules: Rules) -> Routed {
        let is_reserved = time == AHEAD && rules != Rules::NoReservation;
        let reservations = BTreeMap::from_iter(is_reserved.then_some((KEY, time)));
        let claim = Claim { keys: vec![KEY], reservations, homes: vec![home] };
        let known = self.directory.get(&KEY).cloned();
        let times = TimeSpan { first: time, last: time };
        let is_open =
            |it: &Owners| !it.claimed().overlaps(times) && (is_mover || rules != Rules::NoBounds);
        if known.as_ref().map_or(is_mover, is_open) {
            self.change(KeyChange::ClaimTimes(claim, vec![times]));
        } else if claim.applied_to(KEY, known.clone()) != known {
            self.change(KeyChange::Claim(claim));
        }
        let (partition, last_cession) = (self.directory[&KEY].at(time), self.at);
        Routed { time, partition, last_cession, forgotten: None }
    }

    fn send(&mut self, mut row: Routed, rules: Rules) {
        // The snapshots between two cessions are all alike to the ledger, so one stands for them.
        let shard = self.ownership.of(shard(row.partition)).into_iter();
        let cessions = shard.flat_map(|it| it.cessions.iter().map(|it| it.0).chain([it.forgotten]));
        row.last_cession = cessions.filter(|&at| at <= row.last_cession).max().unwrap_or_default();
        self.worker.has_copy |= row.partition == OWN && rules == Rules::CopiesProve;
        self.routed.insert(row);
        self.sent += 1;
    }

    /// Whether the ledger takes the position of a forgotten claim for its own.
    fn holds(&self, claimed_at: Snapshot, rules: Rules) -> bool {
        let mut history = TimelineHistory::default();
        history.extend(claimed_at.previous(), Some(TimelineId::drawn(1)));
        let mut forgotten = history.clone();
        forgotten.extend(claimed_at, None);
        if claimed_at <= self.at {
            history.extend(self.at, Some(TimelineId::drawn(2)));
        }
        match rules {
            Rules::NoTimelines => forgotten.newest().snapshot <= history.newest().snapshot,
            _ => history.find(forgotten.newest()) == Finding::Held,
        }
    }

    fn commit(&mut self, row: Routed, rules: Rules) {
        self.routed.remove(&row);
        let Routed { time, partition, last_cession, forgotten } = row;
        if forgotten.is_some_and(|claimed_at| !self.holds(claimed_at, rules)) {
            return;
        }
        let newest_unreserved = (time == AHEAD).then_some(i64::MIN);
        let commit = Commit {
            shard: shard(partition),
            epoch: Snapshot::EMPTY,
            batch: BatchId { producer: String::new(), seq: 0 },
            attempt: Attempt { writer: WriterId(0), serial: 0 },
            digest: Digest::default(),
            rows: 1,
            zone_map: ZoneMap {
                times: Some(TimeSpan { first: time, last: time }),
                keys: KeySet::Any,
            },
            route: Some(Route { last_cession, newest_unreserved, part: None }),
        };
        if rules == Rules::NoCessionCheck || !self.ownership.is_misrouted(&commit) {
            self.ownership.count(&commit);
            self.stored.insert((time, partition));
            self.gap.iter_mut().for_each(|(gap, is_old)| *is_old |= gap.owner == partition);
            self.worker.has_row_since_change |=
                partition == OWN && rules == Rules::OnlyNewestExceptions;
        }
    }

    fn find_gap(&mut self, owner: PartitionId, within: i64) {
        let rows = || self.stored.iter().filter(|it| it.1 == owner).map(|it| it.0);
        let first = rows().filter(|&it| it <= within).max().map_or(0, |it| it + 1);
        let last = rows().find(|&it| within < it).map_or(i64::MAX, |it| it - 1);
        let hand_over = HandOver { keys: vec![KEY], to: PartitionId(1 - owner.0), within };
        let times = vec![TimeSpan { first, last }];
        self.gap = Some((KeyGaps { owner, searched: Snapshot::EMPTY, hand_over, times }, false));
    }

    fn hand_over_gap(&mut self, rules: Rules) -> Option<()> {
        let (gap, is_old) = self.gap.take()?;
        let change = KeyChange::HandOverGaps(gap);
        let is_void = change.is_void(|_| Some(Snapshot(is_old.into())));
        (!is_void || rules == Rules::NoCheckOfSearch).then(|| self.change(change))
    }

    fn release(&mut self, from: PartitionId, rules: Rules) {
        let is_absent = self.stored.iter().all(|&(_, partition)| partition != from);
        self.release = match self.release {
            Release::Idle if is_absent && self.directory.contains_key(&KEY) => {
                Release::Absent(from)
            }
            Release::Absent(it) if it == from => {
                self.change(KeyChange::Doubt(vec![KEY]));
                Release::Doubted(from)
            }
            Release::Doubted(it) if it == from => {
                match rules {
                    Rules::NoFence => self.at.0 += 1,
                    _ => self.change(KeyChange::Fence(from)),
                }
                Release::Fenced(from, self.at)
            }
            Release::Fenced(it, fence) if it == from => {
                match is_absent || rules == Rules::NoSecondSearch {
                    true => Release::StillAbsent(from, fence),
                    false => Release::Idle,
                }
            }
            Release::StillAbsent(partition, fence) if partition == from => {
                self.change(KeyChange::Vacate { partition, keys: vec![KEY], fence });
                self.was_released |= self.directory.is_empty();
                Release::Idle
            }
            other => other,
        };
    }
}

impl Model for Search {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend((0..world.routed.len()).map(Action::Commit));
        actions.push(Action::Erase);
        let has_worker = self.scope == Scope::Worker;
        let may_send =
            if has_worker { world.routed.is_empty() } else { world.sent < MOST_ROWS_SENT };
        let times = TIMES.into_iter().filter(|&time| may_send && (time != AHEAD || !has_worker));
        if has_worker {
            actions.extend(times.clone().map(Action::Prove));
            actions
                .extend([Step::Page, Step::FeedStore, Step::Start, Step::List].map(Action::Worker));
        }
        for partition in PARTITIONS.into_iter().filter(|_| world.at < self.scope.last()) {
            actions.extend(times.clone().map(|time| Action::Route(partition, time)));
            actions.extend(times.clone().filter_map(|time| match self.scope {
                Scope::Forgetting if !world.has_forgotten => {
                    Some(Action::RouteAndForget(partition, time))
                }
                Scope::Movers => Some(Action::RouteMover(partition, time)),
                _ => None,
            }));
            actions.extend([Action::HandOver(partition), Action::Release(partition)]);
            if self.scope == Scope::Gaps {
                let searches = TIMES.map(|time| Action::FindGap(partition, time));
                actions.extend(searches.into_iter().filter(|_| world.gap.is_none()));
                actions.push(Action::HandOverGap);
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let (mut next, rules) = (world.clone(), self.rules);
        match action {
            Action::Route(home, time) | Action::RouteMover(home, time) => {
                let row = next.route(home, time, matches!(action, Action::RouteMover(..)), rules);
                next.send(row, rules);
            }
            Action::RouteAndForget(home, time) => {
                let mut lost = world.clone();
                let row = lost.route(home, time, false, rules);
                (world.at < lost.at).then_some(())?;
                next.send(Routed { forgotten: Some(lost.at), ..row }, rules);
                next.has_forgotten = true;
            }
            Action::Prove(time) => next.send(world.prove(time, rules)?, rules),
            Action::Worker(step) => next.step_worker(step, rules),
            Action::Commit(nth) => next.commit(*world.routed.iter().nth(nth)?, rules),
            Action::HandOver(to) => {
                let hand_over = HandOver { keys: vec![KEY], to, within: i64::MAX };
                next.change(KeyChange::HandOverWithLead(hand_over, HOUR / 2));
                (next.directory != world.directory).then_some(())?;
            }
            Action::FindGap(owner, time) => next.find_gap(owner, time),
            Action::HandOverGap => next.hand_over_gap(rules)?,
            Action::Erase => next.stored.clear(),
            Action::Release(partition) => next.release(partition, rules),
        }
        next.sent *= u8::from(self.scope != Scope::Worker);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_ITS_OWNER, |_, it: &World| {
                let owner = |time| Some(it.directory.get(&KEY)?.at(time));
                it.stored.iter().all(|&(time, partition)| owner(time) == Some(partition))
            }),
            Property::sometimes("both partitions have rows of the key", |_, it: &World| {
                BTreeSet::from_iter(it.stored.iter().map(|(_, partition)| partition)).len() == 2
            }),
            Property::sometimes("a worker proves the key its own", |search: &Self, it: &World| {
                let is_sole = it.directory.get(&KEY).and_then(Owners::sole).is_some();
                search.scope != Scope::Worker || is_sole && it.prove(0, search.rules).is_some()
            }),
            Property::sometimes("a key that was released comes back", |_, it: &World| {
                it.was_released && !it.stored.is_empty()
            }),
        ]
    }
}

const AT_ITS_OWNER: &str =
    "every stored row is where the directory says, and so meets all its versions";

fn search(scope: Scope, rules: Rules) -> impl Checker<Search> {
    let checker = Search { scope, rules }.checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.threads(4).spawn_bfs().join();
    let broken = checker.discovery(AT_ITS_OWNER).map(|path| path.into_actions());
    println!("{scope:?}, {rules:?}: {} states, {broken:?}", checker.unique_state_count());
    checker
}

#[test]
fn no_row_ever_lies_apart_from_its_other_versions() {
    search(Scope::Forgetting, Rules::All).assert_properties();
    search(Scope::Movers, Rules::All).assert_properties();
}

#[test]
fn nor_does_one_that_a_worker_routes_by_its_own_rows() {
    search(Scope::Worker, Rules::All).assert_properties();
}

#[test]
fn a_gap_changes_hands_only_while_no_row_has_come_into_it() {
    search(Scope::Gaps, Rules::All).assert_no_discovery(AT_ITS_OWNER);
    assert!(search(Scope::Gaps, Rules::NoCheckOfSearch).discovery(AT_ITS_OWNER).is_some());
}

#[test]
fn each_rule_is_needed() {
    use Rules::*;
    for rules in [NoCessionCheck, NoReservation, NoFence, NoSecondSearch, NoTimelines] {
        assert!(search(Scope::Forgetting, rules).discovery(AT_ITS_OWNER).is_some(), "{rules:?}");
    }
    assert!(search(Scope::Movers, NoBounds).discovery(AT_ITS_OWNER).is_some());
}

#[test]
fn each_rule_of_a_workers_proof_is_needed() {
    use Rules::*;
    for rules in
        [CopiesProve, ErasedRowsProve, RowsAheadOfMirror, OnlyNewestExceptions, ListingAheadOfFeed]
    {
        assert!(search(Scope::Worker, rules).discovery(AT_ITS_OWNER).is_some(), "{rules:?}");
    }
}
