# tools/load-shorter-copy

**Open.** Found by an independent check of the fix for tools/load-renamed-file. No fix has been tried yet.

**Showed.** A file of 1,000 rows is loaded, and then an earlier copy of it with 990 under another name. The table has 1,990.

**Cause.** A file is recognised by the digest of the whole first batch, which a shorter copy does not have. It is then taken for a new one, though it has the same first row.

**Test.** The case of this name.
