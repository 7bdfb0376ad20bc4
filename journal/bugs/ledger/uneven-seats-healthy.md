# ledger/uneven-seats-healthy

**Showed.** A cluster that had begun in one site kept half its voters there, and was `healthy`.

**Cause.** A live voter's seat never moved.

**Fix.** With replicas of the ledger in three sites, seats move from a site that has half of them, or stay empty. `healthy` waits until no seat has yet to move.

**Test.** `no_site_keeps_half_the_seats_once_there_are_three` in the ledger's `rules::tests`.

**Cost.** Five voters of which three share a site become three.
