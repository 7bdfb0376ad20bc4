# Doors and keys

**The problem.** Anyone who could reach a port could read and drop every table, or join as a node. On
loopback that includes any web page in the operator's browser. The remedy must leave `curl -d`
working on a laptop, and must not cost a round trip to the ledger for each request.

## Two modes

A node is open, and then stays on loopback, or secure, with TLS, certificates and tokens all at once.
Separate switches would give eight combinations, seven of which look safe and are not.

An open node tells browsers from other clients by what browsers cannot help sending: `Sec-Fetch-Site`,
`Origin`, and a `Host` that is a DNS name. The usual defence, to demand `application/json`, would
break `curl -d`, and does nothing against a name that has been pointed at 127.0.0.1. Both attacks
were also tried with Chromium, and refused.

## Where tokens live

These were weighed, not built.

| option | why not |
| --- | --- |
| a file at each gateway | "revoked" would mean "revoked wherever the file has been copied" |
| signed tokens, stored nowhere | cannot be listed or revoked, and every gateway could mint them |
| in the ledger, read afresh for each request | a second round trip to the leader, 30 ms between sites |
| in the ledger, read from the local replica | a gateway that was paused or restored honours revoked tokens |
| **the same, under a lease of one second** | chosen |

With the lease, a busy gateway asks the leader once a second, and `create` and `revoke` take 1.2 s.
This trusts clocks to run at about the same speed, though not to agree. A machine that is suspended
with its clock stopped may honour a revoked token for what was left of its second.

The first token is a puzzle: founding the ledger needs the right to administer, and rights are in the
ledger. So the root token is made with the certificates, and its hash goes into each node's folder.

Which right a statement needs is decided where it has been planned, and not from its first word.
`CREATE` and `DROP` need `admin`, and `write` does not include `read`: collectors' tokens are the
most numerous and the least guarded. We first counted listing batches as reading. Then the loader,
which lists them to resume, failed with a writer's token.

A node's certificate does not name the node. Any node can forge the ledger's messages, so a name
would promise more than it gives.

## Tokens for some tables

| option | why not |
| --- | --- |
| check the tables of the finished plan | An error would name a hidden table's columns, and a plan that folds to nothing (`LIMIT 0`) has no table left to check. Each new statement would need its own check. |
| **plan against a catalog without the other tables** | chosen |

Hiding needs no check in any statement, and `pg_catalog`, `EXPLAIN` and "did you mean" follow by themselves. Its price is that the caches, which knew a
catalog by its address, now compare it by value, and that the result cache keeps an entry for each text and list of tables. Partials are still shared, since
a plan can reach only those of its own tables. A sandbox keeps sixteen catalogs where it kept one, or two tenants would throw out each other's templates.

The *right* that a statement needs is a `match` without a default arm, on every plan and on every step of a commit. An HTTP route that nobody has listed is for admins,
and one with `{table}` in its path is checked before its handler runs.

Reading is checked where a run begins, and not by the kind of statement. At first `DELETE` needed only `remove`, and its count of rows in a transaction that is rolled back,
or the value in a failed cast, let such a token read the table.

A limit names tables and not their ids, so that a job which drops and creates its table keeps its token. That is why `admin` cannot be limited: it could rename
another table into its reach. A writer may now run a query that reads no table, and see `pg_catalog`, since drivers do both before they insert.
A `write` token of 0.1 does not get `remove`. Nothing could be removed when it was issued, and collectors' tokens are the least guarded.

## What TLS costs

Nine nodes at the tiny scale, 200 queries a second; one run each, side by side on a busy machine.

| | open | secure |
| --- | --- | --- |
| idle, KB/s between nodes | 10.3 | 12.8 |
| under load, KB/s | 64.7 | 78.3 |
| bytes a reading | 25.1 | 28.4 |
| bytes a query | 149 | 188 |
| cores | 0.90 | 0.91 |

That is 22 bytes a packet, and our packets are small. The nodes' own counters first left those bytes
out, and the benchmark refused the run for disagreeing with the kernel. The full fault run keeps
every promise under TLS (`bench --faults --secure`; 28 faults, 5,994 batches, 7,252 answers).

The ciphers come from ring, which rustls has deprecated for its lack of post-quantum key exchange.
Traffic recorded today is thus not safe from a future quantum computer. The provider is named in two
places, should we move to aws-lc.

## Logs

A query's id is its gateway, which every call already named, and three more bytes. With a line for
every query and fold, the run above took 0.91 cores, as without. The disk is the real limit: a line is
about 400 bytes, so 2,000 failing queries a second would write 70 GB a day. Hence at most ten a second.

## Left out

Tokens that expire, limits for each client, revocation lists for nodes, and
reloading certificates without a restart. Changing the authority by three rolling restarts was tried by
hand on three nodes, and has no test.
