//! Random scalar expressions, from a grammar with few parentheses, so that precedence counts too.
//!
//! Left out, because PostgreSQL's results differ on purpose: which of two equal zeros is kept, `date_part` of seconds
//! (which it rounds twice), and the last digits of a quotient of decimals.

use rand::RngExt;

use super::{Chance, pick};

const ZONES: &str = "'Europe/Zurich'; 'america/havana'; 'Australia/Lord_Howe'; 'Asia/Kathmandu'; \
    'UTC'; 'CET'; '+02'; 'UTC-5:30'";

/// For each type: its mark, its leaves, and the forms that give one. `;` parts the choices.
const GRAMMAR: &[(&str, &str, &str)] = &[
    (
        "$B",
        "flag; flag; true; false; NULL::boolean; n > 0",
        "$B AND $B; $B OR $B; NOT $B; ($B) IS NOT TRUE; ($B) IS UNKNOWN; ($B) = ($B); $I < $D; \
         $I = $F; $D >= $F; $F <> $F; $S <= $S; $T > $Y; $T = $T; $I IS NULL; $F IS NOT NULL; \
         $I BETWEEN $I AND $D; $T NOT BETWEEN $Y AND $T; $I IN ($I, $D, NULL); $F IN (0, 0.5, $F); \
         $S NOT IN ('a', $S); $S LIKE '%a_%'; $S NOT ILIKE 'b%'; $S ~ '^[ab]'; $I IS DISTINCT FROM $I; \
         $F IS NOT DISTINCT FROM $D; starts_with($S, $S); $I = ANY (ARRAY[1, 2]); ($I)::boolean; \
         $V < $V; $V IN ($V, $V)",
    ),
    (
        "$I",
        "n; n; (id % 100)::int; 2; (-3); 0; NULL::int",
        "$I + $I; $I - $I; $I * n; $I / 2; $I / nullif($I, 0); $I % 3; - $I; abs($I); ($I); \
         length($S); ($B)::int; (($D) % 50)::int; (($Y) - ($Y)); coalesce($I, $I); nullif($I, $I); \
         greatest($I, $I); CASE WHEN $B THEN $I ELSE $I END; CASE $S WHEN 'a' THEN $I END; \
         position('b' IN $S); octet_length($S); extract(isodow FROM $T)::int; \
         extract(week FROM $Y)::int; extract(doy FROM $T)::int; mod($I, 4); sign($I)::int",
    ),
    (
        "$D",
        "(amount % 1000); (amount % 1000); 0.5; (-2.50); 0.125; n::numeric(6,2)",
        "$D + $D; $D - $I; $D * $I; $D * 0.25; round(($D) / 8, 4); $D % 0.7; - $D; abs($D); ($D); \
         round($D); round($D, 1); round($D, -1); trunc($D, 2); floor($D); ceil($D); sign($D); \
         ($D)::numeric(20,1); extract(second FROM $T); round(extract(hour FROM $T) / 2); coalesce($D, $I); \
         least($D, $I); CASE WHEN $B THEN $D ELSE $I END",
    ),
    (
        "$F",
        "x; x; n::float8; 0.5::float8; 'NaN'::float8; amount::float8",
        "$F + $F; $F - $D; $F * $I; $F / 4; $F / nullif($F, 0); - $F; abs($F); ($F); round($F); \
         floor($F); ceil($F); trunc($F); sqrt(abs($F)); ($D)::float8; greatest($F, $F); \
         least($F, $D); nullif($F, $F); coalesce($F, $I); CASE WHEN $B THEN $F ELSE $D END; \
         extract(epoch FROM $T)::float8; extract(second FROM $T)::float8; \
         extract(epoch FROM ($T) - ($T))::float8",
    ),
    (
        "$S",
        "zone; zone; 'a'::text; ' ab '::text; ''::text; NULL::text",
        "$S || $S; $S || ($I); ($I)::text; ($B)::text; ($T)::text; ($Y)::text; amount::text; \
         (n / 3e4::float8)::text; (n * 3e14::float8)::text; \
         lower($S); trim($S); ltrim($S, 'a'); substr($S, $I); substring($S FROM $I FOR 2); \
         left($S, $I); right($S, $I); replace($S, 'a', $S); reverse($S); lpad($S, 4, '*'); \
         split_part($S, ' ', 2); concat($S, $I); concat_ws('-', $S, $Y); md5($S); coalesce($S, $S); \
         nullif($S, $S); greatest($S, $S); to_char($T, 'YYYY-MM-DD HH24:MI Dy'); (($T) - ($T))::text; \
         ($V)::text; ($T)::time::text; concat($T, $V); extract(epoch FROM $V)::text",
    ),
    (
        "$T",
        "ts#; ts#; seen#; ts::timestamp; TIMESTAMP '2024-01-31 23:30:00'; \
         TIMESTAMP '2018-03-25 02:30+05'; TIMESTAMPTZ '2018-10-28 02:30 Europe/Zurich'",
        "$T + INTERVAL '1 month'; $T - INTERVAL '1 year 2 days 00:30'; $T + ($I) * INTERVAL '7 min'; \
         ($Y) + INTERVAL '90 minutes'; ($Y)::timestamp; date_trunc('quarter', $T); \
         date_trunc('week', $T); date_trunc('second', $T); date_trunc('milliseconds', $T); \
         date_bin('7 hours', $T, TIMESTAMP '1900-01-01'); $T + (($T) - ($T)); least($T, $Y); \
         coalesce($T, $T); CASE WHEN $B THEN $T ELSE $Y END; $T - ($V); ($T)::timestamp; \
         ($T)::timestamptz; ($T)::timestamp(1); ($T)::text::timestamp; date_trunc('month', $Y); \
         ($T) AT TIME ZONE $Z; ($T) AT TIME ZONE $Z; ($Y) AT TIME ZONE $Z; timezone($Z, $T); \
         ($T) AT TIME ZONE INTERVAL '-03:30'; date_trunc('day', $T, $Z); date_trunc('hour', $T, $Z); \
         date_trunc('day', ($T) AT TIME ZONE 'America/Havana') AT TIME ZONE 'America/Havana'",
    ),
    (
        "$V",
        "ts - seen; n * INTERVAL '1 day -24 hours'; INTERVAL '1.5 months'; INTERVAL '45' DAY; \
         INTERVAL '1 day -01:30 ago'; INTERVAL 'P1DT2H'",
        "($V) + ($V); ($V) - ($V); - ($V); ($V) * n; ($V) * 0.37; ($V) / 7; ($T) - ($T); \
         greatest($V, $V); least($V, $V); nullif($V, $V); ($V)::text::interval",
    ),
    ("$Z", ZONES, ZONES),
    (
        "$Y",
        "day; day; DATE '1970-01-01'",
        "($T)::date; $Y + ($I); $Y - 30; greatest($Y, $Y); nullif($Y, $Y); make_date(2024, 2, 29)",
    ),
];

/// A query that shows an expression's value on every row.
pub fn query(chance: &mut Chance) -> String {
    let mark = pick(chance, &["$B", "$I", "$D", "$F", "$S", "$T", "$Y"]);
    let depth = chance.random_range(1..4);
    format!("SELECT {}, count(*), sum(n) FROM t GROUP BY 1", expression(chance, mark, depth))
}

/// A query that shows which kind of timestamp an expression is, or how intervals group and sort.
pub fn query_of_time(chance: &mut Chance) -> String {
    let depth = chance.random_range(1..4);
    match chance.random_range(0..3) {
        0 => format!(
            "SELECT count(*) AS c0, sum(n) AS c1 FROM t GROUP BY {0} ORDER BY {0}, c0",
            expression(chance, "$V", depth) + " + (day - day) * INTERVAL '1 day'"
        ),
        _ => format!(
            "SELECT ({})::text, count(*) FROM t GROUP BY 1",
            expression(chance, "$T", depth)
        ),
    }
}

/// Two zones around a bare column are refused, so a column that is marked `#` is cast if it may meet two.
fn expression(chance: &mut Chance, mark: &str, depth: u32) -> String {
    let text = expand(chance, mark, depth);
    let conversions = text.matches("AT TIME ZONE").chain(text.matches("timezone(")).count();
    text.replace('#', if conversions > 1 { "::timestamptz" } else { "" })
}

fn expand(chance: &mut Chance, mark: &str, depth: u32) -> String {
    let (_, leaves, forms) = GRAMMAR.iter().find(|rule| rule.0 == mark).expect("a known mark");
    let choices: Vec<_> = if depth == 0 { leaves } else { forms }.split("; ").collect();
    let mut text = pick(chance, &choices).to_owned();
    while let Some(at) = text.find('$') {
        let depth = chance.random_range(0..depth);
        let operand = expand(chance, &text[at..at + 2], depth);
        text.replace_range(at..at + 2, &operand);
    }
    text
}
