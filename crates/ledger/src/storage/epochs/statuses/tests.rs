//! Whatever happens to a table, what a view has in memory gives the same as its index alone.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use openraft::EntryPayload;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::*;

use crate::{
    Commit, ErasureStep, Staged, Step, Storage,
    consensus::{Ballot, Commands, LogEntry, LogId},
    rules::{Change, Command, Retraction, founding_layout},
    sealing::closing,
    storage::{Replica, View},
};

const TABLE: TableId = TableId(0);
const PARTITIONS: u32 = 3;
const SECOND: i64 = 1_000_000;
const RETENTION_SECONDS: i64 = 600;

/// A ledger whose clock moves by a second with each entry.
struct History {
    view: View,
    chance: SmallRng,
    batches: u64,
}

impl History {
    fn new(seed: u64) -> Self {
        let replica = Replica::new(Host::new(MemoryMachine::new(0)), Storage::Plain, "l".into());
        let chance = SmallRng::seed_from_u64(seed);
        let mut history = Self { view: replica.empty_view().unwrap(), chance, batches: 0 };
        let member = |id| Member {
            id: NodeId(id),
            site: format!("s{}", id % 3),
            peer: format!("host{id}"),
            roles: Roles { ledger: id < 3, gateway: id < 3, worker: true },
            retiring: false,
        };
        let members = Vec::from_iter((0..3 * PARTITIONS).map(member));
        let layout = founding_layout(&members, Default::default()).unwrap();
        history.apply(&[Command::Found(layout.into(), Version::V12)]);
        let retention = Some(Duration::from_secs(RETENTION_SECONDS as u64));
        let spec = TableSpec { retention, ..TableSpec::plain("t", Vec::new()) };
        history.apply(&[history.transact(Step::CreateTable(spec))]);
        let writer = Change::ReplaceWriter { node: NodeId(0), seen: Some(WriterId(1)) };
        history.apply(&[history.once(writer)]);
        history
    }

    fn newest(&self) -> Snapshot {
        self.view.head.snapshot()
    }

    fn apply(&mut self, commands: &[Command]) {
        let log_id = LogId::new(Ballot { term: 1, node_id: NodeId(0) }, self.newest().0 + 1);
        let entry = LogEntry { log_id, payload: EntryPayload::Normal(Commands::of(commands)) };
        self.view = self.view.apply(vec![entry]).unwrap().0;
    }

    fn once(&self, change: Change) -> Command {
        Command::Once { nonce: self.newest().0, basis: self.newest(), change }
    }

    fn transact(&self, step: Step) -> Command {
        let (steps, staged) = (vec![step], Staged::default());
        self.once(Change::Transact { steps, staged, now_micros: Some(0) })
    }

    fn any_shard(&mut self) -> Shard {
        // The last partition is seldom heard of.
        let partition = self.chance.random_range(0..=10 * (PARTITIONS - 1)) / 10;
        Shard { table: TABLE, partition: PartitionId(partition) }
    }

    fn commit(&mut self) -> Command {
        self.batches += 1;
        let lateness = self.chance.random_range(0..RETENTION_SECONDS);
        let time = (self.newest().0 as i64 - lateness) * SECOND;
        let commit = Commit {
            shard: self.any_shard(),
            epoch: Snapshot::EMPTY,
            batch: BatchId { producer: format!("p{}", self.chance.random::<u32>()), seq: 0 },
            attempt: Attempt { writer: WriterId(1), serial: self.batches },
            digest: Digest([0; 16]),
            rows: self.chance.random_range(1..100),
            zone_map: ZoneMap {
                times: Some(TimeSpan { first: time, last: time }),
                ..ZoneMap::default()
            },
            route: None,
        };
        Command::CheckedCommit { parts: commit.into(), checked: self.newest() }
    }

    fn any_commands(&mut self) -> Vec<Command> {
        let (shard, newest, view) = (self.any_shard(), self.newest(), self.view.clone());
        let state = &view.head.state;
        let table = &state.definitions.catalog.tables[&TABLE];
        let closed = state.seals.of(shard).closed;
        let open = view.live_records(shard, Span { after: closed, through: newest });
        let open = Vec::from_iter(open.map(Result::unwrap));
        let is_lost = |it: &Entry| !state.counts(shard, it);
        let last = open.last().map(|it| it.entry.clone()).filter(|it| !is_lost(it));
        match (self.chance.random_range(0..200), last) {
            (0..6, _) => vec![Command::Expire(TABLE, newest.0 as i64 * SECOND)],
            (6..9, Some(entry)) => {
                let tombstone = Tombstone { snapshot: newest, ..Tombstone::of(entry, None) };
                vec![Command::Retract(vec![Retraction::new(shard, tombstone)])]
            }
            (9..11, _) => {
                let predicate = Some(Predicate::new(Vec::new(), ZoneMap::EVERYTHING));
                vec![self.transact(Step::Delete { id: TABLE, name: "t".into(), predicate })]
            }
            (11..13, _) => {
                let (through, layout) =
                    (state.last_removal(TABLE), state.membership.layout.version);
                let finish = ErasureStep::Finish { through, layout };
                let steps = [ErasureStep::Schedule(0), ErasureStep::Begin(through), finish];
                steps.map(|step| Command::Erase(TABLE, step)).into()
            }
            (13, Some(entry)) => {
                let seal = Command::Seal(shard, entry.snapshot);
                let closing = closing(state, shard, closed, &open).unwrap();
                vec![Command::Close(closing), seal]
            }
            (14, Some(entry)) => {
                let outlasts = table
                    .last_watermark_of(entry.snapshot, entry.zone_map.times)
                    .max(table.watermark);
                let lost = LostBatches {
                    partition: shard.partition,
                    snapshot: newest,
                    singles: [((entry.snapshot, entry.attempt), (entry.rows, outlasts))].into(),
                    ttl_buckets: [(outlasts, Amount::of_batch(entry.rows))].into(),
                    zone_map: entry.zone_map,
                    ..LostBatches::default()
                };
                let (last_loss, losses) =
                    (table.generation().last_loss, vec![Loss::Batches(lost.into())]);
                vec![self.once(Change::CheckedGiveUp {
                    table: TABLE,
                    last_loss,
                    losses,
                    checked: newest,
                })]
            }
            _ => (0..self.chance.random_range(0..4)).map(|_| self.commit()).collect(),
        }
    }

    /// Mostly a recent one, so that each is read before and after all kinds of change.
    fn any_snapshot(&mut self) -> Snapshot {
        let longest = if self.chance.random_bool(0.8) { 10 } else { 500 };
        Snapshot(self.newest().0.saturating_sub(self.chance.random_range(0..longest)))
    }
}

#[test]
fn statuses_and_zone_maps_in_memory_are_those_of_the_index() {
    let mut seen = BTreeSet::new();
    for seed in 0..4 {
        let mut history = History::new(seed);
        for _ in 0..1500 {
            let commands = history.any_commands();
            history.apply(&commands);
            let view = history.view.clone();
            for _ in 0..4 {
                let mut plain = view.clone();
                plain.recalled = Default::default();
                let (at, shard) = (history.any_snapshot(), history.any_shard());
                assert_eq!(view.shards(TABLE, at), plain.shards(TABLE, at), "seed {seed}, at {at}");
                let span = Span { after: history.any_snapshot().min(at), through: at };
                let zone_maps = |view: &View| view.zone_maps(shard, span, 8);
                assert_eq!(zone_maps(&view), zone_maps(&plain), "seed {seed}, during {span}");
                let fed = |view: &View| view.entries_for_feed(shard, span, 8, |_| 1);
                assert_eq!(fed(&view), fed(&plain), "seed {seed}, during {span}");
                seen.extend(view.fetched_counts(TABLE, at).map(|_| "fetched counts"));
                seen.extend(view.last_recent_record(shard, at).map(|_| "recent record"));
                seen.extend(view.recent_zone_maps(shard, span, 8).is_none().then_some("old span"));
            }
            if history.chance.random_bool(0.3) {
                view.fetch_counts(TABLE, history.any_snapshot()).unwrap()();
            }
        }
        let state = &history.view.head.state;
        let (table, first) =
            (&state.definitions.catalog.tables[&TABLE], state.shards.in_table(TABLE).next());
        seen.extend(first.filter(|it| it.ages.expired.batches > 0).map(|_| "expiry"));
        seen.extend(table.losses.first().map(|_| "loss"));
        seen.extend(state.retracted.in_table(TABLE).next().map(|_| "retraction"));
        seen.extend(
            state.removals.of(TABLE).filter(|it| it.erased > Snapshot::EMPTY).map(|_| "erasure"),
        );
        seen.extend((state.seals.horizon(TABLE) > Snapshot::EMPTY).then_some("seal"));
    }
    assert_eq!(seen.len(), 8, "{seen:?}");
}

#[test]
fn queries_of_one_snapshot_share_its_statuses() {
    let mut history = History::new(0);
    let commit = history.commit();
    history.apply(&[commit]);
    let [one, other] = [(); 2].map(|()| history.view.shards(TABLE, history.newest()).unwrap());
    assert!(one.len() == 1 && Arc::ptr_eq(&one, &other));
}
