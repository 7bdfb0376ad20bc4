# A check of the changes to the commands

This is an independent check of the changes to `load`, `kafka`, `backup`, `restore` and `verify` from 527362fc to 78350ce3. It took about 20 minutes on three cores, with a release build, the build before the changes, and release 0.6.

## Finds

| case | class | new in |
| --- | --- | --- |
| `pipe-keeps-the-hour-of-a-clock-that-turns-back` | wrong answer | older; f5934b51 misses it |
| `pipe-of-many-meters-slows-quadratically` | hang: 296 s, and 18 s before | f5934b51 |
| `load-takes-a-count-of-two-for-a-total` | broken promise | ad3080b1 |
| `commands-no-longer-follow-redirects` | broken promise | 94a6a678 |
| `late-statement-leaves-a-restore-unfinished` | broken promise | c934aeb7 |
| `backup-lock-bars-a-second-user` | broken promise | older; 18a81737 misses it |

## What held

- **Growing files.** 183 files were loaded in 1,281 runs by both releases, also two at once, with half lines and new columns. No row was lost or doubled.
- **Give-ups.** After a truncation or a `DELETE` and a give-up, a grown file gets its new rows. One that 0.6 loaded into a table without a time column is refused, as the documents say.
- **Repeated hours.** 394 random nights went through a pipe and a file. The new check refused 67 that were saved wrongly before, and 38 that were saved rightly by luck. Seven were wrong from a pipe and a file alike; in the three that were read, no series shows both hours. Five were wrong only from a pipe, and the three that were read are the first find.
- **Transport.** A load of 2 million rows outlived a paused gateway in 13 s and a killed one in 1.5 s. TLS worked with `--ca` and `SSL_CERT_FILE`, and at 14 KB/s for 59 s. A download that was cut 17 times was whole.
- **Kafka.** Two rival consumers saved 14,800 records once each, through a pause and a kill. A paused node held a consumer for 12 to 24 s, and those of 0.6 for 15 to 30 s.
- **Restores.** Each of seven statements was lost before and after it ran, and each restore ended with the right rows and catalog. 18 views of 0.6 came back, also from a second backup, though the three with `1e-40::numeric` cannot be read.
- **Format 7.** Release 0.6 refuses to restore or replace it, and a cluster that is not final refuses it.
- **`verify`** found no false mismatch in 34 queries over both kinds of time.
- Eight existing cases of these fixes hold, among them those of two credentials and of a consumer's notes.

## The replaced tests

| test | verdict |
| --- | --- |
| the relay of interrupted restores | The old one was wrong, since one lost reply no longer ends a restore. The new one stops it at the same statement, and is as strict. So is the change to `hold-without-a-marker-is-dropped`. |
| the lost replies | The old one was right but narrow. The new one includes it, and is stricter. It should also assert that the reply was dropped and that the marker is gone. |
| `a,1 b,1 c,2 d,4` in load/exports.rs | The old row was right, and the new one is weaker. Without its last line the old row is an ordinary file, which is now refused. |
| `9999-12-31 23:00` in load/exports.rs | The old row was not wrong: the behaviour was changed on purpose. The new one is as exact. |

## The last instant of 9999

It is right for `23:59`, which stands for "for ever": the order is kept, and the documents say so. The rule reaches further than that needs, and it has three costs.

- All times from 16:00 in Los Angeles become one instant. Under a key on that column, rows at 18:00 and 23:59 become one row. `load` reports the replacement, and exits with 0.
- `INSERT` refuses the same time, and `AT TIME ZONE` gives the year 10000, so SQL disagrees with `load`.
- Parquet in milliseconds gives `.999`, and a text gives `.999999`, so one value has two forms.

It would be safer to move only 23:59 and later, and midnight of the first day, and to refuse the rest.

## Leads

- A restored table of 0.6 with the 18 views refused an `INSERT` with a 400. The likely cause is its lasting view with `1e-40::numeric`. It was not compared with an upgrade.
- A backup whose views use `AT TIME ZONE` has format 6. Nodes of 0.6 take it, and give those times a `Z`.
- In a file of up to six rows whose first column is an integer amount, a total with a date of its own and another number is now saved, since it passes for an id.

Not reached: restores into regions, very large filled batches, a real S3 server, a frozen gateway behind a load balancer, and the doubling of the allowed silence.
