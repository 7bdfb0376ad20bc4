# review/load-takes-a-night-for-an-offset

**Found by** an independent review of the code and the documents.

**Showed.** `22:00-06:00` was saved as 04:00 UTC of the next day.

**Cause.** Long spans with one end were taken for offsets.

**Fix.** The votes on lengths are deleted. A column has spans if its ends cannot be offsets, and offsets if it is ISO 8601 with one offset after different clocks. All else needs `--after-dash`, also late in a file.

**Test.** The case, and `a_dash_is_settled_only_if_one_way_fits`.
