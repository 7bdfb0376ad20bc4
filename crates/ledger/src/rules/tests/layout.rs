//! Which workers have which partitions.

use std::collections::BTreeSet;

use super::*;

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
