//! Steps that take effect together and once, or not at all.

use super::*;
use crate::rules::answers::REMEMBERED_CHANGES;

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
fn the_catalog_grows_only_as_far_as_it_can_be_sent() {
    let mut story = Story::new();
    let mut create = |name: &str, mebibytes: usize| {
        let (name, select) = (name.into(), "x".repeat(mebibytes << 20));
        let step = Step::CreatePlainView {
            name,
            select,
            or_replace: true,
            is_materialized: false,
            security: Default::default(),
        };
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
