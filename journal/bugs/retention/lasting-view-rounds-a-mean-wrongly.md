# retention/lasting-view-rounds-a-mean-wrongly

**Showed.** An independent check of the core rounded a mean of 54.5 from a view with a retention, and got 54.

**Cause.** What a query does with a column was not passed into such a view, since its stored states must not vary. So its means were always doubles.

**Fix.** The use is passed down to the aggregate, and decides how its state is finished. The terms stay as the view's own text asks for them; a first try ignored that, and could not read a view that rounds a mean of roots. A mean of roots or logarithms is stored as one of doubles, and stays one.

**Test.** The case, and `writes.slt` in the node's `queries`.

**Cost.** None.
