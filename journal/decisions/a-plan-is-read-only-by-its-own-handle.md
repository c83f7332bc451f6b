# A plan is read only by a handle with its rows

**The problem.** A request for a plan need name no snapshot, so the server goes by a cookie of the newest state that the session has loaded. Three scripts got other rows than their snapshot's (`sql/05`, `12`, `13`). Each was a reader that the cookie did not describe: an older Java `Table`, a PyIceberg scan from before a commit, and a Java client with no cookies. Release 0.6.0 had a guard for some pairs of client and cause, and none for these.

**The rule.** Wherever another reader than the newest handle may have sent the request, the plan holds something that only a handle with the planned rows can pass. `LoadedSnapshot` says who may have sent it, and `OldHandles` alone decides what the plan gets.

## Iceberg Java

| Option | Result |
| --- | --- |
| Refuse the plan once the session has loaded two states | The newest handle fails too, and so does every query of a Spark that names no snapshot once its cache has expired. |
| Let later handles plan for themselves | They lose the indexes, and meet Java's faults with UUIDs and `-0.0`. |
| Tell a load with no cookie to plan for itself | Each session's first load has none, so Flink would never get a plan. |
| A header for each handle, from the load's configuration | By `javap` of 1.12, only the auth manager gets that configuration. |
| A file of no rows under a spec that only the right handle has | It costs a put and a task in each plan, and needs a client that can read our store. |
| **A delete file that no task uses, under such a spec** | Java looks its spec up as it parses the reply, and never opens it. Chosen. |

Java takes no delete file in a page with no task, so only such a page gets a file of no rows. Six of Iceberg's catalog tests saw that file in a new table, which needs no check, since it has had no other rows.

We first meant to check every plan, which needs no cookie at all. But a `TableScan` keeps the specs that it was made with, so a kept scan of the only handle would fail after `refresh()`. Java's refresh can be told from a load, so only a second load brings the check. Two threads may load their first handles at once, each with no cookie. Each such load therefore leaves a cookie of its own, and two of those count as several handles.

The error is Iceberg's own `Invalid partition specId`, with no advice. An older handle would need a spec for a write that it has not seen, for us to put words into it.

## PyIceberg

The tester's fix was to count a commit's reply as a second handle. That also stops Polars, through the only handle, after every append. But Polars makes its scan at each query from the handle's present metadata, so it is right. A commit now brings only the file that stops PyIceberg's own older scans, which Polars skips.

## What it costs

- Each Java load has one or two more specs. A checked plan has about 200 more bytes, and makes no more requests to the store unless it is empty.
- After a commit, PyIceberg's scans open an empty file twice, which is written once for each planned snapshot.
- Threads that share a Java catalog object, and each load and scan a busy table, fail when another's load overtakes them. So can a self-join in a Spark before 4.1 with its cache off. They used to get the newer rows.
- Java's check waits for feature level 7, since a load from 0.6.0 lacks the specs.

**What stays.** A request with no cookie from a client that does not name itself gets the latest snapshot. The protocol says so. A library's request [is now told from it](../bugs/a-nameless-library-got-the-latest-snapshot.md).
