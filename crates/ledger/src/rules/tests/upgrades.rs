//! State that an earlier version has left.

use super::*;
use crate::storage::{decode, encode};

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

#[test]
fn the_first_anchor_keeps_no_purged_table() {
    let (mut story, id) = (Story::new(), TableId(0));
    story.state.membership.version = ClusterVersion::at(Version::V11);
    story.change(transact(&[drop_table(id), Step::KeepPurged])).unwrap();
    let (steady_micros, wall_micros, latest_wall_micros, offsets) = Default::default();
    let first = Anchor { basis: None, steady_micros, wall_micros, latest_wall_micros, offsets };
    story.apply(Command::Anchor(first)).unwrap();
    assert!(story.state.definitions.catalog.tables[&id].is_due_for_purge(0));
}

fn has_tags(value: &impl serde::Serialize) -> bool {
    encode(value).windows(4).any(|it| it == b"\xa2id\x00")
}

#[test]
fn a_state_has_tags_from_version_12_on_and_keeps_what_a_deletion_went_by() {
    let (mut story, id) = (Story::new(), TableId(0));
    story.state.membership.version = ClusterVersion::at(Version::V11);
    assert!(!has_tags(&story.state));
    story.state.membership.version = ClusterVersion::at(Version::V12);
    story.commit(1, 0, 7);
    let (criterion, at) = (Criterion { columns: vec![0], times: None }, story.at);
    let delete = Step::DeleteCounted(CountedRows {
        id,
        name: "t".into(),
        predicate: Predicate::new(Vec::new(), ZoneMap::EVERYTHING),
        are_all: false,
        through: at,
        tested_by: Some(TestedBy { criterion: criterion.clone(), at }),
    });
    let delete = story.command(transact(&[delete]));
    assert_eq!(delete.clone().into_logged(false).since(), Version::V12);
    let erase = [ErasureStep::Schedule(0), ErasureStep::Begin(Snapshot(at.0 + 1))];
    for command in [delete].into_iter().chain(erase.map(|step| Command::Erase(id, step))) {
        story.apply(decode(&encode(&command.into_logged(true))).unwrap()).unwrap();
        assert!(has_tags(&story.state));
        story.state = decode(&encode(&story.state)).unwrap();
    }
    let criteria = story.state.removals.gaps_of(id, at).map(|gap| gap.detail.criterion.clone());
    assert_eq!(Vec::from_iter(criteria), [Some(criterion)]);
}

#[test]
fn only_rare_commands_get_tags_and_only_from_version_12_on() {
    let story = Story::new();
    let drop = story.command(transact(&[drop_table(TableId(0))]));
    assert!(has_tags(&drop.clone().into_logged(true)));
    assert_eq!(encode(&drop.clone().into_logged(false)), encode(&drop));
    let insert = Step::Insert { id: TableId(0), name: "t".into(), tightenings: 0 };
    let (frequent, batch) = (story.command(transact(&[insert])), unchecked(commit(1, 0, 7)));
    assert_eq!(encode(&frequent.clone().into_logged(true)), encode(&frequent));
    assert_eq!(encode(&batch.clone().into_logged(false)), encode(&batch));
    assert!(matches!(batch.into_logged(true), Command::CompactCommit(..)));
}
