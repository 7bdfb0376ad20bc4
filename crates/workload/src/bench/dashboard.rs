//! A dashboard that asks in a loop, on a connection of its own to one gateway.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::ValueEnum;
use serde::Serialize;

use super::load::question;
use super::postgres;
use crate::client::{Answer, Client};
use crate::cluster::Node;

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
    pub fn snapshot_of(self, reply: &[u8]) -> Option<u64> {
        match self {
            Self::Http => {
                // The field follows the rows, in which every quote within a text is escaped.
                const FIELD: &[u8] = br#""snapshot":"#;
                let at = reply.windows(FIELD.len()).rposition(|window| window == FIELD)?;
                let rest = &reply[at + FIELD.len()..];
                let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
                str::from_utf8(&rest[..digits]).ok()?.parse().ok()
            }
            Self::Postgres => postgres::snapshot_of(reply),
        }
    }

    pub fn parse(self, reply: &[u8]) -> Result<Answer> {
        match self {
            Self::Http => Ok(serde_json::from_slice(reply)?),
            Self::Postgres => postgres::parse(reply),
        }
    }
}

/// Where a dashboard connects.
#[derive(Clone, Debug)]
pub enum Address {
    /// A gateway of a cluster elsewhere. Its dashboards share this client's pool of connections.
    Remote(Client),
    Local(Node, Protocol),
}

/// One client.
pub struct Dashboard {
    connection: Connection,
    cache: bool,
    timeout: Duration,
    /// The last reply over HTTP.
    reply: Bytes,
}

enum Connection {
    Http(Client),
    /// `None` before the first question, and after one that failed.
    Postgres(std::net::SocketAddr, Option<postgres::Connection>),
}

impl Dashboard {
    pub fn new(address: &Address, cache: bool, timeout: Duration) -> Self {
        let connection = match address {
            Address::Remote(client) => Connection::Http(client.clone()),
            Address::Local(node, Protocol::Http) => Connection::Http(node.client()),
            Address::Local(node, Protocol::Postgres) => Connection::Postgres(node.pg, None),
        };
        Self { connection, cache, timeout, reply: Bytes::new() }
    }

    pub fn protocol(&self) -> Protocol {
        match self.connection {
            Connection::Http(_) => Protocol::Http,
            Connection::Postgres(..) => Protocol::Postgres,
        }
    }

    /// The reply, as it came.
    pub async fn ask(&mut self, sql: String) -> Result<&[u8]> {
        match &mut self.connection {
            Connection::Http(client) => {
                self.reply = client.ask_unparsed(&question(sql, self.cache, self.timeout)).await?;
                Ok(&self.reply)
            }
            Connection::Postgres(address, session) => {
                let asking = async {
                    let mut open = match session.take() {
                        Some(open) => open,
                        None => postgres::Connection::open(*address, self.cache).await?,
                    };
                    open.ask(&sql).await?;
                    anyhow::Ok(open)
                };
                let open =
                    tokio::time::timeout(self.timeout, asking).await.context("no reply")??;
                Ok(session.insert(open).reply())
            }
        }
    }
}
