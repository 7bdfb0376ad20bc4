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

CREATE TYPE comoments AS (n numeric, y numeric, x numeric, yy numeric, xx numeric, xy numeric);

-- n times the sums of the squares and products of the deviations.
CREATE FUNCTION dxx(m comoments) RETURNS numeric RETURN (m).n * (m).xx - (m).x * (m).x;
CREATE FUNCTION dyy(m comoments) RETURNS numeric RETURN (m).n * (m).yy - (m).y * (m).y;
CREATE FUNCTION dxy(m comoments) RETURNS numeric RETURN (m).n * (m).xy - (m).x * (m).y;

-- Any infinity must give NaN, and in a product of sums it might stay an infinity.
CREATE FUNCTION finite(x numeric) RETURNS numeric RETURN x + (x - x);

CREATE FUNCTION finish_regr_avgx(m comoments) RETURNS float8 RETURN ratio((m).x, (m).n);
CREATE FUNCTION finish_regr_avgy(m comoments) RETURNS float8 RETURN ratio((m).y, (m).n);
CREATE FUNCTION finish_regr_sxx(m comoments) RETURNS float8 RETURN ratio(dxx(m), (m).n);
CREATE FUNCTION finish_regr_syy(m comoments) RETURNS float8 RETURN ratio(dyy(m), (m).n);
CREATE FUNCTION finish_regr_sxy(m comoments) RETURNS float8 RETURN ratio(dxy(m), (m).n);
CREATE FUNCTION finish_covar_pop(m comoments) RETURNS float8 RETURN ratio(dxy(m), (m).n * (m).n);
CREATE FUNCTION finish_covar_samp(m comoments) RETURNS float8
  RETURN ratio(dxy(m), (m).n * ((m).n - 1));
CREATE FUNCTION finish_regr_slope(m comoments) RETURNS float8 RETURN ratio(dxy(m), dxx(m));
CREATE FUNCTION finish_regr_intercept(m comoments) RETURNS float8
  RETURN ratio((m).y * dxx(m) - (m).x * dxy(m), (m).n * dxx(m));
CREATE FUNCTION finish_regr_r2(m comoments) RETURNS float8
  RETURN CASE WHEN dxx(m) = 0 THEN NULL WHEN dyy(m) = 0 THEN 1
              ELSE ratio(dxy(m) * dxy(m), dxx(m) * dyy(m)) END;
CREATE FUNCTION finish_corr(m comoments) RETURNS float8
  RETURN ratio(dxy(m), sqrt(round(nullif(dxx(m), 0) * nullif(dyy(m), 0), 600)));

DO $do$ DECLARE y text; x text; name text; BEGIN
  FOREACH y IN ARRAY '{int, bigint, numeric, float8}'::text[] LOOP
    FOREACH x IN ARRAY '{int, bigint, numeric, float8}'::text[] LOOP
      EXECUTE format($f$
        CREATE FUNCTION step(m comoments, y %s, x %s) RETURNS comoments LANGUAGE plpgsql STRICT AS $$
        DECLARE a numeric := exactly(y); b numeric := exactly(x);
        BEGIN RETURN (m.n + 1, m.y + a, m.x + b, m.yy + a * a, m.xx + b * b, m.xy + finite(a * b));
        END $$ $f$, y, x);
      FOREACH name IN ARRAY '{corr, covar_pop, covar_samp, regr_avgx, regr_avgy, regr_sxx, regr_syy,
                              regr_sxy, regr_slope, regr_intercept, regr_r2}'::text[] LOOP
        EXECUTE format($f$CREATE AGGREGATE %s(%s, %s) (sfunc = step, stype = comoments,
                          initcond = '(0,0,0,0,0,0)', finalfunc = finish_%1$s)$f$, name, y, x);
      END LOOP;
    END LOOP;
  END LOOP;
END $do$;

-- PostgreSQL has no arg_max. The state is the best value and its rank, as text.
CREATE FUNCTION as_type_of(x anyelement, written text) RETURNS anyelement LANGUAGE plpgsql
  AS $$ DECLARE value x%TYPE := written; BEGIN RETURN value; END $$;
CREATE FUNCTION first_item(best text[], x anyelement, rank anycompatible) RETURNS anyelement
  LANGUAGE sql AS 'SELECT as_type_of(x, best[1])';
DO $do$ DECLARE way text[]; BEGIN
  FOREACH way SLICE 1 IN ARRAY '{{arg_min, <}, {arg_max, >}}'::text[] LOOP
    EXECUTE format($f$
      CREATE FUNCTION step_%s(best text[], x anyelement, rank anycompatible) RETURNS text[]
        LANGUAGE sql STRICT AS $$
        SELECT CASE WHEN best = '{}' OR rank %s as_type_of(rank, best[2])
                      OR rank = as_type_of(rank, best[2]) AND x < as_type_of(x, best[1])
                    THEN ARRAY[x::text, rank::text] ELSE best END $$;
      CREATE AGGREGATE %1$s(anyelement, anycompatible) (sfunc = step_%1$s, stype = text[],
        initcond = '{}', finalfunc = first_item, finalfunc_extra)$f$, way[1], way[2]);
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
