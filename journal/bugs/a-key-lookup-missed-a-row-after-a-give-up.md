# A key lookup missed a live row after deletes were given up

**Found by** an outside test of the operator's tools. No release had the bug.

**How it showed.** Giving up a lost vector left two versions of a key, as the runbook allows. A scan had both, but a lookup by record key gave only the old one, and a count of 1.

**Cause.** A lookup of one key stops at a live row if all other places have only upserted rows, since those share no key. Giving up deletes ends that.

**Fix.** Before any row comes back, the table gets the hidden property `tidemark.revived-rows`, and key lookups then search every place. Clearing `upserted` on the files would have needed a new record, and servers cache that flag by run.

A wrong guess was that an upsert's displacing of lower addresses fails too. It holds, since a later commit's row keeps the earlier ones dead even if it is dead itself.

**Cost.** On such a table a key lookup reads every run that its filters let pass, for good.

**Left.** An index's `duplicate_keys` is still that of the first import. `index verify` counts the others among the files that the index covers.

**Test.** `LostDeletesTest.aKeyLookupFindsBothVersionsThatAGiveUpHasLeft`, and the tester's script.
