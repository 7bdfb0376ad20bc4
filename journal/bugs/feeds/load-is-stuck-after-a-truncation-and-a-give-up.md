# feeds/load-is-stuck-after-a-truncation-and-a-give-up

**Found by** an independent check of the connectors.

**Showed.** A table was truncated, and a file's batches and marks were given up. Every later `load` of that file failed, and added none of its new rows.

**Cause.** The ledger calls the replay of such a batch a duplicate, and does not list it. `load` knew only the 409 for a claim that stays taken, and then looked for its claim in vain.

**Fix.** A duplicate of a given-up mark stays taken too, and the rows of such a batch are reported as removed. It costs nothing.

**Test.** `connectors/load-is-stuck-after-a-truncation-and-a-give-up`.
