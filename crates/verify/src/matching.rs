//! Gives each row of an answer a true row of its own, where it may fit several.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The search may take the cube of the rows, so it gives up after some seconds.
const MOST_TRIES: usize = 100_000_000;

/// The rows that the best matching leaves without a true one, or `None` if finding it takes too long.
/// It is quick if most rows fit the first true one that is still free.
pub fn unmatched(
    rows: usize,
    true_rows: usize,
    fits: impl Fn(usize, usize) -> bool,
) -> Option<Vec<usize>> {
    let mut free = BTreeSet::from_iter(0..true_rows);
    let mut owners = BTreeMap::new();
    let mut unmatched = Vec::new();
    let mut tries = 0;
    for row in 0..rows {
        // For each true row that has been reached, who wants it, and what that one would give up.
        let mut wanted = BTreeMap::new();
        let mut seekers = VecDeque::from([(row, None)]);
        let mut found = None;
        while let Some((seeker, held)) = seekers.pop_front() {
            if tries > MOST_TRIES {
                return None;
            }
            found = free.iter().copied().inspect(|_| tries += 1).find(|&it| fits(seeker, it));
            if let Some(found) = found {
                free.remove(&found);
                wanted.insert(found, (seeker, held));
                break;
            }
            tries += owners.len();
            for (&taken, &owner) in &owners {
                if fits(seeker, taken) && !wanted.contains_key(&taken) {
                    wanted.insert(taken, (seeker, held));
                    seekers.push_back((owner, Some(taken)));
                }
            }
        }
        unmatched.extend(found.is_none().then_some(row));
        while let Some(true_row) = found {
            let (seeker, held) = wanted[&true_row];
            owners.insert(true_row, seeker);
            found = held;
        }
    }
    Some(unmatched)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_matching_of_four_rows_leaves_fewer() {
        for pairs in 0..=u16::MAX {
            let fits = |row: usize, true_row: usize| pairs >> (4 * row + true_row) & 1 == 1;
            // By Hall's theorem, as many are left as some rows outnumber those that they fit.
            let surplus = |some: usize| {
                let fitted = |&it: &usize| (0..4).any(|row| some >> row & 1 == 1 && fits(row, it));
                (some.count_ones() as usize).saturating_sub((0..4).filter(fitted).count())
            };
            assert_eq!(unmatched(4, 4, fits).map(|it| it.len()), (0..16).map(surplus).max());
        }
    }
}
