//! The aggregate functions, and how a call of one becomes a statistic of one argument.
//!
//! As SQL writes them they have fractions, `FILTER`, `DISTINCT` and `WITHIN GROUP`. [`resolve`]
//! moves all that into the [`Statistic`] and the argument, which is all that a worker needs.
//! The two arguments of `corr` or `arg_max` become one record.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Expr, GroupsAccumulator, Signature,
        WindowFunctionDefinition,
        expr::{AggregateFunction, AggregateFunctionParams},
        function::{AccumulatorArgs, StateFieldsArgs},
        lit, when,
    },
};
use tallyfold_summary::{Fraction, Kind, Moment, Regression, Statistic};

use crate::{
    accumulator::{Grouped, Summarised},
    error::{bad_sql, carry, unsupported},
    names::FUNCTIONS,
    scalar,
    types::{
        NUMERIC, TIME, canonical, erased, holds, is_numeric, is_of_typing, type_name, with_leaves,
    },
    typing::Typer,
};

/// The statistic that an aggregate function of a planned query takes of its one argument.
pub fn statistic_of(function: &AggregateUDF) -> Option<&Statistic> {
    Some(&function.inner().downcast_ref::<Summarise>()?.statistic)
}

/// Every aggregate of ours, by each of its names. Parameters are filled in by [`resolve`].
pub(crate) fn functions() -> impl Iterator<Item = Arc<AggregateUDF>> {
    use Statistic::*;
    let half = Fraction::new(0.5).expect("a half is a fraction");
    let all = [
        ("count", Count),
        ("sum", Sum),
        ("avg", Avg),
        ("var_samp", VarSamp),
        ("variance", VarSamp),
        ("var_pop", VarPop),
        ("stddev_samp", StddevSamp),
        ("stddev", StddevSamp),
        ("stddev_pop", StddevPop),
        ("min", Min),
        ("max", Max),
        ("bool_and", Min),
        ("every", Min),
        ("bool_or", Max),
        ("percentile_disc", PercentileDisc(half)),
        ("percentile_cont", PercentileCont(half)),
        ("median", PercentileCont(half)),
        ("approx_count_distinct", ApproxCountDistinct),
        ("approx_quantile", ApproxQuantile(half)),
        ("approx_median", ApproxQuantile(half)),
        ("approx_top_k", ApproxTopK(1)),
        ("arg_min", ArgMin),
        ("min_by", ArgMin),
        ("arg_max", ArgMax),
        ("max_by", ArgMax),
        ("regr_count", RegrCount),
        ("mode", Mode { descending: false }),
    ];
    let regressions = REGRESSIONS.map(|(name, statistic)| (name, Regression(statistic)));
    all.into_iter().chain(regressions).map(|(name, statistic)| function(name, statistic))
}

const REGRESSIONS: [(&str, Regression); 11] = [
    ("corr", Regression::Corr),
    ("covar_pop", Regression::CovarPop),
    ("covar_samp", Regression::CovarSamp),
    ("regr_avgx", Regression::AvgX),
    ("regr_avgy", Regression::AvgY),
    ("regr_sxx", Regression::Sxx),
    ("regr_syy", Regression::Syy),
    ("regr_sxy", Regression::Sxy),
    ("regr_slope", Regression::Slope),
    ("regr_intercept", Regression::Intercept),
    ("regr_r2", Regression::R2),
];

fn function(name: &'static str, statistic: Statistic) -> Arc<AggregateUDF> {
    Arc::new(AggregateUDF::from(Summarise { name, statistic, gives_numeric: false }))
}

/// One of our functions with another statistic, whose packed result typing takes for a [`NUMERIC`].
pub(crate) fn numeric(function: &AggregateUDF, statistic: Statistic) -> Arc<AggregateUDF> {
    let name = function.inner().downcast_ref::<Summarise>().expect("a function of ours").name;
    Arc::new(AggregateUDF::from(Summarise { name, statistic, gives_numeric: true }))
}

/// Makes a [`numeric`] function give its result the type that it is packed into.
pub(crate) fn erase(typed: &mut Arc<AggregateUDF>) {
    if let Some(Summarise { name, statistic, gives_numeric: true }) = typed.inner().downcast_ref() {
        *typed = function(name, statistic.clone());
    }
}

/// The aggregate function that a node calls, with or without `OVER`.
pub(crate) fn function_in(node: &mut Expr) -> Option<&mut Arc<AggregateUDF>> {
    match node {
        Expr::AggregateFunction(call) => Some(&mut call.func),
        Expr::WindowFunction(call) => match &mut call.fun {
            WindowFunctionDefinition::AggregateUDF(function) => Some(function),
            WindowFunctionDefinition::WindowUDF(_) => None,
        },
        _ => None,
    }
}

/// The function of a planned query that has this name and takes this statistic.
pub(crate) fn named(name: &str, statistic: Statistic) -> Option<Arc<AggregateUDF>> {
    let known = FUNCTIONS.aggregates.get(name)?.inner().downcast_ref::<Summarise>()?;
    Some(function(known.name, statistic))
}

/// `min(argument)`, for a plan that is typed already.
pub(crate) fn min(argument: Expr) -> Expr {
    function("min", Statistic::Min).call(vec![argument])
}

/// `max(argument)`, likewise.
pub(crate) fn max(argument: Expr) -> Expr {
    function("max", Statistic::Max).call(vec![argument])
}

/// Any statistic of an argument, likewise.
pub(crate) fn call(statistic: Statistic, argument: Expr) -> Expr {
    function("statistic", statistic).call(vec![argument])
}

/// The array of the values of pairs `(value, sort key)`, for a plan that is typed already.
pub(crate) fn array(pairs: Expr, distinct: bool) -> Expr {
    let statistic = if distinct { Statistic::ArrayAggDistinct } else { Statistic::ArrayAgg };
    function("array_agg", statistic).call(vec![pairs])
}

/// Two values as the one argument of a statistic that takes pairs.
pub(crate) fn pair(first: Expr, second: Expr) -> Expr {
    FUNCTIONS.scalars["struct"].call(vec![first, second])
}

/// The same call with one argument and no clauses. `DISTINCT` stays only where the statistic must
/// be taken of each value once, as in `sum(DISTINCT x)`.
pub(crate) fn resolve(call: AggregateFunction, typer: &Typer) -> Result<AggregateFunction> {
    use Statistic::*;
    let Some(Summarise { name, statistic, .. }) = call.func.inner().downcast_ref() else {
        return Ok(call);
    };
    let AggregateFunctionParams { args, distinct, filter, order_by, .. } = call.params;
    let fraction = |given: &Expr| match typer.convert(given.clone(), &DataType::Float64)? {
        Expr::Literal(ScalarValue::Float64(Some(share)), _) => Fraction::new(share).map_err(carry),
        _ => Err(bad_sql(format!("\"{name}\" needs a constant fraction from 0 to 1"))),
    };
    let statistic = match (*name, statistic, &args[..]) {
        (_, Count, [_, ..]) if distinct => CountDistinct,
        (_, ApproxCountDistinct, [_, ..]) => ApproxCountDistinct,
        ("percentile_disc" | "percentile_cont", _, [_, share]) if order_by.len() == 1 => {
            match (statistic, fraction(share)?, order_by[0].asc) {
                (PercentileDisc(_), share, true) => PercentileDisc(share),
                (PercentileDisc(_), share, false) => PercentileDiscDesc(share),
                (_, share, true) => PercentileCont(share),
                (_, share, false) => PercentileContDesc(share),
            }
        }
        ("approx_quantile", _, [_, share]) => ApproxQuantile(fraction(share)?),
        (_, ApproxTopK(_), [_, Expr::Literal(ScalarValue::Int32(Some(k @ 0..)), _)]) => {
            ApproxTopK(*k as u32)
        }
        (_, Mode { .. }, [_]) => Mode { descending: order_by.first().is_some_and(|key| !key.asc) },
        (_, _, [_, _]) if statistic.kind().takes_pairs() => statistic.clone(),
        (_, _, [_]) if usage(name, statistic).is_none() => statistic.clone(),
        _ => {
            let usage = usage(name, statistic).unwrap_or("(x)");
            return Err(bad_sql(format!("\"{name}\" is written {name}{usage}")));
        }
    };
    let mut argument = match statistic {
        CountDistinct | ApproxCountDistinct => counted(args, typer)?,
        // A histogram tells -0 from 0, which to `mode` are one value.
        Mode { .. } if typer.type_of(&args[0])?.is_floating() => {
            typer.comparable(args[0].clone())?
        }
        _ if statistic.kind().takes_pairs() => paired(&statistic, args, typer)?,
        _ => args[0].clone(),
    };
    let is_constant = matches!(&argument, Expr::Literal(value, _) if !value.is_null());
    if statistic == Count && is_constant {
        argument = lit(true);
    }
    let given = typer.type_of(&argument)?;
    if matches!(*name, "bool_and" | "bool_or" | "every") && given != DataType::Boolean {
        return Err(bad_sql(format!("\"{name}\" needs a BOOLEAN, not {}", type_name(&given))));
    }
    let statistic = match statistic {
        Numeric(moment) if is_numeric(&given) => OfNumerics(moment),
        // The moments of doubles are doubles, and a sum of exact numbers is exact as it is.
        Numeric(moment) if given.is_floating() || moment == Moment::Sum => moment.usual(),
        other => other,
    };
    argument = match statistic {
        OfNumerics(_) => typer.split(argument).map(|[head, tail]| pair(head, tail))?,
        _ => typer.convert(argument, &input_type(&statistic, &given))?,
    };
    if let Some(condition) = filter {
        argument = when(typer.condition(*condition)?, argument).end()?;
    }
    let distinct = distinct && !statistic.kind().ignores_repeats();
    let function = match statistic {
        Numeric(_) | OfNumerics(_) => numeric(&call.func, statistic),
        _ => function(name, statistic),
    };
    Ok(AggregateFunction::new_udf(function, vec![argument], distinct, None, Vec::new(), None))
}

/// The record of a call's two arguments, each in the type that its statistic takes.
fn paired(statistic: &Statistic, arguments: Vec<Expr>, typer: &Typer) -> Result<Expr> {
    let converted = |argument: &Expr| {
        let given = typer.type_of(argument)?;
        let is_number = statistic.kind() == Kind::Comoments && argument.as_literal().is_some();
        match given {
            DataType::Utf8 if is_number => typer.convert(argument.clone(), &DataType::Float64),
            _ => typer.convert(argument.clone(), &input_type(statistic, &given)),
        }
    };
    let first = converted(&arguments[0])?;
    let second = converted(&arguments[1])?;
    Ok(match statistic {
        Statistic::ArgMin | Statistic::ArgMax => pair(first, typer.comparable(second)?),
        _ => pair(first, second),
    })
}

fn usage(name: &str, statistic: &Statistic) -> Option<&'static str> {
    match name {
        _ if statistic.kind() == Kind::Comoments => Some("(y, x)"),
        _ if statistic.kind().takes_pairs() => Some("(x, by)"),
        "mode" => Some("() WITHIN GROUP (ORDER BY x)"),
        "percentile_disc" | "percentile_cont" => Some("(fraction) WITHIN GROUP (ORDER BY x)"),
        "approx_quantile" => Some("(x, fraction)"),
        "approx_top_k" => Some("(x, k) with a constant k"),
        _ => None,
    }
}

/// What a distinct count counts. Several arguments count only where none is NULL, while a row
/// `(a, b)` is a value whatever it holds.
fn counted(mut arguments: Vec<Expr>, typer: &Typer) -> Result<Expr> {
    let row_key = |values: Vec<Expr>| -> Result<Expr> {
        let values = values.into_iter().map(|value| typer.by_length(value));
        Ok(scalar::call("row_key", values.collect::<Result<_>>()?))
    };
    if let [_, _, ..] = arguments[..] {
        let all_known = arguments.iter().cloned().map(Expr::is_not_null).reduce(Expr::and);
        return when(all_known.unwrap_or(lit(true)), row_key(arguments)?).end();
    }
    Ok(match arguments.remove(0) {
        Expr::ScalarFunction(row) if row.name() == "struct" => row_key(row.args)?,
        single => typer.by_length(single)?,
    })
}

fn input_type(statistic: &Statistic, given: &DataType) -> DataType {
    match statistic {
        Statistic::PercentileCont(_) | Statistic::PercentileContDesc(_)
            if given.is_numeric() || given.is_null() =>
        {
            DataType::Float64
        }
        _ if given.is_null() => DataType::Int32,
        _ if is_numeric(given) && !takes_packed_numerics(statistic) => DataType::Float64,
        _ => canonical(given),
    }
}

/// Whether it only compares its values, and gives a count or one of them.
fn takes_packed_numerics(statistic: &Statistic) -> bool {
    !matches!(statistic.kind(), Kind::Sum | Kind::Moments | Kind::Comoments | Kind::Frequent)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Summarise {
    name: &'static str,
    statistic: Statistic,
    /// Whether its result is a [`NUMERIC`], as it can be only while a plan is typed.
    gives_numeric: bool,
}

impl AggregateUDFImpl for Summarise {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &scalar::ANY_ARGUMENTS
    }

    fn supports_within_group_clause(&self) -> bool {
        self.name.starts_with("percentile_") || self.name == "mode"
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        let name = self.name;
        // Until `resolve` has paired and checked the arguments, only the result's type matters.
        match (&self.statistic, given) {
            (statistic, _) if self.gives_numeric => {
                return function(name, statistic.clone()).return_type(given).map(|_| NUMERIC);
            }
            (_, [DataType::Struct(_)]) => {}
            (Statistic::RegrCount, _) => return Ok(DataType::Int64),
            (Statistic::Regression(_), _) => return Ok(DataType::Float64),
            (Statistic::ArgMin | Statistic::ArgMax, [value, ..]) => {
                return Ok(input_type(&self.statistic, value));
            }
            _ => {}
        }
        match (self.statistic.kind(), given.first().map(|given| input_type(&self.statistic, given)))
        {
            (
                Kind::Count | Kind::DistinctValues | Kind::DistinctSketch,
                Some(DataType::Struct(_)),
            ) => Ok(DataType::Int64),
            // Typing takes these apart.
            (_, Some(interval @ DataType::Interval(_)))
                if crate::typing::OF_INTERVALS.contains(&name) =>
            {
                Ok(interval)
            }
            (_, Some(DataType::Time64(_)))
                if let Ok(result) = self.return_type(&[DataType::Utf8]) =>
            {
                let as_given =
                    |leaf: &DataType| if *leaf == DataType::Utf8 { TIME } else { leaf.clone() };
                Ok(with_leaves(&result, &as_given))
            }
            (kind, Some(DataType::Interval(_))) if kind != Kind::Count => Err(unsupported(
                format!("\"{name}\" does not take an INTERVAL; give it extract(epoch FROM ...)"),
            )),
            (_, Some(input)) if holds(&input, is_of_typing) => {
                let result = self.return_type(&[erased(&input)])?;
                let value = match &input {
                    DataType::Struct(pair) => pair[0].data_type(),
                    single => single,
                };
                let held = erased(value);
                Ok(with_leaves(&result, &|leaf| if *leaf == held { value } else { leaf }.clone()))
            }
            (_, Some(input)) => (self.statistic.result_type(&input))
                .map_err(|error| carry(error.at(format_args!("\"{name}\"")))),
            (_, None) => Err(bad_sql(format!("\"{name}\" needs an argument"))),
        }
    }

    fn default_value(&self, result: &DataType) -> Result<ScalarValue> {
        match self.statistic.kind() {
            Kind::Count | Kind::DistinctValues | Kind::DistinctSketch => Ok(0i64.into()),
            _ if self.statistic == Statistic::RegrCount => Ok(0i64.into()),
            _ => ScalarValue::try_from(result),
        }
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Arc::new(Field::new(args.name, DataType::Binary, true))])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Summarised::new(&self.statistic, args.expr_fields[0].data_type())?))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        args: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Grouped::new(&self.statistic, args.expr_fields[0].data_type())?))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Summarised::new(&self.statistic, args.expr_fields[0].data_type())?.sliding()))
    }
}
