//! Bad input gets an error that names the place. Nothing of it is saved, and no node falls.

use std::io::Write;

use serde_json::json;
use tallyfold_client::{Format, QueryRequest};

use crate::harness::{Cluster, raw, refusal};

async fn with_table() -> Cluster {
    let cluster = Cluster::with_settings(1, &["max_batch_bytes=1000"]);
    cluster.ask("CREATE TABLE t (id INT NOT NULL, amount BIGINT)").await;
    cluster
}

#[tokio::test]
async fn bad_batches_save_nothing() {
    let cluster = with_table().await;
    let oversize = format!("id\n{}", "1\n".repeat(5_000_000));
    for (csv, status, place) in [
        ("id,amount\n1,2\n2,many\n", 400, "amount"),
        ("id,amount\n1,2\n3000000000,2\n", 400, "id"),
        ("id,amount\n,2\n", 400, "id"),
        ("amount\n2\n", 400, "id"),
        ("id,colour\n1,red\n", 400, "colour"),
        (&oversize, 413, "1000"),
    ] {
        let refused = refusal(cluster.put(0, 0, csv).await);
        assert!(refused.status == status && refused.message.contains(place), "{refused:?}");
        assert!(!refused.retryable);
    }
    let gateway = cluster.client(0);
    for format in [Format::Ndjson, Format::Arrow, Format::Parquet] {
        assert_eq!(refusal(gateway.put("t", "p", 0, format, "PAR1 no".into()).await).status, 400);
    }
    let unknown = refusal(gateway.put("u", "p", 0, Format::Csv, "id\n1\n".into()).await);
    assert_eq!((unknown.status, &*unknown.code), (404, "unknown_table"));

    // What arrives of each of these is a good batch by itself.
    let put = "PUT /v1/tables/t/batches/p/0 HTTP/1.1\r\ncontent-type: text/csv\r\n";
    let chunked = format!("{put}transfer-encoding: chunked\r\n\r\n5\r\nid\n1\n\r\n");
    let http = cluster.node(0).http;
    assert_eq!(raw(http, &format!("{put}content-length: 9\r\n\r\nid\n1\n"), true).0, 400);
    assert_eq!(raw(http, &chunked, true).0, 400);
    let unannounced = format!("{chunked}{}0\r\n\r\n", "2\r\n1\n\r\n".repeat(600));
    assert_eq!(raw(http, &unannounced, false).0, 413);

    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[0]]));
    assert!(!cluster.put(0, 0, "id\n1\n").await.unwrap().duplicate);
}

#[tokio::test]
async fn a_parameter_that_is_not_utf8_names_no_other_batch() {
    let cluster = with_table().await;
    let put = |target: &str, id: u8| {
        let head = "content-type: text/csv\r\ncontent-length: 5";
        let request =
            format!("PUT /v1/tables/t/batches/{target} HTTP/1.1\r\n{head}\r\n\r\nid\n{id}\n");
        raw(cluster.node(0).http, &request, false).0
    };
    assert_eq!(put("M%EF%BF%BDller/1", 1) / 100, 2);
    assert_eq!(put("p/1?replaces=M%FCller/1", 2), 400);
    assert_eq!(cluster.rows("SELECT id FROM t").await, json!([[1]]));
    assert_eq!(put("p/1?replaces=M%ef%BF%BDller/1", 2) / 100, 2);
    assert_eq!(cluster.rows("SELECT id FROM t").await, json!([[2]]));
}

#[tokio::test]
async fn a_body_is_not_saved_as_something_else_than_its_headers_say() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (s TEXT)").await;
    let cases = [
        ("; charset=ISO-8859-1", "é", 415),
        ("; header=present; Charset=\"iso-2022-jp\"", "\x1b$BF|\x1b(B", 415),
        ("\r\ncontent-range: bytes 0-3/8", "a", 400),
        ("; charset=ISO-8859-1", "b", 200),
        ("; charset=\"UTF-8\"", "ü", 200),
    ];
    for (seq, (more, text, status)) in cases.into_iter().enumerate() {
        let head = format!("content-type: text/csv{more}\r\ncontent-length: {}", text.len() + 3);
        let put = format!("PUT /v1/tables/t/batches/p/{seq} HTTP/1.1\r\n{head}\r\n\r\ns\n{text}\n");
        assert_eq!(raw(cluster.node(0).http, &put, false).0, status, "{more}");
    }
    assert_eq!(cluster.rows("SELECT s FROM t ORDER BY s").await, json!([["b"], ["ü"]]));
}

#[tokio::test]
async fn bad_queries_are_refused_by_name() {
    let cluster = with_table().await;
    cluster.put(0, 0, "id,amount\n0,9223372036854775807\n").await.unwrap();
    let deep = format!("SELECT {}1{}", "(".repeat(3000), ")".repeat(3000));
    for (sql, status, code) in [
        ("SELEC 1", 400, "bad_sql"),
        (&deep, 413, "too_large"),
        ("SELECT sum(colour) FROM t", 400, "bad_sql"),
        ("SELECT count(*) FROM u", 404, "unknown_table"),
        ("SELECT sum(amount + 1) FROM t", 400, "overflow"),
        ("SELECT sum(1 / id) FROM t", 400, "bad_value"),
        ("SELECT count(*) FROM t WHERE random() < 0.5", 400, "unsupported"),
        ("CREATE TABLE t (id INT)", 409, "already_exists"),
    ] {
        let refused = refusal(cluster.client(0).ask(&QueryRequest::new(sql)).await);
        assert_eq!((refused.status, &*refused.code), (status, code), "{}", refused.message);
    }
    // The parser does not count a chain as depth, but all that follows it recurses.
    for terms in [3_000, 50_000] {
        let chain = format!("SELECT sum(id{}) FROM t", " + id".repeat(terms));
        if let failed @ Err(_) = cluster.client(0).ask(&QueryRequest::new(chain)).await {
            assert_eq!(refusal(failed).status / 100, 4);
        }
    }
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));
}

#[tokio::test]
async fn every_error_has_the_one_form() {
    let cluster = with_table().await;
    for (line, body, status, place) in [
        ("GET /v2/query", "", 404, "/v2/query"),
        ("DELETE /v1/query", "", 405, "DELETE"),
        ("POST /v1/query", "SELECT 1", 400, "JSON"),
        ("POST /v1/query", r#"{"sql": "SELECT 1", "as_off": 3}"#, 400, "as_off"),
        ("POST /v1/query", r#"{"sql": "SELECT 1", "session": "?"}"#, 400, "session"),
        ("PUT /v1/tables/t/batches/p/-1", "id\n1\n", 400, "seq"),
        ("PUT /v1/tables/t/batches/p/1", "id\n1\n", 415, "text/csv"),
        ("GET /v1/tables/t/batches?snapshot=soon", "", 400, "snapshot"),
        ("GET /v1/tables/u/batches", "", 404, "\"u\""),
    ] {
        let request = format!("{line} HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        let (given, reply) = raw(cluster.node(0).http, &request, false);
        let error = &reply["error"];
        assert_eq!((given, &error["retryable"]), (status, &json!(false)), "{line}: {reply}");
        assert!(error["message"].as_str().unwrap().contains(place), "{line}: {reply}");
        assert!(error["code"].is_string());
    }
}

#[tokio::test]
async fn a_full_gateway_says_429_and_recovers() {
    let cluster = Cluster::with_settings(1, &["max_batch_bytes=9000", "upload_budget_bytes=9000"]);
    cluster.ask("CREATE TABLE t (id INT)").await;
    let mut slow = std::net::TcpStream::connect(cluster.node(0).http).unwrap();
    let put = "PUT /v1/tables/t/batches/p/9 HTTP/1.1\r\ncontent-type: text/csv\r\n";
    write!(slow, "{put}expect: 100-continue\r\ncontent-length: 900\r\n\r\n").unwrap();
    // "Continue" means that it has been let in.
    slow.peek(&mut [0]).unwrap();
    let refused = refusal(cluster.put(0, 0, "id\n1\n").await);
    assert_eq!((refused.status, refused.retryable), (429, true));

    slow.shutdown(std::net::Shutdown::Write).unwrap();
    std::io::read_to_string(slow).unwrap();
    cluster.put(0, 0, "id\n1\n").await.unwrap();
}

#[test]
fn an_upload_that_trickles_gives_its_space_to_others() {
    let cluster = Cluster::with_settings(1, &["max_batch_bytes=9000", "upload_budget_bytes=9000"]);
    let gateway = cluster.node(0).http;
    let put = "PUT /v1/tables/t/batches/p/9 HTTP/1.1\r\ncontent-type: text/csv\r\n";
    let mut slow = std::net::TcpStream::connect(gateway).unwrap();
    write!(slow, "{put}expect: 100-continue\r\ncontent-length: 9000\r\n\r\n").unwrap();
    slow.peek(&mut [0]).unwrap();
    crate::harness::eventually("another body is read", || {
        let _ = slow.write_all(b"\n");
        raw(gateway, &format!("{put}content-length: 2\r\n\r\nid"), false).0 == 404
    });
}

#[tokio::test]
async fn a_body_that_is_too_large_is_not_to_be_split_if_its_identity_is_saved() {
    let cluster = Cluster::with_settings(1, &["max_batch_bytes=1000"]);
    cluster.ask("CREATE TABLE t (id INT)").await;
    cluster.put(0, 0, "id\n1").await.unwrap();
    let padded = format!("id\n{}1", " ".repeat(1000));
    assert_eq!(refusal(cluster.put(0, 0, &padded).await).status, 409);
    assert_eq!(refusal(cluster.put(0, 1, &padded).await).status, 413);
}
