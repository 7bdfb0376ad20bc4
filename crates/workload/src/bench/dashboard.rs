//! A dashboard that asks in a loop, on a connection of its own to one gateway.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::Serialize;
use tallyfold_client::{Answer, Client, Failure};

use super::load::query_request;
use crate::cluster::Node;
use crate::postgres;

/// How a client speaks to a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    /// JSON over HTTP
    Http,
    /// PostgreSQL's simple queries, with values as text
    Postgres,
}

impl Protocol {
    /// The snapshot that a reply names. This does not read the rows.
    pub fn snapshot_of(self, reply: &[u8]) -> Result<u64, Failure> {
        let nameless = || Failure::Malformed("it names no snapshot".into());
        match self {
            Self::Http => snapshot_in_json(reply).ok_or_else(nameless),
            Self::Postgres => postgres::snapshot_of(reply),
        }
    }

    pub fn parse(self, reply: &[u8]) -> Result<Answer> {
        match self {
            Self::Http => Ok(serde_json::from_slice(reply)?),
            Self::Postgres => Ok(postgres::parse(reply)?),
        }
    }
}

/// The field follows the rows, so the last one with its name is the answer's own.
fn snapshot_in_json(reply: &[u8]) -> Option<u64> {
    const FIELD: &[u8] = br#""snapshot":"#;
    let at = reply.windows(FIELD.len()).rposition(|window| window == FIELD)?;
    let rest = &reply[at + FIELD.len()..];
    let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
    str::from_utf8(&rest[..digits]).ok()?.parse().ok()
}

/// Where a dashboard connects.
#[derive(Clone, Debug)]
pub enum Address {
    /// A gateway of a cluster elsewhere. Its dashboards share this client's pool of connections.
    Remote(Client),
    Local(Box<Node>, Protocol),
}

/// One client.
pub struct Dashboard {
    connection: Connection,
    cache: bool,
    timeout: Duration,
}

enum Connection {
    Http(Client),
    /// `None` before the first query, and after one that failed.
    Postgres(std::net::SocketAddr, Option<postgres::Connection>),
}

impl Dashboard {
    pub fn new(address: &Address, cache: bool, timeout: Duration) -> Self {
        let connection = match address {
            Address::Remote(client) => Connection::Http(client.clone()),
            Address::Local(node, Protocol::Http) => Connection::Http(node.client()),
            Address::Local(node, Protocol::Postgres) => Connection::Postgres(node.pg, None),
        };
        Self { connection, cache, timeout }
    }

    pub fn protocol(&self) -> Protocol {
        match self.connection {
            Connection::Http(_) => Protocol::Http,
            Connection::Postgres(..) => Protocol::Postgres,
        }
    }

    /// Asks, and gives `read` the reply as it came.
    pub async fn ask<T>(&mut self, sql: String, read: impl FnOnce(&[u8]) -> T) -> Result<T> {
        match &mut self.connection {
            Connection::Http(client) => {
                Ok(read(&client.ask_unparsed(&query_request(sql, self.cache, self.timeout)).await?))
            }
            Connection::Postgres(address, session) => {
                let querying = async {
                    let mut open = match session.take() {
                        Some(open) => open,
                        None => {
                            let mut open = postgres::Connection::open(*address).await?;
                            open.ask(&format!("SET cache = {}", self.cache)).await?;
                            open
                        }
                    };
                    let outcome = read(open.ask_unparsed(&sql).await?);
                    *session = Some(open);
                    Ok(outcome)
                };
                tokio::time::timeout(self.timeout, querying).await.context("no reply in time")?
            }
        }
    }
}
