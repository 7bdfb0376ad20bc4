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
| four libraries for sniffing | [Left](#a-library-for-sniffing). `csv-nose` also turns on a feature of `simdutf8`, and so rebuilds Arrow and DataFusion once. |
| `encoding_rs` and `infer` | Taken, for encodings and for naming a binary format. An encoding comes from a byte-order mark or a flag, and is never guessed. The lock file has `encoding_rs` 0.8.35, since 0.8.44 causes that same rebuild. |

Not measured: the speed of a load that has to be rewritten.

## A library for sniffing

We wanted one, and tried each that we found for Rust, with its defaults. There are two sets: the eleven CSV samples of meter exports, and 57 rewritings of one file of five rows, as spreadsheets and people save it, which `load --create` accepts.
A reading is wrong if its delimiter, header or number of title lines differs from the one with which `load` gets the right rows.

| | wrong of 11 | wrong of 57 | refused of 57 |
| --- | --- | --- | --- |
| `csv-nose` 2.0.2 | 4 | 3 | 0 |
| `qsv-sniffer` 0.12.2 | 4 | 7 | 41 |
| `csv-sniffer` 0.3.1 | 4 | 46 | 2 |
| `csv-scout` 0.0.14, which finds only a delimiter | 2 | 0 | 0 |
| `csv-nose` for the delimiter alone, on the later half of the lines | 1 | 0 | 0 |

None shows any doubt when it is wrong. All five take `meter;energy (kWh, net)` above `1001;0,25` for commas, which would load 25 kWh in place of 0.25, so even a vote among them would not help.
All that see the whole file miss Enedis's semicolons below two title rows, and the three that look for titles miss one that is as wide as the header. The files are short, which is hard on statistical methods, but a user's first try is short too.

The last use comes closest. To make it refuse that one file, we would have to count for each delimiter how many rows it cuts evenly, and that count is all of our own detection of delimiters: `most_uniform`, eight lines.
The rest of `layout.rs` finds the header and says when it is in doubt, which no library does. So ours stays.

## Files as people save them

Seventy rewritings of that file were loaded twice, with `--create` and into a declared table. No value was misread.

| | `--create` | declared |
| --- | --- | --- |
| the same rows, or the change that was made on purpose | 58 | 56 |
| stopped, naming the cause or a flag | 11 | 14 |
| a spreadsheet's serial dates became a column of numbers, as the printed table shows | 1 | 0 |

Those that stop have lines that end in CR alone, separator rows, a row of units, an unknown column, or a number that only a person could read, such as `(3.75)`.
