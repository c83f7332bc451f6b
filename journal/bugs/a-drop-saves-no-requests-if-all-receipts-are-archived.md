# A drop saves no request ids if all of a table's receipts are archived

**A lead from reading the code, ruled out by reading.** `ForerunnerRequests.save` skips a table whose `takenIn` is empty, as it is once every receipt is archived.

A commit of files records its request id and its receipts at one instant. Only receipts before `voidBefore` are archived, and `Ledger.judge` knows no request id before `voidBefore`.
So such a table remembers no commit of files, and saving its ledger would refuse no late copy of one. Nothing was changed, so there is no cost and no test.
