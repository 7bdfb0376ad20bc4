//! PostgreSQL's wire protocol, version 3.0, so that its clients are ours too.
//!
//! | module | knows |
//! | --- | --- |
//! | `server` | the listener, logging in, and cancelling |
//! | `link` | messages on a socket, and how large and slow they may be |
//! | `allowance` | how much memory a session may hold |
//! | `connection` | the order of messages, and the simple protocol |
//! | `extended` | prepared statements and portals |
//! | `session`, `settings` | what a statement does, and what a connection remembers |
//! | `transaction` | what a transaction has done so far, and the statements that control it |
//! | `copy` | the messages and the three formats of `COPY` |
//! | `rows`, `value`, `parameter` | values on their way out and in |
//! | `report` | errors and notices |
//!
//! The library `pgwire` reads and writes each message. This crate must not know how a query is
//! answered: it hands text to a [`Front`], as HTTP does.

mod allowance;
mod connection;
mod copy;
mod extended;
mod link;
mod parameter;
mod report;
mod rows;
mod server;
mod session;
mod settings;
mod statements;
mod transaction;
mod value;

use futures::future::BoxFuture;
use tallyfold_model::{Result, Rights};
use tallyfold_node::Front;
use tokio_rustls::TlsAcceptor;

pub use server::serve;

/// What stands behind the port, and who may come in.
pub struct Door {
    /// The gateway.
    pub front: Front,
    /// The memory for the messages, statements and portals of all sessions.
    pub budget_bytes: usize,
    /// With it, a client must use TLS and give a token as its password.
    pub tls: Option<TlsAcceptor>,
    /// What the bearer of a token may do. Asked again for each statement, so that revoking bites.
    pub rights: Box<dyn Fn(Option<String>) -> BoxFuture<'static, Result<Rights>> + Send + Sync>,
}
