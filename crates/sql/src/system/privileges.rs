//! PostgreSQL's privileges, as far as a session's token would be let run the statements that they stand for.
//!
//! Each function gives a regular expression that matches a list of privileges if the token has any of them.

use tallyfold_model::{Catalog, Right, Rights, name_in};

use super::relations::columns_of;
use crate::Verb;

pub(super) fn on_table(name: &str, catalog: &Catalog, rights: &Rights) -> String {
    let has_key = catalog.table(name).is_ok_and(|table| table.spec.primary_key.is_some());
    let has = |right| rights.require_on(right, name).is_ok();
    let may = |verb: Verb| verb.rights(has_key).iter().copied().all(has);
    let reads_hidden_table = || {
        rights.scope().is_some()
            && catalog.plain_views.contains_key(name)
            && columns_of(name, catalog, Some(0.into())).is_empty()
    };
    let privileges = [
        ("select", has(Right::Read) && !reads_hidden_table()),
        ("insert", may(Verb::Insert)),
        ("update", may(Verb::Update)),
        ("delete", may(Verb::Delete)),
        ("truncate", has(Right::Remove)),
        ("references|trigger", has(Right::Admin)),
    ];
    pattern(&privileges, rights)
}

/// For a table of the catalog or of the system, to which nobody can write.
pub(super) fn to_read(may_read: bool, rights: &Rights) -> String {
    pattern(&[("select", may_read)], rights)
}

pub(super) fn on_schema(name: &str, catalog: &Catalog, rights: &Rights) -> String {
    let is_admin = rights.require_on(Right::Admin, &name_in(name, "")).is_ok();
    pattern(&[("usage", true), ("create", is_admin && catalog.has_schema(name))], rights)
}

pub(super) fn on_database(rights: &Rights) -> String {
    let privileges = [
        ("connect", true),
        ("create", rights.require(Right::Admin).is_ok()),
        ("temp|temporary", rights.require_somewhere(Right::Admin).is_ok()),
    ];
    pattern(&privileges, rights)
}

fn pattern(privileges: &[(&str, bool)], rights: &Rights) -> String {
    let held = privileges.iter().filter(|(_, is_held)| *is_held).map(|(name, _)| *name);
    // Only an admin can issue tokens.
    let option = if rights.require(Right::Admin).is_ok() { "( with grant option)?" } else { "" };
    format!("(^|,) *({}){option} *(,|$)", Vec::from_iter(held).join("|"))
}
