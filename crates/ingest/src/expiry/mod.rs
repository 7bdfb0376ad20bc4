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
//!
//! A fold may take any time, so both requests are [long calls](crate::long_calls). It ends early only if it
//! fails, makes no progress or is overtaken.

mod coordinator;
mod replica;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfold_host::{Host, Watchdog, rest};
use tallyfold_ledger::Ledger;
use tallyfold_model::{Code, Error, NodeId, TableId};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::{Instant, sleep};

pub(crate) use self::coordinator::Coordinator;
pub use self::replica::serve_folds;
use crate::{long_calls::call_until_answered, table_tasks::TableTasks};

const LOOK_EVERY: Duration = Duration::from_millis(500);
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
    let mut tasks = TableTasks::on(host, "the rows of {table} do not expire");
    loop {
        rest(LOOK_EVERY).await;
        let due = ledger.due_for_folding().await;
        tasks.start(due.keys().copied(), |table, watchdog| {
            take_step(net.clone(), ledger.clone(), Expire(table, due[&table]), watchdog)
        });
    }
}

/// Has one expiry carried out, and pauses if it fails. It tries one gateway after another, since one that
/// the leader reaches may still be cut off from workers.
async fn take_step(net: Net, ledger: Ledger, mut request: Expire, watchdog: Watchdog) {
    let table = request.0;
    let gateways = gateways_for(&net, &ledger, table);
    if gateways.is_empty() {
        watchdog.note(Some("the cluster has no gateway"));
    }
    for gateway in gateways {
        let began = Instant::now();
        let Err(error) = call_until_answered(&net, gateway, &request).await else {
            return watchdog.note(None);
        };
        let cause = format!("they cannot be folded ({})", error.message);
        if !may_pass(&error) {
            let advice = "query that view to see the error, and then correct or delete those rows, or \
                          drop the view with PURGE";
            watchdog.note_setback(&format!("{cause}; {advice}"), Duration::ZERO);
            return sleep(began.elapsed().max(PAUSE_AFTER_REFUSAL)).await;
        }
        tracing::debug!(%table, %error, "rows are kept until they can be folded into their views");
        watchdog.note_setback(&cause, Watchdog::PATIENCE.saturating_sub(began.elapsed()));
        sleep(began.elapsed().min(PAUSE_AFTER_REFUSAL)).await;
        let Some(&now) = ledger.due_for_folding().await.get(&table) else { return };
        request.1 = now;
    }
}

/// Every leader has the same order for a table, so a new one joins the fold that is under way.
fn gateways_for(net: &Net, ledger: &Ledger, table: TableId) -> Vec<NodeId> {
    let layout = ledger.layout();
    let mut gateways =
        Vec::from_iter(layout.members.values().filter(|it| it.roles.gateway).map(|it| it.id));
    let first = table.0 as usize % gateways.len().max(1);
    gateways.rotate_left(first);
    gateways.sort_by_cached_key(|&it| net.is_suspect(it));
    gateways
}

/// Whether a fold may succeed without an operator. It is `Expired` if an erasure has overtaken its scan.
fn may_pass(error: &Error) -> bool {
    error.code.is_retryable() || error.code == Code::Expired
}
