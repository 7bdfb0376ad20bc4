# A fourth check of clients

An independent check of `1694706f` on real processes.

## What broke

Each case broke twice, and holds with `CONTROL=1`. All but the last break on `02dc40cf` too, which lacks that one's flag.

- connectors/load-revives-retracted-rows-after-a-give-up
- connectors/load-revives-expired-rows-after-a-give-up
- connectors/load-stops-at-a-given-up-mark
- clients/asked-search-path-keeps-its-case
- clients/console-swaps-a-value-and-its-count
- clients/limited-tokens-take-all-room-for-responses, a hole in `38074728`
- connectors/kafka-fills-a-namesake-added-at-once, a hole in `45386e20`
- connectors/load-reads-a-parquet-text-westwards

## Runs

| run | outcome |
| --- | --- |
| Five secure nodes, Kafka with TLS and SASL, growing files and transfers beside alterations; 105 kills and pauses; seeds 1 to 5, the last two on `ceda39e6` | three held; the rolling upgrades, 2 and 3, left three half lines, which `load` reported |
| 460 histories of a growing file: 120 across an upgrade, 150 on `ceda39e6` | held |
| 150 such histories with expiry | one known refusal |
| 160 loaded tables with a lost partition | the first three cases, and refusals |
| 100 altered tables under a consumer; 13,710 records near expiry, and a broker's new port | held |
| 2,280 transactions beside a rival; both committed in 633 | as some serial order, but for a lead below |
| JDBC, node-postgres, postgres.js, 2,268 parameters and 500 histories of types, beside PostgreSQL | listed differences, refusals and leads |
| The examples of `02dc40cf`'s user documents; 64 commands on both releases; 71 variants of a file | held, but for the changelog's steps |
| 23 requests with long constants (`d072f798`); the case of `70a85278` | held, with some 413s |

Three scripts first failed by their own faults: a broker's setting, a missing Python package, and a wrong expectation.

## Leads

- After a give-up, a lost mark of a half line stops its file, also without any removal. In a keyed table `load` may call an unchanged file changed, and advise `--as`.
- It also says that after a new type at a gateway of `02dc40cf`, and before `finalize` if a column is filled while it runs. Later runs worked.
- A replacement that commits during an open `DELETE FROM t` survives it, and both succeed.
- `$1::numeric[]` is refused, and so is `ts >= $1 AND ts < $1 + interval '1 day'` with an untyped parameter. `$1 BETWEEN day AND ts` differs from PostgreSQL.
- `SET search_path = 'a, b'` names two schemas, and `DEALLOCATE "all"` drops every statement.
- A batch may put a zero byte in a text.
- Not tried: a connection pooler, a schema registry over TLS, Avro, and a downgrade under connectors.
