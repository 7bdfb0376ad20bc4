//! Spells out the calls that stand for something longer: those with named or omitted arguments, and
//! those whose arguments DataFusion wants to be constants.

use std::ops::ControlFlow;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        self, CaseWhen, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments,
        TableFactor, Value, helpers::attached_token::AttachedToken,
    },
};

use super::{LABEL, call, name_of, number, parts_of};
use crate::{
    error::{bad_sql, unsupported},
    typing::GAPFILL,
    walk::{Walk, walk_expressions},
};

/// The functions that give or take many rows, and that DataFusion is not told of.
pub(crate) const OF_MANY_ROWS: [&str; 5] =
    ["unnest", "generate_series", "bit_and", "bit_or", "bit_xor"];

/// Other functions that only this module knows.
pub(super) const SHORTHANDS: [&str; 3] = ["array_append", "array_position", "array_prepend"];

/// What a call stands for.
pub(super) fn spell_out(function: Function) -> Result<Expr> {
    let name = parts_of(&function.name).concat();
    let given = match &function.args {
        FunctionArguments::List(list) => list.args.as_slice(),
        _ => &[],
    };
    let with = |arguments: Vec<Expr>| with_arguments(function.clone(), arguments);
    Ok(match (name.as_str(), &plain_arguments(given).unwrap_or_default()[..]) {
        ("time_bucket", _) => with(with_named_options(&name, given, ["origin", "offset"])?),
        (GAPFILL, _) => with(with_named_options(&name, given, ["start", "finish"])?),
        ("locf" | "interpolate", [] | [_, _, ..]) => {
            return Err(unsupported(format!("\"{name}\" takes only a value of the groups")));
        }
        ("make_interval", _) => {
            let names = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
            with(
                in_places(&name, given, &names)?
                    .into_iter()
                    .map(|it| it.unwrap_or(number("0")))
                    .collect(),
            )
        }
        // A status word has few values, and only an exclusive or cares how often each occurs.
        ("bit_and" | "bit_or" | "bit_xor", [_]) => {
            let mut values =
                Function { name: vec![ast::Ident::new("array_agg")].into(), ..function.clone() };
            if let FunctionArguments::List(list) = &mut values.args
                && name != "bit_xor"
                && function.over.is_none()
            {
                (list.duplicate_treatment, list.clauses) =
                    (Some(ast::DuplicateTreatment::Distinct), Vec::new());
            }
            call(
                "fold_bits",
                vec![Expr::Function(values), Expr::value(Value::SingleQuotedString(name.clone()))],
            )
        }
        ("array_append", &[items, item]) => {
            call("array_cat", vec![items.clone(), array(vec![item.clone()])])
        }
        ("array_prepend", &[item, items]) => {
            call("array_cat", vec![array(vec![item.clone()]), items.clone()])
        }
        ("array_position", &[items, item]) => {
            call("position_among", vec![array(vec![item.clone()]), items.clone()])
        }
        ("age", &[since]) => with(vec![call("current_date", Vec::new()), since.clone()]),
        ("generate_series", values) => {
            call("unnest", vec![call("series_array", values.iter().copied().cloned().collect())])
        }
        ("lag" | "lead", &[value, offset, default])
            if varies(default) && function.null_treatment.is_none() =>
        {
            let has_row = with(vec![Expr::value(Value::Boolean(true)), offset.clone()]);
            case(has_row, with(vec![value.clone(), offset.clone()]), Some(default.clone()))
        }
        // All the percentiles share one state. Of no values there is no array.
        ("percentile_cont" | "percentile_disc", [Expr::Array(shares)])
            if !shares.elem.is_empty() =>
        {
            let elem = Vec::from_iter(shares.elem.iter().map(|share| with(vec![share.clone()])));
            case(Expr::IsNotNull(elem[0].clone().into()), array(elem), None)
        }
        _ => Expr::Function(function),
    })
}

/// Leaves out the word `LATERAL` before an `unnest`, which may read the tables before it anyhow.
pub(super) fn spell_out_unnest(from: &mut TableFactor) {
    if let TableFactor::Function { name, args, alias, with_ordinality, .. } = from
        && parts_of(name) == ["unnest"]
        && let Some(arrays) = plain_arguments(args)
    {
        *from = TableFactor::UNNEST {
            alias: alias.take(),
            array_exprs: arrays.into_iter().cloned().collect(),
            with_offset: false,
            with_offset_alias: None,
            with_ordinality: *with_ordinality,
        };
    }
}

/// The values of some arguments, unless any has a name or is a star.
pub(crate) fn plain_arguments(given: &[FunctionArg]) -> Option<Vec<&Expr>> {
    let plain = given.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
        _ => None,
    });
    plain.collect()
}

/// Whether it reads a column, or has a subquery or a parameter that is yet to be typed.
pub(super) fn varies(part: &impl Walk) -> bool {
    let search = walk_expressions(part, |node| match node {
        Expr::Identifier(_)
        | Expr::CompoundIdentifier(_)
        | Expr::Subquery(_)
        | Expr::Value(ast::ValueWithSpan { value: Value::Placeholder(_), .. }) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

/// The arguments of a bucket in their order. An option that has a name keeps it as a label, for typing.
fn with_named_options(function: &str, given: &[FunctionArg], last: [&str; 2]) -> Result<Vec<Expr>> {
    let names = ["bucket_width", "ts", "timezone", last[0], last[1]];
    let unnamed = given.iter().take_while(|it| matches!(it, FunctionArg::Unnamed(_))).count();
    let placed = in_places(function, given, &names)?;
    if placed[..2].contains(&None) {
        return Err(bad_sql(format!("\"{function}\" needs a width and a time")));
    }
    let labelled = placed.into_iter().enumerate().filter_map(|(at, value)| {
        let name = Expr::value(Value::SingleQuotedString(names[at].into()));
        if at < unnamed.max(2) { value } else { Some(call(LABEL, vec![value?, name])) }
    });
    Ok(labelled.collect())
}

/// The argument for each of a function's parameters, where the call has one.
pub(super) fn in_places(
    function: &str,
    given: &[FunctionArg],
    names: &[&str],
) -> Result<Vec<Option<Expr>>> {
    let mut placed = vec![None; names.len()];
    for (at, argument) in given.iter().enumerate() {
        let (place, value) = match argument {
            FunctionArg::Unnamed(value) => (Some(at), value),
            FunctionArg::Named { name, arg, .. } => {
                (names.iter().position(|it| *it == name_of(name)), arg)
            }
            FunctionArg::ExprNamed { arg, .. } => (None, arg),
        };
        match (place.and_then(|at| placed.get_mut(at)), value) {
            (Some(free @ None), FunctionArgExpr::Expr(value)) => *free = Some(value.clone()),
            _ => {
                return Err(bad_sql(format!(
                    "\"{function}\" takes {}, each once",
                    names.join(", ")
                )));
            }
        }
    }
    Ok(placed)
}

pub(super) fn with_arguments(mut function: Function, arguments: Vec<Expr>) -> Expr {
    if let FunctionArguments::List(list) = &mut function.args {
        let unnamed = |value| FunctionArg::Unnamed(FunctionArgExpr::Expr(value));
        list.args = arguments.into_iter().map(unnamed).collect();
    }
    Expr::Function(function)
}

/// Those of a call, or none at all if any has a name or is a star.
pub(crate) fn arguments_of(function: &Function) -> Vec<&Expr> {
    let FunctionArguments::List(list) = &function.args else { return Vec::new() };
    plain_arguments(&list.args).unwrap_or_default()
}

pub(super) fn array(elem: Vec<Expr>) -> Expr {
    Expr::Array(ast::Array { elem, named: true })
}

fn case(condition: Expr, result: Expr, otherwise: Option<Expr>) -> Expr {
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: vec![CaseWhen { condition, result }],
        else_result: otherwise.map(Box::new),
    }
}
