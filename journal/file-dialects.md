# File dialects

**The problem.** `load` took every text for CSV with commas and a header. Seven ordinary files gave wrong results with exit code 0, and three public layouts of meter exports were refused. They are in `tests/promises/cases/inputs/files/`.

**The design.** A dialect is all that makes a file differ from a batch: encoding, delimiter, title lines, header, decimal mark, words for NULL, format and zone of times, and `name=value` folders.
A flag settles each. The rest is found from the first 256 KiB, and whatever can be read in two ways stops the load with the flag's name. Pieces are then rewritten as a batch, and checked by a gateway's own code.

Two rules keep a repeated load from counting a row twice:

- A file that is a valid batch as it stands is read as that batch, so the digests of files that febcaf38 loaded stay the same.
- If the table exists, the header is the first line that names only its columns. That is no guess, and stays the same as the file grows.

| option | outcome |
| --- | --- |
| warn when a few cells make a column text | Left: the table would still sort wrongly. It is refused, and `--type` says that text is meant. |
| `csv-nose` for sniffing | [Left](#a-library-for-sniffing). It also turns on a feature of `simdutf8`, and so rebuilds Arrow and DataFusion once. |
| `encoding_rs` and `infer` | Taken, for encodings and for naming a binary format. An encoding comes from a byte-order mark or a flag, and is never guessed. The lock file has `encoding_rs` 0.8.35, since 0.8.44 causes that same rebuild. |

Not measured: the speed of a load that has to be rewritten.

## A library for sniffing

`csv-nose` 2.0.2 was then built by itself, and run with its defaults on the eleven CSV samples of meter exports. It was wrong on four, with no sign of doubt:

| sample | it found |
| --- | --- |
| Enedis: semicolons below two title rows | commas, and one column |
| `meter;energy (kWh, net)` above decimal commas | commas, which splits each value |
| load diagrams, whose first name is empty | no header |
| a title row as wide as the header | no title and no header |

The second would load wrong values. So our own rule stays, which asks when two readings fit.
