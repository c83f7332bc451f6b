# Cleanup ran out of memory while it read outputs

**Found by** a test of the fix that makes cleanup read a compaction's output before its inputs go.

**How it showed.** With 256 MiB, a server died when the rounds of 16 tables fell together. An output with a large value in each of 16 columns made every `clean` get 413, so nothing expired or was erased.

**Cause.** Each table read two outputs at once with no limit over all tables, and 16 columns at a time.

**Fix.** Large outputs take turns in the process's `HeapGate`, and are read a column at a time. A column whose page can never fit the server is passed over with a warning, since waiting would stop erasure for good. The output's length is still checked.

**Cost.** More and smaller reads. Damage in such a column goes unseen.

**Test.** `CleanupMemoryTest` has the wide rows. The case of many tables has no test of ours.
