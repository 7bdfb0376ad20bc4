# clients/shown-search-path-loses-its-quotes

**Found by.** An independent check of the fixes to writes.

**Showed.** After `SET search_path TO "Staging", public`, `SHOW` gave `Staging, public`. A client that set that again was in `public`, and its `TRUNCATE t` emptied `public.t` (P21, D3). `02dc40cf` has it too. Since [a greeting's path is folded](asked-search-path-keeps-its-case.md), the shown text misses the schema there as well.

**Cause.** `search_path_named` in `postgres/src/settings.rs` kept and showed the names without their quotes.

**Fix.** The text that is kept and shown quotes the names that need it.

**Test.** The case, and `only_a_quoted_schema_in_a_greeting_keeps_its_case`.
