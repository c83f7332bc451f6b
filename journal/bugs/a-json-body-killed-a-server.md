# A JSON body killed a server

An outside test of the clients found three ways in which one request hurt everyone.

| What showed | Cause | Fix |
| --- | --- | --- |
| A commit of 62 MiB of `{}`, or a lookup of nested arrays, ended the server. | The tree was claimed at 4 or 16 bytes a byte, and took up to 50. | `JsonSize` prices the body by its brackets, colons and commas before anything parses it. Over five sixteenths of the heap it gets 413. |
| An upload of 6.6 MB ended the server. | Each struct has all its type's fields, however few the text gives. | Lists, maps and structs are charged to the upload as they are built, in JSON and in CSV cells. |
| Commits got 503 during one lookup of 600,000 keys. | All bodies shared one pool, and the lookup took the whole. | The bodies of lookups, scans and Iceberg plans have their own. |

A limit on tokens in the parser would have missed Iceberg's own parser, and the JSON that a plan token carries inside a string. Counting bytes
covers both, and overprices text that is full of commas. CSV also turned every error in a row into 400, so it now lets 413 and 503 through.

**Cost.** One more pass over each JSON body.

**Tests.** `CountedMemoryTest`, and `HttpServerTest.theBodyOfALargeReadHoldsUpNoCommit`.
