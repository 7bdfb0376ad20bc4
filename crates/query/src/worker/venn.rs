//! Finds the [common subsets](crate::partial::Subsets) of some groups' sets, where they save bytes.
//!
//! The sets are bitmaps over a key dictionary. Partition refinement cuts them into regions, whose
//! values all belong to the same groups. A region's cost is then shared among its groups, and a group
//! goes as regions if its shares come to less than its own state would.

use roaring::RoaringBitmap;
use tallyfold_model::Result;
use tallyfold_summary::{Kind, States};

use super::dictionary::KeyDictionary;
use crate::partial::Subsets;

/// Fewer values than this are not worth the search.
const LEAST_VALUES: u64 = 4096;
/// The search needs a table with a place for each number, so the sets must not be sparser than this.
const MOST_NUMBERS_PER_VALUE: u64 = 16;
/// About what a region's length and first group take on the wire, and each of its further groups.
const REGION_BITS: f64 = 16.0;
const GROUP_BITS: f64 = 4.0;
/// The estimates are rough, and regions cost the receiver more merges.
const LEAST_GAIN: f64 = 1.25;

/// Values that belong to the same groups.
struct Region {
    groups: Vec<u32>,
    numbers: RoaringBitmap,
}

/// Takes out of `sets` those that had better go as common subsets, and gives the subsets.
/// `empty` is a column of the states' kind, and `state` its position in the plan.
pub fn take_subsets(
    sets: &mut [RoaringBitmap],
    dictionary: &KeyDictionary,
    empty: &States,
    state: usize,
) -> Result<Option<Subsets>> {
    let chosen = choose_groups(sets, dictionary, empty.kind())?;
    if chosen.is_empty() {
        return Ok(None);
    }
    let regions = regions_of(sets, &chosen);
    chosen.iter().for_each(|&group| sets[group as usize].clear());

    let mut states = empty.clone();
    states.resize(regions.len());
    for (at, region) in regions.iter().enumerate() {
        let values = dictionary.values(&region.numbers)?;
        states.add(&vec![at; values.len()], &values)?;
    }
    let groups = Vec::from_iter(regions.into_iter().map(|region| region.groups));
    states.coarsen_subsets(&groups, sets.len());
    Ok(Some(Subsets { state, states, groups }))
}

fn choose_groups(
    sets: &[RoaringBitmap],
    dictionary: &KeyDictionary,
    kind: Kind,
) -> Result<Vec<u32>> {
    let values: u64 = sets.iter().map(RoaringBitmap::len).sum();
    if values < LEAST_VALUES {
        return Ok(Vec::new());
    }
    let union = roaring::MultiOps::union(sets);
    let end = union.max().map_or(0, u64::from);
    if values < 2 * union.len() || end > MOST_NUMBERS_PER_VALUE * values {
        return Ok(Vec::new());
    }
    // A fingerprint is the value itself if that is a small integer, and otherwise a hash.
    let fingerprints = Vec::from_iter(crate::fingerprint::of_column(&dictionary.values(&union)?));
    let least = fingerprints.iter().min().unwrap_or(&0);
    let span = fingerprints.iter().max().unwrap_or(&0) - least;
    let bits_of = |set: &RoaringBitmap| kind.expected_set_bits(set.len(), span.into());

    let all = Vec::from_iter(0..sets.len() as u32);
    let mut shared_bits = vec![0.0; sets.len()];
    for Region { groups, numbers } in regions_of(sets, &all) {
        let share = (bits_of(&numbers) + REGION_BITS) / groups.len() as f64 + GROUP_BITS;
        groups.iter().for_each(|&group| shared_bits[group as usize] += share);
    }
    let gains =
        |&group: &u32| LEAST_GAIN * shared_bits[group as usize] < bits_of(&sets[group as usize]);
    Ok(all.into_iter().filter(gains).collect())
}

/// The regions of some of the sets, in the order of their lists of groups.
fn regions_of(sets: &[RoaringBitmap], groups: &[u32]) -> Vec<Region> {
    /// A list of groups, as its last one and the list before that. The list 0 is empty.
    #[derive(Clone, Copy, Default)]
    struct List {
        last_group: u32,
        before: u32,
        /// The list that was last made by adding a group to this one, or 0.
        extended: u32,
    }

    let end = groups.iter().filter_map(|&group| sets[group as usize].max()).max();
    let mut list_of_number = vec![0u32; end.map_or(0, |last| last as usize + 1)];
    let mut lists = vec![List::default()];
    for &group in groups {
        let first_new = lists.len() as u32;
        sets[group as usize].iter().for_each(|number| {
            let list = &mut list_of_number[number as usize];
            if lists[*list as usize].extended < first_new {
                lists[*list as usize].extended = lists.len() as u32;
                lists.push(List { last_group: group, before: *list, extended: 0 });
            }
            *list = lists[*list as usize].extended;
        });
    }

    let groups_in = |mut list: u32| {
        let mut groups = Vec::new();
        while list != 0 {
            groups.push(lists[list as usize].last_group);
            list = lists[list as usize].before;
        }
        groups.reverse();
        groups
    };
    let mut regions = Vec::new();
    let mut region_of_list = vec![usize::MAX; lists.len()];
    for (number, &list) in (0..).zip(&list_of_number).filter(|(_, list)| **list != 0) {
        let region = &mut region_of_list[list as usize];
        if *region == usize::MAX {
            *region = regions.len();
            regions.push(Region { groups: groups_in(list), numbers: RoaringBitmap::new() });
        }
        regions[*region].numbers.insert(number);
    }
    regions.sort_unstable_by(|one, other| one.groups.cmp(&other.groups));
    regions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regions_are_those_of_the_venn_diagram() {
        let sets = [[1, 2, 3, 4].into(), [9].into(), [3, 4, 5].into(), [2, 4, 5].into()];
        let regions = regions_of(&sets, &[0, 2, 3]).into_iter();
        let regions = Vec::from_iter(regions.map(|it| (it.groups, Vec::from_iter(it.numbers))));
        let expected: [(&[u32], u32); 5] =
            [(&[0], 1), (&[0, 2], 3), (&[0, 2, 3], 4), (&[0, 3], 2), (&[2, 3], 5)];
        assert_eq!(regions, expected.map(|(groups, number)| (groups.to_vec(), vec![number])));
    }
}
