//! Folds rows into the states of the views that outlive them, and only then lets them expire.
//!
//! ```text
//! leader ──"it is time"──▶ gateway ──"fold these rows"──▶ every replica, onto its own disk
//!                             │    ◀──────digests───────
//!                             └──▶ ledger: the states count and the rows expire, in one entry
//! ```
//!
//! Every replica makes the same batches, so no state travels. Until the entry they are uncommitted copies
//! like any others. So a crash at any step leaves only garbage, which is fenced and collected, and the
//! leader has the step taken again. A replica that took no part fetches the batches as it would any.

mod coordinator;
mod replica;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Host, rest};
use tallyfold_ledger::Ledger;
use tallyfold_model::{Error, Result, TableId};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::{Instant, sleep};

pub(crate) use self::coordinator::Coordinator;
pub use self::replica::serve_folds;
use crate::ask_holder;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A node that falls silent is given up long before this.
const LONGEST_FOLD: Duration = Duration::from_secs(3600);
/// A view whose query fails on some row fails until that row is deleted, and is tried this seldom.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(10);

/// Asks a gateway to take the next step of a table's retention, towards a time.
#[derive(Serialize, Deserialize)]
struct Expire(TableId, i64);

impl Request for Expire {
    type Reply = ();
    const METHOD: Method = Method { id: 180, purpose: Purpose::Maintenance, cancellable: true };
}

/// Hands each expiry that is due to a gateway, whenever this replica of the ledger leads.
pub(crate) async fn keep_dispatching(host: Host, net: Net, ledger: Ledger) {
    let under_way = Arc::new(Mutex::new(BTreeSet::new()));
    loop {
        rest(LOOK_EVERY).await;
        for (table, now) in ledger.due_for_folding().await {
            // Each table has its own task, so that one whose partition is away delays no other.
            if under_way.lock().insert(table) {
                let (net, ledger, under_way, lot) =
                    (net.clone(), ledger.clone(), under_way.clone(), host.random());
                host.spawn(async move {
                    let began = Instant::now();
                    if let Err(error) = dispatch(&net, &ledger, Expire(table, now), lot).await {
                        let name = ledger.catalog().tables.get(&table).map(|it| it.spec.name.clone());
                        tracing::warn!(table = name, %error, "rows are kept until they can be folded into their views");
                        sleep(match error.code.is_retryable() {
                            true => began.elapsed().min(PAUSE_AFTER_REFUSAL),
                            false => began.elapsed().max(PAUSE_AFTER_REFUSAL),
                        }).await;
                    }
                    under_way.lock().remove(&table);
                });
            }
        }
    }
}

/// The gateway is drawn by lot, since one that the leader reaches may still be cut off from workers.
async fn dispatch(net: &Net, ledger: &Ledger, request: Expire, lot: u64) -> Result<()> {
    let layout = ledger.layout();
    let mut gateways =
        Vec::from_iter(layout.members.values().filter(|it| it.roles.gateway).map(|it| it.id));
    let first = lot as usize % gateways.len().max(1);
    gateways.rotate_left(first);
    let gateway = gateways.into_iter().min_by_key(|&it| net.is_suspect(it));
    let gateway = gateway.ok_or_else(|| Error::unavailable("the cluster has no gateway"))?;
    ask_holder(net, gateway, &request, LONGEST_FOLD).await
}
