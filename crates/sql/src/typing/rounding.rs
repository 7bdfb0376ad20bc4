//! Rounds halves as PostgreSQL does where it has a `NUMERIC` and we have a double.
//!
//! `avg` of integers, and `sqrt` or `power` of decimals are such values. `round(x)` and
//! a cast to an integer take a `NUMERIC`'s half away from zero and a double's to the even side, so
//! `round(avg(x))` would give 2 for 2.5, and not 3. This pass works out the type that PostgreSQL
//! would give each value that is rounded. It runs before typing, which folds constants and so
//! forgets where they came from.
//!
//! Arithmetic on such a value may also miss a half by its last bits, as 34.55 / 10 does. So a value
//! that was computed is moved by those bits first.

use std::cell::LazyCell;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::{
    common::{
        Column, DFSchema, NullEquality, TableReference,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Distinct, Expr, ExprSchemable, LogicalPlan, expr_rewriter::NamePreserver, lit,
        utils::grouping_set_to_exprlist,
    },
};

use crate::{
    error::unsupported, names::FUNCTIONS, scalar, subquery::lateral, syntax::LABEL, types,
};

/// The kind of number that a value is, or that an array holds. An operator gives the greatest kind among its operands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// An integer, or no number at all.
    Other,
    Decimal,
    /// A double here, and a `NUMERIC` in PostgreSQL.
    NumericAsDouble,
    /// The same, but rounded more than once, so that its last bits may be wrong.
    Computed,
    Double,
}

impl Kind {
    fn of(data_type: &DataType) -> Self {
        match types::canonical(data_type) {
            DataType::Float64 => Self::Double,
            DataType::Decimal128(..) => Self::Decimal,
            DataType::List(item) => Self::of(item.data_type()),
            _ => Self::Other,
        }
    }
}

/// The plan with `round(x, 0)`, which takes halves away from zero, wherever PostgreSQL does so.
pub(super) fn as_numerics_round(plan: LogicalPlan) -> Result<LogicalPlan> {
    let search = plan.apply_with_subqueries(|step| {
        Ok(if rounds(step)? { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    if search? == TreeNodeRecursion::Stop { rounded_within(plan, &[]) } else { Ok(plan) }
}

/// The columns of the queries around a subquery, the nearest first.
type Outer = [(Column, Kind)];

#[recursive::recursive]
fn rounded_within(step: LogicalPlan, outer: &Outer) -> Result<LogicalPlan> {
    let inputs = LazyCell::new({
        let step = step.clone();
        move || Inputs::of(&step, outer)
    });
    let is_lateral = matches!(&step, LogicalPlan::Join(join) if lateral(&join.right).is_some());
    let mut is_first = true;
    let step = step.map_children(|input| match std::mem::take(&mut is_first) || !is_lateral {
        true => rounded_within(input, outer).map(Transformed::yes),
        false => rounded_within(input, &inputs.visible()).map(Transformed::yes),
    });
    let step = step.data()?;
    let names = NamePreserver::new(&step);
    let keeps_names = !matches!(step, LogicalPlan::Sort(_) | LogicalPlan::Values(_));
    let rewrite = |expr: Expr| {
        let name = keeps_names.then(|| names.save(&expr));
        let rewritten = inputs.rounded(expr)?;
        Ok(Transformed::yes(if let Some(name) = name {
            name.restore(rewritten)
        } else {
            rewritten
        }))
    };
    let step = match rounds(&step)? {
        false => step,
        true => step
            .map_expressions(|expr| match expr {
                Expr::GroupingSet(_) => expr.map_children(rewrite),
                _ => rewrite(expr),
            })
            .data()?,
    };
    step.map_subqueries(|it| rounded_within(it, &inputs.visible()).map(Transformed::yes)).data()
}

fn rounds(step: &LogicalPlan) -> Result<bool> {
    let search = step.apply_expressions(|expr| {
        let is_found = expr.exists(|node| Ok(is_rounding(node)))?;
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(search? == TreeNodeRecursion::Stop)
}

/// Whether the node drops digits of its first argument.
fn is_rounding(node: &Expr) -> bool {
    let Expr::ScalarFunction(call) = node else { return false };
    match (call.name(), &call.args[..]) {
        ("round" | "trunc" | "floor" | "ceil", [_] | [_, _]) => true,
        ("cast", [_, Expr::Cast(to)]) => types::holds(to.field.data_type(), DataType::is_integer),
        _ => false,
    }
}

/// Whether the value is short enough to stand twice, also if each of many roundings repeats the last.
fn may_be_repeated(value: &Expr, most_nodes: usize) -> Result<bool> {
    let mut nodes = 0;
    let is_long = value.exists(|_| {
        nodes += 1;
        Ok(nodes > most_nodes)
    });
    Ok(!is_long?)
}

/// The value, moved far enough to reach a boundary of this rounding that it misses only by its last
/// bits. It never moves by more than a millionth of the last place that is kept.
fn within_last_bits(value: Expr, rounding: &str, places: Expr) -> Expr {
    let clamp = |value, bound: Expr| {
        let lowest = scalar::call("*", vec![bound.clone(), lit(-1)]);
        let below = FUNCTIONS.scalars["least"].call(vec![value, bound]);
        FUNCTIONS.scalars["greatest"].call(vec![below, lowest])
    };
    let exponent = scalar::call("-", vec![lit(-6), clamp(places, lit(99))]);
    // The last bits of a smaller value would underflow, which is an error.
    let unless_tiny = scalar::call("trunc", vec![value.clone(), lit(290)]);
    let last_bits = scalar::call("*", vec![unless_tiny, lit(4.0 * f64::EPSILON)]);
    let outward = clamp(last_bits, scalar::call("power", vec![lit(10.0), exponent]));
    match rounding {
        "floor" => scalar::call("+", vec![value, scalar::call("abs", vec![outward])]),
        "ceil" => scalar::call("-", vec![value, scalar::call("abs", vec![outward])]),
        _ => scalar::call("+", vec![value, outward]),
    }
}

/// The columns that a step reads.
struct Inputs<'a> {
    schema: DFSchema,
    kinds: Vec<Kind>,
    outer: &'a Outer,
}

impl<'a> Inputs<'a> {
    fn of(step: &LogicalPlan, outer: &'a Outer) -> Self {
        let mut all = Self { schema: DFSchema::empty(), kinds: Vec::new(), outer };
        for input in step.inputs() {
            // The right side of a lateral join reads the left.
            let visible = if lateral(input).is_some() { all.visible() } else { outer.to_vec() };
            all.kinds.extend(kinds_of_columns(input, &visible));
            all.schema.merge(input.schema());
        }
        all
    }

    /// The columns that a subquery of the step can read.
    fn visible(&self) -> Vec<(Column, Kind)> {
        let own = self.schema.columns().into_iter().zip(self.kinds.iter().copied());
        own.chain(self.outer.iter().cloned()).collect()
    }

    #[recursive::recursive]
    fn rounded(&self, node: Expr) -> Result<Expr> {
        // This comes first, since a value that has been moved looks like a true double.
        let kind = match &node {
            Expr::ScalarFunction(call) if is_rounding(&node) => self.kind(&call.args[0]),
            _ => Kind::Other,
        };
        let node = node.map_children(|part| self.rounded(part).map(Transformed::yes)).data()?;
        let (Expr::ScalarFunction(call), Kind::NumericAsDouble | Kind::Computed) = (&node, kind)
        else {
            return Ok(node);
        };
        let mut value = call.args[0].clone();
        if value.get_type(&self.schema).is_ok_and(|own| own.is_nested()) {
            return Err(unsupported(
                "these numbers must be rounded before they are put in an array",
            ));
        }
        let (rounding, places, integer) = match (call.name(), call.args.get(1).cloned()) {
            ("cast", integer) => ("round", lit(0), integer),
            (name, places) => (name, places.unwrap_or(lit(0)), None),
        };
        if kind == Kind::Computed && may_be_repeated(&value, 200)? && may_be_repeated(&places, 20)?
        {
            value = within_last_bits(value, rounding, places.clone());
        }
        let rounded = scalar::call(rounding, vec![value, places]);
        Ok(match integer {
            Some(integer) => call.func.call(vec![rounded, integer]),
            None => rounded,
        })
    }

    fn greatest<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Kind {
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
            Expr::OuterReferenceColumn(_, column) => self
                .outer
                .iter()
                .find(|(it, _)| it == column)
                .map_or_else(by_type, |(_, kind)| *kind),
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, then)| &**then);
                self.greatest(results.chain(case.else_expr.as_deref()))
            }
            Expr::ScalarSubquery(subquery) => {
                kinds_of_columns(&subquery.subquery, &self.visible())[0]
            }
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
        let computed = |kind| if kind == Kind::NumericAsDouble { Kind::Computed } else { kind };
        Some(match (name, arguments.len()) {
            ("avg" | "variance" | "var_samp" | "var_pop", _) => {
                computed(self.greatest(arguments)).max(Kind::NumericAsDouble)
            }
            ("stddev" | "stddev_samp" | "stddev_pop", _) | ("log", 2) => {
                self.greatest(arguments).max(Kind::Computed)
            }
            ("sqrt" | "power", _) => unless_integers(self.greatest(arguments)).max(Kind::Computed),
            // Where the true value of these is a short decimal, they hit it.
            ("sign" | "exp" | "ln" | "log" | "log10", _) => {
                computed(unless_integers(first())).max(Kind::NumericAsDouble)
            }
            ("round" | "trunc" | "floor" | "ceil", 1) => unless_integers(first()),
            ("round" | "trunc" | "floor" | "ceil", 2) => first().max(Kind::Decimal),
            ("+" | "-" | "*" | "/" | "%" | "sum", _) => computed(self.greatest(arguments)),
            ("coalesce" | "nullif" | "greatest" | "least" | "make_array", _)
            | ("abs" | "min" | "max" | "lag" | "lead", _)
            | ("first_value" | "last_value" | "nth_value", _) => self.greatest(arguments),
            ("percentile_disc" | "mode" | "approx_quantile" | "approx_median", _)
            | ("arg_min" | "arg_max" | "min_by" | "max_by", _)
            | ("array_agg" | "array_element" | "array_slice" | LABEL, _) => first(),
            _ => return None,
        })
    }
}

#[recursive::recursive]
fn kinds_of_columns(step: &LogicalPlan, outer: &Outer) -> Vec<Kind> {
    let greatest = |one: Vec<Kind>, other: Vec<Kind>| {
        one.into_iter().zip(other).map(|(one, other)| one.max(other)).collect()
    };
    if let LogicalPlan::Union(union) = step {
        let branches = union.inputs.iter().map(|branch| kinds_of_columns(branch, outer));
        return branches.reduce(greatest).unwrap_or_default();
    }
    let inputs = Inputs::of(step, outer);
    let each = |values: &[Expr]| Vec::from_iter(values.iter().map(|value| inputs.kind(value)));
    let computed = match step {
        LogicalPlan::SubqueryAlias(_) => return inputs.kinds,
        LogicalPlan::Subquery(lateral) => return kinds_of_columns(&lateral.subquery, outer),
        LogicalPlan::Unnest(unnest) => {
            return unnest.dependency_indices.iter().map(|&at| inputs.kinds[at]).collect();
        }
        // `INTERSECT` and `EXCEPT` give the first side's rows, in the types of both sides.
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
            let (first, second) = inputs.kinds.split_at(join.left.schema().fields().len());
            return greatest(first.to_vec(), second.to_vec());
        }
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
