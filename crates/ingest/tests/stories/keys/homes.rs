//! Where the producers of a keyed table are told to send.

use super::*;

#[tokio::test(start_paused = true)]
async fn an_editor_is_sent_to_a_gateway_and_a_collector_with_a_foreign_meter_to_its_home() {
    let story = Story::new().await.settled().await;
    let hint = async |node, producer| -> u32 {
        story.cluster.intake(node).home_url("t", producer).await.unwrap().parse().unwrap()
    };
    let home = story.cluster.replicas(story.owner(0, 0).0);
    for (seq, node) in (1..).zip([1, 4]) {
        story.save(node, id("editor", seq), &readings([1, 11, 21], 0)).await.unwrap();
        assert_eq!(hint(node, "editor").await, 1);
        story.save(node, id("a", seq), &readings(0..11, 0)).await.unwrap();
        assert!(home.contains(&hint(node, "a").await));
    }
}

#[tokio::test(start_paused = true)]
async fn an_editor_s_many_values_leave_each_shard_with_only_its_own() {
    let spec = TableSpec { cluster_by: Some(0), ..spec(&[0, 1]) };
    let story = Story::of(Cluster::of(9).await, spec).await;
    for producer in 0..12 {
        let rows = readings(10 * producer..10 * producer + 10, 0);
        story.save(0, id(&producer.to_string(), 0), &rows).await.unwrap();
    }
    for (seq, node) in (0..).zip([1, 4]) {
        story.save(node, id("editor", seq), &readings(0..120, 0)).await.unwrap();
    }
    let ledger = story.cluster.ledger(0);
    let shards = ledger.shards(story.table().id, ledger.newest().await.unwrap()).unwrap();
    assert_eq!(shards.len(), 3);
    for shard in shards {
        let own = (0..120).filter(|&meter| story.owner(meter, 0) == shard.partition);
        let own = own.map(|meter| ClusterKey::Number(meter.into())).collect();
        assert_eq!(shard.zone_map.keys, KeySet::Only(own));
    }
}
