# safety/copy-outlasts-its-tokens-time

**Found by.** An independent check.

**Showed.** A `COPY FROM` ran for 3 s under a token with `max_time_ms` 500.

**Cause.** Its timeout is for each batch.

**Fix.** A token's limit is for the whole `COPY`.

**Test.** `postgres::operator::a_token_is_held_to_its_limits` in `end_to_end`.

**Cost.** A long `COPY` needs a token without that limit.
