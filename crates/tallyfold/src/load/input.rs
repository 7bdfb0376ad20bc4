//! A file or a pipe, opened, with its format found out.

use std::{
    fs::File,
    io::{self, BufReader, Cursor, IsTerminal, Read, Seek, SeekFrom},
    os::fd::AsFd,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use flate2::read::MultiGzDecoder;
use indicatif::{ProgressBar, ProgressStyle};
use tallyfold_ingest::Format as Body;
use tallyfold_model::TableSpec;

use super::{
    parquet::{Parquet, require_whole},
    piece::Rows,
    text::Text,
};

/// How much of a text is read ahead, from which its columns' types can be guessed.
pub const OPENING_BYTES: usize = 16 << 20;
/// The name of all that comes through standard input.
pub const STDIN: &str = "stdin";
const BAR: &str = "{prefix} {wide_bar} {percent:>3}% · {msg} · {eta} left";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Csv,
    Ndjson,
    Parquet,
}

pub struct Input {
    /// As the user wrote it.
    pub shown: String,
    /// Without its folder.
    pub name: String,
    pub content: Content,
    /// Counts the bytes read from a text, before they are unpacked.
    progress: ProgressBar,
}

/// What stands for a file's first row in its identity.
pub struct FirstRow {
    pub text: Vec<u8>,
    /// Whether it is a last line without its line break.
    pub is_open: bool,
}

pub enum Content {
    Text { format: Body, opening: Vec<u8>, rest: Box<dyn Read + Send> },
    Parquet(File),
}

pub fn is_stdin(path: &Path) -> bool {
    path.as_os_str() == "-"
}

impl Input {
    pub fn open(path: &Path, format: Option<Format>) -> Result<Self> {
        let (file, path) = if is_stdin(path) {
            ensure!(!io::stdin().is_terminal(), "name a file, or pipe one in");
            (io::stdin().as_fd().try_clone_to_owned().map(File::from), Path::new(STDIN))
        } else {
            (File::open(path), path)
        };
        let (shown, progress) = (path.display().to_string(), ProgressBar::hidden());
        let content = file.and_then(|file| Content::of(file, format, &progress));
        let content = content.with_context(|| format!("cannot read {shown}"))?;
        if let Content::Parquet(file) = &content {
            require_whole(file).with_context(|| shown.clone())?;
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy().into();
        Ok(Self { shown, name, content, progress })
    }

    /// Something that stands for its first row. Without one, its header must still fit the table.
    pub fn first_row(&self, table: &TableSpec) -> Result<Option<FirstRow>> {
        let mut rows = self.opening_rows()?;
        let first_row = rows.first_row()?;
        if first_row.is_none() {
            let is_cut_short = matches!(&self.content, Content::Text { opening, .. } if opening.len() == OPENING_BYTES);
            ensure!(!is_cut_short, "its first 16 MiB have no row");
            let header = rows.take(0..0)?;
            if !header.body.trim_ascii().is_empty() {
                header.check(table)?;
            }
        }
        first_row.map(|text| Ok(FirstRow { text, is_open: rows.is_at_open_line()? })).transpose()
    }

    /// At least the rows of its first batch, which [`Self::rows`] gives again. The last may be cut short.
    pub fn opening_rows(&self) -> Result<Box<dyn Rows>> {
        Ok(match &self.content {
            Content::Text { format, opening, .. } => {
                Box::new(Text::new(Cursor::new(opening.clone()), *format)?)
            }
            Content::Parquet(file) => Box::new(Parquet::new(file, ProgressBar::hidden())?),
        })
    }

    /// The rows, and a bar that shows how far they have been read.
    pub fn rows(self) -> Result<(Box<dyn Rows>, ProgressBar)> {
        let progress = self.progress;
        let rows: Box<dyn Rows> = match self.content {
            Content::Text { format, opening, rest } => {
                Box::new(Text::new(BufReader::new(Cursor::new(opening).chain(rest)), format)?)
            }
            Content::Parquet(file) => Box::new(Parquet::new(&file, progress.clone())?),
        };
        let template = if progress.length().is_some() { BAR } else { "{spinner} {prefix} {msg}" };
        progress.set_style(ProgressStyle::with_template(template)?);
        progress.set_prefix(self.shown);
        progress.set_message("0 rows");
        Ok((rows, progress))
    }
}

impl Content {
    fn of(mut file: File, format: Option<Format>, progress: &ProgressBar) -> io::Result<Self> {
        let metadata = file.metadata()?;
        if metadata.is_file() {
            progress.set_length(metadata.len());
        }
        let start = if metadata.is_file() { file.stream_position()? } else { 0 };
        let mut rest: Box<dyn Read + Send> = Box::new(progress.wrap_read(file.try_clone()?));
        let mut opening = read_opening(&mut rest)?;
        let is_gzip = opening.starts_with(&[0x1f, 0x8b]);
        if is_gzip {
            if !metadata.is_file() {
                file = spool(Cursor::new(opening).chain(rest))?;
            }
            // Its checksum comes last, and no row may be saved before that has vouched for it.
            file.seek(SeekFrom::Start(start))?;
            io::copy(&mut MultiGzDecoder::new(&file), &mut io::sink())?;
            let length = file.stream_position()? - start;
            file.seek(SeekFrom::Start(start))?;
            progress.set_position(0);
            rest =
                Box::new(MultiGzDecoder::new(progress.wrap_read(file.try_clone()?.take(length))));
            opening = read_opening(&mut rest)?;
        }
        // A first row that lacked its line break must be saved as it is known, though it grows.
        if opening.len() < OPENING_BYTES {
            rest = Box::new(io::empty());
        }
        let unmarked = opening.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&opening);
        let format = format.unwrap_or(match unmarked.trim_ascii_start() {
            [b'P', b'A', b'R', b'1', ..] => Format::Parquet,
            [b'{', ..] => Format::Ndjson,
            _ => Format::Csv,
        });
        Ok(match format {
            Format::Csv => Self::Text { format: Body::Csv, opening, rest },
            Format::Ndjson => Self::Text { format: Body::Ndjson, opening, rest },
            Format::Parquet if metadata.is_file() && !is_gzip => Self::Parquet(file),
            // Parquet is read from its end.
            Format::Parquet => Self::Parquet(spool(Cursor::new(opening).chain(rest))?),
        })
    }
}

fn spool(mut reader: impl Read) -> io::Result<File> {
    let mut file = tempfile::tempfile()?;
    io::copy(&mut reader, &mut file)?;
    Ok(file)
}

fn read_opening(reader: impl Read) -> io::Result<Vec<u8>> {
    let mut opening = Vec::new();
    reader.take(OPENING_BYTES as u64).read_to_end(&mut opening)?;
    Ok(opening)
}
