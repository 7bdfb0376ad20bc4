//! How a session runs `COPY`.

use tallyfold_node::Caller;
use tallyfold_sql::{CopyDirection, CopyOptions, CopyStatement, listed_columns};

use super::{PROTOCOL, Session, is_query};
use crate::{
    copy,
    link::Link,
    report::{Report, Result},
    rows::Rows,
    transaction::Isolation,
};

impl Session {
    pub(super) async fn copy(&mut self, link: &mut Link, sql: &str) -> Result<Rows> {
        let CopyStatement { direction, options } = CopyStatement::parse(sql)?;
        let count = match direction {
            CopyDirection::In { table, columns } => {
                self.copy_in(link, sql, &table, &columns, options).await?
            }
            CopyDirection::Out(select) => self.copy_out(link, &select, options).await? as u64,
        };
        Ok(Rows::none(&format!("COPY {count}")))
    }

    async fn copy_in(
        &mut self,
        link: &mut Link,
        sql: &str,
        table: &[String],
        columns: &[String],
        options: CopyOptions,
    ) -> Result<u64> {
        let mut request = self.request(link, sql).await?;
        let front = &self.door.front;
        let caller = Caller { pid: Some(self.pid), ..Caller::plain(PROTOCOL) };
        let copy = self.cancel.or(link, front.begin_copy(table, &mut request, caller)).await??;
        let isolation = self.settings.isolation();
        if isolation != Isolation::ReadCommitted {
            request.pinned = Some(*self.transaction.pinned.get_or_insert(copy.snapshot));
        }
        let reader = copy::begin_in(
            link,
            options,
            &copy.table.spec,
            listed_columns(&copy.table, columns)?,
            request.zone,
        )
        .await?;

        let mut failure = None;
        let rows = copy::incoming(link, reader, &mut failure);
        let adding = front.add_rows(&mut self.transaction.writes, copy, rows, &request);
        let added = self.cancel.or_requested(Box::pin(adding)).await;
        let reads = std::mem::take(&mut *request.reads.lock());
        match added {
            Ok(Ok(_)) => self.transaction.note_done(reads, request.pinned, isolation),
            _ => self.transaction.note_failed(reads, isolation),
        }
        added?.map_err(|error| failure.unwrap_or_else(|| error.into()))
    }

    async fn copy_out(
        &mut self,
        link: &mut Link,
        select: &str,
        options: CopyOptions,
    ) -> Result<usize> {
        if !is_query(select)? {
            return Err(Report::error("0A000", "COPY (...) TO takes a query"));
        }
        // A position in the query would be taken for one in the whole statement.
        let querying = self.ask(link, select, select).await;
        let (answer, notice) = querying.map_err(Report::without_position)?;
        if let Some(notice) = notice {
            link.send(notice.into()).await?;
        }
        copy::send(link, &self.cancel, answer, options, self.settings.zone()).await
    }
}
