# ledger/uneven-seats-healthy

**Showed.** A cluster that had begun in one site kept half its voters there, and was `healthy`.

**Cause.** A live voter's seat never moved.

**Fix.** With replicas of the ledger in three sites, seats move from a site that has half of them, or stay empty. `healthy` waits until no seat has yet to move, and likewise until no partition has two replicas in one site while another site has a worker for it.

**Test.** `no_site_keeps_half_the_seats_once_there_are_three` in the ledger's `rules::tests`, and `layout::a_cluster_is_not_healthy_until_its_partitions_are_in_all_the_sites_that_it_has` in the ingest crate's `stories`.

**Cost.** Five voters of which three share a site become three.
