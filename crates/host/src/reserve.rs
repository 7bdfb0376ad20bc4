//! Space on a disk that only some folders may use.

/// See [`crate::Disk::reserve`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Reserve {
    /// The beginnings of the paths that it is for.
    pub paths: &'static [&'static str],
    /// How much it is.
    pub bytes: u64,
}

impl Reserve {
    /// How much a file must leave free.
    pub(crate) fn denied_to(&self, path: &str) -> u64 {
        if self.paths.iter().any(|it| path.starts_with(it)) { 0 } else { self.bytes }
    }
}
