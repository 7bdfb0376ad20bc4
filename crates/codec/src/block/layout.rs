//! What the writer of a block is told, and so need not guess.

use tallyfold_model::{ColumnType, TableSpec, Version, VersionRange};

/// How blocks are laid out. Replicas that are given the same batches and layout write the same bytes.
#[derive(Clone, Debug)]
pub struct Layout {
    /// A tile has at most so many rows, where the batches allow.
    pub tile_rows: usize,
    /// The columns that name a series, if they are declared. Further labels are guessed.
    pub series_key: Vec<usize>,
    /// The column that divides a batch into ticks, if it is declared.
    pub time_column: Option<usize>,
    /// The cluster's version, since replicas of two releases must lay a block out alike.
    pub version: Version,
    /// Whether rows whose series do not repeat are sorted by their columns of few values, which then stand for
    /// series. A filter on those drops whole runs, but the rows' order takes space.
    pub sorts_by_labels: bool,
}

impl Layout {
    /// That of rows of which nothing is known.
    pub fn guessed(tile_rows: usize) -> Self {
        let version = VersionRange::SUPPORTED.newest;
        Self {
            tile_rows,
            series_key: Vec::new(),
            time_column: None,
            version,
            sorts_by_labels: false,
        }
    }

    /// That of a table's rows. From version 12 on, its primary key gives the series and the time.
    pub fn of(table: &TableSpec, tile_rows: usize, version: Version) -> Self {
        let guessed = Self { version, ..Self::guessed(tile_rows) };
        let Some(series_key) = table.series_key().filter(|_| version >= Version::V12) else {
            return guessed;
        };
        // Ticks are cut into tiles by their microseconds, which a date does not have.
        let is_timestamp = |&at: &usize| table.columns[at].column_type == ColumnType::Timestamp;
        Self { series_key, time_column: table.key_time_column().filter(is_timestamp), ..guessed }
    }
}
