# owners/starved-write-holds-back-erasure

**Found by** an independent check of the change that repeats lone writes in one place, which had caused it.

broken promise · plain use · P32, P33

**Showed.** A slow upsert that read its own table lost each try to a producer. No row of the table expired, and no erasure began, until its timeout.

**Cause.** The hold that it had taken after one step of expiry was renewed until the statement ended.

**Fix.** A try is made under a hold only if a step has overtaken the last one. So a step lies between any two held tries, and a hold lasts for one try and its lease. A statement that loses to both rivals and steps has a chance only in every second try.

**Test.** The case.
