# query/delete-counts-in-part

**Showed.** With a partition out of reach and `on_unreachable = partial`, a `DELETE` reported 100 rows and removed 200.

**Cause.** The count ran as a partial answer, and what it lacked was thrown away.

**Fix.** For a `DELETE`, `partial` means `refuse`, as for `INSERT … SELECT`.

**Test.** `removals::a_delete_is_never_counted_in_part`, in the suite `queries` of `node`.

**Cost.** Such a `DELETE` is refused while the partition is away.
