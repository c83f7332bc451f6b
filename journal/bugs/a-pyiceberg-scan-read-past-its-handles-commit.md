# A PyIceberg scan read past its snapshot after a commit through its handle

**Found by** a tester (`sql/12`).

**How it showed.** After `before = table.scan()` and `table.append(...)`, `before` had the new rows. Setting a property brought in other writers' rows in the same way.

**The cause.** A commit's reply moved the session's snapshot, and counted as no second state, since it makes no second handle. But a scan keeps the metadata that it was made with.

**The fix, and its cost,** are in [the decision](../decisions/a-plan-is-read-only-by-its-own-handle.md). The older scan fails, and Polars goes on.

**The test** is `test_a_scan_from_before_a_commit_of_its_handle_fails_and_polars_goes_on`.
