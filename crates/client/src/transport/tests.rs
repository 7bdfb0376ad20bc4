use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::{Client, Failure};

const PATIENCE: Duration = Duration::from_secs(2);
const PIECE_BYTES: usize = 16 << 10;

/// A node that pauses after each piece of a body, and before its reply. It answers probes at once.
fn node(after_a_piece: Duration, before_the_reply: Duration) -> Client {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(16).unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string());
    let serve = async move |stream: TcpStream| {
        let (mut stream, mut head) = (BufReader::new(stream), String::new());
        while stream.read_line(&mut head).await? > "\r\n".len() {}
        if let Some(length) = head.lines().find_map(|it| it.strip_prefix("content-length: ")) {
            for _ in 0..length.parse::<usize>().unwrap() / PIECE_BYTES {
                stream.read_exact(&mut vec![0; PIECE_BYTES]).await?;
                sleep(after_a_piece).await;
            }
            sleep(before_the_reply).await;
        }
        stream.write_all(b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").await
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(async move { serve(stream).await });
        }
    });
    client
}

async fn upload(to: &Client, pieces: usize) -> Result<Bytes, Failure> {
    to.restore_in_order(vec![0; pieces * PIECE_BYTES].into()).await
}

#[tokio::test]
async fn a_body_that_keeps_moving_may_take_many_times_the_patience() {
    // All of it would fit into the kernel's buffer.
    let slow = node(PATIENCE / 64, Duration::ZERO).with_patience(PATIENCE);
    upload(&slow, 160).await.unwrap();
}

#[tokio::test]
async fn a_body_that_stands_still_is_given_up() {
    let stuck = node(Duration::from_secs(3600), Duration::ZERO).with_patience(PATIENCE / 10);
    assert!(matches!(upload(&stuck, 160).await, Err(Failure::Unanswered(_))));
}

#[tokio::test]
async fn a_healthy_node_is_given_longer_at_the_next_try() {
    let behind_a_tunnel = node(Duration::ZERO, 3 * PATIENCE).with_patience(2 * PATIENCE).watched();
    assert!(upload(&behind_a_tunnel, 1).await.is_err());
    upload(&behind_a_tunnel, 1).await.unwrap();
}

/// A node that gives every request one reply, and the heads of those requests.
async fn node_that_says(reply: String) -> (String, Arc<Mutex<Vec<String>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, heads) = (listener.local_addr().unwrap(), Arc::new(Mutex::new(Vec::new())));
    let seen = heads.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut stream, mut head) = (BufReader::new(stream), String::new());
            while stream.read_line(&mut head).await.unwrap() > "\r\n".len() {}
            if head.starts_with("POST") {
                head.push(stream.read_u8().await.unwrap().into());
            }
            seen.lock().push(head);
            let reply =
                format!("HTTP/1.1 {reply}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
            stream.write_all(reply.as_bytes()).await.unwrap();
        }
    });
    (address.to_string(), heads)
}

#[tokio::test]
async fn a_redirect_keeps_the_body_and_leaves_the_login_at_its_origin() {
    let (node, at_node) = node_that_says("200 OK".into()).await;
    let (proxy, at_proxy) = node_that_says(format!("308 \r\nlocation: http://{node}/a")).await;
    Client::new(&format!("http://key@{proxy}")).post("/a", &7).await.unwrap();
    assert!(at_proxy.lock()[0].contains("authorization: Basic a2V5Og=="));
    let request = at_node.lock()[0].clone();
    assert!(request.ends_with('7') && !request.contains("authorization"), "{request}");

    let (proxy, _) = node_that_says(format!("302 \r\nlocation: http://{node}/a")).await;
    Client::new(&proxy).get("/a").await.unwrap();
    let failure = Client::new(&proxy).post("/a", &7).await.unwrap_err().to_string();
    assert!(failure.contains("302") && failure.contains(&node), "{failure}");
}

#[tokio::test]
async fn a_circle_of_redirects_keeps_the_login_and_ends() {
    let (proxy, heads) = node_that_says("307 \r\nlocation: /a".into()).await;
    let outcome = Client::new(&format!("http://key@{proxy}")).get("/a").await;
    assert!(matches!(outcome, Err(Failure::Malformed(_))));
    assert!(heads.lock()[1].contains("authorization"));
}

#[tokio::test]
async fn a_proxys_error_counts_as_no_reply() {
    for (status, is_retryable) in [("502 Bad Gateway", true), ("403 Forbidden", false)] {
        let (proxy, _) = node_that_says(status.into()).await;
        let failure = Client::new(&proxy).get("/a").await.unwrap_err();
        assert_eq!(failure.is_retryable(), is_retryable);
        assert!(failure.to_string().contains(status), "{failure}");
    }
}
