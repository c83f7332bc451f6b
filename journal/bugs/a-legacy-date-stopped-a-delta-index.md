# A legacy date stopped a Delta table's index

**How it showed.** Spark in `LEGACY` mode stores early days in the Julian calendar, and shifts them back when it reads. One `0001-01-01`, a common stand-in for "unknown", failed every read and index of its column until `OPTIMIZE` rewrote the file. That was [an earlier choice](engines-read-a-file-in-their-own-ways.md), since times need the writer's zone rules.

**Options,** each held against Spark 4.1.4's `RebaseDateTime`:

| | Result |
| --- | --- |
| Dates by Java's `GregorianCalendar` | No difference in the 658,573 days before 1582-10-15. Chosen. |
| Times by Java's calendar and zones, which is how Spark made its table | **140 of 604 zones differed** on JDK 25, in 20,000 random times each and around each early transition. Some, such as `Africa/Maputo`, differed in nearly all, and others only around a transition. We had expected a handful. Index entries would also have depended on the JDK. |
| Spark's own table, which the build takes from its jar | Chosen. It adds 30 KB, and none of Spark's code. A fixed offset needs only the shift of its day. |

**Fix.** A Delta file that Spark wrote so was already marked in its binding, and its early values were in no index's keys. So tables that are followed today are mended with nothing stored anew, and an old node gives its old error and no other value. Such a column's bounds are no longer used, since they are of the stored numbers.

**Left.** An error remains where Spark itself must go by its session: a time with no recorded zone, and a file with no Spark version. So it does for a time before the year 1 in a named zone. An index that has failed must be made again, and so must one that includes such a column, whose entries say that the value is unreadable.

**Test.** `DeltaSparkTest.legacyDaysAndTimesAreThoseThatSparkReads`.
