//! Real nodes, fed damaged messages, disks and text *behind* every checksum.
//!
//! Nothing here knows the layout of a message, so each new one is covered from its first day. A
//! forged message may well lead to a wrong answer: nodes trust their peers, and checksums keep out
//! accidents. It must not lead to a panic, to a hang, or to a demand for all of the memory.

mod cluster;
mod disks;
mod fragments;
mod messages;
mod text;

/// The codec's limit on one column, and as much again for the use of it.
const MOST_BYTES: usize = 2 * tallyfold_codec::LARGEST_COLUMN_BYTES;

/// Between them, they use every shape of fragment, kind of state and kind of expression.
const QUERIES: [&str; 17] = [
    "SELECT count(*), sum(n), avg(x), stddev(money), min(word), max(ts) FROM t",
    "SELECT word, count(*), sum(x) FROM t GROUP BY word ORDER BY 2 DESC LIMIT 3",
    "SELECT date_trunc('day', ts), word, sum(n) FROM t WHERE ts >= '2027-01-02' GROUP BY 1, 2",
    "SELECT id % 7, max(x) FROM t GROUP BY 1 HAVING sum(n) > 4 AND min(word) < 'x'",
    "SELECT ok, count(DISTINCT word), approx_count_distinct(id) FROM t GROUP BY ok",
    "SELECT n % 3, median(x), approx_quantile(id, 0.9), approx_top_k(word, 2) FROM t GROUP BY 1",
    "SELECT * FROM t WHERE word LIKE 'w_%' AND n NOT IN (1, 2) ORDER BY x DESC, id LIMIT 5 OFFSET 1",
    "SELECT CASE WHEN n > 2 THEN money * 1.5 ELSE -money / 7 END, sum(id) FROM t GROUP BY 1",
    "SELECT substr(word, 1, 2) || lpad(word, 4, 'x'), round(x, 1), n::text FROM t LIMIT 4",
    "SELECT day + 1, ts - INTERVAL '2 hours', extract(hour FROM ts), to_char(ts, 'YYYY') FROM t LIMIT 4",
    "SELECT day, sum(power(x, 2)) FILTER (WHERE ok OR word IS NULL) FROM t GROUP BY ROLLUP (day)",
    "SELECT count(*) FROM t WHERE make_array(n, 1) <> ARRAY[1, 2] OR md5(word)::bytea = 'ab'::bytea",
    "SELECT max(coalesce(n, 0)) FROM t WHERE word ~ 'w[12]' AND x < (SELECT avg(x) FROM t)",
    "SELECT word, rank() OVER (ORDER BY sum(n)), lag(word, 1) OVER (ORDER BY word) FROM t GROUP BY 1",
    "SELECT DISTINCT ON (word) word, x FROM t ORDER BY word, ts DESC",
    "SELECT id, lag(x, 2) OVER w, sum(n) OVER (w ROWS 1 PRECEDING) FROM t WINDOW w AS (PARTITION BY id ORDER BY ts)",
    "SELECT ok, max(r) FROM (SELECT ok, rank() OVER (PARTITION BY word ORDER BY x) AS r FROM t) w WHERE r > 1 GROUP BY 1",
];

/// Raft cannot work among liars, and in a debug build its library asserts that none is near.
fn is_in_raft(place: &str) -> bool {
    place.contains("/openraft-") || place.contains("/validit-")
}
