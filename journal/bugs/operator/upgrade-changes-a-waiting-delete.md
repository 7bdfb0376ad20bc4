# operator/upgrade-changes-a-waiting-delete

**Showed.** An independent check of upgrades confirmed a `DELETE` with a regular expression under `516628f`, and upgraded before its erasure. The deleted rows came back, or all others went too.

**Cause.** A waiting deletion names functions by their position, and `febcaf38` put `right` before the last seven.

**Fix.** The migration of format 3 renumbers those, in the checkpoint and in the log. A test pins the numbers from now on.

**Test.** `a_waiting_deletion_keeps_its_functions` in `migrate`, and the script in `tests/promises/upgrades/`, which needs the old binary.

**Cost.** A folder that `febcaf38` or `02dc40cf` has already taken over does not say which release wrote a deletion, and is left as it is.
