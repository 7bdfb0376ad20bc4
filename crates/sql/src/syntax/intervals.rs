//! Interval constants, which DataFusion would read with other rounding and fewer spellings.

use std::ops::ControlFlow;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        DateTimeField, Expr, Interval, Query, Select, SelectItem, Value, Visitor,
    },
};

use crate::{error::unsupported, scalar, walk::Walk};

/// The same constant in a spelling that leaves DataFusion nothing to interpret. It stays an
/// interval in the syntax tree, because the bound of a window's frame has to be one.
pub(super) fn spell_out(interval: Interval) -> Result<Expr> {
    let text = text_of(&interval).ok_or_else(|| {
        unsupported("this form of \"INTERVAL\" is not supported; write INTERVAL '1 day 02:30:00'")
    })?;
    Ok(Expr::Interval(Interval {
        value: Box::new(Expr::value(Value::SingleQuotedString(scalar::plain_interval(&text)?))),
        leading_field: None,
        leading_precision: None,
        last_field: None,
        fractional_seconds_precision: None,
    }))
}

/// The constant's text, with the fields that follow it worked in. PostgreSQL drops whatever is
/// finer than the last field, so only those forms are taken in which nothing can be.
fn text_of(interval: &Interval) -> Option<String> {
    use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
    let Expr::Value(value) = &*interval.value else { return None };
    let text = match &value.value {
        Value::Number(digits, _) => digits.clone(),
        quoted => quoted.clone().into_string()?,
    };
    if interval.leading_precision.or(interval.fractional_seconds_precision).is_some() {
        return None;
    }
    let has_only = |signs: &str| text.chars().all(|it| it.is_ascii_digit() || signs.contains(it));
    match (&interval.leading_field, &interval.last_field) {
        (None, _) | (Some(Second), None) | (Some(Day | Hour), Some(Second)) => Some(text),
        (Some(unit), None) if has_only("+- ") => Some(format!("{text} {unit}")),
        (Some(Year), Some(Month)) if has_only("+-") && text.rfind('-') > Some(0) => Some(text),
        (Some(Day | Hour), Some(Minute)) if has_only("+-: ") && text.matches(':').count() == 1 => {
            Some(text)
        }
        _ => None,
    }
}

/// Refuses a column that ends as `INTERVAL '1' WEEK` does. To PostgreSQL that is a second, called `week`.
pub(crate) fn check_units(query: &Query) -> Result<()> {
    let ControlFlow::Break(unit) = query.walk(&mut LastUnits) else { return Ok(()) };
    Err(unsupported(format!("\"{unit}\" must stand within the quotes, as in INTERVAL '1 week'")))
}

struct LastUnits;

impl Visitor for LastUnits {
    type Break = DateTimeField;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<DateTimeField> {
        use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
        for item in &select.projection {
            let SelectItem::UnnamedExpr(whole) = item else { continue };
            let mut last = whole;
            while let Expr::BinaryOp { right: end, .. }
            | Expr::UnaryOp { expr: end, .. }
            | Expr::Between { high: end, .. }
            | Expr::AtTimeZone { time_zone: end, .. }
            | Expr::IsDistinctFrom(_, end)
            | Expr::IsNotDistinctFrom(_, end) = last
            {
                last = end;
            }
            if let Expr::Interval(Interval { value, leading_field: Some(unit), .. }) = last
                && !matches!(unit, Year | Month | Day | Hour | Minute | Second)
                && !matches!(&**value, Expr::Value(it) if matches!(it.value, Value::Number(..)))
            {
                return ControlFlow::Break(unit.clone());
            }
        }
        ControlFlow::Continue(())
    }
}
