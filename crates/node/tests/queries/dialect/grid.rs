//! Calls every operator and function, but those of time, on every combination of some edge values.
//!
//! Each call must give PostgreSQL's value or an error, and an error wherever PostgreSQL finds fault
//! with a value. It is made on constants and on columns, since kernels have a path for each.

use anyhow::{Result, ensure};

use super::{Outcome, from_cluster, from_postgres};
use crate::{
    cluster::{Cluster, PLAIN},
    random::Postgres,
};

/// The values that each mark stands for. `; ` parts them.
const VALUES: &[(&str, &str)] = &[
    ("$I", "0; 1; 2; (-1); (-3); 40; NULL::int"),
    (
        "$W",
        "0; 6; (-1); 33; 2147483647; (-2147483648); 4294967296; (-9223372036854775807); NULL::int",
    ),
    ("$D", "0.0; 0.29; 1.0; 2.5; (-0.5); (-12.345); NULL::numeric(3,1)"),
    (
        "$F",
        "0::float8; '-0'::float8; 0.3::float8; 1::float8; 2.5::float8; (-0.5)::float8; 27::float8; \
         (-1000)::float8; '1e-300'::float8; '1e300'::float8; 'inf'::float8; '-inf'::float8; \
         'nan'::float8; NULL::float8",
    ),
    ("$S", "''::text; 'a'::text; ','::text; ' a,b,,a '::text; U&'e\\0301\\00e9'::text; NULL::text"),
    (
        "$T",
        r#"'straße ΟΔΟΣ İ ǆa ﬁ'; 'o''neil mcX_y 1st éa'; E'a\nb'; 'a"b\c'; '\x4142'; '\101\\'; 'NULL';
         ' 12 '; '+1'; '1.5'; '1e2'; '1e-400'; '1e400'; '0e-400'; '.5'; '-'; '1_0'; U&'\00a01'; 'ye'; 'o';
         'Infinity'; '-nan'; 'YQ=='; 'YQ'; 'Y Q=='; '4 1'; '41 42'; '\x41 42'; '\x4'; ''"#,
    ),
    (
        "$B",
        r"''::bytea; '\x00ff5c41'::bytea; 'é'::bytea; repeat('x', 57)::bytea; repeat('x', 130)::bytea; NULL::bytea",
    ),
    (
        "$A",
        r#"ARRAY[1, NULL, 3]; ARRAY['', 'a b', 'null', 'q"\', '{', NULL]; ARRAY[true, false];
         ARRAY[1e20::float8, 1, '-0']; ARRAY[1.5, 2.5]; ARRAY['a'::bytea]; ARRAY[ROW(1, 'a b')];
         ARRAY[TIMESTAMP '2024-01-01 10:00']; string_to_array('', ','); string_to_array(NULL, ',')"#,
    ),
    ("$L", r"'%'; '_'; 'a_b'; 'A%'; '\a%'; 'a\%'; 'a#%'; 'a##'; '%\\%'; '%é'; '%ß%'; NULL::text"),
    (
        "$H",
        r"''::text; 'abcd ab'::text; E'a\nb'::text; 'a%'::text; 'É٣ x1\$'::text; '<a><b>{&}'::text; NULL::text",
    ),
    (
        "$R",
        r"''; 'a.b'; 'a|ab'; 'a?(ab)?'; '(a|ab)(c|bcd)(d*)'; '(a)|(b)'; '(cd|ab)'; '(a+)+'; '(\w)*'; 'x*';
         '^a'; 'b$'; '\d'; '\w+'; '\W'; '\s'; '\ba'; '\ya'; '\Y'; '\mab'; 'b\M'; '\Aa'; 'b\Z'; 'b\z'; '\<'; '\pL';
         '[[:alpha:]]+'; '[[:upper:]]'; '[[:punct:]]'; '[^a]'; '[]a]'; '[a-c&&b]'; '[a[b]]'; '[\d$]'; '[%--]'; '[a-b-d]'; '[b-a]'; '[a-]'; '\u00c9';
         '<.*?>'; '<.*?>.*'; '<(.+)>'; 'a{1,2}'; 'a{,2}'; '{'; 'a{256}'; 'a**'; 'a++'; '^*'; '(?i)é'; 'a(?i)B';
         '(?:ab)+'; '(?P<n>a)'; '(a)\1'; '\$'; '\\'; '\x41'; '('; NULL::text",
    ),
    ("$P", r"'[\1|\2]'; '$1$$'; '\&\\\0\q'; '\'; NULL::text"),
    ("$G", "'g'; 'i'; 'gi'; 'n'; 'x'; 'z'; ''"),
];

const FORMS: &[&str] = &[
    "$W + $W; $W * $W; $W / $W; $W % $W; - $W; abs($W); $W & $W; $W | $W; $W # $W; $W << $I; $W >> $I",
    "gcd($W, $W); lcm($I, $W); gcd($D, $D); to_hex($W); chr($W); $W::smallint; $W::boolean; $W::real::float8",
    "$D + $D; $D * $D; $D / $D; $D % $D; $D ^ $I; - $D ^ 2; round($D); round($D, $I); trunc($D, $I); ceil($D); floor($D)",
    "sign($D); sqrt($D); ln($D); log($D); log($D, $D); exp($D); $D::int; $D::smallint; $D::numeric(2,1)",
    "width_bucket($D, $D, $D, 100); width_bucket($F, $I, 3, 10); width_bucket(1, 0, 3, $I)",
    "$F + $F; $F - $F; $F * $F; $F / $F; $F ^ $F; atan2($F, $F); $F = $F; $F < $F; $F IN ($F, 7, 8, 9); nullif($F, $F)",
    "- $F; abs($F); sign($F); round($F); trunc($F); ceil($F); floor($F); sqrt($F); cbrt($F); exp($F); ln($F); log($F)",
    "sin($F); cos($F); tan($F); cot($F); asin($F); acos($F); atan($F); sinh($F); cosh($F); tanh($F); pi()",
    "degrees($F); radians($F); $F::int; $F::real::float8; $F::numeric(10,2); ARRAY[$F] = ARRAY[0::float8]",
    "$S || $S; $S || $I; $S || true; concat($S, $F, true); concat_ws($S, $S, false, $I); $S::varchar(2)",
    "length($S); octet_length($S); bit_length($S); ascii($S); reverse($S); md5($S); repeat($S, $I)",
    "left($S, $I); right($S, $I); substr($S, $I); substr($S, $I, $I); substring($S FOR $I); lpad($S, $I); lpad($S, $I, $S); rpad($S, $I, $S)",
    "btrim($S); btrim($S, $S); ltrim($S, $S); rtrim($S, $S); trim(LEADING $S FROM $S); strpos($S, $S); starts_with($S, $S)",
    "replace($S, $S, $S); translate($S, $S, $S); split_part($S, $S, $I); greatest($S, $S); least($S, $S)",
    "overlay($S PLACING 'xy' FROM $I); overlay($S PLACING 'xy' FROM $I FOR $I); string_to_array($S, $S); string_to_array($S, $S, $S)",
    "upper($T); lower($T); initcap($T); $T::int; $T::float8; $T::numeric(9,2); $T::numeric; $T::boolean; $T::bytea; sha256($T)",
    "decode($T, 'base64'); decode($T, 'hex'); decode($T, 'escape'); encode($T, 'HEX'); ROW($T, NULL, 1); ARRAY[$T]",
    "encode($B, 'base64'); encode($B, 'hex'); encode($B, 'escape'); $B || $B; $B || 'a'; $B < $B; concat($B); md5($B); sha224($B); sha384($B); sha512($B)",
    "length($B); octet_length($B); bit_length($B); substr($B, 2); position('A'::bytea IN $B); btrim($B, 'x'); $B LIKE '_'",
    "$A; concat($A); ($A)[$I]; ($A)[$I:$I]; ($A)[:$I]; ($A)[$I:]; array_length($A, $I); cardinality($A); $A || $A; $A || 'x'; $A = $A; $A @> $A; greatest($A, $A)",
    "array_to_string($A, $S); array_to_string($A, ',', $S); ARRAY[$A]; ROW($A, true); ARRAY[$I, $D]; ARRAY[$I, $F]",
    "$H LIKE $L; $H NOT ILIKE $L; $H LIKE $L ESCAPE '#'; $H LIKE $L ESCAPE ''; $H ~~ $L; $H LIKE 'a\\'",
    "$H ~ $R; $H !~* $R; regexp_match($H, $R); regexp_count($H, $R); regexp_instr($H, $R); substring($H FROM $R)",
    "regexp_replace($H, $R, '#'); regexp_replace($H, $R, '[\\1|\\2]', 'g'); regexp_replace($H, '(a)(x)?', $P)",
    "regexp_replace($H, '.b|é', '#', $G); regexp_like($H, '^b|é', $G); regexp_match($H, 'A', $G)",
];

/// The forms that give an error for all values. Every other must be answered for some.
const REFUSED: &[&str] = &[
    "bit_length($B)",
    "substr($B, 2)",
    "position('A'::bytea IN $B)",
    "btrim($B, 'x')",
    "$B LIKE '_'",
    "($A)[:$I]",
    "($A)[$I:]",
    "ARRAY[$A]",
    "$A || 'x'",
    "$A @> $A",
    "greatest($A, $A)",
    "$H LIKE $L ESCAPE ''",
    r"$H LIKE 'a\'",
];

/// A form with a value for each of its marks.
struct Call {
    on_constants: String,
    on_columns: String,
}

fn choices(list: &'static str) -> impl Iterator<Item = &'static str> {
    list.split("; ").flat_map(|part| part.split(";\n")).map(str::trim)
}

fn calls(form: &str) -> Vec<Call> {
    let mut pieces = form.split('$');
    let start = pieces.next().unwrap_or_default().to_owned();
    // The expression on constants, the same on columns, and the values of those columns.
    let mut partial = vec![(start.clone(), start, vec!["0"])];
    for piece in pieces {
        let (mark, rest) = piece.split_at(1);
        let (_, values) = VALUES.iter().find(|it| it.0.ends_with(mark)).expect("a known mark");
        let extend = |(constants, columns, row): (String, String, Vec<&'static str>)| {
            choices(values).map(move |value| {
                let columns = format!("{columns}column{}{rest}", row.len() + 1);
                (format!("{constants}{value}{rest}"), columns, [&row[..], &[value]].concat())
            })
        };
        partial = partial.into_iter().flat_map(extend).collect();
    }
    let call = |(constants, columns, row): (String, String, Vec<&str>)| {
        let row = row.join(", ");
        Call {
            on_constants: format!("SELECT ({constants})::text"),
            on_columns: format!("SELECT ({columns})::text FROM (VALUES ({row}), ({row})) t"),
        }
    };
    partial.into_iter().map(call).collect()
}

/// A `NUMERIC` has as many digits as it needs, and our decimals and doubles have a fixed number.
/// The last bit of a cube root depends on the C library.
fn differ_only_in_precision(form: &str, ours: &str, theirs: &str) -> bool {
    let numbers = |rows: &str| -> Option<Vec<f64>> {
        let words = rows.split(['{', '}', ',', ';', ' ']).filter(|it| !["", "NULL"].contains(it));
        words.map(|word| word.parse().ok()).collect()
    };
    let (Some(ours), Some(theirs)) = (numbers(ours), numbers(theirs)) else { return false };
    let is_close = |(a, b): (&f64, &f64)| (a - b).abs() <= 1e-14 * b.abs().max(1.0);
    (form.contains("$D") || form.ends_with("::numeric") || form.starts_with("cbrt"))
        && ours.len() == theirs.len()
        && ours.iter().zip(&theirs).all(is_close)
}

fn agrees(form: &str, ours: &Outcome, theirs: &Outcome) -> bool {
    match (ours, theirs) {
        (Outcome::Error(_), _) => true,
        // Class 42 means that PostgreSQL has no such function or cast.
        (Outcome::Rows(_), Outcome::Error(sqlstate)) => sqlstate.starts_with("42"),
        (Outcome::Rows(ours), Outcome::Rows(theirs)) => {
            ours == theirs || differ_only_in_precision(form, ours, theirs)
        }
    }
}

/// How many parts the grid has. Each is a test of its own.
pub const PARTS: usize = FORMS.len();

pub async fn run(part: usize) -> Result<()> {
    let postgres = Postgres::start()?;
    let cluster = Cluster::start(&PLAIN).await;
    let mut misses = String::new();
    for form in choices(FORMS[part]) {
        let calls = calls(form).into_iter();
        let statements: Vec<_> = calls.flat_map(|it| [it.on_constants, it.on_columns]).collect();
        let mut answered = 0;
        for (sql, theirs) in statements.iter().zip(from_postgres(&postgres, &statements)?) {
            let ours = from_cluster(&cluster, sql).await?;
            if !agrees(form, &ours, &theirs) {
                misses += &format!("{sql}\n  PostgreSQL {theirs:?}, here {ours:?}\n");
            }
            answered += usize::from(matches!(ours, Outcome::Rows(_)));
        }
        if (answered == 0) != REFUSED.contains(&form) {
            misses += &format!("{form}: {answered} calls are answered\n");
        }
    }
    ensure!(misses.is_empty(), "{misses}");
    Ok(())
}
