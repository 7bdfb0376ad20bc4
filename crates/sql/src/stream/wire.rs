//! A [`RowStream`] as bytes, within those of its fragment.

use arrow::{
    compute::SortOptions,
    datatypes::{Schema, SchemaRef},
};
use bytes::Bytes;
use datafusion::{
    logical_expr::{
        Expr, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition,
        expr::{NullTreatment, WindowFunction, WindowFunctionParams},
        lit,
    },
    prelude::ident,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};
use tallyfold_summary::Statistic;

use super::{RowStream, SortKey, Top, WindowPass, column_name, positional, types_of};
use crate::{
    Measure, aggregate,
    names::FUNCTIONS,
    statistic_of,
    wire::{decode_expressions, encode_expressions, malformed},
};

const UNITS: [WindowFrameUnits; 3] =
    [WindowFrameUnits::Rows, WindowFrameUnits::Range, WindowFrameUnits::Groups];

/// Each list of expressions is encoded by itself, against the columns that it reads.
#[derive(Serialize, Deserialize)]
struct StreamForm {
    columns: Bytes,
    passes: Vec<Bytes>,
    partition_columns: Vec<usize>,
    order: Vec<KeyForm>,
    top: Option<Top>,
}

/// A position, whether it is descending, and whether NULL comes first.
type KeyForm = (usize, bool, bool);

#[derive(Serialize, Deserialize)]
struct PassForm {
    order: Vec<KeyForm>,
    /// So many of the first keys of `order` are the `PARTITION BY`, and so many more the `ORDER BY`.
    partition_keys: usize,
    order_keys: usize,
    calls: Vec<CallForm>,
    filter: Bytes,
    outputs: Bytes,
    measures: Option<(Vec<Statistic>, Bytes)>,
}

#[derive(Serialize, Deserialize)]
struct CallForm {
    name: String,
    /// If it is one of our aggregates.
    statistic: Option<Statistic>,
    arguments: Bytes,
    filter: Bytes,
    ignores_nulls: Option<bool>,
    units: usize,
    frame: [BoundForm; 2],
}

/// An offset is a list of one constant.
#[derive(Serialize, Deserialize)]
enum BoundForm {
    Preceding(Bytes),
    CurrentRow,
    Following(Bytes),
}

pub(crate) fn encode(stream: &RowStream, table: &Schema, out: &mut Writer) -> Result<()> {
    let passes = stream.passes.iter().zip(stream.schemas(table)?);
    out.bytes(&to_bytes(&StreamForm {
        columns: encode_expressions(&stream.columns, table)?,
        passes: passes.map(|(pass, input)| encode_pass(pass, &input)).collect::<Result<_>>()?,
        partition_columns: stream.partition_columns.clone(),
        order: encode_order(&stream.order),
        top: stream.top,
    }));
    Ok(())
}

pub(crate) fn decode(input: &mut Reader, table: &SchemaRef) -> Result<RowStream> {
    let StreamForm { columns, passes: encoded, partition_columns, order, top } =
        from_bytes(input.bytes()?)?;
    let columns = decode_expressions(&columns, table.clone())?;
    let mut schema = positional(types_of(&columns, table)?);
    let mut passes = Vec::new();
    for bytes in encoded {
        let pass = decode_pass(&bytes, &schema)?;
        schema = pass.output_schema(&schema)?;
        passes.push(pass);
    }
    if partition_columns.iter().any(|&at| at >= columns.len())
        || top.is_some_and(|top| top.keys > order.len())
    {
        return Err(malformed());
    }
    Ok(RowStream { columns, passes, partition_columns, order: decode_order(order, &schema)?, top })
}

pub(crate) fn encode_pass(pass: &WindowPass, input: &Schema) -> Result<Bytes> {
    let windowed = pass.windowed_schema(input)?;
    let calls = Vec::from_iter(pass.calls.iter().filter_map(|call| match call {
        Expr::WindowFunction(call) => Some(&**call),
        _ => None,
    }));
    let measures = pass.measures.as_ref().map(|measures| {
        let (statistics, arguments): (_, Vec<_>) =
            measures.iter().map(|it| (it.statistic.clone(), it.argument.clone())).unzip();
        encode_expressions(&arguments, &windowed).map(|arguments| (statistics, arguments))
    });
    Ok(to_bytes(&PassForm {
        order: encode_order(&pass.order),
        partition_keys: calls[0].params.partition_by.len(),
        order_keys: calls[0].params.order_by.len(),
        calls: calls.iter().map(|call| encode_call(call, input)).collect::<Result<_>>()?,
        filter: encode_expressions(&pass.filter, &windowed)?,
        outputs: encode_expressions(&pass.outputs, &windowed)?,
        measures: measures.transpose()?,
    }))
}

pub(crate) fn decode_pass(bytes: &[u8], input: &SchemaRef) -> Result<WindowPass> {
    let form: PassForm = from_bytes(bytes)?;
    let order = decode_order(form.order, input)?;
    let (partition, rest) = order.split_at_checked(form.partition_keys).ok_or_else(malformed)?;
    let ordered = rest.get(..form.order_keys).ok_or_else(malformed)?;
    let calls = form.calls.into_iter().map(|call| decode_call(call, partition, ordered, input));
    let calls = calls.collect::<Result<Vec<_>>>()?;
    if calls.is_empty() {
        return Err(malformed());
    }
    let mut pass =
        WindowPass { order, calls, filter: Vec::new(), outputs: Vec::new(), measures: None };
    let windowed = pass.windowed_schema(input)?;
    pass.filter = decode_expressions(&form.filter, windowed.clone())?;
    pass.outputs = decode_expressions(&form.outputs, windowed.clone())?;
    if let Some((statistics, arguments)) = form.measures {
        let measures = statistics.into_iter().zip(decode_expressions(&arguments, windowed)?);
        let measures = measures.map(|(statistic, argument)| Measure { statistic, argument });
        pass.measures = Some(measures.collect());
    }
    Ok(pass)
}

fn encode_call(
    WindowFunction { fun, params }: &WindowFunction,
    input: &Schema,
) -> Result<CallForm> {
    let WindowFrame { units, start_bound, end_bound, .. } = &params.window_frame;
    let bound = |bound: &WindowFrameBound| -> Result<_> {
        let constant = |offset| encode_expressions(&[lit(Clone::clone(offset))], input);
        Ok(match bound {
            WindowFrameBound::Preceding(offset) => BoundForm::Preceding(constant(offset)?),
            WindowFrameBound::CurrentRow => BoundForm::CurrentRow,
            WindowFrameBound::Following(offset) => BoundForm::Following(constant(offset)?),
        })
    };
    let statistic = match fun {
        WindowFunctionDefinition::AggregateUDF(function) => statistic_of(function).cloned(),
        WindowFunctionDefinition::WindowUDF(_) => None,
    };
    Ok(CallForm {
        name: fun.name().into(),
        statistic,
        arguments: encode_expressions(&params.args, input)?,
        filter: encode_expressions(&Vec::from_iter(params.filter.as_deref().cloned()), input)?,
        ignores_nulls: params.null_treatment.map(|it| it == NullTreatment::IgnoreNulls),
        units: UNITS.iter().position(|it| it == units).ok_or_else(Error::met_a_bug)?,
        frame: [bound(start_bound)?, bound(end_bound)?],
    })
}

fn decode_call(
    form: CallForm,
    partition: &[SortKey],
    order: &[SortKey],
    input: &SchemaRef,
) -> Result<Expr> {
    let fun = match (form.statistic, FUNCTIONS.windows.get(&form.name)) {
        (Some(statistic), _) => aggregate::named(&form.name, statistic).map(Into::into),
        (None, Some(function)) => Some(function.clone().into()),
        (None, None) => FUNCTIONS.aggregates.get(&form.name).cloned().map(Into::into),
    };
    let constant = |bytes: &[u8]| {
        let exprs = decode_expressions(bytes, input.clone())?;
        exprs.first().and_then(Expr::as_literal).cloned().ok_or_else(malformed)
    };
    let [start, end] = form.frame.map(|bound| match bound {
        BoundForm::Preceding(offset) => constant(&offset).map(WindowFrameBound::Preceding),
        BoundForm::CurrentRow => Ok(WindowFrameBound::CurrentRow),
        BoundForm::Following(offset) => constant(&offset).map(WindowFrameBound::Following),
    });
    let units = *UNITS.get(form.units).ok_or_else(malformed)?;
    let sorted = |&(at, by): &SortKey| ident(column_name(at)).sort(!by.descending, by.nulls_first);
    let params = WindowFunctionParams {
        args: decode_expressions(&form.arguments, input.clone())?,
        partition_by: partition.iter().map(|&(at, _)| ident(column_name(at))).collect(),
        order_by: order.iter().map(sorted).collect(),
        window_frame: WindowFrame::new_bounds(units, start?, end?),
        filter: decode_expressions(&form.filter, input.clone())?.pop().map(Box::new),
        null_treatment: form.ignores_nulls.map(|ignores| match ignores {
            true => NullTreatment::IgnoreNulls,
            false => NullTreatment::RespectNulls,
        }),
        distinct: false,
    };
    Ok(WindowFunction { fun: fun.ok_or_else(malformed)?, params }.into())
}

fn encode_order(order: &[SortKey]) -> Vec<KeyForm> {
    order.iter().map(|&(at, by)| (at, by.descending, by.nulls_first)).collect()
}

/// Also refuses rows without columns, which cannot be sorted.
fn decode_order(order: Vec<KeyForm>, rows: &Schema) -> Result<Vec<SortKey>> {
    let width = rows.fields().len();
    if width == 0 || order.iter().any(|&(at, ..)| at >= width) {
        return Err(malformed());
    }
    let key = |(at, descending, nulls_first)| (at, SortOptions::new(descending, nulls_first));
    Ok(order.into_iter().map(key).collect())
}

fn to_bytes(form: &impl Serialize) -> Bytes {
    postcard::to_stdvec(form).expect("a form is plain data").into()
}

fn from_bytes<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| malformed())
}
