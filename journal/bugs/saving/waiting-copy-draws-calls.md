# saving/waiting-copy-draws-calls

**Showed.** A copy of a sole voter's folder was started at another address, and rightly waited. For as long as it ran, another gateway answered every query with a 503, and the cluster was `healthy`. Found by an independent check.

**Cause.** A connection carries calls both ways, and was known only by the node's id. The copy had opened one, and the gateway sent its calls for the voter over that.

**Fix.** A hello has the sender's address, and a call prefers a connection from the address that it is meant for. Any other still serves if there is none, since that is how a node that has moved is reached.

**Test.** `tcp::a_copy_of_a_node_at_another_address_does_not_draw_its_calls`, in the suite `calls` of `tallyfold-net`.

**Cost.** A field of the hello, in version 7.
