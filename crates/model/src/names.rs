//! When the names of tables and views have passed from one to another.
//!
//! No old catalog is kept, so a statement that reads an earlier snapshot looks its names up in the
//! present one. That is right for a name that stood for the same then, and harmless for one that stood
//! for nothing, so renamed data keeps its past. Any other name must be refused.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Snapshot};

/// So many names are remembered after they have gone out of use.
const MOST_UNUSED: usize = 1024;

/// The names that a table or a view has ever given up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameHistory {
    tenures: BTreeMap<String, Tenure>,
    /// A name that is not listed may have been given up at any snapshot through this one.
    forgotten: Snapshot,
}

/// The last use of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tenure {
    /// The id of a table or a view. No two have the same.
    holder: u32,
    /// When the name was last given up by another.
    passed: Snapshot,
    /// When it was last given up by anybody.
    released: Snapshot,
}

impl NameHistory {
    /// Notes that a name may have passed to a table or a view at a snapshot of which no history was kept.
    pub fn note_passed(&mut self, name: &str, holder: u32, passed: Snapshot) {
        let tenure =
            self.tenures.entry(name.into()).or_insert(Tenure { holder, passed, released: passed });
        tenure.passed = tenure.passed.max(passed);
        tenure.released = tenure.released.max(passed);
    }

    /// Notes that the last holder of a name goes on under another id.
    pub fn note_successor(&mut self, name: &str, holder: u32) {
        let first = Tenure { holder, passed: Snapshot::EMPTY, released: Snapshot::EMPTY };
        self.tenures.entry(name.into()).or_insert(first).holder = holder;
    }

    /// Whether a name was given up at just this snapshot, and no other has taken it.
    pub fn is_unused_since(&self, name: &str, at: Snapshot) -> bool {
        self.tenures.get(name).is_some_and(|tenure| tenure.released == at && tenure.passed < at)
    }

    /// Whether a name that is in use may have stood for something else at a snapshot, or since.
    pub fn has_passed_since(&self, name: &str, at: Snapshot) -> bool {
        self.tenures.get(name).is_some_and(|tenure| tenure.passed > at)
    }

    /// Whether a name may have been given up since a snapshot.
    pub fn was_released_since(&self, name: &str, at: Snapshot) -> bool {
        self.tenures.get(name).map_or(self.forgotten, |tenure| tenure.released) > at
    }

    /// The history after one catalog has become another.
    pub fn after(&self, before: &Catalog, after: &Catalog, at: Snapshot) -> Self {
        let Self { mut tenures, mut forgotten } = self.clone();
        let (before, after) = (before.relation_ids(), after.relation_ids());
        for (&name, &holder) in before.iter().filter(|(name, it)| after.get(*name) != Some(it)) {
            let first = Tenure { holder, passed: Snapshot::EMPTY, released: at };
            tenures.entry(name.into()).or_insert(first).released = at;
        }
        for (&name, &holder) in after.iter().filter(|(name, it)| before.get(*name) != Some(it)) {
            let last = tenures.get(name);
            let released = last.map_or(forgotten, |last| last.released);
            if released > Snapshot::EMPTY && last.is_none_or(|last| last.holder != holder) {
                tenures.insert(name.into(), Tenure { holder, passed: released, released });
            }
        }

        let is_unused = |name: &str| !after.contains_key(name);
        let unused = tenures.iter().filter(|(name, _)| is_unused(name));
        let mut releases = Vec::from_iter(unused.map(|(_, tenure)| tenure.released));
        if let Some(nth) = releases.len().checked_sub(MOST_UNUSED + 1) {
            forgotten = forgotten.max(*releases.select_nth_unstable(nth).1);
            tenures.retain(|name, tenure| !is_unused(name) || tenure.released > forgotten);
        }
        Self { tenures, forgotten }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{PlainView, ViewId};

    #[test]
    fn a_name_that_has_been_forgotten_is_not_taken_for_a_fresh_one() {
        let with = |name: String, id| {
            let view = |id| Arc::new(PlainView::new(ViewId(id), ""));
            let plain_views = [("lasting".into(), view(0)), (name, view(id))].into();
            Catalog { plain_views, ..Catalog::default() }
        };
        let mut history = NameHistory::default();
        let mut catalog = Catalog::default();
        let names = (1..2000).map(|nth| format!("v{nth}")).chain(["v1".into()]);
        for (id, name) in (1..).zip(names) {
            let next = with(name, id);
            history = history.after(&catalog, &next, Snapshot(id.into()));
            catalog = next;
        }
        assert!(history.tenures.len() <= MOST_UNUSED + 1);
        assert!(history.has_passed_since("v1", Snapshot(1)));
        assert!(!history.has_passed_since("v1", Snapshot(2000)));
        assert!(!history.has_passed_since("lasting", Snapshot(1)));
    }
}
