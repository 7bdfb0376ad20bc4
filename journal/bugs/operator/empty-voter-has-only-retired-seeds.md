# operator/empty-voter-has-only-retired-seeds

**Showed.** In a local cluster of five, two founders retired in favour of promoted workers. The third lost its disk and never rejoined. An independent check of operations found it.

**Cause.** `cluster start` wrote only the founding voters and gateways into `seeds`, over any change by hand.

**Fix.** It adds two workers, which know the present voters. On several machines the operator keeps `seeds` current, as operations.md says. A leader could offer its cluster to an empty node, but would then take over one that was emptied to found another.

**Test.** The case, and `the_last_founder_of_a_local_cluster_returns_on_an_empty_folder`.
