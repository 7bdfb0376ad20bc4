//! Which partitions should take fewer rows for want of space: a plain function of what the disks have left.
//!
//! Stored rows never move, so a disk is relieved by moving its producers, whose keys follow them. That costs
//! locality, and the others must carry the load. So a partition gives way only if its disks are three quarters
//! full, and the others of its region have far more room on average. Disks that fill evenly move nobody.

use std::collections::BTreeMap;

use tallyfold_model::{Layout, PartitionId, Space};

/// A partition is tight if its room is no more than this part of its size.
const TIGHT: f64 = 1.0 / 3.0;
/// Rooms, in means of the region, below which a tight partition is short of space, or full.
const SHORT: f64 = 1.0 / 2.0;
const FULL: f64 = 1.0 / 8.0;
/// A move is worth its while only if some partition has room for this part of the tight one.
const WORTH_A_MOVE: f64 = 1.0 / 8.0;
/// It takes so many times the room to get a share back, so that a compaction does not move producers to and fro.
const HYSTERESIS: f64 = 1.5;

/// What a partition takes of each replica's disk, and what the tightest of those has left beside its reserve.
#[derive(Clone, Copy)]
pub struct Usage {
    pub size_kib: u64,
    pub room_kib: u64,
}

/// The partitions whose space is not as the layout says. One that is not listed in `usages` is out of reach.
pub fn changes(
    layout: &Layout,
    usages: &BTreeMap<PartitionId, Usage>,
) -> Vec<(PartitionId, Space)> {
    let mut changes = Vec::new();
    for region in layout.regions_with_workers() {
        let all = Vec::from_iter(layout.partitions_in(region).map(|(id, it)| (id, it.space)));
        let rooms = Vec::from_iter(all.iter().filter_map(|(id, _)| Some(usages.get(id)?.room_kib)));
        let most = rooms.iter().copied().max().unwrap_or(0) as f64;
        let mean = rooms.iter().map(|&room| room as f64).sum::<f64>() / rooms.len() as f64;
        for &(id, now) in &all {
            let Some(usage) = usages.get(&id).filter(|_| most > 0.0) else { continue };
            let (size, room) = (usage.size_kib as f64, usage.room_kib as f64);
            let space_with = |room: f64| match room / mean {
                _ if room > TIGHT * size => Space::Ample,
                ..FULL => Space::Full,
                ..SHORT => Space::Short,
                _ => Space::Ample,
            };
            let (worse, better) = (space_with(room), space_with(room / HYSTERESIS));
            if now < worse && most >= WORTH_A_MOVE * size {
                changes.push((id, worse));
            } else if better < now && rooms.len() == all.len() {
                changes.push((id, better));
            }
        }
    }
    changes
}

#[cfg(test)]
mod tests {
    use tallyfold_model::{Member, NodeId, Partition, Roles, Space::*};

    use super::*;

    /// The spaces that partitions get, if they have these now, and disks of 1,000 KiB with so much room.
    fn after(partitions: &[(Space, Option<u64>)]) -> Vec<Space> {
        let (mut layout, mut usages) = (Layout::default(), BTreeMap::new());
        let (id, roles) = (NodeId(0), Roles { worker: true, ..Roles::default() });
        let member = Member { id, site: "a".into(), peer: String::new(), roles, retiring: false };
        layout.members.insert(id, member);
        for (id, &(space, room)) in (0..).map(PartitionId).zip(partitions) {
            layout.partitions.insert(id, Partition { space, ..Partition::default() });
            usages.extend(room.map(|room_kib| (id, Usage { size_kib: 1000 - room_kib, room_kib })));
        }
        let changes = BTreeMap::from_iter(changes(&layout, &usages));
        layout.partitions.iter().map(|(id, it)| *changes.get(id).unwrap_or(&it.space)).collect()
    }

    fn of_rooms(rooms: &[u64]) -> Vec<Space> {
        after(&Vec::from_iter(rooms.iter().map(|&room| (Ample, Some(room)))))
    }

    #[test]
    fn old_partitions_give_way_to_new_ones_as_they_fill() {
        assert_eq!(of_rooms(&[300, 1000]), [Ample, Ample]);
        assert_eq!(of_rooms(&[200, 1000]), [Short, Ample]);
        assert_eq!(of_rooms(&[50, 1000]), [Full, Ample]);
        assert_eq!(of_rooms(&[0, 0, 1000]), [Full, Full, Ample]);
    }

    #[test]
    fn nobody_moves_without_a_place_that_can_carry_the_load() {
        assert_eq!(of_rooms(&[0, 0]), [Ample, Ample]);
        assert_eq!(of_rooms(&[1, 50]), [Ample, Ample]);
        let one_more = [[200; 200].as_slice(), &[1000]].concat();
        assert_eq!(of_rooms(&one_more), [Ample; 201]);
    }

    #[test]
    fn a_share_comes_back_only_with_clearly_more_room() {
        assert_eq!(after(&[(Short, Some(280)), (Ample, Some(1000))]), [Short, Ample]);
        assert_eq!(after(&[(Full, Some(400)), (Ample, Some(1000))]), [Ample, Ample]);
        assert_eq!(after(&[(Full, Some(40)), (Ample, Some(20))]), [Ample, Ample]);
        assert_eq!(after(&[(Full, Some(40)), (Ample, None)]), [Full, Ample]);
    }
}
