//! Cuts and delays between nodes, with no need for root.
//!
//! Each node tells the others to reach it through a relay. A cut makes the relay hold back the
//! bytes that go one way, which is how a dead link looks to a TCP connection: silence, and then,
//! if the link returns in time, everything that was sent meanwhile. A relay can also delay all
//! that goes from one site to another.

use std::{
    collections::BTreeSet,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, tcp},
    sync::{OnceCell, mpsc, watch},
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep_until},
};

use super::stage::members_in;
use crate::cluster::Spec;
use crate::ports::{PORTS_PER_NODE, free_ports};

/// How many reads may be on their way in one direction, before the sender is held up.
const MOST_IN_FLIGHT: usize = 256;

/// Pairs of nodes, by number, such that nothing sent by the first reaches the second.
pub type Cuts = BTreeSet<(usize, usize)>;

/// The relays of one cluster. Dropping this closes their ports.
pub struct Relays {
    cuts: watch::Sender<Cuts>,
    _listeners: JoinSet<()>,
}

impl Relays {
    /// Starts the relays for up to `most` nodes of a cluster that has yet to start, and has it use them.
    pub async fn start_for(spec: &mut Spec, most: usize, round_trip: Duration) -> Result<Self> {
        let base_port = spec.base_port.map_or_else(|| free_ports(2 * most), Ok)?;
        let relay_port = base_port + (most * PORTS_PER_NODE) as u16;
        spec.base_port = Some(base_port);
        spec.options.push(format!("--relay-base-port={relay_port}"));
        Self::start(spec.dir.clone(), relay_port, most, round_trip / 2).await
    }

    /// Relays port `base_port + i` to node `i` of the cluster that lives, or soon will, in `dir`.
    /// Bytes take `delay` from one site to another.
    pub async fn start(
        dir: PathBuf,
        base_port: u16,
        count: usize,
        delay: Duration,
    ) -> Result<Self> {
        let (cuts, mut listeners) = (watch::Sender::new(Cuts::new()), JoinSet::new());
        for (node, port) in (0..count).zip(base_port..) {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
            let listener = listener.with_context(|| format!("opening a relay on port {port}"))?;
            let relay =
                Arc::new(Relay { dir: dir.clone(), node, port, delay, cuts: cuts.subscribe() });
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
    delay: Duration,
    cuts: watch::Receiver<Cuts>,
}

impl Relay {
    async fn carry(self: Arc<Self>, mut near: TcpStream, address: SocketAddr) -> Result<()> {
        let members = members_in(&self.dir)?;
        let target = members.get(&self.node).context("no such node yet")?;
        let mut far = TcpStream::connect(target.peer).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        // Finding the caller is slow, and matters only once there is a cut or a delay.
        let known = OnceCell::new();
        let caller = async || {
            let relay = self.clone();
            let find = async { spawn_blocking(move || relay.owner_of(address)).await.ok()? };
            *known.get_or_init(|| find).await
        };
        let is_neighbour = |caller| members.get(&caller).is_some_and(|it| it.site == target.site);
        let is_prompt = self.delay.is_zero() || caller().await.is_some_and(is_neighbour);
        let delay = if is_prompt { Duration::ZERO } else { self.delay };
        let ((from_caller, to_caller), (from_node, to_node)) = (near.split(), far.split());
        tokio::try_join!(
            self.pump(from_caller, to_node, delay, || async { Some((caller().await?, self.node)) }),
            self.pump(from_node, to_caller, delay, || async { Some((self.node, caller().await?)) }),
        )?;
        Ok(())
    }

    async fn pump<Link: Future<Output = Option<(usize, usize)>>>(
        &self,
        mut from: tcp::ReadHalf<'_>,
        mut to: tcp::WriteHalf<'_>,
        delay: Duration,
        link: impl Fn() -> Link,
    ) -> Result<()> {
        let (wire, mut arrivals) = mpsc::channel(MOST_IN_FLIGHT);
        let send = async move {
            let mut buffer = vec![0; 16 << 10];
            loop {
                // A reset travels like bytes do, so it too is delayed, and held back by a cut.
                let read = from.read(&mut buffer).await.map(|length| buffer[..length].to_vec());
                let is_last = !read.as_ref().is_ok_and(|bytes| !bytes.is_empty());
                wire.send((Instant::now() + delay, read)).await?;
                if is_last {
                    return anyhow::Ok(());
                }
            }
        };
        let deliver = async {
            let mut cuts = self.cuts.clone();
            while let Some((due, read)) = arrivals.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                let is_whole = cuts.borrow().is_empty();
                if !is_whole && let Some(link) = link().await {
                    cuts.wait_for(|cuts| !cuts.contains(&link)).await?;
                }
                to.write_all(&read?).await?;
            }
            Ok(to.shutdown().await?)
        };
        tokio::try_join!(send, deliver).map(drop)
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
