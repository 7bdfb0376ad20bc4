//! The functions that a query may call, and the planning of operators and type names as ours.
//!
//! Only the functions listed here exist. None reads a file, a clock or a random number, so an
//! answer depends on nothing but its query, its time of asking and its snapshot.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use arrow::datatypes::{Field, FieldRef};
use datafusion::{
    common::{DFSchema, config::ConfigOptions},
    error::Result,
    execution::SessionStateDefaults,
    functions_aggregate::{array_agg, grouping, string_agg},
    logical_expr::{
        AggregateUDF, Expr, GetFieldAccess, ScalarUDF, WindowUDF,
        planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawFieldAccessExpr, TypePlanner},
    },
    sql::sqlparser::ast,
};

use crate::{aggregate, scalar, state_tables, types};

/// DataFusion's functions whose meaning is PostgreSQL's, or harmless beside it.
const BORROWED: &str = "array_element array_slice ascii atan atan2 bit_length btrim cbrt \
    character_length concat concat_ws contains cosh ends_with gcd get_field greatest \
    isnan lcm least left lpad ltrim make_array md5 nullif overlay pi radians repeat \
    replace reverse right rpad rtrim sha224 sha256 sha384 sha512 sinh split_part starts_with \
    string_to_array strpos struct substr tanh translate";

const SYNONYMS: [(&str, &str); 8] = [
    ("ceiling", "ceil"),
    ("pow", "power"),
    ("mod", "%"),
    ("current_timestamp", "now"),
    ("statement_timestamp", "now"),
    ("transaction_timestamp", "now"),
    ("ifnull", "coalesce"),
    ("row", "struct"),
];

/// Every function, by each of its names.
pub(crate) struct Functions {
    pub(crate) scalars: BTreeMap<String, Arc<ScalarUDF>>,
    pub(crate) aggregates: BTreeMap<String, Arc<AggregateUDF>>,
    pub(crate) windows: BTreeMap<String, Arc<WindowUDF>>,
    pub(super) planners: Vec<Arc<dyn ExprPlanner>>,
    pub(super) options: ConfigOptions,
}

pub(crate) static FUNCTIONS: LazyLock<Functions> = LazyLock::new(|| {
    let mut scalars = BTreeMap::new();
    let mut borrowed = SessionStateDefaults::default_scalar_functions();
    borrowed.retain(|function| BORROWED.split(' ').any(|name| name == function.name()));
    for function in borrowed.iter().chain(scalar::builtins()).chain([&scalar::untyped("coalesce")])
    {
        for name in function.aliases().iter().map(String::as_str).chain([function.name()]) {
            scalars.insert(name.to_owned(), function.clone());
        }
    }
    for (synonym, name) in SYNONYMS {
        scalars.insert(synonym.to_owned(), scalars[name].clone());
    }
    let theirs =
        [array_agg::array_agg_udaf(), string_agg::string_agg_udaf(), grouping::grouping_udaf()];
    let aggregates = aggregate::functions()
        .chain(theirs)
        .chain([state_tables::merged()])
        .map(|f| (f.name().to_owned(), f));
    let windows = SessionStateDefaults::default_window_functions().into_iter();
    let mut planners: Vec<Arc<dyn ExprPlanner>> = vec![Arc::new(Postgres)];
    planners.extend(SessionStateDefaults::default_expr_planners());
    let mut options = ConfigOptions::new();
    options.sql_parser.enable_subquery_sort_elimination = false;
    Functions {
        scalars,
        aggregates: aggregates.collect(),
        windows: windows.map(|function| (function.name().to_owned(), function)).collect(),
        planners,
        options,
    }
});

impl Functions {
    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        let names = self.scalars.keys().chain(self.aggregates.keys()).chain(self.windows.keys());
        names.map(String::as_str)
    }
}

/// Plans operators and type names as ours.
#[derive(Debug)]
pub(super) struct Postgres;

impl ExprPlanner for Postgres {
    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        _: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        use ast::BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus, StringConcat};
        Ok(match raw.op {
            Plus | Minus | Multiply | Divide | Modulo | StringConcat => {
                PlannerResult::Planned(scalar::call(&raw.op.to_string(), vec![raw.left, raw.right]))
            }
            _ => PlannerResult::Original(raw),
        })
    }

    /// DataFusion would make another aggregate of a subscript of `array_agg`, with another meaning.
    fn plan_field_access(
        &self,
        raw: RawFieldAccessExpr,
        _: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        Ok(match raw.field_access {
            GetFieldAccess::ListIndex { key } => PlannerResult::Planned(
                FUNCTIONS.scalars["array_element"].call(vec![raw.expr, *key]),
            ),
            _ => PlannerResult::Original(raw),
        })
    }

    fn plan_extract(&self, mut arguments: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        arguments.reverse();
        Ok(PlannerResult::Planned(scalar::call("extract", arguments)))
    }
}

impl TypePlanner for Postgres {
    fn plan_type_field(&self, name: &ast::DataType) -> Result<Option<FieldRef>> {
        Ok(Some(Arc::new(Field::new("", types::named(name)?, true))))
    }
}
