//! Damage to the data folder of a node that is not running, done in ignorance of what it holds.

use std::{
    fs::{self, File},
    io::Result,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use rand::{Rng, RngExt};

/// Leaves the folder empty.
pub fn wipe(folder: &Path) -> Result<()> {
    fs::remove_dir_all(folder)?;
    fs::create_dir(folder)
}

/// Copies all that is under one folder into another.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => copy(&entry.path(), &to.join(entry.file_name()))?,
            false => drop(fs::copy(entry.path(), to.join(entry.file_name()))?),
        }
    }
    Ok(())
}

/// Cuts some bytes off the files that were written last.
pub fn tear(folder: &Path, rng: &mut impl Rng) -> Result<()> {
    let mut files = files_under(folder)?;
    files.sort_by_cached_key(|path| path.metadata().and_then(|about| about.modified()).ok());
    for path in files.iter().rev().take(3) {
        let (file, length) = open(path)?;
        file.set_len(length.saturating_sub(rng.random_range(1..3000)))?;
    }
    Ok(())
}

/// Flips one bit in about half of the files.
pub fn rot(folder: &Path, rng: &mut impl Rng) -> Result<()> {
    for path in files_under(folder)? {
        let (file, length) = open(&path)?;
        if length > 0 && rng.random_bool(0.5) {
            let (at, mut byte) = (rng.random_range(0..length), [0]);
            file.read_exact_at(&mut byte, at)?;
            file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], at)?;
        }
    }
    Ok(())
}

/// A file, and its length without the zeros of space set aside at its end.
fn open(path: &Path) -> Result<(File, u64)> {
    let length = fs::read(path)?.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    Ok((File::options().read(true).write(true).open(path)?, length as u64))
}

fn files_under(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_under(&path)? } else { vec![path] });
    }
    files.sort();
    Ok(files)
}
