# tools/verify-takes-a-wall-clock-for-an-instant

**Found by** an independent check. Its lines of code are those of release 0.6.

- **Class:** broken promise (minor: a blind spot of the checker)
- **It takes:** an answer that gives a time the wrong kind
- **Promise:** P57
- **f9352a16:** knows no kinds in answers.

**How it shows.** `verify` ends with 0 when noon in Zurich comes as `12:00:00Z`, which is exactly users/local-time-is-exported-as-utc. It also accepts an instant without its `Z`.

**Cause.** crates/verify/src/cell.rs:119 trims the `Z` whatever the kind. `canonical` in queries/random/verdict.rs does the same.

**A likely fix.** Demand the `Z` exactly where the column is an instant. If a gateway of 0.6 must pass, go by the type that the answer states.

**Test.** The case, which is expected to fail.
