# known/rebuilt-manifest-forgets-parts

**Showed.** After a keyed table's manifests were lost and made again, the replay of a batch in two partitions got a 409, and one of its rows alone passed for a duplicate. An independent check of the known issues found the second half.

**Cause.** A store does not keep how a part belongs to its batch, so each part of a manifest that was made from the stores took itself for the whole.

**Fix.** The verdict on such a record looks for its other parts. If one still has the batch's digest, that decides. Otherwise a replay must have just the same parts, each by its own digest. Rows never change their owner, so a true replay is cut as it was. To keep the whole's digest in each store would need a new format, and mend no batch that is already stored.

**Test.** The case, and `keys::a_batch_in_parts_is_one_batch_after_its_manifests_were_made_again` in the ingest crate's `stories`.

**Cost.** The replay of a sealed keyed batch reads its manifest twice. Where all manifests were lost, the order of rows between parts is gone: a fetch gives them in another order, and the same rows in another such order are a duplicate.
