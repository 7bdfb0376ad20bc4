//! Which connection carries a call, and when one is replaced.
//!
//! Two nodes normally share one connection, opened by whichever first has something to ask. When it
//! stalls, new calls go to a fresh one, which is dialled again and again until it opens. If the
//! fresh one works while the old stays silent, the fault lay in the old (TCP is backing off, or the
//! other machine has rebooted), and it is closed. A node that is only slow thus loses no call, and
//! a healed link is back in use without waiting for TCP.

use std::{collections::BTreeMap, fmt, io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tallyfold_host::Budget;
use tallyfold_model::{Error, NodeId, Reason, Result};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use super::{
    connection::Connection,
    frame::violation,
    hello::Hello,
    inbox::Inbox,
    pulse::{PATIENCE, supersedes},
    session::Session,
    socket::{self, Gauge, Socket},
    tls::{End, PeerTls, Stream, socket_of},
};
use crate::{
    Lobby, Method, Purpose, Traffic, Versions,
    endpoint::{Destination, Endpoint, Transport},
    request::Letter,
};

/// The time allowed to connect and exchange hellos.
const OPENING: Duration = Duration::from_secs(5);
/// A stalled connection that cannot be replaced is closed after this long.
const LONGEST_STALL: Duration = Duration::from_secs(60);
/// An unused connection is closed after this long, or twice that.
const LONGEST_IDLE: Duration = Duration::from_secs(600);
/// For the large messages that are arriving. Any confirmed batch must fit, on any node.
const INBOX_BYTES: usize = 512 << 20;
const MAX_ACCEPTED: usize = 8192;
/// Besides those, for connections that have yet to greet. Each may hold about 85 KiB.
const MAX_ARRIVING: usize = 1024;

pub struct Pool {
    endpoint: Arc<Endpoint>,
    hello: Mutex<Hello>,
    tls: Option<PeerTls>,
    inbox_budget: Budget,
    links: Mutex<BTreeMap<NodeId, Vec<Link>>>,
    /// Who last answered at each address that was called without a name.
    seeds: Mutex<BTreeMap<Arc<str>, NodeId>>,
    quiet_until: Mutex<Instant>,
}

struct Link {
    connection: Arc<Connection>,
    dialled_by: NodeId,
    /// The serial in that node's hello.
    serial: u8,
    /// The address in the other node's hello.
    address: String,
    /// The cluster that this node belonged to when the link was made.
    cluster_id: Option<u32>,
    /// When it opened, or while it has not, when it was dialled.
    since: Instant,
    /// The other node's site and the socket, once the hellos are done.
    open: Option<(Arc<str>, Gauge)>,
}

impl Link {
    fn is_stalled(&self, now: Instant) -> bool {
        self.connection.session.lock().pulse.stalled_since(now).is_some()
    }

    fn works(&self, now: Instant) -> bool {
        self.open.is_some() && !self.is_stalled(now)
    }
}

/// A socket over which hellos have been exchanged.
struct Greeted {
    stream: Stream,
    gauge: Gauge,
    peer: NodeId,
    process: u32,
    versions: Versions,
    site: Arc<str>,
    address: String,
    /// That of the end which dialled.
    serial: u8,
    /// Whether this node said that it belongs to no cluster.
    is_provisional: bool,
}

impl Pool {
    pub fn start(
        endpoint: Arc<Endpoint>,
        cluster: &str,
        address: &str,
        listener: TcpListener,
        tls: Option<PeerTls>,
    ) -> Arc<Self> {
        let site = endpoint.site.to_string();
        let pool = Arc::new(Self {
            hello: Hello {
                versions: Versions::default(),
                cluster: cluster.into(),
                cluster_id: None,
                node: endpoint.id,
                process: endpoint.host.random() as u32,
                site,
                address: address.into(),
                serial: 0,
            }
            .into(),
            endpoint,
            tls,
            inbox_budget: Budget::new(INBOX_BYTES),
            links: Mutex::default(),
            seeds: Mutex::default(),
            quiet_until: Instant::now().into(),
        });
        pool.endpoint.host.spawn(pool.clone().accept(listener));
        pool
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let lobby = Lobby::new(listener, MAX_ACCEPTED + MAX_ARRIVING, MAX_ACCEPTED)
            .with_most_strangers(MAX_ARRIVING);
        loop {
            let (stream, visitor) = lobby.accept().await;
            let pool = self.clone();
            self.endpoint.host.spawn(async move {
                match visitor.stay(pool.greet(async { Ok(stream) }, End::Accepting)).await {
                    Some(Ok(greeted)) if visitor.try_note_known(None) => {
                        pool.carry(pool.add(greeted.peer, greeted.peer), greeted).await;
                    }
                    Some(Err(error)) => pool.complain(visitor.address(), &error),
                    _ => {}
                }
            });
        }
    }

    async fn greet(
        &self,
        stream: impl Future<Output = io::Result<TcpStream>>,
        end: End,
    ) -> io::Result<Greeted> {
        let greeting = async {
            let socket = stream.await?;
            let is_dialling = matches!(end, End::Dialling);
            let gauge = socket::prepare(&socket)?;
            let socket = Socket::new(socket);
            let mut stream = match &self.tls {
                // Boxed, or every connection's task would be as large as a handshake.
                Some(tls) => Box::pin(tls.handshake(socket, end)).await?,
                None => Stream::Left(socket),
            };
            let ours = self.next_hello();
            let (theirs, sent_bytes) = ours.exchange(&mut stream).await?;
            let is_ours = self.endpoint.check_cluster(theirs.cluster_id);
            let is_ours = is_ours.and_then(|()| self.endpoint.check_versions(theirs.versions));
            is_ours.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
            let serial = if is_dialling { ours.serial } else { theirs.serial };
            let site = theirs.site.into();
            self.endpoint.traffic.lock().count(Purpose::Maintenance, &site, sent_bytes);
            let is_provisional = ours.cluster_id.is_none();
            Ok(Greeted {
                stream,
                gauge,
                peer: theirs.node,
                process: theirs.process,
                versions: theirs.versions,
                site,
                address: theirs.address,
                serial,
                is_provisional,
            })
        };
        timeout(OPENING, greeting).await?
    }

    fn next_hello(&self) -> Hello {
        let mut hello = self.hello.lock();
        hello.serial = hello.serial.wrapping_add(1);
        let versions = *self.endpoint.versions.borrow();
        Hello { versions, cluster_id: self.cluster_id(), ..hello.clone() }
    }

    fn cluster_id(&self) -> Option<u32> {
        self.endpoint.cluster_id.get().copied()
    }

    fn add(&self, peer: NodeId, dialled_by: NodeId) -> Arc<Connection> {
        self.add_link(self.links.lock().entry(peer).or_default(), peer, dialled_by)
    }

    fn add_link(&self, links: &mut Vec<Link>, peer: NodeId, dialled_by: NodeId) -> Arc<Connection> {
        let connection = Connection::new(peer);
        links.push(Link {
            connection: connection.clone(),
            dialled_by,
            serial: 0,
            address: String::new(),
            cluster_id: self.cluster_id(),
            since: Instant::now(),
            open: None,
        });
        connection
    }

    /// The best connection to a node, dialled now if there is none that has not stalled.
    fn connection(self: &Arc<Self>, peer: NodeId, address: Arc<str>) -> Arc<Connection> {
        let connection = {
            let (now, mut links) = (Instant::now(), self.links.lock());
            let links = links.entry(peer).or_default();
            // Of several, both ends choose the same, or they could share no packets. The rest idle out.
            let usable = links
                .iter()
                .filter(|link| !link.is_stalled(now) && link.cluster_id == self.cluster_id());
            // One from another address may be that of a node which has moved, or of a copy of its folder.
            let rank = |link: &&Link| {
                (link.open.is_none(), *link.address != *address, link.dialled_by, link.serial)
            };
            if let Some(best) = usable.min_by_key(rank) {
                return best.connection.clone();
            }
            self.add_link(links, peer, self.endpoint.id)
        };
        let (pool, dialled) = (self.clone(), connection.clone());
        self.endpoint.host.spawn_ordinary(async move {
            match pool.greet(socket::connect(&address), End::Dialling).await {
                Ok(greeted) if greeted.peer == peer => pool.carry(dialled, greeted).await,
                Ok(other) => {
                    pool.close(&dialled, violation(format!("{} is at {address}", other.peer)))
                }
                Err(error) => pool.close(&dialled, error),
            }
        });
        connection
    }

    /// Finds out which node listens at an address.
    async fn identify(self: &Arc<Self>, address: &str) -> Result<NodeId> {
        let greeted = self.greet(socket::connect(address), End::Dialling).await;
        let greeted = greeted.map_err(|error| {
            self.complain(address, &error);
            error.downcast().unwrap_or_else(|error| Error::unavailable(error.to_string()))
        })?;
        let (pool, peer) = (self.clone(), greeted.peer);
        let connection = self.add(peer, self.endpoint.id);
        self.endpoint.host.spawn_ordinary(async move { pool.carry(connection, greeted).await });
        Ok(peer)
    }

    /// Runs a connection to its end. One between two replicas of the ledger moves to the thread for
    /// consensus, with all its calls. A second connection for consensus alone could share no packets.
    async fn carry(self: &Arc<Self>, connection: Arc<Connection>, greeted: Greeted) {
        let (pool, ends) = (self.clone(), [self.endpoint.id, connection.peer]);
        let mut running = Box::pin(async move { pool.run(connection, greeted).await });
        let mut replicas = self.endpoint.replicas.subscribe();
        tokio::select! { biased;
            _ = replicas.wait_for(|replicas| ends.iter().all(|end| replicas.contains(end))) => {}
            () = &mut running => return,
        }
        // The caller keeps the connection's permit until then, and may evict it.
        let (mut alive, ended) = oneshot::channel::<()>();
        self.endpoint.host.spawn_consensus(async move {
            tokio::select! { biased;
                () = running => {}
                () = alive.closed() => {}
            }
        });
        ended.await.ok();
    }

    async fn run(self: &Arc<Self>, connection: Arc<Connection>, greeted: Greeted) {
        let Greeted { mut stream, gauge, site, address, serial, is_provisional, .. } = greeted;
        let now = Instant::now();
        connection.session.lock().pulse.heard(now);
        for link in self.links.lock().get_mut(&connection.peer).into_iter().flatten() {
            if Arc::ptr_eq(&link.connection, &connection) {
                (link.since, link.serial, link.open) = (now, serial, Some((site.clone(), gauge)));
                link.address.clone_from(&address);
            } else if link.open.is_some() {
                // The other side may know the older one to be dead while a long poll waits on it.
                link.connection.send(|session| session.ping(now));
            }
        }
        let inbox = Inbox::new(self.inbox_budget.clone());
        let why = tokio::select! { biased;
            _ = self.endpoint.cluster_id.wait(), if is_provisional => {
                io::Error::other("this node has joined a cluster, and must greet the others anew")
            }
            why = self.outgrown(greeted.versions) => why,
            why = connection.run(&mut stream, gauge, &self.endpoint, &site, inbox) => why,
            why = self.watch(&connection, gauge) => why,
        };
        if why.kind() == io::ErrorKind::TimedOut {
            // Or the kernel would go on sending requests whose callers were told that they failed.
            socket_of(&stream).discard_on_close();
        }
        self.close(&connection, why);
    }

    /// Returns once the cluster has reached a version that the other node does not understand.
    async fn outgrown(&self, theirs: Versions) -> io::Error {
        let mut ours = self.endpoint.versions.subscribe();
        let _ = ours.wait_for(|ours| ours.check_peer(theirs).is_err()).await;
        io::Error::other("the cluster has been upgraded past the version of one of these nodes")
    }

    /// Returns once the connection should be closed.
    async fn watch(self: &Arc<Self>, connection: &Connection, gauge: Gauge) -> io::Error {
        loop {
            let began = Instant::now();
            let doubt = connection.until(|it| it.pulse.next_look(it.is_owed_an_answer()));
            tokio::select! { biased;
                () = doubt => {}
                () = sleep(LONGEST_IDLE) => {
                    let session = connection.session.lock();
                    if session.pulse.wrote_at <= began && session.is_unused() {
                        return io::Error::other("the connection was idle");
                    }
                }
            }
            let (now, kernel) = (Instant::now(), gauge.read());
            let stalled_since = connection.send(|session| {
                session.pulse.looked(now, !kernel.unacknowledged);
                if (session.is_owed_an_answer() && session.pulse.is_overdue(now)) || kernel.retrying
                {
                    session.ping(now);
                }
                session.pulse.stalled_since(now)
            });
            if let Some(since) = stalled_since
                && (now - since > LONGEST_STALL || self.replace(connection.peer, since, now))
            {
                return io::Error::new(io::ErrorKind::TimedOut, "the connection went silent");
            }
        }
    }

    /// Sees to a successor for a stalled connection, and says whether it has proved itself.
    fn replace(self: &Arc<Self>, peer: NodeId, stalled: Instant, now: Instant) -> bool {
        let address = self.endpoint.addresses.read().get(&peer).cloned();
        if let Some(address) = address {
            self.connection(peer, address);
        }
        let proved = |link: &Link| link.works(now) && supersedes(link.since, stalled, now);
        self.links.lock().get(&peer).is_some_and(|links| links.iter().any(proved))
    }

    /// Logs a wrong version, cluster, certificate or frame, but not so often that a stranger could
    /// fill the disk.
    fn complain(&self, peer: impl fmt::Display, error: &io::Error) {
        let (now, mut quiet_until) = (Instant::now(), self.quiet_until.lock());
        if error.kind() == io::ErrorKind::InvalidData && now >= *quiet_until {
            *quiet_until = now + Duration::from_secs(1);
            tracing::warn!(%peer, %error, "refused a connection");
        }
    }

    /// Must be called while the socket is still open, so that its counts can be kept.
    fn close(&self, connection: &Arc<Connection>, why: io::Error) {
        self.complain(connection.peer, &why);
        let mut all_links = self.links.lock();
        let links = all_links.entry(connection.peer).or_default();
        let closed = links.extract_if(.., |link| Arc::ptr_eq(&link.connection, connection));
        for (site, gauge) in closed.filter_map(|link| link.open) {
            self.endpoint.traffic.lock().count_kernel(&site, gauge.read().counts);
        }
        if links.is_empty() {
            all_links.remove(&connection.peer);
        }
        let error = Error::unavailable(why.to_string());
        connection.session.lock().end(match why.kind() {
            io::ErrorKind::UnexpectedEof => Error::unavailable("the connection was closed"),
            io::ErrorKind::ConnectionRefused => error.because(Reason::ConnectionRefused),
            _ => error,
        });
    }
}

impl Transport for Arc<Pool> {
    fn call(
        &self,
        to: Destination,
        method: Method,
        request: Letter,
    ) -> BoxFuture<'_, Result<Bytes>> {
        Box::pin(async move {
            if let Some(node) = to.node {
                return self.connection(node, to.address).call(method, request).await;
            }
            let known = self.seeds.lock().remove(&to.address);
            let node = match known {
                Some(node) => node,
                None => self.identify(&to.address).await?,
            };
            let reply = self.connection(node, to.address.clone()).call(method, request).await?;
            self.seeds.lock().insert(to.address, node);
            Ok(reply)
        })
    }

    fn has_twin_at<'a>(&'a self, address: &'a str) -> BoxFuture<'a, bool> {
        Box::pin(async move {
            let process = self.hello.lock().process;
            let there = self.greet(socket::connect(address), End::Dialling).await;
            there.is_ok_and(|there| there.peer == self.endpoint.id && there.process != process)
        })
    }

    fn hurry(&self, node: NodeId) {
        for link in self.links.lock().get(&node).into_iter().flatten() {
            link.connection.send(Session::hurry);
        }
    }

    fn is_stalled(&self, node: NodeId) -> bool {
        let now = Instant::now();
        let links = self.links.lock();
        let Some(links) = links.get(&node) else { return false };
        !links.iter().any(|link| link.works(now))
            && links.iter().any(|link| now - link.since >= PATIENCE)
    }

    fn traffic(&self) -> Traffic {
        let links = self.links.lock();
        let mut traffic = self.endpoint.traffic.lock().clone();
        for (site, gauge) in links.values().flatten().filter_map(|link| link.open.as_ref()) {
            traffic.count_kernel(site, gauge.read().counts);
        }
        traffic
    }
}
