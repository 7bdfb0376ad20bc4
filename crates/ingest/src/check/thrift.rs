//! Just enough of Thrift's compact protocol to see the numbers in Parquet's footer and page headers,
//! which the Parquet library does not show before it has acted on them.

/// Bytes that are read from the front. `None` means that they are malformed.
pub(super) struct Cursor<'a>(pub &'a [u8]);

/// Is shown each integer, with the ids of the fields that lead to it. A boolean is shown as 0 or 1.
type Visit<'a> = &'a mut dyn FnMut(&[i64], i64);

impl<'a> Cursor<'a> {
    const DEEPEST: usize = 16;
    const STRUCT: u8 = 12;

    /// Reads past one struct. Once that succeeds, every list in it is as long as it claims.
    pub fn walk(&mut self, visit: Visit) -> Option<()> {
        self.value(Self::STRUCT, &mut Vec::new(), 0, visit)
    }

    fn value(&mut self, kind: u8, path: &mut Vec<i64>, depth: usize, visit: Visit) -> Option<()> {
        match kind {
            _ if depth > Self::DEEPEST => return None,
            1..=3 => drop(self.bytes(1)?),
            4..=6 => visit(path, self.signed()?),
            7 => drop(self.bytes(8)?),
            8 => drop(self.varint().and_then(|length| self.bytes(length))?),
            9 | 10 => {
                let head = self.bytes(1)?[0];
                let length = if head >> 4 == 15 { self.varint()? } else { (head >> 4).into() };
                (0..length).try_for_each(|_| self.value(head & 15, path, depth + 1, visit))?;
            }
            Self::STRUCT => self.fields(path, depth, visit)?,
            _ => return None,
        }
        Some(())
    }

    fn fields(&mut self, path: &mut Vec<i64>, depth: usize, visit: Visit) -> Option<()> {
        let mut id = 0i16;
        loop {
            let head = self.bytes(1)?[0];
            id = match head >> 4 {
                _ if head == 0 => return Some(()),
                0 => self.signed()?.try_into().ok()?,
                step => id.checked_add(step.into())?,
            };
            path.push(id.into());
            match head & 15 {
                truth @ (1 | 2) => visit(path, (truth == 1).into()),
                kind => self.value(kind, path, depth + 1, visit)?,
            }
            path.pop();
        }
    }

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

    fn signed(&mut self) -> Option<i64> {
        self.varint().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }
}
