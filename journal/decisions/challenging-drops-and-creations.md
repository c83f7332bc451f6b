# Challenging drops and creations

**The problem.** A proxy held PyIceberg's drop, the client repeated it, made the table again and wrote to it. The held copy then took the new table. [We had concluded](late-requests-that-name-no-table.md) that no server can tell
the two apart, because they are the same bytes. That was wrong for Iceberg clients: PyIceberg and Iceberg Java both return cookies, PyIceberg repeats a request once after a 419, and Java repeats after a 429.

**What we chose.** If the name has had an earlier table, or a drop once missed it, a drop is obeyed only with a cookie that has the present table's id. A creation needs one with the name's generation. Otherwise the reply sets the cookie and asks for a repeat.
A late copy has nobody to repeat it, and a cookie that it brings names an earlier state. A client that has loaded the table already has its id in a cookie, so Spark's drop takes no second request.

| Option | Why not |
| --- | --- |
| `Idempotency-Key` | Java sends it from 1.11 and PyIceberg not at all. A job's own retry gets a new key, so the held copy would pass. Offering it also promises stored replies for every change. |
| 503 for Java | Before 1.11 it takes a 503 for a failed commit and deletes the files, and a staged creation is a commit. Proxies also count it against the server. |
| Refuse every creation that brings no cookie | A client with no cookies could never use a name twice. So it is refused only for a day after a client with cookies dropped the name, which covers the first request of a session. |
| Obey the second of two equal requests | Two late copies pass. |

The guard against a late commit of `files` skipped tables with no key, where the copy replaces nothing. It added a dropped table's rows all the same, so it now covers them.

**Cost.** Making a dropped name again takes one more request, and a second in Java. A client with no cookies cannot drop a name twice through Iceberg. A drop takes a listing and a put more.

**Our own routes.** `curl` keeps no cookies, so at first a drop with no `Tidemark-Seen` was still obeyed. We then listed what programs written to the old manual send. One reloads a table 60 times with no header, each request on a new connection to another server,
and repeats only after a 503. Another drops once and creates again, and repeats nothing. None drops an index name twice, or drops by a bare request what a client with headers made again. `BareDrops` refuses all that they leave room for.

| Request, within an hour of the name's reuse | Answer | Why no stricter |
| --- | --- | --- |
| Drop or abort of an index | 400, with the header to send | |
| Drop of a table that the command, the Java client or an Iceberg client made | The same | |
| Drop of a table that a bare request made | 503, and a repeat within 30 s is obeyed | The reload's drop has the bytes of a late copy. Its repeat shows that somebody heard the reply. A 428 would stop it. |
| Creation of a table or index | Obeyed | It takes no rows, and making a name again is the common case. |

The hour spares a nightly script, and no network holds a request that long. The times come from the table's events, so a shorter retention shortens it. One rule of 503 for all would have been simpler, but a proxy that repeats a `DELETE` passes it.
The mark of a bare creation is one object for each reused name. If a server dies before writing it, the drop gets the stricter answer.

**What is left.** Two late copies of a bare drop of a table that was made bare, a late bare creation, and a proxy that answers a challenge by itself. `known-bugs/history/06` shows the first two.

**Tests.** `ChallengesTest` delivers every earlier request twice after each step. `RepeatedRequestsTest` covers our own routes. `JavaWriteTest` has the stock client answer the challenges.

## What a server can still tell of a bare request

We went through everything that reaches a server beside the bytes, for the two cases that were left.

| Evidence | Verdict |
| --- | --- |
| **The age of the connection** | Chosen. `curl` opens a connection for each request, and the handshake ends before it sends. So a copy that a network or a TCP relay holds is the first request of an old connection. After 2 s such a request gets `unavailable` if it creates or drops a name that was dropped, or commits under a rejected id. It does not count as the first of two drops, so any number of such copies undo nothing. |
| 503 for a bare creation, and obey its repeat | A program that creates a name again and repeats nothing works with 0.4.0 and would fail. Two copies would still pass. |
| Obey the repeat of a drop only on the same connection or server | The reloading program repeats on a new connection to another server. |
| Send `100 Continue` to provoke a reset | It shows only a sender that has closed its socket, and costs a round trip to the client. The connection's age covers most of those. |
| Cookies on our own routes | Neither `curl` nor `urllib` returns them, and a program that is changed to do so can send the header. |

A pool that opens connections ahead of use pays one repeat for such a request.

**What is left** is a copy that a proxy stores and later sends on a new or a used connection. `known-bugs/history/06` sends those with the same function as its rightful requests, so no server can refuse the one and obey the other.
The test of the rest is `RepeatedRequestsTest.bareCopiesThatWereHeldUpInTheirConnectionsUndoNothing`.
