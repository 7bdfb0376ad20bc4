# Which times an expiry has taken

**The problem.** One watermark stood for a table's whole history of expiry. Queries took every time below it for lost, and so refused too much. Fetches and commits did not ask at all, and so gave wrong rows and wrong errors.

| option | outcome |
| --- | --- |
| Remember each snapshot's watermark, and count as lost only the times above it. | Wrong. A batch expires by its newest row, and may hold far older ones. |
| Add the oldest time to each `Tally`. | Tallies are stored by position, also inside commands, so format 5 would not open. |
| Keep the span of each TTL bucket for the whole table, and leave a gap at each rise. | Chosen. It reuses the bounded list that erasures have. |

`State::expired` is the one function that answers. Queries, listings, backups, fetches and commits all reach it.

**The format.** The spans are in `State::extension`, a section after all older fields. It is empty and unwritten until version 11 is active, so the release before can read every checkpoint until then. The entry that activates the version fills it from the tallies, and leaves one gap for all earlier rises.

**Cost.** About 30 bytes for each TTL bucket of a table, and at most 512 gaps. Merged gaps refuse more, and never less.
