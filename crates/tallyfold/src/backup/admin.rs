//! The requests of a backup and a restore, which only an administrator may make.
//!
//! Some take minutes, so a timeout cannot tell a frozen gateway from a busy one. A gateway is therefore
//! asked for its health while it works, and left for another once it is silent.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use serde::Serialize;
use tallyfold_backup::Inventory;
use tallyfold_client::{Client, Failure, Gateways, QueryRequest};
use tallyfold_model::Version;
use tokio::time::sleep;

use crate::connect::{self, Connection};

const PROBE_EVERY: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Admin {
    connection: Connection,
    gateways: Gateways,
}

impl Admin {
    pub fn new(args: &connect::Args) -> Self {
        let connection = Connection::new(args);
        Self { gateways: Gateways::new(connection.clients.clone()), connection }
    }

    /// What the cluster holds now.
    pub async fn inventory(&self) -> Result<Inventory> {
        let get = async |to: &Client| watched(to, to.get("/v1/backup")).await;
        Ok(serde_json::from_slice(&self.connection.request(get).await?)?)
    }

    /// Fails if a gateway that answers is of a release that cannot take a restore's declarations, or
    /// does not use some version yet.
    pub async fn require_upgraded_gateways(&self, needed: Version) -> Result<()> {
        let check = async |to: &Client| {
            let Ok(reply) = watched(to, to.get("/v1/backup")).await else { return Ok(()) };
            let Some(active) = serde_json::from_slice::<Inventory>(&reply)?.active_version else {
                bail!(
                    "{} runs an earlier release: upgrade it, name another gateway, or use the \
                     `restore` of that release; nothing was restored",
                    to.url()
                )
            };
            ensure!(
                needed <= active,
                "this backup needs `tallyfold cluster finalize` first; nothing was restored"
            );
            Ok(())
        };
        try_join_all(self.connection.clients.iter().map(check)).await.map(drop)
    }

    /// Runs a statement, at most once.
    pub async fn execute(&self, sql: &str) -> Result<()> {
        let request = QueryRequest::new(sql);
        let ask = async |to: &Client| watched(to, to.ask_unparsed(&request)).await;
        self.connection.request_once(ask).await.map(drop)
    }

    /// Posts what is safe to repeat.
    pub async fn post(
        &self,
        path: &str,
        body: &impl Serialize,
        timeout: Duration,
    ) -> Result<Bytes, Failure> {
        self.request(|to| async move { to.with_timeout(timeout).post(path, body).await }).await
    }

    /// Makes a request that is safe to repeat, at one gateway after another.
    pub async fn request<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        attempt: impl Fn(Client) -> Attempt,
    ) -> Result<T, Failure> {
        let attempt = |client: &Client| {
            let client = client.clone();
            let work = attempt(client.clone());
            async move { watched(&client, work).await }
        };
        let tried = self.gateways.request(attempt).await;
        match tried.outcome {
            // The first try has used up all the patience by working.
            Err(failure) if failure.is_retryable() && tried.retries == 0 => {
                self.gateways.request(attempt).await.outcome
            }
            outcome => outcome,
        }
    }
}

async fn watched<T>(
    gateway: &Client,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let silence = async {
        loop {
            sleep(PROBE_EVERY).await;
            let probe = gateway.with_timeout(PROBE_TIMEOUT);
            if let Err(silence @ Failure::Unanswered(_)) = probe.get("/healthz").await {
                return silence;
            }
        }
    };
    tokio::select! {
        outcome = work => outcome,
        silence = silence => Err(silence),
    }
}
