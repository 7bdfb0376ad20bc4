//! A dictionary of series that several nodes build up together, without a word about numbers.
//!
//! The series that one batch was the first to bring make a *page*, which never changes and is named
//! by a hash of its labels. Each node appends the pages that reach it in whatever order they come, so
//! its numbers are its own. Between nodes a series is a page and a place in it.

use arrow::datatypes::{DataType, Schema};
use hashbrown::HashMap;
use tallyfold_model::Result;
use xxhash_rust::xxh3::xxh3_64;

use super::{Labels, SeriesDictionary, Spans, tuples::UNKNOWN};
use crate::{Reader, Writer, corrupt, delta::LARGEST_BYTES, unpacked::Unpacked};

/// What the bookkeeping of a page takes, about.
const PAGE_OVERHEAD_BYTES: usize = 32;

/// The name of a page. Two with one name would cost only whole copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageName(pub u64);

impl PageName {
    pub(crate) const BITS: u32 = 48;
    const BYTES: usize = Self::BITS as usize / 8;
}

/// The number of each row's series, and the page of those that were new.
type Numbered = (Vec<u32>, Option<Vec<u8>>);

/// The series of one shard, under one choice of labels.
pub struct PagedDictionary {
    labels: Labels,
    types: Vec<DataType>,
    pub(crate) series: SeriesDictionary,
    /// The numbers of each page's series.
    pub(crate) spans: Spans,
    names: Vec<PageName>,
    pages: HashMap<PageName, u32>,
}

impl PagedDictionary {
    /// An empty dictionary for a table that has these columns, and may gain more.
    pub fn new(labels: Labels, schema: &Schema) -> Result<Self> {
        let type_of = |at: usize| Some(schema.fields().get(at)?.data_type().clone());
        let types: Option<Vec<_>> = labels.columns().map(type_of).collect();
        let types = types.ok_or_else(|| corrupt("its labels are not columns of its table"))?;
        let series = SeriesDictionary::new(&types);
        Ok(Self {
            labels,
            types,
            series,
            spans: Spans::default(),
            names: Vec::new(),
            pages: HashMap::new(),
        })
    }

    /// The columns that name its series.
    pub fn labels(&self) -> Labels {
        self.labels
    }

    /// How many series it has.
    pub fn series(&self) -> usize {
        self.series.len()
    }

    /// The memory that it takes.
    pub fn heap_bytes(&self) -> usize {
        self.series.heap_bytes() + self.names.len() * PAGE_OVERHEAD_BYTES
    }

    /// The names of its pages, in the order in which they were added.
    pub fn names(&self) -> &[PageName] {
        &self.names
    }

    /// A page as it is sent and stored, if it has that one.
    pub fn page(&self, name: PageName) -> Result<Option<Vec<u8>>> {
        let Some(numbers) = self.position(name).and_then(|it| self.spans.get(it)) else {
            return Ok(None);
        };
        let labels = self.series.unpacked_labels(&Vec::from_iter(numbers.clone()))?;
        Ok(Some(with_name(name, &spell(labels, numbers.len())?)))
    }

    /// Takes in what [`Self::page`] gave on any node, unless it has that page already.
    pub fn add_page(&mut self, page: &[u8]) -> Result<()> {
        let mut input = Reader::with_limit(page, LARGEST_BYTES);
        let name =
            input.raw(PageName::BYTES)?.iter().rev().fold(0, |it, &byte| it << 8 | u64::from(byte));
        if self.pages.contains_key(&PageName(name)) {
            return Ok(());
        }
        let coded = input.coded_rows()?;
        if coded.columns.len() != self.types.len()
            || !(1..=crate::delta::MOST_ROWS).contains(&coded.rows)
        {
            return Err(corrupt("a page has other columns than its dictionary, or no series"));
        }
        let labels = self.types.iter().enumerate().map(|(at, it)| coded.unpack(at, it));
        self.series.append_unpacked(&labels.collect::<Result<Vec<_>>>()?, coded.rows)?;
        self.close_page(PageName(name));
        Ok(())
    }

    pub(crate) fn position(&self, name: PageName) -> Option<usize> {
        self.pages.get(&name).map(|&position| position as usize)
    }

    /// It is `None` if over `most_new` rows have new series.
    pub(crate) fn number(
        &mut self,
        labels: &[Unpacked],
        rows: usize,
        most_new: usize,
    ) -> Result<Option<Numbered>> {
        if most_new < rows {
            let numbers = self.series.find_unpacked(labels, rows)?;
            match numbers.iter().filter(|&&number| number == UNKNOWN).count() {
                0 => return Ok(Some((numbers, None))),
                new if new > most_new => return Ok(None),
                _ => {}
            }
        }
        let numbers = self.series.number_unpacked(labels, rows)?;
        let new = Vec::from_iter(self.spans.end()..self.series.len() as u32);
        if new.is_empty() {
            return Ok(Some((numbers, None)));
        }
        let spelled = self.series.unpacked_labels(&new).and_then(|it| spell(it, new.len()));
        let name = PageName(spelled.as_deref().map_or(0, xxh3_64) >> (u64::BITS - PageName::BITS));
        self.close_page(name);
        Ok(Some((numbers, Some(with_name(name, &spelled?)))))
    }

    /// Makes a page of the series that are in none.
    fn close_page(&mut self, name: PageName) {
        self.pages.insert(name, self.names.len() as u32);
        self.names.push(name);
        self.spans.push(self.series.len() - self.spans.end() as usize);
    }
}

fn spell(labels: Vec<Unpacked>, series: usize) -> Result<Vec<u8>> {
    let mut out = Writer::new();
    out.each_column(series, labels.into_iter(), Writer::unpacked)?;
    Ok(out.into_bytes())
}

fn with_name(name: PageName, spelled: &[u8]) -> Vec<u8> {
    [&name.0.to_le_bytes()[..PageName::BYTES], spelled].concat()
}
