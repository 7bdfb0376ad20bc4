//! Fetched batches on their way to clients, within a budget.
//!
//! The size of a batch is known only once it is decoded. So only a few are decoded at once, and each then
//! counts against the budget until its client has read it. Its reply is written a slice at a time.

use std::time::Duration;

use arrow::{
    array::RecordBatch, datatypes::DataType, error::ArrowError, ipc::writer::StreamWriter,
    util::display::ArrayFormatter,
};
use bytes::Bytes;
use futures::{Stream, stream};
use tallyfold_host::{Budget, Host, Reservation, limit_of_a_use};
use tallyfold_ingest::{Permit, Permits, Slices};
use tallyfold_model::{Code, Error, Result};
use tallyfold_sql::batch_bytes;
use tokio::time::timeout;

/// The largest batch takes about a quarter of this while it is decoded.
const MEMORY_FOR_A_PERMIT_BYTES: usize = 512 << 20;
/// Long enough for clients that read at an ordinary pace to make space.
const PATIENCE: Duration = Duration::from_secs(3);
/// A connection may buffer as much anyway.
const FREE_BYTES: usize = 64 << 10;

pub struct Fetches {
    permits: Permits,
    budget: Budget,
}

pub struct Fetched {
    slices: Slices,
    _charge: Reservation,
}

impl Fetches {
    pub fn within(memory: &Budget, memory_bytes: usize) -> Self {
        let permits = Permits::new(memory_bytes / MEMORY_FOR_A_PERMIT_BYTES);
        Self { permits, budget: memory.for_use(limit_of_a_use(memory_bytes)) }
    }

    pub fn permit(&self) -> Permit<'_> {
        self.permits.claim()
    }

    /// Trades the permit in which rows were fetched for space. A batch that is larger than the budget
    /// is given all of it.
    pub async fn hold(&self, slices: Slices, _permit: Permit<'_>) -> Result<Fetched> {
        let bytes = slices.rest().map_or(0, batch_bytes).saturating_sub(FREE_BYTES);
        let full = |_| Error::new(Code::Overloaded, "this gateway is sending too many batches");
        let charge = timeout(PATIENCE, self.budget.reserve(bytes)).await.map_err(full)?;
        Ok(Fetched { slices, _charge: charge })
    }
}

impl Fetched {
    pub fn arrow(self, host: Host) -> impl Stream<Item = Result<Bytes>> {
        let mut stream = None;
        self.written(host, move |rows, is_last| {
            let writer = match &mut stream {
                Some(writer) => writer,
                None => stream.insert(StreamWriter::try_new(Vec::new(), rows.schema_ref())?),
            };
            writer.write(rows)?;
            if is_last {
                writer.finish()?;
            }
            Ok(std::mem::take(writer.get_mut()))
        })
    }

    /// Arrow's own CSV writer cannot tell NULL from empty text. Here text is always quoted, so the
    /// result can be saved again as the same rows.
    pub fn csv(self, host: Host) -> impl Stream<Item = Result<Bytes>> {
        let mut is_first = true;
        self.written(host, move |rows, _| {
            let names = rows.schema_ref().fields().iter().map(|field| quoted(field.name()));
            let header =
                std::mem::take(&mut is_first).then(|| Vec::from_iter(names).join(",") + "\n");
            csv_lines(rows, header.unwrap_or_default())
        })
    }

    /// `write` is given each slice, and whether it is the last.
    fn written(
        self,
        host: Host,
        write: impl FnMut(&RecordBatch, bool) -> Result<Vec<u8>, ArrowError> + Send + 'static,
    ) -> impl Stream<Item = Result<Bytes>> {
        stream::try_unfold(Some((self, write)), move |state| {
            let host = host.clone();
            async move {
                let Some((mut fetched, mut write)) = state else { return Ok(None) };
                let writing = move || {
                    let Some(rows) = fetched.slices.next().transpose()? else { return Ok(None) };
                    let is_last = fetched.slices.rest().is_none();
                    let bytes = write(&rows, is_last).map_err(bug)?;
                    Ok(Some((bytes.into(), (!is_last).then_some((fetched, write)))))
                };
                host.compute(writing).await
            }
        })
    }
}

fn csv_lines(rows: &RecordBatch, mut out: String) -> Result<Vec<u8>, ArrowError> {
    let options = Default::default();
    let columns = rows.columns().iter().map(|column| ArrayFormatter::try_new(column, &options));
    let columns = columns.collect::<Result<Vec<_>, _>>()?;
    for row in 0..rows.num_rows() {
        let fields = rows.columns().iter().zip(&columns).map(|(column, text)| {
            let is_text = *column.data_type() == DataType::Utf8 && column.is_valid(row);
            let field = text.value(row).to_string();
            if is_text { quoted(&field) } else { field }
        });
        out += &(fields.collect::<Vec<_>>().join(",") + "\n");
    }
    Ok(out.into_bytes())
}

fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\"\""))
}

fn bug(error: ArrowError) -> Error {
    Error::new(Code::Internal, error.to_string())
}
