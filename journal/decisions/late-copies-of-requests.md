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
copy, and was refused.

## Clients that send no instant

At first only a header carried the instant from a client, and the history check saw five indexes come back without it. Creating a
table and Iceberg's requests had no guard at all. Reading the code showed two holes. A server took a new instant for each of its own
attempts, so one that stalled made an old request new again. And a request that lay in a frozen server's socket was read as new.

| Option | Why not |
| --- | --- |
| Keep the first instant for all attempts | Every takeover and every unrelated alteration would fail the request, also the first fence of a new table. |
| Redirect to a URL with the instant in it, which only a waiting client follows | It closes every hole, but `curl` and many libraries don't follow a redirected POST. |
| Refuse requests for a while after a pause of the process | It trusts a clock, and sees no delay in the network. |
| Iceberg's `Idempotency-Key` | Only its newest clients send one, and the keys would have to be stored. |
| **Read the state, then check that the connection is open; take a new instant only if the request's subject is unchanged** | Chosen. It costs one non-blocking read of the socket. |

The order matters: a client that still waits after the server has read the state had not yet sent any later request. For a new table
the state is the name's generation in the catalog, which one put-if-absent can fill once.

What is left is a request that arrives late while the end of its connection has not arrived. The history check's proxy does just
that, on purpose, so its unguarded creations can still come back. A limit or property that was changed and changed back
also looks unchanged to a stalled server, but only if that server has not seen the connection end.

## Times that go back

The history check moved clocks, and a takeover by a slower one put later commits before an `at_time` that had already been
answered. Stamping each record with at least the last one's time would let one clock that is a year ahead stop cleanup, and
so erasure, for a year. So an event holds the running maximum, which users see, and how far its own clock was behind, which cleanup subtracts.
Taking the maximum at read time was not enough: it was lost when the event that had set it expired.

## What a late request meets

A request that its client gave up on may reach a server, or be resumed by a frozen one, long after the client has repeated it
elsewhere and gone on. A commit has its `request_id` for that. For every other change a server first reads the table or the free name,
and then checks that the client's connection is still open. The request is bound to what the server read, however long it stalls afterwards.

| A late request finds | It gets |
| --- | --- |
| Its connection closed, also for writing only | `unavailable`, and changes nothing |
| That its index was dropped, or its limit or property changed, since it arrived | `unavailable`, and changes nothing |
| That its new table's name was taken since it arrived, even by a table that is gone again | `exists` |
| Another table under the name than when it arrived | It leaves that table alone. |
| Later commits, for `clean` | Its round, but the horizon does not pass them |

One case looks like a new request to any server: a network or proxy delivers the request late, and its connection's end later
still or never. The header `Tidemark-Seen: ID:INSTANT` covers that for dropping a table, adding a column, `clean`, and creating,
limiting, aborting or dropping an index. Read the table before each attempt and send its id and instant, as the Java client and the CLI do.

| A request with the header finds | It gets |
| --- | --- |
| Another table under the name | `not_found` |
| That columns, properties or indexes were altered, or the sequencer changed, after the instant | `unavailable`, and changes nothing |
| Later commits, for `clean` | Its round, but the horizon stays at or before the instant |

Creating or importing a table, a commit of `files`, and Iceberg's requests take no such header. In that one case a late copy can
bring back a dropped name, add its files to a new table of the same name, or, from an Iceberg client, drop such a table.
