# connectors/load-takes-a-declared-type-for-a-guess

**Showed.** An independent check of write fixes found that `load --create` refuses `004711` for a `BIGINT` column that `CREATE TABLE` had declared. That is new in `ffade0d4`.

**Cause.** Nothing records which types were guessed.

**Fix.** Open. The message and CHANGELOG.md say to leave out `--create`. A comment on each guessed column could be that record.

**Test.** The case.
