# All cases on `ed65424a`

These ran on its release build, beside `.ci/run`, which passed in 974 s.

- All 983 cases that are not expected to fail held in one run.
- A second, partial run broke `saving/two-old-disks-forget-moves`. That is [a race](../bugs/saving/two-old-disks-forget-moves.md), which `f42ef69f` has too. It is open.
- `_main_job.py 772101 120` held, with 13 faults and 6,307 answers judged.
- The rolling upgrade from `bb7305f1` held with `REAL_RELEASE=1`. The longest of its 8,895 requests took 0.74 s.

The cases in `tests/promises/upgrades/` were not run.
