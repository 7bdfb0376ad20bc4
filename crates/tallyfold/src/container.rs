//! The limit that a container or a systemd unit sets on this process's memory. The standard library follows that on its cores.

use std::{fs::read_to_string, path::Path};

/// The lowest limit of its control groups and their ancestors, if there is any.
pub fn memory_limit_bytes() -> Option<usize> {
    lowest_limit(&read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))
}

/// `groups` has a line `ID:CONTROLLERS:PATH` for each hierarchy. That of version 2 names no controllers.
fn lowest_limit(groups: &str, mount: &Path) -> Option<usize> {
    let limit_in = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (mount.into(), "memory.max"),
            "memory" => (mount.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        // A container may see only its own group, at the root, under a path that names the host's.
        let limits =
            Path::new(group).ancestors().map(|it| read_to_string(root.join(it).join(file)));
        limits.filter_map(|it| it.ok()?.trim().parse().ok()).min()
    };
    groups.lines().filter_map(limit_in).min()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn the_lowest_limit_above_a_process_holds() {
        let mount = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("a/memory.max", "300\n"),
            ("a/b/memory.max", "max\n"),
            ("c/memory.max", "100\n"),
            ("memory/memory.limit_in_bytes", "200\n"),
        ] {
            let path = mount.path().join(file);
            fs::create_dir_all(path.parent().unwrap())
                .and_then(|()| fs::write(path, limit))
                .unwrap();
        }
        let limit = |groups| lowest_limit(groups, mount.path());
        assert_eq!(limit("0::/a/b\n"), Some(300));
        assert_eq!(limit("4:memory:/docker/5e1f\n1:cpu:/c\n0::/\n"), Some(200));
        assert_eq!(limit("0::/\n"), None);
    }
}
