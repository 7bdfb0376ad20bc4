//! Batches, their retries, and the fences that end their attempts.

use super::*;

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
        let spared = spared.iter().map(|&serial| (serial, OpenRun::Staged)).collect();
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
fn fences_only_rise_and_say_nothing_of_later_writers() {
    let mut story = Story::new();
    story.apply(Command::FenceAround(attempt(1, 5), Spared::new())).unwrap();
    story.apply(Command::FenceAround(attempt(1, 2), Spared::new())).unwrap();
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
fn a_spared_run_ends_as_a_whole_and_never_grows() {
    let mut story = Story::new();
    let mut fence = |spared: &[(u64, OpenRun)]| {
        story.apply(Command::FenceAround(attempt(1, 6), spared.iter().copied().collect())).unwrap();
        assert!(!story.state.fences.was_staged_at(attempt(1, 1), Snapshot::EMPTY));
        Vec::from_iter((0..6).filter(|&serial| !story.state.fences.covers(attempt(1, serial))))
    };
    assert_eq!(fence(&[(1, OpenRun::Of(2)), (4, OpenRun::Of(1))]), [1, 2, 4]);
    assert_eq!(fence(&[(1, OpenRun::Of(3)), (4, OpenRun::Staged)]), [4]);
}
