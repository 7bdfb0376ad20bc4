//! Rounds halves as PostgreSQL does where it has a `NUMERIC` and we have a double.
//!
//! `avg` of integers, and `sqrt` or `power` of decimals are such values. `round(x)` and
//! a cast to an integer take a `NUMERIC`'s half away from zero and a double's to the even side, so
//! `round(avg(x))` would give 2 for 2.5, and not 3. This pass works out the type that PostgreSQL
//! would give each value that is rounded. It runs before typing, which folds constants and so
//! forgets where they came from.

use arrow::datatypes::{DataType, FieldRef};
use datafusion::{
    common::{
        DFSchema, TableReference,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Distinct, Expr, ExprSchemable, LogicalPlan, expr::ScalarFunction,
        expr_rewriter::NamePreserver, lit, utils::grouping_set_to_exprlist,
    },
};

use crate::{scalar, types};

/// The kind of number that a value is. An operator gives the greatest kind among its operands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// An integer, or no number at all.
    Other,
    Decimal,
    /// A double here, and a `NUMERIC` in PostgreSQL.
    NumericAsDouble,
    Double,
}

impl Kind {
    fn of(data_type: &DataType) -> Self {
        match types::canonical(data_type) {
            DataType::Float64 => Self::Double,
            DataType::Decimal128(..) => Self::Decimal,
            _ => Self::Other,
        }
    }
}

/// The plan with `round(x, 0)`, which takes halves away from zero, wherever PostgreSQL does so.
pub(super) fn as_numerics_round(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|step| {
        let mut rounds = false;
        step.apply_expressions(|expr| {
            rounds |= expr.exists(|node| Ok(is_rounding(node)))?;
            Ok(TreeNodeRecursion::Continue)
        })?;
        if !rounds {
            return Ok(Transformed::no(step));
        }
        let inputs = Inputs::of(&step);
        let names = NamePreserver::new(&step);
        let keeps_names = !matches!(step, LogicalPlan::Sort(_) | LogicalPlan::Values(_));
        let rewrite = |expr: Expr| {
            let name = keeps_names.then(|| names.save(&expr));
            let rewritten = expr.transform_up(|node| Ok(inputs.rounded(node))).data()?;
            Ok(Transformed::yes(if let Some(name) = name {
                name.restore(rewritten)
            } else {
                rewritten
            }))
        };
        step.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(rewrite),
            _ => rewrite(expr),
        })
    });
    rewritten.data()
}

/// Whether the node makes a whole number of its first argument.
fn is_rounding(node: &Expr) -> bool {
    let Expr::ScalarFunction(call) = node else { return false };
    match (call.name(), &call.args[..]) {
        ("round", [_]) => true,
        ("cast", [_, Expr::Cast(to)]) => to.field.data_type().is_integer(),
        _ => false,
    }
}

/// The columns that a step reads.
struct Inputs {
    schema: DFSchema,
    kinds: Vec<Kind>,
}

impl Inputs {
    fn of(step: &LogicalPlan) -> Self {
        let inputs = step.inputs();
        let mut schema = DFSchema::empty();
        inputs.iter().for_each(|input| schema.merge(input.schema()));
        Self { schema, kinds: inputs.into_iter().flat_map(kinds_of_columns).collect() }
    }

    fn rounded(&self, node: Expr) -> Transformed<Expr> {
        let rounds = is_rounding(&node);
        match node {
            Expr::ScalarFunction(ScalarFunction { func, mut args })
                if rounds && self.kind(&args[0]) == Kind::NumericAsDouble =>
            {
                args[0] = scalar::call("round", vec![args[0].clone(), lit(0)]);
                Transformed::yes(func.call(args))
            }
            _ => Transformed::no(node),
        }
    }

    fn greatest<'a>(&self, values: impl IntoIterator<Item = &'a Expr>) -> Kind {
        values.into_iter().map(|value| self.kind(value)).max().unwrap_or(Kind::Other)
    }

    #[recursive::recursive]
    fn kind(&self, value: &Expr) -> Kind {
        let by_type = || value.get_type(&self.schema).map_or(Kind::Double, |own| Kind::of(&own));
        let of_call = |name, arguments| self.of_call(name, arguments).unwrap_or_else(by_type);
        match value {
            Expr::Alias(alias) => self.kind(&alias.expr),
            // DataFusion puts these into `VALUES`, and typing takes them off again.
            Expr::Cast(cast) => self.kind(&cast.expr),
            Expr::Column(column) => {
                self.schema.maybe_index_of_column(column).map_or(Kind::Double, |at| self.kinds[at])
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, then)| &**then);
                self.greatest(results.chain(case.else_expr.as_deref()))
            }
            Expr::ScalarSubquery(subquery) => kinds_of_columns(&subquery.subquery)[0],
            Expr::ScalarFunction(call) => of_call(call.name(), &call.args),
            Expr::AggregateFunction(call) => of_call(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => of_call(call.fun.name(), &call.params.args),
            _ => by_type(),
        }
    }

    /// `None` if the function's type is the same as in PostgreSQL, whatever its arguments are.
    fn of_call(&self, name: &str, arguments: &[Expr]) -> Option<Kind> {
        let first = || self.greatest(arguments.first());
        // PostgreSQL takes integers for doubles in these functions.
        let unless_integers = |kind| if kind == Kind::Other { Kind::Double } else { kind };
        Some(match (name, arguments.len()) {
            ("avg" | "variance" | "var_samp" | "var_pop", _)
            | ("stddev" | "stddev_samp" | "stddev_pop", _)
            | ("log", 2) => self.greatest(arguments).max(Kind::NumericAsDouble),
            ("sign" | "sqrt" | "power" | "exp" | "ln" | "log" | "log10", _) => {
                unless_integers(self.greatest(arguments)).max(Kind::NumericAsDouble)
            }
            ("round" | "trunc" | "floor" | "ceil", 1) => unless_integers(first()),
            ("round" | "trunc", 2) => first().max(Kind::Decimal),
            ("+" | "-" | "*" | "/" | "%" | "abs", _)
            | ("coalesce" | "nullif" | "greatest" | "least", _)
            | ("sum" | "min" | "max" | "lag" | "lead", _)
            | ("first_value" | "last_value" | "nth_value", _) => self.greatest(arguments),
            ("percentile_disc" | "mode", _) | ("arg_min" | "arg_max" | "min_by" | "max_by", _) => {
                first()
            }
            _ => return None,
        })
    }
}

#[recursive::recursive]
fn kinds_of_columns(step: &LogicalPlan) -> Vec<Kind> {
    let greatest = |one: Vec<Kind>, other: Vec<Kind>| {
        one.into_iter().zip(other).map(|(one, other)| one.max(other)).collect()
    };
    if let LogicalPlan::Union(union) = step {
        let branches = union.inputs.iter().map(|branch| kinds_of_columns(branch));
        return branches.reduce(greatest).unwrap_or_default();
    }
    let inputs = Inputs::of(step);
    let each = |values: &[Expr]| Vec::from_iter(values.iter().map(|value| inputs.kind(value)));
    let computed = match step {
        LogicalPlan::SubqueryAlias(_) => return inputs.kinds,
        LogicalPlan::Projection(projection) => return each(&projection.expr),
        LogicalPlan::Distinct(Distinct::On(distinct)) => return each(&distinct.select_expr),
        LogicalPlan::Values(values) => {
            return values.values.iter().map(|row| each(row)).reduce(greatest).unwrap_or_default();
        }
        LogicalPlan::Aggregate(aggregate) => {
            let keys = grouping_set_to_exprlist(&aggregate.group_expr).unwrap_or_default();
            keys.into_iter().chain(&aggregate.aggr_expr).collect()
        }
        LogicalPlan::Window(window) => window.window_expr.iter().collect(),
        _ => Vec::new(),
    };
    // Each other column is an input's, or is named after the expression that computes it.
    let column = |(table, field): (Option<&TableReference>, &FieldRef)| {
        let is_it = |value: &&&Expr| value.schema_name().to_string() == *field.name();
        match inputs.schema.index_of_column_by_name(table, field.name()) {
            Some(at) if *inputs.schema.field(at).data_type() == *field.data_type() => {
                inputs.kinds[at]
            }
            _ => computed
                .iter()
                .find(is_it)
                .map_or(Kind::of(field.data_type()), |it| inputs.kind(it)),
        }
    };
    step.schema().iter().map(column).collect()
}
