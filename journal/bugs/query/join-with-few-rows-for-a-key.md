# query/join-with-few-rows-for-a-key

**Showed.** Readings with two rows for each meter, on four partitions, were joined to 52 MB of customers. Each partition needed 13 MB and may hold 48 MiB,
yet the answer was a 413, which said that the rows that one partition needs do not fit. With ten rows for each of a fifth of the meters, it worked.

**Cause.** A partition lists its keys by `ColumnKeys::directory_refresh`, which gives nothing if there are fewer than three rows for a value, since a key directory would not pay then.
Without a list, the partition fetches the whole side.

**Fix.** A join's list of keys does not ask whether a directory would pay.

**Test.** The case of this name.
