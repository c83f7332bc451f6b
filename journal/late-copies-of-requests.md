# Late copies of requests

A request whose outcome is unknown is repeated, by a server to the sequencer and by a client to another server. The first
copy is not gone: it may sit in a frozen server's socket for minutes. We had made every command safe to run twice *in a row*,
and took that for enough. Reading the code showed that it is not, and a test for each case confirmed it.

| A late copy of | Arriving after | Did |
| --- | --- | --- |
| Create index, also one that was refused | a drop | built the index again |
| Limit, or set a property | a later one | brought the old value back |
| `clean --retain 0s` | more commits | expired instants that the user meant to keep |
| Drop index or table, by name over HTTP | a new one of that name | dropped the new one |

| Option | Why not |
| --- | --- |
| Request ids in the ledger, as for commits | A refusal records nothing, so its late copy can still succeed. Recording refusals changes the stored format. |
| The sequencer remembers outcomes by id | Its memory needs a bound or a session protocol, and a takeover loses it. |
| A deadline in the request | It trusts clocks. |
| **Each copy carries the instant that its sender saw just before** | Chosen. It costs one read for each attempt. |

The sequencer admits one alteration at a time, and only from a sender that has seen the last. A late copy is then void if
anything was altered since it was sent, its own repeat included. If nothing was, it has the same outcome as its repeat had.
The sequencer keeps one number, which starts at its fence, so nothing new is stored. Commits don't pass this gate.

One at a time also mended a fault that the history check found: a repeated request to add a column raced its own first
copy, and was refused. Creating a table, and Iceberg's drop by name, have nothing to carry the instant in and stay unguarded.

## Times that go back

The history check moved clocks, and a takeover by a slower one put later commits before an `at_time` that had already been
answered. Stamping each record with at least the last one's time would let one clock that is a year ahead stop cleanup, and
so erasure, for a year. So an event holds the running maximum, which users see, and how far its own clock was behind, which cleanup subtracts.
Taking the maximum at read time was not enough: it was lost when the event that had set it expired.
