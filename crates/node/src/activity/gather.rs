//! Asks all gateways what their clients are doing, and has them stop some of it.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_ledger::Ledger;
use tallyfold_net::{Method, Net, Purpose, Request};

use super::{Activity, Logged, QueryRow, SessionRow, Viewer};

/// A gateway that takes longer is left out, since these tables are needed most when nodes are in trouble.
const TIMEOUT: Duration = Duration::from_secs(2);
/// The rows of the log that one query is given, of all gateways together.
const MOST_LOGGED: usize = 50_000;

#[derive(Serialize, Deserialize)]
struct ListActivity {
    viewer: Viewer,
    most_logged: usize,
}

/// What one or more gateways have told.
#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub sessions: Vec<SessionRow>,
    pub queries: Vec<QueryRow>,
    pub log: Vec<Logged>,
}

/// The reply has those of the process ids that were found.
#[derive(Serialize, Deserialize)]
struct Signal {
    viewer: Viewer,
    pids: BTreeSet<i32>,
    terminates: bool,
}

impl Request for ListActivity {
    type Reply = Report;
    const METHOD: Method = Method { id: 230, purpose: Purpose::Maintenance, cancellable: true };
}

impl Request for Signal {
    type Reply = BTreeSet<i32>;
    const METHOD: Method = Method { id: 231, purpose: Purpose::Maintenance, cancellable: true };
}

impl Activity {
    pub(crate) fn serve(&self, net: &Net) {
        net.serve_with(
            self.clone(),
            |activity, _, ListActivity { viewer, most_logged }| async move {
                let (sessions, queries) = activity.rows(&viewer);
                Ok(Report { sessions, queries, log: activity.0.log.newest(&viewer, most_logged) })
            },
        );
        net.serve_with(self.clone(), |activity, _, signal: Signal| async move {
            let Signal { viewer, mut pids, terminates } = signal;
            pids.retain(|&pid| activity.signal(&viewer, pid, terminates));
            Ok(pids)
        });
    }
}

impl Report {
    /// That of every gateway that answers, and whether all have.
    pub async fn gather(
        net: &Net,
        ledger: &Ledger,
        viewer: Viewer,
        with_log: bool,
    ) -> (Self, bool) {
        let gateways = ledger.layout().members.values().filter(|it| it.roles.gateway).count();
        let most_logged = if with_log { MOST_LOGGED / gateways.max(1) } else { 0 };
        let mut all = Self::default();
        let reports = ask_gateways(net, ledger, &ListActivity { viewer, most_logged }).await;
        let is_whole = reports.len() >= gateways;
        for report in reports {
            all.sessions.extend(report.sessions);
            all.queries.extend(report.queries);
            all.log.extend(report.log);
        }
        (all, is_whole)
    }
}

impl Viewer {
    /// Cancels what some sessions run, or ends them, wherever they are. Gives those that were found.
    pub async fn signal(
        self,
        net: &Net,
        ledger: &Ledger,
        pids: BTreeSet<i32>,
        terminates: bool,
    ) -> BTreeSet<i32> {
        let signal = Signal { viewer: self, pids, terminates };
        ask_gateways(net, ledger, &signal).await.into_iter().flatten().collect()
    }
}

async fn ask_gateways<R: Request + Sync>(net: &Net, ledger: &Ledger, request: &R) -> Vec<R::Reply> {
    let layout = ledger.layout();
    let gateways = layout.members.values().filter(|it| it.roles.gateway).map(|it| it.id);
    let gateways = BTreeSet::from_iter(gateways.chain([net.me()]));
    let ask = |gateway| net.call(gateway, request, ledger.stretched(TIMEOUT));
    join_all(Vec::from_iter(gateways.into_iter().map(ask))).await.into_iter().flatten().collect()
}
