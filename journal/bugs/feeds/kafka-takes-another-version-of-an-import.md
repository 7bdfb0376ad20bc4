# feeds/kafka-takes-another-version-of-an-import

**Found by** an independent check of the connectors.

**Showed.** A schema that named version 2 of an import was read with version 1, so an absent `optional` became 0.

**Cause.** The references were walked depth first, and the first text for a name won.

**Fix.** A schema's own references win. Two different texts that only its imports name make its records bad. It costs nothing otherwise.

**Test.** The case, and `protobuf_is_read_with_the_version_of_an_import_that_it_names` in `tests/kafka/messages.py`.
