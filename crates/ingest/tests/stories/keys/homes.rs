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
