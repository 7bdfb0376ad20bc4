//! Stories of commands that come twice, or late.

mod commits;
mod erasures;
mod fencing;
mod layout;
mod retention;
mod transactions;
mod upgrades;

use tallyfold_model::*;

use super::*;

impl Records for Vec<(Shard, Record)> {
    fn find(
        &self,
        table: TableId,
        batch: &BatchId,
        counts: impl Fn(PartitionId, &Entry) -> bool,
    ) -> Result<Option<Entry>> {
        let mut live = self.iter().filter(|(shard, r)| counts(shard.partition, &r.entry));
        let found = live.find(|(shard, r)| shard.table == table && r.entry.batch == *batch);
        Ok(found.map(|(_, record)| record.entry.clone()))
    }

    fn has_tombstone(
        &self,
        _: TableId,
        _: &BatchId,
        _: impl Fn(PartitionId, &Tombstone) -> bool,
    ) -> Result<bool> {
        Ok(false)
    }

    fn any_tombstone_after(
        &self,
        _: Shard,
        _: Snapshot,
        _: impl Fn(&Tombstone) -> bool,
    ) -> Result<bool> {
        Ok(false)
    }

    fn add_tombstone(&mut self, _: Shard, _: Record<Tombstone>) {
        unreachable!("nothing is retracted here")
    }

    fn add(&mut self, shard: Shard, record: Record) {
        self.push((shard, record));
    }

    fn directory(&mut self) -> &mut impl Directory {
        // No table has a key here.
        Box::leak(Box::<MemoryDirectory>::default())
    }

    fn note(&mut self, _: i64, _: Option<crate::rules::TimeNote>) {}

    fn add_stamps(&mut self, _: crate::rules::StampPage) {}

    fn close(&mut self, _: Closing) {}

    fn reseal(&mut self, _: Resealing) -> Result<()> {
        Ok(())
    }
}

pub(super) fn members(nodes: u32, sites: u32) -> Vec<Member> {
    let member = |i| Member {
        id: NodeId(i),
        site: format!("s{}", i % sites),
        peer: format!("host{i}"),
        roles: Roles { ledger: i < 6, gateway: i < 3, worker: true },
        retiring: false,
    };
    (0..nodes).map(member).collect()
}

#[derive(Default)]
struct Story {
    state: State,
    records: Vec<(Shard, Record)>,
    at: Snapshot,
}

impl Story {
    /// Nine nodes, with table 0 and writer 1.
    fn new() -> Self {
        let mut story = Self::default();
        let layout = founding_layout(&members(9, 3), Default::default()).unwrap();
        story.apply(Command::Found(layout.into(), tallyfold_model::Version::FIRST)).unwrap();
        story.change(create()).unwrap();
        story.change(Change::ReplaceWriter { node: NodeId(0), seen: Some(WriterId(1)) }).unwrap();
        story
    }

    fn apply(&mut self, command: Command) -> Result<Done> {
        self.at.0 += 1;
        self.state.apply(self.at, command, &mut self.records).unwrap()
    }

    fn command(&self, change: Change) -> Command {
        Command::Once { nonce: self.at.0, basis: self.at, change }
    }

    fn change(&mut self, change: Change) -> Result<Done> {
        self.apply(self.command(change))
    }

    fn commit(&mut self, seq: u64, serial: u64, digest: u8) -> Outcome {
        match self.apply(unchecked(commit(seq, serial, digest))) {
            Ok(Done::Commit(outcome)) => outcome,
            other => panic!("{other:?}"),
        }
    }
}

fn commit(seq: u64, serial: u64, digest: u8) -> Commit {
    Commit {
        shard: Shard { table: TableId(0), partition: PartitionId(0) },
        epoch: Snapshot::EMPTY,
        batch: BatchId { producer: "p".into(), seq },
        attempt: attempt(1, serial),
        digest: Digest([digest; 16]),
        rows: 1,
        zone_map: ZoneMap::default(),
        route: None,
    }
}

fn unchecked(commit: Commit) -> Command {
    Command::CheckedCommit { parts: commit.into(), checked: Snapshot::EMPTY }
}

fn attempt(writer: u64, serial: u64) -> Attempt {
    Attempt { writer: WriterId(writer), serial }
}

fn spec(name: &str) -> TableSpec {
    TableSpec {
        name: name.into(),
        columns: Vec::new(),
        time_column: None,
        cluster_by: None,
        retention: None,
        placement: Placement::Packed,
        primary_key: None,
        expiry: Default::default(),
        declared: Default::default(),
    }
}

fn transact(steps: &[Step]) -> Change {
    Change::Transact { steps: steps.to_vec(), staged: Staged::default(), now_micros: None }
}

fn create() -> Change {
    transact(&[Step::CreateTable(spec("t"))])
}

fn drop_table(id: TableId) -> Step {
    Step::DropTable { id, name: "t".into() }
}

fn create_view(name: &str, table: TableId) -> Step {
    Step::CreateView { name: name.into(), table, alterations: 0, select: String::new() }
}
