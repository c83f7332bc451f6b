# Python refused a column of no times

**Found by** a tester of [the conversion by the table's types](python-let-arrow-guess-its-columns.md), who gave the same frames to 0.6.0's client and the new one. No release had it.

**How it showed.** A frame with `frame["delivered"] = pd.NaT` was refused for a `timestamptz`, as "a time with no zone". So a job failed on just those batches in which no row had the time. A dict's `values()` was also refused for a list. 0.6.0 took both.

**Cause.** pandas gives a column of nothing but `NaT` a type with no zone, and the client judged the type alone. The classes that count as lists lacked a dict's views.

**Fix.** A column of nulls needs no zone, and the views count as lists. It costs nothing.

**Test.** `test_a_column_with_no_times_needs_no_zone` and a row of `AWKWARD_VALUES` in `python/tests/notebook.py`. Both failed before.
