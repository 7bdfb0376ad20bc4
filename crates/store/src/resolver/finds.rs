//! Makes [versions](Version) of the rows that a search comes upon. All that is here blocks.
//!
//! Their values are picked one by one, and become Arrow's columns for many rows together.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, RecordBatch},
    compute::filter_record_batch,
};
use hashbrown::{HashMap, HashSet};
use tallyfold_codec::Value;
use tallyfold_model::{Error, KeySet, Result, RetentionWatermark, Snapshot, Watermarks};

use super::rows::Rows;
use crate::{
    batch::{Batch, Position},
    blocks::{Request, batch_of},
    key::{Key, fingerprints, versions_of},
    picked_rows::PickedColumn,
    superseded::{HeldMarks, Mark},
};

/// Rows are given on once there are so many, or their texts take so much.
const MOST_ROWS: usize = 4096;
const MOST_TEXT_BYTES: usize = 1 << 20;
/// A search keeps the values of its rows until their texts take this much.
pub const MOST_KEPT_TEXT_BYTES: usize = 1 << 20;

/// One stored row of a key.
pub struct Version {
    pub key: Key,
    pub batch: Position,
    pub number: i128,
    /// Its `cluster_by` value is among these.
    pub cluster_keys: Arc<KeySet>,
    pub marks: Vec<Mark>,
    /// Some rows with all their columns, and its place among them, if they were read.
    pub values: Option<(Arc<RecordBatch>, usize)>,
}

impl Version {
    /// Of a key's rows, the one with the greatest of these counts.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.number, self.batch)
    }

    /// Lets it stand for another row of its key and its batch too. Either may be the one that counts.
    pub fn include_cluster_keys(&mut self, other: &Self) {
        if self.cluster_keys != other.cluster_keys {
            Arc::make_mut(&mut self.cluster_keys).include(&other.cluster_keys);
        }
    }

    pub fn is_superseded_at(&self, snapshot: Snapshot) -> bool {
        self.marks.iter().any(|mark| mark.holds_at(snapshot))
    }
}

/// A row whose values have been picked.
struct Picked {
    key: Key,
    batch: Position,
    marks: Vec<Mark>,
    /// Of the rows that a batch has of one key, this may not be the one that counts.
    is_repeated: bool,
    /// The places among the request's deletions of those that may have taken it.
    filters: Vec<usize>,
}

pub struct Finds<'a> {
    rows: &'a Rows<'a>,
    request: &'a Request,
    /// If given, only the row that counts at this snapshot is wanted of each key.
    counting_at: Option<Snapshot>,
    /// The keys of which that row has been found.
    pub finished: HashSet<Key>,
    expected_rows: usize,
    /// A row below them is no rival of a late one. Those below the newest watermark may still be pinned.
    floors: Watermarks,
    /// How much more text may be kept, unless no values are.
    room_for_text: Option<usize>,
    picked: Vec<Picked>,
    columns: Vec<(usize, PickedColumn)>,
    text_bytes: usize,
    held: HeldMarks<'a>,
    found: &'a mut dyn FnMut(Version) -> Result<()>,
}

impl<'a> Finds<'a> {
    pub fn new(
        (rows, request): (&'a Rows<'a>, &'a Request),
        keys: &'a [Key],
        (counting_at, keeps_values): (Option<Snapshot>, bool),
        found: &'a mut dyn FnMut(Version) -> Result<()>,
    ) -> Self {
        let mut floors = request.selection.watermarks.clone();
        floors.newest = RetentionWatermark::NONE;
        let room_for_text = keeps_values.then_some(MOST_KEPT_TEXT_BYTES);
        let (picked, columns, text_bytes) = Default::default();
        let (held, keys) = (HeldMarks::of(keys), keys.len());
        let expected_rows = keys.min(MOST_ROWS);
        Self {
            rows,
            request,
            counting_at,
            finished: HashSet::with_capacity(counting_at.map_or(0, |_| keys)),
            expected_rows,
            floors,
            room_for_text,
            picked,
            columns,
            text_bytes,
            held,
            found,
        }
    }

    /// Lets go of the marks of the last unit or copy, so that a search holds those of only one.
    pub fn turn_to_other_batches(&mut self) {
        self.held.clear();
    }

    /// Takes a row that is known to be there.
    pub fn give(&mut self, version: Version) -> Result<()> {
        if let Some(at) = self.counting_at {
            if version.is_superseded_at(at) {
                return Ok(());
            }
            self.finished.insert(version.key);
        }
        (self.found)(version)
    }

    /// Takes a stored row, which may have been deleted or have expired. `value` gives each of its columns.
    pub fn offer<'v>(
        &mut self,
        (key, batch): (Key, &Batch),
        value: impl Fn(usize) -> Result<Value<'v>>,
    ) -> Result<()> {
        let position = batch.id.position();
        if key.time < self.floors.of(position.0).0 {
            return Ok(());
        }
        let (marks, is_repeated) = self.rows.shard.folder.superseded.marks_of_key(
            (position, key),
            None,
            &mut self.held,
        )?;
        if self.counting_at.is_some_and(|at| marks.iter().any(|mark| mark.holds_at(at))) {
            return Ok(());
        }
        let filters = self.request.selection.filters().enumerate();
        let filters = Vec::from_iter(filters.filter(|it| it.1.touches_batch(batch)).map(|it| it.0));
        if self.counting_at.is_some() && filters.is_empty() {
            self.finished.insert(key);
        }
        if self.picked.is_empty() {
            self.choose_columns();
        }
        self.picked.push(Picked { key, batch: position, marks, is_repeated, filters });
        for (at, column) in &mut self.columns {
            self.text_bytes += column.push(match self.rows.columns.integer {
                Some(integer) if integer == *at => Value::Number((key.series.low as i64).into()),
                _ => value(*at)?,
            });
        }
        let is_full = self.picked.len() >= MOST_ROWS || self.text_bytes > MOST_TEXT_BYTES;
        if is_full { self.flush() } else { Ok(()) }
    }

    fn choose_columns(&mut self) {
        let Rows { table, columns, .. } = self.rows;
        let takes_all =
            self.room_for_text.is_some() || self.request.selection.filters().next().is_some();
        let is_needed = |at: &usize| [columns.version, table.spec.cluster_by].contains(&Some(*at));
        let wanted =
            (0..self.request.schema.fields().len()).filter(|at| takes_all || is_needed(at));
        self.columns =
            wanted.map(|at| (at, PickedColumn::with_capacity(self.expected_rows))).collect();
        self.picked.reserve(self.expected_rows);
    }

    /// Gives on the rows that have been offered.
    pub fn flush(&mut self) -> Result<()> {
        if self.picked.is_empty() {
            return Ok(());
        }
        let (Rows { table, columns: key, .. }, schema) = (self.rows, &self.request.schema);
        let (mut picked, mut columns) = (std::mem::take(&mut self.picked), Vec::new());
        let places = Vec::from_iter(self.columns.iter().map(|(at, _)| *at));
        for (at, column) in self.columns.drain(..) {
            columns.push(column.finish(schema.field(at).data_type())?);
        }
        if picked.iter().any(|row| !row.filters.is_empty()) {
            let rows = batch_of(schema, columns, picked.len())?;
            columns = self.drop_deleted(&mut picked, rows)?;
        }
        let column = |at: Option<usize>| Some(columns[places.binary_search(&at?).ok()?].clone());
        let numbers = versions_of(column(key.version), picked.len());
        let cluster_keys = each_cluster_key(column(table.spec.cluster_by), picked.len());
        let text_bytes = std::mem::take(&mut self.text_bytes);
        self.room_for_text = self.room_for_text.and_then(|room| room.checked_sub(text_bytes));
        let values = self
            .room_for_text
            .map(|_| batch_of(schema, columns, picked.len()).map(Arc::new))
            .transpose()?;
        let rows = picked.into_iter().zip(numbers).zip(cluster_keys).enumerate();
        for (row, ((Picked { key, batch, marks, is_repeated, .. }, number), cluster_keys)) in rows {
            let values = values.as_ref().filter(|_| !is_repeated).map(|it| (it.clone(), row));
            (self.found)(Version { key, batch, number, cluster_keys, marks, values })?;
        }
        Ok(())
    }

    /// Gives the columns of the rows that are left.
    fn drop_deleted(&self, picked: &mut Vec<Picked>, rows: RecordBatch) -> Result<Vec<ArrayRef>> {
        let mut are_left = vec![true; picked.len()];
        for (nth, filter) in self.request.selection.filters().enumerate() {
            let are_reached =
                Vec::from_iter(picked.iter().map(|row| row.filters.binary_search(&nth).is_ok()));
            if are_reached.contains(&true) {
                let (test, reached) = (filter.matches()?.test, only(&rows, &are_reached)?);
                let tested = test.columns().iter().map(|&at| reached.column(at).clone());
                let matches = test.apply(tested.collect(), reached.num_rows())?;
                let each =
                    are_left.iter_mut().zip(are_reached).filter(|(_, is_reached)| *is_reached);
                each.zip(matches.as_boolean().values()).for_each(|((left, _), it)| *left &= !it);
            }
        }
        let mut each = are_left.iter();
        picked.retain(|_| each.next() == Some(&true));
        Ok(only(&rows, &are_left)?.columns().to_vec())
    }
}

fn only(rows: &RecordBatch, are_kept: &[bool]) -> Result<RecordBatch> {
    filter_record_batch(rows, &BooleanArray::from(are_kept.to_vec()))
        .map_err(|error| Error::corrupt(error.to_string()))
}

/// For each of so many rows, a set with just its `cluster_by` value.
fn each_cluster_key(column: Option<ArrayRef>, rows: usize) -> Vec<Arc<KeySet>> {
    let all = column.as_deref().map_or(KeySet::Any, KeySet::of);
    let is_one = matches!(&all, KeySet::Only(keys) if keys.len() == 1);
    let Some(column) = column.filter(|_| !is_one) else {
        return std::iter::repeat_n(Arc::new(all), rows).collect();
    };
    let mut known = HashMap::new();
    let values = fingerprints(std::slice::from_ref(&column), rows).into_iter().enumerate();
    let set_of = |row| Arc::new(KeySet::of(&column.slice(row, 1)));
    values.map(|(row, value)| known.entry(value).or_insert_with(|| set_of(row)).clone()).collect()
}
