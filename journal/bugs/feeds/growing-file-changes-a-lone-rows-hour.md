# feeds/growing-file-changes-a-lone-rows-hour

**Found by** an independent check of the fixes to `load`.

**Showed.** A file without gaps, sorted by local time, was loaded when it ended between a meter's two 02:00. That row was saved an hour late, and the whole file could not be loaded afterwards.

**Cause.** The row was taken for a lone one and placed as if the file were sorted by instant. Once its twin had come, the count gave it the other hour.

**Fix.** [A lone time is refused where several orders fit](lone-row-of-two-series-gets-the-later-hour.md). The cost is that a load at just that moment fails, and the next one adds its rows.

**Test.** The case.

**A second form.** A further independent check found the same in a file that is sorted by local time alone, with ties in their order of arrival. Now no lone row is placed in any file whose local times never fall. `feeds/growing-file-sorted-by-local-time-alone` shows it. Two rows of the unit test now demand a refusal, since both fit that order too; nobody else has checked that.
