//! Opening TCP sockets, and asking the kernel about them.

use std::{
    io,
    os::fd::{AsRawFd, RawFd},
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tallyfold_host::is_on_consensus_thread;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpSocket, TcpStream},
    time::sleep,
};

use super::resolver;
use crate::KernelCounts;

/// Linux holds an acknowledgement back for 40 ms, and its timer may be two ticks late.
pub const ACKNOWLEDGED_WITHIN: Duration = Duration::from_millis(50);

/// Listens with a backlog that a thousand nodes starting at once do not overflow.
pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next();
    let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(2048)
}

/// Connects. The kernel repeats a lost SYN only after a second, and then after two more, so fresh
/// attempts are begun meanwhile: a link that heals is in use again within one such gap.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    const GAP: Duration = Duration::from_millis(300);
    let addresses = &resolver::resolve(address).await?[..];
    let attempt = |number: u32| async move {
        if number > 0 {
            sleep(GAP * number).await;
        }
        TcpStream::connect(addresses).await
    };
    let mut attempts: FuturesUnordered<_> = (0..8).map(attempt).collect();
    let stream = attempts.next().await.expect("there are attempts")?;
    // With nobody listening, a socket on loopback can be handed the very port that it dials.
    if stream.local_addr()? == stream.peer_addr()? {
        stream.set_zero_linger()?;
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(stream)
}

/// Sets a socket up for small, urgent writes, and gives the means to look at it while it is open.
pub fn prepare(stream: &TcpStream) -> io::Result<Gauge> {
    stream.set_nodelay(true)?;
    // Megabytes of a copy queued in the kernel could not be overtaken.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(128 << 10)?;
    Ok(Gauge(stream.as_raw_fd()))
}

/// A stream that follows its task to the thread for consensus. Otherwise it would still be the threads for
/// sockets that learn from the kernel when there is something to read.
pub struct Socket {
    /// Absent if it could not be moved.
    stream: Option<TcpStream>,
    has_moved: bool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), has_moved: is_on_consensus_thread() }
    }

    /// Has the kernel drop what it has yet to send, once this is closed.
    pub fn discard_on_close(&self) {
        self.stream.iter().for_each(|stream| drop(stream.set_zero_linger()));
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(stream) = self.stream.take_if(|_| !self.has_moved && is_on_consensus_thread()) {
            *self = Self::new(TcpStream::from_std(stream.into_std()?)?);
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        task: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_read(task, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        task: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().stream()?.poll_write(task, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        task: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().stream()?.poll_write_vectored(task, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_flush(task)
    }

    fn poll_shutdown(self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_shutdown(task)
    }
}

/// Reads a socket's `TCP_INFO`. Where there is none, every reading is zero.
#[derive(Clone, Copy)]
pub struct Gauge(RawFd);

pub struct Reading {
    pub counts: KernelCounts,
    /// Whether something written has yet to be acknowledged by the other kernel.
    pub unacknowledged: bool,
    /// Whether the kernel is sending it again.
    pub retrying: bool,
}

impl Gauge {
    pub fn read(self) -> Reading {
        // The offsets of `struct tcp_info` are part of Linux's interface, and it only ever grows.
        let info = self.tcp_info();
        let u32_at = |at: usize| u32::from_ne_bytes(std::array::from_fn(|i| info[at + i]));
        let (retransmits, probes, unacked) = (info[2], info[3], u32_at(24));
        let (segs_out, notsent_bytes) = (u32_at(136), u32_at(144));
        let u64_at = |at: usize| u64::from_ne_bytes(std::array::from_fn(|i| info[at + i]));
        let (received_bytes, sent_bytes) = (u64_at(128), u64_at(200));
        Reading {
            counts: KernelCounts { sent_bytes, sent_segments: segs_out.into(), received_bytes },
            unacknowledged: unacked > 0 || notsent_bytes > 0,
            retrying: retransmits > 0 || probes > 0,
        }
    }

    /// Has the kernel hold back its acknowledgements, in case there is data for them to ride on.
    /// Linux stops doing that whenever it has waited in vain for [`ACKNOWLEDGED_WITHIN`].
    #[allow(unsafe_code)]
    pub fn delay_acknowledgement(self) {
        #[cfg(target_os = "linux")]
        {
            let (off, length) = (0 as libc::c_int, size_of::<libc::c_int>() as libc::socklen_t);
            let off = std::ptr::from_ref(&off).cast();
            // SAFETY: the kernel only reads `length` bytes.
            unsafe { libc::setsockopt(self.0, libc::SOL_TCP, libc::TCP_QUICKACK, off, length) };
        }
    }

    #[allow(unsafe_code)]
    fn tcp_info(self) -> [u8; 208] {
        let mut info = [0; 208];
        #[cfg(target_os = "linux")]
        {
            let (buffer, mut length) = (info.as_mut_ptr().cast(), info.len() as libc::socklen_t);
            // SAFETY: the kernel writes at most `length` bytes, and none if the call fails.
            unsafe { libc::getsockopt(self.0, libc::SOL_TCP, libc::TCP_INFO, buffer, &mut length) };
        }
        info
    }
}
