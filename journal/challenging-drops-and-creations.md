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
| 428 for requests to our own routes that have no `Tidemark-Seen` or `Tidemark-Request` | `curl` neither repeats nor keeps cookies, so every script that drops a table and makes it again would stop. Those routes have the headers, the command and the Java client send them, and a drop in doubt keeps its rows. |

The guard against a late commit of `files` skipped tables with no key, where the copy replaces nothing. It added a dropped table's rows all the same, so it now covers them.

**Cost.** Making a dropped name again takes one more request, and a second in Java. A client with no cookies cannot drop a name twice through Iceberg. A drop takes a listing and a put more.

**What is left.** A bare late request to our own routes, and a proxy that answers a challenge by itself. `known-bugs/history/06` shows the first.

**Tests.** `ChallengesTest` delivers every earlier request twice after each step. `JavaWriteTest` has the stock client answer the challenges.
