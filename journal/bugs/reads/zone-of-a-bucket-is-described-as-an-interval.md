# reads/zone-of-a-bucket-is-described-as-an-interval

**Found by** an independent check of what SQL clients get.

**Showed.** `time_bucket('1 day', ts, $1)` described its parameter as an interval, so asyncpg could not give a zone.

**Cause.** Typing tried the parameter's example as an interval, and that trial was noted as its type.

**Fix.** A parameter's role goes by its place or its name, and nothing is tried on it. A driver that goes by the description must now write `$1::interval` for an offset in the third place.

**Test.** The case.
