//! Merges sorted sources, a page of each at a time. Its owner feeds it.

use tallyfold_model::Result;

use super::Page;

pub struct Merger {
    heads: Vec<Head>,
    /// The sources that have a row in hand, the one with the smallest last.
    ready: Vec<usize>,
    /// The sources that have been fed, and have yet to take their place among those.
    fed: Vec<usize>,
    /// The sources whose next page is needed before any row can be given out.
    dry: Vec<usize>,
}

#[derive(Default)]
struct Head {
    page: Page,
    taken: usize,
}

impl Merger {
    pub fn new(sources: usize) -> Self {
        let heads = (0..sources).map(|_| Head::default()).collect();
        Self { heads, ready: Vec::new(), fed: Vec::new(), dry: (0..sources).rev().collect() }
    }

    /// The source whose next page it must be fed.
    pub fn wanted(&self) -> Option<usize> {
        self.dry.last().copied()
    }

    /// Takes the next page of the [`Self::wanted`] source, or `None` if that has ended.
    pub fn feed(&mut self, page: Option<Page>) {
        if page.as_ref().is_some_and(Page::is_empty) {
            return;
        }
        let source = self.dry.pop().expect("a source is wanted");
        if let Some(page) = page {
            self.heads[source] = Head { page, taken: 0 };
            self.fed.push(source);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.dry.is_empty() && self.fed.is_empty() && self.ready.is_empty()
    }

    pub fn heap_bytes(&self) -> usize {
        self.heads.iter().map(|head| head.page.heap_bytes()).sum()
    }

    /// Moves the smallest rows to `out`, until that has so many bytes or a source is wanted. It blocks
    /// if it must read spilled rows to compare them.
    pub fn drain(&mut self, out: &mut Page, most_bytes: usize) -> Result<()> {
        while let Some(source) = self.fed.pop() {
            self.make_ready(source)?;
        }
        while self.dry.is_empty()
            && out.size_bytes() < most_bytes
            && let Some(source) = self.ready.pop()
        {
            let head = &mut self.heads[source];
            out.push_from(&head.page, head.taken);
            head.taken += 1;
            if head.taken < head.page.len() {
                self.make_ready(source)?;
            } else {
                *head = Head::default();
                self.dry.push(source);
            }
        }
        Ok(())
    }

    fn make_ready(&mut self, source: usize) -> Result<()> {
        let ours = &self.heads[source];
        let mut outcome = Ok(());
        let mut comes_later = |other: &usize| {
            let Head { page, taken } = &self.heads[*other];
            let order = page.compare(*taken, &ours.page, ours.taken);
            order.map_err(|error| outcome = Err(error)).is_ok_and(|order| order.is_ge())
        };
        // A source often has several of the smallest rows one after the other.
        if self.ready.last().is_none_or(&mut comes_later) {
            self.ready.push(source);
        } else {
            self.ready.insert(self.ready.partition_point(comes_later), source);
        }
        outcome
    }
}
