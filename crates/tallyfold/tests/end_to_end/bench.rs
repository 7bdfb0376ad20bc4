//! The benchmark at its least. Its verdict on speed is not looked at, only that on the answers.

use std::{
    path::Path,
    process::{Command, Stdio},
};

use serde_json::{Value, json};
use tallyfold_workload::ports::free_ports;
use tempfile::TempDir;

use crate::harness::{BINARY, Cluster, text};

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

#[test]
fn dashboards_in_a_loop_get_fresh_and_right_answers_over_both_protocols() {
    for protocol in ["--protocol=http", "--protocol=postgres"] {
        let folder = TempDir::new().unwrap();
        let mut bench = Command::new(BINARY);
        bench.args(["bench", protocol, "--seed=1", "--history-hours=2", "--json=report"]);
        bench.args(["--phases=peak-queries-live", "--clients=32", "--seconds=2"]);
        bench.args(["--nodes=3", "--timeout-ms=60000", "--dir=cluster"]);
        let output = bench.current_dir(&folder).output().unwrap();
        let printed = text(&output.stdout);
        assert!(output.status.success(), "{printed}{}", text(&output.stderr));

        let report = std::fs::read(folder.path().join("report")).unwrap();
        let report: Value = serde_json::from_slice(&report).unwrap();
        let kinds = report["check"]["kinds"].as_object().unwrap();
        assert!(kinds.values().any(|kind| kind["recomputed"] != 0), "{printed}");
        let latencies = report["phases"][0]["latency"].as_object().unwrap();
        assert!(latencies.values().all(|latency| latency["failed"] == 0), "{printed}");
    }
}

/// Two seconds of a light load, after an hour of history.
fn brief(folder: &Path, arguments: &[&str]) -> Command {
    let mut bench = Command::new(BINARY);
    bench.args(["bench", "--seed=1", "--history-hours=1", "--seconds=2", "--warm-up-seconds=0"]);
    bench.args(["--queries-per-s=5", "--lookups-per-s=10", "--timeout-ms=60000"]);
    bench.args(arguments).current_dir(folder);
    bench
}

/// The report of a run that must recompute every answer, and find all right.
fn checked_report(mut bench: Command) -> Value {
    let output = bench.arg("--json=report").output().unwrap();
    assert!(output.status.success(), "{}{}", text(&output.stdout), text(&output.stderr));
    let report = std::fs::read(bench.get_current_dir().unwrap().join("report")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    let kinds = report["check"]["kinds"].as_object().unwrap();
    assert!(kinds.values().all(|kind| kind["recomputed"] == kind["answers"]));
    assert_eq!(kinds["Q9"]["answers"], 20);
    report
}

#[test]
fn a_topic_of_replayed_values_gets_right_answers() {
    let folder = TempDir::new().unwrap();
    let values = "meter_id,kwh\n1,0.03\n1,-0.68\n2,115.232\n2,0\n2,-36.48\n";
    std::fs::write(folder.path().join("values.csv"), values).unwrap();
    let mut bench = brief(folder.path(), &["--variant=kafka", "--values=values.csv"]);
    bench.args(["--phases=everything", "--nodes=3", "--dir=cluster"]);
    let report = checked_report(bench);
    let history = &report["history"];
    let rows_a_batch = history["rows"].as_f64().unwrap() / history["batches"].as_f64().unwrap();
    assert!((1_940.0..1_980.0).contains(&rows_a_batch), "{history}");
}

#[test]
fn two_processes_share_a_regional_load_while_producers_catch_up() {
    let cluster = Cluster::start(3);
    let address = format!("127.0.0.1:{}", free_ports(1).unwrap());
    let process = |role: &[&str]| {
        let mut bench = brief(cluster.local.dir(), role);
        bench.args(["--scale=regional", "--collectors=20", "--readings-per-s=6000"]);
        bench.args(["--phases=catch-up", "--cluster=."]);
        bench
    };
    let mut second = process(&["--join", &address]).stderr(Stdio::null()).spawn().unwrap();
    let report = checked_report(process(&["--listen", &address, "--processes=2"]));
    assert!(second.wait().unwrap().success());

    let latency = &report["phases"][0]["latency"];
    for (request, due) in [("write", 80), ("catch-up", 2)] {
        assert_eq!([&latency[request]["due"], &latency[request]["failed"]], [due, 0], "{latency}");
    }
}

/// Runs a benchmark that has checkpoints, with no DuckDB to be found, and returns its report.
fn deep_report(arguments: &[&str]) -> Value {
    let (report, printed) = report_with_checkpoints(arguments);
    assert!(printed.contains("DuckDB was not measured"), "{printed}");
    report
}

/// The report of a run with checkpoints, as JSON and as it was printed.
fn report_with_checkpoints(arguments: &[&str]) -> (Value, String) {
    let folder = TempDir::new().unwrap();
    let mut bench = Command::new(BINARY);
    bench.args(["bench", "--seed=1", "--repeats=1", "--quiet-seconds=0", "--json=report"]);
    let output = bench.args(arguments).arg("--dir=cluster").current_dir(&folder).output().unwrap();
    let printed = text(&output.stdout);
    assert!(output.status.success(), "{printed}{}", text(&output.stderr));

    assert!(printed.ends_with(" answers were right.\n"), "{printed}");
    assert!(!folder.path().join("cluster").exists());
    (
        serde_json::from_slice(&std::fs::read(folder.path().join("report")).unwrap()).unwrap(),
        printed,
    )
}

fn figure(checkpoint: &Value, name: &str) -> f64 {
    let figures = checkpoint["figures"].as_array().unwrap();
    figures.iter().find(|figure| figure["name"] == name).unwrap()["value"].as_f64().unwrap()
}

#[test]
fn the_deep_scale_checks_its_answers_at_each_checkpoint() {
    let size = ["--collectors=2", "--meters-each=100", "--history-hours=2"];
    let report = deep_report(&[&["--scale=deep", "--checkpoints=1"], &size[..]].concat());
    let checkpoints = report["checkpoints"].as_array().unwrap();
    assert_eq!(checkpoints.len(), 2);
    for (checkpoint, hours) in checkpoints.iter().zip([1.0, 2.0]) {
        let readings = hours * 180.0 * 200.0 * 0.98;
        assert!((figure(checkpoint, "rows held") * 1e6 / readings - 1.0).abs() < 0.01);
        assert!(figure(checkpoint, "refill: repair moves") > 0.0);
    }
}

#[test]
fn the_web_log_checks_its_answers() {
    let report = deep_report(&["--web-log=50000"]);
    assert_eq!(figure(&report["checkpoints"][0], "rows held"), 0.05);
}

#[test]
fn a_month_under_a_view_that_outlives_its_rows_is_checked() {
    let size = ["--collectors=2", "--readings-a-day=2", "--retention-hours=600"];
    let report = report_with_checkpoints(&[&["--months=1"], &size[..]].concat()).0;
    assert!(figure(&report["checkpoints"][3], "a meter's day in the view") > 0.0);
}
