//! A planned query.

use std::{
    collections::{BTreeSet, VecDeque},
    fmt,
    hash::Hash,
    sync::Arc,
};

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
    logical_expr::{Expr, LogicalPlan, lit},
    physical_plan::stream::RecordBatchStreamAdapter,
};
use futures::StreamExt;
use tallyfold_model::{Catalog, Result, TableId};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    Absence, Accuracy, Caveat, Fragment, JoinStatistics, StandIns,
    accuracy::{Doubt, promises},
    clock::Readings,
    cut::{Stage, cut},
    error::bad_value,
    error_of,
    expand::expand,
    insert::with_slots_for_own_rows,
    joins::{JoinPlan, guard_subqueries, place_joins},
    lists,
    lookup::SideRole,
    lookup::stages::{self, SideFacts},
    parameterized::Parameter,
    pipeline::Pipeline,
    pipeline::picks_of,
    planner::guarded,
    pruning::pruned,
    regrouping::Regrouped,
    scalar,
    session::{self, Session},
    state_tables::{reads_states, with_states},
    syntax::shown_name,
    template::condition_name,
    ties::{break_ties, make_copies_agree},
    type_name,
    types::canonical,
    typing::fold,
};

/// A column of an answer.
#[derive(Clone, Debug, PartialEq)]
pub struct OutputColumn {
    /// Its name, which others may share.
    pub name: String,
    /// A table column's type, or `INTERVAL`, `TIME`, `BYTEA`, or an array or record of those.
    pub data_type: DataType,
    /// The same, but a wall-clock time has a type of its own here, as in PostgreSQL.
    pub sql_type: DataType,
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
        Self::new(name, DataType::Utf8, Accuracy::Exact)
    }

    fn new(name: &str, data_type: DataType, bound: Accuracy) -> Self {
        Self { name: name.into(), sql_type: data_type.clone(), data_type, bound }
    }

    /// What SQL calls its type.
    pub fn type_name(&self) -> String {
        type_name(&self.data_type)
    }

    /// Whether it is a wall-clock time, or has one in an array or a record.
    pub fn has_wall_clock(&self) -> bool {
        crate::types::holds(&self.sql_type, crate::types::is_wall_clock)
    }

    /// What an answer calls its type, which tells a wall-clock time from an instant.
    pub fn shown_type_name(&self) -> String {
        let shown = if self.has_wall_clock() { &self.sql_type } else { &self.data_type };
        crate::types::type_name_with(shown, "TIMESTAMP WITHOUT TIME ZONE")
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
    /// What every answer must say of its rows.
    pub(crate) caveats: Vec<Caveat>,
    /// What a partial one may have to say besides.
    pub(crate) absence: Absence,
    /// The tables and views that it names, also through views.
    pub(crate) relations: BTreeSet<String>,
    /// Whether all its tables are read through views that outlive their rows.
    pub(crate) has_only_lasting_views: bool,
    /// How it depends on the time of asking.
    pub(crate) readings: Readings,
    /// What was decided of its joins, and from which inputs.
    pub(crate) joins: JoinPlan,
    /// If it has joins: its plan before they were placed.
    unplaced: Option<Arc<LogicalPlan>>,
    /// The constants of its text that may be exchanged.
    pub(crate) parameters: Vec<Parameter>,
    /// As [`Stage::side`].
    pub(crate) side: Option<SideRole>,
    plan: LogicalPlan,
    prerequisites: VecDeque<Stage>,
    supplied: usize,
    session: Arc<Session>,
}

impl Query {
    pub(crate) fn new(
        typed: LogicalPlan,
        catalog: &Catalog,
        readings: Readings,
        is_repeatable: bool,
        session: Arc<Session>,
    ) -> datafusion::error::Result<Self> {
        let expanded = expand(lists::as_statistics(break_ties(typed)?)?)?;
        let whole = guard_subqueries(with_states(expanded, catalog)?)?;
        let mut plan = without_unread_columns(whole.clone())?;
        // An estimate that only breaks ties takes nothing from what a column promises.
        let promised = promises(&plan, &[], Doubt::Estimates)?;
        let absence = Absence::of(&plan)?;
        let Transformed { data: whole, transformed, .. } = make_copies_agree(whole, is_repeatable)?;
        if transformed {
            plan = without_unread_columns(whole.clone())?;
        }
        let mut query = match place_joins(&whole, None)? {
            Some((plan, joins)) => {
                Self { joins, unplaced: Some(Arc::new(whole)), ..Self::cut(plan, session)? }
            }
            None => Self::cut(plan, session)?,
        };
        query.caveats = promised.caveats();
        query.absence = absence;
        for (column, (_, accuracy)) in query.columns.iter_mut().zip(promised.columns) {
            column.bound = accuracy;
        }
        query.picked_by_estimate = promised.picked_by_estimate;
        query.readings = readings;
        Ok(query)
    }

    fn cut(plan: LogicalPlan, session: Arc<Session>) -> datafusion::error::Result<Self> {
        let (prerequisites, stage) = cut(plan)?;
        Ok(Self { prerequisites: prerequisites.into(), ..Self::of(stage, session) })
    }

    /// The same query, with its joins placed by the sizes of their inputs.
    pub(crate) fn with_statistics(&self, statistics: &JoinStatistics) -> Result<Self> {
        guarded("", || {
            let placed = self.unplaced.as_ref().map(|whole| place_joins(whole, Some(statistics)));
            let Some((plan, joins)) = placed.transpose()?.flatten() else {
                return Ok(self.clone());
            };
            let Self { plan, fragments, prerequisites, .. } =
                Self::cut(plan, self.session.clone())?;
            Ok(Self { plan, fragments, prerequisites, joins, ..self.clone() })
        })
    }

    fn of(Stage { plan, fragments, side }: Stage, session: Arc<Session>) -> Self {
        let column = |field: &Arc<Field>| {
            let data_type = match field.data_type() {
                DataType::Null => DataType::Utf8,
                other => canonical(other),
            };
            OutputColumn::new(shown_name(field.name()), data_type, Accuracy::Derived)
        };
        let columns = plan.schema().fields().iter().map(column).collect();
        let prerequisites = VecDeque::new();
        Self {
            columns,
            fragments,
            picked_by_estimate: false,
            caveats: Vec::new(),
            absence: Absence::default(),
            relations: BTreeSet::new(),
            has_only_lasting_views: false,
            readings: Readings::default(),
            joins: JoinPlan::default(),
            unplaced: None,
            parameters: Vec::new(),
            side,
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
        self.supplied += 1;
        let name = format!("${}", self.supplied);
        let later = self.prerequisites.iter_mut().flat_map(|stage| &mut stage.fragments);
        for expr in later.chain(&mut self.fragments).flat_map(Fragment::expressions_mut) {
            *expr = filled(expr.clone(), &name, &values).map_err(error_of)?;
        }
        Ok(())
    }

    /// As [`Self::supply`], for a prerequisite that is the small side of a join.
    pub(crate) fn supply_side(&mut self, facts: &SideFacts) -> Result<()> {
        self.supplied += 1;
        let later = self.prerequisites.iter_mut().flat_map(|stage| &mut stage.fragments);
        let mut fragments = later.chain(&mut self.fragments);
        fragments.try_for_each(|it| stages::supply(it, self.supplied, facts)).map_err(error_of)
    }

    /// A number that two stages share only if they make the same of the same fragments' results.
    /// A stage has none if it also reads rows in memory, since a plan's hash leaves those out.
    pub(crate) fn digest_of_steps(&self) -> Option<u128> {
        let mut hasher = Xxh3Default::new();
        // The hash leaves out the types of NULLs, and the text leaves out subqueries.
        self.plan.hash(&mut hasher);
        let visited = self.plan.apply_with_subqueries(|step| {
            hasher.update(format!("{:?}", step.expressions()).as_bytes());
            Ok(match step {
                LogicalPlan::TableScan(_) if !session::is_slot(step) => TreeNodeRecursion::Stop,
                _ => TreeNodeRecursion::Continue,
            })
        });
        matches!(visited, Ok(TreeNodeRecursion::Continue)).then(|| hasher.digest128())
    }

    /// If it is a side that is to stay on the workers, and is just some columns of its one fragment's rows:
    /// their positions.
    pub(crate) fn stored_columns(&self) -> Option<Vec<usize>> {
        self.side.filter(|side| side.stays_on_workers)?;
        let (columns, rows) = picks_of(&self.plan, &self.fragments)?;
        (rows == (0..usize::MAX)).then(|| columns.into_iter().collect())?
    }

    /// Puts the filter of another query's only fragment wherever a template has this placeholder.
    /// `None` if it has no such fragment.
    pub(crate) fn fill_condition(&mut self, placeholder: &str, source: Self) -> Option<()> {
        let [Fragment { filter: conjuncts, .. }] = &source.fragments[..] else { return None };
        let earlier = self.prerequisites.iter_mut().flat_map(|stage| &mut stage.fragments);
        for Fragment { filter, .. } in earlier.chain(&mut self.fragments) {
            if let Some(at) = filter.iter().position(|it| condition_name(it) == Some(placeholder)) {
                filter.splice(at..=at, conjuncts.iter().cloned());
            }
        }
        self.readings.include(source.readings);
        Some(())
    }

    /// Its fragment, if it reads nothing else.
    pub(crate) fn only_fragment(&self) -> Option<&Fragment> {
        self.fragments
            .first()
            .filter(|_| self.fragments.len() == 1 && self.prerequisites.is_empty())
    }

    /// What follows its fragment, if it has only one and the steps are simple.
    pub(crate) fn pipeline(&self) -> Option<Pipeline> {
        Pipeline::of(&self.plan, &self.fragments)
    }

    pub(crate) fn stand_ins(&self) -> Option<StandIns> {
        StandIns::of(&with_slots_for_own_rows(self.plan.clone(), self.fragments.len()).ok()?.0)
    }

    /// If a second aggregate follows one of its fragments: how that is cut in two, and the stage that then remains.
    pub(crate) fn regrouped(&self, catalog: &Catalog) -> Result<Option<(Regrouped, Self)>> {
        let cut = Regrouped::of(&self.plan, &self.fragments, catalog).map_err(error_of)?;
        Ok(cut.map(|cut| {
            let plan = cut.plan.clone();
            (cut, Self { plan, ..self.clone() })
        }))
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

    /// The table and the schema of each of its scans of a transaction's streamed rows.
    pub(crate) fn own_inputs(&self) -> Result<Vec<(TableId, SchemaRef)>> {
        Ok(with_slots_for_own_rows(self.plan.clone(), 0).map_err(error_of)?.1)
    }

    /// The answer, from one input for each fragment with that fragment's output schema, and then one for each scan
    /// of a transaction's streamed rows.
    pub async fn finish(
        &self,
        inputs: Vec<SendableRecordBatchStream>,
    ) -> Result<SendableRecordBatchStream> {
        let (plan, _) =
            with_slots_for_own_rows(self.plan.clone(), self.fragments.len()).map_err(error_of)?;
        let rows = session::run(&self.session, plan, inputs).await.map_err(error_of)?;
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

/// A view or a subquery may have measures that the query around it never reads.
fn without_unread_columns(plan: LogicalPlan) -> datafusion::error::Result<LogicalPlan> {
    let has_subquery = plan
        .exists(|step| Ok(matches!(step, LogicalPlan::SubqueryAlias(_)) || reads_states(step)))?;
    if has_subquery { pruned(plan) } else { Ok(plan) }
}

fn filled(expr: Expr, name: &str, values: &[ScalarValue]) -> datafusion::error::Result<Expr> {
    let is_ours = |node: &Expr| matches!(node, Expr::Placeholder(waiting) if waiting.id == name);
    let filled = expr.transform_up(|node| {
        Ok(Transformed::yes(match (node, values) {
            (node, _) if !is_ours(&node) => fold(node),
            (Expr::Placeholder(waiting), []) => lit(waiting
                .field
                .map_or(Ok(ScalarValue::Null), |field| field.data_type().try_into())?),
            (_, [value]) => lit(value.clone()),
            _ => {
                return Err(bad_value("a subquery that stands for a value has several rows").into());
            }
        }))
    });
    filled.data()
}
