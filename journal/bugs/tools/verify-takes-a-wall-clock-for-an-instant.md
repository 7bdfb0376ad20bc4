# tools/verify-takes-a-wall-clock-for-an-instant

**Found by** an independent check. Its lines of code are those of release 0.6.

- **Class:** broken promise (minor: a blind spot of the checker)
- **It takes:** an answer that gives a time the wrong kind
- **Promise:** P57
- **f9352a16:** knows no kinds in answers.

**Showed.** `verify` ends with 0 when noon in Zurich comes as `12:00:00Z`, which is exactly users/local-time-is-exported-as-utc. It also accepts an instant without its `Z`.

**Cause.** crates/verify/src/cell.rs:119 trims the `Z` whatever the kind. `canonical` in queries/random/verdict.rs does the same.

**Fix.** `verify` demands the `Z` exactly where its own plan has an instant, also in arrays and records. So it calls the local times of a gateway of release 0.6 wrong, as they are. It costs one pass over the answer. The random queries already keep the `Z` of a column whose type says wall-clock time.

**Test.** The case, and `only_an_instant_ends_in_a_z`.
