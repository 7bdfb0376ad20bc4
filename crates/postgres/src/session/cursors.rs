//! Cursors as SQL: `DECLARE`, `FETCH`, `MOVE` and `CLOSE`.
//!
//! A cursor is a query's stream of rows, which the transaction keeps between statements. So it reads one
//! snapshot, only goes forward, and holds no more memory than any other result that is half read.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_model::{Code, Error};
use tallyfold_sql::{OutputColumn, batch_bytes, token_places};
use tokio::sync::Mutex;

use super::{Session, is_query};
use crate::{
    link::Link,
    report::{Report, Result},
    rows::{Batches, Rows},
};

/// Each keeps its query's place and memory.
const MOST_CURSORS: usize = 16;

pub struct Cursor {
    /// How many statements its transaction had run before it.
    pub statements_before: usize,
    columns: Vec<OutputColumn>,
    /// Shared with the rows of the `FETCH` in hand.
    unread: Arc<Mutex<Unread>>,
}

struct Unread {
    /// What the last `FETCH` has left of a batch.
    leftover: Option<RecordBatch>,
    /// The size of all of that batch, which any part of it keeps in memory.
    batch_bytes: usize,
    batches: stream::Fuse<Batches>,
    /// Whether a `FETCH` or `MOVE` has yet to take some of its rows. If it has failed or was cancelled,
    /// the client does not know where the cursor is, and a rollback to a savepoint must not let it go on.
    is_moving: bool,
}

impl Unread {
    /// The next rows, up to `most`.
    async fn take(&mut self, most: usize) -> tallyfold_model::Result<Option<RecordBatch>> {
        if self.leftover.is_none() {
            self.leftover = self.batches.try_next().await?;
            self.batch_bytes = self.leftover.as_ref().map_or(0, batch_bytes);
        }
        let Some(batch) = self.leftover.take() else { return Ok(None) };
        let taken = most.min(batch.num_rows());
        self.leftover =
            Some(batch.slice(taken, batch.num_rows() - taken)).filter(|it| it.num_rows() > 0);
        Ok(Some(batch.slice(0, taken)))
    }
}

impl Cursor {
    /// The memory of the rows that it has in hand.
    pub fn bytes(&self) -> usize {
        self.unread.try_lock().map_or(0, |unread| unread.batch_bytes)
    }

    fn next_rows(&self, count: usize) -> Batches {
        let step = |(shared, wanted, is_first): (Arc<Mutex<Unread>>, usize, bool)| async move {
            if wanted == 0 {
                return Ok(None);
            }
            let mut unread = shared.try_lock().map_err(|_| unfinished())?;
            if std::mem::replace(&mut unread.is_moving, true) && is_first {
                return Err(unfinished());
            }
            let batch = unread.take(wanted).await?;
            let still_wanted = batch.as_ref().map_or(0, |batch| wanted - batch.num_rows());
            // A client that has the rows it wants need not ask whether there are more.
            unread.is_moving = still_wanted > 0;
            Ok(batch.map(|batch| (batch, (shared.clone(), still_wanted, false))))
        };
        stream::try_unfold((self.unread.clone(), count, true), step).boxed()
    }
}

impl Session {
    pub fn has_unread_rows(&self) -> bool {
        !self.transaction.cursors.is_empty()
            || self.transaction.portals.values().any(|it| !it.is_finished)
    }

    /// The columns of the cursor with this name. In PostgreSQL a cursor is a portal, and can be described.
    pub fn cursor_columns(&self, name: &str) -> Option<&[OutputColumn]> {
        self.transaction.cursors.get(name).map(|cursor| &cursor.columns[..])
    }

    /// `words` are those that follow `DECLARE`.
    pub(super) async fn declare(
        &mut self,
        link: &mut Link,
        sql: &str,
        words: &[&str],
    ) -> Result<Rows> {
        let (name, start) = declared(sql, words)?;
        self.transaction.require_explicit("DECLARE CURSOR")?;
        let is_portal = self.transaction.portals.contains_key(&Some(name.into()));
        if is_portal || self.transaction.cursors.contains_key(name) {
            return Err(Report::error("42P03", format!("cursor \"{name}\" already exists")));
        }
        if self.transaction.cursors.len() >= MOST_CURSORS {
            return Err(Report::error(
                "54000",
                format!("a session may have {MOST_CURSORS} cursors"),
            ));
        }
        let query = &sql[start..];
        let statements_before = self.transaction.statements_run;
        let asked = self.ask(link, query, query).await;
        let (answer, notice) = asked.map_err(|report| report.after(&sql[..start]))?;
        let unread = Unread {
            leftover: None,
            batch_bytes: 0,
            batches: answer.rows.fuse(),
            is_moving: false,
        };
        let cursor =
            Cursor { statements_before, columns: answer.columns, unread: Arc::new(unread.into()) };
        self.transaction.cursors.insert(name.into(), cursor);
        Ok(Rows::none("DECLARE CURSOR").with(notice))
    }

    /// `words` are those that follow `FETCH`. No row is taken until the result is sent.
    pub(super) fn fetch(&self, words: &[&str]) -> Result<Rows> {
        let (cursor, count) = self.cursor_and_count(words)?;
        let rows = Rows::of(cursor.columns.clone(), cursor.next_rows(count), None)
            .in_zone(self.settings.zone());
        Ok(rows.counted_as("FETCH"))
    }

    pub(super) async fn move_cursor(&mut self, link: &mut Link, words: &[&str]) -> Result<Rows> {
        let (cursor, count) = self.cursor_and_count(words)?;
        let add = |sum, batch: RecordBatch| async move { Ok(sum + batch.num_rows()) };
        let passing = cursor.next_rows(count).try_fold(0, add);
        let passed = self.cancel.or(link, passing).await??;
        Ok(Rows::none(&format!("MOVE {passed}")))
    }

    pub(super) fn close_all_cursors(&mut self) -> Rows {
        self.transaction.cursors.clear();
        self.transaction.portals.clear();
        Rows::none("CLOSE CURSOR ALL")
    }

    pub(super) fn close_cursor(&mut self, name: &str) -> Result<Rows> {
        self.transaction.cursors.remove(name).ok_or_else(|| no_cursor(name))?;
        Ok(Rows::none("CLOSE CURSOR"))
    }

    fn cursor_and_count(&self, words: &[&str]) -> Result<(&Cursor, usize)> {
        let (name, count) = name_and_count(words)?;
        Ok((self.transaction.cursors.get(name).ok_or_else(|| no_cursor(name))?, count))
    }
}

/// The name of a cursor, and where its query begins. `words` are those that follow `DECLARE`.
pub(super) fn declared<'a>(sql: &str, words: &[&'a str]) -> Result<(&'a str, usize)> {
    let usage = || Report::error("42601", "write DECLARE name CURSOR FOR SELECT ...");
    let (&name, words) = words.split_first().ok_or_else(usage)?;
    let options = &words[..words.iter().position(|&word| word == "for").ok_or_else(usage)?];
    let (["asensitive" | "insensitive", kind @ ..] | kind) = options;
    let (["no", "scroll", kind @ ..] | kind) = kind;
    if !matches!(kind, ["cursor"] | ["cursor", "without", "hold"]) {
        let message = "a cursor cannot be SCROLL, BINARY or WITH HOLD";
        return Err(if kind.contains(&"cursor") {
            Report::error("0A000", message)
        } else {
            usage()
        });
    }
    // The query's first token follows DECLARE, the name, the options and FOR.
    let start = token_places(sql)?.get(options.len() + 3).ok_or_else(usage)?.start;
    if is_query(&sql[start..])? { Ok((name, start)) } else { Err(usage()) }
}

/// `words` are those that follow `FETCH` or `MOVE`.
pub(super) fn name_and_count<'a>(words: &[&'a str]) -> Result<(&'a str, usize)> {
    let usage = || Report::error("42601", "write FETCH [FORWARD] [count | ALL] FROM name");
    let only_forward = || Report::error("55000", "cursor can only scan forward");
    let (&name, direction) = words.split_last().ok_or_else(usage)?;
    let ([direction @ .., "from" | "in"] | direction) = direction;
    let count = match direction {
        [] | ["next"] | ["forward"] => 1,
        ["all"] | ["forward", "all"] => usize::MAX,
        [count] | ["forward", count] => {
            count.parse().ok().filter(|&count| count > 0).ok_or_else(only_forward)?
        }
        _ => return Err(only_forward()),
    };
    Ok((name, count))
}

fn unfinished() -> Error {
    Error::new(Code::BadRequest, "the cursor's last FETCH or MOVE has failed, or has not ended")
}

fn no_cursor(name: &str) -> Report {
    Report::error("34000", format!("cursor \"{name}\" does not exist"))
}
