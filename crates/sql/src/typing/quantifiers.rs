//! Writes out comparisons with `ANY` and `ALL`.
//!
//! As in PostgreSQL, an array's items first take the type that they share, and the value is then compared with that.

use arrow::{array::Array, datatypes::DataType};
use datafusion::{
    common::{ScalarValue, internal_err},
    error::Result,
    logical_expr::{
        BinaryExpr, Expr, LogicalPlan, LogicalPlanBuilder,
        Operator::{self, *},
        Projection, Subquery, cast, col,
        expr::{InList, InSubquery, ScalarFunction},
        lit, when,
    },
};

use super::{
    Typer,
    compare::{compares, joined},
    expr::is_quoted,
    fold, interval_aggregates, typed_node,
};
use crate::{
    error::{bad_sql, carry, unsupported},
    names::FUNCTIONS,
    syntax::WITH_LISTED,
    types::{canonical, digits, type_name},
};

const COMPARISONS: [Operator; 6] = [Eq, NotEq, Lt, LtEq, Gt, GtEq];
const LIKES: [Operator; 4] = [LikeMatch, ILikeMatch, NotLikeMatch, NotILikeMatch];
const REGEXES: [Operator; 4] = [RegexMatch, RegexIMatch, RegexNotMatch, RegexNotIMatch];

impl Typer<'_> {
    /// The condition that a call of [`WITH_LISTED`] or [`crate::syntax::WITH_EACH`] stands for. Its arguments are typed.
    pub(super) fn quantified(&self, call: ScalarFunction) -> Result<Expr> {
        let is_listed = call.name() == WITH_LISTED;
        let mut operands = call.args.into_iter();
        let (Some(Expr::Literal(op, _)), Some(is_any), Some(value)) =
            (operands.next(), operands.next(), operands.next())
        else {
            return internal_err!("ANY or ALL lacks its operands");
        };
        let (written, is_any) = (op.to_string().replace("<>", "!="), is_any == lit(true));
        let mut known = COMPARISONS.into_iter().chain(LIKES).chain(REGEXES);
        let Some(op) = known.find(|op| op.to_string() == written) else {
            return Err(unsupported(format!("\"{written}\" does not take ANY or ALL")));
        };
        if is_listed {
            return self.with_items(value, op, is_any, self.of_one_type(operands.collect())?);
        }
        let array = operands.next();
        match &array {
            Some(Expr::Literal(none, _)) if none.is_null() => {
                return Ok(lit(ScalarValue::Boolean(None)));
            }
            Some(Expr::Literal(constant, _)) if let Some(items) = items_of(constant)? => {
                return self.with_items(value, op, is_any, items);
            }
            _ => {}
        }
        // A comparison holds of all items unless its opposite holds of any.
        let (Some(opposite), true) = (op.negate(), compares(op)) else {
            return Err(unsupported("patterns after ANY or ALL are an ARRAY[...] or a constant"));
        };
        let op = if is_any { op } else { opposite };
        let any = match (value, array) {
            (value, Some(array)) => self.with_any_item(value, op, array)?,
            (Expr::InSubquery(among), None) => self.with_any_row(among, op)?,
            _ => return internal_err!("ANY or ALL lacks its items"),
        };
        Ok(if is_any { any } else { !any })
    }

    /// Exact numbers keep their own types, since they compare alike in any, and none may hold them all.
    fn of_one_type(&self, mut items: Vec<Expr>) -> Result<Vec<Expr>> {
        self.read_decimals(&mut items);
        let shared = self.shared_type(&items)?;
        let convert = |item| match digits(&shared).is_some() && !is_quoted(&item) {
            true => Ok(item),
            false => self.convert(item, &shared),
        };
        items.into_iter().map(convert).collect()
    }

    fn with_items(
        &self,
        value: Expr,
        op: Operator,
        is_any: bool,
        items: Vec<Expr>,
    ) -> Result<Expr> {
        if items.is_empty() {
            return Ok(lit(!is_any));
        } else if op == if is_any { Eq } else { NotEq } {
            return self.in_list(InList::new(value.into(), items, !is_any));
        }
        let test = |item: Expr| match compares(op) {
            true => self.compare(value.clone(), op, item),
            false => self.operator(BinaryExpr::new(value.clone().into(), op, item.into())),
        };
        let tests = items.into_iter().map(|item| test(item).map(fold));
        Ok(joined(tests.collect::<Result<_>>()?, if is_any { Or } else { And }))
    }

    /// `value op ANY (array)`, for an array that may differ from row to row.
    fn with_any_item(&self, value: Expr, op: Operator, array: Expr) -> Result<Expr> {
        let item = match canonical(&self.type_of(&array)?) {
            DataType::List(item) => item.data_type().clone(),
            other => {
                return Err(bad_sql(format!(
                    "ANY and ALL need an array, not {}",
                    type_name(&other)
                )));
            }
        };
        if item.is_nested() && !matches!(op, Eq | NotEq) {
            return Err(unsupported(format!("\"{op}\" does not take arrays or records")));
        }
        let mut both = [value, cast(lit(ScalarValue::Null), item)];
        self.read_decimals(&mut both);
        let shared = self.shared_type(&both)?;
        let [value, _] = both;
        let sought = FUNCTIONS.scalars["make_array"].call(vec![self.convert(value, &shared)?]);
        let arrays = vec![fold(self.call(sought)?), array];
        match op {
            Eq => self.search("is_among", arrays, None),
            _ => self.search("compares with any", arrays, Some(op)),
        }
    }

    /// `value op ANY (SELECT …)`, whose two sides have been given one type as those of an `IN`.
    /// The extremes decide, unless a NULL leaves the outcome open or there are no rows.
    fn with_any_row(&self, among: InSubquery, op: Operator) -> Result<Expr> {
        let (mut value, rows) = (*among.expr, among.subquery);
        // A computed column needs a name that outlasts the later changes of its expression.
        let (mut item, source) = match &*rows.subquery {
            LogicalPlan::Projection(last) => (last.expr[0].clone().unalias(), last.input.clone()),
            other => (other.schema().qualified_field(0).into(), rows.subquery.clone()),
        };
        if self.type_of(&value)? == DataType::Boolean {
            value = self.convert(value, &DataType::Int32)?;
            item = Typer::of(source.schema()).convert(item, &DataType::Int32)?;
        }
        let listed = Projection::try_new(vec![item.alias("item")], source)?;
        let listed = LogicalPlanBuilder::from(LogicalPlan::Projection(listed)).alias("listed")?;
        let of_rows = |calls: &[(&str, &Expr)], result: Expr| -> Result<Expr> {
            let calls = calls.iter().enumerate().map(|(at, &(name, term))| {
                FUNCTIONS.aggregates[name].call(vec![term.clone()]).alias(format!("total{at}"))
            });
            let totals = listed.clone().aggregate(Vec::<Expr>::new(), calls)?.build()?;
            let apart = interval_aggregates::taken_apart(&totals, self.clock)?;
            let totals =
                LogicalPlanBuilder::from(apart.map_or_else(|| typed_node(totals, self.clock), Ok)?);
            let result =
                typed_node(totals.project([result.alias("outcome")])?.build()?, self.clock)?;
            Ok(Expr::ScalarSubquery(Subquery { subquery: result.into(), ..rows.clone() }))
        };
        let (item, any_row) = (&col("listed.item"), &lit(1));
        let extremes = match op {
            Gt | GtEq => &["min"][..],
            Lt | LtEq => &["max"],
            _ => &["min", "max"],
        };
        let mut tests = Vec::new();
        for extreme in extremes {
            let extreme = of_rows(&[(extreme, item)], col("total0"))?;
            tests.push(self.compare(value.clone(), op, extreme)?);
        }
        let unless_null = when(col("total0").eq(col("total1")), lit(false)).end()?;
        tests.push(of_rows(&[("count", item), ("count", any_row)], unless_null)?);
        let has_rows = of_rows(&[("count", any_row)], col("total0").gt(lit(0)))?;
        Ok(joined(vec![joined(tests, Or), has_rows], And))
    }
}

/// The items of a constant array. Those of a quoted one have no type yet.
pub(super) fn items_of(constant: &ScalarValue) -> Result<Option<Vec<Expr>>> {
    Ok(match constant {
        ScalarValue::Utf8(Some(text)) => {
            let texts = crate::text::elements(text).map_err(carry)?.into_iter();
            Some(texts.map(|text| lit(ScalarValue::Utf8(text))).collect())
        }
        ScalarValue::List(array) => {
            let items = array.value(0);
            let item = |at| ScalarValue::try_from_array(&items, at).map(lit);
            Some((0..items.len()).map(item).collect::<Result<_>>()?)
        }
        _ => None,
    })
}
