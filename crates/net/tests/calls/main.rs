//! Calls between nodes, over real sockets and in memory.

mod consensus;
mod memory;
mod tcp;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Host, LocalMachine};
use tallyfold_model::{Member, NodeId, Roles};
use tallyfold_net::{Linger, Method, Net, Purpose, Request};
use tokio::{sync::Semaphore, time::timeout};

/// Longer than anything here should take, however busy the machine.
const LONG: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Request for Echo {
    type Reply = Bytes;
    const METHOD: Method = Method { id: 1, purpose: Purpose::Copy, cancellable: false };
}

/// Is never answered.
#[derive(Serialize, Deserialize)]
struct Wait;

impl Request for Wait {
    type Reply = ();
    const METHOD: Method = Method { id: 2, purpose: Purpose::Feed, cancellable: true };
}

/// May linger for so many milliseconds each way.
#[derive(Serialize, Deserialize)]
struct Stroll(u64);

impl Request for Stroll {
    type Reply = ();
    const METHOD: Method = Method { id: 3, purpose: Purpose::Feed, cancellable: true };

    fn linger(&self) -> Linger {
        Linger { request: Duration::from_millis(self.0), reply: Duration::from_millis(self.0) }
    }
}

/// Asks for so many bytes.
#[derive(Serialize, Deserialize)]
struct Download(usize);

impl Request for Download {
    type Reply = Bytes;
    const METHOD: Method = Method { id: 8, purpose: Purpose::Repair, cancellable: true };
    const IS_BULKY: bool = true;
}

fn pattern(bytes: usize) -> Bytes {
    (0..bytes).map(|at| (at % 251) as u8).collect()
}

fn member(id: u32, peer: impl ToString) -> Member {
    let (site, peer) = (format!("s{id}"), peer.to_string());
    Member { id: NodeId(id), site, peer, roles: Roles::default(), retiring: false }
}

fn host() -> Host {
    Host::new(LocalMachine::new(std::env::temp_dir(), 1, 2 << 20).unwrap())
}

/// Counts the handlers of [`Wait`] that have begun, and those that have been dropped.
struct Waits {
    begun: Semaphore,
    dropped: Semaphore,
}

fn serve(net: &Net) -> Arc<Waits> {
    struct Running(Arc<Waits>);
    impl Drop for Running {
        fn drop(&mut self) {
            self.0.dropped.add_permits(1);
        }
    }
    let waits = Arc::new(Waits { begun: Semaphore::new(0), dropped: Semaphore::new(0) });
    let counted = waits.clone();
    net.serve(|_, Echo(bytes)| async { Ok(bytes) });
    net.serve(|_, Download(bytes)| async move { Ok(pattern(bytes)) });
    net.serve(|_, Stroll(_)| async { Ok(()) });
    net.serve(move |_, Wait| {
        let running = Running(counted.clone());
        async move {
            running.0.begun.add_permits(1);
            std::future::pending().await
        }
    });
    waits
}

async fn one(counter: &Semaphore) {
    timeout(LONG, counter.acquire()).await.unwrap().unwrap().forget();
}

/// What lingering means on any transport.
async fn lingers(net: &Net) {
    let stroll = |ms| Box::pin(net.call(NodeId(1), &Stroll(ms), LONG));
    stroll(1).await.unwrap();

    let (mut lifted, moment) = (stroll(u32::MAX.into()), Duration::from_millis(50));
    assert!(timeout(moment, &mut lifted).await.is_err());
    while timeout(moment, &mut lifted).await.map(Result::unwrap).is_err() {
        echo(net, 1).await.unwrap();
    }

    let mut hurried = stroll(u32::MAX.into());
    assert!(timeout(moment, &mut hurried).await.is_err());
    net.hurry(NodeId(1));
    hurried.await.unwrap();
}

async fn echo(from: &Net, to: u32) -> tallyfold_model::Result<Bytes> {
    from.call(NodeId(to), &Echo("hello".into()), LONG).await
}
