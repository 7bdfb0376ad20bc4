use futures::future::join_all;
use tallyfold_model::Code;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_util::sync::CancellationToken;

use super::*;

struct Node {
    me: Member,
    host: Host,
    net: Net,
    waits: Arc<Waits>,
}

async fn node(cluster: &str, id: u32) -> Node {
    let listener = tallyfold_net::listen("127.0.0.1:0").await.unwrap();
    let (me, host) = (member(id, listener.local_addr().unwrap()), host());
    let net = Net::over_tcp(cluster, &me, listener, None, host.clone());
    Node { me, host, waits: serve(&net), net }
}

async fn pair() -> (Node, Node) {
    let (a, b) = (node("test", 0).await, node("test", 1).await);
    a.net.learn(&b.me);
    (a, b)
}

async fn repeat_echo(net: &Net) {
    for _ in 0..100 {
        echo(net, 1).await.unwrap();
    }
}

#[tokio::test]
async fn messages_of_every_size_arrive_whole_and_unmixed() {
    let (a, _b) = pair().await;
    let sizes = [0, 1, 127, 16_381, 16_383, 58_990, 59_001, 3 << 20].repeat(4);
    let calls = sizes.into_iter().enumerate().map(async |(call, size)| {
        let body: Bytes = (0..size).map(|at: usize| (at / 7 + call) as u8).collect();
        assert!(a.net.call(NodeId(1), &Echo(body.clone()), LONG).await.unwrap() == body);
    });
    join_all(calls).await;
}

#[tokio::test]
async fn a_round_trip_takes_10_bytes_of_framing_and_the_kernel_agrees() {
    let (a, b) = pair().await;
    let spent = || [&a, &b].map(|it| it.net.traffic().bytes_for(Purpose::Copy)).iter().sum::<u64>();
    repeat_echo(&a.net).await;
    let before = spent();
    repeat_echo(&a.net).await;
    // Each frame says nothing new, and so takes one byte.
    assert_eq!(spent() - before, 100 * (2 + 10));
    let (there, back) = (a.net.traffic(), b.net.traffic());
    if cfg!(target_os = "linux") {
        let kernel = there.kernel["s1"];
        assert!(
            kernel.sent_bytes.abs_diff(there.total_bytes()) < 100 && kernel.sent_segments >= 100
        );
        assert_eq!(kernel.received_bytes, back.total_bytes());
    }
}

#[tokio::test]
async fn calls_that_are_ready_together_share_a_packet() {
    let (a, _b) = pair().await;
    repeat_echo(&a.net).await;
    let before = a.net.traffic().bytes_for(Purpose::Copy);
    join_all((0..10).map(|_| echo(&a.net, 1))).await;
    // Each further packet would add five bytes.
    assert_eq!(a.net.traffic().bytes_for(Purpose::Copy) - before, 11 + 5);
}

#[tokio::test]
async fn a_lingering_call_leaves_with_another_or_when_hurried() {
    let (a, _b) = pair().await;
    lingers(&a.net).await;
}

#[tokio::test]
async fn a_connection_serves_both_directions() {
    let (a, b) = pair().await;
    a.net.call_address(&b.me.peer, &Echo("hello".into()), LONG).await.unwrap();
    b.net.learn(&member(0, "127.0.0.1:1"));
    assert!(echo(&b.net, 0).await.is_ok());
}

#[tokio::test]
async fn a_copy_of_a_node_at_another_address_does_not_draw_its_calls() {
    let (real, copy, caller) =
        (node("test", 0).await, node("test", 0).await, node("test", 1).await);
    caller.net.learn(&real.me);
    echo(&caller.net, 0).await.unwrap();
    copy.net.learn(&caller.me);
    echo(&copy.net, 1).await.unwrap();
    let _call = tokio::spawn(caller.net.call(NodeId(0), &Wait, LONG));
    tokio::select! {
        () = one(&real.waits.begun) => {}
        () = one(&copy.waits.begun) => panic!("the copy has got the call"),
    }
}

#[tokio::test]
async fn dropping_a_call_drops_its_handler() {
    let (a, b) = pair().await;
    let call = tokio::spawn(a.net.call(NodeId(1), &Wait, LONG));
    one(&b.waits.begun).await;
    call.abort();
    one(&b.waits.dropped).await;
    assert_eq!(echo(&a.net, 1).await.unwrap(), "hello");
}

#[tokio::test]
async fn a_node_that_stops_fails_its_calls_without_a_timeout() {
    let (a, b) = pair().await;
    let call = tokio::spawn(a.net.call(NodeId(1), &Wait, LONG));
    one(&b.waits.begun).await;
    b.host.stop();
    assert_eq!(call.await.unwrap().unwrap_err().code, Code::Unavailable);
    assert_eq!(echo(&a.net, 1).await.unwrap_err().code, Code::Unavailable);
}

#[tokio::test]
async fn too_many_open_calls_are_refused() {
    let (a, _b) = pair().await;
    let calls = (0..5000).map(|_| Box::pin(a.net.call(NodeId(1), &Wait, LONG)));
    assert_eq!(futures::future::select_all(calls).await.0.unwrap_err().code, Code::Overloaded);
}

#[tokio::test]
async fn the_wrong_node_cluster_or_version_is_refused_by_name() {
    let (a, b) = pair().await;
    let complaint = async |peer: String| {
        a.net.learn(&member(7, peer));
        echo(&a.net, 7).await.unwrap_err().message
    };
    assert!(complaint(b.me.peer).await.contains("n1 is at"));
    assert!(complaint(node("other", 7).await.me.peer).await.contains("cluster is \"other\""));

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let from_the_future = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.write_all(b"TFLD\x63").await.unwrap();
        stream
    };
    assert!(tokio::join!(complaint(address), from_the_future).0.contains("version 99"));
}

#[tokio::test]
async fn noise_on_the_port_harms_only_its_own_connection() {
    use rand::{RngExt, SeedableRng};
    let (a, b) = pair().await;
    let mut chance = rand::rngs::SmallRng::seed_from_u64(1);
    for round in 0..300 {
        let mut stream = TcpStream::connect(&b.me.peer).await.unwrap();
        // The node's own hello gets the noise past the door, and a right checksum into the frames.
        let mut hello = vec![0; b"TFLD".len() + 2];
        stream.read_exact(&mut hello).await.unwrap();
        let mut rest = vec![0; usize::from(hello[5]) + size_of::<u32>()];
        stream.read_exact(&mut rest).await.unwrap();
        hello.extend(rest);
        let frames: Vec<u8> = (0..100).map(|_| chance.random_range(0..24)).collect();
        let checksum = crc32c::crc32c(&frames).to_le_bytes();
        let parts = [&hello[..], &[100], &frames, &checksum];
        stream.write_all(&parts[round % 2..].concat()).await.unwrap();
        stream.shutdown().await.ok();
        stream.read_to_end(&mut Vec::new()).await.ok();
    }
    assert!(echo(&a.net, 1).await.is_ok());
}

/// Relays connections. Once the token is cancelled, the first one swallows all that it is sent.
async fn relay(to: String) -> (String, CancellationToken) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, silence) = (listener.local_addr().unwrap(), CancellationToken::new());
    let mut next_silence = silence.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&to).await.unwrap();
            let silence = std::mem::take(&mut next_silence);
            tokio::spawn(async move {
                let relaying = tokio::io::copy_bidirectional(&mut near, &mut far);
                silence.run_until_cancelled(relaying).await;
                std::future::pending::<()>().await;
            });
        }
    });
    (address.to_string(), silence)
}

#[tokio::test]
async fn a_silent_connection_is_replaced_and_both_ends_give_it_up() {
    let (a, b) = pair().await;
    let (address, silence) = relay(b.me.peer.clone()).await;
    a.net.learn(&member(1, address));
    b.net.learn(&a.me);
    echo(&a.net, 1).await.unwrap();
    let long_poll = tokio::spawn(b.net.call(NodeId(0), &Wait, LONG));
    one(&a.waits.begun).await;

    silence.cancel();
    tokio::task::yield_now().await;
    assert_eq!(echo(&a.net, 1).await.unwrap_err().code, Code::Unavailable);
    assert_eq!(long_poll.await.unwrap().unwrap_err().code, Code::Unavailable);
    assert!(echo(&a.net, 1).await.is_ok());
}

#[tokio::test]
async fn a_long_poll_on_a_healthy_link_sends_nothing() {
    let (a, b) = pair().await;
    tokio::spawn(a.net.call(NodeId(1), &Wait, LONG));
    one(&b.waits.begun).await;
    let before = a.net.traffic().total_bytes();
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert_eq!(a.net.traffic().total_bytes(), before);
}

#[tokio::test]
async fn nodes_of_two_clusters_with_one_name_exchange_nothing() {
    let (a, b) = pair().await;
    b.net.learn(&a.me);
    a.net.belong_to(1);
    echo(&a.net, 1).await.unwrap();
    b.net.belong_to(2);
    for _ in 0..3 {
        assert_eq!(echo(&a.net, 1).await.unwrap_err().code, Code::Unavailable);
        assert_eq!(echo(&b.net, 0).await.unwrap_err().code, Code::Unavailable);
    }
    let seed = a.net.call_address(&b.me.peer, &Echo("hello".into()), LONG).await;
    assert_eq!(seed.unwrap_err().code, Code::AlreadyExists);
}

#[tokio::test]
async fn a_node_tells_its_twin_from_itself_and_from_others() {
    let (a, b) = pair().await;
    let twin = node("test", 0).await;
    assert!(a.net.has_twin_at(&twin.me.peer).await);
    assert!(!a.net.has_twin_at(&a.me.peer).await && !a.net.has_twin_at(&b.me.peer).await);
}

#[tokio::test]
async fn a_bulky_call_outlasts_its_timeout_while_its_bytes_come() {
    const SILENCE: Duration = Duration::from_secs(2);
    let (a, b) = pair().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    a.net.learn(&member(1, listener.local_addr().unwrap()));
    let address = b.me.peer.clone();
    tokio::spawn(async move {
        let (mut near, _) = listener.accept().await.unwrap();
        let mut far = TcpStream::connect(address).await.unwrap();
        let ((mut asking, mut told), (mut telling, mut asked)) = (near.split(), far.split());
        let trickle = async {
            let mut buffer = [0; 8192];
            while let Ok(bytes @ 1..) = telling.read(&mut buffer).await {
                told.write_all(&buffer[..bytes]).await.unwrap();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let _ = tokio::join!(tokio::io::copy(&mut asking, &mut asked), trickle);
    });
    let began = std::time::Instant::now();
    assert!(
        a.net.call(NodeId(1), &Download(2_000_000), SILENCE).await.unwrap() == pattern(2_000_000)
    );
    assert!(began.elapsed() > SILENCE);
}
