# A damaged manifest failed every purge

**Found by** a tester of the fixes to erasure. One flipped bit in a manifest that nothing needed gave 500 for each purge and report. No release had it.

**Cause.** The search for manifests that name expired files expected them to be readable or absent.

**Fix.** One that cannot be decoded is taken to name such files, and is deleted. A snapshot that needs it has it written again.

**Cost.** None.

**Test.** The case of path values in `ErasureTest`.
