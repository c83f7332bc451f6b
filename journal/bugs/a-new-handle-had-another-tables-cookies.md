# A new handle had another table's cookies

**Found by** an outside test of [the fix for planned scans](a-planned-scan-was-newer-than-its-handle.md) (`iceberg/71`).

**How it showed.** PyIceberg created a table, appended, dropped it and created it again. A scan of the new handle got 400.

**The causes.** A creation's path is above the table's, so it neither gets nor removes the dropped table's `loaded` cookie, whose time outranked the empty table's. And outside `default`, a creation set its cookies for the whole namespace, because the test for a path with no table looked at the name with its namespace.

**The fix.** The cookie's value says which table it is of, and a plan prefers those of the table that the session got last. A creation's cookies have the table's path in every namespace. Neither costs a request.

**The test** is `test_the_handle_from_a_creation_reads_its_own_table`.
