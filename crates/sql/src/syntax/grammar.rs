//! The parser's dialect of PostgreSQL, except that the name of an argument is a plain name.
//!
//! Where that name may be any expression, the parser reads each argument once in search of a `=>` and then again,
//! so every level of nested calls doubles its time.

use std::any::TypeId;

use datafusion::sql::sqlparser::{
    dialect::{Dialect, PostgreSqlDialect, Precedence},
    keywords::Keyword,
    parser::{Parser, ParserError},
};

/// The dialect in which statements are parsed.
#[derive(Debug)]
pub struct Grammar;

macro_rules! as_in_postgresql {
    ($($name:ident($($argument:ident: $of:ty)?) -> $result:ty;)*) => {
        $(fn $name(&self $(, $argument: $of)?) -> $result {
            PostgreSqlDialect {}.$name($($argument)?)
        })*
    };
}

impl Dialect for Grammar {
    // These are all that `PostgreSqlDialect` overrides, but for `supports_named_fn_args_with_expr_name`.
    as_in_postgresql! {
        dialect() -> TypeId;
        identifier_quote_style(name: &str) -> Option<char>;
        is_delimited_identifier_start(sign: char) -> bool;
        is_identifier_start(sign: char) -> bool;
        is_identifier_part(sign: char) -> bool;
        is_custom_operator_part(sign: char) -> bool;
        is_reserved_for_identifier(word: Keyword) -> bool;
        get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
        prec_value(precedence: Precedence) -> u8;
        allow_extract_custom() -> bool;
        allow_extract_single_quotes() -> bool;
        supports_alter_column_type_using() -> bool;
        supports_array_typedef_with_brackets() -> bool;
        supports_bitwise_shift_operators() -> bool;
        supports_comma_separated_trim() -> bool;
        supports_comment_on() -> bool;
        supports_comment_optimizer_hint() -> bool;
        supports_create_index_with_clause() -> bool;
        supports_create_table_like_parenthesized() -> bool;
        supports_empty_projections() -> bool;
        supports_explain_with_utility_options() -> bool;
        supports_factorial_operator() -> bool;
        supports_filter_during_aggregation() -> bool;
        supports_geometric_types() -> bool;
        supports_group_by_expr() -> bool;
        supports_insert_table_alias() -> bool;
        supports_interval_options() -> bool;
        supports_listen_notify() -> bool;
        supports_load_extension() -> bool;
        supports_named_fn_args_with_colon_operator() -> bool;
        supports_nested_comments() -> bool;
        supports_notnull_operator() -> bool;
        supports_numeric_literal_underscores() -> bool;
        supports_select_wildcard_with_alias() -> bool;
        supports_set_names() -> bool;
        supports_string_escape_constant() -> bool;
        supports_unicode_string_literal() -> bool;
        supports_xml_expressions() -> bool;
    }
}
