//! A planned question.

use std::{collections::VecDeque, fmt, sync::Arc};

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    execution::SendableRecordBatchStream,
    logical_expr::{Distinct, Expr, LogicalPlan, lit},
    optimizer::{OptimizerContext, OptimizerRule, optimize_projections::OptimizeProjections},
    physical_plan::stream::RecordBatchStreamAdapter,
};
use futures::StreamExt;
use tallyfold_model::{Code, Error, Result};

use crate::{
    Accuracy, Fragment,
    accuracy::promises,
    clock::Readings,
    cut::{Stage, cut},
    error_of,
    expand::expand,
    lists,
    pipeline::Pipeline,
    scalar,
    session::{self, Session},
    syntax::shown_name,
    template::condition_name,
    ties::break_ties,
    type_name,
    types::canonical,
    typing::fold,
};

/// How many values `IN (SELECT …)` may send to a table's rows.
const MOST_LISTED: usize = 10_000;

/// A column of an answer.
#[derive(Clone, Debug, PartialEq)]
pub struct OutputColumn {
    /// Its name, which others may share.
    pub name: String,
    /// A table column's type, or `INTERVAL`, `TIME`, `BYTEA`, or an array or record of those.
    pub data_type: DataType,
    /// What its values promise.
    pub bound: Accuracy,
}

impl OutputColumn {
    /// The one column of an `EXPLAIN`.
    pub fn of_explain() -> Self {
        Self::of_text("QUERY PLAN")
    }

    /// A column of a statement that shows something.
    pub fn of_text(name: &str) -> Self {
        Self { name: name.into(), data_type: DataType::Utf8, bound: Accuracy::Exact }
    }

    /// What SQL calls its type.
    pub fn type_name(&self) -> String {
        type_name(&self.data_type)
    }
}

/// Fragments for the workers, and all that follows them.
#[derive(Clone)]
pub struct Query {
    /// The columns of the answer.
    pub columns: Vec<OutputColumn>,
    /// What to ask of the tables, all at one snapshot, once no prerequisite is left.
    pub fragments: Vec<Fragment>,
    /// Whether an estimate decides which rows the answer has.
    pub picked_by_estimate: bool,
    /// How it depends on the time of asking.
    pub(crate) readings: Readings,
    plan: LogicalPlan,
    prerequisites: VecDeque<Stage>,
    supplied: usize,
    session: Arc<Session>,
}

impl Query {
    pub(crate) fn new(
        typed: LogicalPlan,
        readings: Readings,
        session: Arc<Session>,
    ) -> datafusion::error::Result<Self> {
        let plan = without_unread_columns(expand(lists::as_statistics(break_ties(typed)?)?)?)?;
        let promised = promises(&plan, &[])?;
        let (prerequisites, stage) = cut(plan)?;
        let mut query = Self::of(stage, session);
        for (column, (_, accuracy)) in query.columns.iter_mut().zip(promised.columns) {
            column.bound = accuracy;
        }
        query.picked_by_estimate = promised.picked_by_estimate;
        query.readings = readings;
        query.prerequisites = prerequisites.into();
        Ok(query)
    }

    fn of(Stage { plan, fragments }: Stage, session: Arc<Session>) -> Self {
        let column = |field: &Arc<Field>| OutputColumn {
            name: shown_name(field.name()).to_owned(),
            data_type: if field.data_type().is_null() {
                DataType::Utf8
            } else {
                canonical(field.data_type())
            },
            bound: Accuracy::Derived,
        };
        let columns = plan.schema().fields().iter().map(column).collect();
        let prerequisites = VecDeque::new();
        Self {
            columns,
            fragments,
            picked_by_estimate: false,
            readings: Readings::default(),
            plan,
            prerequisites,
            supplied: 0,
            session,
        }
    }

    /// The next subquery whose result a fragment needs, as in `WHERE ts = (SELECT max(ts) FROM t)`.
    /// Answer it at the query's snapshot and [`Self::supply`] its rows. It has none of its own.
    pub fn take_prerequisite(&mut self) -> Option<Self> {
        Some(Self::of(self.prerequisites.pop_front()?, self.session.clone()))
    }

    /// Puts the rows of the prerequisite that was last taken into the fragments that wait for them.
    pub fn supply(&mut self, rows: &[RecordBatch]) -> Result<()> {
        let mut values = Vec::new();
        for batch in rows {
            for row in 0..batch.num_rows() {
                values.push(ScalarValue::try_from_array(batch.column(0), row).map_err(error_of)?);
            }
        }
        // The same question must give the same fragment, in whatever order the rows came.
        values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
        self.supplied += 1;
        let name = format!("${}", self.supplied);
        let later = self.prerequisites.iter_mut().flat_map(|stage| &mut stage.fragments);
        for expr in later.chain(&mut self.fragments).flat_map(Fragment::expressions_mut) {
            *expr = filled(expr.clone(), &name, &values).map_err(error_of)?;
        }
        Ok(())
    }

    /// Puts the filter of another query's only fragment wherever a template has this placeholder.
    pub(crate) fn fill_condition(&mut self, placeholder: &str, source: Self) {
        let conjuncts = &source.fragments[0].filter;
        let earlier = self.prerequisites.iter_mut().flat_map(|stage| &mut stage.fragments);
        for Fragment { filter, .. } in earlier.chain(&mut self.fragments) {
            if let Some(at) = filter.iter().position(|it| condition_name(it) == Some(placeholder)) {
                filter.splice(at..=at, conjuncts.iter().cloned());
            }
        }
        self.readings.include(source.readings);
    }

    /// What follows its fragment, if it has only one and the steps are simple.
    pub(crate) fn pipeline(&self) -> Option<Pipeline> {
        Pipeline::of(&self.plan)
    }

    /// The prerequisites in their order, and then the query itself.
    pub(crate) fn stages(mut self) -> Vec<Self> {
        let mut stages = Vec::from_iter(std::iter::from_fn(|| self.take_prerequisite()));
        stages.push(self);
        stages
    }

    /// The shape of the answer's rows.
    pub fn schema(&self) -> SchemaRef {
        let field =
            |column: &OutputColumn| Field::new(&column.name, column.data_type.clone(), true);
        Arc::new(Schema::new(self.columns.iter().map(field).collect::<Vec<_>>()))
    }

    /// The answer, from one input for each fragment with that fragment's output schema.
    pub async fn finish(
        &self,
        inputs: Vec<SendableRecordBatchStream>,
    ) -> Result<SendableRecordBatchStream> {
        let rows =
            session::run(&self.session, self.plan.clone(), inputs).await.map_err(error_of)?;
        let schema = self.schema();
        let named = rows.map(move |batch| {
            let batch = batch?;
            let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
                let is_ready = column.data_type() == field.data_type();
                if is_ready {
                    Ok(column.clone())
                } else {
                    scalar::convert(column, field.data_type())
                }
            });
            let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            Ok(RecordBatch::try_new_with_options(
                schema.clone(),
                columns.collect::<Result<_, _>>()?,
                &options,
            )?)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), named)))
    }

    /// The steps that follow the fragments, last first, for `EXPLAIN`.
    pub fn steps(&self) -> Vec<String> {
        let mut steps = Vec::new();
        let listed = self.plan.apply_with_subqueries(|step| {
            steps.extend(match step {
                LogicalPlan::Projection(_)
                | LogicalPlan::SubqueryAlias(_)
                | LogicalPlan::TableScan(_) => None,
                _ => step.display().to_string().split(':').next().map(str::to_lowercase),
            });
            Ok(TreeNodeRecursion::Continue)
        });
        listed.map_or_else(|_| Vec::new(), |_| steps)
    }
}

impl fmt::Debug for Query {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Query")
            .field("columns", &self.columns)
            .field("fragments", &self.fragments)
            .finish_non_exhaustive()
    }
}

/// Refuses a prerequisite's result that has so many rows.
pub(crate) fn check_listed(rows: usize) -> Result<()> {
    if rows > MOST_LISTED {
        let message =
            format!("IN (SELECT ...) over a table's rows may list {MOST_LISTED} values at most");
        return Err(Error::new(Code::Unsupported, message));
    }
    Ok(())
}

/// A view or a subquery may have measures that the query around it never reads.
fn without_unread_columns(plan: LogicalPlan) -> datafusion::error::Result<LogicalPlan> {
    // A lateral join gains hidden columns later, which only the projections above it keep out.
    let is_lateral = plan.exists(|step| Ok(matches!(step, LogicalPlan::Subquery(_))))?;
    // DataFusion looks for the columns of a `DISTINCT ON` in its input, by position.
    let mut widens = false;
    plan.apply_with_subqueries(|step| {
        if let LogicalPlan::Distinct(Distinct::On(on)) = step {
            widens |= on.select_expr.len() > on.input.schema().fields().len();
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    if is_lateral
        || widens
        || !plan.exists(|step| Ok(matches!(step, LogicalPlan::SubqueryAlias(_))))?
    {
        return Ok(plan);
    }
    OptimizeProjections::new().rewrite(plan, &OptimizerContext::new()).data()
}

fn filled(expr: Expr, name: &str, values: &[ScalarValue]) -> datafusion::error::Result<Expr> {
    let is_ours = |node: &Expr| matches!(node, Expr::Placeholder(waiting) if waiting.id == name);
    let is_our_list = |list: &[Expr]| matches!(list, [Expr::Unnest(all)] if is_ours(&all.expr));
    let filled = expr.transform_down_up(
        |node| {
            Ok(Transformed::yes(match (node, values) {
                (Expr::InList(among), []) if is_our_list(&among.list) => lit(among.negated),
                (Expr::InList(among), _) if is_our_list(&among.list) => {
                    among.expr.in_list(values.iter().cloned().map(lit).collect(), among.negated)
                }
                (node, _) if !is_ours(&node) => node,
                (Expr::Placeholder(waiting), []) => lit(waiting
                    .field
                    .map_or(Ok(ScalarValue::Null), |field| field.data_type().try_into())?),
                (_, [value]) => lit(value.clone()),
                _ => {
                    return Err(crate::error::bad_value(
                        "a subquery that stands for a value has several rows",
                    )
                    .into());
                }
            }))
        },
        |node| Ok(Transformed::yes(fold(node))),
    );
    filled.data()
}
