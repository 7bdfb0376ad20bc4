//! The plain views that were dropped in one transaction with a table which they read, as `CASCADE` does.
//!
//! Each waits until all that it reads is in use again, and comes back with the commit that brings the last of
//! that back. It does so only if its text still means what it did, since no `ALTER` has rewritten it meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Catalog, Notes, PlainView, Snapshot, TableId};

/// The oldest are forgotten beyond this. The ledger's state depends on it, so it must never change.
const MOST_BYTES: usize = 16 << 20;

/// Oldest first, and each after the views that it reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CascadedViews(Arc<Vec<Arc<CascadedView>>>);

#[derive(Debug, Serialize, Deserialize)]
struct CascadedView {
    name: String,
    view: Arc<PlainView>,
    notes: Option<Arc<Notes>>,
    /// The id of each table and view that it may read, by name.
    sources: BTreeMap<String, u32>,
    /// The last snapshot that had it.
    last_seen: Snapshot,
}

impl CascadedViews {
    /// Keeps the views that a transaction has dropped with their tables, and puts back those whose wait it has ended.
    pub(super) fn follow(&mut self, at: Snapshot, before: &Catalog, after: &mut Catalog) {
        let mut in_use = BTreeSet::from_iter(after.relation_ids().into_values());
        let mut awaited = BTreeSet::new();
        for (id, table) in &after.tables {
            if let Some(views) = table.dropped_views() {
                awaited.extend(views.iter().map(|view| view.id.0).chain([id.0]));
            }
        }
        let all = [self.0.to_vec(), dropped_in_order(at, before, &in_use)].concat();
        let mut waiting = Vec::new();
        for (nth, cascaded) in all.into_iter().enumerate() {
            // Without its schema, the view's name would be one in `public`.
            if before.split(&cascaded.name).0 != after.split(&cascaded.name).0 {
                continue;
            }
            let mut absent = cascaded.sources.values().filter(|id| !in_use.contains(id)).peekable();
            if absent.peek().is_none() {
                // One that has only just been dropped was dropped by itself.
                if nth < self.0.len() {
                    in_use.extend(cascaded.put_back(after));
                }
            } else if absent.all(|id| awaited.contains(id)) {
                awaited.insert(cascaded.view.id.0);
                waiting.push(cascaded);
            }
        }
        let mut bytes = 0;
        let one_too_many = waiting.iter().rposition(|it| {
            bytes += it.bytes();
            bytes > MOST_BYTES
        });
        self.0 = waiting.split_off(one_too_many.map_or(0, |at| at + 1)).into();
    }
}

/// The plain views of a catalog that are no longer in use, each after those among them that it may read.
fn dropped_in_order(
    at: Snapshot,
    before: &Catalog,
    in_use: &BTreeSet<u32>,
) -> Vec<Arc<CascadedView>> {
    let relations = before.relation_ids();
    let dropped = before.plain_views.iter().filter(|(_, view)| !in_use.contains(&view.id.0));
    let mut left = BTreeMap::from_iter(dropped.map(|(name, view)| {
        // To search the whole text for each name of a large catalog would hold up the ledger.
        let words = BTreeSet::from_iter(words_of(&view.stamp()));
        let sources = relations.iter().filter(|(it, _)| {
            **it != name && words_of(it).all(|word| words.contains(&word)) && view.may_read(it)
        });
        let cascaded = CascadedView {
            name: name.clone(),
            view: view.clone(),
            notes: before.notes.get(&view.id.0).cloned(),
            sources: sources.map(|(&name, &id)| (name.into(), id)).collect(),
            last_seen: at.previous(),
        };
        (view.id.0, cascaded)
    }));
    let mut ordered = Vec::new();
    while let Some(&oldest) = left.keys().next() {
        let is_ready = |it: &&CascadedView| it.sources.values().all(|id| !left.contains_key(id));
        let next = left.values().find(is_ready).map_or(oldest, |it| it.view.id.0);
        let mut next = left.remove(&next).expect("it was just found");
        // Views never read each other in a circle. The older one only has a column of that name.
        next.sources.retain(|_, id| !left.contains_key(id));
        ordered.push(next.into());
    }
    ordered
}

fn words_of(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|sign: char| !sign.is_ascii_alphanumeric());
    words.filter(|word| !word.is_empty()).map(str::to_ascii_lowercase)
}

impl CascadedView {
    /// Gives its id, unless its name is taken, or a name or a column of its sources has changed.
    fn put_back(&self, catalog: &mut Catalog) -> Option<u32> {
        let relations = catalog.relation_ids();
        let is_unchanged = |(name, id): (&String, &u32)| {
            relations.get(&**name) == Some(id)
                && catalog.tables.get(&TableId(*id)).is_none_or(|table| {
                    let now = table.spec.columns.iter().map(|column| &*column.name);
                    now.eq(table.column_names_at(self.last_seen))
                })
        };
        if relations.contains_key(&*self.name) || !self.sources.iter().all(is_unchanged) {
            return None;
        }
        catalog.plain_views.insert(self.name.clone(), self.view.clone());
        catalog.notes.extend(self.notes.clone().map(|notes| (self.view.id.0, notes)));
        Some(self.view.id.0)
    }

    fn bytes(&self) -> usize {
        let names = self.sources.keys().chain([&self.name]).map(|name| 64 + name.len());
        names.sum::<usize>()
            + self.view.select.len()
            + self.notes.as_ref().map_or(0, |it| it.bytes())
    }
}
