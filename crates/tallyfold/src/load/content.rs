//! From the bytes of a file or a pipe to UTF-8 text or a Parquet file: unpacked, and decoded.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Cursor, Read, Seek, SeekFrom},
    sync::Arc,
};

use anyhow::{Result, bail, ensure};
use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use indicatif::ProgressBar;

use super::{
    dialect::{Dialect, sample::SAMPLE_BYTES},
    footer::WithoutFooter,
    parquet::Parquet,
    piece::Rows,
    text::Text,
};

/// How much of a text is read ahead, from which its columns' types can be guessed. Of a pipe, which may
/// be slow, no more is read than is needed.
pub const OPENING_BYTES: usize = 16 << 20;

pub type Reader = Box<dyn Read + Send>;

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Format {
    #[default]
    Csv,
    Ndjson,
    Parquet,
}

#[derive(Clone, Copy, Default, clap::Args)]
#[group(skip)]
pub struct Args {
    /// The files' format [default: by their first bytes]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Such as windows-1252 [default: UTF-8, or UTF-16 after a byte-order mark]
    #[arg(long, value_name = "NAME", value_parser = encoding_named)]
    encoding: Option<&'static Encoding>,
    /// How many lines, such as totals, stand below the table
    #[arg(long, value_name = "LINES", default_value_t)]
    skip_last_lines: u16,
}

fn encoding_named(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes()).ok_or("there is no such encoding")
}

pub enum Content {
    Text {
        format: Format,
        /// What it was converted from, unless it is UTF-8.
        encoding: Option<&'static Encoding>,
        opening: Vec<u8>,
        rest: Reader,
    },
    Parquet(File),
}

impl Content {
    /// `progress` counts the bytes that are read, before they are unpacked.
    pub fn of(mut file: File, args: &Args, progress: &ProgressBar) -> Result<Self> {
        let metadata = file.metadata()?;
        if metadata.is_file() {
            progress.set_length(metadata.len());
        }
        let start = if metadata.is_file() { file.stream_position()? } else { 0 };
        let ahead_bytes = if metadata.is_file() { OPENING_BYTES } else { SAMPLE_BYTES + 1 };
        let split = |reader| split(reader, ahead_bytes);
        let (mut opening, mut rest) = split(Box::new(progress.wrap_read(file.try_clone()?)))?;
        let unpacker = unpacker_for(&opening);
        if let Some(unpack) = unpacker {
            if !metadata.is_file() {
                file = spool(Cursor::new(opening).chain(rest))?;
            }
            // Its checksum comes last, and no row may be saved before that has vouched for it.
            file.seek(SeekFrom::Start(start))?;
            io::copy(&mut unpack(Box::new(file.try_clone()?))?, &mut io::sink())?;
            let length = file.stream_position()? - start;
            file.seek(SeekFrom::Start(start))?;
            progress.set_position(0);
            let packed = progress.wrap_read(file.try_clone()?.take(length));
            (opening, rest) = split(unpack(Box::new(packed))?)?;
        }
        if args.format.map_or(opening.starts_with(b"PAR1"), |it| it == Format::Parquet) {
            ensure!(args.skip_last_lines == 0, "--skip-last-lines is for text");
            // Parquet is read from its end.
            let can_seek = metadata.is_file() && unpacker.is_none();
            let file = if can_seek { file } else { spool(Cursor::new(opening).chain(rest))? };
            return Ok(Self::Parquet(file));
        }
        let marked = Encoding::for_bom(&opening).map(|(encoding, _)| encoding);
        if marked.is_none() {
            require_text(&opening)?;
        }
        let encoding = marked.or(args.encoding).filter(|&it| it != UTF_8);
        if encoding.is_some() {
            let bytes = Cursor::new(opening).chain(rest);
            let text = DecodeReaderBytesBuilder::new().encoding(encoding).build(bytes);
            (opening, rest) = split(Box::new(text))?;
        }
        if let lines @ 1.. = args.skip_last_lines {
            let text = BufReader::new(Cursor::new(opening).chain(rest));
            (opening, rest) = split(Box::new(WithoutFooter::new(text, lines.into())))?;
        }
        let unmarked = opening.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&opening);
        let is_json = unmarked.trim_ascii_start().starts_with(b"{");
        let format = args.format.unwrap_or(if is_json { Format::Ndjson } else { Format::Csv });
        Ok(Self::Text { format, encoding, opening, rest })
    }

    /// `progress` counts the rows of Parquet.
    pub fn rows(self, dialect: Arc<Dialect>, progress: ProgressBar) -> Result<Box<dyn Rows>> {
        Ok(match self {
            Self::Text { opening, rest, .. } => {
                Box::new(Text::new(BufReader::new(Cursor::new(opening).chain(rest)), dialect)?)
            }
            Self::Parquet(file) => Box::new(Parquet::new(&file, dialect, progress)?),
        })
    }

    /// Reads all of a text's [`OPENING_BYTES`].
    pub fn read_ahead(&mut self) -> io::Result<()> {
        let Self::Text { opening, rest, .. } = self else { return Ok(()) };
        io::copy(&mut Opening { opening, rest }, &mut io::sink()).map(drop)
    }
}

/// Reads on after a text's opening, and adds what it has read to that, up to [`OPENING_BYTES`].
pub struct Opening<'a> {
    pub opening: &'a mut Vec<u8>,
    pub rest: &'a mut Reader,
}

impl Read for Opening<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = buffer.len().min(OPENING_BYTES.saturating_sub(self.opening.len()));
        if wanted == 0 {
            return Ok(0);
        }
        let length = self.rest.read(&mut buffer[..wanted])?;
        self.opening.extend_from_slice(&buffer[..length]);
        if length == 0 {
            *self.rest = Box::new(io::empty());
        }
        Ok(length)
    }
}

fn unpacker_for(opening: &[u8]) -> Option<fn(Reader) -> io::Result<Reader>> {
    if infer::archive::is_gz(opening) {
        Some(|packed| Ok(Box::new(MultiGzDecoder::new(packed))))
    } else if infer::archive::is_zst(opening) {
        Some(|packed| Ok(Box::new(zstd::Decoder::new(packed)?)))
    } else {
        None
    }
}

/// Names the format of a file that is no text. A header may begin like one, as `BMI` does like a bitmap.
fn require_text(opening: &[u8]) -> Result<()> {
    let has_control_bytes = opening.iter().take(1024).any(|&byte| byte < b'\t');
    match infer::get(opening).filter(|_| has_control_bytes) {
        Some(kind) => bail!(
            "it is a {} file; unpack it, or save it as CSV. Only gzip and zstd are unpacked",
            kind.extension()
        ),
        None => Ok(()),
    }
}

fn spool(mut reader: impl Read) -> io::Result<File> {
    let mut file = tempfile::tempfile()?;
    io::copy(&mut reader, &mut file)?;
    Ok(file)
}

/// So many bytes and the rest of their line, but at most [`OPENING_BYTES`], and what follows them.
fn split(reader: Reader, bytes: usize) -> io::Result<(Vec<u8>, Reader)> {
    let (mut opening, mut reader) = (Vec::new(), BufReader::new(reader));
    let mut is_open = (&mut reader).take(bytes as u64).read_to_end(&mut opening)? == bytes;
    if is_open && !opening.ends_with(b"\n") {
        (&mut reader).take((OPENING_BYTES - bytes) as u64).read_until(b'\n', &mut opening)?;
        is_open = opening.ends_with(b"\n") || opening.len() == OPENING_BYTES;
    }
    // A first row that lacked its line break must be saved as it is known, though it grows.
    Ok((opening, if is_open { Box::new(reader) } else { Box::new(io::empty()) }))
}
