# upgrades/mixed-delete-takes-another-row

**Found by** an independent check of the operator's tools.

**Showed.** During the upgrade from 0.6, `DELETE … WHERE a * b = 0` on stored sums counted one row, and the replicas of 0.6 erased two. They still differed after `finalize`.

**Cause.** [An earlier fix](../promises/product-of-stored-sums-loses-digits.md) gave the builtin `product_as` another meaning under the same name and number, so two releases applied one predicate differently.

**Fix.** `product_as` rounds again, as in 0.6, so a `DELETE` that waits from before the upgrade keeps its meaning too. The exact product is a new builtin. Until `finalize`, `Fragment::keep_to` puts the old one in its place in all that goes to workers, the folds of lasting views included. So such a product may be rounded until then. The diff of every other builtin against 0.6 was read for the same mistake.

**Test.** The case.
