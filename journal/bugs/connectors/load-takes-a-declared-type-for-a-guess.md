# connectors/load-takes-a-declared-type-for-a-guess

**Showed.** An independent check of write fixes found that `load --create` refuses `004711` for a `BIGINT` column that `CREATE TABLE` had declared. That is new in `ffade0d4`.

**Cause.** Nothing records which types were guessed.

**Fix.** `--create` leaves a comment on its table, and guards only a table that has it. A comment on each column would take a statement each. A table of an earlier release has none, nor has one whose loader was killed between the two statements. Those are loaded as without `--create`.

**Test.** The case, and `a_declared_type_is_not_taken_for_a_guess`.
