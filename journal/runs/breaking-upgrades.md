# Trying to break upgrades from 0.6.0

The changes since 515b241b0 touch messages, tasks, node headers, workers' starts and resting tables, and none had run beside 0.6.0. Nothing broke. All runs shared three cores with other work.

## Rolls under load

| `bin/test-upgrade` from b06c6405 | Commits | Lookups | Longest write | Failures |
| --- | --- | --- | --- | --- |
| To 29df919fc, on a folder, by turns | 1,441 | 1,537 | 1.75 s | 0 |
| To 66898087e, on MinIO, workers first | 977 | 1,053 | 2.41 s | 0 |
| To 59b44d84f held at level 6, back, and forth again, on a folder, servers first | 3,398 | 3,625 | 0.49 s | 0 |

In the last, the builds were held to 300 rows a second and had recorded no rows when the rolls ended, so it shows nothing about the pieces of a build that goes back.

## What those leave out

One cluster of two servers and two workers on MinIO went through these stages, once, with 29df919fc as the new code. In each of the first five it followed an Iceberg table of 2,100 files and imported them side by side, and then built a hash and a sorted index on each table. Lookups were compared with the rows written, and every index was verified. Three small followed tables rested and woke meanwhile.

| Stage | Result |
| --- | --- |
| Old servers, new workers | Right |
| New servers held at level 6, old workers | Right. A table that 0.6.0 had put to rest woke with no request when its source changed. |
| A server goes back to 0.6.0 as a take-in begins, and then all nodes | Right. 0.6.0 woke the tables that the new code had put to rest, and cleaned those that it had taken in. |
| The last old worker is replaced as a take-in begins, and the level rises | Right. Two tables that had rested at level 6 woke with no request, and answered at level 7. |
| All at level 7 | Right. Their entries in the agenda grew from 52 bytes to about 200, with the version. |
| Both servers are killed, and the three sources change before they start | All three woke with no request, two with a version and one without. |

Not tried: a source in a bucket or a REST catalog, a Delta source, several stores, manifests large enough to be sliced, and a worker that runs out of memory beside old servers.

## What is stored anew

A reading of the changes to 66898087e for new marks of a level, envelopes and puts found only the `version` in a resting followed table's entry. The other additions of level 7 are messages and tasks. A waking server may also write an entry that is due at once, in a form that 0.6.0 has.

That is format 17. `StoredRestingSourceTest` opens a cluster of it, changes the source, and waits for the table to wake with no request. Format 16 keeps its test.

## As second reader: 1a105bec3

`NumberedStallsTest.severalStallsInARowHoldNoCommitAndHideNoneFromAReader` began to fail with c6f133581, as a bisection showed. **The test was wrong, and the product is right.** This is the unchanged test with seeds 1 to 11:

| Code | The three stalls take | Mean | Seeds that fail | Seed 1 |
| --- | --- | --- | --- | --- |
| 515b241b0 | 991 to 1,017 ms | 1,003 ms | 5 | 1,000 ms, passes |
| c6f133581 | 987 to 1,024 ms | 1,008 ms | 8 | 1,013 ms, fails |

A reader that has seen no end for a second must ask the witness, which the test refuses. So seed 1 had passed by about a millisecond. The means differ by less than the seeds do, which suggests that c6f133581's queues only changed the order in which the dice are drawn.

The stopped clock does not lengthen the second that each commit may take, since the simulation's timeouts run on the world's time. The seed, the stalls and the assertions are as before.
But half a second would have let the three stalls take 1.5 s together, where the old test allowed 1 s. The clock now stops for a tenth of a second, with which all eleven seeds pass on c6f133581.
