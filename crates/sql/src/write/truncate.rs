//! `TRUNCATE`.

use datafusion::{error::Result, sql::sqlparser::ast};
use tallyfold_model::Catalog;

use super::table_to_write;
use crate::{
    Statement,
    ddl::relation_name,
    error::{carry, unsupported},
};

/// `CASCADE` has nothing to do, since there are no foreign keys.
pub(crate) fn plan_truncate(truncate: &ast::Truncate, catalog: &Catalog) -> Result<Statement> {
    let ast::Truncate { table_names, partitions: None, on_cluster: None, if_exists: false, .. } =
        truncate
    else {
        return Err(unsupported("\"TRUNCATE\" takes a table, and nothing else"));
    };
    let [target] = &table_names[..] else {
        return Ok(crate::compound::truncate(truncate));
    };
    let name = relation_name(&target.name, catalog)?;
    let table = catalog
        .states_named(&name)
        .map_or_else(|| table_to_write(catalog, &name), Ok)
        .map_err(carry)?;
    if truncate.identity == Some(ast::TruncateIdentityOption::Restart)
        && table.spec.declared.serials().next().is_some()
    {
        return Err(unsupported("the numbers of a serial column cannot \"RESTART\""));
    }
    Ok(Statement::Truncate(table.id))
}
