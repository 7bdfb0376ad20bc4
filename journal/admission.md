# One rule admits a commit, and one lookup tells an identity's state

**The problem.** A producer's commit and a transaction's each checked fence, epoch, route and expiry, in two files and with different conditions, so a fix to one could miss the other.
And what had become of an identity was pieced together in five places, from records, manifests, tombstones, truncations, losses and a restore's notes.

## The commit

[`admit`](../crates/ledger/src/rules/state/admit.rs) reads the state and gives a verdict. The two callers only turn that into their own answers.

| option | |
| --- | --- |
| The same conditions for both senders. | Old logs would be applied otherwise. And the differences are meant: a producer can leave expired rows out and send the rest again, which a transaction cannot. |
| Three snapshots in each commit, in place of their maximum. | Bytes for every batch, to tell the sender what it finds out anyway. |
| **One function that is told the sender, and named `Premises` from which both ends work the one epoch out.** | No byte changes. The senders differ only over expired rows and over which premises count. |

The rules of `bb7305f1` were pasted into a test beside it, which was then thrown away. They agreed on 600,000 random batches of each sender, with and without keys, floors and alterations, under versions 10 and 11, and every verdict occurred.
None of those tables had a lasting view or a list of used identities. Those two conditions were moved as they stood.

## The identity

[`Node::identity`](../crates/ledger/src/sealing/identity.rs) says unused, counting, retracted, truncated, expired or lost. Retraction, replacement and the resending of a given-up batch go by it.

Three things stay outside it.

- **The rules** ask only the open records and tombstones, since each replica must decide alike and none may call a holder.
- **The usual commit** asks only whether the identity is taken, which is one read. It takes the whole lookup only in a table with losses.
- **Expiry leaves no trace of a batch**, so "expired" means only that the table has forgotten some. Whether a new batch could repeat one depends on its rows' times, and `admit` decides that.

Neither change made the source shorter. Each removed about as many lines as its types and their comments added.
