use tallyfold_model::{Code, Error, Reason, Version};
use tallyfold_net::{MemoryNetwork, Weather};
use tokio::time::Instant;

use super::*;

fn pair(seed: u64) -> (MemoryNetwork, Net, Arc<Waits>) {
    let network = MemoryNetwork::new(seed);
    let caller = network.attach(&member(0, "a"), host());
    caller.learn(&member(1, "b"));
    let waits = serve(&network.attach(&member(1, "b"), host()));
    (network, caller, waits)
}

#[tokio::test(start_paused = true)]
async fn a_seed_replays_its_weather() {
    let history = async |seed| {
        let (network, caller, _) = pair(seed);
        let delay = Duration::ZERO..=Duration::from_millis(50);
        network.set_weather(Weather { delay, loss: 0.2, duplication: 0.2, ..Weather::default() });
        let (start, mut history) = (Instant::now(), Vec::new());
        for _ in 0..50 {
            history.push((echo(&caller, 1).await.is_ok(), start.elapsed()));
        }
        history
    };
    let first = history(7).await;
    assert!(first.iter().any(|(ok, _)| *ok) && first.iter().any(|(ok, _)| !ok));
    assert_eq!(first, history(7).await);
    assert_ne!(first, history(8).await);
}

#[tokio::test(start_paused = true)]
async fn a_cut_on_the_way_back_loses_only_the_reply() {
    let (network, caller, waits) = pair(0);
    network.cut_one_way(NodeId(1), NodeId(0));
    assert_eq!(caller.call(NodeId(1), &Wait, LONG).await.unwrap_err().code, Code::Timeout);
    one(&waits.begun).await;
    one(&waits.dropped).await;
    assert!(echo(&caller, 1).await.is_err() && caller.is_suspect(NodeId(1)));
    network.heal();
    assert!(echo(&caller, 1).await.is_ok() && !caller.is_suspect(NodeId(1)));
}

#[tokio::test(start_paused = true)]
async fn a_lingering_call_leaves_with_another_or_when_hurried() {
    lingers(&pair(0).1).await;
}

#[tokio::test(start_paused = true)]
async fn what_is_sent_upon_word_of_a_query_leaves_with_it() {
    #[derive(Serialize, Deserialize)]
    struct Query;
    impl Request for Query {
        type Reply = ();
        const METHOD: Method = Method { id: 9, purpose: Purpose::Query, cancellable: true };
    }
    let (network, caller, _) = pair(0);
    let query = caller.next_lift_to(NodeId(1), tokio::time::Instant::now() + LONG);
    let ask = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        caller.call(NodeId(1), &Query, LONG).await
    };
    let accompany = async {
        query.await;
        caller.call(NodeId(1), &Wait, LONG).await
    };
    drop(tokio::join!(ask, accompany));
    assert_eq!(network.messages(), 2, "one there, and the query's reply");
}

#[tokio::test(start_paused = true)]
async fn a_reply_of_the_ledger_gives_a_lift_only_from_the_moment_that_was_named() {
    #[derive(Serialize, Deserialize)]
    struct Commit;
    impl Request for Commit {
        type Reply = ();
        const METHOD: Method = Method { id: 9, purpose: Purpose::Ledger, cancellable: true };
    }
    let network = MemoryNetwork::new(0);
    let [worker, gateway] = [0, 1].map(|id| network.attach(&member(id, id), host()));
    worker.learn(&member(1, 1));
    gateway.serve(|_, Commit| async { Ok(()) });
    let second = Duration::from_secs(1);
    let mut lift = Box::pin(gateway.next_lift_to(NodeId(0), tokio::time::Instant::now() + second));
    for is_late_enough in [false, true] {
        worker.call(NodeId(1), &Commit, LONG).await.unwrap();
        assert_eq!(futures::poll!(&mut lift).is_ready(), is_late_enough);
        tokio::time::sleep(second).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_node_answers_when_it_resumes() {
    let (network, caller, _) = pair(0);
    network.pause(NodeId(1));
    let call = tokio::spawn(async move { echo(&caller, 1).await });
    tokio::time::sleep(LONG / 2).await;
    assert!(!call.is_finished());
    network.resume(NodeId(1));
    assert!(call.await.unwrap().is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_attached_again_is_a_new_incarnation() {
    let (network, caller, waits) = pair(0);
    let call = tokio::spawn(caller.call(NodeId(1), &Wait, LONG));
    one(&waits.begun).await;
    serve(&network.attach(&member(1, "b"), host()));
    assert_eq!(call.await.unwrap().unwrap_err().code, Code::Unavailable);
    assert!(echo(&caller, 1).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_panic_stops_the_node_unless_it_is_a_querys() {
    #[derive(Serialize, Deserialize)]
    struct Poison<const IS_QUERY: bool>;
    impl<const IS_QUERY: bool> Request for Poison<IS_QUERY> {
        type Reply = ();
        const METHOD: Method = {
            let purpose = if IS_QUERY { Purpose::Query } else { Purpose::Copy };
            Method { id: IS_QUERY as u8, purpose, cancellable: false }
        };
    }
    let host = host();
    let net = MemoryNetwork::new(0).attach(&member(0, "a"), host.clone());
    net.serve(|_, _: Poison<true>| async { panic!("on purpose") });
    net.serve(|_, _: Poison<false>| async { panic!("on purpose") });
    for _ in 0..2 {
        let failed = net.call(net.me(), &Poison::<true>, LONG).await;
        assert_eq!(failed.unwrap_err().code, Code::Internal);
    }
    assert!(net.call(net.me(), &Poison::<false>, LONG).await.is_err());
    tokio::time::timeout(LONG, host.stopped()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_error_keeps_its_reason() {
    let network = MemoryNetwork::new(0);
    let caller = network.attach(&member(0, "a"), host());
    let callee = network.attach(&member(1, "b"), host());
    caller.learn(&member(1, "b"));
    callee.serve(async |_, Wait| Err(Error::new(Code::BadValue, "").because(Reason::NotUtf8)));
    let reason = async |net: &Net| net.call(NodeId(1), &Wait, LONG).await.unwrap_err().reason;
    assert_eq!(reason(&callee).await, Some(Reason::NotUtf8));
    assert_eq!(reason(&caller).await, Some(Reason::NotUtf8));
}

#[tokio::test(start_paused = true)]
async fn a_bulky_reply_crosses_a_slow_link_once_and_keeps_its_pieces_through_cuts() {
    const BYTES: usize = 20 << 20;
    let network = MemoryNetwork::new(1);
    let [caller, callee] =
        [(0, "a"), (1, "b")].map(|(id, at)| network.attach(&member(id, at), host()));
    caller.learn(&member(1, "b"));
    serve(&callee);
    network.set_bandwidth(NodeId(0), 100_000.0);
    let download = || caller.call(NodeId(1), &Download(BYTES), Duration::from_secs(5));
    let sent = || callee.traffic().total_bytes() as usize;
    assert!(download().await.unwrap() == pattern(BYTES), "it comes whole in version 12");

    callee.activate(Version::V13);
    let cuts = async {
        loop {
            tokio::time::sleep(Duration::from_secs(60)).await;
            network.cut(NodeId(0), NodeId(1));
            tokio::time::sleep(Duration::from_secs(10)).await;
            network.heal();
        }
    };
    let before = sent();
    tokio::select! {
        reply = download() => assert!(reply.unwrap() == pattern(BYTES)),
        never = cuts => never,
    }
    assert!(sent() - before < BYTES * 3 / 2, "{} bytes", sent() - before);

    network.cut(NodeId(0), NodeId(1));
    assert_eq!(download().await.unwrap_err().code, Code::Timeout);
}
