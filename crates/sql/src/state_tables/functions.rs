//! The aggregate `merged`, and the function that finishes a statistic from its stored columns.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    error::{DataFusionError, Result},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, Expr, ScalarFunctionArgs,
        ScalarUDF, ScalarUDFImpl, Signature, function::AccumulatorArgs,
    },
};

use crate::{
    Statistic,
    error::{bad_sql, carry},
    scalar::ANY_ARGUMENTS,
};

pub(crate) const MERGED: &str = "merged";

/// `merged(column [, fraction])`: what a view's column would be if the groups that meet in one row were one group.
/// Planning replaces each call, so it never runs.
pub(crate) fn merged() -> Arc<AggregateUDF> {
    Arc::new(Merged.into())
}

pub(super) fn misuse() -> DataFusionError {
    bad_sql(
        "\"merged\" takes an aggregated column of a view, and for a quantile perhaps another fraction. Its query \
         may only filter and group by the view's keys, and its other aggregates must be mergeable too",
    )
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Merged;

impl AggregateUDFImpl for Merged {
    fn name(&self) -> &str {
        MERGED
    }

    fn signature(&self) -> &Signature {
        &ANY_ARGUMENTS
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        given.first().cloned().ok_or_else(misuse)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Err(misuse())
    }
}

/// A statistic of values of some type, from its merged stored columns.
pub(crate) fn finish(statistic: Statistic, input: DataType, columns: Vec<Expr>) -> Expr {
    ScalarUDF::from(Finish { statistic, input }).call(columns)
}

/// The statistic of a function that [`finish`] has made.
pub(crate) fn finished_statistic(function: &ScalarUDF) -> Option<&Statistic> {
    Some(&function.inner().downcast_ref::<Finish>()?.statistic)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Finish {
    statistic: Statistic,
    input: DataType,
}

impl ScalarUDFImpl for Finish {
    fn name(&self) -> &str {
        "finish"
    }

    fn signature(&self) -> &Signature {
        &ANY_ARGUMENTS
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        self.statistic.result_type(&self.input).map_err(carry)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns =
            call.args.iter().map(|it| it.to_array(call.number_rows)).collect::<Result<Vec<_>>>()?;
        Ok(self.statistic.finish_stored(&self.input, &columns).map_err(carry)?.into())
    }
}
