//! The conditions of waiting deletions, which name a function by its position in a list.
//!
//! The next release put `right` into the middle of that list, so the later functions moved up by one. The last
//! was left without a number, and has gone by its name since.

use arrow::datatypes::{DataType, IntervalUnit};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{ColumnType, Error, Result};

// The first byte of an expression. The last four have a position added to them.
const NOT: u8 = 0;
const IS_NOT_NULL: u8 = 2;
const CASE: u8 = 3;
const IN_LIST: u8 = 4;
const LIKE: u8 = 5;
const NAMED_FUNCTION: u8 = 6;
const DECIMAL: u8 = 7;
const OTHER_LITERAL: u8 = 8;
const FAR_COLUMN: u8 = 9;
const LITERAL: u8 = 16;
const OPERATOR: u8 = 32;
const FUNCTION: u8 = 64;
const COLUMN: u8 = 128;

const FIRST_MOVED: u8 = FUNCTION + 57;
const REGEXP_SUBSTRING: u8 = COLUMN - 1;
const DEEPEST: usize = 256;

/// Gives the functions in a deletion's fragment today's numbers. One that no release could read stays
/// as it is, and goes on failing the queries of its table.
pub fn renumber(fragment: &mut Vec<u8>) {
    let mut search =
        Search { input: Reader::new(fragment), length: fragment.len(), moved: Vec::new() };
    if let Err(error) = search.fragment() {
        return tracing::warn!(%error, "the condition of a waiting DELETE cannot be read");
    }
    for at in search.moved.into_iter().rev() {
        if fragment[at] == REGEXP_SUBSTRING {
            let mut named = Writer::new();
            named.u8(NAMED_FUNCTION);
            named.bytes(b"regexp_substring");
            fragment.splice(at..=at, named.into_bytes());
        } else {
            fragment[at] += 1;
        }
    }
}

/// Reads through a fragment's conditions, and notes the offset of each function that has moved.
struct Search<'a> {
    input: Reader<'a>,
    length: usize,
    moved: Vec<usize>,
}

impl Search<'_> {
    fn fragment(&mut self) -> Result<()> {
        let (_version, _table) = (self.input.u8()?, self.input.varint()?);
        self.list(0)
    }

    fn list(&mut self, depth: usize) -> Result<()> {
        let count = self.input.count()?;
        self.expressions(count, depth)
    }

    fn expressions(&mut self, count: usize, depth: usize) -> Result<()> {
        (0..count).try_for_each(|_| self.expression(depth + 1))
    }

    fn expression(&mut self, depth: usize) -> Result<()> {
        let at = self.length - self.input.remaining();
        match self.input.u8()? {
            _ if depth > DEEPEST => Err(malformed()),
            NOT..=IS_NOT_NULL => self.expressions(1, depth),
            CASE => self.list(depth),
            IN_LIST => {
                let _is_negated = self.input.u8()?;
                self.expressions(1, depth)?;
                self.list(depth)
            }
            LIKE => {
                let _is_negated = self.input.u8()?;
                self.expressions(2, depth)
            }
            NAMED_FUNCTION => {
                let _name = self.input.bytes()?;
                self.list(depth)
            }
            DECIMAL => {
                let data_type = DataType::Decimal128(self.input.u8()?, self.input.u8()? as i8);
                self.literal(Some(data_type))
            }
            OTHER_LITERAL => {
                let data_type = String::from_utf8_lossy(self.input.bytes()?).parse();
                self.literal(data_type.ok())
            }
            FAR_COLUMN => self.input.varint().map(drop),
            COLUMN.. => Ok(()),
            tag @ FUNCTION.. => {
                self.moved.extend((FIRST_MOVED <= tag).then_some(at));
                self.list(depth)
            }
            OPERATOR.. => self.expressions(2, depth),
            tag @ LITERAL.. => {
                use DataType::{Boolean, Date32, Float64, Int32, Int64, Interval, Utf8};
                let (time, interval) =
                    (ColumnType::Timestamp.arrow(), Interval(IntervalUnit::MonthDayNano));
                let types = [Boolean, Int32, Int64, Float64, Utf8, Date32, time, interval];
                self.literal(types.into_iter().nth((tag - LITERAL).into()))
            }
            _ => Err(malformed()),
        }
    }

    fn literal(&mut self, data_type: Option<DataType>) -> Result<()> {
        self.input.column(&data_type.ok_or_else(malformed)?, 1).map(drop)
    }
}

fn malformed() -> Error {
    Error::corrupt("a fragment is malformed")
}
