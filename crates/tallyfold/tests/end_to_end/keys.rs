//! A keyed table whose batches lie in parts, together with each other feature.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Cluster, eventually, raw, raw_text, text};

const METERS: u64 = 40;

/// The table `t`, and what it should hold.
struct Meters {
    cluster: Cluster,
    /// Each batch's rows, as a meter and a value, by its seq.
    batches: Vec<Vec<(u64, u64)>>,
    counting: BTreeMap<u64, u64>,
    time: String,
}

impl Meters {
    /// Each of the first batches has a value that gets a home of its own.
    async fn spread(nodes: usize, settings: &[&str], options: &str) -> Self {
        let cluster = Cluster::with_settings(nodes, settings);
        let columns = "meter INT, ts TIMESTAMP, v INT, PRIMARY KEY (meter, ts)";
        let options = format!("time_column = 'ts', cluster_by = 'v'{options}");
        cluster.ask(&format!("CREATE TABLE t ({columns}) WITH ({options})")).await;
        let time = chrono::Utc::now().format("%FT%T").to_string();
        let mut meters = Self { cluster, batches: Vec::new(), counting: BTreeMap::new(), time };
        for home in 0..METERS / 5 {
            meters.save((5 * home..5 * home + 5).map(|meter| (meter, home)).collect()).await;
        }
        meters
    }

    fn csv(&self, rows: &[(u64, u64)]) -> String {
        let lines = rows.iter().map(|(meter, v)| format!("{meter},{},{v}\n", self.time));
        format!("meter,ts,v\n{}", String::from_iter(lines))
    }

    async fn save(&mut self, rows: Vec<(u64, u64)>) {
        let seq = self.batches.len() as u64;
        assert!(!self.cluster.put(0, seq, &self.csv(&rows)).await.unwrap().duplicate);
        self.counting.extend(rows.iter().copied());
        self.batches.push(rows);
    }

    /// Corrects all meters, in an order that changes from owner to owner, and checks everything.
    async fn correct(&mut self) {
        let v = 100 * self.batches.len() as u64;
        self.save((0..METERS).map(|nth| (nth * 7 % METERS, v + nth)).collect()).await;
        let listing = get(&self.cluster, "batches");
        let last: Value = listing.lines().last().unwrap().parse().unwrap();
        assert!(last["parts"].as_array().unwrap().len() > 1, "{listing}");
        self.check(&self.cluster).await;
    }

    async fn check(&self, cluster: &Cluster) {
        let counting = cluster.rows("SELECT meter, v FROM t ORDER BY 1").await;
        assert_eq!(counting, json!(Vec::from_iter(&self.counting)));
        for (seq, rows) in self.batches.iter().enumerate() {
            let fetched = get(cluster, &format!("batches/p/{seq}"));
            let numbers = fetched.lines().skip(1).map(|line| {
                let fields = Vec::from_iter(line.split(','));
                (fields[0].parse().unwrap(), fields[2].parse().unwrap())
            });
            assert_eq!(Vec::<(u64, u64)>::from_iter(numbers), *rows, "batch {seq}");
        }
    }

    async fn replay(&self) {
        for (seq, rows) in (0..).zip(&self.batches) {
            assert!(self.cluster.put(1, seq, &self.csv(rows)).await.unwrap().duplicate);
        }
    }

    fn restored(&self, nodes: usize) -> Cluster {
        let (folder, other) = (TempDir::new().unwrap(), Cluster::start(nodes));
        for (cluster, command) in
            [(&self.cluster, ["backup", "--to"]), (&other, ["restore", "--from"])]
        {
            let output = cluster.command(&command).arg(folder.path()).output().unwrap();
            assert!(output.status.success(), "{}", text(&output.stderr));
        }
        other
    }
}

fn get(cluster: &Cluster, path: &str) -> String {
    let request =
        format!("GET /v1/tables/t/{path} HTTP/1.0\r\nhost: localhost\r\naccept: text/csv\r\n\r\n");
    let (status, body) = raw_text(cluster.node(0).http, &request, false);
    assert_eq!(status, 200, "{body}");
    body
}

#[tokio::test]
async fn parts_outlast_changes_of_the_table_and_of_the_cluster() {
    let mut meters = Meters::spread(9, &[], "").await;
    meters.correct().await;
    for changes in [
        &["DROP TABLE t", "UNDROP TABLE t"][..],
        &["ALTER TABLE t ADD COLUMN note TEXT"],
        &["ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO t"],
        &["ALTER TABLE t RENAME meter TO id", "ALTER TABLE t RENAME id TO meter"],
    ] {
        for change in changes {
            meters.cluster.ask(change).await;
        }
        meters.correct().await;
    }
    meters.cluster.local.command(&["up", "--nodes", "12"]).unwrap();
    meters.correct().await;
    meters.cluster.local.command(&["retire", "--node", "n4"]).unwrap();
    meters.correct().await;
    meters.replay().await;
}

#[tokio::test]
async fn erasures_leave_the_rows_of_a_batch_in_parts_in_their_order() {
    let mut meters = Meters::spread(9, &["erase_within_ms=2000"], "").await;
    meters.correct().await;
    for deleted in [[0, 14], [7, 21]] {
        meters
            .cluster
            .ask(&format!("DELETE FROM t WHERE meter IN ({}, {})", deleted[0], deleted[1]))
            .await;
        meters.counting.retain(|meter, _| !deleted.contains(meter));
        meters.batches.iter_mut().for_each(|rows| rows.retain(|row| !deleted.contains(&row.0)));
        let waiting =
            ["sql", "--format=csv", "-c", "SELECT count(*) FROM system.erasures WHERE NOT done"];
        eventually("they are erased", || {
            text(&meters.cluster.run(&waiting, b"").stdout).ends_with("\n0\n")
        });
        meters.check(&meters.cluster).await;
    }
    meters.check(&meters.restored(3)).await;
}

#[tokio::test]
async fn a_batch_in_parts_moves_its_offset_and_saves_no_expired_row() {
    let mut meters = Meters::spread(9, &[], ", retention = '1 day'").await;
    let rows = Vec::from_iter((0..METERS).rev().map(|meter| (meter, 1000 + meter)));
    let csv = meters.csv(&rows) + "3,2020-01-01T00:00:00,1\n77,2020-01-01T00:00:00,1\n";
    let put = |cluster: &Cluster, seq: usize| {
        let request = format!(
            "PUT /v1/tables/t/batches/p/{seq}?from_offset=0 HTTP/1.1\r\nhost: localhost\r\n\
             content-type: text/csv\r\ncontent-length: {}\r\n\r\n{csv}",
            csv.len()
        );
        raw(cluster.node(0).http, &request, false)
    };
    let seq = meters.batches.len();
    let (status, reply) = put(&meters.cluster, seq);
    assert_eq!((status, &reply["rows"], &reply["expired_rows"]), (200, &json!(42), &json!(2)));
    meters.counting.extend(rows.iter().copied());
    meters.batches.push(rows);
    for cluster in [&meters.cluster, &meters.restored(6)] {
        assert_eq!(put(cluster, seq).1["duplicate"], true);
        assert_eq!(put(cluster, seq + 1).0, 409);
        meters.check(cluster).await;
    }
}
