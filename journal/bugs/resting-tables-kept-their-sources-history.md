# Resting tables kept their sources' history

**Found by** a tester, with `estate/02`. A server of 512 MiB ran out of memory beside 36 resting tables of 14,400 snapshots each, though it woke none.

**Cause.** Five places kept a source's parsed metadata with no bound and in no account: the last answer in `Looks`, the operations of a JDBC or Glue table, the last file from Hive, the REST client's 100 tables, and `Follower.reached`. Timers that were never cancelled also held closed tables.

**Fix.** `KeptMetadata` is now the only holder, within an account and for a minute after the last use. Of any other source a server keeps a version and a mark. Parsing takes an allowance. A `Lifetime` that ends lets go of its pending steps. [The design](../decisions/what-a-table-costs-a-server.md) has the rest.
The script's live heap went from 479 MiB, and then none, to 23 MiB.

**Cost.** A source that nobody has used for a minute is read whole at its next read. So is one that does not fit the account.

**Tests.** `SourceBudgetTest`, and `RoundQueueTest.aLifeThatHasEndedKeepsNothingInMemory`. They use the new interfaces, so only the script was seen to fail on the old code.
