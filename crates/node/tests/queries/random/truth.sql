-- PostgreSQL rounds at every step of a sum of doubles or a variance. These aggregates hide its own,
-- work in NUMERIC, and round once. The estimates give the facts that their bounds speak of.

-- A cast would keep only 15 digits of a double, so this reads its bits.
CREATE FUNCTION exactly(x float8) RETURNS numeric LANGUAGE plpgsql IMMUTABLE STRICT AS $$
DECLARE
  bits bigint := ('x' || encode(float8send(abs(x)), 'hex'))::bit(64)::bigint;
  exponent int := (bits >> 52) - 1075;
  digits numeric := CASE WHEN x < 0 THEN -1 ELSE 1 END * ((bits & 4503599627370495) + 4503599627370496);
BEGIN
  IF x IN (0, 'NaN', 'Infinity', '-Infinity') THEN RETURN x::numeric; END IF;
  IF exponent >= 0 THEN RETURN digits * trunc(2::numeric ^ exponent); END IF;
  RETURN digits * trunc(5::numeric ^ -exponent) * ('1e' || exponent)::numeric;
END $$;

CREATE FUNCTION exactly(x numeric) RETURNS numeric RETURN x;
CREATE FUNCTION exactly(x bigint) RETURNS numeric RETURN x;
CREATE FUNCTION exactly(x int) RETURNS numeric RETURN x;

CREATE TYPE moments AS (n numeric, sum numeric, squares numeric);

CREATE FUNCTION ratio(a numeric, b numeric) RETURNS float8
  RETURN (round(a, 600) / nullif(b, 0))::float8;

CREATE FUNCTION finish_sum(m moments) RETURNS float8 RETURN ratio((m).sum, sign((m).n));
CREATE FUNCTION finish_avg(m moments) RETURNS float8 RETURN ratio((m).sum, (m).n);
CREATE FUNCTION finish_var_pop(m moments) RETURNS float8
  RETURN ratio((m).n * (m).squares - (m).sum * (m).sum, (m).n * (m).n);
CREATE FUNCTION finish_var_samp(m moments) RETURNS float8
  RETURN ratio((m).n * (m).squares - (m).sum * (m).sum, (m).n * ((m).n - 1));
CREATE FUNCTION finish_stddev_pop(m moments) RETURNS float8 RETURN sqrt(finish_var_pop(m));
CREATE FUNCTION finish_stddev_samp(m moments) RETURNS float8 RETURN sqrt(finish_var_samp(m));

DO $do$ DECLARE type text; name text; BEGIN
  FOREACH type IN ARRAY '{int, bigint, numeric, float8}'::text[] LOOP
    EXECUTE format($f$
      CREATE FUNCTION step(m moments, x %s) RETURNS moments LANGUAGE plpgsql STRICT AS $$
      DECLARE v numeric := exactly(x);
      BEGIN RETURN (m.n + 1, m.sum + v, m.squares + v * v); END $$ $f$, type);
    FOREACH name IN ARRAY '{sum, avg, var_pop, var_samp, stddev_pop, stddev_samp}'::text[] LOOP
      CONTINUE WHEN name = 'sum' AND type <> 'float8';
      EXECUTE format($f$CREATE AGGREGATE %s(%s) (sfunc = step, stype = moments,
                        initcond = '(0,0,0)', finalfunc = finish_%1$s)$f$, name, type);
    END LOOP;
  END LOOP;
END $do$;

-- PostgreSQL keeps 16 digits of a quotient, which in the year 9909 rounds the last microsecond of
-- `extract(epoch FROM ts) / 1800` into the next bucket. This operator keeps at least 16 places.
CREATE FUNCTION quotient(a numeric, b int) RETURNS numeric
  RETURN round(a, greatest(scale(a), 16)) / b::numeric;
CREATE OPERATOR / (leftarg = numeric, rightarg = int, function = quotient);

CREATE FUNCTION count_distinct(list anycompatiblearray) RETURNS bigint LANGUAGE sql
  AS 'SELECT count(DISTINCT x) FROM unnest(list) x';
CREATE AGGREGATE approx_count_distinct(anycompatible)
  (sfunc = array_append, stype = anycompatiblearray, initcond = '{}', finalfunc = count_distinct);

-- The aggregate's parameter, and then every value.
CREATE FUNCTION list(list text, x anyelement, parameter numeric) RETURNS text LANGUAGE sql
  AS $$SELECT CASE WHEN x IS NULL THEN list ELSE coalesce(list, parameter::text) || ' ' || x END$$;
CREATE AGGREGATE approx_quantile(anyelement, numeric) (sfunc = list, stype = text);
CREATE AGGREGATE approx_top_k(anyelement, numeric) (sfunc = list, stype = text);
