# query/export-ends-early-in-silence

**Showed.** An export ended well with a part of its rows, when the gateway's disk failed meanwhile.

**Cause.** A source gave up its range before it asked the ledger for the next. If that failed, the retry took the lack of a range for the end.

**Fix.** A source always has a range. It ends only when that has been received and reaches the end of its piece, and the next takes its place only once it is known.

**Test.** `streams::a_gateway_whose_ledger_fails_drops_no_row` in the node's `queries` suite.

**Cost.** None.
