//! The places for a port's connections, which strangers must not be able to take up.
//!
//! A connection is a *stranger* until it has shown a token or a certificate. A port always accepts. When
//! its places run out, the address with the most strangers loses its oldest.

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

/// A listener with room for so many connections.
pub struct Lobby {
    listener: TcpListener,
    most: usize,
    places: Arc<Mutex<Places>>,
}

#[derive(Default)]
struct Places {
    arrivals: u64,
    /// How many connections are no strangers.
    known: usize,
    /// By address, and then by the order of their arrival.
    strangers: BTreeMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    stranger_count: usize,
}

/// One connection's place, which is free once all its clones are dropped.
#[derive(Clone)]
pub struct Visitor(Arc<Place>);

struct Place {
    places: Arc<Mutex<Places>>,
    from: SocketAddr,
    arrival: u64,
    evicted: CancellationToken,
}

impl Lobby {
    /// `most` counts strangers and others alike.
    pub fn new(listener: TcpListener, most: usize) -> Self {
        Self { listener, most, places: Arc::default() }
    }

    /// The next connection that gets a place. If no stranger has one to lose, a new one is closed.
    pub async fn accept(&self) -> (TcpStream, Visitor) {
        loop {
            let Ok((stream, from)) = self.listener.accept().await else {
                // Most likely out of file descriptors.
                self.places.lock().evict();
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            };
            let mut places = self.places.lock();
            if places.known + places.stranger_count >= self.most && !places.evict() {
                continue;
            }
            places.arrivals += 1;
            places.stranger_count += 1;
            let (arrival, evicted) = (places.arrivals, CancellationToken::new());
            places.strangers.entry(from.ip()).or_default().insert(arrival, evicted.clone());
            let place = Place { places: self.places.clone(), from, arrival, evicted };
            return (stream, Visitor(Arc::new(place)));
        }
    }
}

impl Places {
    /// False if there is no stranger.
    fn evict(&mut self) -> bool {
        let oldest = self.strangers.iter().filter_map(|(&from, strangers)| {
            Some((strangers.len(), Reverse(*strangers.keys().next()?), from))
        });
        let Some((_, Reverse(arrival), from)) = oldest.max() else { return false };
        self.remove_stranger(from, arrival).inspect(|evicted| evicted.cancel()).is_some()
    }

    fn remove_stranger(&mut self, from: IpAddr, arrival: u64) -> Option<CancellationToken> {
        let strangers = self.strangers.get_mut(&from)?;
        let evicted = strangers.remove(&arrival)?;
        if strangers.is_empty() {
            self.strangers.remove(&from);
        }
        self.stranger_count -= 1;
        Some(evicted)
    }
}

impl Visitor {
    /// Where it connects from.
    pub fn address(&self) -> SocketAddr {
        self.0.from
    }

    /// It has shown who it is, and keeps its place from now on.
    pub fn note_known(&self) {
        let mut places = self.0.places.lock();
        if places.remove_stranger(self.0.from.ip(), self.0.arrival).is_some() {
            places.known += 1;
        }
    }

    /// Serves the connection, unless it loses its place first.
    pub async fn stay<T>(&self, serving: impl Future<Output = T>) -> Option<T> {
        self.0.evicted.run_until_cancelled(serving).await
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut places = self.places.lock();
        let was_stranger = places.remove_stranger(self.from.ip(), self.arrival).is_some();
        if !was_stranger && !self.evicted.is_cancelled() {
            places.known -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    #[cfg(target_os = "linux")]
    async fn the_address_with_the_most_strangers_loses_its_oldest() {
        let lobby = Lobby::new(TcpListener::bind("127.0.0.1:0").await.unwrap(), 4);
        let arrive = async |host: u8| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            let _client = socket.connect(lobby.listener.local_addr().unwrap()).await.unwrap();
            lobby.accept().await.1
        };
        let mut visitors = Vec::new();
        for host in [9, 1, 9, 9, 9, 9] {
            visitors.push(arrive(host).await);
            visitors[0].note_known();
        }
        let are_evicted = Vec::from_iter(visitors.iter().map(|it| it.0.evicted.is_cancelled()));
        assert_eq!(are_evicted, [false, false, true, true, false, false]);
        visitors.clear();
        let places = lobby.places.lock();
        assert_eq!((places.known, places.stranger_count, places.strangers.len()), (0, 0, 0));
    }
}
