# operator/moved-ledger-is-no-witness

**Showed.** One voter was empty, and another, which lagged, had had its `ledger` moved away. The cluster waited though the third had everything. That came with `22900a48`. An independent check of recovery found it.

**Cause.** A voter judged the others' high-water marks, and could not tell a true one that lags from a lineage. For the same reason, a lineage passed for a witness if the best log ended with its table.

**Fix.** Each voter judges only its own marks, and a lineage is no longer written into those. One that has a mark goes on, and the empty ones follow once it has a log.

**Test.** The case, `a_lagging_voter_whose_log_was_moved_away_is_a_witness_beside_an_empty_one` and `a_lineage_is_no_witness_even_if_the_best_log_ends_with_its_table`.
