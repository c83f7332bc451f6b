# A large Iceberg commit was not copied

A review of the fix in [a-client-deleted-the-files-of-its-commit.md](a-client-deleted-the-files-of-its-commit.md) found it by reading. A client that took a commit of over 1 GiB for failed would delete the table's only files. So would a recent client that wrote below `write.data.path`.

**Cause.** The copy had a limit, so that it would not outlast the client's patience.

**Fix.** There is no limit, and files below `write.data.path` are copied for every client. A client that times out takes the outcome for unknown and keeps its files, which loses nothing.

**Cost.** Every byte of such a commit passes through the server, eight files at a time, before the reply. A very large commit can outlast a client's timeout. A copy within the store would be faster, but the store's interface has none.

**Test.** `OwnCopiesTest`.
