# queries/very-long-prefix-gets-a-413

**Open.** It is a refusal that names its cause, and is what remains of [a mended bug](long-common-prefix-gets-a-413.md).

**Showed.** In 256 MiB, 400,000 keys that share 1,100 bytes are counted, and 40,000 rows whose keys share 8,000 are grouped. But 100,000 of the latter got a 413, as did 15,000 that share 20,000 bytes and 8,000 that share 40,000.

**Cause.** Each sampled key and each end of a page has its own copy of the prefix, some 28 for each run. Once those take three slices of memory, later ones are cut to 1,024 bytes again. More memory would break P51. A fix must hold each prefix once, also in the message that carries the samples.

**Way out.** Group by the `md5` of the text.

**Test.** The case, which is expected to fail.
