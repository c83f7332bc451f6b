# A lake that hung stopped other tables' commits

**Found by** a tester of [the turns for large footers](large-footers-killed-every-server.md), which caused it. No release had it.

**How it showed.** One scan of a wide table whose bucket had stopped answering made every commit of another wide table wait 15 s and get 503.

**Cause.** A footer's bytes were fetched inside its turn, and all stores shared the turns.

**Fix.** Readers fetch a committed footer before their turn, and the parts of commits have turns of their own.
An import still fetches inside its turn, since that is what bounds its memory. So an import that hangs can still hold up other work on footers of over 16 KiB.

**Cost.** The undecoded bytes of readers' footers are not counted, and parts may take another thirty-second of the heap.

**Test.** `WideFilesTest.aStoreThatHangsHoldsUpNoOtherFooter`. No test covers the turns of parts.
