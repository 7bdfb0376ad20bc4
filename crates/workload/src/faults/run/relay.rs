//! Cuts between nodes, with no need for root.
//!
//! Each node tells the others to reach it through a relay. A cut makes the relay hold back the
//! bytes that go one way, which is how a dead link looks to a TCP connection: silence, and then,
//! if the link returns in time, everything that was sent meanwhile.

use std::{
    collections::BTreeSet,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, tcp},
    sync::{OnceCell, watch},
    task::{JoinSet, spawn_blocking},
};

use super::stage::members_in;

/// Pairs of nodes, by number, such that nothing sent by the first reaches the second.
pub type Cuts = BTreeSet<(usize, usize)>;

/// The relays of one cluster. Dropping this closes their ports.
pub struct Relays {
    cuts: watch::Sender<Cuts>,
    _listeners: JoinSet<()>,
}

impl Relays {
    /// Relays port `base_port + i` to node `i` of the cluster that lives, or soon will, in `dir`.
    pub async fn start(dir: PathBuf, base_port: u16, count: usize) -> Result<Self> {
        let (cuts, mut listeners) = (watch::Sender::new(Cuts::new()), JoinSet::new());
        for (node, port) in (0..count).zip(base_port..) {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
            let listener = listener.with_context(|| format!("opening a relay on port {port}"))?;
            let relay = Arc::new(Relay { dir: dir.clone(), node, port, cuts: cuts.subscribe() });
            listeners.spawn(async move {
                while let Ok((stream, caller)) = listener.accept().await {
                    tokio::spawn(relay.clone().carry(stream, caller));
                }
            });
        }
        Ok(Self { cuts, _listeners: listeners })
    }

    /// Puts these cuts in place of the earlier ones.
    pub fn cut(&self, cuts: Cuts) {
        self.cuts.send_replace(cuts);
    }
}

struct Relay {
    dir: PathBuf,
    node: usize,
    port: u16,
    cuts: watch::Receiver<Cuts>,
}

impl Relay {
    async fn carry(self: Arc<Self>, mut near: TcpStream, address: SocketAddr) -> Result<()> {
        let target = members_in(&self.dir)?.get(&self.node).context("no such node yet")?.peer;
        let mut far = TcpStream::connect(target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        // Finding the caller is slow, and matters only once there is a cut.
        let known = OnceCell::new();
        let caller = async || {
            let relay = self.clone();
            let find = async { spawn_blocking(move || relay.owner_of(address)).await.ok()? };
            *known.get_or_init(|| find).await
        };
        let ((from_caller, to_caller), (from_node, to_node)) = (near.split(), far.split());
        tokio::try_join!(
            self.pump(from_caller, to_node, || async { Some((caller().await?, self.node)) }),
            self.pump(from_node, to_caller, || async { Some((self.node, caller().await?)) }),
        )?;
        Ok(())
    }

    async fn pump<Link: Future<Output = Option<(usize, usize)>>>(
        &self,
        mut from: tcp::ReadHalf<'_>,
        mut to: tcp::WriteHalf<'_>,
        link: impl Fn() -> Link,
    ) -> Result<()> {
        let (mut cuts, mut buffer) = (self.cuts.clone(), vec![0; 16 << 10]);
        loop {
            let length = from.read(&mut buffer).await?;
            let is_whole = cuts.borrow().is_empty();
            if !is_whole && let Some(link) = link().await {
                cuts.wait_for(|cuts| !cuts.contains(&link)).await?;
            }
            if length == 0 {
                return Ok(to.shutdown().await?);
            }
            to.write_all(&buffer[..length]).await?;
        }
    }

    /// The node whose socket at `address` is connected to this relay. The kernel is asked, since
    /// the language that nodes speak is not a client's to know.
    fn owner_of(&self, address: SocketAddr) -> Option<usize> {
        let ends = [address.port(), self.port].map(|port| format!(":{port:04X}"));
        let sockets = fs::read_to_string("/proc/net/tcp").ok()?;
        let mut sockets = sockets.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
        let is_it =
            |it: &Vec<&str>| it.len() > 9 && it[1].ends_with(&ends[0]) && it[2].ends_with(&ends[1]);
        let socket = PathBuf::from(format!("socket:[{}]", sockets.find(is_it)?[9]));
        let owner = members_in(&self.dir).ok()?.into_iter().find(|(_, node)| {
            let files = fs::read_dir(format!("/proc/{}/fd", node.pid)).into_iter().flatten();
            files.flatten().any(|file| fs::read_link(file.path()).is_ok_and(|link| link == socket))
        });
        Some(owner?.0)
    }
}
