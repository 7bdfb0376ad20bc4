//! A fragment as bytes: what every worker is sent, and what its caches are keyed by.
//!
//! Columns and our own functions go by number, so a dashboard's fragment takes tens of bytes.
//! Equal fragments have equal bytes.

use arrow::{
    compute::SortOptions,
    datatypes::{DataType, Schema, SchemaRef},
};
use bytes::Bytes;
use datafusion::{
    common::{DFSchema, ScalarValue},
    logical_expr::{Case, Expr, ExprSchemable, Like, Operator, binary_expr, lit},
    prelude::ident,
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Catalog, Code, Error, Result, Table, TableId};

use crate::{
    Fragment, GroupPushdown, GroupingSet, Measure, RowSet, Shape, error_of,
    listed::{Listed, MOST_FIELDS, Nulls},
    lookup::{Lookup, Output, Side, SideName},
    names::FUNCTIONS,
    scalar, stream,
    types::{INTERVAL, TIMESTAMP},
};

const VERSION: u8 = 2;
const DEEPEST: usize = 256;

/// A longer fragment may have so many nodes that decoding it would hold up other tasks.
const SHORT_BYTES: usize = 2 << 10;

const GROUPS: u8 = 0;
const ROWS: u8 = 1;
const STREAM: u8 = 2;
/// The sets follow this byte, and then the shape.
const GROUPING_SETS: u8 = 15;

// The first byte of an expression. The last four have a position added to them.
const NOT: u8 = 0;
const IS_NULL: u8 = 1;
const IS_NOT_NULL: u8 = 2;
const CASE: u8 = 3;
const IN_LIST: u8 = 4;
const LIKE: u8 = 5;
const FUNCTION: u8 = 6;
const DECIMAL: u8 = 7;
const OTHER_LITERAL: u8 = 8;
const FAR_COLUMN: u8 = 9;
const LISTED: u8 = 14;
const LOOKUP: u8 = 15;
const LITERAL: u8 = 16;
const OPERATOR: u8 = 32;
const BUILTIN: u8 = 64;
const COLUMN: u8 = 128;

const TYPES: [DataType; 8] = {
    use DataType::*;
    [Boolean, Int32, Int64, Float64, Utf8, Date32, TIMESTAMP, INTERVAL]
};

const OPERATORS: [Operator; 15] = {
    use Operator::*;
    [
        Eq,
        NotEq,
        Lt,
        LtEq,
        Gt,
        GtEq,
        And,
        Or,
        IsDistinctFrom,
        IsNotDistinctFrom,
        BitwiseAnd,
        BitwiseOr,
        BitwiseXor,
        BitwiseShiftLeft,
        BitwiseShiftRight,
    ]
};

impl Fragment {
    /// Whether decoding so many bytes may take more than a few milliseconds.
    pub fn is_slow_to_decode(bytes: usize) -> bool {
        bytes > SHORT_BYTES
    }

    /// The bytes that [`crate::Planner::decode`] reads.
    pub fn encode(&self, table: &Table) -> Result<Bytes> {
        let (rows, output) = (table.spec.arrow_schema(), self.output_schema(table)?);
        let mut to = Encoder { out: Writer::new(), schema: &rows };
        to.out.u8(VERSION);
        to.out.varint(self.table.0.into());
        to.list(&self.filter)?;
        to.grouping_sets(&self.grouping_sets);
        match &self.shape {
            Shape::Groups { keys, measures } => {
                to.out.u8(GROUPS);
                to.list(keys)?;
                to.out.varint(measures.len() as u64);
                for Measure { statistic, argument } in measures {
                    to.out
                        .bytes(&postcard::to_stdvec(statistic).expect("a statistic is plain data"));
                    to.expr(argument)?;
                }
            }
            Shape::Rows { columns, order, limit } => {
                to.out.u8(ROWS);
                to.list(columns)?;
                to.out.varint(order.len() as u64);
                for &(at, SortOptions { descending, nulls_first }) in order {
                    to.out.varint(
                        (at as u64) << 2 | u64::from(descending) << 1 | u64::from(nulls_first),
                    );
                }
                to.out.varint(*limit as u64);
            }
            Shape::Stream(stream) => {
                to.out.u8(STREAM);
                stream::wire::encode(stream, &rows, &mut to.out)?;
            }
        }
        if !self.pushdown.is_open() {
            to.schema = &output;
            to.pushdown(&self.pushdown)?;
        }
        Ok(to.out.into_bytes().into())
    }
}

/// Whether an expression over such columns has a wire form.
pub(crate) fn can_send(expr: &Expr, schema: &Schema) -> bool {
    let mut to = Encoder { out: Writer::new(), schema };
    to.expr(expr).is_ok_and(|()| {
        let bytes = to.out.into_bytes();
        Decoder { input: Reader::new(&bytes), schema: schema.clone().into() }.expr(0).is_ok()
    })
}

/// Expressions over such columns, for [`decode_expressions`].
pub(crate) fn encode_expressions(exprs: &[Expr], schema: &Schema) -> Result<Bytes> {
    let mut to = Encoder { out: Writer::new(), schema };
    to.list(exprs)?;
    Ok(to.out.into_bytes().into())
}

pub(crate) fn decode_expressions(bytes: &[u8], schema: SchemaRef) -> Result<Vec<Expr>> {
    Decoder { input: Reader::new(bytes), schema }.list(0)
}

struct Encoder<'a> {
    out: Writer,
    schema: &'a Schema,
}

impl Encoder<'_> {
    fn grouping_sets(&mut self, sets: &[GroupingSet]) {
        if !sets.is_empty() {
            self.out.u8(GROUPING_SETS);
            self.out.varint(sets.len() as u64);
        }
        for GroupingSet { left_out } in sets {
            self.out.varint(left_out.len() as u64);
            left_out.iter().for_each(|&at| self.out.varint(at as u64));
        }
    }

    fn pushdown(&mut self, GroupPushdown { having, order, limit }: &GroupPushdown) -> Result<()> {
        self.list(having)?;
        self.list(order.iter().map(|(value, _)| value))?;
        for (_, by) in order {
            self.out.u8(u8::from(by.descending) << 1 | u8::from(by.nulls_first));
        }
        self.out.varint(limit.map_or(0, |limit| (limit as u64).saturating_add(1)));
        Ok(())
    }

    fn list<'a>(&mut self, exprs: impl IntoIterator<Item = &'a Expr>) -> Result<()> {
        let exprs: Vec<_> = exprs.into_iter().collect();
        self.out.varint(exprs.len() as u64);
        exprs.into_iter().try_for_each(|expr| self.expr(expr))
    }

    fn node(&mut self, header: &[u8], operands: &[&Expr]) -> Result<()> {
        self.out.raw(header);
        operands.iter().try_for_each(|operand| self.expr(operand))
    }

    #[recursive::recursive]
    fn expr(&mut self, expr: &Expr) -> Result<()> {
        let refuse =
            || Error::new(Code::Unsupported, format!("{expr} cannot be sent to a table's rows"));
        match expr {
            Expr::Column(column) => {
                let at = self.schema.index_of(&column.name).ok();
                match at.ok_or_else(refuse)? {
                    at @ ..128 => self.out.u8(COLUMN + at as u8),
                    at => {
                        self.out.u8(FAR_COLUMN);
                        self.out.varint(at as u64);
                    }
                }
                Ok(())
            }
            Expr::Literal(value, _) => self.literal(value),
            Expr::Not(value) => self.node(&[NOT], &[value]),
            Expr::IsNull(value) => self.node(&[IS_NULL], &[value]),
            Expr::IsNotNull(value) => self.node(&[IS_NOT_NULL], &[value]),
            Expr::BinaryExpr(binary) => {
                let at = OPERATORS.iter().position(|&op| op == binary.op).ok_or_else(refuse)?;
                self.node(&[OPERATOR + at as u8], &[&binary.left, &binary.right])
            }
            Expr::Case(Case { expr: None, when_then_expr, else_expr }) => {
                self.out.u8(CASE);
                let branches = when_then_expr.iter().flat_map(|(when, then)| [&**when, &**then]);
                self.list(branches.chain(else_expr.as_deref()))
            }
            Expr::InList(among) => {
                self.node(&[IN_LIST, among.negated.into()], &[&among.expr])?;
                self.list(&among.list)
            }
            Expr::Like(like @ Like { escape_char: None, case_insensitive: false, .. }) => {
                self.node(&[LIKE, like.negated.into()], &[&like.expr, &like.pattern])
            }
            _ if let Some((lookup, arguments)) = Lookup::of(expr) => self.lookup(lookup, arguments),
            _ if let Some((listed, values)) = Listed::of(expr) => {
                self.out.raw(&[LISTED, (listed.nulls == Nulls::AreUnknown).into()]);
                self.out.bytes(listed.rows.encoded());
                self.list(values)
            }
            Expr::ScalarFunction(call) => {
                // The builtins for which no first byte is left go by name.
                let mut numbered = scalar::builtins().iter().take((COLUMN - BUILTIN).into());
                match numbered.position(|builtin| *builtin == call.func) {
                    Some(at) => self.out.u8(BUILTIN + at as u8),
                    None if FUNCTIONS.scalars.get(call.name()) == Some(&call.func) => {
                        self.out.u8(FUNCTION);
                        self.out.bytes(call.name().as_bytes());
                    }
                    None => return Err(refuse()),
                }
                self.list(&call.args)
            }
            _ => Err(refuse()),
        }
    }

    fn lookup(&mut self, lookup: &Lookup, arguments: &[Expr]) -> Result<()> {
        let SideName::Known(version) = lookup.side.name else {
            return Err(Error::new(Code::Unsupported, "a join's small side has yet to be read"));
        };
        self.out.u8(LOOKUP);
        let head = (version, lookup.keys, lookup.output);
        self.out.bytes(&postcard::to_stdvec(&head).expect("it is plain data"));
        self.list(arguments)?;
        // The side's types travel as a NULL of each.
        let nulls = lookup.side.types.iter().map(|it| ScalarValue::try_from(it).map(lit));
        self.list(&nulls.collect::<Result<Vec<_>, _>>().map_err(error_of)?)?;

        // Columns are written by position, so the types of the residual's do not matter here.
        let pair = lookup.pair_schema(&vec![DataType::Null; arguments.len()]);
        let mut residual =
            Encoder { out: std::mem::replace(&mut self.out, Writer::new()), schema: &pair };
        let outcome = residual.list(&lookup.residual);
        self.out = residual.out;
        outcome
    }

    fn literal(&mut self, value: &ScalarValue) -> Result<()> {
        let data_type = value.data_type();
        match (TYPES.iter().position(|common| *common == data_type), &data_type) {
            (Some(at), _) => self.out.u8(LITERAL + at as u8),
            (_, &DataType::Decimal128(precision, scale)) => {
                self.out.raw(&[DECIMAL, precision, scale as u8])
            }
            _ => {
                self.out.u8(OTHER_LITERAL);
                self.out.bytes(data_type.to_string().as_bytes());
            }
        }
        self.out.column(&value.to_array().map_err(error_of)?)
    }
}

pub(crate) fn decode(bytes: &[u8], catalog: &Catalog) -> Result<Fragment> {
    let mut input = Reader::new(bytes);
    let version = input.u8()?;
    if version != VERSION {
        return Err(Error::corrupt(format!("a fragment has version {version}, not {VERSION}")));
    }
    let id = TableId(input.varint()?.try_into().map_err(|_| malformed())?);
    let table = catalog.tables.get(&id);
    let table =
        table.ok_or_else(|| Error::new(Code::UnknownTable, format!("there is no table {id}")))?;
    let mut from = Decoder { input, schema: table.spec.arrow_schema() };
    let filter = from.list(0)?;
    let (grouping_sets, tag) = match from.input.u8()? {
        GROUPING_SETS => (from.grouping_sets()?, from.input.u8()?),
        tag => (Vec::new(), tag),
    };
    let shape = match tag {
        GROUPS => {
            let keys = from.list(0)?;
            let measures = (0..from.input.count()?).map(|_| {
                let statistic =
                    postcard::from_bytes(from.input.bytes()?).map_err(|_| malformed())?;
                Ok(Measure { statistic, argument: from.expr(0)? })
            });
            Shape::Groups { keys, measures: measures.collect::<Result<_>>()? }
        }
        ROWS => {
            let columns = from.list(0)?;
            let order = (0..from.input.count()?).map(|_| match from.input.varint()? {
                key if key >> 2 < columns.len() as u64 => {
                    Ok((key as usize >> 2, SortOptions::new(key & 2 != 0, key & 1 != 0)))
                }
                _ => Err(malformed()),
            });
            let order = order.collect::<Result<_>>()?;
            Shape::Rows { columns, order, limit: from.input.varint()? as usize }
        }
        STREAM => Shape::Stream(stream::wire::decode(&mut from.input, &from.schema)?.into()),
        _ => return Err(malformed()),
    };
    if !grouping_sets.iter().all(|set| fits(set, &shape)) {
        return Err(malformed());
    }
    let mut fragment = Fragment { grouping_sets, ..Fragment::new(id, filter, shape) };
    let has_keys = matches!(&fragment.shape, Shape::Groups { keys, .. } if !keys.is_empty());
    if has_keys && from.input.remaining() > 0 {
        from.schema = fragment.output_schema(table)?;
        fragment.pushdown = from.pushdown()?;
    }
    from.input.finish().map(|()| fragment)
}

/// Whether the shape has a first key for the set's number, and the keys that the set leaves out.
fn fits(set: &GroupingSet, shape: &Shape) -> bool {
    matches!(shape, Shape::Groups { keys, .. }
        if keys.first() == Some(&lit(0i32)) && set.left_out.iter().all(|at| (1..keys.len()).contains(at)))
}

pub(crate) fn malformed() -> Error {
    Error::corrupt("a fragment is malformed")
}

struct Decoder<'a> {
    input: Reader<'a>,
    schema: SchemaRef,
}

impl<'a> Decoder<'a> {
    fn grouping_sets(&mut self) -> Result<Vec<GroupingSet>> {
        let count = self.input.count()?;
        let set = |_| {
            let left_out = (0..self.input.count()?).map(|_| self.input.count());
            Ok(GroupingSet { left_out: left_out.collect::<Result<_>>()? })
        };
        (0..count).map(set).collect()
    }

    fn pushdown(&mut self) -> Result<GroupPushdown> {
        let (mut having, values) = (self.list(0)?, self.list(0)?);
        if !matches!(self.types(&having)?[..], [] | [DataType::Boolean]) {
            return Err(malformed());
        }
        let options = self.input.raw(values.len())?.iter();
        let options = options.map(|by| SortOptions::new(by & 2 != 0, by & 1 != 0));
        Ok(GroupPushdown {
            having: having.pop(),
            order: values.into_iter().zip(options).collect(),
            limit: (self.input.varint()? as usize).checked_sub(1),
        })
    }

    fn list(&mut self, depth: usize) -> Result<Vec<Expr>> {
        (0..self.input.count()?).map(|_| self.expr(depth)).collect()
    }

    fn name(&mut self) -> Result<&'a str> {
        let name = self.input.bytes()?;
        std::str::from_utf8(name).ok().filter(|name| name.len() <= 256).ok_or_else(malformed)
    }

    #[recursive::recursive]
    fn expr(&mut self, depth: usize) -> Result<Expr> {
        let depth = Some(depth + 1).filter(|&depth| depth <= DEEPEST).ok_or_else(malformed)?;
        Ok(match self.input.u8()? {
            NOT => Expr::Not(self.expr(depth)?.into()),
            IS_NULL => self.expr(depth)?.is_null(),
            IS_NOT_NULL => self.expr(depth)?.is_not_null(),
            CASE => {
                let mut parts = self.list(depth)?.into_iter().map(Box::new);
                let otherwise = (parts.len() % 2 == 1).then(|| parts.next_back()).flatten();
                let branches: Vec<_> =
                    std::iter::from_fn(|| parts.next().zip(parts.next())).collect();
                let conditions = self.types(branches.iter().map(|(when, _)| &**when))?;
                if conditions.is_empty() || conditions.iter().any(|it| *it != DataType::Boolean) {
                    return Err(malformed());
                }
                Expr::Case(Case::new(None, branches, otherwise))
            }
            IN_LIST => {
                let negated = self.input.u8()? != 0;
                self.expr(depth)?.in_list(self.list(depth)?, negated)
            }
            LIKE => {
                let negated = self.input.u8()? != 0;
                let text = self.expr(depth)?.into();
                Expr::Like(Like::new(negated, text, self.expr(depth)?.into(), None, false))
            }
            FUNCTION => self.function(depth)?,
            LISTED => self.listed(depth)?,
            LOOKUP => self.lookup(depth)?,
            DECIMAL => match (self.input.u8()?, self.input.u8()?) {
                (precision @ 1..=38, scale) if scale <= precision => {
                    self.literal(&DataType::Decimal128(precision, scale as i8))?
                }
                _ => return Err(malformed()),
            },
            OTHER_LITERAL => {
                let data_type = self.name()?.parse().map_err(|_| malformed())?;
                self.literal(&data_type)?
            }
            FAR_COLUMN => {
                let at = self.input.varint()?;
                self.column(at as usize)?
            }
            tag @ COLUMN.. => self.column((tag - COLUMN).into())?,
            tag @ BUILTIN.. => nth(scalar::builtins(), tag - BUILTIN)?.call(self.list(depth)?),
            tag @ OPERATOR.. => {
                binary_expr(self.expr(depth)?, *nth(&OPERATORS, tag - OPERATOR)?, self.expr(depth)?)
            }
            tag @ LITERAL.. => self.literal(nth(&TYPES, tag - LITERAL)?)?,
            _ => return Err(malformed()),
        })
    }

    /// DataFusion's functions rely on the planner for what is checked here.
    fn function(&mut self, depth: usize) -> Result<Expr> {
        let function = FUNCTIONS.scalars.get(self.name()?).ok_or_else(malformed)?;
        let arguments = self.list(depth)?;
        if function.name() == "make_array"
            && self.types(&arguments)?.windows(2).any(|pair| pair[0] != pair[1])
        {
            return Err(malformed());
        }
        Ok(function.call(arguments))
    }

    fn listed(&mut self, depth: usize) -> Result<Expr> {
        let nulls = if self.input.u8()? == 0 { Nulls::AreValues } else { Nulls::AreUnknown };
        let encoded = Bytes::copy_from_slice(self.input.bytes()?);
        let values = self.list(depth)?;
        if nulls == Nulls::AreUnknown && values.len() > MOST_FIELDS {
            return Err(malformed());
        }
        let rows = RowSet::decode(&self.types(&values)?, encoded)?;
        Ok(Listed::new(rows.into(), nulls).call(values))
    }

    fn lookup(&mut self, depth: usize) -> Result<Expr> {
        let (version, keys, output) =
            postcard::from_bytes(self.input.bytes()?).map_err(|_| malformed())?;
        let arguments = self.list(depth)?;
        let given = self.types(&arguments)?;
        let nulls = self.list(depth)?;
        let side = Side { name: SideName::Known(version), types: self.types(&nulls)?.into() };
        let keys_agree = given.get(..keys).is_some_and(|keys| side.types.starts_with(keys));
        let is_beyond = Output::column(output).is_some_and(|at| at >= side.types.len());
        if !keys_agree || is_beyond || side.types.is_empty() || output == Output::In {
            return Err(malformed());
        }
        let lookup = Lookup { side, keys, residual: None, output };
        let rows = std::mem::replace(&mut self.schema, lookup.pair_schema(&given).into());
        let residual = self.list(depth)?.pop();
        self.schema = rows;
        Ok(Lookup { residual, ..lookup }.call(arguments))
    }

    fn types<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<DataType>> {
        let rows = DFSchema::try_from(self.schema.clone()).map_err(error_of)?;
        exprs.into_iter().map(|expr| expr.get_type(&rows).map_err(|_| malformed())).collect()
    }

    fn column(&self, at: usize) -> Result<Expr> {
        Ok(ident(self.schema.fields().get(at).ok_or_else(malformed)?.name()))
    }

    fn literal(&mut self, data_type: &DataType) -> Result<Expr> {
        let value = ScalarValue::try_from_array(&self.input.column(data_type, 1)?, 0);
        Ok(lit(value.map_err(|_| malformed())?))
    }
}

fn nth<T>(list: &[T], at: u8) -> Result<&T> {
    list.get(usize::from(at)).ok_or_else(malformed)
}
