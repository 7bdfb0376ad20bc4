//! Expiry, and the erasure of removed rows.

use super::*;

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
