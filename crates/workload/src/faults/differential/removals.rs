//! Retractions, replacements, `DELETE` and `TRUNCATE`, and what they leave of a snapshot.
//!
//! A listing leaves out whole batches by itself, and is held against the replies. The rows that a
//! `DELETE` takes are worked out here.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use rand::{RngExt, seq::IndexedRandom};
use tallyfold_client::{self as client, Client, Failure};

use super::{
    Chance, PATIENCE, World, code, family, is_passing, now, pick,
    tables::{Identity, Incarnation, Saved},
};
use crate::faults::{
    Promise,
    check::Batch,
    data::{Row, Table},
    primary_key::RowKey,
    query::{Filter, Query},
    sql,
};

/// What has been removed from one table. A snapshot is `None` until the reply has come.
#[derive(Default)]
pub struct Removals {
    retracted: BTreeMap<Identity, Option<u64>>,
    /// Each with its filters. A `TRUNCATE` has none.
    deletions: Vec<(Vec<Filter>, Option<u64>)>,
    /// For each of them that has been answered, by its position, the last snapshot that it reaches.
    reaches: BTreeMap<usize, u64>,
    /// In a keyed table, the keys of the rows that counted there and matched. All their versions go, and so do
    /// those that come before the commit and leave the key's row as it was.
    keys: BTreeMap<usize, HashMap<RowKey, Row>>,
}

impl Incarnation {
    pub fn note_retracted(&self, batch: Identity, snapshot: u64) {
        if let Some(removals) = &self.removals {
            removals.lock().retracted.insert(batch, Some(snapshot));
        }
    }

    /// Whether a snapshot does without all of a batch, unless a reply that has yet to come would tell.
    pub fn is_removed(&self, batch: &Saved, snapshot: u64) -> Option<bool> {
        let Some(removals) = &self.removals else { return Some(false) };
        let Removals { retracted, deletions, .. } = &*removals.lock();
        let truncations = deletions.iter().filter(|(filters, _)| filters.is_empty());
        let truncations =
            truncations.map(|(_, at)| *at).filter(|at| at.is_none_or(|at| batch.snapshot < at));
        let all = Vec::from_iter(truncations.chain(retracted.get(&batch.identity).copied()));
        let is_removed = all.iter().flatten().any(|&at| at <= snapshot);
        (is_removed || !all.contains(&None)).then_some(is_removed)
    }

    pub fn has_removals_by(&self, snapshot: u64) -> bool {
        self.removals.as_ref().is_some_and(|removals| {
            let Removals { retracted, deletions, .. } = &*removals.lock();
            let all = retracted.values().chain(deletions.iter().map(|(_, at)| at));
            all.flatten().any(|&at| at <= snapshot)
        })
    }

    /// What is left of a snapshot's batches by the first `count` deletions, and by the primary key.
    fn counting(&self, mut batches: Vec<Batch>, snapshot: u64, count: usize) -> Vec<Batch> {
        if let Some(removals) = &self.removals {
            let Removals { deletions, reaches, keys, .. } = &*removals.lock();
            let deletions = deletions[..count].iter().enumerate();
            for (nth, (filters, at)) in deletions.filter(|(_, (_, at))| *at <= Some(snapshot)) {
                for batch in batches
                    .iter_mut()
                    .filter(|it| it.snapshot <= reaches[&nth] || Some(it.snapshot) < *at)
                {
                    let was_counted = batch.snapshot <= reaches[&nth];
                    let is_taken = |row: &Row| match self.key.zip(keys.get(&nth)) {
                        Some((key, deleted)) => deleted.get(&key.of(row)).is_some_and(|counted| {
                            was_counted || counted == row || key.outranks(counted, row)
                        }),
                        None => was_counted && filters.iter().all(|filter| filter.holds(row)),
                    };
                    batch.rows = batch.rows.iter().filter(|row| !is_taken(row)).copied().collect();
                }
            }
        }
        self.key.inspect(|key| key.keep_winners(&mut batches));
        batches
    }

    /// Whether a batch that is to be removed may rightly be gone already.
    pub fn excuses(&self, failure: &Failure) -> bool {
        let has_no_filters = |(filters, _): &(Vec<Filter>, _)| filters.is_empty();
        match code(failure) {
            "unknown_batch" => self.retention.is_some(),
            "conflict" => {
                self.removals.iter().any(|it| it.lock().deletions.iter().any(has_no_filters))
            }
            _ => false,
        }
    }
}

impl World {
    /// At times picks one of a producer's batches, and retracts it or gives its number to be replaced.
    pub(super) async fn correct_something(
        &self,
        table: &Arc<Incarnation>,
        producer: &str,
        chance: &mut Chance,
    ) -> Option<u64> {
        // Most turns have no removal, so that caches grow warm before the next.
        let removals = table
            .removals
            .as_ref()
            .filter(|_| self.turn() % 3 == 1 && chance.random_ratio(1, 4))?;
        let mut own = Vec::from_iter(table.saved.lock().iter().map(|saved| saved.identity.clone()));
        own.retain(|batch| batch.0 == producer && !removals.lock().retracted.contains_key(batch));
        let batch = own.choose(chance)?.clone();
        removals.lock().retracted.insert(batch.clone(), None);
        if chance.random_ratio(1, 2) {
            self.count("replacements");
            return Some(batch.1);
        }
        let seq = batch.1;
        let retract = async |client: Client| {
            client
                .with_timeout(Duration::from_secs(3))
                .retract(table.table.name(), producer, seq)
                .await
        };
        match self.insist(chance.random_range(0..3), retract).await {
            _ if !self.is_current(table) => {}
            Ok(snapshot) => {
                table.note_retracted(batch, snapshot);
                self.acknowledge(snapshot);
                self.count("retractions");
            }
            Err(failure) if table.excuses(&failure) => {}
            Err(failure) => {
                self.broken((Promise::Available, format!("retracting {batch:?}: {failure}")))
            }
        }
        None
    }

    /// Runs a `DELETE` or a `TRUNCATE`, once. No table may be dropped meanwhile.
    pub(super) async fn delete_rows(&self, chance: &mut Chance) {
        let table = pick(chance, &Table::ALL);
        let Some(incarnation) = self.catalog.lock().table(table) else { return };
        let Some(removals) = &incarnation.removals else { return };
        let filters =
            (0..pick(chance, &[0, 1, 2, 2, 2, 2, 2, 2, 3, 3])).map(|_| family::filter(chance));
        let query = Query {
            filters: filters.collect(),
            ..pick(chance, &self.families.lock()).query(chance)
        };
        let filters = query.at(now()).filters;
        let (sql, what) = match filters.is_empty() {
            true => (format!("TRUNCATE {}", table.name()), "truncations"),
            false => (sql::delete(table, &filters), "deletions"),
        };
        removals.lock().deletions.push((filters.clone(), None));
        let client = pick(chance, &self.clients).with_timeout(PATIENCE);
        let acknowledged = self.acknowledged.load(Ordering::SeqCst);
        match client.ask(&client::QueryRequest::new(&sql)).await {
            Ok(answer) => {
                let reach = answer.counted_through.unwrap_or(answer.snapshot - 1);
                if !(acknowledged..=answer.snapshot).contains(&reach) {
                    let fault = format!("{sql} reaches {reach}, after {acknowledged} was shown");
                    self.broken((Promise::Removed, fault));
                }
                let last = removals.lock().deletions.len() - 1;
                if let Some(key) = incarnation.key.filter(|_| !filters.is_empty()) {
                    let listing = self.listing(&incarnation, 0, reach).await;
                    let Ok(Some(listing)) = listing.map_err(|fault| self.broken(fault)) else {
                        return self.catalog.lock().disown(table);
                    };
                    let batches = listing.iter().map(|(_, batch)| batch.clone()).collect();
                    let batches = incarnation.counting(batches, reach, last);
                    let rows = batches.iter().flat_map(|batch| batch.rows.iter());
                    let matching = rows.filter(|row| filters.iter().all(|it| it.holds(row)));
                    removals
                        .lock()
                        .keys
                        .insert(last, matching.map(|row| (key.of(row), *row)).collect());
                }
                let mut removals = removals.lock();
                removals.deletions[last].1 = Some(answer.snapshot);
                removals.reaches.insert(last, reach);
                self.acknowledge(answer.snapshot);
                self.count(what);
            }
            Err(failure) if is_passing(&failure) => self.catalog.lock().disown(table),
            Err(failure) => self.broken((Promise::Available, format!("{sql}: {failure}"))),
        }
    }

    /// The rows of a snapshot's batches that count, once every `DELETE` so far has been answered.
    pub(super) async fn undeleted(
        &self,
        table: &Arc<Incarnation>,
        batches: Vec<Batch>,
        snapshot: u64,
    ) -> Option<Vec<Batch>> {
        let Some(removals) = &table.removals else {
            return Some(table.counting(batches, snapshot, 0));
        };
        let count = removals.lock().deletions.len();
        while removals.lock().deletions[..count].iter().any(|(_, at)| at.is_none()) {
            (self.is_current(table) && self.rest(Duration::from_millis(10)).await).then_some(())?;
        }
        Some(table.counting(batches, snapshot, count))
    }
}
