# feeds/load-cannot-finish-a-long-download

**Found by** an independent check of the connectors. Its lines of code are those of release 0.6.

broken promise · unusual use · P56

**Showed.** The documents promise `s3://` objects "of any size". A download that goes on steadily fails after 20 minutes, with "request or response body error", and each new try begins at byte 0 (once in real time, and in each run on a fast clock). So 60 GB at 50 MB/s can never be loaded. One dropped connection after 35 s was not resumed either.

**Cause.** crates/backup/src/location.rs:167 gives downloads the limit that is meant for one part's upload. :162 counts the 30 s of retries from the request's start, and not from its last byte.

**Fix.** Reads from a bucket have no total limit. After a fault a download asks for the rest, and each try that has brought a byte renews the 30 s of retries. It fails if the object's size, time or ETag has changed meanwhile. It costs nothing.

**Test.** The case, and `a_download_goes_on_where_it_broke_off_but_only_in_the_same_object`.
