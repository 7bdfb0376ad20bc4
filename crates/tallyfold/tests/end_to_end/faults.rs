//! A short form of the fault run, and its history checked once more from the file.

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
