# feeds/kafka-has-no-way-in-for-two-versions-of-an-import

**Found by** an independent check of the consumer's repair.

**Showed.** Every record was bad whose schema's imports named two versions of a file, though these agreed on all that it used.

**Cause.** The files' texts were compared.

**Fix.** The schema is compiled with each choice of versions, up to 64. A record is bad only if two of those that can read it give different rows. Such a record is decoded once for each choice.

**Test.** The case, and `two_versions_of_an_import_matter_only_if_they_give_different_rows` in `kafka/decoder/mapping_tests.rs`.
