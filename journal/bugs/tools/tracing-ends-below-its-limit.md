# tools/tracing-ends-below-its-limit

**Found by.** An independent check.

**Showed.** After an `UPDATE` of 1.8 million narrow rows, some batches were refused their retraction, though http.md allows 2 million.

**Cause.** The bound was on searches, and the remainder of each chunk took a whole one.

**Fix.** It is on rows and chunks.

**Test.** The case.

**Cost.** None.
