//! The lists in which the functions of `catalog.sql` look up ids, names and sizes.
//!
//! A list becomes a constant of the query. So unlike a subquery, a look-up may stand anywhere.

use datafusion::sql::sqlparser::ast::{Expr, Value};
use tallyfold_model::Catalog;

use super::{System, keys::keys, privileges, relations, tables};
use crate::{
    scalar::catalog::{LOOK_UP, SEPARATOR},
    syntax,
};

/// The id of each type in `pg_type`, that of its arrays, and its names, of which SQL's comes first.
const TYPES: [(i32, i32, &str); 17] = [
    (16, 1000, "boolean,bool"),
    (17, 1001, "bytea"),
    (19, 1003, "name"),
    (20, 1016, "bigint,int8"),
    (21, 1005, "smallint,int2"),
    (23, 1007, "integer,int,int4"),
    (25, 1009, "text"),
    (700, 1021, "real,float4"),
    (701, 1022, "double precision,float,float8"),
    (1043, 1015, "character varying,varchar"),
    (1082, 1182, "date"),
    (1083, 1183, "time without time zone,time"),
    (1114, 1115, "timestamp without time zone,timestamp"),
    (1184, 1185, "timestamp with time zone,timestamptz"),
    (1186, 1187, "interval"),
    (1700, 1231, "numeric,dec,decimal"),
    (2249, 2287, "record"),
];

/// PostgreSQL's encodings, in the order of their numbers.
const ENCODINGS: &str = "SQL_ASCII EUC_JP EUC_CN EUC_KR EUC_TW EUC_JIS_2004 UTF8 MULE_INTERNAL \
    LATIN1 LATIN2 LATIN3 LATIN4 LATIN5 LATIN6 LATIN7 LATIN8 LATIN9 LATIN10 WIN1256 WIN1258 \
    WIN866 WIN874 KOI8R WIN1251 WIN1252 ISO_8859_5 ISO_8859_6 ISO_8859_7 ISO_8859_8 WIN1250 \
    WIN1253 WIN1254 WIN1255 WIN1257 KOI8U SJIS BIG5 GBK UHC GB18030 JOHAB SHIFT_JIS_2004";

/// The text that the list with this name has for a key, or NULL.
pub(super) fn look_up(list: &str, key: Expr, catalog: &Catalog, system: &System) -> Option<Expr> {
    let relations = || tables::named_oids(catalog, system);
    let entries: Vec<[String; 2]> = match list {
        "relation ids" => relations().map(|(name, id)| [name, id.to_string()]).collect(),
        "relation names" => relations().map(|(name, id)| [id.to_string(), name]).collect(),
        // Of two entries for a key, the later counts. Only tables have rows of their own.
        "relation sizes" => (relations().map(|(_, id)| (id, 0)))
            .chain(system.table_bytes.iter().map(|(&id, &bytes)| (relations::oid(id.0), bytes)))
            .map(|(id, bytes)| [id.to_string(), bytes.to_string()])
            .collect(),
        "total sizes" => {
            let bytes: u64 = system.table_bytes.values().sum();
            ["1", "tallyfold", "1663", "pg_default"].map(|it| [it.into(), bytes.to_string()]).into()
        }
        "constraints" => {
            keys(catalog).iter().map(|it| [it.oid.to_string(), it.as_constraint()]).collect()
        }
        "indexes" => (keys(catalog).into_iter())
            .flat_map(|it| {
                let parts = [it.as_index()].into_iter().chain(it.column_names()).enumerate();
                parts.map(move |(nth, text)| [format!("{} {nth}", it.oid), text])
            })
            .collect(),
        "comments" => (relations::comments(catalog).into_iter())
            .map(|(id, number, text)| [format!("{id} {number}"), text.into()])
            .collect(),
        "schema ids" => relations::schemas(catalog)
            .iter()
            .map(|(id, name)| [name.to_string(), id.to_string()])
            .collect(),
        "schema names" => relations::schemas(catalog)
            .iter()
            .map(|(id, name)| [id.to_string(), name.to_string()])
            .collect(),
        "own schemas" => {
            let own = [
                ("current", catalog.listed_schemas().first().copied()),
                ("temporary", catalog.temporary_schema()),
            ];
            own.into_iter().filter_map(|(which, name)| Some([which.into(), name?.into()])).collect()
        }
        "table privileges" => {
            let rights = &system.rights;
            let of_catalog =
                tables::catalog_oids().map(|(_, id)| (id, privileges::to_read(true, rights)));
            let own = relations::relations(catalog, system).into_iter().map(|it| match it.schema {
                "system" => (
                    it.oid,
                    privileges::to_read(rights.require_reading_everything().is_ok(), rights),
                ),
                _ => (it.oid, privileges::on_table(&it.key(), catalog, rights)),
            });
            of_catalog.chain(own).map(|(id, held)| [id.to_string(), held]).collect()
        }
        "schema privileges" => (relations::schemas(catalog).into_iter())
            .flat_map(|(id, name)| {
                let held = privileges::on_schema(name, catalog, &system.rights);
                [id.to_string(), name.into()].map(|key| [key, held.clone()])
            })
            .collect(),
        "database privileges" => vec![[String::new(), privileges::on_database(&system.rights)]],
        "type ids" => named_types().map(|(name, id)| [name, id.to_string()]).collect(),
        "type names" => named_types().rev().map(|(name, id)| [id.to_string(), name]).collect(),
        "encodings" => {
            ENCODINGS.split(' ').enumerate().map(|(id, it)| [id.to_string(), it.into()]).collect()
        }
        _ => return None,
    };
    let entries = Expr::value(Value::SingleQuotedString(entries.concat().join(SEPARATOR)));
    Some(syntax::call(LOOK_UP, vec![key, entries]))
}

fn named_types() -> impl DoubleEndedIterator<Item = (String, i32)> {
    TYPES.into_iter().flat_map(|(id, of_arrays, names)| {
        names.split(',').flat_map(move |name| {
            [(name.into(), id), (format!("{name}[]"), of_arrays), (format!("_{name}"), of_arrays)]
        })
    })
}
