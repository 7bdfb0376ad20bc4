//! Keeps a directory ready for each column that a rollup counts, before anyone asks.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyfold_model::{Catalog, Code, Result, Table};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    gateway::{Shared, Stats},
    worker::RollupPlan,
};

/// The pause between censuses while they find new values, and while they do not. In between, a
/// question that meets new values takes its own.
const BUSY_PAUSE: Duration = Duration::from_secs(1);
const QUIET_PAUSE: Duration = Duration::from_secs(30);
/// Questions wait for a census, and one of its calls may have been lost. The partitions that have
/// answered by then stay registered.
const CENSUS_TIMEOUT: Duration = Duration::from_secs(3);
/// After a start, the first censuses are waited for this long.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(20);

pub async fn run(gateway: Arc<Shared>) {
    // A restarted gateway has forgotten its directories, and is no good to a dashboard without them.
    let warm_up = async {
        gateway.ledger.newest().await.ok();
        for (table, column) in counted_columns(&gateway, &gateway.ledger.catalog()) {
            while timeout(CENSUS_TIMEOUT, count(&gateway, &table, column)).await.is_err() {}
        }
    };
    timeout(WARM_UP_TIMEOUT, warm_up).await.ok();
    gateway.is_warm.send_replace(true);

    let (mut catalog, mut counted) = (Arc::<Catalog>::default(), Vec::new());
    let mut quiet_until = BTreeMap::new();
    loop {
        sleep(BUSY_PAUSE).await;
        if catalog.version != gateway.ledger.catalog().version {
            catalog = gateway.ledger.catalog();
            counted = counted_columns(&gateway, &catalog);
            gateway.directories.retain(|table| catalog.tables.contains_key(&table));
            quiet_until.clear();
        }
        for (at, (table, column)) in counted.iter().enumerate() {
            if quiet_until.get(&at).is_none_or(|until| Instant::now() >= *until)
                && let Ok(Ok(true)) = timeout(CENSUS_TIMEOUT, count(&gateway, table, *column)).await
            {
                quiet_until.insert(at, Instant::now() + QUIET_PAUSE);
            }
        }
    }
}

fn counted_columns(gateway: &Shared, catalog: &Catalog) -> Vec<(Arc<Table>, usize)> {
    let of_view = |view: &Arc<tallyfold_model::View>| {
        let table = catalog.tables.get(&view.table)?;
        let rollup = RollupPlan::new(&gateway.planner, view, table).ok()?;
        let columns =
            rollup.groups.grouping.needs.iter().filter_map(|it| it.counted_column(&table.spec));
        Some(columns.map(|column| (table.clone(), column)).collect::<Vec<_>>())
    };
    catalog.views.values().filter_map(of_view).flatten().collect()
}

/// Takes a census, and says whether there was one to take that found nothing new.
async fn count(gateway: &Shared, table: &Table, column: usize) -> Result<bool> {
    let Shared { ledger, tree, directories, .. } = gateway;
    let shards = ledger.shards(table.id, ledger.applied())?;
    let directory = directories.get(table, column, &shards, shards.len() > 1);
    let Some(directory) = directory else { return Ok(false) };
    let (before, stats) = (directory.register.lock().counts(), Stats::default());
    match directory.take_census(tree, ledger, &shards.iter().collect::<Vec<_>>(), &stats).await {
        Err(error) if error.code == Code::Conflict => directories.give_up(&directory, &shards),
        outcome => drop(outcome?),
    }
    Ok(!stats.costs().edges.is_empty() && directory.register.lock().counts() == before)
}
