# regions/schema-token-ignores-the-version

**Found by** an independent check of regions, tokens and upgrades.

**Showed.** Amid an upgrade from 0.5, a token for `'raw.*'` had the whole schema at new nodes and nothing at old ones, which also allowed a rename into its reach. A token that 0.5 had made with that name gained the schema. One for `'*'` reached nothing, and was listed like one for all tables.

**Cause.** Release 0.6 gave a stored name a new meaning, and tied that to no version.

**Fix.** `SUPPORTED.oldest` is version 12, so no node runs beside one that lacks that meaning. A node waits and says why while its cluster is at version 11, and writes no newer layout meanwhile. When a ledger goes from before version 12 straight to 13, its tokens lose such names. A stored `'*'` is not listed.

The rule could not go with version 12 itself, which 0.6 applies without it: two releases would make different tokens of one log. So the first entry in such a ledger activates the newest version, which only this release can apply.

It costs a stop of all nodes for whoever skips 0.6, with no way back. A token has no date, so one that 0.6 has finalized keeps 0.6's meaning, and one that 0.6 made and never finalized loses the schema. A table that is itself named `*` is lost to its token.

**Test.** `upgrades/schema-token-ignores-the-version`, whose mixed part now demands the refusal, `upgrades/version-11-is-refused-beside-this-release`, and `so_does_one_of_version_11_and_its_tokens_gain_no_schema`.
