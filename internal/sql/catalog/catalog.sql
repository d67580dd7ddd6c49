-- PostgreSQL's catalog, as far as clients read it to list tables and columns.
-- Each WITH query is a table, and may use those before it. $1, $2 and $3 are JSON: the tables, their columns, and the types.
-- Each selected item is a function, and its parameters are its arguments.
WITH
pg_namespace AS (
  SELECT oid::BIGINT AS oid, nspname, 10::BIGINT AS nspowner, NULL::TEXT[] AS nspacl
  FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) n(oid, nspname)),
pg_class AS (
  SELECT t.oid, t.name AS relname, 2200::BIGINT AS relnamespace, 'r' AS relkind, 10::BIGINT AS relowner, 0::BIGINT AS relam,
    0::BIGINT AS reltype, 0::BIGINT AS reloftype, 0::BIGINT AS reltablespace, 0::BIGINT AS reltoastrelid, -1::FLOAT AS reltuples, 0 AS relpages,
    t.width AS relnatts, 0::SMALLINT AS relchecks, false AS relhasindex, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
    false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition, 'p' AS relpersistence, 'd' AS relreplident,
    NULL::TEXT[] AS relacl, NULL::TEXT[] AS reloptions, NULL::TEXT AS relpartbound
  FROM (SELECT unnest(from_json($1, '[{"oid":"BIGINT","name":"TEXT","width":"SMALLINT"}]')) AS t)),
pg_attribute AS (
  SELECT c.oid AS attrelid, c.name AS attname, c.type AS atttypid, c.size AS attlen, c.place AS attnum, c.modifier AS atttypmod, 0 AS attndims,
    false AS attnotnull, false AS atthasdef, false AS attisdropped, true AS attislocal, '' AS attidentity, '' AS attgenerated, 'p' AS attstorage,
    '' AS attcompression, -1 AS attstattarget, 0::BIGINT AS attcollation, NULL::TEXT[] AS attacl, NULL::TEXT[] AS attoptions
  FROM (SELECT unnest(from_json($2, '[{"oid":"BIGINT","name":"TEXT","type":"BIGINT","size":"SMALLINT","place":"SMALLINT","modifier":"INTEGER"}]')) AS c)),
pg_type AS (
  SELECT t.oid, t.name AS typname, 11::BIGINT AS typnamespace, 10::BIGINT AS typowner, t.size AS typlen, 'b' AS typtype, ',' AS typdelim,
    0::BIGINT AS typrelid, t.item AS typelem, t.list AS typarray, if(t.item = 0, t.name || 'in', 'array_in') AS typinput, false AS typnotnull,
    0::BIGINT AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0::BIGINT AS typcollation, NULL::TEXT AS typdefault, t.spelling AS typspelling
  FROM (SELECT unnest(from_json($3, '[{"oid":"BIGINT","name":"TEXT","spelling":"TEXT","size":"SMALLINT","item":"BIGINT","list":"BIGINT"}]')) AS t)),
pg_database AS (
  SELECT 1::BIGINT AS oid, 'tidemark' AS datname, 10::BIGINT AS datdba, 6 AS "encoding", 'c' AS datlocprovider, false AS datistemplate,
    true AS datallowconn, 'C' AS datcollate, 'C' AS datctype, NULL::TEXT AS daticulocale, NULL::TEXT[] AS datacl),
pg_roles AS (SELECT 10::BIGINT AS oid, 'tidemark' AS rolname),
pg_tables AS (
  SELECT 'public' AS schemaname, relname AS tablename, 'tidemark' AS tableowner, NULL::TEXT AS "tablespace",
    false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
  FROM pg_class),

pg_stat_user_tables AS (SELECT oid AS relid, 'public' AS schemaname, relname, NULL::BIGINT AS n_live_tup FROM pg_class),

"information_schema.schemata" AS (SELECT 'tidemark' AS catalog_name, nspname AS schema_name, 'tidemark' AS schema_owner FROM pg_namespace),
"information_schema.tables" AS (
  SELECT 'tidemark' AS table_catalog, 'public' AS table_schema, relname AS table_name, 'BASE TABLE' AS table_type, 'NO' AS is_insertable_into
  FROM pg_class),
"information_schema.columns" AS (
  SELECT 'tidemark' AS table_catalog, 'public' AS table_schema, relname AS table_name, attname AS column_name, attnum::INTEGER AS ordinal_position,
    NULL::TEXT AS column_default, 'YES' AS is_nullable, if(typelem = 0, typspelling, 'ARRAY') AS data_type, NULL::INTEGER AS character_maximum_length,
    (nullif(atttypmod, -1) - 4) >> 16 AS numeric_precision, (nullif(atttypmod, -1) - 4) & 65535 AS numeric_scale,
    if(typname LIKE 'time%', 6, NULL) AS datetime_precision, NULL::TEXT AS collation_name,
    'pg_catalog' AS udt_schema, typname AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated, 'NO' AS is_updatable
  FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON atttypid = t.oid
  ORDER BY relname, attnum),

-- There are none of these.
pg_am AS (SELECT 0 AS oid, '' AS amname LIMIT 0),
pg_attrdef AS (SELECT 0 AS oid, 0 AS adrelid, 0 AS adnum, '' AS adbin LIMIT 0),
pg_collation AS (SELECT 0 AS oid, '' AS collname, 0 AS collnamespace LIMIT 0),
pg_constraint AS (
  SELECT 0 AS oid, '' AS conname, 0 AS connamespace, '' AS contype, 0 AS conrelid, 0 AS contypid, 0 AS confrelid, 0 AS conindid, [0] AS conkey, [0] AS confkey,
    '' AS confupdtype, '' AS confdeltype, false AS condeferrable, false AS condeferred LIMIT 0),
pg_description AS (SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description LIMIT 0),
pg_enum AS (SELECT 0 AS oid, 0 AS enumtypid, 0 AS enumsortorder, '' AS enumlabel LIMIT 0),
pg_extension AS (SELECT 0 AS oid, '' AS extname, 0 AS extnamespace, '' AS extversion LIMIT 0),
pg_index AS (
  SELECT 0 AS indexrelid, 0 AS indrelid, 0 AS indnatts, 0 AS indnkeyatts, false AS indisunique, false AS indisprimary, false AS indisvalid,
    false AS indnullsnotdistinct, [0] AS indkey, [0] AS indclass, [0] AS indcollation, [0] AS indoption, '' AS indexprs, '' AS indpred LIMIT 0),
pg_inherits AS (SELECT 0 AS inhrelid, 0 AS inhparent, 0 AS inhseqno, false AS inhdetachpending LIMIT 0),
pg_matviews AS (SELECT '' AS schemaname, '' AS matviewname LIMIT 0),
pg_opclass AS (SELECT 0 AS oid, '' AS opcname, false AS opcdefault LIMIT 0),
pg_policy AS (SELECT '' AS polname, 0 AS polrelid, '' AS polcmd, false AS polpermissive, [0] AS polroles, '' AS polqual, '' AS polwithcheck LIMIT 0),
pg_publication AS (SELECT 0 AS oid, '' AS pubname, false AS puballtables LIMIT 0),
pg_publication_namespace AS (SELECT 0 AS pnpubid, 0 AS pnnspid LIMIT 0),
pg_publication_rel AS (SELECT 0 AS prpubid, 0 AS prrelid, '' AS prqual, [0] AS prattrs LIMIT 0),
pg_sequence AS (
  SELECT 0 AS seqrelid, 0 AS seqtypid, 0 AS seqstart, 0 AS seqincrement, 0 AS seqmax, 0 AS seqmin, 0 AS seqcache, false AS seqcycle LIMIT 0),
pg_statistic_ext AS (SELECT 0 AS oid, 0 AS stxrelid, '' AS stxname, 0 AS stxnamespace, 0 AS stxstattarget, [''] AS stxkind LIMIT 0),
pg_tablespace AS (SELECT 0 AS oid, '' AS spcname LIMIT 0),
pg_views AS (SELECT '' AS schemaname, '' AS viewname, '' AS viewowner, '' AS definition LIMIT 0),
"information_schema.views" AS (SELECT '' AS table_catalog, '' AS table_schema, '' AS table_name, '' AS view_definition LIMIT 0),
"information_schema.table_constraints" AS (
  SELECT '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name, '' AS table_catalog, '' AS table_schema, '' AS table_name,
    '' AS constraint_type LIMIT 0),
"information_schema.key_column_usage" AS (
  SELECT '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name, '' AS table_catalog, '' AS table_schema, '' AS table_name,
    '' AS column_name, 0 AS ordinal_position LIMIT 0)

SELECT
  'PostgreSQL 15.0 (Tidemark)' AS version,
  'tidemark' AS current_database,
  'tidemark' AS "current_catalog",
  'public' AS "current_schema",
  if($1, ['pg_catalog', 'public'], ['public']) AS current_schemas,
  'tidemark' AS pg_get_userbyid,
  'UTF8' AS pg_encoding_to_char,
  true AS pg_table_is_visible,
  true AS pg_type_is_visible,
  true AS pg_collation_is_visible,
  '' AS pg_advisory_unlock_all,
  NULL::TEXT AS pg_get_indexdef,
  NULL::TEXT AS pg_get_serial_sequence,
  false AS pg_relation_is_publishable,
  NULL::TEXT AS pg_get_expr,
  NULL::TEXT AS pg_get_constraintdef,
  NULL::TEXT AS pg_get_statisticsobjdef_columns,
  NULL::TEXT AS obj_description,
  NULL::TEXT AS col_description,
  NULL::BIGINT AS pg_table_size,
  NULL::BIGINT AS pg_total_relation_size,
  len($1) AS array_upper,
  CASE WHEN regexp_full_match($1, '[a-z_][a-z0-9_]*') AND NOT list_contains(regexp_split_to_array('
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case cast char character check coalesce
    collate collation column concurrently constraint create cross current_catalog current_date current_role current_schema current_time current_timestamp
    current_user dec decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from full grant
    greatest group grouping having ilike in initially inner inout int integer intersect interval into is isnull join lateral leading least left like
    limit localtime localtimestamp national natural nchar none normalize not notnull null nullif numeric offset on only or order out outer overlaps
    overlay placing position precision primary real references returning right row select session_user setof similar smallint some substring symmetric
    table tablesample then time timestamp to trailing treat trim true union unique user using values varchar variadic verbose when where window with
    xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable', '\s+'), $1)
    THEN $1 ELSE '"' || replace($1, '"', '""') || '"' END AS quote_ident,
  CASE WHEN NOT regexp_full_match($1, '([A-Za-z_][\w$]*|("[^"]*")+)(\.([A-Za-z_][\w$]*|("[^"]*")+))*') THEN error('parse_ident takes only names with dots between them')
    ELSE list_transform(regexp_extract_all($1, '[\w$]+|("[^"]*")+'), lambda part: if(part[1] = '"', replace(part[2:-2], '""', '"'), lower(part))) END AS parse_ident,
  (SELECT replace("its spelling", 'numeric', if($2 > 4, format('numeric({},{})', ($2 - 4) >> 16, ($2 - 4) & 65535), 'numeric'))
    FROM (SELECT oid AS "its oid", typspelling AS "its spelling" FROM pg_type) WHERE "its oid" = $1) AS format_type,
  (SELECT "its oid" FROM (SELECT oid AS "its oid", typname AS "its name", typspelling AS "its spelling" FROM pg_type)
    WHERE replace(replace(lower($1), '"', ''), 'pg_catalog.', '') IN ("its name", "its spelling", "its oid"::TEXT)) AS to_regtype,
  (SELECT quote_ident("its name") FROM (SELECT oid AS "its oid", relname AS "its name" FROM pg_class) WHERE "its oid" = $1) AS "name of a regclass",
  (SELECT "its name" FROM (SELECT oid AS "its oid", nspname AS "its name" FROM pg_namespace) WHERE "its oid" = $1) AS "name of a regnamespace",
  (SELECT "its oid" FROM (SELECT oid AS "its oid", relname AS "its name" FROM pg_class)
    WHERE replace($1, '"', '') IN ("its name", 'public.' || "its name", "its oid"::TEXT)) AS to_regclass
