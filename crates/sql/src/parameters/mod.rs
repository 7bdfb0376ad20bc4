//! The types that a statement's parameters should have, for drivers that ask before they send.
//!
//! Drivers cut a value to fit the type that they are told. So that type comes from our own typing: the
//! statement is typed with a marked constant for each parameter, which like any quoted constant takes
//! the type that it meets, and each such conversion is noted.

mod first_uses;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

use arrow::datatypes::DataType;
use datafusion::{
    common::{ScalarValue, metadata::FieldMetadata},
    error::Result,
    logical_expr,
    sql::sqlparser::ast::{self, Expr, VisitorMut},
};

use self::first_uses::keep_first_uses;
use crate::{names::Names, text::parameter_at, types, typing, walk::WalkMut};

/// Some places want a constant of a certain form: a unit of time, a quantile, a zone.
const EXAMPLES: [&str; 3] = ["day", "1", "UTC"];
const MARK: &str = "parameter";

thread_local! {
    /// Set while a statement is typed for its parameters, which happens on one thread.
    static TRIAL: RefCell<Option<Trial>> = const { RefCell::new(None) };
}

struct Trial {
    example: &'static str,
    /// The parameters that have been converted, and to which types.
    conversions: Vec<(Option<usize>, DataType)>,
}

/// As in PostgreSQL, a parameter has the type that it is first cast to or meets, and is otherwise a
/// text. If that use shows none, or if its value goes into columns, it has the narrowest type that holds
/// all those which it meets. `queries_of` gives the queries that have all the expressions of a statement.
pub(crate) fn infer(
    statement: ast::Statement,
    queries_of: impl Fn(ast::Statement) -> Result<Vec<Box<ast::Query>>>,
    names: &Names,
    types: &mut [Option<DataType>],
) -> Result<()> {
    let learn = |statement, types: &mut [Option<DataType>]| {
        let mut queries = queries_of(statement)?.into_iter();
        queries.try_fold(true, |all, query| learn_from(query, names, types).map(|own| all && own))
    };
    let mut used_once = statement.clone();
    let repeated = keep_first_uses(&mut used_once);
    let is_typed = learn(statement, types)?;
    let mut firsts = vec![None; types.len()];
    if !repeated.is_empty() && learn(used_once, &mut firsts).is_ok() {
        for at in repeated {
            types[at] = firsts[at].take().or(types[at].take());
        }
    }
    for unknown in types.iter_mut().filter(|it| is_typed && it.is_none()) {
        *unknown = Some(DataType::Utf8);
    }
    Ok(())
}

/// Notes the types that the parameters are cast to or meet. Whether the whole query could be typed.
fn learn_from(
    mut query: Box<ast::Query>,
    names: &Names,
    types: &mut [Option<DataType>],
) -> Result<bool> {
    let mut found = Found { types, lists: BTreeSet::new() };
    let _ = query.walk_mut(&mut found);
    let plan = names.plan(query)?;
    let mut as_texts = Vec::new();
    let is_typed = EXAMPLES.into_iter().any(|example| {
        let _ends_the_trial = EndOfTrial;
        TRIAL.set(Some(Trial { example, conversions: Vec::new() }));
        let is_typed = typing::typed(plan.clone(), names.clock).is_ok();
        for (at, to) in TRIAL.take().into_iter().flat_map(|trial| trial.conversions) {
            match to {
                DataType::Utf8 => as_texts.push(at),
                _ => found.learn(at, Some(types::canonical(&to))),
            }
        }
        is_typed
    });
    // A text can be written for any type, so it widens none.
    as_texts.into_iter().for_each(|at| found.learn(at, Some(DataType::Utf8)));
    Ok(is_typed)
}

/// After a panic too, no later statement must be given examples for values that it lacks.
struct EndOfTrial;

impl Drop for EndOfTrial {
    fn drop(&mut self) {
        TRIAL.set(None);
    }
}

/// The constant that stands for the parameter with this name, if its type is being sought.
pub(crate) fn example(name: &str) -> Option<logical_expr::Expr> {
    let text = TRIAL.with_borrow(|trial| Some(trial.as_ref()?.example))?;
    let mark = FieldMetadata::from(BTreeMap::from([(MARK.to_owned(), name.to_owned())]));
    Some(logical_expr::Expr::Literal(text.into(), Some(mark)))
}

/// Whether a value is an [`example`].
pub(crate) fn is_example(value: &logical_expr::Expr) -> bool {
    matches!(value, logical_expr::Expr::Literal(_, Some(mark)) if mark.inner().contains_key(MARK))
}

/// If the value is an [`example`], notes that it is wanted as this type, and gives one that can be.
pub(crate) fn note_conversion(value: logical_expr::Expr, to: &DataType) -> logical_expr::Expr {
    let logical_expr::Expr::Literal(_, Some(mark)) = &value else { return value };
    let Some(name) = mark.inner().get(MARK) else { return value };
    let to = &if types::is_numeric(to) { types::decimal(22, 16) } else { types::as_shown(to) };
    TRIAL.with_borrow_mut(|trial| {
        trial.iter_mut().for_each(|it| it.conversions.push((parameter_at(name), to.clone())));
    });
    if *to == DataType::Utf8 {
        return value;
    }
    logical_expr::lit(ScalarValue::Utf8(to.is_numeric().then(|| "1".into())))
}

struct Found<'a> {
    types: &'a mut [Option<DataType>],
    /// Those that stand in `ANY` or `ALL`.
    lists: BTreeSet<usize>,
}

fn parameter(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
            parameter_at(name)
        }
        _ => None,
    }
}

fn named(name: &ast::DataType) -> Option<DataType> {
    match name {
        ast::DataType::Numeric(_) | ast::DataType::Decimal(_) => Some(types::decimal(22, 16)),
        ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => {
            Some(DataType::new_list(named(item)?, true))
        }
        other => types::named(other).ok(),
    }
}

impl Found<'_> {
    fn learn(&mut self, at: Option<usize>, learnt: Option<DataType>) {
        if let (Some(at), Some(learnt)) = (at, learnt.filter(|learnt| !learnt.is_null())) {
            let is_item = self.lists.contains(&at) && !learnt.is_nested();
            let learnt = if is_item { DataType::new_list(learnt, true) } else { learnt };
            let known = self.types[at].get_or_insert(learnt.clone());
            if let Some(wider) = types::common(known, &learnt) {
                *known = wider;
            }
        }
    }
}

impl VisitorMut for Found<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        if let Some(ast::LimitClause::LimitOffset { limit, offset, .. }) = &query.limit_clause {
            for count in limit.iter().chain(offset.iter().map(|offset| &offset.value)) {
                self.learn(parameter(count), Some(DataType::Int64));
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Cast { expr, data_type, .. } => self.learn(parameter(expr), named(data_type)),
            // As a list of one, it meets the type of the left side.
            Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } => {
                self.lists.extend(parameter(right));
                let list = vec![(**right).clone()];
                *expr = Expr::InList { expr: left.clone(), list, negated: false };
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
