# Python looked NaN up as text

**Found by** an outside test of the clients. A missing value in a series of pandas found the rows whose name is `nan`.

**Cause.** JSON has no NaN, so the client sent its text, and text fits any column.

**Fix.** It sends `{"number": "nan"}`, which only a column of numbers takes. An earlier server refuses that, as it does [bytes](bytes-were-looked-up-as-their-base64.md).

**Test.** `test_a_nan_stands_for_no_text`.
