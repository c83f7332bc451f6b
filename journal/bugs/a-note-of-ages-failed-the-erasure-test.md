# A note of ages failed the erasure test

**Found by** CI on busy cores, where `ErasureTest.onRequest` failed once.

**Cause.** The test asks that every object from before a delete is gone after a purge. A term that lasts 4 s writes a note of its instants' ages, and only a slow set-up had one by then.

**Fix.** The test leaves out that folder, which holds nothing of a row. Its search of the whole store for the erased values is as it was.

**Cost.** None.
