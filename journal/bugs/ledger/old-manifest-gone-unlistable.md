# ledger/old-manifest-gone-unlistable

**Showed.** A folder of format 3 lost every copy of a manifest. Its rows were still served and could not be given up, but the table could not be listed, verified or backed up, retries of those batches got a 503, and the cluster was not `healthy` until they expired.

**Cause.** A manifest is made again from the stores' listings, and those of format 3 have no seqs.

**Fix.** There are two. While the manifests are there, the audit of a segment takes its batches' seqs and saved rows from them, and has the segment written anew.
If they are gone before that, the leader guesses: it gives each producer's newest batch the highest seq that the identity filter has, and so on backwards. It takes the guess only if the entries then have the epoch's first digest, so a wrong one changes nothing.
[What neither covers](old-manifest-unguessable.md) is still open.

**Test.** The case, and in `end_to_end` `upgrade::a_segment_of_format_3_learns_its_seqs_while_the_manifests_are_there` and the test before it.

**Cost.** None in most cases, since the audit writes each segment of format 3 anew once anyway. One whose batches were in no closed epoch yet is written once more after a later start.
