# safety/short-message-long-statement

**Showed.** 1,000 sessions each sent one short message, and took a gateway of 1 GiB past 1,280 MiB within seconds. No right is needed. It could be a `PREPARE` with a long type and 330 uses of `$1`, a `Describe` of such an `EXECUTE`, or one of `SELECT $14000`.

**Cause.** A session was charged for its message, and not for the statement of 1 MB that this stood for, which waited for a sandbox outside the budget of long texts. `Describe` also kept three sets of made-up values meanwhile. All of this ran on the sockets' threads.

**Fix.** Every long text that a session binds or hands to the gateway counts as if it had been sent, and fails with 53000 if there is no room. Made-up values are dropped before the wait. `PREPARE`, a statement with over 1,024 parameters, and a `Bind` whose values may make a long text are read aside from the sockets.

**Test.** `postgres::limits::a_statement_counts_as_long_as_its_values_and_types_make_it` in `end_to_end`, and `allowance::tests::a_text_without_room_costs_its_statement_and_holds_nothing`. On a running node the three kinds now leave it under 500 MiB. The threads and the made-up values were checked only there.

**Cost.** Those messages take a change of threads.

**Attack.** An independent check did not break it. With one token, 240 sessions ran `PREPARE`, `EXECUTE` and `DEALLOCATE` at once, and 60 an `INSERT` of 2,000 values, and none was refused. No charge outlives its message. Of 200 that each bound 100 KB at once on a gateway of 1 GiB, about 70 were refused, where 20 had been, some of them with 53200. That is the cost of the token's portion.
