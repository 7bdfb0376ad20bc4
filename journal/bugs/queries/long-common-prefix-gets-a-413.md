# queries/long-common-prefix-gets-a-413

**Open.** It is a quick refusal, though its message blames one group.

**Showed.** In 256 MiB, `count(DISTINCT …)` of 400,000 texts that share their first 1,100 bytes got a 413.

**Cause.** The bounds of slices are cut to 1,024 bytes, so that samples stay small. All such keys fall into one slice.

**Way out.** Group by the `md5` of the text.

**Test.** The case.
