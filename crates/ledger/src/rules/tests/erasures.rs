//! What the ledger keeps of deletions, and for how long.

use tallyfold_model::{ClusterKey, KeySet, RemovalId};

use super::*;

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
fn a_trim_is_not_done_before_the_claims_of_expired_batches_are_searched_for() {
    let (mut story, id) = (Story::new(), TableId(1));
    story.state.membership.version = ClusterVersion::at(Version::V11);
    let key = PrimaryKey { name: "k".into(), columns: vec![0], version_column: None };
    let keyed = TableSpec { primary_key: Some(key), time_column: Some(0), ..spec("k") };
    story.change(transact(&[Step::CreateTable(keyed)])).unwrap();
    let mut batch = commit(1, 0, 7);
    (batch.shard.table, batch.zone_map.times) = (id, Some(TimeSpan { first: 0, last: 0 }));
    batch.route =
        Some(Route { last_cession: Snapshot::EMPTY, newest_unreserved: None, part: None });
    story.apply(unchecked(batch)).unwrap();
    let watermark = RetentionWatermark(TimeSpan::MICROS_PER_DAY);
    story.state.expire_below(story.at, id, watermark, watermark);
    story.change(transact(&[Step::TrimExpired(id)])).unwrap();
    let (through, layout) = (story.at, story.state.membership.layout.version);
    for step in [
        ErasureStep::Schedule(0),
        ErasureStep::Begin(through),
        ErasureStep::Finish { through, layout },
    ] {
        story.apply(Command::Erase(id, step)).unwrap();
    }
    assert!(story.state.ownership.holds_up_erasure(id));
}

#[test]
fn the_deletions_of_all_tables_fit_one_message_and_leave_room_for_a_small_one() {
    let mut story = Story::new();
    story.state.membership.version = ClusterVersion::at(Version::V11);
    let mut delete_from_new_table = |nth: u32, bytes: usize| {
        let (id, name, mut batch) = (TableId(nth), nth.to_string(), commit(1, nth.into(), 7));
        story.change(transact(&[Step::CreateTable(spec(&name))])).unwrap();
        batch.shard.table = id;
        story.apply(unchecked(batch)).unwrap();
        let predicate = Some(Predicate::new(vec![0; bytes], ZoneMap::EVERYTHING));
        story.change(transact(&[Step::Delete { id, name, predicate }])).is_ok()
    };
    assert_eq!((1..70).filter(|&nth| delete_from_new_table(nth, 4 << 20)).count(), 32);
    assert!(delete_from_new_table(70, 100));
}

#[test]
fn a_waiting_trim_is_not_taken_for_a_delete() {
    let (mut history, id) = (removals::RemovalHistory::default(), TableId(0));
    let trim = Predicate::expired(RetentionWatermark(5), [PartitionId(0)].into());
    let matched = [trim, Predicate::new(Vec::new(), ZoneMap::EVERYTHING)].map(|predicate| {
        history.delete(Snapshot(2), id, Some((predicate, Snapshot(1))));
        history.of(id).unwrap().may_have_matched(Snapshot(1), &ZoneMap::EVERYTHING)
    });
    assert_eq!(matched, [false, true]);
}

#[test]
fn deletions_that_are_too_few_to_hurry_their_erasure_stop_no_transaction() {
    for (version, waiting, fits) in
        [(Version::V11, 256, true), (Version::V11, 257, false), (Version::FIRST, 256, false)]
    {
        let (mut story, id) = (Story::new(), TableId(0));
        story.state.membership.version = ClusterVersion::at(version);
        story.commit(1, 0, 7);
        let predicate = Some(Predicate::new(Vec::new(), ZoneMap::EVERYTHING));
        let deletions = vec![Step::Delete { id, name: "t".into(), predicate }; 1024];
        story.change(transact(&deletions[..waiting])).unwrap();
        assert_eq!(story.change(transact(&deletions)).is_ok(), fits);
        assert_eq!(story.change(transact(&deletions[..1])).is_ok(), !fits);
    }
}

#[test]
fn a_partition_is_held_back_until_it_has_told_what_a_deletion_takes_or_cannot() {
    let (mut story, id) = (Story::new(), TableId(0));
    story.state.membership.version = ClusterVersion::at(Version::V12);
    let partitions = [0, 1, 2].map(PartitionId);
    let key = |it: PartitionId| ClusterKey::Number(it.0.into());
    for (seq, partition) in (1..).zip(partitions) {
        let mut batch = commit(seq, seq, 7);
        (batch.shard.partition, batch.zone_map.keys) =
            (partition, KeySet::Only([key(partition)].into()));
        story.apply(unchecked(batch)).unwrap();
    }
    let (then, predicate) = (story.at, Some(Predicate::new(Vec::new(), ZoneMap::EVERYTHING)));
    story.change(transact(&[Step::Delete { id, name: "t".into(), predicate }])).unwrap();
    let removal = RemovalId { at: story.at, retracted: None };
    let nothing_in =
        |partition| Findings::from([(removal, RowsFound { by: [partition].into(), taken: None })]);
    // How far each partition erases after a step, and the values and the kind of each gap.
    let mut after = |step| {
        story.apply(Command::Erase(id, step)).unwrap();
        let (removals, gaps) =
            (story.state.removals.of(id).unwrap(), story.state.removals.gaps_of(id, then));
        let gaps = gaps.map(|gap| (gap.rows.keys.clone(), gap.is_provisional()));
        (partitions.map(|it| removals.erasing_in(it) == removal.at), Vec::from_iter(gaps))
    };
    let keys_from =
        |first: usize| KeySet::Only(partitions[first..].iter().copied().map(key).collect());

    after(ErasureStep::Schedule(0));
    let begin = ErasureStep::BeginWithFindings(removal.at, nothing_in(partitions[0]));
    assert_eq!(after(begin), ([true, false, false], vec![(keys_from(1), true)]));
    let late =
        ErasureStep::NoteFindings { findings: nothing_in(partitions[1]), unknown: [].into() };
    assert_eq!(after(late), ([true, true, false], vec![(keys_from(2), true)]));
    let unknown =
        ErasureStep::NoteFindings { findings: [].into(), unknown: [partitions[2]].into() };
    assert_eq!(after(unknown), ([true; 3], vec![(keys_from(2), false)]));
    // It may have erased its rows by now, so what it finds is of no account.
    let too_late =
        ErasureStep::NoteFindings { findings: nothing_in(partitions[2]), unknown: [].into() };
    assert_eq!(after(too_late), ([true; 3], vec![(keys_from(2), false)]));
}
