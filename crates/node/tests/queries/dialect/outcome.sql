-- Leaves the aggregates of truth.sql out of reach.
SET search_path = pg_catalog;

-- A query's rows as `a b; c d`, or else NULL and the SQLSTATE of its error.
CREATE FUNCTION pg_temp.outcome(query text) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  found record;
  lines text[] := '{}';
BEGIN
  FOR found IN EXECUTE query LOOP
    lines := lines || (
      SELECT string_agg(coalesce(nullif(coalesce(value, 'NULL'), ''), '(empty)'), ' ')
      FROM json_each_text(to_json(found)));
  END LOOP;
  RETURN json_build_array(array_to_string(lines, '; '), '');
EXCEPTION WHEN OTHERS THEN
  RETURN json_build_array(NULL, SQLSTATE);
END $$;
