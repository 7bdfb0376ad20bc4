//! The benchmark at its least. Its verdict on speed is not looked at, only that on the answers.

use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{BINARY, text};

#[test]
fn a_short_benchmark_checks_every_kind_of_answer_and_cleans_up() {
    let folder = TempDir::new().unwrap();
    let mut bench = Command::new(BINARY);
    bench.args(["bench", "--variant=roaming", "--seed=1", "--history-hours=2", "--json=report"]);
    bench.args(["--phases=first,everything", "--seconds=2", "--warm-up-seconds=0"]);
    bench.args(["--queries-per-s=5", "--timeout-ms=60000", "--dir=cluster"]);
    let output = bench.current_dir(&folder).output().unwrap();
    let printed = text(&output.stdout);
    assert!(output.status.success(), "{printed}{}", text(&output.stderr));
    assert!(printed.ends_with(" MB/s between nodes\n"), "{printed}");
    assert!(!folder.path().join("cluster").exists());

    let report = std::fs::read(folder.path().join("report")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["check"]["broken"], json!([]));
    let kinds = report["check"]["kinds"].as_object().unwrap();
    assert_eq!(kinds.len(), 9, "{printed}");
    assert!(kinds.values().all(|kind| kind["recomputed"] == kind["answers"]), "{printed}");

    let everything = &report["phases"][0];
    assert!(everything["usage"]["bytes_per_s"].as_f64().unwrap() > 0.0);
    assert_eq!(everything["timeline"].as_array().unwrap().len(), 2);
    assert_eq!(everything["latency"]["write"]["failed"], 0, "{printed}");
}
