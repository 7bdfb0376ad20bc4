# backups/restored-revived-row-fails-its-fill

**Found by** an independent check of two fixes, which together had caused it: those for [revived rows](../promises/give-up-revives-a-row-that-no-fill-takes.md) and for [large filled batches](../edits/short-default-stops-a-restore.md).

broken promise · several faults · P49, P54

**Showed.** A give-up revived a row on which a `USING` fails, in a batch of over 32 MiB with its fills. After a restore every query of that column got a 400.

**Cause.** The restore left the column out and computed it again, without the loss that lets the fill fail.

**Fix.** A keyed batch keeps the values of a fill that has made a NULL out of some value. A backup computes such a batch's fills twice. A very long default from before that fill is then restored whole, as the known issues say of a type that loses values.

**Test.** The case.
