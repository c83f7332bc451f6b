# Plans got 500 from a server that was merely away

**Found by** our history check, and again by an outside review of the change that had hidden it.

**How it showed.** A starting, stopping or overloaded server answered a plan with 500 unless the client was Iceberg Java from 1.11. The history check had been changed to plan only as that client, so the other dialects went unchecked.

**Cause.** Older clients delete a commit's files after a 503, so they got 500 for every POST. Plans are POSTs too.

**Fix.** Plans and their pages get 503 for every client. The history check plans in all three dialects by turns, and still fails on any 500.

**Cost.** None.

**Test.** `IcebergErrorsTest`.
