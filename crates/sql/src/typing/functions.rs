//! Gives DataFusion's functions and operators arguments on which they agree with PostgreSQL's.

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    logical_expr::{BinaryExpr, Expr, Like, Operator, SortExpr, expr::ScalarFunction, lit},
};

use super::{Typer, expr::is_quoted, fold};
use crate::{
    error::{bad_sql, unsupported},
    names::FUNCTIONS,
    scalar,
    types::{canonical, type_name},
};

impl Typer<'_> {
    /// Types a call of one of DataFusion's functions.
    pub(super) fn borrowed(
        &self,
        ScalarFunction { func, mut args }: ScalarFunction,
    ) -> Result<Expr> {
        let given = args.iter().map(|value| self.type_of(value)).collect::<Result<Vec<_>>>()?;
        let wrap = |values: &mut [Expr], builtin| {
            for value in values {
                *value = fold(scalar::call(builtin, vec![std::mem::take(value)]));
            }
        };
        match (func.name(), &given[..]) {
            (name, _) if !FUNCTIONS.scalars.contains_key(name) => {
                return Err(unsupported(format!(
                    "the function or operator \"{name}\" is not supported"
                )));
            }
            ("character_length", [DataType::Binary]) => {
                return Ok(scalar::call("octet_length", args));
            }
            ("sha224" | "sha256" | "sha384" | "sha512", [_]) if is_quoted(&args[0]) => {
                args[0] = self.convert(args[0].clone(), &DataType::Binary)?;
            }
            ("concat" | "concat_ws", _) => self.as_texts(&mut args, &given)?,
            // DataFusion counts a negative subscript from the end. It takes 0 to lie before the start.
            ("array_element" | "array_slice", [_, ..]) => wrap(&mut args[1..], "at_least_zero"),
            // DataFusion panics on a negative length.
            ("lpad" | "rpad", [_, _, ..]) => wrap(&mut args[1..2], "at_least_zero"),
            ("make_array", [_, ..]) => {
                given.iter().try_for_each(check_array_item)?;
                args = self.unified(args)?;
            }
            (name @ ("greatest" | "least"), _) => {
                if given.iter().any(DataType::is_nested) {
                    return Err(unsupported(format!("\"{name}\" does not take arrays or records")));
                }
                args = self.unified(args)?;
            }
            _ => {}
        }
        // DataFusion has these for BIGINT only.
        let narrows =
            matches!(func.name(), "gcd" | "lcm") && given == [DataType::Int32, DataType::Int32];
        let call = fold(self.by_datafusion(Expr::ScalarFunction(ScalarFunction { func, args }))?);
        if narrows { scalar::cast(call, &DataType::Int32) } else { self.canonical(call) }
    }

    /// Makes of each value the text that a client would be given.
    pub(super) fn as_texts(&self, values: &mut [Expr], types: &[DataType]) -> Result<()> {
        for (value, own) in values.iter_mut().zip(types) {
            *value = match own {
                DataType::Boolean => fold(scalar::call("output_text", vec![std::mem::take(value)])),
                _ => self.convert(std::mem::take(value), &DataType::Utf8)?,
            };
        }
        Ok(())
    }

    /// Types an operator that is not logic, arithmetic or a comparison.
    pub(super) fn operator(&self, BinaryExpr { left, op, right }: BinaryExpr) -> Result<Expr> {
        use Operator::*;
        let [left, right] = [self.shown(*left)?, self.shown(*right)?].map(Box::new);
        match op {
            RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch => {
                let flags = matches!(op, RegexIMatch | RegexNotIMatch).then(|| lit("i"));
                let arguments = [*left, *right].into_iter().chain(flags).collect();
                let found = self.call(scalar::call("regexp_like", arguments))?;
                Ok(if matches!(op, RegexMatch | RegexIMatch) { found } else { !fold(found) })
            }
            LikeMatch | ILikeMatch | NotLikeMatch | NotILikeMatch => {
                let negated = matches!(op, NotLikeMatch | NotILikeMatch);
                let ignores_case = matches!(op, ILikeMatch | NotILikeMatch);
                self.like(Like::new(negated, left, right, None, ignores_case))
            }
            _ => self.by_datafusion(Expr::BinaryExpr(BinaryExpr { left, op, right })),
        }
    }

    /// Arrow knows no escape character but the backslash, lets one end a pattern, and has its own
    /// idea of which letters differ only in case.
    pub(super) fn like(&self, like: Like) -> Result<Expr> {
        let Like { negated, expr: mut text, mut pattern, escape_char, case_insensitive } = like;
        let call = |name, arguments| self.call(scalar::call(name, arguments)).map(fold);
        *pattern =
            call("like_escape", vec![*pattern, lit(escape_char.unwrap_or('\\').to_string())])?;
        if case_insensitive {
            *text = call("lower", vec![*text])?;
            *pattern = call("lower", vec![*pattern])?;
        }
        self.by_datafusion(Expr::Like(Like::new(negated, text, pattern, None, false)))
    }

    /// `IS NULL`, or `IS NOT NULL` if negated.
    pub(super) fn null_test(&self, value: Expr, negated: bool) -> Result<Expr> {
        Ok(match (self.type_of(&value)?, negated) {
            (DataType::Struct(_), false) => scalar::call("has_only_nulls", vec![value]),
            (DataType::Struct(_), true) => scalar::call("has_no_nulls", vec![value]),
            (_, false) => value.is_null(),
            (_, true) => value.is_not_null(),
        })
    }

    /// Makes a sort key one that Arrow orders as PostgreSQL does.
    pub(super) fn sort_key(&self, key: &mut SortExpr) -> Result<()> {
        // Arrow would move the NULLs inside the values too.
        if key.asc == key.nulls_first && self.type_of(&key.expr)?.is_nested() {
            return Err(unsupported(
                "arrays and records are sorted with \"NULLS\" as the greatest",
            ));
        }
        key.expr = self.comparable(key.expr.clone())?;
        Ok(())
    }

    /// Refuses a conversion that DataFusion wants, if the function would then see another value.
    pub(super) fn check_coercion(&self, value: &Expr, to: &DataType) -> Result<()> {
        use DataType::{Binary, Null, Utf8};
        let from = canonical(&self.type_of(value)?);
        let to = canonical(to);
        let keeps_value = match (&from, &to) {
            _ if from == to || from == Null || is_quoted(value) => true,
            (Utf8 | Binary, _) | (_, Binary) => false,
            _ => from.is_nested() == to.is_nested(),
        };
        let refuse =
            || bad_sql(format!("{} is needed here, not {}", type_name(&to), type_name(&from)));
        keeps_value.then_some(()).ok_or_else(refuse)
    }
}

/// In PostgreSQL an array of arrays is one array of two dimensions, which behaves otherwise.
pub(super) fn check_array_item(item: &DataType) -> Result<()> {
    match item {
        DataType::List(_) => Err(unsupported("an array has one dimension, and cannot hold arrays")),
        _ => Ok(()),
    }
}
