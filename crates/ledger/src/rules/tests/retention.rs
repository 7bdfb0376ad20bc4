//! Watermarks and TTL buckets.

use std::sync::Arc;

use super::*;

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

#[test]
fn a_batch_that_expires_after_its_truncation_is_lost_only_to_the_snapshots_that_had_it() {
    for (version, bars_later_snapshots) in [(Version::V11, true), (Version::V12, false)] {
        let (mut story, id) = (Story::new(), TableId(0));
        story.state.membership.version = ClusterVersion::at(version);
        let times = Some(TimeSpan { first: 0, last: 0 });
        let batch = Commit { zone_map: ZoneMap { times, ..ZoneMap::default() }, ..commit(1, 1, 1) };
        story.apply(unchecked(batch)).unwrap();
        let saved = story.at;
        story.change(transact(&[Step::Truncate { id, name: "t".into(), since: None }])).unwrap();
        let (truncated, watermark) = (story.at, RetentionWatermark(TimeSpan::MICROS_PER_DAY));
        story.state.expire_below(Snapshot(truncated.0 + 1), id, watermark, watermark);
        let lacks_rows = |at| story.state.expired(id, Span::through(at), TimeSpan::ALL).count() > 0;
        assert_eq!([saved, truncated].map(lacks_rows), [true, bars_later_snapshots]);
    }
}
