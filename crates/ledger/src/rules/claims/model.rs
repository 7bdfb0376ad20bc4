//! A model of one key that changes hands, searched exhaustively by stateright. It calls the real rules.
//!
//! Two partitions may own the key. Senders route a row by whatever they have once been told, however
//! long ago, and their commits arrive at any later time. Meanwhile the key is handed over, its rows are
//! erased, and its claim is released by a leader whose commands are just as late. A row has one of three
//! times, of which the last is ahead of the clock. Once, the ledger may forget a claim that it has answered.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, HasDiscoveries, Model, Property};
use tallyfold_model::*;

use super::{Claim, HandOver, KeyChange, Ownership};
use crate::rules::{Commit, Finding, MemoryDirectory, Route, TimelineHistory, TimelineId};

const KEY: KeyFingerprint = KeyFingerprint(7);
const HOUR: i64 = 3_600_000_000;
const AHEAD: i64 = 2 * HOUR;
const TIMES: [i64; 3] = [0, HOUR, AHEAD];
const PARTITIONS: [PartitionId; 2] = [PartitionId(0), PartitionId(1)];
/// The search ends with this snapshot.
const LAST: Snapshot = Snapshot(8);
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    /// A sender claims the key for a partition, and routes a row with this time.
    Route(PartitionId, i64),
    /// The same, and the ledger then goes back to before the claim.
    RouteAndForget(PartitionId, i64),
    /// The commit of the nth routed row arrives.
    Commit(usize),
    HandOver(PartitionId),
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
        self.ownership.apply(self.at, &table(), change, &mut self.directory).unwrap();
    }

    fn route(&mut self, home: PartitionId, time: i64, rules: Rules) -> Routed {
        let is_reserved = time == AHEAD && rules != Rules::NoReservation;
        let reservations = BTreeMap::from_iter(is_reserved.then_some((KEY, time)));
        let claim = Claim { keys: vec![KEY], reservations, homes: vec![home] };
        let known = self.directory.get(&KEY).cloned();
        if claim.applied_to(KEY, known.clone()) != known {
            self.change(KeyChange::Claim(claim));
        }
        let partition = self.directory[&KEY].at(time);
        let last_cession = self.ownership.last_cession(shard(partition));
        Routed { time, partition, last_cession, forgotten: None }
    }

    fn send(&mut self, row: Routed) {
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
        }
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

impl Model for Rules {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend((0..world.routed.len()).map(Action::Commit));
        actions.push(Action::Erase);
        for partition in PARTITIONS.into_iter().filter(|_| world.at < LAST) {
            let times = TIMES.into_iter().filter(|_| world.sent < MOST_ROWS_SENT);
            actions.extend(times.clone().map(|time| Action::Route(partition, time)));
            let times = times.filter(|_| !world.has_forgotten);
            actions.extend(times.map(|time| Action::RouteAndForget(partition, time)));
            actions.extend([Action::HandOver(partition), Action::Release(partition)]);
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        match action {
            Action::Route(home, time) => {
                let row = next.route(home, time, *self);
                next.send(row);
            }
            Action::RouteAndForget(home, time) => {
                let mut lost = world.clone();
                let row = lost.route(home, time, *self);
                (world.at < lost.at).then_some(())?;
                next.send(Routed { forgotten: Some(lost.at), ..row });
                next.has_forgotten = true;
            }
            Action::Commit(nth) => next.commit(*world.routed.iter().nth(nth)?, *self),
            Action::HandOver(to) => {
                next.change(KeyChange::HandOver(HandOver {
                    keys: vec![KEY],
                    to,
                    within: i64::MAX,
                }));
                (next.directory != world.directory).then_some(())?;
            }
            Action::Erase => next.stored.clear(),
            Action::Release(partition) => next.release(partition, *self),
        }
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
            Property::sometimes("a key that was released comes back", |_, it: &World| {
                it.was_released && !it.stored.is_empty()
            }),
        ]
    }
}

const AT_ITS_OWNER: &str =
    "every stored row is where the directory says, and so meets all its versions";

fn search(rules: Rules) -> impl Checker<Rules> {
    let checker =
        rules.checker().finish_when(HasDiscoveries::AnyFailures).threads(4).spawn_bfs().join();
    let broken = checker.discovery(AT_ITS_OWNER).map(|path| path.into_actions());
    println!("{rules:?}: {} states, {broken:?}", checker.unique_state_count());
    checker
}

#[test]
fn no_row_ever_lies_apart_from_its_other_versions() {
    search(Rules::All).assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Rules::*;
    for rules in [NoCessionCheck, NoReservation, NoFence, NoSecondSearch, NoTimelines] {
        assert!(search(rules).discovery(AT_ITS_OWNER).is_some(), "{rules:?}");
    }
}
