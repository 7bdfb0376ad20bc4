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
mod refusals;
mod replica;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Host, rest};
use tallyfold_ledger::Ledger;
use tallyfold_model::{Code, Error, Result, TableId};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::{Instant, sleep};

use self::refusals::Refusals;
pub use self::replica::serve_folds;
pub(crate) use self::{coordinator::Coordinator, refusals::problems};
use crate::{ask_holder, table_tasks::TableTasks};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A node that falls silent is given up long before this.
const LONGEST_FOLD: Duration = Duration::from_secs(3600);
/// An expiry that takes this long may be waiting for a call that was lost. It is begun again with twice the
/// patience, which lasts, so a large table pays for that only once.
const FIRST_PATIENCE: Duration = Duration::from_secs(15);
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
    let (tasks, refusals) = (TableTasks::on(host.clone()), refusals::serve(&net));
    let patience = Arc::new(Mutex::new(FIRST_PATIENCE));
    loop {
        rest(LOOK_EVERY).await;
        let due = ledger.due_for_folding().await;
        refusals.lock().retain(|refused, _| due.iter().any(|(table, _)| table == refused));
        for (table, now) in due {
            let request = Expire(table, now);
            let dispatched =
                dispatch(net.clone(), ledger.clone(), patience.clone(), request, host.random());
            let step = take_step(ledger.clone(), refusals.clone(), table, dispatched);
            tasks.start_unless_running(table, step);
        }
    }
}

/// Has one expiry carried out, and pauses if it fails.
async fn take_step(
    ledger: Ledger,
    refusals: Refusals,
    table: TableId,
    dispatched: impl Future<Output = Result<()>>,
) {
    let began = Instant::now();
    let Err(error) = dispatched.await else {
        refusals.lock().remove(&table);
        return;
    };
    let name = ledger.catalog().tables.get(&table).map(|it| it.spec.name.clone());
    tracing::warn!(table = name, %error, "rows are kept until they can be folded into their views");
    if error.code.is_retryable() {
        sleep(began.elapsed().min(PAUSE_AFTER_REFUSAL)).await;
    } else {
        refusals.lock().insert(table, error.message);
        sleep(began.elapsed().max(PAUSE_AFTER_REFUSAL)).await;
    }
}

/// The gateway is drawn by lot, since one that the leader reaches may still be cut off from workers.
async fn dispatch(
    net: Net,
    ledger: Ledger,
    patience: Arc<Mutex<Duration>>,
    request: Expire,
    lot: u64,
) -> Result<()> {
    let layout = ledger.layout();
    let mut gateways =
        Vec::from_iter(layout.members.values().filter(|it| it.roles.gateway).map(|it| it.id));
    let first = lot as usize % gateways.len().max(1);
    gateways.rotate_left(first);
    let gateway = gateways.into_iter().min_by_key(|&it| net.is_suspect(it));
    let gateway = gateway.ok_or_else(|| Error::unavailable("the cluster has no gateway"))?;
    let allowed = *patience.lock();
    let outcome = ask_holder(&net, gateway, &request, allowed).await;
    if outcome.as_ref().is_err_and(|error| error.code == Code::Timeout) {
        *patience.lock() = LONGEST_FOLD.min(2 * allowed);
    }
    outcome
}
