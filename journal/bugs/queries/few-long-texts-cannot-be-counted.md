# queries/few-long-texts-cannot-be-counted

**Found by** the test of [long prefixes](long-common-prefix-gets-a-413.md).

**Showed.** In 256 MiB, `count(DISTINCT …)` of 160,000 texts of 900 bytes got a 413, though 400,000 were counted. With texts that compress well, it could fail as `corrupt`.

**Cause.** `CountByValue` took each value for 16 bytes, and gave up on a set that seemed small. And a worker judges a set by its encoded size, so the gateway could get one that passed its limit for decoding.

**Fix.** Once a gathering has proved too large, any set of texts may be the reason. A partial that passes the decoder's limit is too large, and not damaged.

**Test.** The case, and `shuffles::keys_that_share_a_long_prefix_are_cut_into_slices` in the node's `queries`.
