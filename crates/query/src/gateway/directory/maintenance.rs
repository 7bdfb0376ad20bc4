//! Keeps a directory ready for each column that a rollup counts, before anyone asks. It also saves
//! all directories, and replaces those that are full of expired keys or may have erased ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyfold_host::rest;
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{Catalog, Code, Result, Snapshot, Table, TableId, View};
use tokio::time::{Instant, sleep, timeout};

use super::{Directory, all::may_be_stored, run::RunStore, stored};
use crate::{
    error::contained,
    gateway::{Shared, Stats},
    tuning::directory::{
        BUSY_PAUSE, DIRECTORY_REFRESH_TIMEOUT, QUIET_PAUSE, SAVE_PAUSE, WARM_UP_TIMEOUT,
    },
    worker::RollupPlan,
};

pub async fn run(gateway: Arc<Shared>) {
    // A gateway is no good to a dashboard until its directories have caught up.
    let warm_up = async {
        gateway.ledger.newest().await.ok();
        for (table, column) in counted_columns(&gateway, &gateway.ledger.catalog()) {
            while timeout(DIRECTORY_REFRESH_TIMEOUT, count(&gateway, &table, column)).await.is_err()
            {
            }
        }
    };
    timeout(WARM_UP_TIMEOUT, contained(warm_up)).await.ok();
    gateway.is_warm.send_replace(true);
    tokio::join!(biased; despite_panics(|| keep_counting(&gateway)), despite_panics(|| keep_saving(&gateway)));
}

async fn despite_panics<F: Future>(maintenance: impl Fn() -> F) {
    while contained(maintenance()).await.is_err() {
        tracing::warn!("the maintenance of key directories has panicked, and begins again");
        sleep(QUIET_PAUSE).await;
    }
}

async fn keep_counting(gateway: &Shared) {
    let mut catalog = Arc::<Catalog>::default();
    let mut counted = Vec::new();
    let mut quiet_until = BTreeMap::new();
    loop {
        rest(BUSY_PAUSE).await;
        if catalog.version != gateway.ledger.catalog().version {
            catalog = gateway.ledger.catalog();
            counted = counted_columns(gateway, &catalog);
            gateway.directories.retain(|table| catalog.tables.contains_key(&table));
            quiet_until.clear();
        }
        for (at, (table, column)) in counted.iter().enumerate() {
            if quiet_until.get(&at).is_none_or(|until| Instant::now() >= *until)
                && let Ok(Ok(true)) =
                    timeout(DIRECTORY_REFRESH_TIMEOUT, count(gateway, table, *column)).await
            {
                quiet_until.insert(at, Instant::now() + QUIET_PAUSE);
            }
        }
    }
}

async fn keep_saving(gateway: &Shared) {
    let mut swept = None;
    loop {
        let catalog = gateway.ledger.catalog();
        let tables = catalog.tables.keys().copied();
        let kept =
            BTreeSet::from_iter(tables.filter(|&table| may_be_stored(&gateway.ledger, table)));
        let now = Some((catalog.version, kept.clone()));
        if catalog.version > Default::default() && now != swept {
            let mut erased = gateway.directories.erased.lock().await;
            erased.retain(|table, _| catalog.tables.contains_key(table));
            let sweep = stored::retain(&gateway.tree.host, move |table| kept.contains(&table));
            swept = sweep.await.ok().and(now);
        }
        sleep(SAVE_PAUSE).await;
        for directory in gateway.directories.in_use() {
            let directory = renewed(gateway, directory).await;
            if let Err(error) = save(gateway, &directory).await {
                tracing::debug!(%error, "a key directory cannot be saved");
            }
        }
        let stores = gateway.directories.run_stores_to_sweep();
        if !stores.is_empty() {
            gateway.tree.host.io(move || stores.iter().try_for_each(RunStore::sweep)).await.ok();
        }
    }
}

async fn save(gateway: &Shared, directory: &Directory) -> Result<()> {
    let Shared { ledger, directories, .. } = gateway;
    let _disk = directories.erased.lock().await;
    let is_in_use = directories.in_use().iter().any(|it| it.id == directory.id);
    match is_in_use && may_be_stored(ledger, directory.subject.table) {
        true => directory.save().await,
        false => Ok(()),
    }
}

/// Drops a table's directories if an erasure has begun since they were last dropped, since a small
/// number is its own fingerprint. Gives the last removal whose keys they are without.
pub async fn erase(gateway: &Shared, table: TableId) -> Result<Snapshot> {
    let mut erased = gateway.directories.erased.lock().await;
    // A partition that was held back has gone on listing its keys, until a later order.
    let removals = gateway.ledger.removals(table).state().unwrap_or_default();
    if erased.get(&table).is_none_or(|order| *order < removals.erasing_since) {
        // The files go first, or a new directory might be filled from them.
        stored::retain(&gateway.tree.host, move |other| other != table).await?;
        gateway.directories.retain(|other| other != table);
        erased.insert(table, removals.erasing_since);
    }
    Ok(removals.erasing)
}

/// A directory only ever adds keys. Once too many of them have expired, another is filled beside it
/// and takes its place. Each key is thus sent a bounded number of times for each that expires.
/// The same goes for one in which a lookup has found damage.
async fn renewed(gateway: &Shared, old: Arc<Directory>) -> Arc<Directory> {
    if !old.register.lock().is_stale() && old.setback.get().is_none() {
        return old;
    }
    let new = gateway.directories.successor(&old);
    let Shared { ledger, tree, directories, .. } = gateway;
    let Ok(shards) = shards_now(gateway, old.subject.table) else { return old };
    let all = Vec::from_iter(&shards);
    let stats = Stats::default();
    let directory_refresh = loop {
        if let Ok(directory_refresh) =
            timeout(DIRECTORY_REFRESH_TIMEOUT, new.refresh_directory(tree, ledger, &all, &stats))
                .await
        {
            break directory_refresh;
        }
    };
    match directory_refresh {
        // The partitions that were out of reach register when a query next needs them.
        Ok(_) if directories.replace(&old, &new) => return new,
        Err(error) if error.code == Code::Conflict => directories.give_up(&old, &shards),
        _ => {}
    }
    old
}

/// Makes the directory of a column that lookups go by.
pub async fn make(gateway: Arc<Shared>, table: Arc<Table>, column: usize) -> Result<()> {
    let Ok(_alone) = gateway.directories.making.try_lock() else { return Ok(()) };
    // The first may give way to a narrower one.
    for _ in 0..2 {
        while !gateway.directories.has_tried(table.id, column, &shards_now(&gateway, table.id)?)
            && timeout(DIRECTORY_REFRESH_TIMEOUT, count(&gateway, &table, column)).await.is_err()
        {
        }
    }
    Ok(())
}

fn shards_now(gateway: &Shared, table: TableId) -> Result<Vec<ShardStatus>> {
    gateway.ledger.shards(table, gateway.ledger.applied())
}

fn counted_columns(gateway: &Shared, catalog: &Catalog) -> Vec<(Arc<Table>, usize)> {
    let of_view = |view: &Arc<View>| {
        let table = catalog.tables.get(&view.table)?;
        let rollup = RollupPlan::new(&gateway.planner, view, table, catalog).ok()?;
        let columns = rollup.counted_columns().flatten();
        Some(Vec::from_iter(columns.map(|column| (table.clone(), column))))
    };
    catalog.views.values().filter_map(of_view).flatten().collect()
}

/// Takes a directory refresh, and says whether there was one to take that found nothing new.
async fn count(gateway: &Shared, table: &Table, column: usize) -> Result<bool> {
    let Shared { ledger, tree, directories, .. } = gateway;
    let shards = shards_now(gateway, table.id)?;
    let directory = directories.get(table, column, &shards, shards.len() > 1);
    let Some(directory) = directory else { return Ok(false) };
    let before = directory.register.lock().counts();
    let stats = Stats::default();
    match directory.refresh_directory(tree, ledger, &Vec::from_iter(&shards), &stats).await {
        Err(error) if error.code == Code::Conflict => directories.give_up(&directory, &shards),
        outcome => drop(outcome?),
    }
    Ok(!stats.costs().edges.is_empty() && directory.register.lock().counts() == before)
}
