//! Keeps long texts out of a sandbox, whose sorts and joins hold whole rows several times over.
//!
//! Each is spilled on its way in, and a *stand-in* takes its place: its beginning, then a rank among the texts
//! with that beginning, and its number. Stand-ins therefore compare as their texts do, with each other and with
//! the short texts, none of which is as long as a beginning. On the way out the texts are read back, for one
//! large row at a time.

use std::{cmp::Ordering, fmt::Write, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, StringArray},
    buffer::OffsetBuffer,
    datatypes::Schema,
};
use futures::{StreamExt, TryStreamExt, stream};
use hashbrown::HashMap;
use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::{Error, Result};
use tallyfold_sql::SHORT_TEXT_BYTES;
use xxhash_rust::xxh3::xxh3_128;

use super::PageReservation;
use crate::{
    error::OrModelError,
    fold::batch_of,
    sort::{RunWriter, SpilledRow},
    stream::Rows,
    tuning::sort::LARGE_ROW_BYTES,
};

/// Ranks compare digit by digit, so there is always another between two.
type Rank = Vec<u32>;

/// The long texts of one query. Cheap to clone.
#[derive(Clone)]
pub struct LongTexts {
    host: Host,
    spill: Arc<Mutex<Spill>>,
    /// Whether it works on each column of a stream.
    columns: Arc<[bool]>,
}

struct Spill {
    writer: RunWriter,
    texts: Vec<SpilledRow>,
    /// By the hash of a beginning, the rank and the number of each text with it, in order.
    ranks: HashMap<u128, Vec<(Rank, usize)>>,
}

impl LongTexts {
    pub fn new(host: &Host) -> Self {
        let writer = RunWriter::new(host.clone());
        let spill = Spill { writer, texts: Vec::new(), ranks: HashMap::new() };
        Self { host: host.clone(), spill: Arc::new(spill.into()), columns: Arc::default() }
    }

    /// The same texts, for some columns of one stream.
    pub fn within(&self, columns: &[bool]) -> Self {
        Self { columns: columns.into(), ..self.clone() }
    }

    /// Each column that it works on, if that has a long text.
    fn long_columns<'a>(
        &self,
        rows: &'a RecordBatch,
    ) -> impl Iterator<Item = Option<&'a StringArray>> {
        let has_long = |it: &&StringArray| it.offsets().lengths().any(|it| it > SHORT_TEXT_BYTES);
        let columns = rows.columns().iter().zip(&*self.columns);
        columns.map(move |(it, &is_ours)| it.as_string_opt().filter(|_| is_ours).filter(has_long))
    }

    /// The same rows with stand-ins.
    pub fn set_aside(self, rows: Rows) -> Rows {
        rows.and_then(move |rows| self.clone().exchange(rows, Spill::stand_in)).boxed()
    }

    /// The same rows with the texts in place of their stand-ins.
    pub fn put_back(self, rows: Rows, schema: &Schema, reservation: &PageReservation) -> Rows {
        let this = self.clone();
        let pages = rows.map_ok(move |rows| stream::iter(this.pages_of(&rows)).map(Ok));
        let pages = reservation.admit(pages.try_flatten().boxed(), schema, |(_, bytes)| *bytes);
        pages.and_then(move |(rows, _)| self.clone().exchange(rows, Spill::text)).boxed()
    }

    /// Cuts rows with stand-ins into small runs and single large rows, each with the size of its long texts.
    fn pages_of(&self, rows: &RecordBatch) -> Vec<(RecordBatch, usize)> {
        let (columns, spill) =
            (Vec::from_iter(self.long_columns(rows).flatten()), self.spill.lock());
        let (mut pages, mut start, mut page_bytes) = (Vec::new(), 0, 0);
        for row in (0..rows.num_rows()).take_while(|_| !columns.is_empty()) {
            let texts = columns.iter().filter_map(|it| spill.spilled(it.value(row)));
            let bytes: usize = texts.map(|it| it.bytes).sum();
            if start < row && page_bytes + bytes > LARGE_ROW_BYTES {
                pages.push((rows.slice(start, row - start), page_bytes));
                (start, page_bytes) = (row, 0);
            }
            page_bytes += bytes;
        }
        pages.push((rows.slice(start, rows.num_rows() - start), page_bytes));
        pages
    }

    async fn exchange(
        self,
        rows: RecordBatch,
        other_form: fn(&mut Spill, &str) -> Result<Vec<u8>>,
    ) -> Result<RecordBatch> {
        if self.long_columns(&rows).all(|it| it.is_none()) {
            return Ok(rows);
        }
        let host = self.host.clone();
        let exchange = move || {
            let spill = &mut self.spill.lock();
            let columns = rows.columns().iter().zip(self.long_columns(&rows)).map(
                |(column, long)| match long {
                    Some(texts) => exchanged(texts, |text| other_form(spill, text)),
                    None => Ok(column.clone()),
                },
            );
            batch_of(rows.schema_ref(), columns.collect::<Result<_>>()?, rows.num_rows())
        };
        host.compute(exchange).await
    }
}

impl Spill {
    fn stand_in(&mut self, text: &str) -> Result<Vec<u8>> {
        let mut stand_in = text[..text.ceil_char_boundary(SHORT_TEXT_BYTES + 1)].to_owned();
        let alike = self.ranks.entry(xxh3_128(stand_in.as_bytes())).or_default();
        let mut read = Ok(());
        let found = alike.binary_search_by(|&(_, number)| {
            let order = compare(&self.texts[number], text.as_bytes());
            order.map_err(|error| read = Err(error)).unwrap_or(Ordering::Equal)
        });
        read?;
        let (Ok(place) | Err(place)) = found;
        if found.is_err() {
            let [lower, upper] =
                [alike[..place].last(), alike.get(place)].map(|it| Some(&it?.0[..]));
            let rank = between(lower.unwrap_or_default(), upper.unwrap_or_default());
            self.texts.push(self.writer.write_row(text.as_bytes())?);
            alike.insert(place, (rank, self.texts.len() - 1));
        }
        let (rank, number) = &alike[place];
        // A space is less than any digit, so a rank comes before those that begin with it.
        let written = rank.iter().try_for_each(|digit| write!(stand_in, "{digit:08x}"));
        written.and_then(|()| write!(stand_in, " {number}")).map_err(|_| Error::met_a_bug())?;
        Ok(stand_in.into_bytes())
    }

    fn text(&mut self, stand_in: &str) -> Result<Vec<u8>> {
        self.spilled(stand_in).ok_or_else(Error::met_a_bug)?.read()
    }

    fn spilled(&self, stand_in: &str) -> Option<&SpilledRow> {
        let (_, number) =
            (stand_in.len() > SHORT_TEXT_BYTES).then(|| stand_in.rsplit_once(' '))??;
        self.texts.get(number.parse::<usize>().ok()?)
    }
}

fn exchanged(
    texts: &StringArray,
    mut other_form: impl FnMut(&str) -> Result<Vec<u8>>,
) -> Result<ArrayRef> {
    let (mut bytes, mut lengths) = (Vec::new(), Vec::new());
    for text in texts.iter().map(Option::unwrap_or_default) {
        let before = bytes.len();
        match text.len() > SHORT_TEXT_BYTES {
            // A large row comes alone, and is then not copied.
            true if bytes.is_empty() => bytes = other_form(text)?,
            true => bytes.extend(other_form(text)?),
            false => bytes.extend(text.as_bytes()),
        }
        lengths.push(bytes.len() - before);
    }
    let (offsets, nulls) = (OffsetBuffer::from_lengths(lengths), texts.nulls().cloned());
    Ok(Arc::new(StringArray::try_new(offsets, bytes.into(), nulls).or_model()?))
}

fn compare(spilled: &SpilledRow, mut text: &[u8]) -> Result<Ordering> {
    let mut number = 0;
    loop {
        let chunk = spilled.chunk(number)?;
        match text.strip_prefix(&chunk[..]) {
            Some(rest) if !chunk.is_empty() => (text, number) = (rest, number + 1),
            _ => return Ok(chunk[..].cmp(text)),
        }
    }
}

/// A rank between two others. An empty one is no bound.
fn between(lower: &[u32], upper: &[u32]) -> Rank {
    const MIDDLE: u32 = 1 << 31;
    let shared = lower.iter().zip(upper).take_while(|(a, b)| a == b).count();
    let rest = match (&lower[shared..], &upper[shared..]) {
        ([], []) => vec![MIDDLE],
        ([], [first, ..]) => vec![first - 1],
        ([first, ..], []) => vec![first + 1],
        ([first], _) => vec![*first, MIDDLE],
        ([first, second, ..], _) => vec![*first, second + 1],
    };
    [&lower[..shared], &rest].concat()
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;

    use super::*;

    #[tokio::test]
    async fn stand_ins_compare_as_their_texts_do() {
        let texts = LongTexts::new(&Host::new(MemoryMachine::new(0)));
        let (spill, mut pairs) = (&mut texts.spill.lock(), Vec::new());
        for seed in 0..300_u32 {
            let random = xxh3_128(&seed.to_le_bytes()).to_le_bytes().map(usize::from);
            let ending = random[1..=random[0] % 7].iter().map(|it| [' ', '8', 'é'][it % 3]);
            let text = "x".repeat(SHORT_TEXT_BYTES - 1) + &String::from_iter(ending);
            let mut stand_in = text.clone();
            if text.len() > SHORT_TEXT_BYTES {
                stand_in = String::from_utf8(spill.stand_in(&text).unwrap()).unwrap();
                assert!(spill.text(&stand_in).unwrap() == text.as_bytes());
            }
            assert!(pairs.iter().all(|(a, b)| text.cmp(a) == stand_in.cmp(b)), "{seed}");
            pairs.push((text, stand_in));
        }
    }
}
