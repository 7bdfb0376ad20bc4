//! Connections between replicas of the ledger do not depend on the threads for sockets.

use tallyfold_host::is_on_consensus_thread;

use super::*;

struct Node {
    me: Member,
    host: Host,
    net: Net,
    waits: Arc<Waits>,
}

/// Is answered with whether that was done on the thread for consensus.
#[derive(Serialize, Deserialize)]
struct Where<const IS_CONSENSUS: bool>;

impl<const IS_CONSENSUS: bool> Request for Where<IS_CONSENSUS> {
    type Reply = bool;
    const METHOD: Method =
        Method { id: 4 + IS_CONSENSUS as u8, purpose: Purpose::Ledger, cancellable: true };
    const IS_CONSENSUS: bool = IS_CONSENSUS;
}

#[tokio::test]
async fn replicas_hear_each_other_while_their_threads_for_sockets_stand_still() {
    let start = async |id| {
        let listener = tallyfold_net::listen("127.0.0.1:0").await.unwrap();
        let me = member(id, listener.local_addr().unwrap());
        let host = host().with_consensus_thread(2 << 20);
        let net = Net::over_tcp("test", &me, listener, None, host.clone());
        let node = Node { me, host, waits: serve(&net), net };
        node.net.serve(async |_, _: Where<true>| Ok(is_on_consensus_thread()));
        node.net.serve(async |_, _: Where<false>| Ok(is_on_consensus_thread()));
        node
    };
    let (a, b) = (start(0).await, start(1).await);
    a.net.learn(&b.me);
    let open_call = tokio::spawn(a.net.call(b.me.id, &Wait, LONG));
    one(&b.waits.begun).await;
    assert_eq!(a.net.call(b.me.id, &Where::<true>, LONG).await, Ok(false));

    [&a, &b].iter().for_each(|node| node.net.note_replicas([a.me.id, b.me.id]));
    while a.net.call(b.me.id, &Where::<true>, LONG).await == Ok(false) {}
    assert_eq!(a.net.call(b.me.id, &Where::<false>, LONG).await, Ok(false));
    assert!(!open_call.is_finished(), "the connection has moved with its calls");

    // This test's only thread is that for sockets.
    let (call, (done, outcome)) =
        (a.net.call(b.me.id, &Where::<true>, LONG), std::sync::mpsc::channel());
    a.host.spawn_consensus(async move { drop(done.send(call.await)) });
    assert_eq!(outcome.recv_timeout(LONG), Ok(Ok(true)));
    [a, b].iter().for_each(|node| node.host.stop());
}
