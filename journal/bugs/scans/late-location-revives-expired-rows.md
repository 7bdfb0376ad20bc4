# scans/late-location-revives-expired-rows

**Found by** a search for other places where a row that is not found is taken for absent.

**Showed.** In a test of the store, a scan that began before a `DELETE` was located gave the deleted rows of a batch that expired meanwhile. It was not seen on running processes, where it takes a step of the watermark within about a second of the `DELETE`.

**Cause.** A worker finds out once which times a `DELETE` has taken rows from, and later scans try it only on those. That search passes over expired batches. A scan that was under way still had them, and shared the result. Only pins took a copy.

**Fix.** Every read keeps the location that it began with, or none. It costs an allocation for each deletion that is not yet located.

**Test.** `keyed::marks::a_scan_goes_on_without_deleted_rows_that_expire_before_they_are_located`.
