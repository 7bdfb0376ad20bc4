//! From host names to addresses.
//!
//! A lookup cannot be cancelled, and may hang for as long as the name servers are silent. So each runs
//! on a thread of its own, where it holds up no disk and no scan, and a name has only one at a time.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, LazyLock},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

/// How long a lookup is waited for, if an earlier one has given addresses.
const PATIENCE: Duration = Duration::from_millis(250);

/// The addresses of `host:port`.
pub async fn resolve(name: &str) -> io::Result<Vec<SocketAddr>> {
    static SYSTEM: LazyLock<Resolver> = LazyLock::new(Resolver::default);
    match name.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => SYSTEM.resolve(name, |name| Ok(name.to_socket_addrs()?.collect())).await,
    }
}

#[derive(Default)]
struct Resolver {
    names: Mutex<BTreeMap<String, Arc<watch::Sender<Name>>>>,
}

#[derive(Default)]
struct Name {
    is_being_looked_up: bool,
    /// What the last lookup that succeeded has found.
    addresses: Vec<SocketAddr>,
    last_failure: String,
}

impl Resolver {
    async fn resolve(
        &self,
        name: &str,
        look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let known = self.names.lock().entry(name.into()).or_default().clone();
        if known.send_if_modified(|it| !std::mem::replace(&mut it.is_being_looked_up, true)) {
            let (name, result) = (name.to_owned(), known.clone());
            let job = move || {
                let found = look_up(&name);
                result.send_modify(|it| it.note(found));
            };
            if let Err(error) = std::thread::Builder::new().name("resolver".into()).spawn(job) {
                known.send_modify(|it| it.note(Err(error)));
            }
        }
        let mut news = known.subscribe();
        let patience = if known.borrow().addresses.is_empty() { Duration::MAX } else { PATIENCE };
        let _ = timeout(patience, news.wait_for(|it| !it.is_being_looked_up)).await;
        let known = known.borrow();
        match known.addresses.is_empty() {
            true => Err(io::Error::other(known.last_failure.clone())),
            false => Ok(known.addresses.clone()),
        }
    }
}

impl Name {
    fn note(&mut self, found: io::Result<Vec<SocketAddr>>) {
        self.is_being_looked_up = false;
        match found {
            Ok(addresses) => self.addresses = addresses,
            Err(error) => self.last_failure = error.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_lookup_that_hangs_takes_one_thread_and_the_last_address_serves_meanwhile() {
        let resolver = Resolver::default();
        let address = SocketAddr::from(([127, 0, 0, 1], 7000));
        assert_eq!(
            resolver.resolve("db:7000", move |_| Ok(vec![address])).await.unwrap(),
            [address]
        );

        let (_release, released) = mpsc::channel::<()>();
        let hang = move |_: &str| Err(io::Error::other(released.recv().unwrap_err()));
        assert_eq!(resolver.resolve("db:7000", hang).await.unwrap(), [address]);
        let second = |_: &str| Ok(Vec::new());
        assert_eq!(resolver.resolve("db:7000", second).await.unwrap(), [address]);
    }
}
