# store/headers-of-a-body-ignored

**Showed.** CSV with `charset=iso-2022-jp` was saved as its escape sequences, and the Latin-1 text `Ã©` as `é`. A part of an upload, with a `Content-Range`, was saved as the whole batch.

**Cause.** Nothing read the charset or the range.

**Fix.** A range gets a 400. A text in another charset gets a 415, unless it is plain ASCII, since some clients name ISO-8859-1 unasked.

**Test.** `bad_input::a_body_is_not_saved_as_something_else_than_its_headers_say` in `end_to_end`.

**Cost.** A client that sends UTF-8 under the name of another charset must mend its header.

**Attack.** An independent check sent UTF-8 in capitals, in quotes and before another parameter, and ASCII and Parquet under ISO-8859-1. All were saved. Python's own names `utf_8` and `utf-8-sig` count as other charsets.
