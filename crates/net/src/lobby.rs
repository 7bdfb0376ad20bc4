//! The permits for a port's connections, which no one client must be able to take up.
//!
//! A connection is a *stranger* until it has shown a token or a certificate. A port always accepts, since
//! the others may have only some of its permits. When all are taken, the address with the most strangers
//! loses its oldest. When too many are known, the client with the most loses the one that it used longest ago.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

/// A listener with space for so many connections.
pub struct Lobby {
    listener: TcpListener,
    most: usize,
    most_strangers: usize,
    permits: Arc<Mutex<Permits>>,
}

struct Permits {
    /// Counts up with each arrival and each use.
    clock: u64,
    strangers: Crowd<IpAddr>,
    known: Crowd<Client>,
    most_known: usize,
}

/// Tells one token or certificate from others. On an open node all have `None`.
type Client = Option<u64>;

/// The means to evict connections, by their owners, and then by when they were last used.
struct Crowd<Owner> {
    groups: BTreeMap<Owner, BTreeMap<u64, CancellationToken>>,
    count: usize,
}

/// One connection's permit, which is free once all its clones are dropped.
#[derive(Clone)]
pub struct Visitor(Arc<Permit>);

struct Permit {
    permits: Arc<Mutex<Permits>>,
    from: SocketAddr,
    /// Where it is filed: as whom it is known, and when it was last used.
    entry: Mutex<(Client, u64)>,
    evicted: CancellationToken,
}

impl Lobby {
    /// `most` counts strangers and others alike, and must be more than `most_known`.
    pub fn new(listener: TcpListener, most: usize, most_known: usize) -> Self {
        let permits =
            Permits { clock: 0, strangers: Crowd::new(), known: Crowd::new(), most_known };
        Self { listener, most, most_strangers: most, permits: Arc::new(permits.into()) }
    }

    /// Keeps strangers, whose greetings take memory, from filling the permits that the others leave free.
    pub fn with_most_strangers(self, most_strangers: usize) -> Self {
        Self { most_strangers, ..self }
    }

    /// The next connection.
    pub async fn accept(&self) -> (TcpStream, Visitor) {
        loop {
            let Ok((stream, from)) = self.listener.accept().await else {
                // Most likely out of file descriptors.
                self.permits.lock().evict_from_largest();
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            };
            let mut permits = self.permits.lock();
            let (known, strangers) = (permits.known.count, permits.strangers.count);
            if known + strangers >= self.most || strangers >= self.most_strangers {
                permits.strangers.evict();
            }
            permits.clock += 1;
            let (now, evicted) = (permits.clock, CancellationToken::new());
            permits.strangers.insert(from.ip(), now, evicted.clone());
            let entry = Mutex::new((None, now));
            let permit = Permit { permits: self.permits.clone(), from, entry, evicted };
            return (stream, Visitor(Arc::new(permit)));
        }
    }
}

impl Permits {
    fn evict_from_largest(&mut self) {
        if self.known.largest() > self.strangers.count {
            self.known.evict();
        } else {
            self.strangers.evict();
        }
    }

    /// False if it has been evicted before.
    fn note_known(&mut self, permit: &Permit, client: Client) -> bool {
        if !self.remove(permit) {
            return false;
        }
        self.clock += 1;
        *permit.entry.lock() = (client, self.clock);
        self.known.insert(client, self.clock, permit.evicted.clone());
        if self.known.count > self.most_known {
            self.known.evict();
        }
        true
    }

    /// False if it has been evicted.
    fn remove(&mut self, permit: &Permit) -> bool {
        let (client, used) = *permit.entry.lock();
        self.strangers.remove(permit.from.ip(), used).or(self.known.remove(client, used)).is_some()
    }
}

impl<Owner: Copy + Ord> Crowd<Owner> {
    fn new() -> Self {
        Self { groups: BTreeMap::new(), count: 0 }
    }

    fn largest(&self) -> usize {
        self.groups.values().map(BTreeMap::len).max().unwrap_or(0)
    }

    fn insert(&mut self, owner: Owner, used: u64, evicted: CancellationToken) {
        self.groups.entry(owner).or_default().insert(used, evicted);
        self.count += 1;
    }

    fn remove(&mut self, owner: Owner, used: u64) -> Option<CancellationToken> {
        let group = self.groups.get_mut(&owner)?;
        let evicted = group.remove(&used)?;
        if group.is_empty() {
            self.groups.remove(&owner);
        }
        self.count -= 1;
        Some(evicted)
    }

    fn evict(&mut self) {
        let oldest = self.groups.iter().filter_map(|(&owner, group)| {
            Some((group.len(), Reverse(*group.keys().next()?), owner))
        });
        if let Some((_, Reverse(used), owner)) = oldest.max() {
            self.remove(owner, used).inspect(|evicted| evicted.cancel());
        }
    }
}

impl Visitor {
    /// Where it connects from.
    pub fn address(&self) -> SocketAddr {
        self.0.from
    }

    /// As whom it was last known.
    pub fn client(&self) -> Client {
        self.0.entry.lock().0
    }

    /// It has shown who it is, for the first time or again.
    pub fn note_known(&self, client: Client) {
        self.0.permits.lock().note_known(&self.0, client);
    }

    /// The same for a stranger, where a connection is dear to its client. It is refused if the permit would
    /// be taken from the same client, or from one that has hardly more.
    pub fn try_note_known(&self, client: Client) -> bool {
        let mut permits = self.0.permits.lock();
        let own = permits.known.groups.get(&client).map_or(0, BTreeMap::len);
        let has_capacity =
            permits.known.count < permits.most_known || own + 1 < permits.known.largest();
        has_capacity && permits.note_known(&self.0, client)
    }

    /// Ends its [stay](Self::stay).
    pub fn send_away(&self) {
        self.0.evicted.cancel();
    }

    /// Serves the connection, unless it loses its permit first.
    pub async fn stay<T>(&self, serving: impl Future<Output = T>) -> Option<T> {
        self.0.evicted.run_until_cancelled(serving).await
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.permits.lock().remove(self);
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    async fn arrive(lobby: &Lobby, host: u8) -> Visitor {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        let _client = socket.connect(lobby.listener.local_addr().unwrap()).await.unwrap();
        lobby.accept().await.1
    }

    fn are_evicted(visitors: &[Visitor]) -> Vec<bool> {
        visitors.iter().map(|it| it.0.evicted.is_cancelled()).collect()
    }

    #[tokio::test]
    #[cfg(target_os = "linux")]
    async fn the_address_with_the_most_strangers_loses_its_oldest() {
        let lobby = Lobby::new(TcpListener::bind("127.0.0.1:0").await.unwrap(), 4, 3);
        let mut visitors = Vec::new();
        for host in [9, 1, 9, 9, 9, 9] {
            visitors.push(arrive(&lobby, host).await);
            visitors[0].note_known(None);
        }
        assert_eq!(are_evicted(&visitors), [false, false, true, true, false, false]);
        visitors.clear();
        let Permits { known, strangers, .. } = &*lobby.permits.lock();
        assert_eq!((known.count, strangers.count, strangers.groups.len()), (0, 0, 0));
    }

    #[tokio::test]
    async fn strangers_may_be_held_to_fewer_places_than_are_free() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let lobby = Lobby::new(listener, 9, 8).with_most_strangers(2);
        let mut visitors = Vec::new();
        for _ in 0..4 {
            visitors.push(arrive(&lobby, 1).await);
            visitors[0].note_known(None);
        }
        assert_eq!(are_evicted(&visitors), [false, true, false, false]);
    }

    #[tokio::test]
    async fn the_client_with_the_most_connections_loses_the_one_that_it_used_longest_ago() {
        let lobby = Lobby::new(TcpListener::bind("127.0.0.1:0").await.unwrap(), 5, 4);
        let mut visitors = Vec::new();
        for client in [1, 2, 2, 2] {
            visitors.push_mut(arrive(&lobby, 1).await).note_known(Some(client));
        }
        visitors[1].note_known(Some(2));
        let newcomer = visitors.push_mut(arrive(&lobby, 1).await);
        assert!(!newcomer.try_note_known(Some(2)) && newcomer.try_note_known(Some(3)));
        assert_eq!(are_evicted(&visitors), [false, false, true, false, false]);
        visitors.clear();
        assert!(lobby.permits.lock().known.groups.is_empty());
    }
}
