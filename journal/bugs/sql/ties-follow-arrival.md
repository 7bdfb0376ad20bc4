# sql/ties-follow-arrival

**Showed.** Two tables have the same 200,000 rows, saved in opposite orders. `DISTINCT ON` after a left join picks rows 120 and 240 from
one, and 60,040 and 60,160 from the other. `row_number()` after a gateway join or a `UNION ALL` differs too. sql.md says that no answer
depends on the order in which rows arrived.

**Cause.** Windows, `DISTINCT ON` and unordered lists at the gateway took the rows that tie as they streamed in.

**Fix.** `ties/gateway.rs` takes rows that come in an order in that order, and all others in the order of their columns. `DISTINCT ON` is
planned there as `row_number() = 1`.

**Test.** `script::ties` in the `queries` suite of `tallyfold-node`.

**Cost.** Longer sort keys for positional windows at the gateway. `DISTINCT ON` there sorts its rows, on disk if need be, where it used to
hash them.
