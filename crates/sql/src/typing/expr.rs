//! The rule for each kind of expression.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    datatypes::{DataType, Field, Schema},
};
use datafusion::{
    common::{
        DFSchema, ScalarValue,
        tree_node::{
            Transformed, TransformedResult, TreeNode, TreeNodeRecursion, TreeNodeRewriter,
        },
    },
    error::{DataFusionError, Result},
    execution::context::ExecutionProps,
    logical_expr::{
        BinaryExpr, Case, Expr, ExprSchemable, Operator, binary_expr, expr::Placeholder, lit,
    },
    optimizer::analyzer::type_coercion::TypeCoercionRewriter,
    physical_expr::{PhysicalExpr, create_physical_expr},
};
use tallyfold_model::{Code, Declared, Error};

use super::{intervals::holds_interval, numeric};
use crate::{
    Clock, aggregate,
    error::{bad_sql, carry, unsupported},
    misfits, parameters, scalar,
    size::{constant_bytes, total_bytes},
    syntax::{LABEL, LISTED_ROWS, MATCH_CONDITION, TINY, WITH_EACH, WITH_LISTED},
    template::condition_name,
    types::{MOST_DIGITS, canonical, common, holds, is_numeric, type_name},
};

/// A constant that outgrows its operands by more is not put in the plan, but made when the query runs,
/// so that a fragment stays about as short as its text.
const MOST_GROWTH_BYTES: usize = 16 << 10;

/// Types the expressions that read one schema.
pub(crate) struct Typer<'a> {
    pub(crate) schema: &'a DFSchema,
    pub(crate) clock: Option<Clock>,
}

pub(crate) static PROPERTIES: LazyLock<ExecutionProps> = LazyLock::new(|| {
    let mut properties = ExecutionProps::new();
    properties.config_options = Some(Arc::default());
    properties
});

pub(crate) fn compile(expr: &Expr, schema: &DFSchema) -> Result<Arc<dyn PhysicalExpr>> {
    let mut has_marks = false;
    // A waiting `DELETE` is stored as an expression, which an older version may have typed.
    let expr = expr.clone().transform_up(|node| match node {
        Expr::ScalarFunction(ref call) if call.name() == misfits::VALUE_OR_NULL => {
            has_marks = true;
            Ok(Transformed::no(node))
        }
        Expr::InList(among) => Ok(Transformed::yes(super::compare::with_only_literals(among))),
        other => Ok(Transformed::no(other)),
    });
    let compiled = create_physical_expr(&expr.data()?, schema, &PROPERTIES, &Default::default())?;
    if has_marks { misfits::with_nulls_where_marked(compiled) } else { Ok(compiled) }
}

pub(super) fn evaluate(constant: &Expr) -> Result<Expr> {
    let one_row = RecordBatchOptions::new().with_row_count(Some(1));
    let row = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), Vec::new(), &one_row)?;
    let compiled = compile(constant, &DFSchema::empty())?;
    let value = compiled.evaluate(&row)?.into_array(1)?;
    let mut operand_bytes = 0;
    constant.apply_children(|operand| {
        operand_bytes += operand.as_literal().map_or(0, constant_bytes);
        Ok(TreeNodeRecursion::Continue)
    })?;
    if total_bytes(&value) > operand_bytes + MOST_GROWTH_BYTES {
        return Err(carry(Error::new(Code::TooLarge, "a computed constant is too large")));
    }
    Ok(lit(ScalarValue::try_from_array(&value, 0)?))
}

/// The node's value if its operands are constants. One that fails is left to fail when it is
/// reached, which in a `CASE` may be never.
pub(crate) fn fold(expr: Expr) -> Expr {
    use Expr::*;
    let is_computed = matches!(
        expr,
        BinaryExpr(_)
            | ScalarFunction(_)
            | Case(_)
            | InList(_)
            | Like(_)
            | Not(_)
            | IsNull(_)
            | IsNotNull(_)
    );
    let next = |operand: &Expr| match operand {
        Literal(..) => Ok(TreeNodeRecursion::Continue),
        _ => Ok(TreeNodeRecursion::Stop),
    };
    match is_computed && matches!(expr.apply_children(next), Ok(TreeNodeRecursion::Continue)) {
        true => evaluate(&expr).unwrap_or(expr),
        false => expr,
    }
}

/// Whether a node is one that queries commonly keep from the values on which it fails.
pub(crate) fn may_fail(node: &Expr) -> bool {
    matches!(node, Expr::ScalarFunction(call) if match call.name().trim_start_matches(numeric::PREFIX) {
        "/" | "%" => call.args[1].as_literal().is_none_or(|divisor| {
            ScalarValue::new_zero(&divisor.data_type()).is_ok_and(|zero| zero == *divisor)
        }),
        name => ["sqrt", "ln", "log", "log2", "log10", "asin", "acos"].contains(&name),
    })
}

/// `x <> 0 AND 1 / x > 2` must not divide by zero, though whole columns are worked out at once.
pub(crate) fn guarded_logic(left: Expr, op: Operator, mut right: Expr) -> Expr {
    if right.exists(|node| Ok(may_fail(node))).unwrap_or(true) {
        let undecided =
            binary_expr(left.clone(), Operator::IsDistinctFrom, lit(op == Operator::Or));
        right = Expr::Case(Case::new(None, vec![(undecided.into(), right.into())], None));
    }
    binary_expr(left, op, right)
}

/// A quoted constant has no type until it meets one.
pub(super) fn is_quoted(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(ScalarValue::Utf8(_), _))
}

/// A quoted constant as the number that it would be without its quotes, but never an integer.
pub(super) fn quoted_decimal(expr: &Expr) -> Option<Expr> {
    let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = expr else { return None };
    let text = text.trim_ascii();
    let is_short = text.bytes().filter(u8::is_ascii_digit).count() <= MOST_DIGITS.into();
    let as_written = exact_decimal(text).filter(|_| is_short);
    as_written.or_else(|| exact_decimal(&scalar::shortened_decimal(text)?)).or_else(|| {
        // As a decimal, it would be taken for 0.
        text.parse().ok().filter(|tiny: &f64| *tiny != 0.0 && tiny.abs() < 1.0).map(lit)
    })
}

/// A quoted NaN or infinity as a double, since no numeric holds it.
fn quoted_beyond_numbers(expr: &Expr) -> Option<Expr> {
    let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = expr else { return None };
    let is_word = !text.contains(|sign: char| sign.is_ascii_digit());
    text.trim_ascii().parse::<f64>().ok().filter(|_| is_word).map(lit)
}

/// A decimal with just the digits that the text has.
fn exact_decimal(text: &str) -> Option<Expr> {
    let (value, exponent) = scalar::parse_decimal(text)?;
    let (value, after) = (scalar::rescale(value, exponent.max(0))?, (-exponent).max(0));
    let digits = value.unsigned_abs().checked_ilog10().map_or(1, |power| power as i32 + 1);
    let precision = u8::try_from(digits.max(after)).ok().filter(|&it| it <= MOST_DIGITS)?;
    Some(lit(ScalarValue::Decimal128(Some(value), precision, after as i8)))
}

/// Whether it is a quoted array with a number that this scale would round.
fn lists_more_places(expr: &Expr, scale: i8) -> bool {
    let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = expr else { return false };
    let items = crate::text::elements(text).into_iter().flatten().flatten();
    items.filter_map(|item| quoted_decimal(&lit(item))).any(|number| {
        !matches!(number, Expr::Literal(ScalarValue::Decimal128(_, _, own), _) if own <= scale)
    })
}

/// DataFusion calls it a bug of its own when some functions are given the wrong types.
fn as_mismatch(error: DataFusionError) -> DataFusionError {
    match error.find_root() {
        DataFusionError::Internal(why) => {
            bad_sql(why.split([',', '\n']).next().unwrap_or_default().replace('\'', "\""))
        }
        _ => error,
    }
}

impl<'a> Typer<'a> {
    pub(crate) fn of(schema: &'a DFSchema) -> Self {
        Self { schema, clock: None }
    }

    pub(crate) fn type_of(&self, expr: &Expr) -> Result<DataType> {
        expr.get_type(self.schema)
    }

    pub(crate) fn convert(&self, expr: Expr, to: &DataType) -> Result<Expr> {
        let expr = parameters::note_conversion(expr, to);
        let from = self.type_of(&expr)?;
        match expr {
            _ if from == *to => Ok(expr),
            _ if holds(&from, is_numeric) || holds(to, is_numeric) => {
                self.convert_numeric(expr, &from, to)
            }
            _ if let Some(cast) = self.cast_in_zone(&expr, &from, to)? => Ok(cast),
            _ if Self::depends_on_kind(&from, to) => self.convert_time(expr, &from, to),
            Expr::Literal(value, _) => {
                let converted = scalar::convert(&value.to_array()?, to)?;
                Ok(lit(ScalarValue::try_from_array(&converted, 0)?))
            }
            _ => scalar::cast(expr, to),
        }
    }

    pub(crate) fn condition(&self, expr: Expr) -> Result<Expr> {
        match self.type_of(&expr)? {
            given if given == DataType::Boolean || given.is_null() || is_quoted(&expr) => {
                self.convert(expr, &DataType::Boolean)
            }
            other => {
                Err(bad_sql(format!("a condition must be BOOLEAN, not {}", type_name(&other))))
            }
        }
    }

    /// The value in a form whose bits are equal whenever the values are: no negative zero, and an
    /// interval as its length.
    pub(crate) fn comparable(&self, expr: Expr) -> Result<Expr> {
        let own = self.type_of(&expr)?;
        let is_ready = match &expr {
            Expr::ScalarFunction(call) if call.name() == "cast" => {
                self.type_of(&call.args[0])? == own
            }
            _ => false,
        };
        if is_ready || !holds(&own, DataType::is_floating) {
            return self.by_length(expr);
        }
        self.by_length(fold(scalar::cast(expr, &own)?))
    }

    /// The same for a key that DataFusion hashes. It sees to a plain double by itself.
    pub(super) fn hashable(&self, key: Expr) -> Result<Expr> {
        if self.type_of(&key)?.is_floating() { Ok(key) } else { self.comparable(key) }
    }

    /// The same for a key of groups, where [`Self::grouped_by_length`] sees to intervals.
    pub(super) fn groupable(&self, key: Expr) -> Result<Expr> {
        if self.type_of(&key)?.is_nested() { self.comparable(key) } else { Ok(key) }
    }

    pub(super) fn shared_type(&self, values: &[Expr]) -> Result<DataType> {
        let mut shared = DataType::Null;
        for value in values.iter().filter(|value| !is_quoted(value)) {
            let own = self.type_of(value)?;
            shared = common(&shared, &own).ok_or_else(|| {
                let (one, other) = (type_name(&shared), type_name(&own));
                let column = values.iter().find_map(Expr::try_as_col);
                let at = column.map(|column| format!("\"{}\": ", column.name)).unwrap_or_default();
                bad_sql(format!("{at}{one} and {other} do not go together; cast one of them"))
            })?;
        }
        if let DataType::List(item) = &shared
            && let DataType::Decimal128(_, scale) = item.data_type()
            && values.iter().any(|value| lists_more_places(value, *scale))
        {
            let shared = type_name(&shared);
            return Err(unsupported(format!("a list has more places than {shared}; cast both")));
        }
        Ok(if shared.is_null() { DataType::Utf8 } else { shared })
    }

    /// Reads the quoted constants among values whose shared type is a decimal. In that type, they would
    /// be rounded first. Those that also meet a double stay as they are, since a decimal has no negative zero.
    pub(super) fn read_decimals(&self, values: &mut [Expr]) {
        let read = match self.shared_type(values) {
            Ok(shared) if is_numeric(&shared) => quoted_beyond_numbers,
            Ok(DataType::Decimal128(..)) => quoted_decimal,
            _ => return,
        };
        for value in values {
            if let Some(number) = read(value) {
                *value = number;
            }
        }
    }

    pub(super) fn unified(&self, mut values: Vec<Expr>) -> Result<Vec<Expr>> {
        self.read_decimals(&mut values);
        let shared = self.shared_type(&values)?;
        values.into_iter().map(|value| self.convert(value, &shared)).collect()
    }

    #[recursive::recursive]
    pub(crate) fn typed(&self, expr: Expr) -> Result<Expr> {
        let expr = match expr {
            Expr::ScalarFunction(call) if call.name() == LISTED_ROWS => {
                return self.listed_rows(call.args);
            }
            Expr::ScalarFunction(call) if call.name() == "time_bucket" => {
                return self.time_bucket(self.named_arguments(call.args)?);
            }
            Expr::ScalarFunction(ref call) if super::GAP_FUNCTIONS.contains(&call.name()) => {
                return Err(super::gaps::misplaced(&expr));
            }
            Expr::ScalarFunction(call) if call.name() == Declared::IN_TIME_ZONE => {
                return self.in_own_zone(&call.args);
            }
            Expr::ScalarFunction(call) if call.name() == TINY => {
                return Err(super::tiny::too_small());
            }
            other => other,
        };
        // A text that has been folded looks like a quoted constant, which beside bytes is bytes.
        let has_no_type = |it: &Expr| is_quoted(it) || matches!(it, Expr::Placeholder(_));
        let joins_values = matches!(&expr, Expr::ScalarFunction(call)
            if call.name() == "||" && !call.args.iter().any(has_no_type));
        let mut expr = self.with_typed_operands(expr)?;
        if let (true, Expr::ScalarFunction(call)) = (joins_values, &mut expr)
            && call.args.iter().any(is_quoted)
        {
            for part in &mut call.args {
                if self.type_of(part)? == DataType::Binary {
                    *part = self.convert(part.clone(), &DataType::Utf8)?;
                }
            }
        }
        Ok(fold(self.node(expr)?))
    }

    fn node(&self, expr: Expr) -> Result<Expr> {
        use Operator::{IsDistinctFrom, IsNotDistinctFrom};
        let is = |value: Box<Expr>, op, truth: bool| {
            Ok(binary_expr(self.condition(*value)?, op, lit(truth)))
        };
        match expr {
            Expr::Literal(ScalarValue::Int64(Some(value)), _) => {
                Ok(i32::try_from(value).map_or(lit(value), lit))
            }
            Expr::Literal(ScalarValue::UInt64(Some(value)), _) => {
                Ok(lit(ScalarValue::Decimal128(Some(value.into()), 20, 0)))
            }
            Expr::Column(_) | Expr::Literal(..) | Expr::ScalarSubquery(_) => self.canonical(expr),
            _ if let Some(name) = condition_name(&expr) => {
                let boolean = Arc::new(Field::new("", DataType::Boolean, true));
                Ok(Expr::Placeholder(Placeholder::new_with_field(name.into(), Some(boolean))))
            }
            Expr::Placeholder(parameter) => parameters::example(&parameter.id)
                .ok_or_else(|| bad_sql(format!("the parameter \"{}\" has no value", parameter.id))),
            Expr::Alias(alias) => Ok(*alias.expr),
            Expr::ScalarFunction(mut call) if call.name() == LABEL => Ok(call.args.swap_remove(0)),
            Expr::ScalarFunction(ref call) if call.name() == MATCH_CONDITION => Ok(expr),
            Expr::ScalarFunction(call) if [WITH_EACH, WITH_LISTED].contains(&call.name()) => {
                self.quantified(call)
            }
            Expr::Cast(cast) => self.convert(*cast.expr, cast.field.data_type()),
            Expr::Negative(value) => self.call(scalar::call("*", vec![*value, lit(-1)])),
            Expr::Not(value) => Ok(!self.condition(*value)?),
            Expr::IsTrue(value) => is(value, IsNotDistinctFrom, true),
            Expr::IsFalse(value) => is(value, IsNotDistinctFrom, false),
            Expr::IsNotTrue(value) => is(value, IsDistinctFrom, true),
            Expr::IsNotFalse(value) => is(value, IsDistinctFrom, false),
            Expr::IsUnknown(value) => Ok(value.is_null()),
            Expr::IsNotUnknown(value) => Ok(value.is_not_null()),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
                self.logic(*left, op, *right)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if super::compare::compares(op) => {
                self.compare(*left, op, *right)
            }
            Expr::BinaryExpr(binary) => self.operator(binary),
            Expr::Like(like) => self.like(like),
            Expr::IsNull(value) => self.null_test(*value, false),
            Expr::IsNotNull(value) => self.null_test(*value, true),
            Expr::Between(between) => self.between(between),
            Expr::InList(list) => self.in_list(list),
            Expr::InSubquery(among) => self.in_subquery(among),
            Expr::Case(case) => self.case(case),
            Expr::ScalarFunction(_) => self.call(expr),
            Expr::AggregateFunction(_) if expr.contains_outer() && !expr.any_column_refs() => {
                let rule = "an aggregate of another query's columns alone belongs to that query";
                Err(unsupported(format!("{rule}; compute it there")))
            }
            Expr::AggregateFunction(call) if aggregate::statistic_of(&call.func).is_some() => {
                Ok(Expr::AggregateFunction(aggregate::resolve(call, self)?))
            }
            Expr::AggregateFunction(ref call)
                if call.func.name() == crate::state_tables::MERGED =>
            {
                Ok(expr)
            }
            Expr::AggregateFunction(mut call) => {
                let is_interval = |it: &Expr| self.type_of(it).is_ok_and(|it| holds_interval(&it));
                if call.params.distinct && call.params.args.iter().any(is_interval) {
                    return Err(unsupported("\"DISTINCT\" does not take intervals here"));
                }
                for key in &mut call.params.order_by {
                    self.sort_key(key)?;
                }
                if let Some(value) = call.params.args.first_mut() {
                    super::functions::check_array_item(&self.type_of(value)?)?;
                    if call.params.distinct {
                        *value = self.comparable(value.clone())?;
                        // PostgreSQL finds the distinct values by sorting them.
                        if call.params.order_by.is_empty() {
                            call.params.order_by.push(value.clone().sort(true, false));
                        }
                    }
                }
                self.by_datafusion(Expr::AggregateFunction(call))
            }
            Expr::WindowFunction(window) => self.window(*window),
            Expr::Exists(_) | Expr::OuterReferenceColumn(..) => Ok(expr),
            other => self.by_datafusion(other),
        }
    }

    pub(crate) fn canonical(&self, expr: Expr) -> Result<Expr> {
        let to = canonical(&self.type_of(&expr)?);
        self.convert(expr, &to)
    }

    /// Lets DataFusion say which conversions one node needs, and makes them ours.
    pub(super) fn by_datafusion(&self, expr: Expr) -> Result<Expr> {
        let coerced = TypeCoercionRewriter::new(self.schema).f_up(expr).map_err(as_mismatch)?.data;
        let ours = coerced.map_children(|child| match child {
            Expr::Cast(cast) => {
                self.check_coercion(&cast.expr, cast.field.data_type())?;
                self.convert(*cast.expr, cast.field.data_type()).map(Transformed::yes)
            }
            other => Ok(Transformed::no(other)),
        });
        ours.data()
    }

    fn logic(&self, left: Expr, op: Operator, right: Expr) -> Result<Expr> {
        let (left, right) = (self.condition(left)?, self.condition(right)?);
        // The two sides of an `AND` may part in a join, and this one would then guard nothing.
        Ok(if left == lit(op == Operator::Or) { left } else { guarded_logic(left, op, right) })
    }

    pub(super) fn case(&self, case: Case) -> Result<Expr> {
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for (when, then) in case.when_then_expr {
            conditions.push(Box::new(match &case.expr {
                Some(value) => fold(self.compare(*value.clone(), Operator::Eq, *when)?),
                None => self.condition(*when)?,
            }));
            results.push(*then);
        }
        results.extend(case.else_expr.map(|otherwise| *otherwise));
        let mut results = self.unified(results)?.into_iter().map(Box::new);
        let branches = conditions.into_iter().zip(&mut results).collect();
        Ok(Expr::Case(Case::new(None, branches, results.next())))
    }
}
