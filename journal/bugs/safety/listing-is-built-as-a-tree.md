# safety/listing-is-built-as-a-tree

**Showed.** With some 1,200 tables of 1,600 columns, which the limit on declarations allows, one `GET /v1/tables` took a node of 512 MiB past 1,900 MiB. Any token may send it.
Forty listings of one table's 65,536 offsets took such a node from 57 to 427 MiB.

**Cause.** Each listing was built whole as a tree of JSON values, which is some thirty times its text, and counted only once it was text. Those of offsets did not take turns either.

**Fix.** Both are written 256 KiB at a time, as the client reads them, and both take turns.

**Test.** `costly::a_large_catalog_is_listed_a_slice_at_a_time` in `end_to_end`.

**Cost.** Such a listing of over 1 MiB is chunked.

**Attack.** An independent check found nothing by reading: each listing is made from one version of the catalog or of the offsets, and has its closing brackets only in its last slice.
