# sql/quoted-path-is-split-at-its-commas

**Found by** an independent check of the clients.

**Showed.** After `SET search_path = 'north, east'`, a bare name read the table of the schema `north`. In PostgreSQL that text is one name.

**Cause.** The words were joined and split at every comma, within quotes too, and so was the kept text.

**Fix.** A `SET` is split at its commas' tokens, and a text only outside quotes. A program that meant two schemas must drop the quotes, as it must in PostgreSQL.

**Test.** The case, and `a_quoted_schema_keeps_its_commas_and_quotes` in `postgres/src/settings.rs`.
