//! What the kernel says that the nodes sent each other.
//!
//! Linux keeps counts for every TCP socket, and tells them to anyone over `sock_diag`, as it does
//! to `ss`. A socket is between nodes if either of its ends is a peer address. Open sockets are
//! listed on demand, and the kernel announces each socket's last counts as it destroys it, so one
//! that closes between two looks is not missed. No privilege is needed, and no other program's
//! traffic is counted.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use nix::errno::Errno;
use nix::sys::socket::sockopt::{RcvBuf, ReceiveTimeout};
use nix::sys::socket::{
    AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockProtocol, SockType, bind, recv, send,
    setsockopt, socket,
};
use nix::sys::time::TimeVal;
use parking_lot::Mutex;

use super::usage::{Kernel, Wire};

// From linux/netlink.h, linux/sock_diag.h and linux/inet_diag.h.
const NLMSG_ERROR: u16 = 2;
const NLMSG_DONE: u16 = 3;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST_DUMP: u16 = 0x301;
const INET_DIAG_INFO: u16 = 2;
const INET_TCP_DESTROY_GROUP: u32 = 1;
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 56;
const SOCKET_BYTES: usize = 72;
const BUFFER_BYTES: usize = 64 << 10;

/// Counts the traffic to and from some IPv4 addresses of this machine.
#[derive(Debug)]
pub struct Sockets {
    peers: BTreeSet<SocketAddr>,
    /// Each socket's latest counts, by the cookie that the kernel gives it.
    seen: Mutex<BTreeMap<u64, Wire>>,
}

impl Sockets {
    /// The result gives all that the sockets have sent, those since closed included.
    pub fn watch(peers: BTreeSet<SocketAddr>) -> io::Result<Kernel> {
        let obituaries = open()?;
        bind(obituaries.as_raw_fd(), &NetlinkAddr::new(0, INET_TCP_DESTROY_GROUP))?;
        setsockopt(&obituaries, RcvBuf, &(8 << 20))?;
        setsockopt(&obituaries, ReceiveTimeout, &TimeVal::new(1, 0))?;

        let sockets = Arc::new(Self { peers, seen: Mutex::default() });
        let watched = Arc::downgrade(&sockets);
        std::thread::spawn(move || {
            let mut buffer = vec![0; BUFFER_BYTES];
            // An error is a timeout, or an overflow; the check against the nodes' own counters
            // shows if that lost anything.
            while let Some(sockets) = watched.upgrade() {
                let _ = sockets.receive(&obituaries, &mut buffer);
            }
        });
        sockets.total()?;
        Ok(Box::new(move || sockets.total()))
    }

    fn total(&self) -> io::Result<Wire> {
        const AF_INET: u8 = 2;
        const IPPROTO_TCP: u8 = 6;
        const TIME_WAIT_AND_LISTEN: u32 = 1 << 6 | 1 << 10;
        let mut request = [0; HEADER_BYTES + REQUEST_BYTES];
        request[0..4].copy_from_slice(&((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes());
        request[4..6].copy_from_slice(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
        request[6..8].copy_from_slice(&NLM_F_REQUEST_DUMP.to_ne_bytes());
        request[16..19].copy_from_slice(&[AF_INET, IPPROTO_TCP, 1 << (INET_DIAG_INFO - 1)]);
        request[20..24].copy_from_slice(&(!TIME_WAIT_AND_LISTEN).to_ne_bytes());

        let (kernel, mut buffer) = (open()?, vec![0; BUFFER_BYTES]);
        send(kernel.as_raw_fd(), &request, MsgFlags::empty())?;
        while self.receive(&kernel, &mut buffer)? {}
        Ok(self.seen.lock().values().copied().sum())
    }

    /// Notes the sockets in one datagram, and says whether more follow.
    fn receive(&self, kernel: &OwnedFd, buffer: &mut [u8]) -> io::Result<bool> {
        let length = match recv(kernel.as_raw_fd(), buffer, MsgFlags::empty()) {
            Err(Errno::EINTR) => return Ok(true),
            received => received?,
        };
        let length_of = |message: &[u8]| Some(u32::from_ne_bytes(field(message, 0)?) as usize);
        for message in records(&buffer[..length], length_of) {
            match field(message, 4).map(u16::from_ne_bytes) {
                Some(NLMSG_DONE) => return Ok(false),
                Some(NLMSG_ERROR) => return Err(io::Error::other("the kernel lists no sockets")),
                _ => {}
            }
            if let Some((cookie, wire)) = message.get(HEADER_BYTES..).and_then(|s| self.parse(s)) {
                // A listing may be overtaken by the announcement of the same socket's end.
                let mut seen = self.seen.lock();
                let known = seen.entry(cookie).or_default();
                *known = std::cmp::max_by_key(*known, wire, |wire| wire.segments);
            }
        }
        Ok(true)
    }

    /// Reads an `inet_diag_msg` and its `tcp_info`, if the socket is between nodes.
    fn parse(&self, socket: &[u8]) -> Option<(u64, Wire)> {
        let end = |address_at, port_at| {
            let port = u16::from_be_bytes(field(socket, port_at)?);
            Some(SocketAddr::from((field::<4>(socket, address_at)?, port)))
        };
        [end(8, 4)?, end(24, 6)?].iter().find(|end| self.peers.contains(end))?;

        let length_of = |attribute: &[u8]| Some(u16::from_ne_bytes(field(attribute, 0)?).into());
        let mut attributes = records(socket.get(SOCKET_BYTES..)?, length_of);
        let info = &attributes.find(|a| field(a, 2) == Some(INET_DIAG_INFO.to_ne_bytes()))?[4..];
        let wire = Wire {
            payload_bytes: u64::from_ne_bytes(field(info, 200)?), // tcpi_bytes_sent
            segments: u32::from_ne_bytes(field(info, 136)?).into(), // tcpi_segs_out
            mtu: u32::from_ne_bytes(field(info, 60)?),            // tcpi_pmtu
        };
        Some((u64::from_ne_bytes(field(socket, 44)?), wire))
    }
}

fn open() -> io::Result<OwnedFd> {
    let (family, flags) = (AddressFamily::Netlink, SockFlag::SOCK_CLOEXEC);
    Ok(socket(family, SockType::Datagram, flags, SockProtocol::NetlinkSockDiag)?)
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

/// Netlink's messages and attributes alike open with their length and are padded to four bytes.
fn records(
    mut bytes: &[u8],
    length_of: impl Fn(&[u8]) -> Option<usize>,
) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let record = bytes.get(..length_of(bytes).filter(|&length| length >= 4)?)?;
        bytes = bytes.get(record.len().next_multiple_of(4)..).unwrap_or_default();
        Some(record)
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use super::*;

    fn talk(listener: &TcpListener, bytes: usize) -> [TcpStream; 2] {
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        client.write_all(&vec![0; bytes]).unwrap();
        server.read_exact(&mut vec![0; bytes]).unwrap();
        server.write_all(&[0; 7]).unwrap();
        client.read_exact(&mut [0; 7]).unwrap();
        [client, server]
    }

    #[test]
    fn counts_both_ways_on_peer_ports_only_and_minds_closed_sockets() {
        let [peer, other] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let kernel = Sockets::watch([peer.local_addr().unwrap()].into()).unwrap();

        let _open = [talk(&peer, 1_000), talk(&other, 5_000)];
        let total = kernel().unwrap();
        assert_eq!(total.payload_bytes, 1_007);
        assert!(total.segments >= 4 && total.mtu >= 576, "{total:?}");

        drop(talk(&peer, 2_000));
        // The kernel announces a closed socket a moment later.
        let counted = (0..1_000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            kernel().unwrap().payload_bytes == 1_007 + 2_007
        });
        assert!(counted);
    }
}
