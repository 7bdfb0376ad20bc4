# feeds/load-cannot-finish-a-long-download

**Found by** an independent check of the connectors. Its lines of code are those of release 0.6.

broken promise · unusual use · P56

**Showed.** The documents promise `s3://` objects "of any size". A download that goes on steadily fails after 20 minutes, with "request or response body error", and each new try begins at byte 0 (once in real time, and in each run on a fast clock). So 60 GB at 50 MB/s can never be loaded. One dropped connection after 35 s was not resumed either.

**Cause.** crates/backup/src/location.rs:167 gives downloads the limit that is meant for one part's upload. :162 counts the 30 s of retries from the request's start, and not from its last byte.

**Fix.** It is open. This has been proposed: In `download_into`, drop the total limit, and after any progress resume with `If-Match` and new retries.

**Test.** The case, which is expected to fail.
