//! Stories of commands that come twice, or late.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::*;

use super::{answers::REMEMBERED_CHANGES, *};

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

#[test]
fn a_batch_does_not_share_a_snapshot_with_an_earlier_statement_on_its_keys() {
    let mut story = Story::new();
    let key = PrimaryKey { name: "k".into(), columns: Vec::new(), version_column: None };
    let keyed = TableSpec { primary_key: Some(key), ..spec("k") };
    story.change(transact(&[Step::CreateTable(keyed)])).unwrap();
    let writes = WriteSet::during(TableId(1), None);
    let checked = CheckedWrites { writes, through: story.at, lock: None, overwrites: true };
    story.change(transact(&[Step::Checked(checked)])).unwrap();

    let in_table = |table| {
        let shard = Shard { table: TableId(table), partition: PartitionId(0) };
        [Commit { shard, ..commit(1, 0, 7) }]
    };
    assert!(story.state.follows_checked(story.at, &in_table(1)[0]));
    assert!(!story.state.follows_checked(story.at, &in_table(0)[0]));
    let staged = Staged { commits: in_table(1).into(), ..Staged::default() };
    let unchecked = story.command(Change::Transact { steps: Vec::new(), staged, now_micros: None });
    let verdict = story.state.apply(story.at, unchecked, &mut story.records).unwrap();
    assert!(matches!(verdict, Ok(Done::CheckAgain)), "{verdict:?}");
    assert!(!story.state.follows_checked(Snapshot(story.at.0 + 1), &in_table(1)[0]));
}

#[test]
fn two_batches_of_one_log_share_no_snapshot_of_a_keyed_table() {
    let mut story = Story::new();
    story.state.membership.version = versions::ClusterVersion::at(Version::V11);
    let key = PrimaryKey { name: "k".into(), columns: Vec::new(), version_column: None };
    let keyed = TableSpec { primary_key: Some(key), ..spec("k") };
    story.change(transact(&[Step::CreateTable(keyed)])).unwrap();
    let from = |offset: u64| {
        let mut batch = commit(offset + 1, 9 - offset, 7);
        batch.shard.table = TableId(1);
        batch.route =
            Some(Route { last_cession: Snapshot::EMPTY, newest_unreserved: None, part: None });
        let clause = Clause::FromOffset(offset);
        Command::CommitWith { parts: batch.into(), checked: Snapshot::EMPTY, clause }
    };
    assert_eq!(story.apply(from(0)), Ok(Done::Commit(Outcome::Saved(story.at))));
    assert_eq!(story.state.apply(story.at, from(1), &mut story.records), Ok(Ok(Done::CheckAgain)));
    assert_eq!(story.apply(from(1)), Ok(Done::Commit(Outcome::Saved(story.at))));
}

#[test]
fn the_state_has_its_extension_only_once_version_11_is_active() {
    let mut story = Story::new();
    let length_after_batch = |story: &mut Story, seq| {
        let mut batch = commit(seq, seq, 7);
        batch.zone_map.times = Some(TimeSpan { first: 1, last: 2 });
        story.apply(unchecked(batch)).unwrap();
        let bytes = postcard::to_stdvec(&(&story.state, "next")).unwrap();
        let (state, next): (State, &str) = postcard::from_bytes(&bytes).unwrap();
        assert_eq!(postcard::to_stdvec(&(&state, next)).unwrap(), bytes);
        postcard::to_stdvec(&state.extension).unwrap().len()
    };
    let empty = length_after_batch(&mut story, 1);
    story.state.membership.version = versions::ClusterVersion::at(Version::V11);
    assert!(length_after_batch(&mut story, 2) > empty);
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

#[test]
fn a_batch_counts_once_and_its_retry_hears_so_even_when_fenced() {
    let mut story = Story::new();
    let saved = story.commit(1, 0, 7);
    let first = story.at;
    assert_eq!(saved, Outcome::Saved(first));
    assert_eq!(story.commit(1, 1, 7), Outcome::Duplicate(first));
    assert_eq!(story.commit(1, 2, 8), Outcome::Conflict);
    assert_eq!(story.commit(2, 3, 7), Outcome::Saved(story.at), "equal rows, another batch");
    story.apply(Command::FenceWriter(WriterId(1))).unwrap();
    assert_eq!(story.commit(1, 0, 7), saved);
    assert_eq!(story.commit(3, 4, 7), Outcome::Fenced);
    assert_eq!(story.records.len(), 2);
}

#[test]
fn a_spared_attempt_may_commit_until_a_fence_no_longer_spares_it() {
    let mut story = Story::new();
    let mut fence = |serial, spared: &[u64]| {
        let spared = spared.to_vec().into();
        story.apply(Command::FenceAround(attempt(1, serial), spared)).unwrap();
        Vec::from_iter((0..7).filter(|&serial| !story.state.fences.covers(attempt(1, serial))))
    };
    assert_eq!(fence(6, &[1, 2, 4]), [1, 2, 4, 6]);
    assert_eq!(fence(6, &[2, 4]), [2, 4, 6]);
    assert_eq!(fence(3, &[0, 1, 2]), [2, 4, 6], "a late command changes nothing");
    assert_eq!(story.commit(1, 1, 0), Outcome::Fenced);
    assert_eq!(story.commit(1, 2, 0), Outcome::Saved(story.at));
}

#[test]
fn a_fence_spares_all_of_a_slow_run_once_version_11_is_active() {
    let mut story = Story::new();
    let spared = Spared { staged: [1].into(), slow: [(3, 2)].into() };
    let command = Command::FenceAround(attempt(1, 6), spared);
    assert_eq!(command.since(), Version::V11);
    let mut unfenced_after = |command| {
        story.apply(command).unwrap();
        let sent = postcard::to_stdvec(&story.state.fences).unwrap();
        let fences: Fences = postcard::from_bytes(&sent).unwrap();
        Vec::from_iter((0..7).filter(|&serial| !fences.covers(attempt(1, serial))))
    };
    assert_eq!(unfenced_after(command.clone()), [1, 3, 4, 6]);
    assert_eq!(unfenced_after(Command::FenceAround(attempt(1, 3), vec![1].into())), [1, 3, 4, 6]);
    assert_eq!(unfenced_after(Command::FenceAround(attempt(1, 6), vec![1].into())), [1, 6]);
    assert_eq!(unfenced_after(command), [1, 6], "a late command changes nothing");
}

#[test]
fn a_checkpoint_keeps_what_an_erased_deletion_went_by() {
    let (mut story, id) = (Story::new(), TableId(0));
    story.state.membership.version = ClusterVersion::at(Version::V11);
    story.commit(1, 0, 7);
    let (criterion, at) = (Criterion { columns: vec![0], times: None }, story.at);
    let predicate = Some(Predicate::new(Vec::new(), ZoneMap::EVERYTHING));
    let delete = Step::Delete { id, name: "t".into(), predicate };
    let note = Step::NoteCriterion(id, TestedBy { criterion: criterion.clone(), at });
    story.change(transact(&[delete.clone(), delete.clone(), note, delete])).unwrap();
    for step in [ErasureStep::Schedule(0), ErasureStep::Begin(story.at)] {
        story.apply(Command::Erase(id, step)).unwrap();
        story.state = postcard::from_bytes(&postcard::to_stdvec(&story.state).unwrap()).unwrap();
    }
    let criteria = story.state.removals.gaps_of(id, at).map(|gap| gap.detail.criterion.clone());
    assert_eq!(Vec::from_iter(criteria), [None, Some(criterion), None]);
}

#[test]
fn deletions_that_only_an_absent_holder_has_yet_to_erase_are_kept_and_stop_no_others() {
    let (mut story, id) = (Story::new(), TableId(0));
    story.state.membership.version = ClusterVersion::at(Version::V11);
    story.commit(1, 0, 7);
    let predicate = Some(Predicate::new(Vec::new(), ZoneMap::EVERYTHING));
    let delete = transact(&[Step::Delete { id, name: "t".into(), predicate }]);
    for _ in 0..2 {
        let taken = (0..2000).take_while(|_| story.change(delete.clone()).is_ok());
        assert_eq!(taken.count(), 1024);
        let last = story.state.last_removal(id);
        for step in [
            ErasureStep::Schedule(0),
            ErasureStep::Begin(last),
            ErasureStep::FinishAtReachable(last),
        ] {
            story.apply(Command::Erase(id, step)).unwrap();
        }
    }
    let removals = story.state.removals.of(id).unwrap();
    assert_eq!((removals.deletions.len(), removals.erased), (2048, Snapshot::EMPTY));
}

#[test]
fn fences_only_rise_and_say_nothing_of_later_writers() {
    let mut story = Story::new();
    story.apply(Command::FenceAround(attempt(1, 5), Spared::default())).unwrap();
    story.apply(Command::FenceAround(attempt(1, 2), Spared::default())).unwrap();
    assert_eq!(story.commit(1, 4, 0), Outcome::Fenced);
    let covered = |story: &Story| {
        [attempt(1, 4), attempt(1, 5), attempt(2, 0)].map(|a| story.state.fences.covers(a))
    };
    assert_eq!(covered(&story), [true, false, false]);
    let open = story.command(Change::ReplaceWriter { node: NodeId(0), seen: Some(WriterId(1)) });
    assert_eq!(
        [story.apply(open.clone()), story.apply(open)],
        [const { Ok(Done::Writer(WriterId(2))) }; 2]
    );
    assert_eq!(covered(&story), [true, true, false]);
}

#[test]
fn a_late_drop_spares_a_newer_table_and_a_late_create_revives_nothing() {
    let mut story = Story::new();
    story.change(transact(&[Step::DropTable { id: TableId(0), name: "t".into() }])).unwrap();
    let second = story.command(create());
    let answer = story.apply(second.clone());
    story.change(transact(&[Step::DropTable { id: TableId(0), name: "t".into() }])).unwrap_err();
    assert_eq!(story.state.definitions.catalog.table("t").unwrap().id, TableId(1));

    story.change(transact(&[Step::DropTable { id: TableId(1), name: "t".into() }])).unwrap();
    assert_eq!(story.apply(second.clone()), answer);
    for _ in 0..REMEMBERED_CHANGES {
        story.change(transact(&[])).unwrap();
    }
    assert_eq!(story.apply(second).unwrap_err().code, Code::Unavailable);
    assert!(story.state.definitions.catalog.tables.is_empty());
}

#[test]
fn a_transaction_with_one_invalid_step_changes_nothing() {
    let mut story = Story::new();
    story.commit(1, 0, 7);
    story.change(transact(&[Step::CreateTable(spec("taken"))])).unwrap();
    let before = story.state.clone();
    for invalid in [
        Step::CreateTable(spec("taken")),
        create_view("taken", TableId(1)),
        create_view("v", TableId(0)),
        drop_table(TableId(9)),
        Step::DropView { id: ViewId(9), name: "v".into() },
    ] {
        let steps = [drop_table(TableId(0)), Step::CreateTable(spec("t")), invalid];
        assert_eq!(story.change(transact(&steps)).unwrap_err().code, Code::SerializationFailure);
        assert_eq!(story.state.definitions.catalog, before.definitions.catalog);
        assert_eq!(story.state.shards, before.shards);
    }
}

#[test]
fn pending_ids_become_real_ones_once_whatever_was_created_meanwhile() {
    let mut story = Story::new();
    let mut open = Transaction::from(Step::CreateTable(spec("a")));
    open.push(Step::CreateTable(spec("b"))).unwrap();
    let seen = open.applied_to(story.state.definitions.catalog.clone()).unwrap();
    open.push(create_view("of_b", seen.table("b").unwrap().id)).unwrap();
    open.push(Step::DropTable { id: seen.table("a").unwrap().id, name: "a".into() }).unwrap();
    story.change(transact(&[Step::CreateTable(spec("rival"))])).unwrap();

    let commit = story.command(transact(open.steps()));
    let answer = story.apply(commit.clone());
    assert_eq!(answer, Ok(Done::Changed(story.at)));
    assert_eq!(story.apply(commit), answer);
    let catalog = &story.state.definitions.catalog;
    let names = Vec::from_iter(catalog.tables.values().map(|table| &table.spec.name));
    assert_eq!(names, ["t", "rival", "b"]);
    assert_eq!(catalog.view("of_b").unwrap().table, catalog.table("b").unwrap().id);
}

#[test]
fn a_transaction_counts_all_its_batches_once_or_none() {
    let mut story = Story::new();
    let commit = |serial: u64| Commit {
        shard: Shard { table: TableId(0), partition: PartitionId(serial as u32) },
        epoch: Snapshot::EMPTY,
        batch: BatchId { producer: "sql".into(), seq: serial },
        attempt: attempt(1, serial),
        digest: Digest::default(),
        rows: 1,
        zone_map: ZoneMap::default(),
        route: None,
    };
    let with = |last: Commit| Change::Transact {
        steps: vec![
            Step::Insert { id: TableId(0), name: "t".into(), tightenings: 0 },
            Step::CreateTable(spec("u")),
        ],
        staged: Staged { commits: vec![commit(0), last], ..Staged::default() },
        now_micros: None,
    };
    let stale = Commit { epoch: Snapshot(1), ..commit(1) };
    let fenced = Commit { attempt: attempt(9, 1), ..commit(1) };
    for bad in [stale, fenced] {
        assert_eq!(story.change(with(bad)).unwrap_err().code, Code::SerializationFailure);
        assert!(story.records.is_empty() && story.state.shards.0.is_empty());
        assert!(!story.state.definitions.catalog.has_name("u"));
    }
    let command = story.command(with(commit(1)));
    assert_eq!(story.apply(command.clone()), story.apply(command));
    let snapshots = Vec::from_iter(story.records.iter().map(|(_, record)| record.entry.snapshot));
    assert_eq!(snapshots, [story.state.definitions.catalog.table("u").unwrap().created; 2]);
}

#[test]
fn a_batch_that_was_read_before_an_alter_is_stale() {
    let mut story = Story::new();
    assert_eq!(story.commit(1, 0, 7), Outcome::Saved(story.at));
    let saved = story.at;
    let rename = AlterTable {
        id: TableId(0),
        alterations: 0,
        spec: spec("old"),
        views: Vec::new(),
        only_renames: false,
    };
    story.change(transact(&[Step::AlterTable(rename.clone())])).unwrap();
    assert_eq!(story.commit(2, 1, 7), Outcome::Stale);
    assert_eq!(story.commit(1, 2, 7), Outcome::Duplicate(saved));
    let rival = story.change(transact(&[Step::AlterTable(rename)]));
    assert_eq!(rival.unwrap_err().code, Code::SerializationFailure);
}

#[test]
fn a_partition_moves_by_epochs() {
    let mut story = Story::new();
    let (partition, old) = (PartitionId(0), Snapshot::EMPTY);
    let replace = Change::Membership(MembershipChange::Replace {
        partition,
        epoch: old,
        from: Some(NodeId(4)),
        to: Some(NodeId(7)),
    });
    story.change(replace.clone()).unwrap();
    let epoch = story.at;
    assert_eq!(story.commit(1, 0, 0), Outcome::Stale);
    assert!(story.change(replace).is_err());
    assert!(
        story
            .change(Change::Membership(MembershipChange::Release {
                partition,
                epoch: old,
                node: NodeId(4)
            }))
            .is_err()
    );
    assert_eq!(story.state.membership.layout.partitions[&partition].leaving, [NodeId(4)]);
    assert!(story.change(Change::Membership(MembershipChange::Remove(NodeId(4)))).is_err());
    story
        .change(Change::Membership(MembershipChange::Release { partition, epoch, node: NodeId(4) }))
        .unwrap();
    story.change(Change::Membership(MembershipChange::Remove(NodeId(4)))).unwrap();
}

#[test]
fn founding_partitions_use_every_worker_and_span_the_sites() {
    for (nodes, sites) in (1..40).flat_map(|nodes| (1..=4).map(move |sites| (nodes, sites))) {
        let layout = founding_layout(&members(nodes, sites), Default::default()).unwrap();
        for Partition { replicas, .. } in layout.partitions.values() {
            assert_eq!(BTreeSet::from_iter(replicas).len() as u32, nodes.min(3));
            let spanned = BTreeSet::from_iter(replicas.iter().map(|&node| layout.site(node)));
            assert_eq!(spanned.len() as u32, nodes.min(sites).min(3), "{nodes} in {sites}");
            let voters = replicas.iter().filter(|node| node.0 < 6).count();
            assert!(sites != 3 || nodes < 9 || voters < 3, "{nodes} nodes: {replicas:?}");
        }
        let used = BTreeSet::from_iter(layout.partitions.values().flat_map(Partition::holders));
        assert!(sites > 3 || used.len() as u32 == nodes, "{nodes} in {sites}");
    }
}

#[test]
fn a_truncation_goes_before_the_batches_of_its_entry_or_fails() {
    let mut story = Story::new();
    let truncation = |nonce, commits| {
        let steps = vec![Step::Truncate { id: TableId(0), name: "t".into(), since: None }];
        let staged = Staged { commits, ..Staged::default() };
        let change = Change::Transact { steps, staged, now_micros: None };
        Command::Once { nonce, basis: Snapshot::EMPTY, change }
    };
    let batch = Command::CheckedCommit { parts: commit(1, 1, 1).into(), checked: Snapshot::EMPTY };
    let commands = vec![batch, truncation(77, vec![commit(2, 2, 2)]), truncation(78, Vec::new())];
    let at = Snapshot(9);
    let answers = story.state.apply_entry(at, commands, &mut story.records).unwrap();
    assert_eq!(answers[..2], [Ok(Done::Commit(Outcome::Saved(at))), Ok(Done::Changed(at))]);
    assert_eq!(answers[2].clone().unwrap_err().code, Code::SerializationFailure);
}

#[test]
fn a_transaction_takes_no_identity_that_has_a_record() {
    let mut story = Story::new();
    story.commit(1, 1, 1);
    let staged = Staged { commits: vec![commit(1, 2, 1)], ..Staged::default() };
    let outcome = story.change(Change::Transact { steps: Vec::new(), staged, now_micros: None });
    assert_eq!(outcome.unwrap_err().code, Code::SerializationFailure);
}

#[test]
fn an_upgrade_under_fast_clocks_expires_and_purges_nothing() {
    const DAY: i64 = TimeSpan::MICROS_PER_DAY;
    let mut story = Story::new();
    let retention = Some(std::time::Duration::from_secs(30 * 86_400));
    let grace = std::time::Duration::from_secs(60);
    let steps = vec![
        Step::CreateTable(TableSpec { retention, ..spec("kept") }),
        Step::SoftDropTable { id: TableId(0), name: "t".into(), grace },
    ];
    let old = Change::Transact { steps, staged: Staged::default(), now_micros: Some(100 * DAY) };
    story.change(old).unwrap();
    // In format 3 a table's watermark was its limit.
    let limit = story.state.definitions.catalog.tables[&TableId(1)].limit;
    story.state.expire_below(story.at, TableId(1), limit, limit);
    let mut batch = commit(1, 0, 7);
    batch.shard.table = TableId(1);
    batch.zone_map.times = Some(TimeSpan { first: 100 * DAY, last: 100 * DAY });
    story.apply(unchecked(batch)).unwrap();

    let wrong = 500 * DAY;
    let first = Anchor {
        basis: None,
        steady_micros: wrong,
        wall_micros: wrong,
        latest_wall_micros: wrong,
        offsets: Vec::new(),
    };
    story.apply(Command::Anchor(first)).unwrap();
    assert_eq!(story.state.time.clock.as_ref().unwrap().gap_micros(), 400 * DAY);
    assert!(!story.state.definitions.catalog.tables[&TableId(0)].is_due_for_purge(wrong + DAY - 1));
}

#[test]
fn the_catalog_grows_only_as_far_as_it_can_be_sent() {
    let mut story = Story::new();
    let mut create = |name: &str, mebibytes: usize| {
        let (name, select) = (name.into(), "x".repeat(mebibytes << 20));
        let step = Step::CreatePlainView { name, select, or_replace: true, is_materialized: false };
        story.change(transact(&[step])).err().map(|error| error.code)
    };
    assert_eq!(create("a", 40), None);
    assert_eq!(create("b", 40), Some(Code::TooLarge));
    assert_eq!(create("a", 1), None);
    assert_eq!(create("b", 40), None);
}

#[test]
fn a_transaction_that_never_commits_leaves_its_table_for_a_day() {
    let mut story = Story::new();
    let reserved = story.change(Change::ReserveTableWithin {
        spec: spec("u"),
        now_micros: 0,
        catalog_bytes: u64::MAX,
    });
    let Ok(Done::Reserved(id)) = reserved else { panic!("{reserved:?}") };
    for (now, is_kept) in [(TimeSpan::MICROS_PER_DAY - 1, true), (TimeSpan::MICROS_PER_DAY, false)]
    {
        story.apply(Command::Purge(id, now)).unwrap();
        assert_eq!(story.state.definitions.table(id).is_some(), is_kept);
        assert!(!story.state.definitions.catalog.has_name("u"));
    }
}

/// A split can leave a TTL bucket between two steps of a later retention, and the watermark stops
/// in front of it.
#[test]
fn no_ttl_bucket_begins_below_the_watermark_and_no_split_takes_what_is_not_there() {
    let mut story = Story::new();
    let watermark = RetentionWatermark(7_000_000);
    let table = story.state.definitions.catalog_mut(story.at).tables.get_mut(&TableId(0)).unwrap();
    Arc::make_mut(table).watermark = watermark;
    let times = Some(TimeSpan { first: 0, last: 9_000_000 });
    let commit = Commit { zone_map: ZoneMap { times, ..ZoneMap::default() }, ..commit(1, 1, 1) };
    let shard = commit.shard;
    story.apply(unchecked(commit)).unwrap();
    let status = story.state.shards.of(shard).unwrap().clone();
    assert_eq!(status.ttl_bucket_around(RetentionWatermark(9_000_000)), watermark);

    let forgotten = TtlBuckets::from([(watermark, Tally::of_batch(story.at, 2, 9_000_000))]);
    let shards = vec![(shard, forgotten, TtlBuckets::new())];
    story
        .apply(Command::SplitWithLosses(
            Split { table: shard.table, basis: story.at, shards, retracted: Vec::new() },
            LossTtlBuckets::new(),
        ))
        .unwrap();
    assert_eq!(story.state.shards.of(shard), Some(&status));
}

/// A loss tallies the batches of both under the wider.
#[test]
fn a_ttl_bucket_ends_with_the_narrower_one_that_begins_in_it() {
    let mut story = Story::new();
    for (seq, retention, last) in [(1, None, 100_000_000), (2, Some(3600), 110_000_000)] {
        let table =
            story.state.definitions.catalog_mut(story.at).tables.get_mut(&TableId(0)).unwrap();
        Arc::make_mut(table).spec.retention = retention.map(std::time::Duration::from_secs);
        let zone_map = ZoneMap { times: Some(TimeSpan { first: 0, last }), ..ZoneMap::default() };
        story.apply(unchecked(Commit { zone_map, ..commit(seq, seq, 1) })).unwrap();
    }
    let status = story.state.shards.of(commit(1, 1, 1).shard).unwrap();
    assert_eq!(status.ttl_bucket_around(RetentionWatermark(60_000_000)), RetentionWatermark(0));
    assert_eq!(
        status.end_of_ttl_bucket(RetentionWatermark(0)),
        Some(RetentionWatermark(110_000_000))
    );
}

/// So no rule can tell which of the two a worker's files have been through. See
/// journal/bugs/store/parted-before-the-upgrade.md and old-fingerprints-equal.md.
#[test]
fn two_histories_that_have_erased_different_rows_leave_the_same_ledger() {
    let (id, written) =
        (TableId(0), |story: &Story| postcard::to_stdvec(&(&story.state, &story.records)).unwrap());
    let mut histories = ["v < 0", "v = 12345"].map(|condition| {
        let mut story = Story::new();
        story.commit(1, 0, 7);
        let predicate = Some(Predicate::new(condition.into(), ZoneMap::EVERYTHING));
        story.change(transact(&[Step::Delete { id, name: "t".into(), predicate }])).unwrap();
        story
    });
    assert_ne!(written(&histories[0]), written(&histories[1]));

    for story in &mut histories {
        let (through, layout) = (story.at, story.state.membership.layout.version);
        let finish = ErasureStep::Finish { through, layout };
        for step in [ErasureStep::Schedule(0), ErasureStep::Begin(through), finish] {
            story.apply(Command::Erase(id, step)).unwrap();
        }
        assert_eq!(story.state.removals.of(id).unwrap().erased, through);
    }
    assert_eq!(written(&histories[0]), written(&histories[1]));
}

#[test]
fn rows_that_expired_before_version_11_are_not_taken_to_be_there() {
    let (mut story, id) = (Story::new(), TableId(0));
    let watermark = RetentionWatermark(5 * TimeSpan::MICROS_PER_DAY);
    for (seq, time) in [(1, 0), (2, 2 * watermark.0)] {
        let mut batch = commit(seq, seq, 7);
        batch.zone_map.times = Some(TimeSpan { first: time, last: time });
        story.apply(unchecked(batch)).unwrap();
    }
    story.state.expire_below(story.at, id, watermark, watermark);
    let (table, shards) =
        (story.state.definitions.table(id).unwrap(), story.state.shards.in_table(id));
    let expiries = expiries::Expiries::of_older_table(story.at, table, shards);
    assert_eq!(expiries.oldest_known_time(), Some(watermark.0));
}
