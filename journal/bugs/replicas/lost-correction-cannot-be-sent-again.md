# replicas/lost-correction-cannot-be-sent-again

**Found by** an independent check of the fix of resent-batch-undoes-a-correction.

**Showed.** Twenty states of a key were given up with their manifests, and sent again in order. All but the first got a 409. No release had it.

**Cause.** A rival was excused as an older, resent batch only if the records of both were left.

**Fix.** Without them, it is excused if it came after a give-up, from the same producer and with a lower seq. Another producer's is not: the identity filter cannot tell its resent batches from its new corrections.

**Test.** `a_producers_states_are_saved_again_in_their_order_though_their_names_are_lost`.

**Cost.** None.
