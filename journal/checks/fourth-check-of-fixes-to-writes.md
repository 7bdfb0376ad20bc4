# Fourth check: the fixes to writes

An independent check tried the fixes after 1694706f to writes, tokens, search paths and catalogs.

## Tried

- On ceda39e6: 144 pairs of a transaction's write and a rival, with and without a key. No confirmed row was lost.
- On 1b7fc208 and 02dc40cf: 28 removals from 20,000 rows (6 right on 1b7fc208, 22 refused), 28 fills followed by a constraint and a retraction (all barred), 25 computed columns under a binary `COPY`, 15 search paths and 15 catalog queries.
- On 48ab8519: a revoked token's namesake, after a mixed cluster with 02dc40cf, a rollback and `finalize`. It saw only the rows that 02dc40cf had logged, as is known.
- On 48ab8519: 40 s of transactions with `DELETE`, `MERGE` and serial numbers under 4 kills and 4 pauses (seeds 0 to 3, and 9). Of 470 commits, none was lost or doubled.

## Finds

All were shown on 1b7fc208.

- `clients/subscripts-miss-a-renamed-key`, a regression of c39bcdca.
- `clients/shown-search-path-loses-its-quotes`, also in 02dc40cf.
- `clients/binary-copy-misreads-a-mixed-double`, also in 02dc40cf.

## Leads

- After its own fill, a transaction still reads rows that a rival has since retracted or deleted (P28). Its commit fails with 40001.
- `i."indkey"[0]` and `(indkey::int2[])[0]` are NULL, and `indkey[0:0]` is empty.
- `array_lower(indkey, 1)` and `array_position` fail, where 02dc40cf gave no rows.
- Not tried: the rights to serial counters, and the commits 3c77e275, e7c146a7, 72ec74f5, 69c408a7, 9881d901, 6914c150, 6f5967af and de288f52.
