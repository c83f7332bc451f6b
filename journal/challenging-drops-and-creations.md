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
