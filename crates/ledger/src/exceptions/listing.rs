//! All the exceptions of some partitions, for a worker that has started or has missed some changes.
//!
//! The directory is not in the order of partitions, so a listing takes a pass over it, which goes a page at a
//! time. A replica reads one page for all the workers that wait for it, and the hindmost come first. Hundreds that
//! start at once thus soon go in step, and take a few passes.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::Budget;
use tallyfold_model::{
    Code, Error, KeyFingerprint, Owners, PartitionId, Result, Snapshot, TableId, Version,
};
use tokio::sync::oneshot;

use super::{EXCEPTION_BYTES, names_any};
use crate::{cluster::message, node::Node, rules::LogPosition, storage::View};

/// A worker's page has about 100 KB at most, so that it crosses a slow link in time.
const MOST_KEYS_A_PAGE: usize = 4096;
/// The pages of one read together take this share of [`crate::Config::exceptions_bytes`].
const READ_ONE_IN: usize = 8;

pub(crate) type Listed = Vec<(KeyFingerprint, Owners)>;
/// Some exceptions, and the fingerprint from which there may be more.
type Page = (Listed, Option<KeyFingerprint>);

/// Asks for all at once, as workers do until version 13 is active. It is refused if they do not fit.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListExceptions {
    pub table: TableId,
    pub partitions: Vec<PartitionId>,
    /// Each key is listed as of this snapshot or a later one, up to the position in the reply.
    pub at_least: Snapshot,
}
message!(ListExceptions => (Listed, LogPosition), 179, Ledger, cancellable: true, {
    const SINCE: Version = Version::V12;
});

/// Asks for the page that begins at a fingerprint.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListExceptionsFrom(pub ListExceptions, pub KeyFingerprint);
message!(ListExceptionsFrom => (Page, LogPosition), 187, Ledger, cancellable: true, {
    const SINCE: Version = Version::V13;
});

/// The requests that wait for a page.
pub(crate) struct Listings {
    waiting: Mutex<BTreeMap<TableId, Vec<Waiting>>>,
    reading: tokio::sync::Mutex<()>,
    /// For the replies to [`ListExceptions`].
    whole_lists: Budget,
}

impl Listings {
    pub fn within(whole_lists: Budget) -> Self {
        Self { waiting: Mutex::default(), reading: Default::default(), whole_lists }
    }
}

struct Waiting {
    partitions: Vec<PartitionId>,
    from: KeyFingerprint,
    tell: oneshot::Sender<Result<Page>>,
}

pub(crate) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, ListExceptionsFrom(wanted, from)| async move {
        Ok((page(&node, &wanted, from).await?, node.state(|state| state.timeline_ids.newest())))
    });
    node.serve(|node, _, wanted: ListExceptions| async move {
        let mut grant = node.listings.whole_lists.empty_reservation();
        let (mut listed, mut next) = (Listed::new(), Some(KeyFingerprint(0)));
        while let Some(from) = next {
            let some;
            (some, next) = page(&node, &wanted, from).await?;
            listed.extend(some);
            let bytes = listed.len() * EXCEPTION_BYTES;
            if !grant.try_resize(bytes, 0) {
                let fits_alone = bytes <= grant.budget().total_bytes();
                let code = if fits_alone { Code::Overloaded } else { Code::TooLarge };
                return Err(Error::new(code, "the exceptions do not fit this node's memory"));
            }
        }
        Ok((listed, node.state(|state| state.timeline_ids.newest())))
    });
}

async fn page(node: &Arc<Node>, wanted: &ListExceptions, from: KeyFingerprint) -> Result<Page> {
    node.reached(wanted.at_least).await;
    let (tell, told) = oneshot::channel();
    let waiting = Waiting { partitions: wanted.partitions.clone(), from, tell };
    node.listings.waiting.lock().entry(wanted.table).or_default().push(waiting);
    // Others wait for the read too, so it must outlast this call. Each read answers at least one request.
    node.host.spawn(read_pages(node.clone(), wanted.table));
    told.await.map_err(|_| Error::unavailable("this node is stopping"))?
}

async fn read_pages(node: Arc<Node>, table: TableId) {
    let _turn = node.listings.reading.lock().await;
    let mut all = node.listings.waiting.lock().remove(&table).unwrap_or_default();
    all.retain(|it| !it.tell.is_closed());
    let Some(first) = all.iter().map(|it| it.from).min() else { return };
    let mut wanted_from = BTreeMap::<_, Vec<_>>::new();
    for Waiting { partitions, from, .. } in &all {
        partitions.iter().for_each(|&it| wanted_from.entry(it).or_default().push(*from));
    }
    let hindmost = all.iter().filter(|it| it.from == first).count();
    let most = node.config.exceptions_bytes / READ_ONE_IN / EXCEPTION_BYTES;
    let most = most.clamp(1, hindmost * MOST_KEYS_A_PAGE);
    let read = move |view: &View| {
        view.exceptions(table, first, most, |key, owners| {
            let askers = owners.tenures().filter_map(|(_, owner)| wanted_from.get(&owner));
            askers.flatten().filter(|&&from| from <= key).count()
        })
    };
    let read = node.read_directory(table, read).await;
    for waiting in all {
        let page = match &read {
            Ok((_, Some(next))) if *next <= waiting.from => {
                node.listings.waiting.lock().entry(table).or_default().push(waiting);
                continue;
            }
            Ok((listed, next)) => Ok(waiting.share_of(listed, *next)),
            Err(error) => Err(error.clone()),
        };
        waiting.tell.send(page).ok();
    }
}

impl Waiting {
    fn share_of(&self, listed: &Listed, next: Option<KeyFingerprint>) -> Page {
        let mut own =
            listed.iter().filter(|it| self.from <= it.0 && names_any(&it.1, &self.partitions));
        (own.by_ref().take(MOST_KEYS_A_PAGE).cloned().collect(), own.next().map(|it| it.0).or(next))
    }
}
