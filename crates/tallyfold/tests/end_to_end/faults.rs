//! Short forms of the fault run, whose history is checked once more from its file, and of the
//! differential fuzzer.

use std::process::Command;

use crate::harness::{BINARY, text};

#[test]
fn the_promises_hold_while_processes_die_and_links_are_cut() {
    let folder = tempfile::tempdir().unwrap();
    let bench = |flags: &str| {
        let mut command = Command::new(BINARY);
        command.args(["bench", "--faults"]).args(flags.split(' ')).current_dir(&folder);
        let output = command.output().unwrap();
        let (report, progress) = (text(&output.stdout), text(&output.stderr));
        assert!(output.status.success() && !progress.contains("skipped"), "{progress}{report}");
        assert!(report.contains("every promise kept"), "{report}");
        report
    };
    let faults = "pause-worker,deafen-leader,kill-partition,wipe-leader,kill-cluster";
    let report = bench(&format!("--seed 1 --seconds 1 --only {faults} --dir d --history h.json"));
    assert_eq!(bench("--recheck h.json"), report);
}

#[test]
fn nearly_identical_queries_each_get_their_own_answer() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "--differential 40 --seed 1 --only kill-partition,pause-worker --dir d";
    let mut command = Command::new(BINARY);
    let output = command.arg("bench").args(flags.split(' ')).current_dir(&folder).output().unwrap();
    let printed = text(&output.stderr) + &text(&output.stdout);
    assert!(output.status.success() && !printed.contains("skipped"), "{printed}");
    for exercised in ["without the cache", "PostgreSQL's wire", "with now()", "under retention"] {
        assert!(printed.contains(exercised), "{printed}");
    }
}
