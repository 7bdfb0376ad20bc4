# pairs/erased-meter-bars-other-lists

**Showed.** In an independent check of the fixes to erasure, a look back past an erased meter got a 410 for `(meter, x) IN (…)`, `meter IN (8, NULL)` and an `OR` of conjunctions, which named only other meters.

**Cause.** Only a test that looked at nothing but the meter, and had no NULL, was taken to name meters.

**Fix.** `values_allowed` gives values of which any passing row has one, through `AND`, `OR` and NULL. The search for survivors and the `cluster_by` values of a query both use it.

**Test.** The case, and `a_look_back_names_other_values_in_any_way` in the node's `queries`.
