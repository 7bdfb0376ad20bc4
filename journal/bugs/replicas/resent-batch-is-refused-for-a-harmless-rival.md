# replicas/resent-batch-is-refused-for-a-harmless-rival

**Found by** an independent check of the fix of resent-batch-undoes-a-correction.

**Showed.** A given-up batch got a 409 because a later one had one of its keys with another version. No release had it.

**Cause.** The search for rivals ignored `version_column`.

**Fix.** Only a row with the same version is a rival.

**Test.** `only_a_row_with_the_same_key_and_version_is_a_rival_of_a_copy`.

**Cost.** None.
