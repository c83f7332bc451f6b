# Python's client refused values of NumPy and pandas

**Found by** an outside test of clients, which saw it once.

**How it showed.** A condition raised an error for `pandas.NA`, for a `numpy.datetime64` of a unit above a second, and for a row given as a series. `pandas.NaT` was worse, and found the text `NaT`.

**The cause.** The client left all foreign values to Arrow, which knows none of these. `NaT` passes for a date.

**The fix.** Missing values are null, a `datetime64` is spelt by NumPy itself, and any iterable is a list. A day is a date, so a timestamp column refuses it, as it does Python's own `date`.

**The cost.** None. The client imports neither library.

**The test** is `test_conditions_take_the_values_of_data_frames`.

**A bug of this fix.** A second outside test found that `between(x, pandas.NaT)` now had an open end, and gave every row past `x`. A missing value at either end raises an error again, as a null of Arrow's now does too (`test_a_missing_value_does_not_open_a_range`).
The same test found that `one_of(frame)` looked up the names of its columns, and so found nothing. A whole frame is now refused (`test_a_whole_frame_is_no_value`).

**Days and the least time.** A third test found that a timestamp column refused a `date` or a `datetime64[D]`, and that pandas' `Timestamp.min` raised `OverflowError` as a `datetime64`. The client compared it with its whole seconds, which NumPy cannot convert back. It now only spells such a value.
The client does not know a column's type, so the server's lookups take a day for its midnight, as SQL and pandas do. A deletion still refuses it, since whoever means the whole day would erase only its midnight. So does a column with a zone. `test_conditions_take_the_values_of_data_frames` has these values.
