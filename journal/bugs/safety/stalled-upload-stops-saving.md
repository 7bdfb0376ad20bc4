# safety/stalled-upload-stops-saving

**Showed.** One upload that trickled kept a gateway from taking any other batch.

**Cause.** One body could hold the whole budget for five minutes.

**Fix.** When a request finds no room, uploads that have not grown by a sixteenth in five seconds are ended with a 429. Bodies of up to 1 MiB have a reserve. Both hold for the bodies of queries too.

**Test.** `bad_input::an_upload_that_trickles_gives_its_room_to_others` in `end_to_end`.

**Cost.** Bodies may take an eighth more memory. A very slow upload may have to be sent again when the gateway is full.
