# A repeated commit reached the next table too

**Found** by reading, when the Java client [began to send the table id that it remembers](../decisions/the-way-to-a-commit.md). No release has that.

A client that is told `not_found` for a remembered id looks at the table and begins again, since the table may have been replaced long before the call.
But a proxy may have sent the attempt twice. If the first copy committed, and the table was replaced before the second, the files went into both tables.

| Option | Verdict |
| --- | --- |
| Look before each commit, as 0.5.0 did | One more round trip to the store for every commit of a file. |
| Give an unknown outcome whenever the remembered table is gone | A job whose table is replaced each night would fail each night. |
| Say in the first `not_found` whether the dropped table took the request | That reply may come while the name has no table, and the next is made just afterwards. |
| **The new attempt names what the first had seen, in `Tidemark-First-Seen`** | Chosen. It costs nothing unless the table was replaced. |

A dropped table's request ids are kept for a day already, for commits with no header. The server refuses the new attempt if that table took the id after the instant that the client had seen.
The instant matters, since a nightly job may use the same id each time. A server of 0.5.0 answers `not_found` to any such attempt, so during an upgrade that call fails once and changes nothing.

`ProxiedCommitTest` has both cases, with the real client behind a proxy. The simulation has no Java client, so there is no mutation.
