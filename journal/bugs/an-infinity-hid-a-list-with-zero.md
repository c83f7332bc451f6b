# An infinity hid a list with zero from its guard

**Found by** a tester of [the fix for lists with zero](pyiceberg-skipped-a-row-group-of-zeros.md).

**How it showed.** PyIceberg's `In("x", [0.0, inf])` missed a file of only zeros.

**Cause.** PyIceberg sends an infinity as null, and the server replaced the whole test by one that excludes no row. The guard then saw no list.

**Fix.** The replacement keeps the list's finite values, in a place where they exclude nothing.

**Cost.** None.

**Test.** `test_a_list_with_zero_finds_a_row_group_of_only_zeros` in `interop/pyiceberg/test_import.py`.
