# floors/create-lowers-a-watermark

**Found by** the simulation, and by an independent record of requests. No release had it.

**Showed.** In a table with a short retention, any `CREATE` let in a row that was older than rows which had expired.

**Cause.** A change to the catalog lowered each watermark that lay within its retention by the clock's last anchor, which is up to a minute old.

**Fix.** The watermark must also have stood still since the retention grew, or since the table was restored.

**Test.** The case, and the table `fading` in the simulation's first seeds.
