# replicas/bad-sector-is-never-mended

**Found by** reading, in an independent check of storage and replication.

**Showed.** A sole node's segment had a sector that refused reads, and writes that did not cover it. Queries got a 503 for good, although the parity had its bytes.

**Cause.** Pages of as little as 256 bytes were written one by one. The kernel must read the rest of the sector for that.

**Fix.** Neighbouring pages are written in one call, whether they come from parity or from a peer.

**Test.** The case, and `a_sector_is_mended_by_one_write`.
