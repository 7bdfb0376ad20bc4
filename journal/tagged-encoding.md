# A tagged encoding, and the end of version 10

## The problem

Postcard stores fields by position, and a release must run beside the one before it. So version 11 put each new fact
wherever no layout changed: `is_double` in a bit of `is_time`, the slow runs of a fence after a sentinel, a gap's detail
in a section at the end of the state, a deletion's criterion in a step after its own. Version 12 had five more changes
waiting that each needed a field.

## The options

Three values were measured: the state of `golden-v11`, a catalog of 1,000 tables with 20 columns, and the homes of 20,000
producers. Times are the best of 15, in µs, to write and to read. They are of a debug build on a busy machine, so only
their ratios mean anything.

| | state | catalog | homes |
| --- | --- | --- | --- |
| postcard | 9,560 B; 69, 169 | 282 kB; 962, 3,222 | 460 kB; 4,392, 17,152 |
| MessagePack, `rmp-serde` | 39,501 B; 279, 374 | 1,162 kB; 6,090, 7,717 | 1,620 kB; 18,973, 24,411 |
| CBOR, `ciborium` | 39,046 B; 300, 527 | 1,160 kB; 6,590, 13,097 | 1,565 kB; 18,645, 32,107 |
| CBOR, `minicbor-serde` | 39,304 B; 241, 418 | 1,160 kB; 5,464, 9,227 | 1,685 kB; 15,284, 29,376 |

Names cost about four times the bytes in any of them. `rmp-serde` reads fastest, and it can call itself human-readable,
which is how a type tells the two layouts apart without any state. That decided it.

Numbered tags, as in `prost` or `minicbor`'s own derive, would be smaller. They were not built: they need an attribute on
every field of some 150 types, or a second set of types, for as long as version 11 is also written. Compression would win
most of the bytes back, but the tests of erasure look for a value in the ledger's files, and would have gone blind.

## What was chosen

One rule: **a value goes by position if that can hold it, and otherwise with tags, after a mark.** A new field takes no
bytes while it is empty, and makes postcard fail once it is filled. A state at version 12 always makes it fail. Rare
commands are wrapped one by one, so that the commits in their entry keep their bytes.

The first plan had an envelope at each place where a catalog travels: the feed, the sandbox's requests and replies, a
backup's request to a worker, and a cache's hash. Any place that was missed would have dropped a field in silence. With
the rule in the encoder, the feed keeps its bytes until a table has a new field, and then loses nothing. No file of a
store has the catalog. A backup's manifest is JSON, and has format 6 once it needs version 12. A new field there must be
left out while it is empty, since a restore is known by the checksum of the manifest as it is written again.

A checkpoint is now about four times as large, and it is sent to a new replica in one message of at most 256 MiB. By
the figures above, that holds the full homes of about 50 tables, each with 65,536 producers, where it held 170.

`rmp-serde` writes a `Vec<u8>` as a list of numbers unless it is told otherwise, at up to two bytes each. The 128 MiB of
predicates that may wait would then have filled that message. This was found by reading, after the first version.

`stored_layout.txt` pins each name and position, as `serde-reflection` finds them. It failed within half an hour, on a
type that had been renamed without harm. That is its price.

## Facts that were hidden

| fact | at version 12 |
| --- | --- |
| `is_double`, a fence's slow runs, a gap's detail, the state's extension, a deletion's criterion | Each is a field. The two modules `version_11.rs` have the old places. |
| The mark of a batch's remains, in its digest | It stays. Segments, manifests, the sums of epochs and backups all have that digest, and replicas are compared by them. The bits that the mark has replaced are gone, and no stored digest says whether it has the mark by chance. A field could help only new batches, and would cost every commit a byte. |
| A floor, among a table's losses | It stays for now. It is a variant with a name, but its place in the list counts: a split names losses by their places, and a command of version 11 may be applied after version 12 is active. A list of its own needs a split that names losses by snapshot, and a second `Table` and `Loss` to write version 11. Once version 11 is only read, one conversion does it. |
| A view's seed, in the name of a column | It stays, and was not looked into. |

## Version 10

The senders' old ways are deleted. The rules of version 10 stay in the ledger, behind `is_extended`, since a log of that
version is still replayed: also in a cluster that has finalized version 11 since its last checkpoint. A frozen copy in
`migrate` would be all the rules, where this is some 40 conditions.

A folder of version 10 needs no conversion. The leader already put an activation before its entries when the ledger had
forgotten a `finalize`, and now does so below version 11 too. That path had two flaws, which were rare while it was:

- A leader that had yet to replay its log knew no version, and let a command of version 11 in first. It now waits.
- Each entry that was under way carried the activation, which declares the version for every member. A second one undid
  the members' own declarations. That was first taken for a flaw of the status page, until a case's `finalize` was
  refused for a node that lacked version 12. Such entries now go one at a time.

An unfinalized bb7305f1 passes the old test of the hello, since it understands version 11. The new node would then have
finalized the cluster on its own, so it refuses that peer.
