//! A second reading of a file or a pipe, beside the one that loads it.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom, Write},
    os::{fd::AsRawFd, unix::fs::FileExt},
    sync::Arc,
};

use anyhow::Result;
use indicatif::ProgressBar;
use parking_lot::Mutex;

use super::{
    content::{self, Content, Reader},
    dialect::Dialect,
    piece::Rows,
    text::Text,
};

pub enum Reread {
    /// A file that is read from `start`, as the flags say.
    File { file: File, start: u64, args: content::Args },
    /// The text of a pipe.
    Spooled(Spool),
}

impl Reread {
    /// `file` is what some content has come from and where in it that began, unless it is a pipe.
    /// From now on, a pipe's text is kept in a temporary file.
    pub fn of(
        content: &mut Content,
        file: Option<(File, u64)>,
        args: content::Args,
    ) -> Result<Self> {
        Ok(match (content, file) {
            (_, Some((file, start))) => Self::File { file, start, args },
            (Content::Parquet(file), None) => {
                Self::File { file: file.try_clone()?, start: 0, args }
            }
            (Content::Text { opening, rest, .. }, None) => {
                let (mut file, length) = (tempfile::tempfile()?, opening.len() as u64);
                file.write_all(opening)?;
                let pipe = std::mem::replace(rest, Box::new(io::empty()));
                let kept = Arc::new(Mutex::new(Kept { file, length, pipe }));
                *rest = Box::new(Spool { kept: kept.clone(), position: length });
                Self::Spooled(Spool { kept, position: 0 })
            }
        })
    }

    pub fn rows(&self, dialect: &Arc<Dialect>) -> Result<Box<dyn Rows>> {
        let hidden = ProgressBar::hidden();
        match self {
            Self::File { file, start, args } => {
                // A cloned descriptor would share its position, and a path may lead elsewhere by now.
                let mut file = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
                file.seek(SeekFrom::Start(*start))?;
                Content::of(file, args, &hidden)?.rows(dialect.clone(), hidden)
            }
            Self::Spooled(spool) => {
                Ok(Box::new(Text::new(BufReader::new(spool.clone()), dialect.clone())?))
            }
        }
    }
}

/// One of several readers of a pipe.
#[derive(Clone)]
pub struct Spool {
    kept: Arc<Mutex<Kept>>,
    position: u64,
}

/// What any reader has taken from a pipe so far.
struct Kept {
    file: File,
    length: u64,
    pipe: Reader,
}

impl Read for Spool {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut kept = self.kept.lock();
        let length = if self.position < kept.length {
            kept.file.read_at(buffer, self.position)?
        } else {
            let length = kept.pipe.read(buffer)?;
            kept.file.write_all(&buffer[..length])?;
            kept.length += length as u64;
            length
        };
        self.position += length as u64;
        Ok(length)
    }
}
