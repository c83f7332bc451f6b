# An append kept any one of a key's rows

**Found by** an outside test with stock Trino. `INSERT ... ORDER BY seq` of two events of one key was acknowledged and kept the older one.

**The cause.** The last row of a key in a commit wins. For our own writers that is the order in which they gave the rows. An engine drops the `ORDER BY` of an insert, and spreads rows over files as it likes.

**The fix.** The catalog refuses a commit in which a key has two rows that the commit does not itself delete, and names the key (`OfferedKeys`). It does so for a declared upsert and for `CREATE TABLE AS` too. Keeping the row with the last position would have looked right in small tests, and been chance in large ones.

**The tests** are `AppendedKeysTest.aKeyThatComesTwiceIsRefused`, and `StreamingWriteTest` for the order that Flink's deletes give.
