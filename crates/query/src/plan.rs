//! A fragment, compiled: what every node of the tree derives from the same few bytes.

use std::sync::Arc;

use arrow::{
    array::{
        ArrayRef, Int32Array, Int64Array, RecordBatch, UInt32Array, UInt64Array, new_null_array,
    },
    compute::{SortOptions, concat_batches, partition, take_arrays, take_record_batch},
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use bytes::Bytes;
use tallyfold_codec::{Best, Condition, Expression};
use tallyfold_model::{Error, Result, Table};
use tallyfold_sql::{Fragment, Planner, Shape, Weight, split_at_pairs};
use tallyfold_summary::{Kind, States};

use crate::{
    error::OrModelError,
    fold::{
        CellTypes, Cells, Grouping, GroupingSets, Order, Pass, RowLayout, RowLimit, Selection,
        batch_of, best, condition, expression, identifying_column,
    },
    pushdown::GroupPushdown,
    region::{Region, window},
    regrouping::Regrouping,
    rounds::Method,
    stream::StreamPlan,
};

/// The part of a query that runs where the rows are.
pub struct Plan {
    pub table: Arc<Table>,
    pub fragment: Fragment,
    /// The fragment as it travels.
    pub encoded: Bytes,
    /// No row outside it passes the filter.
    pub region: Region,
    /// Its filter, which the store applies, apart from the window that `region` has.
    pub conditions: Vec<Condition>,
    /// From the rows that have passed it to the input of `target`.
    pub selection: Arc<Selection>,
    pub target: Target,
    /// The shape of the fragment's result.
    pub output: SchemaRef,
    /// See [`Plan::counting`].
    pub counts_last_key: bool,
    /// See [`Plan::regrouped`].
    pub regrouping: Option<Regrouping>,
}

/// What rows are folded into.
pub enum Target {
    Groups(Arc<GroupPlan>),
    Rows(RowLimit),
    Stream(Arc<StreamPlan>),
}

pub struct GroupPlan {
    pub grouping: Grouping,
    pub types: CellTypes,
    /// The plan's own, for rows that come in the place of states.
    pub selection: Arc<Selection>,
    /// The same keys and arguments one by one, for tiles.
    pub inputs: Vec<Expression>,
    /// The same once more, for rows that are sorted before they are folded.
    pub rows: RowLayout,
    /// For each state, its [`crate::fold::Need::ranked_columns`].
    pub ranked_columns: Vec<Option<[usize; 2]>>,
    pub sets: GroupingSets,
    /// If there are grouping sets, the folds of a tile that make them.
    pub passes: Vec<Pass>,
    /// The shape of finished groups: the keys, then the statistics.
    pub finished: SchemaRef,
    /// Which of them are needed, unless all are.
    pub pushdown: Option<GroupPushdown>,
    /// How they could be had for less than a merge of them all.
    pub rounds: Option<Method>,
}

impl GroupPlan {
    /// Those of some finished groups that may be needed.
    pub fn pruned(&self, groups: &[RecordBatch]) -> Result<RecordBatch> {
        let all = concat_batches(&self.finished, groups).or_model()?;
        self.pushdown.as_ref().map_or_else(|| Ok(all.clone()), |pushdown| pushdown.apply(&all))
    }

    /// The statistics of so many groups that have no rows.
    fn of_nothing(&self, count: usize) -> Result<Vec<ArrayRef>> {
        let finished = self.grouping.statistics.iter().map(|(statistic, state)| {
            let (kind, input) = &self.types.states[*state];
            let mut nothing = States::new(*kind, input)?;
            nothing.resize(1);
            nothing.finish(statistic, &vec![0; count])
        });
        finished.collect()
    }

    /// The groups of `whole` that must be looked at again when `more` rows join them. Under a
    /// pushdown that is all of them, since a group can become needed without a row of its own.
    pub fn groups_to_revise(&self, whole: &Cells, more: &Cells) -> Result<Vec<usize>> {
        if self.pushdown.is_some() {
            return Ok(Vec::from_iter(0..whole.keys().len()));
        }
        let keys = more.keys().columns(&Vec::from_iter(0..more.keys().len()))?;
        Ok(whole.keys().search(&keys)?.into_iter().flatten().collect())
    }
}

impl Plan {
    pub fn compile(planner: &Planner, table: Arc<Table>, fragment: Fragment) -> Result<Self> {
        let schema = table.spec.arrow_schema();
        let output = fragment.output_schema(&table)?;
        let (_, tests) =
            window(&fragment.filter, table.spec.time_column_name().unwrap_or_default());
        let (tests, joins) = split_at_pairs(&tests);
        let select =
            |outputs: &[_]| Selection::after_joins(planner, &schema, joins, outputs).map(Arc::new);
        let (selection, target) = match &fragment.shape {
            Shape::Groups { keys, measures } => {
                let grouping = Grouping::new(keys, measures);
                let selection = select(&grouping.inputs())?;
                let inputs =
                    grouping.inputs().into_iter().map(|it| expression(planner, &schema, &it));
                let inputs: Vec<_> = inputs.collect::<Result<_>>()?;
                let types = grouping.cell_types(&selection.types);
                let sets = GroupingSets::new(&fragment.grouping_sets);
                let passes = sets.passes(&inputs[..types.keys.len()], &types);
                let constant =
                    keys.is_empty().then(|| Field::new("", DataType::Boolean, true).into());
                let fields: Vec<_> =
                    constant.into_iter().chain(output.fields().iter().cloned()).collect();
                let finished = Arc::new(Schema::new(fields));
                let pushdown = (!fragment.pushdown.is_open()).then(|| {
                    GroupPushdown::compile(planner, &fragment.pushdown, &finished, keys.len())
                });
                let mut groups = GroupPlan {
                    pushdown: pushdown.transpose()?,
                    rounds: None,
                    ranked_columns: grouping
                        .needs
                        .iter()
                        .map(|it| it.ranked_columns(&schema))
                        .collect(),
                    grouping,
                    types,
                    selection: selection.clone(),
                    rows: RowLayout::new(&inputs, &selection),
                    inputs,
                    sets,
                    passes,
                    finished,
                };
                groups.rounds = Method::of(&fragment, &groups).filter(|_| joins.is_empty());
                (selection, Target::Groups(Arc::new(groups)))
            }
            Shape::Rows { columns, order, limit } => {
                let best =
                    order.first().and_then(|&(at, by)| best(&schema, &columns[at], by, *limit));
                let first_key =
                    order.first().filter(|(at, _)| output.field(*at).data_type().is_primitive());
                let first_key = first_key
                    .map(|&(at, _)| expression(planner, &schema, &columns[at]))
                    .transpose()?;
                let wanted = RowLimit {
                    schema: output.clone(),
                    order: order.clone(),
                    limit: *limit,
                    best,
                    first_key,
                };
                (select(columns)?, Target::Rows(wanted))
            }
            Shape::Stream(stream) => {
                let selection = select(&stream.columns)?;
                let compiled =
                    StreamPlan::compile(planner, &table.spec, &schema, stream, &selection)?;
                (selection, Target::Stream(Arc::new(compiled)))
            }
        };
        let conditions = tests.iter().map(|test| condition(planner, &schema, test));
        let conditions = conditions.collect::<Result<_>>()?;
        let (region, encoded) =
            (Region::of(&fragment.filter, &table.spec), fragment.encode(&table)?);
        Ok(Self {
            table,
            encoded,
            fragment,
            region,
            selection,
            conditions,
            target,
            output,
            counts_last_key: false,
            regrouping: None,
        })
    }

    /// The same groups, presented without their last key: a row for each value of the other keys,
    /// which says how many values the last has with it, apart from NULL.
    pub fn counting(self) -> Result<Self> {
        let keys = self.groups().map_or(0, |groups| groups.types.keys.len());
        if keys < 2 {
            return Err(Error::corrupt("a fragment has no key to count"));
        }
        let count = Arc::new(Field::new("count", DataType::Int64, false));
        let output = Arc::new(Schema::new([&self.output.fields()[..keys - 1], &[count]].concat()));
        Ok(Self { output, counts_last_key: true, ..self })
    }

    /// The same groups for a shuffle, which gives only what an encoded regrouping makes of them.
    pub fn regrouped(self, planner: &Planner, encoded: Bytes) -> Result<Self> {
        if !self.has_group_by() {
            return Err(Error::corrupt("a fragment has no groups to regroup"));
        }
        let regrouping = Regrouping::compile(planner, encoded, &self.output)?;
        Ok(Self { output: regrouping.output().clone(), regrouping: Some(regrouping), ..self })
    }

    /// About the memory that its expressions take.
    pub fn heap_bytes(&self) -> usize {
        Weight::of([&self.fragment]).compiled_bytes()
    }

    pub fn groups(&self) -> Option<&Arc<GroupPlan>> {
        match &self.target {
            Target::Groups(groups) => Some(groups),
            Target::Rows(_) | Target::Stream(_) => None,
        }
    }

    pub fn stream(&self) -> Option<&Arc<StreamPlan>> {
        match &self.target {
            Target::Stream(stream) => Some(stream),
            Target::Groups(_) | Target::Rows(_) => None,
        }
    }

    /// Whether one of its keys is a column that could name something, such as a meter.
    pub fn groups_by(&self, column: usize) -> bool {
        let mut keys = self.groups().into_iter().flat_map(|groups| &groups.grouping.keys);
        keys.any(|key| identifying_column(key, &self.table.spec) == Some(column))
    }

    /// Whether it has an exact distinct count.
    pub fn has_sets(&self) -> bool {
        let mut states = self.groups().into_iter().flat_map(|groups| &groups.types.states);
        states.any(|(kind, _)| *kind == Kind::DistinctValues)
    }

    /// Whether it has a state that may keep values of the rows that are subtracted from it.
    pub fn has_samples(&self) -> bool {
        let mut states = self.groups().into_iter().flat_map(|groups| &groups.types.states);
        states.any(|(kind, _)| *kind == Kind::Quantiles)
    }

    /// Whether the best rows in this sense are the latest, which a scan had best begin with.
    pub fn is_by_latest(&self, best: &Best) -> bool {
        best.is_descending && Some(best.column) == self.table.spec.time_column
    }

    pub fn has_group_by(&self) -> bool {
        matches!(&self.fragment.shape, Shape::Groups { keys, .. } if !keys.is_empty())
    }

    /// The fragment's result, from all its finished rows. Groups come in the order of their keys,
    /// so that ties under a `LIMIT` fall the same way however the answer was gathered.
    pub fn present(&self, rows: &[RecordBatch]) -> Result<RecordBatch> {
        let Some(groups) = self.groups() else {
            return concat_batches(&self.output, rows).or_model();
        };
        let rows = groups.pruned(rows)?;
        if self.has_group_by() {
            let keys = rows.columns()[..groups.types.keys.len()].iter();
            let mut order = Order::new(rows.num_rows());
            order.refine_by(keys.map(|key| (key, SortOptions::default())))?;
            let sorted = match order.into_positions() {
                Some(positions) => {
                    take_record_batch(&rows, &UInt64Array::from(positions)).or_model()?
                }
                None => rows,
            };
            return self.present_sorted(sorted);
        }
        if rows.num_rows() > 0 {
            return batch_of(&self.output, rows.columns()[1..].to_vec(), rows.num_rows());
        }
        // Without `GROUP BY` there is one group, even of no rows.
        batch_of(&self.output, groups.of_nothing(1)?, 1)
    }

    /// The same from the needed groups of a `GROUP BY`, which are in that order already.
    pub fn present_sorted(&self, groups: RecordBatch) -> Result<RecordBatch> {
        match &self.regrouping {
            Some(regrouping) => regrouping.apply(&groups),
            None if self.counts_last_key => self.count_runs(&groups),
            None => Ok(groups),
        }
    }

    /// The groups that its grouping sets have if no row passes the filter, unless there are none.
    pub fn grand_totals_of_nothing(&self) -> Result<Option<RecordBatch>> {
        let Some(groups) = self.groups() else { return Ok(None) };
        let key_types = &groups.types.keys;
        let sets = groups.sets.grand_totals(key_types.len());
        let sets = Int32Array::from_iter_values(sets.map(|set| set as i32));
        let count = sets.len();
        if count == 0 {
            return Ok(None);
        }
        let mut columns: Vec<ArrayRef> = vec![Arc::new(sets)];
        columns.extend(key_types[1..].iter().map(|key| new_null_array(key, count)));
        columns.extend(groups.of_nothing(count)?);
        batch_of(&self.output, columns, count).map(Some)
    }

    fn count_runs(&self, sorted: &RecordBatch) -> Result<RecordBatch> {
        let (keys, values) = sorted.columns().split_at(self.output.fields().len() - 1);
        let runs = partition(keys).or_model()?.ranges();
        let heads = UInt32Array::from_iter_values(runs.iter().map(|run| run.start as u32));
        let counts =
            runs.iter().map(|run| run.len() - values[0].slice(run.start, run.len()).null_count());
        let mut columns = take_arrays(keys, &heads, None).or_model()?;
        columns.push(Arc::new(Int64Array::from_iter_values(counts.map(|count| count as i64))));
        batch_of(&self.output, columns, runs.len())
    }
}
