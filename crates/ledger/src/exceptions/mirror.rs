//! A worker's copy of the exceptions that name its partitions, as of its feed's last page.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use tallyfold_model::{Catalog, KeyFingerprint, Owners, PartitionId, Snapshot, TableId};

use super::{ExceptionNews, names_any};

#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug, PartialEq, Eq, Hash))]
pub(crate) struct Mirror {
    /// There is none until a page has had news of exceptions.
    through: Option<Snapshot>,
    held: Vec<PartitionId>,
    tables: BTreeMap<TableId, Mirrored>,
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug, PartialEq, Eq))]
struct Mirrored {
    owners: FxHashMap<KeyFingerprint, Owners>,
    last_loss: Snapshot,
    /// Given while a listing is awaited: since when, and the keys that the feed has brought meanwhile.
    listing: Option<(Snapshot, FxHashSet<KeyFingerprint>)>,
}

/// All the exceptions of a table that name a partition of this worker's.
pub struct Exceptions<'a> {
    /// The snapshot at which they stand.
    pub through: Snapshot,
    /// Those partitions.
    pub held: &'a [PartitionId],
    /// No key has left one of them altogether since this snapshot.
    pub last_loss: Snapshot,
    owners: &'a FxHashMap<KeyFingerprint, Owners>,
}

impl Exceptions<'_> {
    /// The owners of a key, if it is among them.
    pub fn owners(&self, key: KeyFingerprint) -> Option<&Owners> {
        self.owners.get(&key)
    }
}

impl Mirror {
    /// Takes the news of a page that goes on from the snapshot `seen`.
    pub fn advance(
        &mut self,
        (seen, through): (Option<Snapshot>, Snapshot),
        held: Vec<PartitionId>,
        new_catalog: Option<&Catalog>,
        news: ExceptionNews,
    ) {
        let goes_on = seen.is_some() && seen == self.through && held == self.held;
        let Some(changes) = news.filter(|_| goes_on) else {
            *self = Self { through: Some(through), held, tables: BTreeMap::new() };
            return;
        };
        if let Some(catalog) = new_catalog {
            self.tables.retain(|table, _| catalog.tables.contains_key(table));
            // All the changes of a table that is younger than the last page are in this one.
            let new = catalog.tables.values().filter(|it| seen < Some(it.created));
            let new = new.filter(|table| table.spec.key_time_column().is_some());
            self.tables.extend(new.map(|table| (table.id, Mirrored::default())));
        }
        for (table, key, after) in changes {
            if let Some(mirrored) = self.tables.get_mut(&table) {
                mirrored.change(through, &held, key, after);
            }
        }
        self.through = Some(through);
    }

    /// How many keys it has.
    pub fn keys(&self) -> usize {
        self.tables.values().map(Mirrored::keys).sum()
    }

    /// Forgets its largest tables until at most so many keys are left.
    pub fn shrink_to(&mut self, most_keys: usize) {
        while self.keys() > most_keys
            && let Some((&largest, _)) = self.tables.iter().max_by_key(|(_, it)| it.keys())
        {
            self.forget(largest);
        }
    }

    pub fn forget(&mut self, table: TableId) {
        self.tables.remove(&table);
    }

    pub fn through(&self) -> Option<Snapshot> {
        self.through
    }

    /// Nothing is given unless the table's exceptions are all here.
    pub fn of(&self, table: TableId) -> Option<Exceptions<'_>> {
        let Mirrored { owners, last_loss, .. } =
            self.tables.get(&table).filter(|it| it.listing.is_none())?;
        Some(Exceptions { through: self.through?, held: &self.held, last_loss: *last_loss, owners })
    }

    /// Begins to keep a table's changes. It gives the least snapshot that its listing must have, and the
    /// partitions to be listed.
    pub fn await_listing(&mut self, table: TableId) -> Option<(Snapshot, Vec<PartitionId>)> {
        let since = self.through?;
        let listing = Some((since, FxHashSet::default()));
        self.tables.insert(table, Mirrored { last_loss: since, listing, ..Mirrored::default() });
        Some((since, self.held.clone()))
    }

    /// Whether a listing that was begun at a snapshot would still be taken.
    pub fn awaits_listing(&self, table: TableId, since: Snapshot) -> bool {
        self.tables.get(&table).and_then(|it| it.listing.as_ref()).is_some_and(|it| it.0 == since)
    }

    /// Takes the listing that has been awaited since a snapshot. The feed must have come as far as the listing,
    /// so that it has brought every key whose owners may differ from the listed ones.
    pub fn complete(
        &mut self,
        table: TableId,
        since: Snapshot,
        listed: impl IntoIterator<Item = (KeyFingerprint, Owners)>,
    ) {
        if let Some(mirrored) = self.tables.get_mut(&table)
            && let Some((_, changed)) = mirrored.listing.take_if(|it| it.0 == since)
        {
            mirrored.owners.extend(listed.into_iter().filter(|(key, _)| !changed.contains(key)));
        }
    }
}

impl Mirrored {
    fn keys(&self) -> usize {
        self.owners.len() + self.listing.as_ref().map_or(0, |(_, changed)| changed.len())
    }

    fn change(
        &mut self,
        at: Snapshot,
        held: &[PartitionId],
        key: KeyFingerprint,
        after: Option<Owners>,
    ) {
        let is_lost = |(_, owner)| {
            held.contains(&owner) && after.as_ref().is_none_or(|it| !names_any(it, &[owner]))
        };
        // A key is an exception before it is lost, but that is not known until the listing is here.
        let may_be_lost = match (self.owners.remove(&key), &mut self.listing) {
            (Some(before), _) => before.tenures().any(is_lost),
            (None, Some((_, changed))) => {
                changed.insert(key);
                held.iter().any(|&partition| is_lost((i64::MIN, partition)))
            }
            (None, None) => false,
        };
        if may_be_lost {
            self.last_loss = at;
        }
        let after = after.filter(|it| it.sole().is_none() && names_any(it, held));
        self.owners.extend(after.map(|owners| (key, owners)));
    }
}

#[cfg(test)]
impl std::hash::Hash for Mirrored {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        let listing = self.listing.as_ref().map(|(since, changed)| (since, changed.len()));
        (BTreeMap::from_iter(&self.owners), self.last_loss, listing).hash(state);
    }
}
