//! The tables and views that exist.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Attempt, Code, Concealed, Entry, Error, Generation, HiddenReason, History, Loss, LostBatches,
    NameHistory, Notes, PartitionId, PlainView, Result, RetentionWatermark, SearchPath, Snapshot,
    TableId, TableSpec, TimeSpan, ViewId,
};

/// A table that the ledger has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Its id.
    pub id: TableId,
    /// The first snapshot in which it exists.
    pub created: Snapshot,
    /// What was declared.
    pub spec: TableSpec,
    /// The batches below this have expired. It lies just past the last that did, unless it has
    /// been lowered since and left a [floor](crate::Floor).
    pub watermark: RetentionWatermark,
    /// The snapshot at which retention last raised that.
    pub last_rise: Snapshot,
    /// How far its retention has come: it has no batch below this, and takes none. A longer
    /// retention lowers it, but never below the watermark.
    pub limit: RetentionWatermark,
    /// Its losses, oldest first. The list only grows.
    pub losses: Vec<Loss>,
    /// How it has been altered, dropped and brought back.
    pub history: History,
}

impl Table {
    /// A table as it is just after `CREATE TABLE`, with no watermark.
    pub fn new(id: TableId, created: Snapshot, spec: TableSpec) -> Self {
        Self {
            id,
            created,
            spec,
            watermark: RetentionWatermark::NONE,
            last_rise: Snapshot::EMPTY,
            limit: RetentionWatermark::NONE,
            losses: Vec::new(),
            history: History::default(),
        }
    }

    /// A text that stays the same for as long as its name and those of its columns mean what they do.
    pub fn version(&self) -> String {
        let renames = self.history.alterations.iter().filter(|it| !it.former_names.is_empty());
        format!("{}.{}", self.id, renames.count())
    }

    /// A text that stays the same for as long as a row that leaves a column out gets the same value.
    pub fn defaults_version(&self) -> String {
        let spelled = self.spec.declared.columns.iter().filter_map(|(at, rules)| {
            Some(match rules.default.as_ref()?.constant() {
                Some(text) => format!("{at}={}:{text}", text.len()),
                None => format!("{at};"),
            })
        });
        format!("{:016x}", xxh3_64(String::from_iter(spelled).as_bytes()))
    }

    /// Fails if a client has read its rows by another [version](Self::version) than the present one.
    /// After a colon it may add the most columns that the table may have, and after another the
    /// [version of the defaults](Self::defaults_version) that it has filled in.
    pub fn require_version(&self, version: Option<&str>) -> Result<()> {
        let Some(version) = version else { return Ok(()) };
        let mut parts = version.splitn(3, ':');
        let fits = |widest: &str| widest.parse().is_ok_and(|it| self.spec.columns.len() <= it);
        let name = &self.spec.name;
        let message = if parts.next() != Some(&self.version()) {
            format!("{name:?} is another table by now, or a column has been renamed")
        } else if !parts.next().is_none_or(fits) {
            format!("a column has been added to {name:?}")
        } else if parts.next().is_some_and(|it| it != self.defaults_version()) {
            format!("a default of {name:?} has changed")
        } else {
            return Ok(());
        };
        Err(Error::new(Code::BadRow, message))
    }

    /// Whether clients can see it now.
    pub fn is_visible(&self) -> bool {
        self.history.hidden.is_none()
    }

    /// Whether clients could see it at a snapshot, given that they can now.
    pub fn was_visible_at(&self, snapshot: Snapshot) -> bool {
        self.created <= snapshot && !self.history.absences.iter().any(|it| it.contains(snapshot))
    }

    /// The views that it was dropped with, if it is a dropped table that can be brought back.
    pub fn dropped_views(&self) -> Option<&[Arc<View>]> {
        match &self.history.hidden.as_ref()?.reason {
            HiddenReason::Dropped(views) => Some(views),
            HiddenReason::Reserved | HiddenReason::States(_) | HiddenReason::Purged => None,
        }
    }

    /// Whether it is kept only for a backup.
    pub fn is_purged(&self) -> bool {
        self.history.hidden.as_ref().is_some_and(|hidden| hidden.reason == HiddenReason::Purged)
    }

    /// Whether it is hidden, and has been for long enough to be deleted for good.
    pub fn is_due_for_purge(&self, now_micros: i64) -> bool {
        self.history.hidden.as_ref().is_some_and(|hidden| hidden.purge_at_micros <= now_micros)
    }

    /// Whether it has ever had another retention.
    pub fn has_changed_retention(&self) -> bool {
        self.history.alterations.iter().any(|it| it.former_retention != self.spec.retention)
    }

    /// Whether its watermark may take shorter steps than it once did.
    pub fn has_shorter_steps(&self) -> bool {
        self.spec.retention.is_some_and(RetentionWatermark::takes_short_steps)
            && self.has_changed_retention()
    }

    /// How many columns it was created with. Every stored batch has at least those.
    pub fn original_width(&self) -> usize {
        self.history.alterations.first().map_or(self.spec.columns.len(), |it| it.former_width)
    }

    /// Some of its rows as they are hashed and stored: without the added columns at the end that are
    /// all NULL. So a batch has the same digest before and after `ADD COLUMN`.
    pub fn stored_form(&self, mut rows: RecordBatch) -> RecordBatch {
        while rows.num_columns() > self.original_width()
            && rows.columns().last().is_some_and(|last| last.null_count() == last.len())
        {
            rows.remove_column(rows.num_columns() - 1);
        }
        rows
    }

    /// Whether a name stood for another of its columns at a snapshot than it does now.
    pub fn had_other_column(&self, name: &str, at: Snapshot) -> bool {
        let now = self.spec.columns.iter().position(|it| it.name == name);
        let then = self.column_names_at(at).iter().position(|it| *it == name);
        then.is_some() && then != now
    }

    /// The names that its columns had at a snapshot, in their order.
    pub fn column_names_at(&self, at: Snapshot) -> Vec<&str> {
        let mut names = Vec::from_iter(self.spec.columns.iter().map(|it| it.name.as_str()));
        for alteration in self.history.alterations.iter().rev().take_while(|it| it.snapshot > at) {
            names.truncate(alteration.former_width);
            alteration.former_names.iter().for_each(|(column, former)| names[*column] = former);
        }
        names
    }

    /// If its watermark hides some rows of a batch with these times, the snapshot since which it has hidden
    /// just those. Otherwise the empty one.
    pub fn hides_rows_since(&self, times: Option<TimeSpan>) -> Snapshot {
        let hides =
            self.spec.expires_by_row() && times.is_some_and(|it| it.first < self.watermark.0);
        if hides { self.last_rise } else { Snapshot::EMPTY }
    }

    /// Which of its batches have left every snapshot, in all its shards.
    pub fn generation(&self) -> Generation {
        Generation { watermark: self.watermark, last_loss: self.losses.last().map(Loss::snapshot) }
    }

    /// The snapshot of its last [correction](Loss::Correction), if it has had any.
    pub fn last_correction(&self) -> Option<Snapshot> {
        self.losses.iter().rfind(|loss| loss.is_correction()).map(Loss::snapshot)
    }

    /// Its losses apart from corrections and floors.
    pub fn real_losses(&self) -> impl Iterator<Item = &Loss> {
        self.losses.iter().filter(|loss| !matches!(loss, Loss::Correction { .. } | Loss::Floor(_)))
    }

    /// The batches that have been given up, oldest loss first.
    pub fn lost_batches(&self) -> impl Iterator<Item = &Arc<LostBatches>> {
        self.losses.iter().filter_map(Loss::batches)
    }

    /// Those of one partition.
    pub fn losses_in(&self, partition: PartitionId) -> impl Iterator<Item = &Arc<LostBatches>> {
        self.lost_batches().filter(move |lost| lost.partition == partition)
    }

    /// The snapshot at which a loss of the ledger was last accepted, if the table existed by then.
    pub fn last_accepted_loss(&self) -> Option<Snapshot> {
        self.losses.iter().rfind(|loss| matches!(loss, Loss::Forgotten { .. })).map(Loss::snapshot)
    }

    /// Whether a committed batch has neither expired nor been given up.
    pub fn counts(&self, partition: PartitionId, entry: &Entry) -> bool {
        !self.watermark_of(entry.snapshot).is_above(entry.zone_map.times)
            && !self.has_lost(partition, (entry.snapshot, entry.attempt))
    }

    /// Whether the batch that an attempt committed at a snapshot has been given up.
    pub fn has_lost(
        &self,
        partition: PartitionId,
        (snapshot, attempt): (Snapshot, Attempt),
    ) -> bool {
        self.losses_in(partition).any(|loss| loss.has(snapshot, attempt))
    }

    /// The highest watermark that this table can have without a batch expiring, by the steps of the
    /// retention that held when the batch was committed.
    pub fn last_watermark_of(
        &self,
        committed: Snapshot,
        times: Option<TimeSpan>,
    ) -> RetentionWatermark {
        let Some(times) = times else { return RetentionWatermark(i64::MAX) };
        let alterations = &self.history.alterations;
        let (earlier, later) =
            alterations.split_at(alterations.partition_point(|it| it.snapshot < committed));
        let retention = later.first().map_or(self.spec.retention, |next| next.former_retention);
        // After a retention has grown, the watermark may lie between two of its longer steps.
        let least = earlier.last().map_or(RetentionWatermark::NONE, |last| last.watermark);
        RetentionWatermark::under(times.last, retention.unwrap_or(Duration::MAX)).max(least)
    }
}

/// A materialized view: a standing request that each partition keep some states ready.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Its id.
    pub id: ViewId,
    /// Its name, which no table or other view has.
    pub name: String,
    /// The table that it summarises.
    pub table: TableId,
    /// Its `SELECT`. Text outlives any version of the planner.
    pub select: String,
}

/// All tables and views, as of some snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The snapshot of the last change, so that equal versions mean equal catalogs.
    pub version: Snapshot,
    /// The snapshot of the last `CREATE`, `ALTER` or `DROP`. Unlike `version`, it does not move with
    /// retention, so a plan holds at every snapshot that has the same.
    pub last_ddl: Snapshot,
    /// What the names of tables and views have stood for.
    pub names: Arc<NameHistory>,
    /// The tables, with the [hidden](crate::Hidden) ones.
    pub tables: BTreeMap<TableId, Arc<Table>>,
    /// The materialized views.
    pub views: BTreeMap<ViewId, Arc<View>>,
    /// The plain views, by name.
    pub plain_views: BTreeMap<String, Arc<PlainView>>,
    /// The id of each schema but `public` and the temporary ones. No table or view has the same.
    pub schemas: BTreeMap<String, u32>,
    /// Comments and indexes, by the id of their table, view or schema.
    pub notes: BTreeMap<u32, Arc<Notes>>,
    /// `None`, except in the catalog of a session that searches more than `public`.
    pub search_path: Option<Arc<SearchPath>>,
    /// Empty, except in the catalog under which a transaction reads its own writes.
    pub uncommitted: BTreeMap<TableId, Arc<Uncommitted>>,
    /// `None`, except in the catalog of a token that is limited to tables and reaches a security barrier.
    #[serde(skip)]
    pub concealed: Option<Arc<Concealed>>,
    /// What `current_user` stands for, in the catalog of a statement that may need it.
    #[serde(skip)]
    pub user: Option<Arc<str>>,
}

/// What an open transaction has added to a table, which no worker knows of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uncommitted {
    /// How many of the table's columns are committed. It is `None` if the transaction has truncated
    /// the table, so that no committed row counts.
    pub committed_width: Option<usize>,
    /// The transaction's rows, as an Arrow stream. If they are too many for that, each scan is fed them as it runs.
    pub rows: Option<Vec<u8>>,
}

impl Catalog {
    /// The tables that clients can see.
    pub fn visible_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.tables.values().filter(|table| table.is_visible() && !self.conceals(table.id))
    }

    /// How the name of the view begins that marks an unfinished restore.
    pub const RESTORE_MARKER: &str = "restored_";

    /// Whether it has such a view.
    pub fn has_restore_marker(&self) -> bool {
        let mut ids =
            self.plain_views.keys().filter_map(|it| it.strip_prefix(Self::RESTORE_MARKER));
        ids.any(crate::access::is_checksum)
    }

    /// Whether some table is older than an accepted loss of the ledger.
    pub fn has_accepted_loss(&self) -> bool {
        self.tables.values().any(|table| table.last_accepted_loss().is_some())
    }

    /// The table that was dropped last under this name, if it can be brought back.
    pub fn dropped_table(&self, name: &str) -> Option<&Arc<Table>> {
        let dropped = self.tables.values().filter(|table| table.dropped_views().is_some());
        let named = dropped.filter(|table| table.spec.name == name);
        let since = |table: &Table| table.history.hidden.as_ref().map(|hidden| hidden.since);
        named.max_by_key(|table| (table.history.drop_number, since(table)))
    }

    /// The table with this name.
    pub fn table(&self, name: &str) -> Result<&Arc<Table>> {
        let found = self.visible_tables().find(|table| table.spec.name == name);
        found.ok_or_else(|| Error::new(Code::UnknownTable, format!("there is no table {name:?}")))
    }

    /// The view with this name, if there is one.
    pub fn view(&self, name: &str) -> Option<&Arc<View>> {
        self.views.values().find(|view| view.name == name)
    }

    /// Whether a table or a view has this name.
    pub fn has_name(&self, name: &str) -> bool {
        self.table(name).is_ok() || self.view(name).is_some() || self.plain_views.contains_key(name)
    }

    /// The views over one table.
    pub fn views_of(&self, table: TableId) -> impl Iterator<Item = &Arc<View>> {
        self.views.values().filter(move |view| view.table == table)
    }
}
