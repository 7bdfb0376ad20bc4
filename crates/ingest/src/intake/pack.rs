//! From a body to the copy that travels, within one budget for all that are unpacked at once.
//!
//! A few kilobytes of Parquet can hold hundreds of megabytes of rows, and nobody knows beforehand.
//! So a body is first given space for a few times its size. If it outgrows that, it lets go, waits
//! for more, and begins again. No batch waits for space while it holds some, so none can block
//! another for good.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyfold_host::{Budget, Host, Reservation};
use tallyfold_model::{BatchId, Catalog, Code, Error, Result, Table};
use tokio::time::timeout;

use super::{delta::LikelyForm, write::Parcel};
use crate::{CheckEvaluator, Format, check};

/// Each try has this many times the space of the last, so the failed ones add a third to the work.
const GROWTH: usize = 4;
const LEAST_BYTES: usize = 256 << 10;
/// The number of cores bounds such batches well enough, and they never wait behind a large one.
const UNCOUNTED_BYTES: usize = 4 << 20;
const LONGEST_WAIT: Duration = Duration::from_secs(10);

pub struct Packer {
    host: Host,
    largest_bytes: usize,
    budget: Budget,
    checks: CheckEvaluator,
}

impl Packer {
    /// One batch's rows may take `largest_bytes`. If that is more than the budget, it goes alone.
    pub fn new(host: Host, largest_bytes: usize, budget: Budget) -> Self {
        Self {
            host,
            largest_bytes: largest_bytes.min(i32::MAX as usize),
            budget,
            checks: CheckEvaluator::default(),
        }
    }

    /// The same for tables that have a `CHECK`.
    pub fn checking(self, checks: CheckEvaluator) -> Self {
        Self { checks, ..self }
    }

    /// The batch, and the space that its copy still takes. Its rows must suit the views of the catalog.
    pub async fn pack(
        &self,
        table: &Arc<Table>,
        catalog: Arc<Catalog>,
        batch: &BatchId,
        format: Format,
        body: &Bytes,
    ) -> Result<(Parcel, Option<Reservation>)> {
        self.pack_for(LikelyForm::Whole, table, catalog, batch, format, body).await
    }

    /// The same for a copy that may travel in another form.
    pub async fn pack_for(
        &self,
        form: LikelyForm,
        table: &Arc<Table>,
        catalog: Arc<Catalog>,
        batch: &BatchId,
        format: Format,
        body: &Bytes,
    ) -> Result<(Parcel, Option<Reservation>)> {
        let mut limit_bytes = body.len().max(LEAST_BYTES / GROWTH);
        loop {
            limit_bytes = (limit_bytes * GROWTH).min(self.largest_bytes);
            let mut reservation = self.capacity_for(limit_bytes).await?;
            let (table, batch, body) = (table.clone(), batch.clone(), body.clone());
            let (CheckEvaluator(test), catalog) = (self.checks.clone(), catalog.clone());
            // The job has the space, since it runs on even if the client has gone.
            let job = move || -> Result<_> {
                let rows = check(&table.spec, format, &body, limit_bytes)?;
                test(&table, &catalog, &rows)?;
                let parcel = Parcel::in_form(form, &table, batch, rows)?;
                if let Some(reservation) = &mut reservation {
                    reservation.shrink_to(parcel.heap_bytes());
                }
                Ok((parcel, reservation))
            };
            match self.host.bulk_of(limit_bytes / GROWTH, job).await {
                Err(error) if error.code == Code::TooLarge && limit_bytes < self.largest_bytes => {}
                outcome => return outcome,
            }
        }
    }

    async fn capacity_for(&self, bytes: usize) -> Result<Option<Reservation>> {
        if bytes <= UNCOUNTED_BYTES {
            return Ok(None);
        }
        let reservation = timeout(LONGEST_WAIT, self.budget.reserve(bytes)).await;
        let busy = "too many large batches are being unpacked; send this one again";
        reservation.map(Some).map_err(|_| Error::new(Code::Overloaded, busy))
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;
    use tallyfold_model::{Column, ColumnType, Placement, Snapshot, TableId, TableSpec};

    use super::*;

    const LARGEST_BYTES: usize = 16 << 20;

    /// Each row is two bytes of CSV, and 808 once its other columns have been filled with NULL.
    async fn pack(packer: &Packer, rows: usize) -> Result<u32> {
        let column =
            |at| Column { name: format!("c{at}"), column_type: ColumnType::BigInt, nullable: true };
        let spec = TableSpec {
            name: "t".into(),
            columns: (0..101).map(column).collect(),
            time_column: None,
            cluster_by: None,
            retention: None,
            placement: Placement::Scattered,
            primary_key: None,
            expiry: Default::default(),
            declared: Default::default(),
        };
        let table = Table::new(TableId(1), Snapshot(1), spec);
        let body = format!("c0\n{}", "7\n".repeat(rows)).into();
        let batch = BatchId { producer: "p".into(), seq: 1 };
        Ok(packer.pack(&Arc::new(table), Arc::default(), &batch, Format::Csv, &body).await?.0.rows)
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_body_waits_for_the_space_that_its_rows_need() {
        let budget = Budget::new(LARGEST_BYTES);
        let packer = Packer::new(Host::new(MemoryMachine::new(0)), LARGEST_BYTES, budget);
        let others = packer.capacity_for(LARGEST_BYTES).await.unwrap();
        assert_eq!(pack(&packer, 1000).await, Ok(1000));
        assert_eq!(pack(&packer, 10_000).await.unwrap_err().code, Code::Overloaded);
        drop(others);
        assert_eq!(pack(&packer, 10_000).await, Ok(10_000));
        assert_eq!(pack(&packer, 30_000).await.unwrap_err().code, Code::TooLarge);
        assert_eq!(packer.budget.reserved_bytes(), 0);
    }
}
