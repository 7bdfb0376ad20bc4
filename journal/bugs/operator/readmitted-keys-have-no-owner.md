# operator/readmitted-keys-have-no-owner

**Found by** an independent check of the operator's tools.

**Showed.** After the runbook's `readmit`, `DELETE … WHERE meter = 7` counted 0 rows while it removed 3, and two of four corrected keys had two rows that counted.

**Cause**, **Fix** and **Test** are those of [owners/readmitted-rows-have-no-owner](../owners/readmitted-rows-have-no-owner.md), which is the same bug.
