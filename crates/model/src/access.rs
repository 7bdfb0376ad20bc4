//! Who may do what.
//!
//! A token has some rights, and may be limited to some tables. The limit is enforced by hiding: a
//! statement is planned against [the part of the catalog](Rights::visible) that its token may see,
//! so no plan, listing or error message can mention any other table. Only a [security barrier](crate::Concealed) reads those.
//!
//! A token may also own some schemas. There it has every right, so a tool can build tables without being an admin.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{BatchId, Catalog, Code, Error, Limits, PUBLIC, Result, TemporarySchema, name_in};

/// One thing that a client may be allowed. The ledger stores these by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// To query tables, and to fetch batches.
    Read,
    /// To add rows. It does not include reading: a meter's token is the easiest to steal.
    Write,
    /// All other rights, and to change tables, views, nodes and tokens.
    Admin,
    /// To take rows away, by retracting or replacing a batch, `DELETE` or `TRUNCATE`.
    Remove,
}

impl Right {
    const ALL: [Self; 4] = [Self::Read, Self::Write, Self::Remove, Self::Admin];

    const fn bit(self) -> u8 {
        1 << self as u8
    }
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
            Self::Remove => "remove",
        })
    }
}

/// The names of the only tables that a token may use, where `s.*` names all of a schema. Cheap to clone.
pub type TableScope = Arc<BTreeSet<String>>;

/// What the root token is called. No other can have this name.
const ROOT_TOKEN: &str = "(root)";

/// What follows the name of a schema in a [`TableScope`].
const ALL_OF_SCHEMA: &str = ".*";

/// All that a client is allowed. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Grant>", into = "Vec<Grant>")]
pub struct Rights {
    bits: u8,
    scope: Option<TableScope>,
    schemas: Option<TableScope>,
    limits: Option<Arc<Limits>>,
    /// The name of the token that has them. A gateway adds it, and it is never stored or sent.
    holder: Option<Arc<str>>,
}

impl Default for Rights {
    fn default() -> Self {
        Self::none()
    }
}

impl Rights {
    const UNLISTED: Self = Self { bits: 0, scope: None, schemas: None, limits: None, holder: None };

    /// Everything.
    pub const ALL: Self =
        Self { bits: Right::Admin.bit(), scope: None, schemas: None, limits: None, holder: None };

    /// No right, and no table in sight.
    pub fn none() -> Self {
        Self { scope: Some(TableScope::default()), ..Self::UNLISTED }
    }

    /// These rights, on the tables with these names or else on all. The tables need not exist yet.
    pub fn new(rights: &[Right], tables: Option<BTreeSet<String>>) -> Result<Self> {
        let refuse = |why| Err(Error::new(Code::BadRequest, why));
        match &tables {
            // An admin can rename a table, or issue itself another token.
            Some(_) if rights.contains(&Right::Admin) => {
                refuse("the right to admin cannot be limited to tables or schemas")
            }
            _ => {
                let bits = rights.iter().fold(0, |bits, right| bits | right.bit());
                Ok(Self { bits, scope: tables.map(Arc::new), ..Self::UNLISTED })
            }
        }
    }

    /// The same, with every right in some more schemas. Those need not exist yet.
    pub fn owning(mut self, schemas: impl IntoIterator<Item = String>) -> Result<Self> {
        for schema in schemas {
            if self.require(Right::Read).is_err() || schema == PUBLIC || schema.contains('.') {
                let rule = "to own a schema takes the right to read, and nobody owns \"public\"";
                return Err(Error::new(Code::BadRequest, format!("{schema:?}: {rule}")));
            }
            Arc::make_mut(self.schemas.get_or_insert_default()).insert(schema);
        }
        Ok(self)
    }

    /// The same without each schema that cannot be made, since names in `public` begin as its own would.
    pub fn under(mut self, catalog: &Catalog) -> Self {
        for (names, ending) in [(&mut self.schemas, ""), (&mut self.scope, ALL_OF_SCHEMA)] {
            let is_barred = |name: &String| {
                let schema = name.strip_suffix(ending).filter(|it| *it != PUBLIC);
                schema.is_some_and(|it| catalog.public_relation_within(it).is_some())
            };
            if let Some(names) = names.as_mut().filter(|names| names.iter().any(is_barred)) {
                Arc::make_mut(names).retain(|name| !is_barred(name));
            }
        }
        self
    }

    /// Takes each name that stands for all of a schema out of their tables.
    pub fn forget_whole_schemas(&mut self) {
        if let Some(scope) = &mut self.scope {
            Arc::make_mut(scope).retain(|name| !name.ends_with(ALL_OF_SCHEMA));
        }
    }

    /// The schemas in which they allow everything, if there are any.
    pub fn schemas(&self) -> Option<&TableScope> {
        self.schemas.as_ref()
    }

    /// Fails unless they have a right everywhere, or own the schema of this table or view.
    pub fn require_on(&self, right: Right, relation: &str) -> Result<()> {
        if self.owns(relation) { Ok(()) } else { self.require(right) }
    }

    /// Fails if a producer's offset is the counter of a serial column, unless they allow altering its table.
    pub fn require_on_offset(&self, producer: &str, table: &str) -> Result<()> {
        match producer.strip_prefix(BatchId::SERIAL_PREFIX).map(str::parse::<usize>) {
            Some(Ok(_)) => self.require_on(Right::Admin, table),
            _ => Ok(()),
        }
    }

    /// Fails unless they have a right everywhere, or own some schema.
    pub fn require_somewhere(&self, right: Right) -> Result<()> {
        if self.schemas.is_some() { Ok(()) } else { self.require(right) }
    }

    fn owns(&self, relation: &str) -> bool {
        let both = self.schemas().zip(relation.split_once('.'));
        both.is_some_and(|(owned, (schema, _))| owned.contains(schema))
    }

    /// Whether the client may name a table or a view.
    pub fn reaches(&self, relation: &str) -> bool {
        let Some(scope) = self.scope() else { return true };
        let schema = match relation.split_once('.') {
            Some((PUBLIC, _)) => None,
            Some((schema, _)) => Some(schema),
            // A restore fills the tables of every schema under names in `public`.
            None => Some(PUBLIC).filter(|_| !is_being_restored(relation)),
        };
        scope.contains(relation)
            || self.owns(relation)
            || schema.is_some_and(|it| scope.contains(&format!("{it}{ALL_OF_SCHEMA}")))
    }

    /// The same within some limits.
    pub fn within(self, limits: Limits) -> Self {
        Self { limits: (limits != Limits::default()).then(|| limits.into()), ..self }
    }

    /// How much of the cluster they allow, and until when.
    pub fn limits(&self) -> Limits {
        self.limits.as_deref().copied().unwrap_or_default()
    }

    /// The name of their token, unless that is the root token or there is none.
    pub fn holder(&self) -> Option<Arc<str>> {
        self.holder.clone()
    }

    /// The same with a name for the root token, if their client `has_token`.
    pub fn token_name(&self, has_token: bool) -> Option<Arc<str>> {
        self.holder().or_else(|| has_token.then(|| ROOT_TOKEN.into()))
    }

    /// The rights that were granted by name.
    pub fn listed(&self) -> Vec<Right> {
        Right::ALL.into_iter().filter(|right| self.bits & right.bit() != 0).collect()
    }

    /// The tables that the rights are limited to, if they are.
    pub fn scope(&self) -> Option<&TableScope> {
        self.scope.as_ref()
    }

    /// Fails unless `right` is among these, or follows from them.
    pub fn require(&self, right: Right) -> Result<()> {
        if self.bits & (right.bit() | Right::Admin.bit()) != 0 {
            return Ok(());
        }
        Err(Error::new(Code::Forbidden, format!("this needs a token with the right to {right}")))
    }

    /// Fails unless the rights extend to the table of this name, whether or not there is one.
    pub fn require_table(&self, name: &str) -> Result<()> {
        if self.reaches(name) {
            return Ok(());
        }
        Err(Error::new(Code::Forbidden, format!("this token is not for the table {name:?}")))
    }

    /// The same for a request that is of no session, such as a batch. No temporary table is within its reach.
    pub fn require_without_session(&self, name: &str) -> Result<()> {
        self.require_table(name)?;
        match TemporarySchema::of(name) {
            Some(_) => Err(Error::new(Code::UnknownTable, format!("there is no table {name:?}"))),
            None => Ok(()),
        }
    }

    /// Fails unless the client may read every table, as it must to see the cluster's row counts.
    pub fn require_reading_everything(&self) -> Result<()> {
        self.require(Right::Read)?;
        if self.scope.is_none() {
            return Ok(());
        }
        Err(Error::new(Code::Forbidden, "this needs a token that is not limited to tables"))
    }

    /// The catalog with only the tables that the rights extend to, and their materialized views.
    pub fn visible(&self, catalog: Arc<Catalog>) -> Arc<Catalog> {
        if self.scope.is_none() {
            return catalog;
        }
        let mut tables = catalog.tables.clone();
        tables.retain(|_, table| self.reaches(&catalog.origin_of(table).spec.name));
        let mut views = catalog.views.clone();
        views.retain(|_, view| tables.contains_key(&view.table));
        // A plain view may read any table, so it has to be named. Unless it is a barrier, it then reads only visible ones.
        let mut plain_views = catalog.plain_views.clone();
        plain_views.retain(|name, _| self.reaches(name));
        // Each field is named, so that a new one is not shown to every token by oversight.
        let mut visible = Catalog {
            version: catalog.version,
            last_ddl: catalog.last_ddl,
            names: Arc::default(),
            tables,
            views,
            plain_views,
            schemas: catalog.schemas.clone(),
            notes: BTreeMap::new(),
            search_path: None,
            uncommitted: BTreeMap::new(),
            concealed: None,
            user: None,
        };
        let relations = visible.relation_ids();
        let mut schemas = catalog.schemas.clone();
        schemas.retain(|schema, _| {
            self.reaches(&name_in(schema, ""))
                || relations.keys().any(|it| catalog.split(it).0 == schema)
        });
        let ids = relations.values().chain(schemas.values());
        visible.notes = ids.filter_map(|id| Some((*id, catalog.notes.get(id)?.clone()))).collect();
        visible.conceal_rest_of(&catalog);
        Arc::new(Catalog { schemas, ..visible })
    }
}

/// [`Rights`] are stored as a list of these. The first three are what version 0.1 stored, so its
/// tokens read as they always did.
#[derive(Serialize, Deserialize)]
enum Grant {
    Read,
    Write,
    Admin,
    Remove,
    OnlyOn(TableScope),
    Within(Arc<Limits>),
    Owns(TableScope),
}

impl From<Vec<Grant>> for Rights {
    fn from(grants: Vec<Grant>) -> Self {
        let mut rights = Self::UNLISTED;
        for grant in grants {
            match grant {
                Grant::Read => rights.bits |= Right::Read.bit(),
                Grant::Write => rights.bits |= Right::Write.bit(),
                Grant::Admin => rights.bits |= Right::Admin.bit(),
                Grant::Remove => rights.bits |= Right::Remove.bit(),
                Grant::OnlyOn(scope) => rights.scope = Some(scope),
                Grant::Within(limits) => rights.limits = Some(limits),
                Grant::Owns(schemas) => rights.schemas = Some(schemas),
            }
        }
        rights
    }
}

impl From<Rights> for Vec<Grant> {
    fn from(rights: Rights) -> Self {
        let grant = |right| match right {
            Right::Read => Grant::Read,
            Right::Write => Grant::Write,
            Right::Admin => Grant::Admin,
            Right::Remove => Grant::Remove,
        };
        let listed = rights.listed().into_iter().map(grant);
        listed
            .chain(rights.scope.map(Grant::OnlyOn))
            .chain(rights.limits.map(Grant::Within))
            .chain(rights.schemas.map(Grant::Owns))
            .collect()
    }
}

/// What the cluster keeps of a token, which is not enough to use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// What operators call it. No other token has this name.
    pub name: String,
    /// What its bearer may do.
    pub rights: Rights,
}

/// What the name of a table begins with while a restore fills it.
pub const RESTORING: &str = "restoring_";

impl Token {
    /// What its bearer may do at some time, unless it has expired by then.
    pub fn rights_at(&self, now_micros: i64) -> Option<Rights> {
        let is_valid = self.rights.limits().expires_micros.is_none_or(|end| now_micros < end);
        is_valid.then(|| Rights { holder: Some(self.name.as_str().into()), ..self.rights.clone() })
    }

    /// Fails if a rename would put a table within its reach that is not. A table that is being restored
    /// only gets its own name back.
    pub fn check_rename(&self, former: &str, name: &str) -> Result<()> {
        let reaches = |name| self.rights.reaches(name);
        if reaches(former) || !reaches(name) || is_being_restored(former) {
            return Ok(());
        }
        let message = format!(
            "the token {:?} is for {name:?} and would reach {former:?}; replace it by one for both or neither",
            self.name
        );
        Err(Error::new(Code::Forbidden, message))
    }
}

impl crate::TableSpec {
    /// Whether a restore is filling the table.
    pub fn is_being_restored(&self) -> bool {
        is_being_restored(&self.name)
    }
}

/// Such a name goes on with the backup's checksum and the table's id.
fn is_being_restored(name: &str) -> bool {
    let parts = name.strip_prefix(RESTORING).and_then(|rest| rest.split_once('_'));
    parts.is_some_and(|(checksum, _)| is_checksum(checksum))
}

pub(crate) fn is_checksum(text: &str) -> bool {
    text.len() >= 8 && text.bytes().all(|digit| digit.is_ascii_hexdigit())
}

/// The hash of a token's secret.
pub type TokenHash = [u8; 32];
