//! Just enough of Thrift's compact protocol to see the numbers in Parquet's footer and page headers,
//! which the Parquet library does not show before it has acted on them.
//!
//! The library reads a field that it knows by its id, whatever type the bytes give it. So a walk
//! that only followed the types could be shown one thing and the library another. This one is told
//! the type of every field that the library will get to read.

/// The ids of the fields that lead to a value.
pub(super) type Path<'a> = &'a [i16];

/// The types of fields, as far as they differ in their bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shape {
    Boolean,
    Byte,
    Number,
    Double,
    Binary,
    List,
    Struct,
}

impl Shape {
    fn of(head: u8) -> Option<Self> {
        Some(match head & 15 {
            1 | 2 => Self::Boolean,
            3 => Self::Byte,
            4..=6 => Self::Number,
            7 => Self::Double,
            8 => Self::Binary,
            9 => Self::List,
            12 => Self::Struct,
            _ => return None,
        })
    }
}

/// Reads past one struct, and returns it with only the fields that have a `shape`. Each number and
/// boolean is shown to `visit`. Once this succeeds, every list is as long as it claims.
pub(super) fn walk(
    input: &mut Cursor,
    shape: fn(Path) -> Option<Shape>,
    visit: impl FnMut(Path, i64),
) -> Option<Vec<u8>> {
    let mut walk = Walk { shape, visit, path: Vec::new(), kept: Vec::new() };
    walk.fields(input).map(|()| walk.kept)
}

struct Walk<V> {
    shape: fn(Path) -> Option<Shape>,
    visit: V,
    path: Vec<i16>,
    kept: Vec<u8>,
}

impl<V: FnMut(Path, i64)> Walk<V> {
    const DEEPEST: usize = 16;

    fn fields(&mut self, input: &mut Cursor) -> Option<()> {
        let mut last_id = 0i16;
        while let head @ 1.. = input.bytes(1)?[0] {
            let id = match head >> 4 {
                0 => input.signed()?.try_into().ok()?,
                step => last_id.checked_add(step.into())?,
            };
            self.path.push(id);
            let (found, expected) = (Shape::of(head)?, (self.shape)(&self.path));
            let is_wrong = id <= last_id || expected.is_some_and(|expected| expected != found);
            if is_wrong || self.path.len() > Self::DEEPEST {
                return None;
            }
            let start = self.kept.len();
            // The long form of a field's head, which does not depend on the fields before it.
            self.kept.extend([head & 15, (id as u8) << 1]);
            match found {
                Shape::Boolean => (self.visit)(&self.path, (head & 15 == 1).into()),
                Shape::List => self.list(input)?,
                _ => self.value(found, input)?,
            }
            if expected.is_none() {
                self.kept.truncate(start);
            }
            self.path.pop();
            last_id = id;
        }
        self.kept.push(0);
        Some(())
    }

    fn list(&mut self, input: &mut Cursor) -> Option<()> {
        let before = input.0;
        let head = input.bytes(1)?[0];
        let length = if head >> 4 == 15 { input.varint()? } else { (head >> 4).into() };
        self.kept.extend(&before[..before.len() - input.0.len()]);
        (0..length).try_for_each(|_| self.value(Shape::of(head)?, input))
    }

    fn value(&mut self, shape: Shape, input: &mut Cursor) -> Option<()> {
        let before = input.0;
        match shape {
            Shape::Struct => return self.fields(input),
            Shape::Number => (self.visit)(&self.path, input.signed()?),
            Shape::Byte => _ = input.bytes(1)?,
            Shape::Double => _ = input.bytes(8)?,
            Shape::Binary => _ = input.varint().and_then(|length| input.bytes(length))?,
            // Neither a footer nor a page header has a list of these.
            Shape::Boolean | Shape::List => return None,
        }
        self.kept.extend(&before[..before.len() - input.0.len()]);
        Some(())
    }
}

/// Bytes that are read from the front. `None` means that they are malformed.
pub(super) struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    pub fn bytes(&mut self, length: u64) -> Option<&'a [u8]> {
        self.0.split_off(..usize::try_from(length).ok()?)
    }

    pub fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.bytes(1)?[0];
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    pub fn signed(&mut self) -> Option<i64> {
        self.varint().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }
}
