//! Leaves the product of two stored sums room before the point.
//!
//! `CREATE TABLE AS` stores a sum as a plain `NUMERIC`, so that later rows may have more places. By their types, two of
//! those multiply to 20 places and only 18 whole digits. But the catalog notes the places that the sum had, and this
//! pass, which comes before typing, gives such a product the places that the two need. Where later rows need more,
//! the product fails, unless it is directly rounded to fewer places, or compared with a number that is known to have fewer.

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Between, BinaryExpr, Expr, LogicalPlan, lit},
};

use super::{
    compare::compares,
    expr::quoted_decimal,
    origins::{FIRST_HANDED_ON, Origin, alternatives, call_in, origins, rewritten},
};
use crate::{
    scalar::{self, ROUNDED_SCALE},
    table_of,
    types::{MOST_DIGITS, digits},
};

/// A product keeps at least so many places, for the sake of later rows.
const FEWEST_PLACES: i32 = 12;

/// The places that a value has while the stored sums in it have those that they were stored with.
#[derive(Clone, Copy)]
struct Places {
    count: i32,
    has_sum: bool,
}

impl Places {
    fn of_type(own: &DataType) -> Option<Self> {
        let count = if own.is_null() { 0 } else { digits(own)?.1 };
        Some(Self { count, has_sum: false })
    }
}

/// The places to note for the column at a position of a plan that is not yet typed, if it is a sum or as wide as one.
pub(crate) fn places_to_note(step: &LogicalPlan, at: usize, own: &DataType) -> Option<u8> {
    let count = match (of_column(step, at), own) {
        (Some(Places { count, has_sum: true }), _) => count,
        (_, DataType::Decimal128(MOST_DIGITS, scale)) => (*scale).into(),
        _ => return None,
    };
    u8::try_from(count).ok().filter(|_| 2 * count < ROUNDED_SCALE)
}

/// The plan with the type of each product of stored sums written into its call.
pub(super) fn with_wide_products(plan: LogicalPlan) -> Result<LogicalPlan> {
    let search = plan.apply_with_subqueries(|step| {
        let has_sum = matches!(step, LogicalPlan::TableScan(scan) if table_of(scan)
            .is_some_and(|it| it.spec.declared.columns.values().any(|it| it.places_of_sum.is_some())));
        Ok(if has_sum { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    if search? != TreeNodeRecursion::Stop {
        return Ok(plan);
    }
    rewritten(plan, widened)
}

fn widened(mut value: Expr, inputs: &[&LogicalPlan]) -> Transformed<Expr> {
    if let Some(product) = wide_product(&value, inputs, None) {
        return Transformed::yes(product);
    }
    // A stored sum may have more places by now than were noted.
    let places = |it: &Expr| of_value(it, inputs).filter(|it| !it.has_sum).map(|it| it.count);
    let uses: Vec<(Option<i32>, &mut Expr)> = match &mut value {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if compares(*op) => {
            let (of_left, of_right) = (places(left), places(right));
            vec![(of_right, left), (of_left, right)]
        }
        Expr::Between(Between { expr, low, high, .. }) => {
            vec![(places(low).zip(places(high)).map(|(low, high)| low.max(high)), expr)]
        }
        Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
            ("round" | "trunc" | "floor" | "ceil", [number]) => vec![(Some(0), number)],
            ("round" | "trunc", [number, Expr::Literal(ScalarValue::Int64(Some(count)), _)]) => {
                vec![(i32::try_from(*count).ok(), number)]
            }
            _ => Vec::new(),
        },
        _ => Vec::new(),
    };
    let mut is_changed = false;
    for (used_places, operand) in uses.into_iter().filter(|it| it.0.is_some()) {
        if let Some(product) = wide_product(operand, inputs, used_places) {
            (*operand, is_changed) = (product, true);
        }
    }
    Transformed::new_transformed(value, is_changed)
}

/// If the value is a product of stored sums, its call. `used_places` is those to which it is rounded, or of what it is
/// compared with.
fn wide_product(value: &Expr, inputs: &[&LogicalPlan], used_places: Option<i32>) -> Option<Expr> {
    let Some(("*", [left, right])) = call_in(value) else { return None };
    let (one, other) = of_value(left, inputs).zip(of_value(right, inputs))?;
    (one.has_sum && other.has_sum && one.count + other.count < ROUNDED_SCALE).then_some(())?;
    let scale = FEWEST_PLACES.max(one.count + other.count);
    let rounds_to_odd = used_places.filter(|&it| it <= scale - 2).map(|_| 1);
    let result = lit(ScalarValue::Decimal128(rounds_to_odd, MOST_DIGITS, scale as i8));
    Some(scalar::call("exact product", vec![left.clone(), right.clone(), result]))
}

fn of_column(step: &LogicalPlan, at: usize) -> Option<Places> {
    let each = origins(step, at)?.into_iter().map(|origin| match origin {
        Origin::Scanned(scan, at) => table_of(scan)
            .and_then(|it| it.spec.rules(at).places_of_sum)
            .map(|count| Places { count: count.into(), has_sum: true })
            .or(Places::of_type(scan.projected_schema.field(at).data_type())),
        Origin::Computed(value, input) => of_value(value, input.as_slice()),
    });
    combined(each, i32::max)
}

/// `None` unless the value is an exact number whose places can be told.
#[recursive::recursive]
fn of_value(value: &Expr, inputs: &[&LogicalPlan]) -> Option<Places> {
    let of_part = |part| of_value(part, inputs);
    match (value, call_in(value)) {
        (Expr::Column(column), _) => {
            inputs.iter().find_map(|it| of_column(it, it.schema().maybe_index_of_column(column)?))
        }
        (Expr::Literal(constant, _), _) => Places::of_type(&constant.data_type()),
        (Expr::Negative(operand), _) => of_part(operand),
        (Expr::ScalarSubquery(inner), _) => of_column(&inner.subquery, 0),
        (_, Some(("numeric", [text]))) => of_value(&quoted_decimal(text)?, inputs),
        (_, Some(("count", _))) => Places::of_type(&DataType::Int64),
        (_, Some(("*", factors))) => combined(factors.iter().map(of_part), i32::saturating_add),
        (_, Some(("+" | "-" | "coalesce" | "greatest" | "least", terms))) => {
            combined(terms.iter().map(of_part), i32::max)
        }
        (_, Some(("lag" | "lead", [own, _, default]))) => {
            combined([own, default].into_iter().map(of_part), i32::max)
        }
        (_, Some((name, [own, ..]))) if FIRST_HANDED_ON.contains(&name) => of_part(own),
        _ => combined(alternatives(value).into_iter().map(of_part), i32::max),
    }
}

fn combined(
    parts: impl Iterator<Item = Option<Places>>,
    count: fn(i32, i32) -> i32,
) -> Option<Places> {
    parts.reduce(|one, other| {
        let (one, other) = one.zip(other)?;
        Some(Places { count: count(one.count, other.count), has_sum: one.has_sum | other.has_sum })
    })?
}
