//! Which `cluster_by` values each shard has, and how the ledger forgets those that are erased.
//!
//! Records and manifests never change, so they keep nothing of a batch's values, not even a hash: there
//! are so few meters or customers that a hash names one. The values are only in the state, as each
//! shard's [`KeySpans`]. Before an erasure ends, the shard's holders list the values that its older
//! rows still have, and the ledger [narrows](KeySpans::narrowed) its own list to those.

use rpds::RedBlackTreeMapSync as SharedMap;
use serde::{Deserialize, Serialize};
use tallyfold_model::{ClusterKey, KeySet, Shard, Snapshot, Span};

/// For each `cluster_by` value of a shard, the snapshots from its first batch to its last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySpans {
    pub(super) listed: SharedMap<ClusterKey, Span>,
    /// The batches of this span may have other values too, which were too many or too long to list.
    pub(super) unlisted: Option<Span>,
    /// When a value was last forgotten. An earlier snapshot may have had rows with it.
    forgotten_at: Snapshot,
}

/// The `cluster_by` values that a shard's holders find in the batches from before an erasure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemainingKeys {
    /// The shard.
    pub shard: Shard,
    /// The last removal that they have erased.
    pub erased: Snapshot,
    /// No earlier batch has a row with another value.
    pub keys: KeySet,
}

impl KeySpans {
    /// Notes that the batches of a span may have these values.
    pub fn add(&mut self, span: Span, keys: &KeySet) {
        let KeySet::Only(keys) = keys else { return self.add_unlisted(span) };
        for key in keys {
            if let Some(known) = self.listed.get_mut(key) {
                *known = hull(*known, span);
            } else if self.listed.size() < KeySet::MOST_IN_A_UNION {
                self.listed.insert_mut(key.clone(), span);
            } else {
                self.add_unlisted(span);
            }
        }
    }

    fn add_unlisted(&mut self, span: Span) {
        self.unlisted = Some(self.unlisted.map_or(span, |known| hull(known, span)));
    }

    /// The values that the remaining rows of a span's batches may have.
    pub fn during(&self, span: Span) -> KeySet {
        if self.unlisted.is_some_and(|unlisted| unlisted.overlaps(span)) {
            return KeySet::Any;
        }
        let listed = self.listed.iter().filter(|(_, known)| known.overlaps(span));
        KeySet::Only(listed.map(|(key, _)| key.clone()).collect())
    }

    /// Whether the batches of a span may have been saved with one of some values.
    pub fn may_have(&self, span: Span, wanted: &KeySet) -> bool {
        let KeySet::Only(wanted) = wanted else { return true };
        let mut spans = wanted.iter().filter_map(|key| self.listed.get(key)).chain(&self.unlisted);
        self.has_forgotten_since(span.after) || spans.any(|known| known.overlaps(span))
    }

    /// Whether a snapshot may have had values that are no longer listed.
    pub fn has_forgotten_since(&self, snapshot: Snapshot) -> bool {
        snapshot < self.forgotten_at
    }

    /// What is known, from the snapshot `at` on, if the batches before `erased` have only these values.
    pub fn narrowed(&self, at: Snapshot, erased: Snapshot, remaining: &KeySet) -> Self {
        let older = Span::through(erased.previous());
        let mut narrowed = self.clone();
        for (key, &span) in self.listed.iter().filter(|(_, span)| span.through < erased) {
            match remaining {
                KeySet::Only(remaining) if remaining.contains(key) => continue,
                KeySet::Only(_) => {}
                KeySet::Any => narrowed.add_unlisted(span),
            }
            narrowed.listed.remove_mut(key);
            narrowed.forgotten_at = at;
        }
        // The holders may be able to list what the ledger could not.
        if let KeySet::Only(remaining) = remaining {
            let had_unlisted = self.unlisted.is_some_and(|unlisted| unlisted.overlaps(older));
            let later = |span: Span| Span { after: span.after.max(older.through), ..span };
            narrowed.unlisted = self.unlisted.map(later).filter(|span| !span.is_empty());
            let unknown =
                remaining.iter().filter(|key| had_unlisted || !self.listed.contains_key(key));
            narrowed.add(older, &KeySet::Only(unknown.cloned().collect()));
        }
        narrowed
    }
}

fn hull(one: Span, other: Span) -> Span {
    Span { after: one.after.min(other.after), through: one.through.max(other.through) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(numbers: impl IntoIterator<Item = i128>) -> KeySet {
        KeySet::Only(numbers.into_iter().map(ClusterKey::Number).collect())
    }

    fn span(after: u64, through: u64) -> Span {
        Span { after: Snapshot(after), through: Snapshot(through) }
    }

    /// A shard whose nth batch has the nth set, and the snapshot n + 1.
    fn shard_of(batches: &[KeySet]) -> KeySpans {
        let mut spans = KeySpans::default();
        (0..).zip(batches).for_each(|(nth, keys)| spans.add(span(nth, nth + 1), keys));
        spans
    }

    #[test]
    fn a_value_is_ruled_out_before_its_first_batch_and_after_its_last() {
        let spans = shard_of(&[keys([1]), keys([2]), keys([1, 3]), KeySet::Any]);
        let found = [0, 1, 2, 3].map(|nth| spans.may_have(span(nth, nth + 1), &keys([2])));
        assert_eq!(found, [false, true, false, true]);
        assert_eq!(spans.during(span(1, 2)), keys([1, 2]));
        assert_eq!(spans.during(span(0, 4)), KeySet::Any);
    }

    #[test]
    fn a_value_is_forgotten_unless_it_remains_or_a_later_batch_has_it() {
        let spans = shard_of(&[keys([1, 2, 3]), keys([4]), keys([3])]);
        let narrowed = spans.narrowed(Snapshot(9), Snapshot(3), &keys([1]));
        assert_eq!(narrowed.during(span(0, 9)), keys([1, 3]));
        assert!(narrowed.may_have(span(0, 1), &keys([2])), "that batch had it");
        assert!(!narrowed.may_have(span(9, 10), &keys([2])));
        assert_eq!(narrowed.narrowed(Snapshot(10), Snapshot(3), &keys([1])), narrowed);
    }

    #[test]
    fn values_that_the_holders_cannot_list_are_forgotten_but_not_ruled_out() {
        let spans = shard_of(&[keys([1]), KeySet::Any, keys([2])]);
        let narrowed = spans.narrowed(Snapshot(9), Snapshot(3), &KeySet::Any);
        assert_eq!(Vec::from_iter(narrowed.listed.keys()), [&ClusterKey::Number(2)]);
        assert_eq!(narrowed.during(span(0, 1)), KeySet::Any);
    }

    #[test]
    fn values_that_were_too_many_are_listed_again_once_few_remain() {
        let spans = shard_of(&[keys(0..1024), keys([5000])]);
        assert_eq!(spans.during(span(1, 2)), KeySet::Any);
        let narrowed = spans.narrowed(Snapshot(9), Snapshot(3), &keys([7, 5000]));
        assert_eq!(narrowed.during(span(1, 2)), keys([7, 5000]));
    }
}
