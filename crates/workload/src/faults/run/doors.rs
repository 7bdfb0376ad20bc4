//! The nodes of a real cluster as the load's clients reach them, over HTTP and PostgreSQL's protocol.

use std::{collections::BTreeMap, path::PathBuf};

use parking_lot::Mutex;
use tallyfold_client::{self as client, Answer, Client, Failure, Listed, Receipt};

use super::stage::{Stage, members_in};
use crate::{
    faults::{Connections, Correction, Gateways, List, Save},
    postgres::Connection,
};

pub struct Doors {
    dir: PathBuf,
    gateway_count: usize,
    /// The gateways, and the workers that replies have named, by their numbers.
    clients: Mutex<BTreeMap<usize, Client>>,
}

impl Doors {
    pub fn of(stage: &Stage) -> Self {
        let clients = BTreeMap::from_iter(stage.gateways.iter().cloned().enumerate());
        Self {
            dir: stage.cluster.dir().into(),
            gateway_count: clients.len(),
            clients: clients.into(),
        }
    }

    fn client(&self, node: usize) -> Client {
        self.clients.lock()[&node].clone()
    }

    /// The number of the node at a URL, unless it has left the cluster.
    fn node_at(&self, url: &str) -> Option<usize> {
        let url = url.split_once("/c/").map_or(url, |(node, _cluster)| node);
        let mut clients = self.clients.lock();
        if let Some((&number, _)) = clients.iter().find(|(_, client)| client.url() == url) {
            return Some(number);
        }
        let mut members = members_in(&self.dir).ok()?.into_iter();
        let (number, node) =
            members.find(|(_, node)| url.ends_with(&format!("//{}", node.http)))?;
        clients.insert(number, node.client());
        Some(number)
    }
}

impl Gateways for Doors {
    fn count(&self) -> usize {
        self.gateway_count
    }

    fn is_member(&self, node: usize) -> bool {
        members_in(&self.dir).is_ok_and(|members| members.contains_key(&node))
    }

    async fn save(
        &self,
        node: usize,
        seed: u64,
        save: Save,
    ) -> Result<(Receipt, Option<usize>), Failure> {
        let client = self.client(node);
        let Save { identity, format, .. } = save;
        let producer = save.producer();
        let saved = client
            .put_for_hint(identity.table.name(), &producer, identity.seq, format, save.body(seed))
            .await?;
        Ok((saved.receipt, saved.home.and_then(|url| self.node_at(&url))))
    }

    async fn correct(
        &self,
        node: usize,
        seed: u64,
        correction: Correction,
    ) -> Result<u64, Failure> {
        let client = self.client(node);
        match correction {
            Correction::Save(save) => Ok(self.save(node, seed, save).await?.0.snapshot),
            Correction::Replace(save @ Save { identity, format, .. }, old) => {
                let producer = save.producer();
                let table = identity.table.name();
                let saved =
                    client.replace(table, &producer, (identity.seq, old), format, save.body(seed));
                Ok(saved.await?.receipt.snapshot)
            }
            Correction::Retract(it) => {
                client.retract(it.table.name(), &it.producer_name(), it.seq).await
            }
            Correction::Delete(deletion) => Ok(client.ask(&deletion.query()).await?.snapshot),
        }
    }

    async fn ask(&self, gateway: usize, query: client::QueryRequest) -> Result<Answer, Failure> {
        self.client(gateway).ask(&query).await
    }

    async fn list(&self, gateway: usize, list: List) -> Result<Vec<Listed>, Failure> {
        self.client(gateway).batches(list.table.name(), list.after, list.snapshot).await
    }
}

impl Connections for Doors {
    type Connection = Connection;

    async fn connect(&self, gateway: usize) -> Result<Connection, Failure> {
        let node = members_in(&self.dir).ok().and_then(|mut members| members.remove(&gateway));
        Connection::open(node.ok_or_else(|| Failure::Unanswered("it has left".into()))?.pg).await
    }

    async fn run(connection: &mut Connection, sql: &str) -> Result<Answer, Failure> {
        connection.ask(sql).await
    }
}
