//! Asks the workers when their disks will be full, for the cluster's status.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_ledger::Ledger;
use tallyfold_model::{NodeId, Version};
use tallyfold_net::{Method, Net, Purpose, Request};

use super::survey::Survey;

const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct AskForecast;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Forecast {
    pub free_bytes: u64,
    /// None unless the worker's rows take more and more space.
    pub full_in_s: Option<u64>,
}

impl Request for AskForecast {
    type Reply = Option<Forecast>;
    const METHOD: Method = Method { id: 141, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V12;
}

/// Those of the workers that have answered a survey.
pub async fn gather(net: &Net, ledger: &Ledger, survey: &Survey) -> BTreeMap<NodeId, Forecast> {
    let workers = survey.layout.workers().filter(|it| survey.answers.contains_key(it));
    let ask = |node| async move {
        Some((node, net.call(node, &AskForecast, ledger.stretched(TIMEOUT)).await.ok()??))
    };
    join_all(Vec::from_iter(workers.map(ask))).await.into_iter().flatten().collect()
}
