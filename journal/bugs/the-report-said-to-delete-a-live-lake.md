# The report of a purge said to delete a live lake

**Found by** a tester of the fixes to erasure. With a link in the lake, `unerased` printed the lake's folder with "this table no longer needs it: delete it yourself". No release had it.

**Cause.** A folder that cannot be listed stood for the released files in it, and got their reason and advice.

**Fix.** It has the reason `unlisted_imports`, and the advice to keep it.

**Cost.** None.

**Test.** The case of path values in `ErasureTest`.
