//! Finishes the commonest queries without a sandbox.
//!
//! What follows a dashboard's aggregate is nearly always a straight line of projections, filters,
//! sorts and limits over a few rows. To send those rows to a sandbox, have DataFusion build
//! operators for them and send them back costs far more than the steps themselves. So the sandbox
//! describes such a *pipeline* to the node, which runs it whenever its [`Cost`] on the rows at hand
//! is small. Projections and filters take any number of rows, piece by piece. Otherwise, and if a step fails, the sandbox finishes the query as it does any other.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    compute::{
        SortColumn, SortOptions, concat_batches, filter_record_batch, lexsort_to_indices,
        take_record_batch,
    },
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use bytes::Bytes;
use datafusion::{
    common::DFSchema,
    logical_expr::{Expr, FetchType, LogicalPlan, SkipType, ident},
};
use serde::{Deserialize, Serialize};

use crate::{
    Fragment, Shape, Weight, batch_bytes,
    cost::Cost,
    cut::inline,
    program::{Compiled, text_bytes},
    session::{BATCH_ROWS, is_slot},
    size::total_bytes,
    types::canonical,
    wire,
};

// A pipeline runs on a thread that serves sockets. These keep it to a few milliseconds at worst.
const MOST_STEPS: usize = 8;
const MOST_BYTES: usize = 1 << 20;
const MOST_WORK_BYTES: usize = 512 << 10;

/// The steps from a query's only fragment to its answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pipeline {
    /// Each with its expressions, which name the columns of its input by position.
    steps: Vec<(Operator, Bytes)>,
    /// If the steps do no more than pick from a stream, one of any size needs no sandbox.
    pub(crate) picks: Option<Picks>,
    /// Made from the first rows that it is given. `None` if some expression has no bound.
    #[serde(skip)]
    compiled: OnceLock<Option<Vec<Step>>>,
}

/// An answer, as positions in a fragment's streamed result.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Picks {
    pub(crate) columns: Vec<usize>,
    pub(crate) rows: Range<usize>,
}

impl Picks {
    /// Whether it has columns, and none of them more than twice. A large value that is picked many
    /// times would make a row for which no space was reserved.
    fn is_modest(&self) -> bool {
        let mut columns = self.columns.clone();
        columns.sort_unstable();
        !columns.is_empty() && columns.chunk_by(usize::eq).all(|same| same.len() <= 2)
    }
}

#[derive(Clone, Serialize, Deserialize)]
enum Operator {
    Project,
    Filter,
    /// For each key, whether it is descending, and whether NULL comes first.
    Sort(Vec<(bool, bool)>),
    Limit {
        skip: usize,
        fetch: Option<usize>,
    },
}

struct Step {
    operator: Operator,
    exprs: Compiled,
    /// That of the expressions other than bare columns, which are passed on without a copy.
    cost: Cost,
    output: SchemaRef,
}

impl Pipeline {
    /// `None` unless the plan is a short line of simple steps above a fragment's result.
    pub(crate) fn of(mut plan: &LogicalPlan, fragments: &[Fragment]) -> Option<Self> {
        let picks = picks_of(plan, fragments).and_then(|(columns, rows)| {
            Some(Picks { columns: columns.into_iter().collect::<Option<_>>()?, rows })
        });
        let picks = picks.filter(Picks::is_modest);
        let mut steps = Vec::new();
        let mut all_exprs = Vec::new();
        while !is_slot(plan) {
            let [input] = plan.inputs()[..] else { return None };
            if !matches!(plan, LogicalPlan::SubqueryAlias(_)) {
                let (operator, exprs) = operator_of(plan)?;
                let by_position = |expr| inline(expr, input.schema(), |at| Some(ident(name(at))));
                let exprs = exprs.into_iter().map(|expr| by_position(expr).ok().flatten());
                let exprs = exprs.collect::<Option<Vec<_>>>()?;
                let types = input.schema().fields().iter().map(|it| it.data_type().clone());
                steps.push((operator, wire::encode_expressions(&exprs, &schema_of(types)).ok()?));
                all_exprs.extend(exprs);
            }
            plan = input;
        }
        steps.reverse();
        let is_small = steps.len() <= MOST_STEPS && !Weight::of_expressions(&all_exprs).is_heavy();
        is_small.then(|| Self { steps, picks, compiled: OnceLock::new() })
    }

    /// Whether it gives the same if it is run on the rows piece by piece.
    pub(crate) fn takes_pieces(&self) -> bool {
        self.steps
            .iter()
            .all(|(operator, _)| matches!(operator, Operator::Project | Operator::Filter))
    }

    /// The answer's rows, from the fragment's. `None` if they would cost too much, or a step fails.
    pub(crate) fn run(&self, batches: &[RecordBatch], answer: SchemaRef) -> Option<RecordBatch> {
        if batches.iter().map(RecordBatch::num_rows).sum::<usize>() > BATCH_ROWS
            || batches.iter().map(batch_bytes).sum::<usize>() > MOST_BYTES
        {
            return None;
        }
        let input = concat_batches(batches.first()?.schema_ref(), batches).ok()?;
        let schema = schema_of(input.columns().iter().map(|column| column.data_type().clone()));
        let steps = self.compiled.get_or_init(|| self.compile(schema.clone())).as_ref()?;
        let mut rows = RecordBatch::try_new(schema, input.columns().to_vec()).ok()?;
        let mut spare_bytes = MOST_WORK_BYTES;
        for step in steps {
            let work = step.cost.work.of_batch(rows.num_rows(), text_bytes(&rows, total_bytes));
            spare_bytes = spare_bytes.checked_sub(work)?;
            rows = step.apply(&rows).filter(|rows| batch_bytes(rows) <= MOST_BYTES)?;
        }
        RecordBatch::try_new(answer, rows.columns().to_vec()).ok()
    }

    fn compile(&self, mut input: SchemaRef) -> Option<Vec<Step>> {
        let step = |(operator, encoded): &(Operator, Bytes)| {
            let exprs = wire::decode_expressions(encoded, input.clone()).ok()?;
            let computed = exprs.iter().filter(|expr| expr.try_as_col().is_none());
            let cost = Cost::of(&Vec::from_iter(computed.cloned()), &input)
                .filter(|cost| cost.work.of_batch(1, 0) <= MOST_WORK_BYTES)?;
            let exprs = Compiled::new(&exprs, &DFSchema::try_from(input.clone()).ok()?).ok()?;
            if let Operator::Project = operator {
                input = schema_of(exprs.types(&input).ok()?);
            }
            Some(Step { operator: operator.clone(), exprs, cost, output: input.clone() })
        };
        self.steps.iter().map(step).collect()
    }
}

impl Step {
    fn apply(&self, rows: &RecordBatch) -> Option<RecordBatch> {
        let values = self.exprs.evaluate(rows).ok()?;
        match &self.operator {
            Operator::Project => RecordBatch::try_new(self.output.clone(), values).ok(),
            Operator::Filter => filter_record_batch(rows, values[0].as_boolean_opt()?).ok(),
            Operator::Sort(directions) => sorted(rows, values, directions),
            Operator::Limit { skip, fetch } => {
                let skipped = rows.num_rows().min(*skip);
                let left = rows.num_rows() - skipped;
                Some(rows.slice(skipped, fetch.map_or(left, |fetch| fetch.min(left))))
            }
        }
    }
}

fn sorted(
    rows: &RecordBatch,
    keys: Vec<ArrayRef>,
    directions: &[(bool, bool)],
) -> Option<RecordBatch> {
    if keys.iter().map(|key| total_bytes(key)).sum::<usize>() > MOST_BYTES {
        return None;
    }
    let column = |(values, &(descending, nulls_first))| SortColumn {
        values,
        options: Some(SortOptions { descending, nulls_first }),
    };
    let keys = Vec::from_iter(keys.into_iter().zip(directions).map(column));
    take_record_batch(rows, &lexsort_to_indices(&keys, None).ok()?).ok()
}

/// For each column of a step, the column of a fragment's stream that it passes on whole, if any. And
/// which of the stream's rows it gives.
#[recursive::recursive]
pub(crate) fn picks_of(
    step: &LogicalPlan,
    fragments: &[Fragment],
) -> Option<(Vec<Option<usize>>, Range<usize>)> {
    if is_slot(step) {
        // A column of any other type is converted on its way into an answer.
        let is_final = |own: &DataType| !own.is_null() && canonical(own) == *own;
        let fields = step.schema().fields().iter().enumerate();
        let columns = fields.map(|(at, field)| is_final(field.data_type()).then_some(at));
        return Some((columns.collect(), 0..usize::MAX));
    }
    let [input] = step.inputs()[..] else { return None };
    let (columns, rows) = picks_of(input, fragments)?;
    if matches!(step, LogicalPlan::SubqueryAlias(_)) {
        return Some((columns, rows));
    }
    let position = |expr: &Expr| {
        input.schema().maybe_index_of_column(expr.clone().unalias_nested().data.try_as_col()?)
    };
    match (operator_of(step)?, fragments) {
        ((Operator::Project, exprs), _) => {
            Some((exprs.into_iter().map(|expr| columns[position(expr)?]).collect(), rows))
        }
        ((Operator::Limit { skip, fetch }, _), _) => {
            let start = rows.start.saturating_add(skip).min(rows.end);
            let end = start.saturating_add(fetch.unwrap_or(usize::MAX)).min(rows.end);
            Some((columns, start..end))
        }
        ((Operator::Sort(ways), keys), [Fragment { shape: Shape::Rows { order, .. }, .. }]) => {
            let asked = keys.into_iter().map(position).zip(ways);
            let given = order.iter().map(|&(at, by)| (Some(at), (by.descending, by.nulls_first)));
            (is_slot(input) && asked.eq(given)).then_some((columns, rows))
        }
        _ => None,
    }
}

fn operator_of(step: &LogicalPlan) -> Option<(Operator, Vec<&Expr>)> {
    Some(match step {
        LogicalPlan::Projection(projection) => {
            (Operator::Project, projection.expr.iter().collect())
        }
        LogicalPlan::Filter(filter) => (Operator::Filter, vec![&filter.predicate]),
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
            let directions = sort.expr.iter().map(|key| (!key.asc, key.nulls_first));
            (Operator::Sort(directions.collect()), sort.expr.iter().map(|key| &key.expr).collect())
        }
        LogicalPlan::Limit(limit) => match (limit.get_skip_type(), limit.get_fetch_type()) {
            (Ok(SkipType::Literal(skip)), Ok(FetchType::Literal(fetch))) => {
                (Operator::Limit { skip, fetch }, Vec::new())
            }
            _ => return None,
        },
        _ => return None,
    })
}

fn name(position: usize) -> String {
    format!("c{position}")
}

fn schema_of(types: impl IntoIterator<Item = DataType>) -> SchemaRef {
    let field = |(at, data_type)| Field::new(name(at), data_type, true);
    Arc::new(Schema::new(Vec::from_iter(types.into_iter().enumerate().map(field))))
}

#[cfg(test)]
mod tests {
    use tallyfold_model::{Catalog, Snapshot, Table, TableId};

    use crate::{Planner, Statement};

    #[test]
    fn only_a_sandbox_repeats_a_streamed_value_many_times() {
        let planner = Planner::default();
        let ddl = planner.plan("CREATE TABLE t (n INT, s TEXT)", &Catalog::default(), 0);
        let Ok(Statement::CreateTable { spec, .. }) = ddl else { panic!("it is no table") };
        let table = Table::new(TableId(1), Snapshot(1), spec);
        let catalog = Catalog { tables: [(table.id, table.into())].into(), ..Catalog::default() };
        for tail in ["", "LIMIT 1", "ORDER BY n LIMIT 1"] {
            for (columns, is_picked) in [("s AS a, *", true), ("s AS a, *, s AS b", false)] {
                let sql = format!("SELECT {columns} FROM t {tail}");
                let Ok(Statement::Query(query)) = planner.plan(&sql, &catalog, 0) else {
                    panic!("{sql}")
                };
                assert_eq!(query.pipeline().unwrap().picks.is_some(), is_picked, "{sql}");
            }
        }
    }
}
