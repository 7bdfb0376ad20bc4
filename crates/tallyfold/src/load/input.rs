//! A file or a pipe, opened, with its dialect found out.

use std::{
    fs::File,
    io::{self, BufReader, Cursor, IsTerminal, Read, Seek},
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use tallyfold_backup::Location;
use tallyfold_model::TableSpec;

use super::{
    content::{Content, OPENING_BYTES, Opening},
    cutter::Filling,
    dialect::{self, Dialect},
    folders,
    parquet::{Parquet, require_whole},
    piece::Rows,
    repeated_hour::{RepeatedHours, Reread, counted},
    text::Text,
};
use crate::connect::KnownTable;

/// The name of all that comes through standard input.
pub const STDIN: &str = "stdin";
const BAR: &str = "{prefix} {wide_bar} {percent:>3}% · {msg} · {eta} left";

pub struct Input {
    /// As the user wrote it.
    pub shown: String,
    /// Without its folder.
    pub name: String,
    /// A pipe has none.
    path: Option<PathBuf>,
    /// The file and where in it the content begins, unless it is a pipe.
    file: Option<(File, u64)>,
    pub content: Content,
    pub dialect: Arc<Dialect>,
    /// Counts the bytes read from a text, before they are unpacked.
    progress: ProgressBar,
}

/// What stands for a file's first row in its identity.
pub struct FirstRow {
    /// The row, after what its [folders] add to it.
    pub text: Vec<u8>,
    folders_bytes: usize,
    /// Whether it is a last line without its line break.
    pub is_open: bool,
}

impl FirstRow {
    /// The row as the file has it.
    pub fn line(&self) -> &[u8] {
        &self.text[self.folders_bytes..]
    }

    /// What would stand for it outside its folders, if it is in any that count.
    pub fn without_folders(&self) -> Option<Self> {
        let bare = || Self { text: self.line().into(), folders_bytes: 0, is_open: self.is_open };
        (self.folders_bytes > 0).then(bare)
    }
}

pub fn is_stdin(path: &Path) -> bool {
    path.as_os_str() == "-"
}

pub fn is_in_bucket(path: &Path) -> bool {
    path.starts_with("s3://")
}

impl Input {
    /// As [`Self::open`], also for an object of a bucket. That is copied to a file, which lasts while it is open.
    pub async fn fetch(path: &Path, args: &dialect::Args) -> Result<Self> {
        if !is_in_bucket(path) {
            return Self::open(path, args);
        }
        let (shown, folder) = (path.display().to_string(), tempfile::tempdir()?);
        let copy = Location::of_argument(&shown)?.download_into(folder.path()).await?;
        Ok(Self { shown: shown.clone(), ..Self::open(&copy, args).context(shown)? })
    }

    /// Its rows can be read once its dialect has been [found](Self::find_dialect).
    pub fn open(path: &Path, args: &dialect::Args) -> Result<Self> {
        let own_path = (!is_stdin(path)).then(|| path.into());
        let (file, path) = if is_stdin(path) {
            ensure!(!io::stdin().is_terminal(), "name a file, or pipe one in");
            (io::stdin().as_fd().try_clone_to_owned().map(File::from), Path::new(STDIN))
        } else {
            (File::open(path), path)
        };
        let (shown, progress) = (path.display().to_string(), ProgressBar::hidden());
        let read = || -> Result<_> {
            let mut file = file?;
            let start = file.metadata()?.is_file().then(|| file.stream_position()).transpose()?;
            let kept = Some(file.try_clone()?).zip(start);
            Ok((Content::of(file, &args.content, &progress)?, kept))
        };
        let (content, file) = read().with_context(|| format!("cannot read {shown}"))?;
        if let Content::Parquet(file) = &content {
            require_whole(file).with_context(|| shown.clone())?;
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy().into();
        Ok(Self { shown, name, path: own_path, file, content, dialect: Arc::default(), progress })
    }

    /// The same file with what has been added since it was opened.
    pub fn reopened_if_grown(self, args: &dialect::Args) -> Result<Self> {
        let length_now = self.path.as_ref().and_then(|it| it.metadata().ok()).map(|it| it.len());
        match (&self.path, self.progress.length()) {
            (Some(path), Some(length)) if length_now > Some(length) => Self::open(path, args),
            _ => Ok(self),
        }
    }

    #[cfg(test)]
    pub fn of_bytes(bytes: &[u8]) -> Result<Self> {
        let (file, args) = (tempfile::NamedTempFile::new()?, dialect::Args::default());
        std::fs::write(&file, bytes)?;
        let mut input = Self::open(file.path(), &args)?;
        input.find_dialect(&args, None).map(|()| input)
    }

    /// Finds how it is to be read into a table, or for making one.
    pub fn find_dialect(&mut self, args: &dialect::Args, table: Option<&TableSpec>) -> Result<()> {
        let dialect = Dialect::of(&self.content, self.path.as_deref(), args, table);
        self.dialect = Arc::new(dialect.with_context(|| self.shown.clone())?);
        Ok(())
    }

    /// Lets its order or the flags settle the hours that a zone repeats.
    pub fn allow_repeated_hours(
        &mut self,
        args: &dialect::Args,
        table: &Arc<KnownTable>,
    ) -> Result<()> {
        let file = match (&self.content, self.file.take()) {
            (Content::Parquet(file), None) => Some((file.try_clone()?, 0)),
            (_, file) => file,
        };
        let file = file.map(|(file, start)| Reread { file, start, args: args.content });
        let hours = RepeatedHours::new(self.dialect.times.repeated(), table.clone(), file)?;
        self.dialect.repeated_hours.get_or_init(|| hours);
        Ok(())
    }

    /// Reads a pipe until its opening has the rows of its first batch.
    pub fn read_first_batch(&mut self, table: &TableSpec) -> Result<()> {
        let Content::Text { opening, rest, .. } = &mut self.content else { return Ok(()) };
        let text = BufReader::new(Cursor::new(opening.clone()).chain(Opening { opening, rest }));
        let mut rows = Text::new(text, self.dialect.clone()).with_context(|| self.shown.clone())?;
        let mut filling = Filling::new(table.columns.len());
        while let Some(bytes) = rows.advance().with_context(|| self.shown.clone())?
            && !filling.is_filled_by(bytes)
        {}
        Ok(())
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
        let Some(row) = first_row else { return Ok(None) };
        let folders = folders::identity(&self.dialect.folders);
        let (folders_bytes, is_open) = (folders.len(), rows.is_at_open_line()?);
        Ok(Some(FirstRow { text: [folders, row].concat(), folders_bytes, is_open }))
    }

    /// At least the rows of its first batch, which [`Self::rows`] gives again. The last may be cut short.
    pub fn opening_rows(&self) -> Result<Box<dyn Rows>> {
        let rows: Box<dyn Rows> = match &self.content {
            Content::Text { opening, .. } => {
                Box::new(Text::new(Cursor::new(opening.clone()), self.dialect.clone())?)
            }
            Content::Parquet(file) => {
                Box::new(Parquet::new(file, self.dialect.clone(), ProgressBar::hidden())?)
            }
        };
        Ok(counted(rows, self.dialect.times.repeated().repeated_hour))
    }

    /// The rows, and a bar that shows how far they have been read.
    pub fn rows(self) -> Result<(Box<dyn Rows>, ProgressBar)> {
        let progress = self.progress;
        let first = self.dialect.times.repeated().repeated_hour;
        let rows = counted(self.content.rows(self.dialect, progress.clone())?, first);
        let template = if progress.length().is_some() { BAR } else { "{spinner} {prefix} {msg}" };
        progress.set_style(ProgressStyle::with_template(template)?);
        progress.set_prefix(self.shown);
        progress.set_message("0 rows");
        Ok((rows, progress))
    }
}
