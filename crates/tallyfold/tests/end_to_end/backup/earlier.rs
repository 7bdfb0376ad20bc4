//! The backups that a destination keeps beside its newest.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use serde_json::{Value, json};

use super::{back_up, files, mishaps::small, run};
use crate::harness::Cluster;

fn snapshots(cluster: &Cluster, folder: &Path) -> Vec<String> {
    let listed = run(cluster, ["restore", "--list", "--from"], folder).unwrap();
    listed.lines().map(|line| line.split([' ', ',']).nth(1).unwrap().into()).collect()
}

/// The files of a folder within `earlier`, in the order of their names.
fn earlier(folder: &Path, within: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(folder.join("earlier").join(within)).into_iter().flatten();
    let mut files = Vec::from_iter(files.map(|file| file.unwrap().path()));
    files.sort();
    files
}

fn age(file: &Path, hours: u64) {
    let time = SystemTime::now() - Duration::from_secs(3600 * hours);
    File::open(file).unwrap().set_modified(time).unwrap();
}

async fn sum_at(cluster: &Cluster, folder: &Path, snapshot: &str) -> Value {
    cluster.ask("DROP TABLE t PURGE").await;
    run(cluster, ["restore", "--snapshot", snapshot, "--from"], folder).unwrap();
    cluster.rows("SELECT sum(n)::INT FROM t").await[0][0].clone()
}

/// Its four backups have the sums 6, 36, 35 and 25. The first two share one file, and the middle two another.
async fn four_backups() -> (Cluster, tempfile::TempDir) {
    let (cluster, folder) = small(1, &[]).await;
    back_up(&cluster, folder.path());
    for change in [
        "INSERT INTO t VALUES (10), (20)",
        "DELETE FROM t WHERE n = 1",
        "DELETE FROM t WHERE n = 10",
    ] {
        cluster.ask(change).await;
        assert!(back_up(&cluster, folder.path()).contains("earlier backups stay for 7 days"));
    }
    (cluster, folder)
}

#[tokio::test]
async fn each_earlier_backup_can_be_restored_and_no_pattern_finds_its_files() {
    let (cluster, folder) = four_backups().await;
    let (folder, listed) = (folder.path(), snapshots(&cluster, folder.path()));
    assert_eq!((files(folder).len(), listed.len()), (2, 4));
    assert!(earlier(folder, "tables/t").iter().all(|it| it.extension().unwrap() != "parquet"));
    for (snapshot, sum) in listed.iter().zip([6, 36, 35, 25]) {
        assert_eq!(sum_at(&cluster, folder, snapshot).await, json!(sum));
    }
    let refusal = run(&cluster, ["restore", "--snapshot", "1", "--from"], folder).unwrap_err();
    assert!(refusal.contains("has no backup of snapshot 1"), "{refusal}");

    fs::write(folder.join("manifest.json"), "damaged").unwrap();
    assert_eq!(sum_at(&cluster, folder, &listed[1]).await, json!(36));
    earlier(folder, "tables/t").iter().for_each(|file| fs::write(file, "damaged").unwrap());
    let check = ["restore", "--check", "--snapshot", &listed[1], "--from"];
    assert!(run(&cluster, check, folder).unwrap_err().contains(".earlier: it is damaged"));
}

#[tokio::test]
async fn a_backup_goes_a_week_after_it_was_replaced_with_the_files_that_no_other_needs() {
    for is_damaged in [false, true] {
        let (cluster, folder) = four_backups().await;
        let (folder, listed) = (folder.path(), snapshots(&cluster, folder.path()));
        let manifests = earlier(folder, "manifests");
        if is_damaged {
            fs::write(&manifests[1], "damaged").unwrap();
        }
        for (nth, hours, left, files) in [(0, 167, 0, 2), (0, 169, 1, 2), (1, 169, 2, 1)] {
            age(&manifests[nth], hours);
            back_up(&cluster, folder);
            assert_eq!(snapshots(&cluster, folder)[..4 - left], listed[left..]);
            assert!(is_damaged && left == 1 || earlier(folder, "tables/t").len() == files);
        }
        assert_eq!(sum_at(&cluster, folder, &listed[2]).await, json!(35));
    }
}

#[tokio::test]
async fn a_destination_that_is_told_to_keep_none_remembers_that() {
    let (cluster, folder) = four_backups().await;
    let folder = folder.path();
    run(&cluster, ["backup", "--keep-days", "0", "--to"], folder).unwrap();
    assert!(!folder.join("earlier").exists());
    cluster.ask("DELETE FROM t WHERE n = 2").await;
    assert!(!back_up(&cluster, folder).contains("earlier backups"));
    assert!(!folder.join("earlier").exists());
}

#[tokio::test]
async fn what_a_killed_backup_has_left_goes_with_its_backup() {
    let (cluster, folder) = four_backups().await;
    let folder = folder.path();
    for file in earlier(folder, "tables/t") {
        fs::hard_link(&file, format!("{}#0", file.display())).unwrap();
    }
    // No manifest lists one of the files any more.
    earlier(folder, "manifests")[..2].iter().for_each(|it| fs::remove_file(it).unwrap());
    back_up(&cluster, folder);
    assert_eq!(earlier(folder, "tables/t").len(), 2);
    run(&cluster, ["backup", "--keep-days", "0", "--to"], folder).unwrap();
    assert_eq!(earlier(folder, "tables/t"), Vec::<PathBuf>::new());
}

#[tokio::test]
async fn an_earlier_backup_stays_while_a_restore_holds_it() {
    let (cluster, folder) = four_backups().await;
    let (folder, listed) = (folder.path(), snapshots(&cluster, folder.path()));
    fs::create_dir(folder.join("restores")).unwrap();
    fs::copy(&earlier(folder, "manifests")[1], folder.join("restores/7.json")).unwrap();
    run(&cluster, ["backup", "--keep-days", "0", "--to"], folder).unwrap();
    let left = snapshots(&cluster, folder);
    assert_eq!((left.len(), &left[0]), (2, &listed[1]));
    assert_eq!(sum_at(&cluster, folder, &listed[1]).await, json!(36));
}
