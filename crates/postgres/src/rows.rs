//! What a statement gives back, sent all at once or some rows at a time.
//!
//! Only `CommandComplete` says that the rows have ended, and it is sent only if they ended well.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use pgwire::messages::{
    PgWireBackendMessage as Backend,
    data::{FieldDescription, MESSAGE_TYPE_BYTE_DATA_ROW, RowDescription},
    extendedquery::PortalSuspended,
    response::CommandComplete,
};
use tallyfold_model::time::SessionZone;
use tallyfold_node::Bearer;
use tallyfold_query::{CachedRows, EncodedRows};
use tallyfold_sql::{OutputColumn, postgres_type};
use tokio::sync::watch;

use crate::{
    link::Link,
    report::{Report, Result},
    value,
};

/// PostgreSQL's own limit, on which clients rely.
const MOST_COLUMNS: usize = 1664;

pub type Batches = BoxStream<'static, tallyfold_model::Result<RecordBatch>>;

/// For each value, 1 if it is binary and 0 if it is text. One code stands for all, and none for text.
pub struct Formats(pub Vec<i16>);

impl Formats {
    pub const TEXT: Self = Self(Vec::new());

    pub fn are_binary(&self, count: usize) -> Result<Vec<bool>> {
        match self.0[..] {
            [] | [0] => Ok(vec![false; count]),
            [1] => Ok(vec![true; count]),
            _ if self.0.len() == count && self.0.iter().all(|code| (0..=1).contains(code)) => {
                Ok(self.0.iter().map(|&code| code == 1).collect())
            }
            _ => Err(Report::error("08P01", format!("the formats do not fit {count} values"))),
        }
    }

    pub fn describe(&self, columns: &[OutputColumn]) -> Result<Backend> {
        if columns.len() > MOST_COLUMNS {
            return Err(Report::error(
                "54011",
                format!("a result may have {MOST_COLUMNS} columns"),
            ));
        }
        let field = |(column, is_binary): (&OutputColumn, bool)| {
            let (name, of) = (column.name.clone(), postgres_type(&column.sql_type));
            FieldDescription::new(name, 0, 0, of.oid, of.bytes, of.modifier, is_binary.into())
        };
        let fields = columns.iter().zip(self.are_binary(columns.len())?).map(field).collect();
        Ok(Backend::RowDescription(RowDescription::new(fields)))
    }
}

pub struct Rows {
    pub columns: Vec<OutputColumn>,
    /// Until the client has named its formats.
    source: Option<(Batches, Option<CachedRows>)>,
    pieces: BoxStream<'static, tallyfold_model::Result<EncodedRows>>,
    /// The piece in hand, and how many of its rows have been sent.
    piece: EncodedRows,
    piece_sent: usize,
    /// Goes before the first row, so that a client which stops early has it too.
    notice: Option<Report>,
    tag: Tag,
    /// The zone in which instants are written as text.
    zone: SessionZone,
}

/// What the client is told that the statement was.
enum Tag {
    Fixed(String),
    /// This verb, and the number of rows that were sent.
    Counted(&'static str),
}

impl Rows {
    pub fn of(columns: Vec<OutputColumn>, batches: Batches, cached: Option<CachedRows>) -> Self {
        Self {
            columns,
            source: Some((batches, cached)),
            pieces: stream::empty().boxed(),
            piece: EncodedRows::default(),
            piece_sent: 0,
            notice: None,
            tag: Tag::Counted("SELECT"),
            zone: SessionZone::UTC,
        }
    }

    pub fn none(tag: &str) -> Self {
        Self::of(Vec::new(), stream::empty().boxed(), None).completed_as(tag.into())
    }

    /// The same rows, which are all at hand, of a statement that is no query.
    pub fn completed_as(self, tag: String) -> Self {
        Self { tag: Tag::Fixed(tag), ..self }
    }

    /// The result of a `SHOW`.
    pub fn of_text<const N: usize>(names: &[&str; N], rows: Vec<[String; N]>) -> Result<Self> {
        let values = |at: usize| {
            Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row[at]))) as ArrayRef
        };
        let batch = RecordBatch::try_from_iter(names.iter().zip((0..N).map(values)));
        let batch = batch.map_err(|error| Report::error("XX000", error.to_string()))?;
        let rows = Self::of(
            names.map(OutputColumn::of_text).into(),
            stream::iter([Ok(batch)]).boxed(),
            None,
        );
        Ok(rows.completed_as("SHOW".into()))
    }

    /// Whether it is of a statement that gives rows, though they may have no columns.
    pub fn is_table(&self) -> bool {
        matches!(self.tag, Tag::Counted(_)) || !self.columns.is_empty()
    }

    /// What is left of a query once all is sent: its columns, and no rows. Of a write nothing is left.
    pub fn emptied(self) -> Option<Self> {
        let Tag::Counted(verb) = self.tag else { return None };
        Some(Self::of(self.columns, stream::empty().boxed(), None).counted_as(verb))
    }

    /// The memory of the rows that it has in hand.
    pub fn bytes(&self) -> usize {
        self.piece.all().len()
    }

    pub fn counted_as(self, verb: &'static str) -> Self {
        Self { tag: Tag::Counted(verb), ..self }
    }

    pub fn in_zone(self, zone: SessionZone) -> Self {
        Self { zone, ..self }
    }

    pub fn with(self, notice: Option<Report>) -> Self {
        Self { notice, ..self }
    }

    /// Sends up to `most` rows, and says whether the client may ask for more.
    pub async fn send(
        &mut self,
        link: &mut Link,
        cancel: &Cancel,
        formats: &Formats,
        most: usize,
    ) -> Result<bool> {
        if let Some(notice) = self.notice.take() {
            link.send(notice.into()).await?;
        }
        // A statement without rows is done, and may have committed. It is too late to cancel it.
        if let (Tag::Fixed(tag), []) = (&self.tag, &self.columns[..]) {
            let complete = Backend::CommandComplete(CommandComplete::new(tag.clone()));
            return link.send(complete).await.map(|()| false);
        }
        // A portal may have rows in hand from an earlier request.
        cancel.bearer.while_honoured(async {}).await.map_err(Report::of_token)?;
        if let Some((batches, cached)) = self.source.take() {
            let are_binary = formats.are_binary(self.columns.len())?;
            let sql_types = self.columns.iter().map(|column| column.sql_type.clone());
            let forms = Vec::from_iter(sql_types.zip(are_binary));
            // The same text may have other types under another catalog.
            let format = format!("postgres {forms:?} {}", self.zone).into();
            let zone = self.zone.rules();
            let encode = move |rows: &RecordBatch| {
                value::rows(rows, &forms, &zone, MESSAGE_TYPE_BYTE_DATA_ROW)
            };
            self.pieces = tallyfold_node::encoded(batches, cached, format, encode);
        }
        let mut sent = 0;
        while sent < most {
            let count = (self.piece.count() - self.piece_sent).min(most - sent);
            if count > 0 {
                link.send_encoded(self.piece.some(self.piece_sent..self.piece_sent + count))
                    .await?;
                self.piece_sent += count;
                sent += count;
            } else if let Some(piece) = self.next_piece(link, cancel).await? {
                self.piece = piece;
                self.piece_sent = 0;
            } else {
                let tag = match &self.tag {
                    Tag::Fixed(tag) => tag.clone(),
                    Tag::Counted(verb) => format!("{verb} {sent}"),
                };
                return link
                    .send(Backend::CommandComplete(CommandComplete::new(tag)))
                    .await
                    .map(|()| false);
            }
        }
        link.send(Backend::PortalSuspended(PortalSuspended::new())).await.map(|()| true)
    }

    /// A write may have committed before its rows are sent, and an error would say that it has not.
    async fn next_piece(
        &mut self,
        link: &mut Link,
        cancel: &Cancel,
    ) -> Result<Option<EncodedRows>> {
        Ok(match self.tag {
            Tag::Fixed(_) => self.pieces.try_next().await?,
            Tag::Counted(_) => cancel.or(link, self.pieces.try_next()).await??,
        })
    }
}

/// A client's wish, sent on another connection, that the request in hand should stop. To revoke its
/// token stops it too, and ends the session.
#[derive(Clone, Default)]
pub struct Cancel {
    requests: watch::Sender<bool>,
    pub bearer: Bearer,
}

impl Cancel {
    pub fn request(&self) {
        self.requests.send_replace(true);
    }

    /// One that came between two requests was too late for the first, and not meant for the second.
    pub fn forget(&self) {
        self.requests.send_replace(false);
    }

    /// Drops the work, which stops it on every node, if the client cancels it or goes away.
    pub async fn or<T>(&self, link: &mut Link, work: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            outcome = self.or_requested(work) => outcome,
            // Busy work uses up the task's turn, after which tokio would not look at the socket.
            why = tokio::task::unconstrained(link.hung_up()) => Err(why),
        }
    }

    /// The same for work that reads from the client, and so notices by itself if that goes away.
    pub async fn or_requested<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let mut requests = self.requests.subscribe();
        tokio::select! {
            biased;
            _ = requests.wait_for(|&is_requested| is_requested) => {
                Err(Report::error("57014", "canceling statement due to user request"))
            }
            outcome = self.bearer.while_honoured(work) => outcome.map_err(Report::of_token),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_cancel_does_not_fail_a_statement_that_has_committed() {
        let (socket, _client) = tokio::io::duplex(1024);
        let cancel = Cancel::default();
        cancel.request();
        let mut link = Link::new(socket);
        let sent = Rows::none("COMMIT").send(&mut link, &cancel, &Formats::TEXT, usize::MAX).await;
        assert!(sent.is_ok(), "{sent:?}");
    }
}
