# feeds/load-refuses-a-night-beside-a-daily-meter

**Found by** an independent check of `load`.

**Showed.** Without a key, one meter that is read at midnight had a complete file refused.

**Cause.** A possible series without a repeated time made the whole choice of columns fail.

**Fix.** It is passed over, as a known series is.

**Test.** The case, and the unit tests of `repeated_hour::order`.
