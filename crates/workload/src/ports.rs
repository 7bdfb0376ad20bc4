//! Ranges of free ports, below those that the kernel hands to outgoing connections.
//!
//! A port that is free now may be about to be used, or belong to a node that is down. So ranges are
//! also claimed, in blocks: by holding the UDP port that begins each block.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// A node listens for peers, HTTP and PostgreSQL clients.
pub(crate) const PORTS_PER_NODE: usize = 3;

const FIRST: usize = 10_000;
const END: usize = 32_000;
const BLOCK: usize = 40;

/// The ports of one cluster. Dropping this lets others claim them.
#[derive(Debug)]
pub(crate) struct Ports {
    pub first: u16,
    _claims: Vec<UdpSocket>,
}

impl Ports {
    /// The range that begins at `first`, or else a free one.
    pub fn given_or_free(first: Option<u16>, nodes: usize) -> Result<Self> {
        /// Ranges are taken in turn, so that a stopped cluster's late clients reach no other.
        static LAST: AtomicUsize = AtomicUsize::new(END);

        if let Some(first) = first {
            return Ok(Self { first, _claims: Vec::new() });
        }
        let (count, last) = (nodes * PORTS_PER_NODE, LAST.load(Ordering::Relaxed));
        let starts = (FIRST..END.saturating_sub(count)).step_by(BLOCK).rev();
        let mut in_turn = starts.clone().skip_while(|&first| first >= last).chain(starts);
        let ports = in_turn.find_map(|first| Self::claim(first, count));
        let ports = ports.with_context(|| format!("found no {count} free ports in a row"))?;
        LAST.store(ports.first.into(), Ordering::Relaxed);
        Ok(ports)
    }

    fn claim(first: usize, count: usize) -> Option<Self> {
        let addresses =
            (first..first + count).map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port as u16)));
        let claims = addresses.clone().step_by(BLOCK).map(|address| UdpSocket::bind(address).ok());
        let ports = Self { first: first as u16, _claims: claims.collect::<Option<_>>()? };
        addresses.map(try_bind).all(|outcome| outcome.is_ok()).then_some(ports)
    }
}

/// The start of a free range, which stays claimed until this process ends.
pub fn free_ports(nodes: usize) -> Result<u16> {
    Ok(std::mem::ManuallyDrop::new(Ports::given_or_free(None, nodes)?).first)
}

/// Without listening: a child that another thread is just starting has a copy of the socket for a
/// moment, and a listener would keep the port taken for that long.
fn try_bind(address: SocketAddr) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_given_out_again_only_once_it_is_dropped() {
        let held = Ports::given_or_free(None, 1).unwrap();
        for _ in 0..2 * (END - FIRST) / BLOCK {
            assert_ne!(Ports::given_or_free(None, 1).unwrap().first, held.first);
        }
    }
}
