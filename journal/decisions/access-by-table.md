# Access by table

One `read` token could scan every table, and left no trace.

**Routes.** A check in each handler would be forgotten by the next one. The route table checks `{table}` in a path, and closes any
other route to tokens with patterns unless it says that it hides other tables. A test walks all of a node's routes.

**Files.** A writer could commit a hidden table's imported file to its own table. A check at the commit comes too late, since earlier
errors quote duplicate keys and columns. So the veto is in `ImportPolicy.check`, which every path passes before it is read.

| Whose file is it? | Against it |
| --- | --- |
| Refuse all files in place | Refuses ordinary imports |
| Record each table's folders in the store | A put on everyone's commit path, no bound on folders, and nothing for earlier releases' commits |
| Ask each hidden table's state and receipts | Chosen. Only tokens with patterns pay, but it loads those tables, so it stops at 256 |

A check at the time of a follow cannot hold, since a later commit of the source can name any file. Following needs a token for all tables.

**Trusted catalogs.** A place that one had named was open to all followed tables. A task's layout now names its catalog, and each
catalog has a policy of its own. Two trusted catalogs that name the very same place still share its credentials.

**The analyst with a grant only on the source** failed once an index existed, on a copy of rows in our store. A server cannot see a
client's grants. Vended credentials need STS, and would replace the client's own for the source's files. PyIceberg's default file access
reads no HTTP URL. So the token decides: `read` gets the source's files, and `warehouse=copies` asks for more. The guard against
PyIceberg's old handles still names a file in our store when a name is used again. Dropping it would trade an error for a wrong answer.

**The log of reads.** A line for each of 20,000 reads a second is some 170 GB a day, behind one lock. The first read of a kind is logged
at once, and the rest of that second are counted, at 79 ns each on one thread. A node that is killed loses up to a second's counts.

**The status page** took a limited build's pace from its first burst, and after a change of limit from the mean since the plan. It now
says "at least", by the limit, until it has watched for a minute.
