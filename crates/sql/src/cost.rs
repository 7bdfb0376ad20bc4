//! An upper bound on the work of evaluating expressions, for those where one is evident.
//!
//! Work is measured in the bytes that the operators write or search, which bounds both their time
//! and their memory. An expression has a bound only if all its operators are known to be linear in
//! their input. Whatever is not recognised here has none and runs in a sandbox, so an omission
//! costs only speed.

use std::{iter::Sum, ops::Add, sync::Arc};

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, ReturnFieldArgs, expr::ScalarFunction};

use crate::{
    listed::Listed,
    size::{constant_bytes, is_fixed},
};

/// Functions that go once over a text, perhaps looking for a constant at each place. Their result is
/// at most [`GROWTH`] times as long as their arguments, plus [`FORMATTED_BYTES`].
const LINEAR_FUNCTIONS: &str = "ascii bit_length btrim calendar_bucket cast character_length chr \
    contains date_part date_trunc ends_with extract initcap instant_as_text instant_in_zone left lower ltrim \
    key_range md5 numeric octet_length parse_in_zone parse_wall_clock reverse right rtrim shift_in_zone \
    seeded_hash split_part starts_with strpos substr text_in_zone timezone to_char to_char_in_zone to_hex upper zoned_bucket";
/// Functions whose result is at most all their arguments together.
const JOINING_FUNCTIONS: [&str; 6] =
    ["||", "concat", "greatest", "least", "struct", crate::misfits::VALUE_OR_NULL];
/// A character may become three times as long in upper case.
const GROWTH: usize = 3;
/// The longest that a number or a time is as text.
const FORMATTED_BYTES: usize = 64;
const LONGEST_PATTERN_BYTES: usize = 64;
/// Patterns are compiled anew for each slice of rows, which cannot be abandoned meanwhile. All of them
/// may take so many steps of about 30 microseconds.
const MOST_COMPILING_STEPS: usize = 2_000;
/// A class such as `\w` stands for thousands of characters.
const STEPS_A_CLASS: usize = 30;
/// A root, power or logarithm of 35 digits takes about as long as to go over so many bytes.
const COSTLY: Bytes = Bytes { per_row: 512, per_text_byte: 0 };
const FIXED: Bytes = Bytes { per_row: size_of::<i64>(), per_text_byte: 0 };

/// A number of bytes that is linear in the size of a batch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bytes {
    per_row: usize,
    /// For each byte of the columns whose values vary in length.
    per_text_byte: usize,
}

/// What some expressions cost at most.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cost {
    pub(crate) work: Bytes,
    /// The size of their results.
    pub(crate) output: Bytes,
}

/// The result of one node of an expression.
struct Value {
    data_type: DataType,
    size: Bytes,
}

impl Cost {
    /// `None` if any of the expressions has no evident bound.
    pub(crate) fn of(exprs: &[Expr], schema: &Schema) -> Option<Self> {
        let mut walk = Walk { schema, work: Bytes::default(), compiling_steps: 0 };
        let output = total_size(&walk.values(exprs)?);
        (walk.compiling_steps <= MOST_COMPILING_STEPS).then_some(Self { work: walk.work, output })
    }
}

struct Walk<'a> {
    schema: &'a Schema,
    work: Bytes,
    compiling_steps: usize,
}

impl Walk<'_> {
    fn values<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Option<Vec<Value>> {
        exprs.into_iter().map(|expr| self.value(expr)).collect()
    }

    #[recursive::recursive]
    fn value(&mut self, expr: &Expr) -> Option<Value> {
        let (data_type, size) = match expr {
            Expr::Column(column) => {
                let field = self.schema.field_with_name(&column.name).ok()?;
                (field.data_type().clone(), Bytes { per_row: 0, per_text_byte: 1 })
            }
            Expr::Literal(constant, _) => {
                (constant.data_type(), Bytes::per_row(constant_bytes(constant)))
            }
            Expr::Not(operand) | Expr::IsNull(operand) | Expr::IsNotNull(operand) => {
                self.value(operand)?;
                (DataType::Boolean, FIXED)
            }
            // A list of constants becomes a hash set.
            Expr::InList(among) => {
                let is_set = among.list.iter().all(|item| item.as_literal().is_some());
                self.values(among.list.iter().filter(|_| !is_set).chain([&*among.expr]))?;
                (DataType::Boolean, FIXED)
            }
            _ if let Some((_, values)) = Listed::of(expr) => {
                let hashed = total_size(&self.values(values)?);
                self.work = self.work + hashed;
                (DataType::Boolean, FIXED)
            }
            Expr::Like(like) => self.search(&like.expr, &like.pattern)?,
            Expr::BinaryExpr(binary) => self.binary(binary)?,
            Expr::Case(case) if case.expr.is_none() => {
                self.values(case.when_then_expr.iter().map(|(when, _)| &**when))?;
                let results = case.when_then_expr.iter().map(|(_, then)| &**then);
                let results = self.values(results.chain(case.else_expr.as_deref()))?;
                let typed = results.iter().find(|result| !result.data_type.is_null());
                (typed.map_or(DataType::Null, |it| it.data_type.clone()), total_size(&results))
            }
            Expr::ScalarFunction(call) => self.call(call)?,
            _ => return None,
        };
        let size = if is_fixed(&data_type) { FIXED } else { size };
        self.work = self.work + size;
        Some(Value { data_type, size })
    }

    fn binary(&mut self, BinaryExpr { left, op, right }: &BinaryExpr) -> Option<(DataType, Bytes)> {
        use Operator::*;
        match op {
            LikeMatch | ILikeMatch | NotLikeMatch | NotILikeMatch => self.search(left, right),
            Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom | And | Or => {
                self.values([&**left, &**right])?;
                Some((DataType::Boolean, FIXED))
            }
            StringConcat | BitwiseAnd | BitwiseOr | BitwiseXor | BitwiseShiftLeft
            | BitwiseShiftRight => {
                let operands = self.values([&**left, &**right])?;
                let typed = operands.iter().find(|operand| !operand.data_type.is_null())?;
                Some((typed.data_type.clone(), total_size(&operands)))
            }
            _ => None,
        }
    }

    /// `LIKE`, which at worst tries all of its pattern at each place in the text.
    fn search(&mut self, text: &Expr, pattern: &Expr) -> Option<(DataType, Bytes)> {
        let searched = self.value(text)?.size + FIXED;
        let pattern = pattern.as_literal()?;
        self.work = self.work + searched.times(constant_bytes(pattern));
        // A pattern whose only wildcards are at its ends needs no automaton.
        let text = pattern.try_as_str().flatten().unwrap_or_default().trim_matches('%');
        if text.contains(['%', '_']) {
            self.compiling_steps += text.len();
        }
        Some((DataType::Boolean, FIXED))
    }

    fn call(&mut self, call: &ScalarFunction) -> Option<(DataType, Bytes)> {
        let arguments = self.values(&call.args)?;
        let field = |value: &Value| Arc::new(Field::new("", value.data_type.clone(), true));
        let result = call.func.return_field_from_args(ReturnFieldArgs {
            arg_fields: &Vec::from_iter(arguments.iter().map(field)),
            scalar_arguments: &Vec::from_iter(call.args.iter().map(Expr::as_literal)),
        });
        let data_type = result.ok()?.data_type().clone();
        if crate::typing::is_costly(call.name()) {
            self.work = self.work + COSTLY;
        }
        let is_of_numbers = arguments.iter().all(|argument| is_fixed(&argument.data_type));
        if is_fixed(&data_type) && is_of_numbers {
            return Some((data_type, FIXED));
        }
        if arguments.iter().any(|argument| argument.data_type.is_nested()) {
            return None;
        }
        if call.name() == "regexp_like" {
            let mut constants = call.args.iter().skip(1).map(|it| it.as_literal()?.try_as_str()?);
            let pattern = constants.next()?.filter(|pattern| is_plain_pattern(pattern))?;
            constants.all(|flags| flags.is_some()).then_some(())?;
            self.work = self.work + (arguments[0].size + FIXED).times(pattern.len());
            self.compiling_steps +=
                pattern.len() + STEPS_A_CLASS * pattern.matches(['\\', '[']).count();
            return Some((data_type, FIXED));
        }
        if JOINING_FUNCTIONS.contains(&call.name()) {
            return Some((data_type, total_size(&arguments)));
        }
        if call.name() == "sort_key" {
            let padding = Bytes::per_row(FORMATTED_BYTES * arguments.len());
            return Some((data_type, total_size(&arguments).times(GROWTH) + padding));
        }
        LINEAR_FUNCTIONS.split(' ').find(|name| *name == call.name())?;
        for (expr, argument) in call.args.iter().zip(&arguments).skip(1) {
            if !is_fixed(&argument.data_type) {
                self.work = self.work + arguments[0].size.times(constant_bytes(expr.as_literal()?));
            }
        }
        Some((data_type, total_size(&arguments).times(GROWTH) + Bytes::per_row(FORMATTED_BYTES)))
    }
}

/// Whether a regular expression compiles quickly, to an automaton of about its own length. Finding
/// out if that matches is linear in the text. A count in braces would multiply its length.
fn is_plain_pattern(pattern: &str) -> bool {
    pattern.len() <= LONGEST_PATTERN_BYTES && !pattern.contains('{')
}

fn total_size(values: &[Value]) -> Bytes {
    values.iter().map(|value| value.size).sum()
}

impl Bytes {
    fn per_row(per_row: usize) -> Self {
        Self { per_row, per_text_byte: 0 }
    }

    fn times(self, factor: usize) -> Self {
        Self {
            per_row: self.per_row.saturating_mul(factor),
            per_text_byte: self.per_text_byte.saturating_mul(factor),
        }
    }

    /// The number for a batch with so many rows, and so many bytes in columns of varying length.
    pub(crate) fn of_batch(self, rows: usize, text_bytes: usize) -> usize {
        let for_text = self.per_text_byte.saturating_mul(text_bytes);
        self.per_row.saturating_mul(rows).saturating_add(for_text)
    }
}

impl Add for Bytes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            per_row: self.per_row.saturating_add(other.per_row),
            per_text_byte: self.per_text_byte.saturating_add(other.per_text_byte),
        }
    }
}

impl Sum for Bytes {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), Add::add)
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_model::{Catalog, Snapshot, Table, TableId};

    use super::*;
    use crate::{Planner, Shape, Statement};

    fn is_bounded(value: &str) -> bool {
        let planner = Planner::default();
        let ddl = "CREATE TABLE t (n INT, d DECIMAL(9,2), s TEXT, ts TIMESTAMP)";
        let Ok(Statement::CreateTable { spec, .. }) = planner.plan(ddl, &Catalog::default(), 0)
        else {
            panic!("{ddl}")
        };
        let schema = spec.arrow_schema();
        let table = Table::new(TableId(1), Snapshot(1), spec);
        let catalog = Catalog { tables: [(table.id, table.into())].into(), ..Catalog::default() };
        let sql = format!("SELECT {value} FROM t LIMIT 1");
        let Statement::Query(query) = planner.plan(&sql, &catalog, 0).unwrap() else {
            panic!("{sql}")
        };
        let Shape::Rows { columns, .. } = &query.fragments[0].shape else { panic!("{sql}") };
        Cost::of(columns, &schema).is_some()
    }

    #[test]
    fn what_dashboards_compute_needs_no_sandbox() {
        for value in [
            "round(d * n / 7, 1) BETWEEN 1 AND 2 OR n IN (1, 2) OR s IS NULL",
            "date_trunc('day', ts AT TIME ZONE 'Europe/Zurich') AT TIME ZONE 'Europe/Zurich'",
            "extract(hour FROM ts), to_char(ts, 'YYYY-MM'), date_bin('5 minutes', ts, '2000-01-01')",
            "upper(s) || '-' || n, coalesce(substr(s, 2), 'none'), split_part(s, '/', 1)::int",
            "CASE WHEN n > 0 THEN (d, s) END, sort_key(ts, true, false, s, false, true)",
            "s LIKE 'a%', s NOT ILIKE '%b_', length(trim(s)), s ~* '^a+(b|c)$'",
        ] {
            assert!(is_bounded(value), "{value}");
        }
    }

    #[test]
    fn many_patterns_take_too_long_to_compile() {
        let any_of = |test: &str, count| vec![test; count].join(" OR ");
        let word = format!("s ~* '{}'", r"\w".repeat(29));
        assert!(is_bounded(&word) && is_bounded(&any_of("s LIKE '%word%'", 150)));
        assert!(!is_bounded(&any_of(&word, 3)));
        assert!(!is_bounded(&any_of("s LIKE '%a_b_c_d_e_f_g_h%'", 150)));
    }

    #[test]
    fn what_may_grow_or_backtrack_has_no_bound() {
        for value in [
            "repeat(s, 2)",
            "lpad('a', n)",
            "replace(s, 'a', s)",
            "strpos(s, s)",
            "s LIKE s",
            "s ~ '(a{200}){200}'",
            "s ~ s",
            "regexp_count(s, 'a*b')",
            "s IN (repeat('x', 100000), 'a')",
        ] {
            assert!(!is_bounded(value), "{value}");
        }
    }
}
