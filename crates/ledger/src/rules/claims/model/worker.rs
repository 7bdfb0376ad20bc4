//! A worker that [proves](crate::exceptions) the key to be its own by its rows. It has the real mirror.
//!
//! Its feed lags behind the ledger, and its store behind the feed, by any length. It may restart at any time
//! with the store as it was, which so is an old disk that may have erased rows.

use tallyfold_model::{Owners, PartitionId, Snapshot, TableId};

use super::{KEY, Routed, Rules, World};
use crate::exceptions::{mirror::Mirror, names_any};

/// The partition that it holds.
pub const OWN: PartitionId = PartitionId(0);
const TABLE: TableId = TableId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// A page of the feed arrives.
    Page,
    /// The store is told what the last page said.
    FeedStore,
    /// It starts anew, gets its first page, and asks for a listing.
    Start,
    /// A replica reads that listing, or it arrives.
    List,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Worker {
    mirror: Mirror,
    /// The key's changes that no page has brought yet.
    news: Vec<Option<Owners>>,
    /// Whether the shard had a row as of the last page.
    had_row: bool,
    /// How far the store has been fed, if it has a row.
    store: Option<Snapshot>,
    listing: Listing,
    /// Whether the shard has been sent a copy. Only the error that rests on this notes it, and so for the next.
    pub has_copy: bool,
    /// Whether the shard has a row that was committed after the key's last change.
    pub has_row_since_change: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Listing {
    #[default]
    None,
    Asked(Snapshot),
    Read {
        since: Snapshot,
        at: Snapshot,
        owners: Option<Owners>,
    },
}

impl Worker {
    pub fn note_change(&mut self, before: Option<&Owners>, after: Option<&Owners>) {
        let is_plain_claim = before.is_none() && after.and_then(Owners::sole).is_some();
        let concerns = before.into_iter().chain(after).any(|it| names_any(it, &[OWN]));
        if before != after && concerns && !is_plain_claim && self.mirror.through().is_some() {
            self.news.push(after.cloned());
        }
        self.has_row_since_change &= before == after;
    }
}

impl World {
    pub(super) fn step_worker(&mut self, step: Step, rules: Rules) {
        let has_row = self.stored.iter().any(|&(_, partition)| partition == OWN);
        let Self { worker, at, directory, .. } = self;
        match step {
            Step::Page if worker.mirror.through().is_none() => {}
            Step::Page => {
                let news = worker.news.drain(..).map(|after| (TABLE, KEY, after)).collect();
                worker.mirror.advance((worker.mirror.through(), *at), vec![OWN], None, Some(news));
                worker.had_row = has_row;
            }
            Step::FeedStore => {
                let fed = worker.mirror.through().map(|through| (worker.had_row, through));
                let fed =
                    if rules == Rules::RowsAheadOfMirror { Some((has_row, *at)) } else { fed };
                worker.store = fed.map_or(worker.store, |(has_row, fed)| has_row.then_some(fed));
            }
            Step::Start => {
                (worker.mirror, worker.news, worker.had_row) =
                    (Mirror::default(), Vec::new(), has_row);
                worker.mirror.advance((None, *at), vec![OWN], None, None);
                worker.mirror.await_listing(TABLE);
                worker.listing = Listing::Asked(*at);
            }
            Step::List => worker.list(*at, directory.get(&KEY), rules),
        }
    }

    /// The row as the worker routes it, unless it must ask.
    pub(super) fn prove(&self, time: i64, rules: Rules) -> Option<Routed> {
        let Worker { mirror, store, has_copy, .. } = &self.worker;
        let exceptions = mirror.of(TABLE)?;
        let is_sound = |fed| exceptions.last_loss <= fed || rules == Rules::ErasedRowsProve;
        let is_proven = store.is_some_and(is_sound) || *has_copy;
        let partition = match exceptions.owners(KEY) {
            Some(owners) => owners.of_new_row(time, false)?,
            None => is_proven.then_some(OWN)?,
        };
        Some(Routed { time, partition, last_cession: exceptions.through, forgotten: None })
    }
}

impl Worker {
    fn list(&mut self, now: Snapshot, owners: Option<&Owners>, rules: Rules) {
        self.listing = match std::mem::take(&mut self.listing) {
            Listing::Asked(since) => {
                let is_left_out = rules == Rules::OnlyNewestExceptions && self.has_row_since_change;
                let is_listed = |it: &&Owners| it.sole().is_none() && names_any(it, &[OWN]);
                let owners = owners.filter(is_listed).filter(|_| !is_left_out).cloned();
                Listing::Read { since, at: now, owners }
            }
            Listing::Read { since, at, owners }
                if Some(at) <= self.mirror.through() || rules == Rules::ListingAheadOfFeed =>
            {
                self.mirror.complete(TABLE, since, owners.map(|owners| (KEY, owners)));
                Listing::None
            }
            waiting => waiting,
        };
    }
}
