//! `TRUNCATE`.

use datafusion::{error::Result, sql::sqlparser::ast};
use tallyfold_model::Catalog;

use super::table_to_write;
use crate::{
    Statement,
    ddl::relation_name,
    error::{carry, unsupported},
};

/// `CASCADE` and `RESTART IDENTITY` have nothing to do, since there are no foreign keys or sequences.
pub(crate) fn plan_truncate(truncate: &ast::Truncate, catalog: &Catalog) -> Result<Statement> {
    let ast::Truncate { table_names, partitions: None, on_cluster: None, if_exists: false, .. } =
        truncate
    else {
        return Err(unsupported("\"TRUNCATE\" takes a table, and nothing else"));
    };
    let [target] = &table_names[..] else {
        return crate::compound::truncate(table_names);
    };
    let table = table_to_write(catalog, &relation_name(&target.name)?).map_err(carry)?;
    Ok(Statement::Truncate(table.id))
}
