# All cases on `d22d0f0d`

These ran on an optimised build, compiled incrementally and with frame pointers.

- All 995 cases that are not expected to fail held in one run.
- The rolling upgrade from `bb7305f1` held with `REAL_RELEASE=1`. The longest of its 9,695 requests took 0.65 s.
- Of the 21 upgrade cases from `bb7305f1`, 20 held on `e1de9f80`. `new-patterns-wait-for-finalize` broke for dates, which `6ef62a2b` mends, and it holds on `d22d0f0d`. Those from older releases were not run.
- The simulation ran for ten minutes on five threads from seed 66,300,001, on a build for tests with the same code but for `6ef62a2b`. It reported no failure, but was stopped before its summary, so how many seeds ran is unknown.

`.ci/run` failed on `e1de9f80` in three tests. `pg_catalog.current_user` was no longer known, which is mended. The other two expected what new features have changed: that `to_char` refuses `ssss`, and that `current_user` is the login's name. It passed on `d22d0f0d`, in 772 s.
