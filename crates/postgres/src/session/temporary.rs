//! A session's temporary tables. They are ordinary ones in a schema of its own, which its gateway drops once it has ended.

use std::sync::Arc;

use tallyfold_model::{OWN_TEMPORARY, OnCommit, PUBLIC, SearchPath, TableId};
use tallyfold_query::QueryRequest;
use tallyfold_sql::full_name;

use super::Session;
use crate::{
    link::Link,
    report::{Report, Result},
};

type AtCommit = (TableId, OnCommit);

impl Session {
    /// Gives the session its schema once a statement may need one. Until then it shares the caches of all others.
    pub(super) async fn prepare_temporary(
        &mut self,
        link: &mut Link,
        words: &[&str],
    ) -> Result<()> {
        let names_it = |word: &&str| ["temp", "temporary", OWN_TEMPORARY].contains(word);
        let lists_it = |path: SearchPath| path.schemas.iter().any(|it| it == OWN_TEMPORARY);
        match words {
            ["create", rest @ ..]
                if rest.iter().take(8).any(names_it)
                    || self.settings.search_path().is_some_and(lists_it) =>
            {
                self.temporary_schema = Some(self.door.front.temporary_schema(self.pid));
            }
            ["discard", "all"] if self.transaction.is_explicit() => {}
            ["discard", "all" | "temp" | "temporary"] if !self.temporaries()?.is_empty() => {
                let sql = format!("DROP SCHEMA {OWN_TEMPORARY} CASCADE");
                self.ask(link, &sql, &sql).await?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Lets a request find the session's temporary tables. A token that owns any schema owns this one too.
    pub(super) fn with_temporary(&self, mut request: QueryRequest) -> Result<QueryRequest> {
        if let Some(own) = &self.temporary_schema {
            let is_live = self.door.front.last_catalog().require_live_session(own);
            is_live.map_err(|why| Report::error("57P01", why.message).fatal())?;
            let usual = || SearchPath { schemas: vec![PUBLIC.into()], temporary: None }.into();
            Arc::make_mut(request.search_path.get_or_insert_with(usual)).temporary =
                Some(own.clone());
            let owned = request.rights.schemas().map(|_| own.clone());
            request.rights = request.rights.owning(owned)?;
        }
        Ok(request)
    }

    /// Carries out `ON COMMIT`, as the last thing in a transaction. Most tables are empty still, and need nothing.
    pub(super) async fn end_temporaries(&mut self, link: &mut Link) -> Result<()> {
        for (name, on_commit) in self.temporaries()? {
            let sql = match on_commit {
                Some((_, OnCommit::Drop)) => format!("DROP TABLE {} CASCADE", full_name(&name)),
                Some((id, OnCommit::DeleteRows))
                    if self.transaction.writes.steps().has_inserted(id) =>
                {
                    format!("TRUNCATE {}", full_name(&name))
                }
                _ => continue,
            };
            // What the client has set for its own statements does not bind this one.
            let request = QueryRequest {
                as_of: None,
                as_of_micros: None,
                is_read_only: false,
                has_place: true,
                ..self.request(link, &sql).await?
            };
            self.answer(link, request, &sql).await?;
        }
        Ok(())
    }

    /// The names of its temporary tables and views, as its transaction sees them, and what each needs at a commit.
    fn temporaries(&self) -> Result<Vec<(String, Option<AtCommit>)>> {
        let Some(own) = &self.temporary_schema else { return Ok(Vec::new()) };
        let catalog = self.transaction.writes.steps().applied_to(self.door.front.last_catalog())?;
        let names = catalog.relation_names().filter(|name| catalog.split(name).0 == own);
        let at_commit = |name| {
            catalog.table(name).ok().and_then(|it| Some((it.id, it.spec.declared.on_commit?)))
        };
        Ok(names.map(|name| (name.into(), at_commit(name))).collect())
    }
}
