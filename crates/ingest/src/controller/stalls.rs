//! Gathers the background work that is [held up](Stall) on any node, for the cluster's status.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Host, Stall};
use tallyfold_model::{NodeId, TableId};
use tallyfold_net::{Method, Net, Purpose, Request};

use super::PlacementController;

const TIMEOUT: Duration = Duration::from_secs(1);
/// One bad disk stalls the work of every table, and so many of those are named.
const MOST_TABLES_NAMED: usize = 16;

#[derive(Serialize, Deserialize)]
struct ListStalls;

impl Request for ListStalls {
    type Reply = Vec<Stall>;
    const METHOD: Method = Method { id: 182, purpose: Purpose::Maintenance, cancellable: true };
}

/// Has a node of any role tell of its stalls.
pub fn serve_stalls(host: Host, net: &Net) {
    net.serve_with(host, |host, _, ListStalls| async move { Ok(host.stalls()) });
}

impl PlacementController {
    /// A line for each kind of work and each table that is held up on some nodes, with one node's cause. A
    /// node that does not answer is a problem of its own.
    pub(super) async fn stalls_at(&self, nodes: Vec<NodeId>) -> Vec<String> {
        let ask = |node| async move {
            if node == self.net.me() {
                return (node, self.host.stalls());
            }
            let stalls = self.net.call(node, &ListStalls, self.ledger.stretched(TIMEOUT)).await;
            (node, stalls.unwrap_or_default())
        };
        let mut by_effect = BTreeMap::<_, BTreeMap<_, BTreeMap<_, _>>>::new();
        for (node, stalls) in join_all(Vec::from_iter(nodes.into_iter().map(ask))).await {
            for Stall { effect, table, cause } in stalls {
                by_effect.entry(effect).or_default().entry(table).or_default().insert(node, cause);
            }
        }
        let (catalog, mut lines) = (self.ledger.catalog(), Vec::new());
        for (effect, tables) in by_effect {
            for (table, causes) in tables.iter().take(MOST_TABLES_NAMED) {
                let table = table.and_then(|id| catalog.tables.get(&TableId(id)));
                let name =
                    table.map_or("a dropped table".into(), |it| format!("{:?}", it.spec.name));
                let effect = effect.replace("{table}", &name);
                let both = NodeId::list(causes.keys().copied()).zip(causes.values().next());
                lines.extend(both.map(|(nodes, cause)| format!("{effect} (at {nodes}): {cause}")));
            }
            if let Some(more @ 1..) = tables.len().checked_sub(MOST_TABLES_NAMED) {
                lines.push(effect.replace("{table}", &format!("{more} more tables")));
            }
        }
        lines
    }
}
