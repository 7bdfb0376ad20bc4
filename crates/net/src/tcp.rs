//! Calls over TCP: many at once, in both directions, on one long-lived connection a pair of nodes.
//!
//! From the bottom: [`header_compression`] leaves out what earlier messages have said; [`frame`] is
//! the bytes; [`outbox`] and [`inbox`] cut and join large messages; [`session`] matches replies to
//! calls; [`connection`] runs a session over a stream; [`pool`] opens, chooses and replaces
//! connections; [`tls`] keeps strangers out.

mod arithmetic;
mod connection;
mod contexts;
mod frame;
mod header_compression;
mod hello;
mod history;
mod inbox;
mod outbox;
mod pool;
mod pulse;
mod resolver;
mod session;
mod socket;
mod tls;

use std::sync::Arc;

use tallyfold_host::Host;
use tallyfold_model::Member;
use tokio::net::TcpListener;

pub use socket::listen;
pub use tls::{PeerTls, crypto};

use crate::{Net, endpoint::Endpoint};

impl Net {
    /// Takes calls on `listener` until `host` stops. Nodes of any other `cluster` are refused, and
    /// with `tls`, so is everyone who has no certificate from its authority.
    pub fn over_tcp(
        cluster: &str,
        me: &Member,
        listener: TcpListener,
        tls: Option<PeerTls>,
        host: Host,
    ) -> Self {
        let endpoint = Endpoint::new(me, host);
        let pool = pool::Pool::start(endpoint.clone(), cluster, &me.peer, listener, tls);
        Self::new(endpoint, Arc::new(pool))
    }
}
