# An error has a reason, and no program reads its words

**The problem.** Twenty SQLSTATEs were chosen by words in a message, and a dozen retries by comparing whole errors. A message quotes users' text, so on `bb7305f1` these were wrong:

| statement | gave | PostgreSQL |
| --- | --- | --- |
| the text `'division by zero'` into an integer, or a cast of it | 22012 | 22P02 |
| a second table called `"the column"` | 42701 | 42P07 |
| a query of a table called `"there is no schema"` | 3F000 | 42P01 |

The Kafka consumer also took any bad row whose message had `in the view` for one that a view had refused.

**The options.** Errors cross between nodes by position, and the ledger stores some, so `bb7305f1` must still read them.

| option | verdict |
| --- | --- |
| more variants of `Code` | Every test of a code would need the coarse one, and every place that sends an error would have to turn it back. |
| a mark at the end of the message | An older node would show it, and it is a fact that hides. |
| a field, `reason`, that only a new variant of a reply carries | Taken. The sandboxes always send it, and nodes do once version 12 is active. |

**What still goes by words.**

- Version 11's layout has no reason, and its nodes act on five errors that cross the wire. `Reason::in_version_11` knows those by their whole sentences, which quote nothing. It also serves the ledger's answers, which have that layout inside other messages.
- DataFusion, the Kafka client and the index's library tell a few errors apart only by their text. Each is read in one place, at the edge.
- `cluster retire` knows that the node itself has answered by the sentence that names it.

**A wrong guess.** The reasons for a retired node and for one that has seen lost entries first had no node in them. The old comparison of whole errors had included the name, so a node could have taken another's refusal for its own, and set its data aside.

**The cost.** Until the cluster is finalized, a division by zero or an invalid value that another node meets has the SQLSTATE 22000.

**Tests.** `a_sqlstate_goes_by_the_cause_and_not_by_the_words`, four of whose statements get another answer from `bb7305f1`, and `an_error_keeps_its_reason`.
