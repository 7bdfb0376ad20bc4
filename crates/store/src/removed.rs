//! Which rows of some batches no longer count. Scans leave them out, and erasure takes them off the disk.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, new_null_array,
    },
    buffer::BooleanBuffer,
    compute::{concat, filter, not, prep_null_mask_filter},
    datatypes::SchemaRef,
    error::ArrowError,
};
use bytes::Bytes;
use tallyfold_codec::{Condition, Expression, Reader, Writer};
use tallyfold_model::{
    Code, Deletion, Error, KeySet, Predicate, Removals, Result, Snapshot, Span, TimeSpan, ZoneMap,
};

use crate::{
    batch::{Batch, Position, positions},
    cache::DeletionId,
    context::unheard,
};

/// Turns a predicate into its conjuncts. The store does not know SQL.
pub type CompilePredicate = Arc<dyn Fn(&Predicate) -> Result<Vec<Condition>> + Send + Sync>;

/// What a shard is told of its table's removals.
pub struct RemovalNews {
    /// The ledger's record.
    pub removals: Arc<Removals>,
    /// The table's columns.
    pub schema: SchemaRef,
    /// It is called on the threads that scan.
    pub compile: CompilePredicate,
}

/// Whether a read goes by where the rows of each deletion have been [located](Filter::note_located).
#[derive(Clone, Copy)]
pub enum Locations {
    Trusted,
    /// A location rests on a single scan. An erasure cannot be undone, so it looks for itself.
    Ignored,
}

/// A `DELETE` with a predicate, as one shard applies it.
#[derive(Clone)]
pub struct Filter {
    deletion: Arc<Deletion>,
    /// Its place among the deletions of its snapshot.
    nth: usize,
    compile: CompilePredicate,
    conjuncts: Arc<OnceLock<Arc<[Condition]>>>,
    /// A zone map of the shard's rows that match, or `None` if none do, once somebody has looked.
    located: OnceLock<Option<ZoneMap>>,
}

impl Filter {
    /// A `TRUNCATE` needs none.
    pub fn new(deletion: &Arc<Deletion>, nth: usize, compile: CompilePredicate) -> Option<Self> {
        deletion.predicate.as_ref()?;
        let deletion = deletion.clone();
        let (conjuncts, located) = Default::default();
        Some(Self { deletion, nth, compile, conjuncts, located })
    }

    pub fn id(&self) -> DeletionId {
        (self.snapshot(), self.nth)
    }

    pub fn snapshot(&self) -> Snapshot {
        self.deletion.snapshot
    }

    /// The last snapshot whose batches it takes rows from.
    pub fn through(&self) -> Snapshot {
        self.deletion.through
    }

    /// A zone map of the shard's rows that may match, unless none do.
    pub fn zone_map(&self) -> Option<&ZoneMap> {
        self.located.get().map_or(Some(&self.predicate().zone_map), Option::as_ref)
    }

    /// The filter for a read that begins now. Whoever locates it later passes over the batches that have expired by
    /// then, which that read may still have, so it never hears of that.
    pub fn with(self: &Arc<Self>, locations: Locations) -> Arc<Self> {
        match locations {
            Locations::Trusted if self.is_located() => self.clone(),
            _ => Arc::new(Self { located: OnceLock::new(), ..Self::clone(self) }),
        }
    }

    pub fn is_located(&self) -> bool {
        self.located.get().is_some()
    }

    pub fn note_located(&self, times: Option<TimeSpan>) {
        let keys = self.predicate().zone_map.keys.clone();
        self.located.get_or_init(|| times.is_some().then_some(ZoneMap { times, keys }));
    }

    /// The condition that a row is kept.
    fn survives(&self) -> Result<Condition> {
        let matches = self.matches()?.test;
        let survives = Expression::new(matches.columns().to_vec(), move |columns, rows| {
            Ok(Arc::new(not(matches.apply(columns, rows)?.as_boolean()).map_err(internal)?))
        });
        Ok(Condition::new(survives))
    }

    /// The condition that a row is removed. It is never NULL.
    pub fn matches(&self) -> Result<Condition> {
        let conjuncts = self.conjuncts()?.clone();
        let columns = conjuncts.iter().flat_map(|conjunct| conjunct.test.columns()).copied();
        let columns = Vec::from_iter(BTreeSet::from_iter(columns));
        let key_hashes = conjuncts.iter().find_map(|it| it.key_hashes.clone());
        let key_hashes = key_hashes.filter(|_| columns.len() == 1);
        let test = Expression::new(columns.clone(), move |values, rows| {
            let mut matches = BooleanArray::new(BooleanBuffer::new_set(rows), None);
            // As in a scan, a conjunct is tried only on the rows that have met those before it.
            for Condition { test, .. } in conjuncts.iter() {
                let own =
                    |column| filter(&values[columns.partition_point(|it| it < column)], &matches);
                let own: Result<Vec<_>, _> = test.columns().iter().map(own).collect();
                let truths = holds(test, &own.map_err(internal)?, matches.true_count())?;
                let mut truths_in_order = truths.values().iter();
                matches = match truths.len() == rows {
                    true => truths.clone(),
                    false => BooleanArray::from_unary(&matches, |it| {
                        it && truths_in_order.next() == Some(true)
                    }),
                };
            }
            Ok(Arc::new(matches))
        });
        Ok(Condition { key_hashes, ..Condition::new(test) })
    }

    pub fn predicate(&self) -> &Predicate {
        self.deletion.predicate.as_ref().expect("only a deletion with a predicate has a filter")
    }

    pub fn conjuncts(&self) -> Result<&Arc<[Condition]>> {
        if let Some(conjuncts) = self.conjuncts.get() {
            return Ok(conjuncts);
        }
        let conjuncts = (self.compile)(self.predicate())?;
        Ok(self.conjuncts.get_or_init(|| conjuncts.into()))
    }

    pub fn touches_batch(&self, batch: &Batch) -> bool {
        self.touches(batch.id.snapshot, batch.times, &batch.keys)
    }

    /// Whether it may match a row of some batches, the first of which has this snapshot.
    pub fn touches(&self, first: Snapshot, times: Option<TimeSpan>, keys: &KeySet) -> bool {
        let meets = |zone_map: &ZoneMap| {
            let in_time =
                |own: TimeSpan| own == TimeSpan::ALL || times.is_some_and(|it| it.overlaps(own));
            zone_map.times.is_none_or(in_time) && zone_map.keys.overlaps(keys)
        };
        first <= self.through() && self.zone_map().is_some_and(meets)
    }
}

/// The same condition for a block that also has later batches. A scan would otherwise try it on all
/// the block's distinct values, of which the `DELETE` has not shown that they are harmless.
pub fn row_by_row(condition: Condition) -> Condition {
    Condition::new(condition.test.volatile())
}

/// For each row, whether a test is true of it.
///
/// A `DELETE` fails if its predicate fails on a row that counts. But it has not tried the rows that
/// were removed before it, which a file may still have. Such a row stays, and fails no scan. A failure
/// that is not the fault of a value says nothing about the row, and fails the read.
fn holds(test: &Expression, columns: &[ArrayRef], rows: usize) -> Result<BooleanArray> {
    match test.apply(columns.to_vec(), rows) {
        Ok(truths) if truths.null_count() == 0 => Ok(truths.as_boolean().clone()),
        Ok(truths) => Ok(prep_null_mask_filter(truths.as_boolean())),
        Err(error) if !matches!(error.code, Code::BadValue | Code::Overflow) => Err(error),
        Err(_) if rows <= 1 => Ok(vec![false; rows].into()),
        Err(_) => {
            let part = |first, rows| {
                holds(test, &Vec::from_iter(columns.iter().map(|it| it.slice(first, rows))), rows)
            };
            let halves = concat(&[&part(0, rows / 2)?, &part(rows / 2, rows - rows / 2)?]);
            Ok(halves.map_err(internal)?.as_boolean().clone())
        }
    }
}

/// The removals that apply to one read.
#[derive(Clone, Default)]
pub struct Removed {
    /// No batch before this snapshot counts.
    pub truncated: Snapshot,
    pub retracted: BTreeSet<Position>,
    pub filters: Vec<Arc<Filter>>,
    /// It is known if anything has been removed.
    pub schema: Option<SchemaRef>,
}

impl Removed {
    pub fn is_empty(&self) -> bool {
        self.truncated == Snapshot::EMPTY && self.retracted.is_empty() && self.filters.is_empty()
    }

    /// Whether all of a batch is removed.
    pub fn has_whole(&self, batch: &Batch) -> bool {
        self.has_whole_at(batch.id.position())
    }

    pub fn has_whole_at(&self, batch: Position) -> bool {
        batch.0 < self.truncated || self.retracted.contains(&batch)
    }

    /// Whether that may be so of some batch in a span.
    pub fn may_have_whole(&self, span: Span) -> bool {
        span.after.0.saturating_add(1) < self.truncated.0
            || self.retracted.range(positions(span)).next().is_some()
    }

    fn filters_of(&self, batch: &Batch) -> Vec<Arc<Filter>> {
        self.filters.iter().filter(|filter| filter.touches_batch(batch)).cloned().collect()
    }

    /// Whether some rows of a batch may be removed.
    pub fn may_take_from(&self, batch: &Batch) -> bool {
        self.has_whole(batch) || self.filters.iter().any(|filter| filter.touches_batch(batch))
    }

    /// A batch's copy without its removed rows.
    pub fn trimmed_copy(&self, batch: &Batch, copy: &[u8]) -> Result<Bytes> {
        encode(&self.survivors(batch, copy, &mut Vec::new())?.rows)
    }

    /// The copy of a batch that has no rows left.
    pub fn empty_copy(&self) -> Result<Bytes> {
        encode(&RecordBatch::new_empty(self.schema()?.clone()))
    }

    /// The rows of a copy that are not removed. Any `positions` are those of its rows, and lose the same.
    pub fn survivors(
        &self,
        batch: &Batch,
        copy: &[u8],
        positions: &mut Vec<u32>,
    ) -> Result<Survivors> {
        let schema = self.schema()?;
        if self.has_whole(batch) {
            positions.clear();
            return Ok(Survivors {
                rows: RecordBatch::new_empty(schema.clone()),
                last_deletion: None,
            });
        }
        // A copy lacks the columns that were added to its table later.
        let width = Reader::new(copy).column_count()?;
        let stored = schema.project(&Vec::from_iter(0..width)).map_err(internal)?;
        surviving(
            Reader::new(copy).rows(&stored.into(), None)?,
            schema,
            &self.filters_of(batch),
            positions,
        )
    }

    pub fn schema(&self) -> Result<&SchemaRef> {
        self.schema.as_ref().ok_or_else(unheard)
    }
}

/// Those of some rows that match none of the predicates of some deletions.
pub fn undeleted(
    rows: RecordBatch,
    deletions: impl Iterator<Item = Arc<Deletion>>,
    compile: &CompilePredicate,
) -> Result<RecordBatch> {
    let filters = deletions.filter_map(|deletion| Filter::new(&deletion, 0, compile.clone()));
    let schema = rows.schema();
    surviving(rows, &schema, &Vec::from_iter(filters.map(Arc::new)), &mut Vec::new())
        .map(|it| it.rows)
}

/// What some removals leave of a batch.
pub struct Survivors {
    pub rows: RecordBatch,
    /// The last of the deletions with a predicate that has taken any row.
    pub last_deletion: Option<Snapshot>,
}

fn surviving(
    mut rows: RecordBatch,
    schema: &SchemaRef,
    filters: &[Arc<Filter>],
    positions: &mut Vec<u32>,
) -> Result<Survivors> {
    let mut last_deletion = None;
    for filter in filters {
        let Condition { test, .. } = filter.survives()?;
        let columns = test.columns().iter().map(|&column| {
            let nulls = || new_null_array(schema.field(column).data_type(), rows.num_rows());
            rows.columns().get(column).cloned().unwrap_or_else(nulls)
        });
        let survives = test.apply(columns.collect(), rows.num_rows())?;
        let survives = survives.as_boolean();
        if survives.true_count() < rows.num_rows() {
            last_deletion = last_deletion.max(Some(filter.snapshot()));
        }
        let mut each_survives = survives.iter();
        positions.retain(|_| each_survives.next() == Some(Some(true)));
        // A column that was added later takes no memory until it is copied.
        let kept = |column: &ArrayRef| match column.null_count() == column.len() {
            true => Ok(column.slice(0, survives.true_count())),
            false => arrow::compute::filter(column, survives),
        };
        let columns =
            rows.columns().iter().map(kept).collect::<Result<_, _>>().map_err(internal)?;
        let count = RecordBatchOptions::new().with_row_count(Some(survives.true_count()));
        rows =
            RecordBatch::try_new_with_options(rows.schema(), columns, &count).map_err(internal)?;
    }
    Ok(Survivors { rows, last_deletion })
}

pub fn encode(rows: &RecordBatch) -> Result<Bytes> {
    let mut out = Writer::new();
    out.rows(rows)?;
    Ok(out.into_bytes().into())
}

fn internal(error: ArrowError) -> Error {
    Error::new(Code::Internal, error.to_string())
}
