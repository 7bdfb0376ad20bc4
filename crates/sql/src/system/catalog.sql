-- As much of PostgreSQL 14's catalog as tools read, over the tables of tables.rs and keys.rs.
-- In a function, $n stands for its nth argument, and listed(list, key) is a look-up in a list of lists.rs.

CREATE VIEW pg_namespace AS
SELECT id AS oid, name AS nspname, 10 AS nspowner FROM pg_catalog.namespaces;

CREATE VIEW pg_class AS
SELECT id AS oid, name AS relname, namespace AS relnamespace, kind AS relkind, 10 AS relowner,
  0 AS reltype, 0 AS reloftype, CASE kind WHEN 'i' THEN 403 ELSE 0 END AS relam,
  0 AS reltablespace, 0 AS reltoastrelid, checks AS relchecks,
  0 AS relpages, -1::FLOAT8 AS reltuples, persistence AS relpersistence, 'd' AS relreplident,
  indexes > 0 AS relhasindex, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
  false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition,
  false AS relisshared, true AS relispopulated
FROM pg_catalog.relations;

CREATE VIEW pg_attribute AS
SELECT relation AS attrelid, number AS attnum, name AS attname, type_id AS atttypid, size AS attlen,
  modifier AS atttypmod, not_null AS attnotnull, 0 AS attndims, 0 AS attcollation,
  0 AS attinhcount, -1 AS attstattarget, 'p' AS attstorage, '' AS attcompression,
  CASE WHEN is_identity THEN 'd' ELSE '' END AS attidentity,
  '' AS attgenerated, default_value IS NOT NULL AS atthasdef, false AS attisdropped,
  true AS attislocal
FROM pg_catalog.attributes;

-- The kinds of keys: 0 is a check, 1 a primary key, 2 a unique index, and 3 a plain one.
CREATE VIEW pg_constraint AS
SELECT id AS oid, name AS conname, to_regnamespace(quote_ident(schema_name)) AS connamespace,
  CASE kind WHEN 0 THEN 'c' ELSE 'p' END AS contype, false AS condeferrable,
  false AS condeferred, true AS convalidated, relation AS conrelid, 0 AS contypid, id * kind AS conindid,
  0 AS conparentid, 0 AS confrelid, ' ' AS confupdtype, ' ' AS confdeltype, ' ' AS confmatchtype,
  true AS conislocal, 0 AS coninhcount, kind = 1 AS connoinherit, attributes AS conkey,
  NULL::INT[] AS confkey, NULL::TEXT AS conbin, 'pg_constraint'::REGCLASS::INT AS tableoid
FROM pg_catalog.keys WHERE kind <= 1;

CREATE VIEW pg_index AS
SELECT id AS indexrelid, relation AS indrelid, cardinality(attributes) AS indnatts,
  cardinality(attributes) AS indnkeyatts, kind <= 2 AS indisunique, kind = 1 AS indisprimary,
  false AS indisexclusion, true AS indimmediate, false AS indisclustered, true AS indisvalid,
  false AS indcheckxmin, true AS indisready, true AS indislive, false AS indisreplident,
  attributes AS indkey, zeros AS indcollation, zeros AS indclass, zeros AS indoption,
  NULL::TEXT AS indexprs, NULL::TEXT AS indpred, expanded AS indkey_expanded
FROM pg_catalog.keys WHERE kind >= 1;

CREATE VIEW pg_indexes AS
SELECT schema_name AS schemaname, table_name AS tablename, name AS indexname,
  NULL::TEXT AS tablespace, pg_get_indexdef(id) AS indexdef
FROM pg_catalog.keys WHERE kind >= 1;

CREATE VIEW pg_am AS SELECT 403 AS oid, 'btree' AS amname, 'bthandler' AS amhandler, 'i' AS amtype;

CREATE VIEW pg_attrdef AS
SELECT 0 AS oid, relation AS adrelid, number AS adnum, default_value AS adbin
FROM pg_catalog.attributes WHERE default_value IS NOT NULL;

CREATE VIEW pg_description AS
SELECT id AS objoid, CASE WHEN listed('schema names', id::TEXT) IS NULL THEN 'pg_class'::REGCLASS
  ELSE 'pg_namespace'::REGCLASS END AS classoid, number AS objsubid, comment AS description
FROM pg_catalog.comments;

-- A view's rule has that view's own id.
CREATE VIEW pg_rewrite AS
SELECT id AS oid, '_RETURN' AS rulename, id AS ev_class, '1' AS ev_type, 'O' AS ev_enabled, true AS is_instead,
  'pg_rewrite'::REGCLASS::INT AS tableoid
FROM pg_catalog.relations WHERE definition <> '';

CREATE VIEW pg_depend AS
SELECT 'pg_rewrite'::REGCLASS::INT AS classid, reader AS objid, 0 AS objsubid,
  'pg_class'::REGCLASS::INT AS refclassid, relation AS refobjid, 0 AS refobjsubid, deptype
FROM (SELECT reader, relation, 'n' AS deptype FROM pg_catalog.dependencies
      UNION ALL SELECT oid, ev_class, 'i' FROM pg_rewrite) AS listed;

CREATE VIEW pg_type AS
WITH plain (oid, name, size, category, array_oid) AS (VALUES
  (16, 'bool', 1, 'B', 1000), (17, 'bytea', -1, 'U', 1001), (19, 'name', 64, 'S', 1003),
  (20, 'int8', 8, 'N', 1016), (21, 'int2', 2, 'N', 1005), (23, 'int4', 4, 'N', 1007),
  (25, 'text', -1, 'S', 1009), (701, 'float8', 8, 'N', 1022), (1043, 'varchar', -1, 'S', 1015),
  (1082, 'date', 4, 'D', 1182), (1083, 'time', 8, 'D', 1183), (1114, 'timestamp', 8, 'D', 1115),
  (1186, 'interval', 16, 'T', 1187), (1700, 'numeric', -1, 'N', 1231), (2249, 'record', -1, 'P', 2287),
  (700, 'float4', 4, 'N', 1021), (1184, 'timestamptz', 8, 'D', 1185))
SELECT oid, typname, typlen, typcategory, typarray, typelem, routine || 'in' AS typinput,
  routine || 'recv' AS typreceive, routine || 'send' AS typsend, 11 AS typnamespace,
  10 AS typowner, 'b' AS typtype, ',' AS typdelim, 0::INT AS typrelid, 0 AS typbasetype, 0 AS typndims,
  0 AS typcollation, -1 AS typtypmod, false AS typnotnull, true AS typisdefined,
  NULL::TEXT AS typdefault
FROM (SELECT oid, name, size, category, array_oid, 0 AS element,
        CASE WHEN category IN ('D', 'T', 'P') OR name = 'numeric' THEN name || '_' ELSE name END
      FROM plain
      UNION ALL SELECT array_oid, '_' || name, -1, 'A', 0, oid, 'array_' FROM plain)
  AS listed (oid, typname, typlen, typcategory, typarray, typelem, routine);

CREATE VIEW pg_database AS
SELECT 1 AS oid, 'tallyfold' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate,
  'C' AS datctype, false AS datistemplate, true AS datallowconn, -1 AS datconnlimit,
  1663 AS dattablespace;

CREATE VIEW pg_tablespace AS SELECT 1663 AS oid, 'pg_default' AS spcname, 10 AS spcowner;

CREATE VIEW pg_roles AS
SELECT 10 AS oid, 'tallyfold' AS rolname, false AS rolsuper, true AS rolinherit,
  false AS rolcreaterole, false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication,
  false AS rolbypassrls, -1 AS rolconnlimit, NULL::TIMESTAMP AS rolvaliduntil;

CREATE VIEW pg_settings AS SELECT name, setting FROM pg_catalog.settings;

CREATE VIEW pg_stat_activity AS
SELECT 1 AS datid, 'tallyfold' AS datname, s.pid, NULL::INT AS leader_pid, 10 AS usesysid,
  coalesce(s.token, user_name) AS usename, coalesce(application_name, '') AS application_name,
  NULL::TEXT AS client_addr, NULL::TEXT AS client_hostname, NULL::INT AS client_port,
  s.started AS backend_start, q.started AS xact_start, q.started AS query_start,
  q.started AS state_change, CASE WHEN q.state = 'queued' THEN 'Lock' END AS wait_event_type,
  CASE WHEN q.state = 'queued' THEN 'scan' END AS wait_event,
  CASE WHEN q.state IS NULL THEN 'idle' ELSE 'active' END AS state, coalesce(sql, '') AS query,
  'client backend' AS backend_type
FROM system.sessions s LEFT JOIN
  (SELECT DISTINCT ON (pid) pid, started, state, sql FROM system.queries ORDER BY pid, started DESC) q
  ON q.pid = s.pid;

CREATE VIEW pg_tables AS
SELECT schema_name AS schemaname, name AS tablename, 'tallyfold' AS tableowner
FROM pg_catalog.relations WHERE kind = 'r';

CREATE VIEW pg_stat_user_tables AS
SELECT id AS relid, schema_name AS schemaname, r.name AS relname, t.rows AS n_live_tup,
  NULL::BIGINT AS n_dead_tup, NULL::BIGINT AS seq_scan, NULL::BIGINT AS idx_scan,
  NULL::BIGINT AS n_tup_ins, NULL::BIGINT AS n_tup_upd, NULL::BIGINT AS n_tup_del,
  NULL::TIMESTAMPTZ AS last_vacuum, NULL::TIMESTAMPTZ AS last_autovacuum,
  NULL::TIMESTAMPTZ AS last_analyze, NULL::TIMESTAMPTZ AS last_autoanalyze
FROM pg_catalog.relations r LEFT JOIN system.tables t
  ON t.name = CASE schema_name WHEN 'public' THEN r.name ELSE schema_name || '.' || r.name END
WHERE kind = 'r';

CREATE VIEW pg_matviews AS
SELECT schema_name AS schemaname, name AS matviewname, 'tallyfold' AS matviewowner,
  true AS ispopulated, definition
FROM pg_catalog.relations WHERE kind = 'm';

CREATE VIEW pg_views AS
SELECT schema_name AS schemaname, name AS viewname, 'tallyfold' AS viewowner, definition
FROM pg_catalog.relations WHERE kind = 'v' AND schema_name <> 'system';

CREATE VIEW information_schema.views AS
SELECT 'tallyfold' AS table_catalog, schemaname AS table_schema, viewname AS table_name,
  definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable,
  'NO' AS is_insertable_into
FROM pg_views;

CREATE VIEW information_schema.schemata AS
SELECT 'tallyfold' AS catalog_name, nspname AS schema_name, 'tallyfold' AS schema_owner
FROM pg_namespace;

-- PostgreSQL leaves materialized views out of the next two, and so tools would never offer them.
CREATE VIEW information_schema.tables AS
SELECT 'tallyfold' AS table_catalog, nspname AS table_schema, name AS table_name,
  CASE WHEN kind <> 'r' THEN 'VIEW' WHEN persistence = 't' THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END AS table_type,
  CASE kind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into
FROM pg_catalog.relations JOIN pg_namespace ON oid = namespace WHERE kind <> 'i';

CREATE VIEW information_schema.columns AS
SELECT 'tallyfold' AS table_catalog, nspname AS table_schema, r.name AS table_name,
  a.name AS column_name, number AS ordinal_position, default_value AS column_default,
  CASE WHEN not_null THEN 'NO' ELSE 'YES' END AS is_nullable,
  format_type(type_id, -1) AS data_type, NULL::INT AS character_maximum_length,
  CASE WHEN modifier > 0 THEN (modifier - 4) / 65536 END AS numeric_precision,
  CASE WHEN modifier > 0 THEN (modifier - 4) % 65536 END AS numeric_scale, typname AS udt_name,
  CASE WHEN a.is_identity THEN 'YES' ELSE 'NO' END AS is_identity,
  CASE WHEN a.is_identity THEN 'BY DEFAULT' END AS identity_generation
FROM pg_catalog.attributes a JOIN pg_catalog.relations r ON id = relation
  JOIN pg_namespace n ON n.oid = namespace JOIN pg_type t ON t.oid = type_id
ORDER BY relation, number;

CREATE VIEW information_schema.table_constraints AS
SELECT 'tallyfold' AS constraint_catalog, schema_name AS constraint_schema, name AS constraint_name,
  'tallyfold' AS table_catalog, schema_name AS table_schema, table_name,
  CASE kind WHEN 0 THEN 'CHECK' ELSE 'PRIMARY KEY' END AS constraint_type,
  'NO' AS is_deferrable, 'NO' AS initially_deferred, 'YES' AS enforced
FROM pg_catalog.keys WHERE kind <= 1;

CREATE VIEW information_schema.check_constraints AS
SELECT 'tallyfold' AS constraint_catalog, schema_name AS constraint_schema, name AS constraint_name,
  '((' || condition || '))' AS check_clause
FROM pg_catalog.keys WHERE kind = 0;

CREATE VIEW information_schema.key_column_usage AS
SELECT 'tallyfold' AS constraint_catalog, schema_name AS constraint_schema, name AS constraint_name,
  'tallyfold' AS table_catalog, schema_name AS table_schema, table_name, column_name,
  ordinal AS ordinal_position, NULL::INT AS position_in_unique_constraint
FROM pg_catalog.key_columns;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema,
  constraint_name
FROM information_schema.key_column_usage;

CREATE FUNCTION format_type AS CASE
  WHEN $1 = 1700 AND $2 > 0 THEN concat('numeric(', ($2 - 4) / 65536, ',', ($2 - 4) % 65536, ')')
  WHEN $1 = 1043 AND $2 > 4 THEN concat('character varying(', $2 - 4, ')')
  WHEN $1 = 0 THEN '-'
  WHEN $1 IS NOT NULL THEN coalesce(listed('type names', $1::TEXT), '???') END;
CREATE FUNCTION pg_get_constraintdef AS listed('constraints', $1::TEXT);
CREATE FUNCTION pg_get_indexdef AS listed('indexes', $1::TEXT || ' ' || $2::TEXT);
CREATE FUNCTION pg_get_expr AS $1::TEXT;
CREATE FUNCTION generate_subscripts AS generate_series(1, cardinality($1));
CREATE FUNCTION array_upper AS array_length($1, $2);
CREATE FUNCTION to_regtype AS listed('type ids',
  regexp_replace(lower(btrim($1)), '^"?pg_catalog"?\.|"| *\([0-9, ]*\)', '', 'g'))::INT;
CREATE FUNCTION to_regclass AS listed('relation ids', "catalog name"($1))::INT;
CREATE FUNCTION to_regnamespace AS listed('schema ids', (parse_ident($1))[1])::INT;
CREATE FUNCTION pg_get_viewdef AS
  (SELECT max(definition) FROM pg_catalog.relations WHERE id = $1::REGCLASS::INT AND kind IN ('m', 'v'));
CREATE FUNCTION pg_table_is_visible AS cardinality(parse_ident(listed('relation names', $1::TEXT))) = 1;

CREATE FUNCTION current_database AS 'tallyfold';
CREATE FUNCTION current_catalog AS 'tallyfold';
CREATE FUNCTION current_schema AS listed('own schemas', 'current');
CREATE FUNCTION current_schemas AS ARRAY['public'];
CREATE FUNCTION session_user AS current_setting('session_authorization');
CREATE FUNCTION user AS current_setting('session_authorization');
CREATE FUNCTION pg_backend_pid AS current_setting('backend_pid')::INT;
CREATE FUNCTION pg_my_temp_schema AS coalesce(to_regnamespace(listed('own schemas', 'temporary')), 0);
CREATE FUNCTION pg_is_other_temp_schema AS false;
CREATE FUNCTION pg_get_userbyid AS
  CASE WHEN $1 = 10 THEN 'tallyfold' ELSE 'unknown (OID=' || $1 || ')' END;
CREATE FUNCTION pg_encoding_to_char AS
  CASE WHEN $1 IS NOT NULL THEN coalesce(listed('encodings', $1::TEXT), '') END;
CREATE FUNCTION pg_is_in_recovery AS false;
CREATE FUNCTION pg_type_is_visible AS true;
CREATE FUNCTION pg_collation_is_visible AS true;

-- These lists have a pattern for the privileges that the session's token has on each thing.
CREATE FUNCTION has_table_privilege AS $2 ~* listed('table privileges', $1::REGCLASS::BIGINT::TEXT);
CREATE FUNCTION has_schema_privilege AS $2 ~* listed('schema privileges', $1::TEXT);
CREATE FUNCTION has_database_privilege AS $2 ~* listed('database privileges', '');

CREATE FUNCTION pg_advisory_unlock_all AS NULL::TEXT;
CREATE FUNCTION obj_description AS listed('comments', $1::BIGINT::TEXT || ' 0');
CREATE FUNCTION col_description AS listed('comments', $1::BIGINT::TEXT || ' ' || $2::TEXT);
CREATE FUNCTION shobj_description AS NULL::TEXT;
CREATE FUNCTION pg_get_partkeydef AS NULL::TEXT;
CREATE FUNCTION pg_tablespace_location AS '';

CREATE FUNCTION pg_table_size AS listed('relation sizes', $1::REGCLASS::BIGINT::TEXT)::BIGINT;
CREATE FUNCTION pg_relation_size AS pg_table_size($1);
CREATE FUNCTION pg_total_relation_size AS pg_table_size($1);
CREATE FUNCTION pg_indexes_size AS 0 * pg_table_size($1);
CREATE FUNCTION pg_database_size AS listed('total sizes', $1::TEXT)::BIGINT;
CREATE FUNCTION pg_tablespace_size AS pg_database_size($1);
