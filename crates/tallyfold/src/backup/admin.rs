//! The requests of a backup and a restore, which only an administrator may make.
//!
//! Some take minutes, so a timeout cannot tell a frozen gateway from a busy one. A gateway is therefore
//! asked for its health while it works, and left for another once it is silent.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use serde::Serialize;
use serde_json::json;
use tallyfold_backup::Inventory;
use tallyfold_client::{Client, Failure, Gateways};
use tallyfold_model::Version;

use crate::connect::{self, Connection};

/// This is longer than a gateway takes to try three workers in turn.
const JOB_PATIENCE: Duration = tallyfold_backup::LONGEST_PART.saturating_mul(4);
const FENCE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Admin {
    connection: Connection,
    gateways: Gateways,
}

impl Admin {
    pub fn new(args: &connect::Args) -> Self {
        let connection = Connection::new(args);
        Self { gateways: connection.gateways(), connection }
    }

    /// What the cluster holds now.
    pub async fn inventory(&self) -> Result<Inventory> {
        let get = async |to: &Client| to.watched().get("/v1/backup").await;
        Ok(serde_json::from_slice(&self.connection.request(get).await?)?)
    }

    /// Fails if a gateway that answers is of a release that cannot take a restore's declarations, or
    /// does not use some version yet.
    pub async fn require_upgraded_gateways(&self, needed: Version) -> Result<()> {
        let check = async |to: &Client| {
            let Ok(reply) = to.watched().get("/v1/backup").await else { return Ok(()) };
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

    /// Runs a statement, at most once. One without a reply may still be on its way, and must not arrive after later
    /// ones. So its `request_id` is then used up at each gateway that answers.
    pub async fn execute(&self, sql: &str) -> Result<()> {
        let id = format!("{:x}", rand::random::<u128>());
        let ask = async |to: Client, sql: &str| {
            to.post("/v1/query", &json!({"sql": sql, "request_id": id})).await
        };
        let outcome = self.connection.request_once(async |to| ask(to.watched(), sql).await).await;
        if outcome.as_ref().is_err_and(|it| it.downcast_ref().is_none_or(Failure::is_retryable)) {
            let gateways = self.connection.clients.iter().map(|it| it.with_timeout(FENCE_TIMEOUT));
            join_all(gateways.map(|to| ask(to, "SELECT 1"))).await;
        }
        outcome.map(drop)
    }

    /// Posts what is safe to repeat.
    pub async fn post(&self, path: &str, body: &impl Serialize) -> Result<Bytes, Failure> {
        self.request(|to| async move { to.post(path, body).await }).await
    }

    /// The same for a request that has workers write or read files, which may take long.
    pub async fn post_job(&self, path: &str, body: &impl Serialize) -> Result<Bytes, Failure> {
        self.request(|to| async move { to.with_patience(JOB_PATIENCE).post(path, body).await })
            .await
    }

    /// Makes a request that is safe to repeat, at one gateway after another.
    pub async fn request<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        attempt: impl Fn(Client) -> Attempt,
    ) -> Result<T, Failure> {
        self.gateways.request(|client| attempt(client.clone())).await.outcome
    }
}
