//! Schemas, and how a statement's names are looked up in them.
//!
//! The catalog has one flat list of names. A table `t` of the schema `s` is called `s.t` there, and one of `public`
//! just `t`. So batches, tokens and backups name a table by one text, and need to know nothing of schemas. In return,
//! `public."s.t"` and a schema `s` exclude each other, and [a change](Catalog::resolve_target) takes neither for the other.
//!
//! Each session has a schema of its own for temporary tables. Its name tells whose it is, so nothing else has to
//! be recorded, and a gateway that restarts knows which ones it has left behind.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Code, Error, NodeId, Reason, Result};

/// The name of the one database.
pub const DATABASE: &str = "tallyfold";
/// The schema that always exists.
pub const PUBLIC: &str = "public";
/// What a session calls its own [`TemporarySchema`].
pub const OWN_TEMPORARY: &str = "pg_temp";
/// Stands for the schema of a statement's target, where a program has only the catalog's name for that.
pub const ANY_SCHEMA: &str = "pg_any";

/// Where a session looks for a name that has no schema.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SearchPath {
    /// In order. Those that do not exist are passed over.
    pub schemas: Vec<String>,
    /// The name of its [`TemporarySchema`], once it has asked for one. That comes first, unless it is listed.
    pub temporary: Option<String>,
}

/// The schema of one session's temporary tables and views.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TemporarySchema {
    /// Where the session is.
    pub gateway: NodeId,
    /// Its process id.
    pub pid: i32,
}

impl TemporarySchema {
    /// Its name.
    pub fn name(self) -> String {
        format!("{OWN_TEMPORARY}_{}_{}", self.gateway.0, self.pid)
    }

    /// The name of the view by which others record that they have taken a schema's session for dead.
    pub fn end_mark(schema: &str) -> String {
        name_in(schema, "\u{2}ended")
    }

    /// The one that holds the table or view with this name, if that is temporary.
    pub fn of(relation: &str) -> Option<Self> {
        let numbers = relation.strip_prefix(OWN_TEMPORARY)?.strip_prefix('_')?;
        let (gateway, pid) = numbers.split_once('.')?.0.split_once('_')?;
        Some(Self { gateway: NodeId(gateway.parse().ok()?), pid: pid.parse().ok()? })
    }
}

/// The catalog's name for a table or a view of a schema.
pub fn name_in(schema: &str, name: &str) -> String {
    if schema == PUBLIC { name.into() } else { format!("{schema}.{name}") }
}

impl Catalog {
    /// The schema of a table or a view, and its name there.
    pub fn split<'a>(&self, name: &'a str) -> (&'a str, &'a str) {
        let is_schema = |(schema, _): &(&str, _)| {
            self.schemas.contains_key(*schema) || TemporarySchema::of(name).is_some()
        };
        name.split_once('.').filter(is_schema).unwrap_or((PUBLIC, name))
    }

    /// The name of the session's temporary schema, if it has one.
    pub fn temporary_schema(&self) -> Option<&str> {
        self.search_path.as_ref()?.temporary.as_deref()
    }

    /// Fails if others may have dropped the tables of a session's temporary schema. Their names must not pass to
    /// permanent ones.
    pub fn require_live_session(&self, schema: &str) -> Result<()> {
        let message =
            "this session has ended with its temporary tables, since its gateway was out of reach";
        let has_ended = self.plain_views.contains_key(&TemporarySchema::end_mark(schema));
        if has_ended { Err(Error::unavailable(message)) } else { Ok(()) }
    }

    /// Whether the session can see a schema of this name.
    pub fn has_schema(&self, schema: &str) -> bool {
        schema == PUBLIC
            || self.schemas.contains_key(schema)
            || self.temporary_schema() == Some(schema)
    }

    /// What a schema's name stands for in the session.
    pub fn schema_named<'a>(&'a self, schema: &'a str) -> &'a str {
        self.temporary_schema().filter(|_| schema == OWN_TEMPORARY).unwrap_or(schema)
    }

    /// The schemas that the session has listed, as far as they exist.
    pub fn listed_schemas(&self) -> Vec<&str> {
        let Some(path) = &self.search_path else { return vec![PUBLIC] };
        let listed = path.schemas.iter().map(|schema| self.schema_named(schema));
        listed.filter(|schema| self.has_schema(schema)).collect()
    }

    /// Whether a table or a view is a temporary one of another session.
    pub fn is_of_other_session(&self, name: &str) -> bool {
        TemporarySchema::of(name).is_some() && self.temporary_schema() != Some(self.split(name).0)
    }

    /// The names of all the tables and views.
    pub fn relation_names(&self) -> impl Iterator<Item = &str> {
        let tables = self.visible_tables().map(|table| &table.spec.name);
        let views = self.views.values().map(|view| &view.name);
        tables.chain(views).chain(self.plain_views.keys()).map(String::as_str)
    }

    /// The catalog's name for what a statement calls by these parts. There need be no such table or view.
    pub fn resolve(&self, parts: &[String]) -> Result<String> {
        self.resolve_among(parts, |name| self.has_name(name))
    }

    /// The same for other things that lie in schemas, such as indexes and dropped tables.
    pub fn resolve_among(&self, parts: &[String], exists: impl Fn(&str) -> bool) -> Result<String> {
        let (schema, name) = self.written_schema(parts)?;
        if let Some(schema) = schema {
            return Ok(name_in(schema, name));
        }
        let listed = self.listed_schemas();
        let unlisted = self.temporary_schema().filter(|own| !listed.contains(own));
        let mut candidates = unlisted.iter().chain(&listed).map(|schema| name_in(schema, name));
        let unknown = || name_in(listed.first().unwrap_or(&"pg_catalog"), name);
        Ok(candidates.find(|it| exists(it)).unwrap_or_else(unknown))
    }

    /// Like [`Self::resolve`], for a table or a view that a statement changes.
    pub fn resolve_target(&self, parts: &[String]) -> Result<String> {
        self.resolve_target_among(parts, |name| self.has_name(name))
    }

    /// Like [`Self::resolve_among`], for what a statement changes.
    pub fn resolve_target_among(
        &self,
        parts: &[String],
        exists: impl Fn(&str) -> bool,
    ) -> Result<String> {
        let parts = self.with_own_schema(parts);
        let name = self.resolve_among(&parts, &exists)?;
        if exists(&name) { self.as_written(name, &parts) } else { Ok(name) }
    }

    /// The catalog's name for a new table or view.
    pub fn name_to_create(&self, parts: &[String], is_temporary: bool) -> Result<String> {
        let parts = self.with_own_schema(parts);
        self.as_written(self.new_name(&parts, is_temporary)?, &parts)
    }

    /// A table or a view of `public` that a new schema of this name would take for its own.
    pub fn public_relation_within(&self, schema: &str) -> Option<&str> {
        let is_within = |name: &&str| name.split_once('.').is_some_and(|it| it.0 == schema);
        (!self.schemas.contains_key(schema)).then(|| self.relation_names().find(is_within))?
    }

    fn with_own_schema(&self, parts: &[String]) -> Vec<String> {
        match parts {
            [schema, name] if schema == ANY_SCHEMA => {
                <[&str; 2]>::from(self.split(name)).map(String::from).into()
            }
            _ => parts.into(),
        }
    }

    /// Fails if a point in the name parts a schema from a table in the catalog and not in the statement, or the reverse.
    fn as_written(&self, name: String, parts: &[String]) -> Result<String> {
        match (self.split(&name), parts) {
            ((_, own), [.., last]) if own == last => Ok(name),
            ((PUBLIC, _), [.., schema, _]) => Err(unknown_schema(schema)),
            ((schema, own), _) => Err(Error::new(
                Code::Unsupported,
                format!(
                    "no name in public can be {name:?}, since there is a schema {schema:?}; for what is in that, write {schema:?}.{own:?}"
                ),
            )),
        }
    }

    fn new_name(&self, parts: &[String], is_temporary: bool) -> Result<String> {
        let (written, name) = self.written_schema(parts)?;
        let refusal = |code, why: &str| Err(Error::new(code, why));
        match (written, self.temporary_schema()) {
            (_, None) if is_temporary => refusal(
                Code::Unsupported,
                "a temporary table or view needs a connection to the PostgreSQL port",
            ),
            (Some(schema), Some(own)) if is_temporary && schema != own => {
                refusal(Code::BadSql, "a temporary table or view cannot be given a schema")
            }
            (_, Some(own)) if is_temporary => Ok(name_in(own, name)),
            (Some(schema), _) if self.has_schema(schema) => Ok(name_in(schema, name)),
            (Some(schema), _) => Err(unknown_schema(schema)),
            (None, _) => match self.listed_schemas().first() {
                Some(schema) => Ok(name_in(schema, name)),
                None => {
                    let message = "there is no schema in search_path to create in";
                    Err(Error::new(Code::UnknownTable, message).because(Reason::UnknownSchema))
                }
            },
        }
    }

    /// The schema that a name is written with, if any, and the rest of that name.
    fn written_schema<'a>(&'a self, parts: &'a [String]) -> Result<(Option<&'a str>, &'a str)> {
        let (schema, name) = match parts {
            [name] => match self.split(name) {
                (PUBLIC, _) => return Ok((None, name)),
                within_quotes => within_quotes,
            },
            [database @ .., schema, name] if database.is_empty() || database == [DATABASE] => {
                (self.schema_named(schema), name.as_str())
            }
            _ => {
                let message =
                    format!("{} is not in {DATABASE:?}, the only database", parts.join("."));
                return Err(Error::new(Code::Unsupported, message));
            }
        };
        if self.is_of_other_session(&name_in(schema, name)) {
            let message = format!("{name:?} would be a temporary table of another session");
            return Err(Error::new(Code::Unsupported, message));
        }
        Ok((Some(schema), name))
    }
}

/// The error for a schema that does not exist.
pub fn unknown_schema(schema: &str) -> Error {
    Error::new(Code::UnknownTable, format!("there is no schema {schema:?}"))
        .because(Reason::UnknownSchema)
}
