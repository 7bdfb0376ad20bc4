//! Expiries that cannot be taken until an operator acts. The leader remembers them, for the cluster's status.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_ledger::Ledger;
use tallyfold_model::{TableId, Version};
use tallyfold_net::{Method, Net, Purpose, Request};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Why the last fold of each table was refused, for as long as that expiry is due.
pub type Refusals = Arc<Mutex<BTreeMap<TableId, String>>>;

#[derive(Serialize, Deserialize)]
struct ListRefusals;

impl Request for ListRefusals {
    type Reply = BTreeMap<TableId, String>;
    const METHOD: Method = Method { id: 182, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V11;
}

pub fn serve(net: &Net) -> Refusals {
    let refusals = Refusals::default();
    net.serve_with(refusals.clone(), |all, _, ListRefusals| async move { Ok(all.lock().clone()) });
    refusals
}

/// One line for each table whose expiry is stuck. A leader that does not answer is a problem of its own.
pub async fn problems(net: &Net, ledger: &Ledger) -> Vec<String> {
    let catalog = ledger.catalog();
    let has_folds = catalog.tables.values().any(|table| table.state_source().is_some());
    let Some(leader) = ledger.leader().filter(|_| has_folds) else { return Vec::new() };
    let refusals = net.call(leader, &ListRefusals, ledger.stretched(TIMEOUT)).await;
    let line = |(table, why)| {
        Some(format!(
            "the rows of {:?} do not expire, since they cannot be folded ({why}): query that view to see \
             the error, and then correct or delete those rows, or drop the view with PURGE",
            catalog.tables.get(&table)?.spec.name
        ))
    };
    refusals.into_iter().flatten().filter_map(line).collect()
}
