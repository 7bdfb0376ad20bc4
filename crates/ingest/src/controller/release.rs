//! Releases the claims of keys whose last row has been erased, or has expired.
//!
//! The ledger sees no rows, so a holder is asked which of a shard's keys it has none of. Those are
//! doubted and fenced, the holder is asked about the batches that have come meanwhile, and the keys that
//! are still absent are vacated. Every step may be repeated, so a new leader simply begins again.
//!
//! A key may have been handed over to a partition that has no row of it yet. An erasure calls for no search
//! there, so the keys that it has taken are looked for at their other owners too.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Host, Watchdog, rest};
use tallyfold_ledger::{Arrival, KeyChange, KeySearch, Ledger};
use tallyfold_model::{Error, KeyFingerprint, Result, Shard, Snapshot, Span, TableId};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::Instant;

use super::key_lists::KeyLists;
use crate::{
    copies::holders, intake::KEYS_IN_A_COMMAND, long_calls::call_until_answered,
    table_tasks::TableTasks,
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Expiry may call for a search every second, which then takes only one part in so many of the time.
const SEARCHING_ONE_PART_IN: u32 = 10;

/// Asks a holder which of some keys no row has in a span of batches, whether that row counts or not.
/// That reads the series of all the shard's tiles, so it is a [long call](crate::long_calls).
#[derive(Serialize, Deserialize)]
pub struct ListAbsent {
    pub shard: Shard,
    pub span: Span,
    /// How many batches the shard has at the span's end.
    pub batches: u64,
    pub keys: Vec<KeyFingerprint>,
}

impl Request for ListAbsent {
    type Reply = Vec<KeyFingerprint>;
    const METHOD: Method = Method { id: 174, purpose: Purpose::Maintenance, cancellable: true };
}

/// For each shard that is still to be searched, the `due` of the last search that this node has ended
/// there while it leads. The ledger keeps only the newest `due`, which steady removals keep moving on.
#[derive(Clone, Default)]
pub struct Searched(Arc<Mutex<BTreeMap<Shard, Snapshot>>>);

impl Searched {
    /// Whether a shard has been searched for the keys that it lost through a snapshot.
    pub fn covers(&self, shard: Shard, through: Snapshot) -> bool {
        self.0.lock().get(&shard).is_some_and(|&due| through <= due)
    }
}

/// Runs on every node that keeps the ledger, and acts only on its leader. Each table has its own task,
/// so that a long search in one delays no erasure of another.
pub async fn keep_releasing(host: Host, net: Net, ledger: Ledger, searched: Searched) {
    let pause = host.erasure_pause(LOOK_EVERY);
    let mut tasks =
        TableTasks::on(host.clone(), "the claims of keys that have left {table} are not released");
    loop {
        rest(pause).await;
        let is_leader = ledger.leader() == Some(net.me());
        let due = if is_leader { ledger.key_searches() } else { Vec::new() };
        searched.0.lock().retain(|&shard, _| due.iter().any(|search| search.shard == shard));
        tasks.start(due.iter().map(|search| search.shard.table), |table, watchdog| {
            search_table(
                (host.clone(), net.clone(), ledger.clone()),
                table,
                searched.clone(),
                watchdog,
                pause,
            )
        });
    }
}

/// Makes the searches that are due in a table, and then rests. Both give way to one that an erasure awaits.
async fn search_table(
    (host, net, ledger): (Host, Net, Ledger),
    table: TableId,
    searched: Searched,
    watchdog: Watchdog,
    pause: Duration,
) {
    let due = || ledger.key_searches().into_iter().filter(|search| search.shard.table == table);
    let is_awaited = || due().any(|search| search.erasure.is_some());
    // Lists with an erased key must not outlast the searches that its erasure awaits.
    let is_put_off = |it: &KeySearch| it.erasure.is_none() && is_awaited();
    let mut searches = Vec::from_iter(due().filter(|search| !is_put_off(search)));
    let (began, mut failure, mut next) = (Instant::now(), None, Some(KeyFingerprint(0)));
    while let Some(from) = next.filter(|_| !searches.is_empty()) {
        let partitions = searches.iter().map(|search| search.shard.partition).collect();
        let lists = KeyLists::read(&host, &ledger, (table, partitions), from).await;
        let Ok(mut lists) = lists.map_err(|error| failure = Some(error)) else { break };
        next = lists.rest;
        for search @ KeySearch { shard, due, .. } in std::mem::take(&mut searches) {
            if ledger.leader() != Some(net.me()) || is_put_off(&search) {
                continue;
            }
            let releasing = release((&host, &net, &ledger), search, &mut lists);
            match Arrival::Awaited.scope(releasing).await {
                Ok(()) if next.is_some() => searches.push(search),
                Ok(()) => _ = searched.0.lock().insert(shard, due),
                Err(error) => failure = Some(error.at(format!("partition {}", shard.partition))),
            }
        }
    }
    watchdog.note(failure.as_ref().map(Error::for_log));
    let rested = began + began.elapsed() * SEARCHING_ONE_PART_IN;
    while Instant::now() < rested && !is_awaited() {
        rest(pause).await;
    }
}

async fn release(
    (host, net, ledger): (&Host, &Net, &Ledger),
    KeySearch { shard, due, erasure }: KeySearch,
    lists: &mut KeyLists,
) -> Result<()> {
    while let Some(keys) = lists.take(host, shard.partition).await? {
        let (keys, searched) = absent(net, ledger, shard, Snapshot::EMPTY, keys).await?;
        // The search of another shard may have released some since they were listed.
        let mut by_owner = ledger.by_owner(shard.table, keys).await?;
        let own = by_owner.remove(&shard.partition).unwrap_or_default();
        // The other owners come first, since a new leader finds the keys only while this shard has them.
        for (partition, keys) in by_owner.into_iter().filter(|_| erasure.is_some()) {
            let other = Shard { partition, ..shard };
            let found = absent(net, ledger, other, Snapshot::EMPTY, keys).await?;
            vacate(net, ledger, other, found).await?;
        }
        vacate(net, ledger, shard, (own, searched)).await?;
    }
    if lists.rest.is_none() {
        ledger.change_keys(shard.table, KeyChange::Searched(shard.partition, due)).await?;
    }
    Ok(())
}

/// Has a shard give up some keys that were [`absent`] through a snapshot, unless they have rows by now.
async fn vacate(
    net: &Net,
    ledger: &Ledger,
    shard: Shard,
    (keys, searched): (Vec<KeyFingerprint>, Snapshot),
) -> Result<()> {
    if keys.is_empty() {
        return Ok(());
    }
    let Shard { table, partition } = shard;
    for keys in keys.chunks(KEYS_IN_A_COMMAND) {
        ledger.change_keys(table, KeyChange::Doubt(keys.to_vec())).await?;
    }
    let fence = ledger.change_keys(table, KeyChange::Fence(partition)).await?;
    let (keys, _) = absent(net, ledger, shard, searched, keys).await?;
    for keys in keys.chunks(KEYS_IN_A_COMMAND) {
        ledger
            .change_keys(table, KeyChange::Vacate { partition, keys: keys.to_vec(), fence })
            .await?;
    }
    Ok(())
}

/// Those of some keys that no batch has from after a snapshot through the one that is returned, which is
/// as far as this replica has come.
async fn absent(
    net: &Net,
    ledger: &Ledger,
    shard: Shard,
    after: Snapshot,
    keys: Vec<KeyFingerprint>,
) -> Result<(Vec<KeyFingerprint>, Snapshot)> {
    let through = ledger.head().snapshot;
    let statuses = ledger.shards(shard.table, through)?;
    let status = statuses.iter().find(|status| status.partition == shard.partition);
    let Some(status) = status.filter(|status| after < status.changed && !keys.is_empty()) else {
        return Ok((keys, through));
    };
    let span = Span { after, through: status.changed };
    let request = ListAbsent { shard, span, batches: status.batches, keys };
    let mut failure = Error::unavailable("it has no holder");
    for holder in holders(net, &ledger.layout(), shard) {
        match call_until_answered(net, holder, &request).await {
            Ok(absent) => return Ok((absent, through)),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}
