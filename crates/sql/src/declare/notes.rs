//! `COMMENT ON`, `CREATE INDEX` and `DROP INDEX`, which only change the catalog's [`Note`]s.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, CommentObject, ObjectName, ObjectType},
};
use tallyfold_model::{Catalog, Code, Declaration, Error, Index, Note, Reason, Right, name_in};

use crate::{
    Clock, Statement,
    ddl::{checked_name, free_name, relation_name, unknown_column},
    error::{bad_sql, carry, unsupported},
    plain_view::{check_kind, kind_of},
    syntax::{name_of, parts_of},
    system::columns_of,
};

const LONGEST_COMMENT_BYTES: usize = 64 << 10;

pub(super) fn comment(
    object: CommentObject,
    parts: &[String],
    text: Option<String>,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Statement> {
    let text = text.filter(|text| !text.is_empty());
    if text.as_ref().is_some_and(|text| text.len() > LONGEST_COMMENT_BYTES || text.contains('\0')) {
        return Err(bad_sql(format!(
            "a comment has at most {LONGEST_COMMENT_BYTES} bytes, and none is 0"
        )));
    }
    let of_kind = |kind| {
        let name = catalog.resolve_target(parts).map_err(carry)?;
        check_kind(kind, &name, catalog).map(|()| (name, 0))
    };
    let (name, number) = match (object, parts) {
        (CommentObject::Table, _) => of_kind(ObjectType::Table)?,
        (CommentObject::View, _) => of_kind(ObjectType::View)?,
        (CommentObject::MaterializedView, _) => of_kind(ObjectType::MaterializedView)?,
        (CommentObject::Schema, [schema]) if catalog.schemas.contains_key(schema) => {
            (name_in(schema, ""), 0)
        }
        (CommentObject::Column, [relation @ .., column]) if !relation.is_empty() => {
            let name = catalog.resolve_target(relation).map_err(carry)?;
            let position = positions(&name, std::slice::from_ref(column), catalog, clock)?[0];
            (name, position + 1)
        }
        _ => {
            return Err(unsupported(
                "a \"COMMENT\" is on a table, a view, a column, or a schema that has been created",
            ));
        }
    };
    noted(name, Note::Comment(number, text), catalog)
}

pub(super) fn create_index(
    create: &ast::CreateIndex,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Statement> {
    let column = |it: &ast::IndexColumn| match &it.column.expr {
        ast::Expr::Identifier(name) if create.predicate.is_none() => Ok(name_of(name)),
        _ => Err(unsupported("an \"INDEX\" lists columns, and has no WHERE")),
    };
    let names = create.columns.iter().map(column).collect::<Result<Vec<_>>>()?;
    let relation = relation_name(&create.table_name, catalog)?;
    let columns = positions(&relation, &names, catalog, clock)?;
    if kind_of(&relation, catalog) == ObjectType::View {
        return Err(unsupported(format!("the view \"{relation}\" cannot have an index")));
    }
    let key = catalog.table(&relation).ok().and_then(|table| table.spec.primary_key.as_ref());
    if create.unique && !key.is_some_and(|key| key.columns.iter().all(|at| columns.contains(at))) {
        return Err(unsupported(
            "only a PRIMARY KEY keeps rows \"UNIQUE\", so such an index must have all its columns",
        ));
    }
    let ((schema, own_name), indexes) = (catalog.split(&relation), catalog.indexes());
    let is_taken = |name: &str| {
        let name = name_in(schema, name);
        indexes.contains_key(&name) || catalog.has_name(&name)
    };
    let name = match create.name.as_ref().map(parts_of).as_deref() {
        None => free_name(&format!("{own_name}_{}", names.join("_")), "_idx", is_taken),
        Some([name]) if !is_taken(name) => checked_name(name)?,
        Some([_]) if create.if_not_exists => return Ok(Statement::Nothing),
        Some([name]) => {
            return Err(carry(Error::new(Code::AlreadyExists, format!("{name:?} already exists"))));
        }
        Some(_) => {
            return Err(bad_sql("an index is named without a schema, since it has its table's"));
        }
    };
    noted(relation, Note::Index(name, Some(Index { columns, is_unique: create.unique })), catalog)
}

pub(super) fn drop_index(
    names: &[ObjectName],
    if_exists: bool,
    catalog: &Catalog,
) -> Result<Statement> {
    let [name] = names else {
        let condition = if if_exists { "IF EXISTS" } else { "" };
        let each = names.iter().map(|name| format!("DROP INDEX {condition} {name}"));
        return Ok(Statement::Several(Right::Admin, each.collect()));
    };
    let indexes = catalog.indexes();
    let name =
        catalog.resolve_among(&parts_of(name), |it| indexes.contains_key(it)).map_err(carry)?;
    match indexes.get(&name) {
        Some(&(relation, _)) => {
            let schema = name_in(catalog.split(relation).0, "");
            noted(relation.into(), Note::Index(name[schema.len()..].into(), None), catalog)
        }
        None if if_exists => Ok(Statement::Nothing),
        None => Err(carry(
            Error::new(Code::UnknownTable, format!("there is no index {name:?}"))
                .because(Reason::UnknownIndex),
        )),
    }
}

fn noted(name: String, note: Note, catalog: &Catalog) -> Result<Statement> {
    Ok(Statement::Declare(Declaration::Note { id: id_of(&name, catalog)?, name, note }))
}

fn id_of(name: &str, catalog: &Catalog) -> Result<u32> {
    catalog.noted_id(name).map_or_else(|| catalog.table(name).map(|it| it.id.0), Ok).map_err(carry)
}

/// Those of some columns of a table or a view.
fn positions(
    relation: &str,
    names: &[String],
    catalog: &Catalog,
    clock: Clock,
) -> Result<Vec<usize>> {
    id_of(relation, catalog)?;
    let columns = columns_of(relation, catalog, Some(clock));
    let position = |name: &String| {
        let found = columns.iter().find(|it| it.field.name() == name).map(|it| it.position);
        found.ok_or_else(|| unknown_column(name, columns.iter().map(|it| it.field.name().as_str())))
    };
    names.iter().map(position).collect()
}
