//! Views `WITH (security_barrier)`, and `current_user`.
//!
//! An error tells of the row that caused it, so no expression of a reader may meet a row that such a view leaves
//! out. Within a fragment none does, since each conjunct and each output sees only the rows that have passed the
//! earlier conjuncts. What remains is the rewrites that move an expression down the plan. The view's plan stands
//! under a [mark](marked), and these pass it only with what it [admits]:
//!
//! - `joins::pushdown` moves conditions below joins;
//! - `joins::row_functions` moves them below a lateral subquery;
//! - `joins::preaggregation` moves keys and measures there.
//!
//! A view that may itself fail on such a row [admits nothing](with_opaque_columns).
//!
//! Below the mark, the view's own columns and measures stay above its conditions too, unless they are
//! [leakproof](is_leakproof). `cut` moves nothing else below a `HAVING` there. `state_tables::groups` would make one
//! aggregate of a view and its reader's steps, so it stops at the mark.

use std::{collections::HashSet, ops::ControlFlow};

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        Column, DFSchema, ScalarValue, TableReference,
        tree_node::{
            Transformed, TransformedResult, TreeNode,
            TreeNodeRecursion::{Continue, Jump, Stop},
        },
    },
    error::Result,
    logical_expr::{
        BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, SubqueryAlias,
        utils::merge_schema,
    },
    sql::sqlparser::ast,
};

use crate::{
    error::unsupported,
    joins::columns_of,
    listed::Listed,
    scalar,
    syntax::{name_of, parts_of},
    types::digits,
    typing::renamed,
    walk::WalkMut,
};

/// It stands for the name of the reader's token.
pub const CURRENT_USER: &str = "current_user";
pub(crate) const OPTION: &str = "security_barrier";
/// No query can write this alias.
const MARK: &str = "\0barrier";
/// Nor this one, which stands beneath it if the view may fail on a row that it leaves out.
const FALLIBLE: &str = "\0fallible";
/// This function changes no value, and typing leaves no other call of it.
const OPAQUE: &str = "relabel";

/// The calls that no stored value makes fail. Those of texts and times have constants as their other arguments.
const OF_ANY_VALUES: &str = "count min max bool_and bool_or arg_min arg_max row_number rank dense_rank lag lead \
    first_value last_value greatest least overlaps starts_with ends_with ||";
const OF_ANY_TEXT: &str =
    "lower upper btrim ltrim rtrim left right substr split_part md5 regexp_like";
const OF_ANY_TIME: &str = "+ - date_trunc date_bin timezone instant_in_zone";

pub(crate) fn marked(view: LogicalPlan) -> Result<LogicalPlan> {
    SubqueryAlias::try_new(view.into(), TableReference::bare(MARK)).map(LogicalPlan::SubqueryAlias)
}

pub(crate) fn is_barrier(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::SubqueryAlias(named) if named.alias.table() == MARK)
}

/// Whether all rows beneath a step must be read, however few the reader wants. A scan that ended early would tell
/// where a failing row lies among the reader's own.
pub(crate) fn is_read_whole(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::SubqueryAlias(named) if named.alias.table() == FALLIBLE)
}

/// Whether no row can make an expression fail. Even a sum or a cast may overflow by a constant of the reader's choice.
pub(crate) fn is_leakproof(expr: &Expr) -> bool {
    // The state of an aggregate is finished only after the groups that do not count have been dropped.
    let is_safe = |node: &Expr| never_fails(node) || matches!(node, Expr::AggregateFunction(_));
    expr.exists(|node| Ok(!is_safe(node))).is_ok_and(|may_fail| !may_fail)
}

fn never_fails(node: &Expr) -> bool {
    use Operator::{And, Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq, Or};
    match node {
        Expr::BinaryExpr(BinaryExpr { op, .. }) => {
            [And, Or, Eq, NotEq, Lt, LtEq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom].contains(op)
        }
        Expr::ScalarFunction(_) => Listed::of(node).is_some(),
        Expr::Alias(_) | Expr::Column(_) | Expr::Literal(..) | Expr::Case(_) => true,
        Expr::Not(_) | Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::InList(_) => true,
        _ => false,
    }
}

/// Tells the expressions over a plan's columns that are still leakproof with those columns' own in their places.
pub(crate) fn admits(plan: &LogicalPlan) -> impl Fn(&Expr) -> bool + use<> {
    let fallible = fallible_columns(plan);
    move |expr| is_leakproof(expr) && expr.column_refs().iter().all(|it| !fallible.contains(it))
}

/// The columns that a rewrite could have worked out for more rows, and whose expressions are not leakproof.
#[recursive::recursive]
fn fallible_columns(plan: &LogicalPlan) -> HashSet<Column> {
    use LogicalPlan::{Filter, Join, Projection, Sort, SubqueryAlias, Union, Window};
    let among = |input: &LogicalPlan, values: &[Expr]| {
        let is_admitted = admits(input);
        let columns = plan.schema().columns().into_iter().zip(values);
        Vec::from_iter(columns.filter(|(_, value)| !is_admitted(value)).map(|it| it.0))
    };
    let inputs = plan.inputs().into_iter();
    match plan {
        Projection(projection) => among(&projection.input, &projection.expr).into_iter().collect(),
        SubqueryAlias(_) | Union(_) => {
            inputs.flat_map(|input| among(input, &columns_of(input.schema()))).collect()
        }
        Filter(_) | Join(_) | Sort(_) | Window(_) => inputs.flat_map(fallible_columns).collect(),
        // Any other step works its columns out for all its rows, whatever is asked of them.
        _ => HashSet::new(),
    }
}

/// Hides the columns of each view that may fail on a row that it leaves out, behind a call that no rewrite and no zone
/// map sees through. If a reader's condition could spare the view that row, its failure would say what the row holds.
pub(crate) fn with_opaque_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_exposed = |step: &LogicalPlan| is_barrier(step) && may_fail_on_others(step);
    if plan.apply_with_subqueries(|it| Ok(if is_exposed(it) { Stop } else { Continue }))? != Stop {
        return Ok(plan);
    }
    let hide = |view: LogicalPlan| {
        let names = view.schema().clone();
        let view = SubqueryAlias::try_new(view.into(), TableReference::bare(FALLIBLE))?;
        let schema = view.schema.clone();
        let opaque = |column: Expr| {
            let same_type = ScalarValue::try_from(column.get_type(&schema)?)?;
            Ok(scalar::call(OPAQUE, vec![column, Expr::Literal(same_type, None)]))
        };
        let columns = columns_of(&schema).into_iter().map(opaque).collect::<Result<_>>()?;
        renamed(columns, LogicalPlan::SubqueryAlias(view).into(), &names).map(Transformed::yes)
    };
    let step = |it| if is_exposed(&it) { it.map_children(hide) } else { Ok(Transformed::no(it)) };
    plan.transform_up_with_subqueries(step).data()
}

/// Whether a condition reads such a column. A scan must then test it row by row, after all earlier ones.
pub fn reads_opaque_column(condition: &Expr) -> bool {
    let is_opaque = |it: &Expr| matches!(it, Expr::ScalarFunction(call) if call.name() == OPAQUE);
    condition.exists(|node| Ok(is_opaque(node))).unwrap_or(true)
}

fn may_fail_on_others(view: &LogicalPlan) -> bool {
    let may_fail = |step: &LogicalPlan| {
        let schema = merge_schema(&step.inputs());
        let has_failure = |expr: &Expr| expr.exists(|node| Ok(!takes_every_value(node, &schema)));
        step.expressions().iter().any(|expr| has_failure(expr).unwrap_or(true))
    };
    let stop_if = |is_found| Ok(if is_found { Stop } else { Continue });
    let walk = view.apply(|step| match step {
        LogicalPlan::Filter(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Distinct(Distinct::On(_)) => {
            let is_found = step.apply_with_subqueries(|it| stop_if(may_fail(it)))? == Stop;
            Ok(if is_found { Stop } else { Jump })
        }
        _ => Ok(Continue),
    });
    !matches!(walk, Ok(Continue | Jump))
}

/// Whether an operation of a view's own is known to take every stored value. Unlike a reader, its author chooses no
/// constant to make it fail, so a few common calls of one column are safe too.
fn takes_every_value(node: &Expr, schema: &DFSchema) -> bool {
    let (name, arguments) = match node {
        _ if never_fails(node) => return true,
        Expr::ScalarFunction(call) => (call.name(), &call.args[..]),
        Expr::AggregateFunction(call) => (call.func.name(), &call.params.args[..]),
        Expr::WindowFunction(call) => (call.fun.name(), &call.params.args[..]),
        Expr::Cast(cast) => ("cast", std::slice::from_ref(&*cast.expr)),
        Expr::Like(like) => return like.pattern.as_literal().is_some(),
        Expr::ScalarSubquery(it) => return it.subquery.max_rows().is_some_and(|rows| rows <= 1),
        // The steps of a subquery are judged by themselves.
        Expr::Exists(_) | Expr::InSubquery(_) | Expr::OuterReferenceColumn(..) => return true,
        _ => return false,
    };
    let is_among = |names: &str| names.split_whitespace().any(|it| it == name);
    let mut variables = arguments.iter().enumerate().filter(|(_, it)| it.as_literal().is_none());
    let only = variables.next().filter(|_| variables.next().is_none());
    let given = only.and_then(|(at, it)| Some((at, it.get_type(schema).ok()?)));
    match (given, node.get_type(schema)) {
        _ if is_among(OF_ANY_VALUES) => true,
        (Some((_, from)), Ok(to)) if name == "cast" => fits(&from, &to),
        (Some((0, DataType::Utf8)), _) => is_among(OF_ANY_TEXT),
        (Some((_, DataType::Timestamp(..) | DataType::Date32)), _) => is_among(OF_ANY_TIME),
        (Some((_, terms)), _) => {
            matches!(name, "sum" | "avg") && digits(&terms).is_some_and(|it| it.0 + it.1 <= 19)
        }
        (None, _) => false,
    }
}

/// Whether a cast takes every value.
fn fits(from: &DataType, to: &DataType) -> bool {
    use DataType::{Date32, Float64, Int32, Int64, Timestamp, Utf8};
    match (from, to, digits(from).zip(digits(to))) {
        _ if from == to => true,
        (Int32, Int64, _) | (Date32, Timestamp(..), _) | (Timestamp(..), Date32, _) => true,
        (_, Float64 | Utf8, _) => from.is_numeric(),
        (_, _, Some((from_digits, to_digits))) => {
            !to.is_integer() && from_digits.0 <= to_digits.0 && from_digits.1 <= to_digits.1
        }
        _ => false,
    }
}

/// Whether the options of `CREATE VIEW` ask for a barrier. `None` if there are any others.
pub(crate) fn is_asked_for(options: &ast::CreateTableOptions) -> Option<bool> {
    let options = match options {
        ast::CreateTableOptions::None => return Some(false),
        ast::CreateTableOptions::With(options) => options,
        _ => return None,
    };
    let [ast::SqlOption::KeyValue { key, value }] = &options[..] else { return None };
    match value.to_string().trim_matches('\'').to_lowercase().as_str() {
        _ if name_of(key) != OPTION => None,
        "true" | "on" => Some(true),
        "false" | "off" => Some(false),
        _ => None,
    }
}

/// Puts a constant in the place of each `current_user`, and says whether there was one. So it is part of every
/// fragment by which a cache goes. A text that must mean the same to everybody has no `user`.
pub(crate) fn name_user(query: &mut ast::Query, user: Option<&str>) -> Result<bool> {
    let mut naming = Naming { user, is_named: false };
    let refusal = "only a statement or a plain view can use \"current_user\", since all users share what is stored";
    query
        .walk_mut(&mut naming)
        .continue_value()
        .map(|()| naming.is_named)
        .ok_or_else(|| unsupported(refusal))
}

struct Naming<'a> {
    user: Option<&'a str>,
    is_named: bool,
}

fn is_user(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::Identifier(it) => it.quote_style.is_none() && name_of(it) == CURRENT_USER,
        ast::Expr::Function(call) => parts_of(&call.name) == ["pg_catalog", CURRENT_USER],
        _ => false,
    }
}

impl ast::VisitorMut for Naming<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            if let ast::SelectItem::UnnamedExpr(expr) = item
                && is_user(expr)
            {
                let alias = ast::Ident::with_quote('"', CURRENT_USER);
                *item = ast::SelectItem::ExprWithAlias { expr: expr.clone(), alias };
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if is_user(expr) {
            let Some(user) = self.user else { return ControlFlow::Break(()) };
            *expr = ast::Expr::Cast {
                kind: ast::CastKind::Cast,
                expr: ast::Expr::value(ast::Value::SingleQuotedString(user.into())).into(),
                data_type: ast::DataType::Text,
                array: false,
                format: None,
            };
            self.is_named = true;
        }
        ControlFlow::Continue(())
    }
}
