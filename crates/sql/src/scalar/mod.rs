//! Operators and functions with PostgreSQL's meaning, where DataFusion's have another.
//!
//! DataFusion lets integers wrap, truncates when it casts, and turns timestamps into nanoseconds.
//! So arithmetic, casts and time are functions of our own from the moment that SQL is read, and
//! mean the same in a constant, on a worker and at the gateway. Each is one [`Builtin`]: a rule for
//! types and a kernel. No kernel yields any NaN but the one that sorts last.

mod arithmetic;
mod arrays;
mod bytes;
mod cast;
pub(crate) mod catalog;
mod decimal;
mod folds;
mod format;
mod key_range;
mod math;
mod nested;
mod number_template;
mod numeric;
mod output;
mod regex;
mod seeded_hash;
mod sort_key;
mod string;
mod text_template;
mod time;
mod untyped;

use std::{
    hash::{Hash, Hasher},
    sync::{Arc, LazyLock},
};

pub(crate) use arithmetic::ROUNDED_SCALE;
use arrow::{
    array::{Array, ArrayRef, AsArray, PrimitiveArray},
    datatypes::{ArrowPrimitiveType, DataType, Field, FieldRef},
    error::ArrowError,
};
pub(crate) use cast::{NUMERIC_ARRAY, convert, relabel};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{
        ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
        Signature, TypeSignature, Volatility,
    },
};
pub(crate) use decimal::{
    parse as parse_decimal, power_of_ten, rescale, shortened as shortened_decimal,
    shortened_operand,
};
pub use format::as_text;
pub(crate) use number_template::places_of_template;
pub use output::client_text;
use output::output_text;
pub(crate) use seeded_hash::SEEDED_HASH;
use time::calendar;
pub(crate) use time::{
    bucket::DEFAULT_ORIGIN, calendar::shift, interval::plain as plain_interval,
    local::shift_in_zone, to_char::shows_zone, unit::named as unit_named,
};
pub(crate) use untyped::untyped;

use crate::{
    error::{bad_sql, bad_value},
    misfits::VALUE_OR_NULL,
    types::{TIMESTAMP, canonical, type_name, with_timestamps},
};

type Evaluated<T = ArrayRef> = std::result::Result<T, ArrowError>;

/// One operator or function.
#[derive(Debug)]
struct Builtin {
    name: &'static str,
    /// From the arguments' types, and the last one's value if it is a constant: the types to which
    /// they are converted, and the result's. `None` if it does not apply to them.
    types: fn(&[DataType], Option<&ScalarValue>) -> Option<Typed>,
    kernel: fn(&Call) -> Evaluated,
}

type Typed = (Vec<DataType>, DataType);

/// Encoded fragments name a builtin by its position here, and a waiting `DELETE` is stored so. New ones go last.
static BUILTINS: LazyLock<Vec<Arc<ScalarUDF>>> = LazyLock::new(|| {
    let lists = [
        cast::BUILTINS,
        arithmetic::BUILTINS,
        time::BUILTINS,
        math::BUILTINS,
        format::BUILTINS,
        time::extract::BUILTINS,
        string::BUILTINS,
        regex::BUILTINS,
        output::BUILTINS,
        bytes::BUILTINS,
        nested::BUILTINS,
        sort_key::BUILTINS,
        time::template::BUILTINS,
        time::bucket::BUILTINS,
        numeric::BUILTINS,
        catalog::BUILTINS,
        time::local::BUILTINS,
        time::fields::BUILTINS,
        arrays::BUILTINS,
        number_template::BUILTINS,
        text_template::BUILTINS,
        folds::BUILTINS,
        key_range::BUILTINS,
        seeded_hash::BUILTINS,
        time::to_char::BUILTINS,
        time::periods::BUILTINS,
        arrays::POSITION,
        arithmetic::PRODUCT_AS,
        arrays::COMPARISON,
        cast::NEAREST_REAL,
        arithmetic::EXACT_PRODUCT,
        cast::TO_NUMERIC_ARRAY,
        cast::VALUE_OR_NULL,
    ];
    let builtins = lists.into_iter().flatten();
    builtins.map(|builtin| Arc::new(ScalarUDF::from(Function(builtin)))).collect()
});

/// The signature of a function that checks its own arguments.
pub(crate) static ANY_ARGUMENTS: LazyLock<Signature> = LazyLock::new(|| {
    let any = vec![TypeSignature::Nullary, TypeSignature::VariadicAny];
    Signature::one_of(any, Volatility::Immutable)
});

pub(crate) fn builtins() -> &'static [Arc<ScalarUDF>] {
    &BUILTINS
}

pub(crate) fn is_builtin(function: &ScalarUDF) -> bool {
    function.inner().downcast_ref::<Function>().is_some()
}

/// Whether it calls a builtin that version 12 lacks.
pub(crate) fn is_since_version_13(node: &Expr) -> bool {
    matches!(node, Expr::ScalarFunction(call) if matches!(call.name(), "compares with any" | "nearest real" | "exact product" | VALUE_OR_NULL))
}

/// A call of the builtin with this name.
pub(crate) fn call(name: &str, arguments: Vec<Expr>) -> Expr {
    let function = BUILTINS.iter().find(|function| function.name() == name);
    function.expect("the name of a builtin").call(arguments)
}

/// The array of a group's filled buckets. It is not listed among the builtins, so no query or fragment can name it.
pub(crate) fn gap_buckets(arguments: Vec<Expr>) -> Expr {
    ScalarUDF::from(Function(time::bucket::gaps::GAP_BUCKETS)).call(arguments)
}

/// `date_bin(width, time, origin)`, with the width and the origin in microseconds.
pub fn date_bin(width_micros: i64, time: Expr, origin_micros: i64) -> Expr {
    let (days, micros) = (width_micros / calendar::DAY, width_micros % calendar::DAY);
    let width = ScalarValue::new_interval_mdn(0, days as i32, micros * 1000);
    let origin = ScalarValue::TimestampMicrosecond(Some(origin_micros), None);
    call("date_bin", vec![Expr::Literal(width, None), time, Expr::Literal(origin, None)])
}

/// `CAST(value AS to)`. The type travels as a NULL of that type.
pub(crate) fn cast(value: Expr, to: &DataType) -> Result<Expr> {
    Ok(call("cast", vec![value, Expr::Literal(ScalarValue::try_from(to)?, None)]))
}

/// The types that a builtin wants its arguments in.
pub(crate) fn operand_types(function: &ScalarUDF, given: &[DataType]) -> Result<Vec<DataType>> {
    match function.inner().downcast_ref::<Function>() {
        Some(builtin) => Ok(builtin.types(given, None)?.0),
        None => Ok(given.to_vec()),
    }
}

/// A rule for types that converts every argument to what is listed, if SQL does so unasked.
fn takes(given: &[DataType], wanted: &[DataType], result: DataType) -> Option<Typed> {
    let fits = |(given, wanted): (&DataType, &DataType)| {
        let raised = crate::types::common(given, wanted);
        *given == DataType::Utf8 || raised.as_ref() == Some(wanted)
    };
    let all_fit = given.len() == wanted.len() && given.iter().zip(wanted).all(fits);
    all_fit.then(|| (wanted.to_vec(), result))
}

/// The value, or the one NaN that stands for all of them.
fn canonical_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value }
}

/// What a kernel is given. A constant is held as one row.
struct Call {
    operands: Vec<ArrayRef>,
    rows: usize,
    result: DataType,
}

impl Call {
    fn operand_type(&self, at: usize) -> &DataType {
        self.operands[at].data_type()
    }

    /// An operand with a value for each row.
    fn array(&self, at: usize) -> Evaluated {
        let operand = &self.operands[at];
        if operand.len() == self.rows {
            return Ok(operand.clone());
        }
        Ok(ScalarValue::try_from_array(operand, 0)?.to_array_of_size(self.rows)?)
    }

    fn primitive<T: ArrowPrimitiveType>(&self, at: usize) -> Evaluated<PrimitiveArray<T>> {
        Ok(self.array(at)?.as_primitive::<T>().clone())
    }

    /// The array that holds an operand's value for a row, and the value's position in it.
    fn cell(&self, at: usize, row: usize) -> (&ArrayRef, usize) {
        let operand = &self.operands[at];
        (operand, if operand.len() == self.rows { row } else { 0 })
    }

    fn is_null(&self, at: usize, row: usize) -> bool {
        let (values, position) = self.cell(at, row);
        values.is_null(position)
    }

    fn has_null(&self, row: usize) -> bool {
        (0..self.operands.len()).any(|at| self.is_null(at, row))
    }

    fn text(&self, at: usize, row: usize) -> &str {
        let (values, position) = self.cell(at, row);
        values.as_string::<i32>().value(position)
    }

    fn bytes(&self, at: usize, row: usize) -> &[u8] {
        let (values, position) = self.cell(at, row);
        values.as_binary::<i32>().value(position)
    }

    fn number<T: ArrowPrimitiveType>(&self, at: usize, row: usize) -> T::Native {
        let (values, position) = self.cell(at, row);
        values.as_primitive::<T>().value(position)
    }

    /// Computes each row's result, which is NULL wherever an operand is.
    fn by_row<A: Array + FromIterator<Option<T>> + 'static, T>(
        &self,
        mut apply: impl FnMut(usize) -> Evaluated<Option<T>>,
    ) -> Evaluated {
        let results =
            (0..self.rows).map(|row| if self.has_null(row) { Ok(None) } else { apply(row) });
        Ok(Arc::new(results.collect::<Evaluated<A>>()?))
    }

    /// A text operand that says what to do, such as a unit.
    fn setting(&self, at: usize) -> Evaluated<&str> {
        match self.operands[at].as_string::<i32>().iter().collect::<Vec<_>>()[..] {
            [Some(text)] => Ok(text),
            _ => Err(bad_value("a unit, format or time zone must be a constant")),
        }
    }

    fn map<A: ArrowPrimitiveType, R: ArrowPrimitiveType>(
        &self,
        at: usize,
        apply: impl Fn(A::Native) -> Evaluated<R::Native>,
    ) -> Evaluated {
        let results = self.primitive::<A>(at)?.try_unary::<_, R, _>(apply)?;
        Ok(Arc::new(results.with_data_type(self.result.clone())))
    }

    /// Applies a function of the first two operands.
    fn zip<A: ArrowPrimitiveType, B: ArrowPrimitiveType, R: ArrowPrimitiveType>(
        &self,
        apply: impl Fn(A::Native, B::Native) -> Evaluated<R::Native>,
    ) -> Evaluated {
        let (left, right) = (self.primitive::<A>(0)?, self.primitive::<B>(1)?);
        let results = arrow::compute::try_binary::<_, _, _, R>(&left, &right, apply)?;
        Ok(Arc::new(results.with_data_type(self.result.clone())))
    }
}

/// A builtin as DataFusion sees it.
#[derive(Debug)]
struct Function(&'static Builtin);

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.0.name == other.0.name
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.name.hash(state);
    }
}

impl Function {
    fn types(&self, given: &[DataType], last: Option<&ScalarValue>) -> Result<Typed> {
        let given: Vec<_> = match self.0.name {
            "cast" | "relabel" => given.to_vec(),
            _ => given.iter().map(|it| with_timestamps(&canonical(it), &TIMESTAMP)).collect(),
        };
        (self.0.types)(&given, last).ok_or_else(|| {
            let names: Vec<_> = given.iter().map(type_name).collect();
            bad_sql(format!("\"{}\" does not apply to ({})", self.0.name, names.join(", ")))
        })
    }
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.0.name
    }

    /// DataFusion tells expressions apart by this name, and by default leaves types out of it.
    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        let arguments: Vec<_> = arguments.iter().map(Expr::to_string).collect();
        Ok(format!("{}({})", self.0.name, arguments.join(", ")))
    }

    fn signature(&self) -> &Signature {
        &ANY_ARGUMENTS
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        Ok(self.types(given, None)?.1)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let given: Vec<_> = args.arg_fields.iter().map(|field| field.data_type().clone()).collect();
        let (_, result) = self.types(&given, args.scalar_arguments.last().copied().flatten())?;
        Ok(Arc::new(Field::new(self.0.name, result, true)))
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let given: Vec<_> = args.args.iter().map(ColumnarValue::data_type).collect();
        let constant = args.args.iter().all(|value| matches!(value, ColumnarValue::Scalar(_)));
        let mut operands = Vec::with_capacity(given.len());
        for (value, wanted) in args.args.iter().zip(self.types(&given, None)?.0) {
            let array = match value {
                ColumnarValue::Array(array) => array.clone(),
                ColumnarValue::Scalar(scalar) => scalar.to_array()?,
            };
            let is_ready = *array.data_type() == wanted;
            operands.push(if is_ready { array } else { convert(&array, &wanted)? });
        }
        let rows = if constant { 1 } else { args.number_rows };
        let call = Call { operands, rows, result: args.return_type().clone() };
        let results = (self.0.kernel)(&call)?;
        Ok(match constant {
            true => ColumnarValue::Scalar(ScalarValue::try_from_array(&results, 0)?),
            false => ColumnarValue::Array(results),
        })
    }
}
