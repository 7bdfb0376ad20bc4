//! A false time of day for the nodes of a local cluster, by way of libfaketime.

use std::path::PathBuf;

/// The environment of a process whose clock is off by what the file `offset` says, such as `+400d`.
/// Its monotonic clock stays true.
pub fn false_clock(offset: PathBuf) -> [(&'static str, PathBuf); 4] {
    [
        ("LD_PRELOAD", libfaketime().unwrap_or_default()),
        ("FAKETIME_TIMESTAMP_FILE", offset),
        ("FAKETIME_CACHE_DURATION", "1".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
    ]
}

/// Where libfaketime is installed, if it is.
pub fn libfaketime() -> Option<PathBuf> {
    let debian = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let folders = [&debian, "/usr/lib64", "/usr/lib", "/usr/local/lib"];
    let paths = folders.map(|folder| PathBuf::from(folder).join("faketime/libfaketimeMT.so.1"));
    paths.into_iter().find(|path| path.exists())
}
