//! Batches that come twice, late, or beside a statement.

use super::*;
use crate::rules::state::admit::{Sender, Verdict};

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

/// Table 1 has a key, table 2 has none, and the retention of both ends at the time 100.
#[test]
fn a_producer_and_a_transaction_differ_only_over_rows_that_have_expired() {
    let mut story = Story::new();
    let column = Column { name: "ts".into(), column_type: ColumnType::Timestamp, nullable: false };
    let timed =
        |name| TableSpec { time_column: Some(0), columns: vec![column.clone()], ..spec(name) };
    let key = PrimaryKey { name: "key".into(), columns: vec![0], version_column: None };
    let specs = [TableSpec { primary_key: Some(key), ..timed("keyed") }, timed("plain")];
    story.change(transact(&specs.map(Step::CreateTable))).unwrap();
    for table in story.state.definitions.catalog_mut(story.at).tables.values_mut() {
        std::sync::Arc::make_mut(table).limit = RetentionWatermark(100);
    }
    story.apply(Command::Keys(TableId(1), KeyChange::Fence(PartitionId(0)))).unwrap();
    let routed_at =
        |last_cession| Some(Route { last_cession, newest_unreserved: None, part: None });
    let (now, at) = (story.at, Snapshot(story.at.0 + 1));
    let batch = |table, first, last| Commit {
        shard: Shard { table: TableId(table), partition: PartitionId(0) },
        zone_map: ZoneMap { times: Some(TimeSpan { first, last }), ..ZoneMap::default() },
        route: routed_at(now).filter(|_| table == 1),
        ..commit(1, 0, 7)
    };
    let verdicts = |commit: Commit| {
        let table = story.state.definitions.table(commit.shard.table).unwrap();
        [Sender::Producer, Sender::Transaction]
            .map(|sender| story.state.admit(at, table, &commit.clone().into(), sender))
    };
    use Verdict::*;
    let fresh = || batch(1, 100, 100);
    assert_eq!(verdicts(fresh()), [Admitted, Admitted]);
    assert_eq!(verdicts(Commit { attempt: attempt(9, 0), ..fresh() }), [Fenced, Fenced]);
    assert_eq!(verdicts(Commit { epoch: now, ..fresh() }), [Stale, Stale]);
    assert_eq!(verdicts(Commit { route: None, ..fresh() }), [Unrouted, Unrouted]);
    let early = Commit { route: routed_at(now.previous()), ..fresh() };
    assert_eq!(verdicts(early), [Misrouted, Misrouted]);

    assert_eq!(verdicts(batch(1, 99, 100)), [Stale, Admitted]);
    assert!(matches!(verdicts(batch(1, 0, 99)), [Expired(_), Void]));
    assert_eq!(verdicts(batch(2, 99, 100)), [Admitted, Admitted]);
    assert!(matches!(verdicts(batch(2, 0, 99)), [Expired(_), Expired(_)]));
}
