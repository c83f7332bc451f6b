# `verify` called a sound index wrong after a large delete

**Found by** a tester of the core. After 600,000 deletes, `verify` said that a million entries were missing. It was a regression from the fix that made folding stream.

**Cause.** That fix reads the delete log in stretches and calls a hook for each. `FileSurvey` added up each file's fingerprints in the hook, and so counted the data once for each stretch.

**Fix.** It reads the files at the first call only. The hook's other user needs every call, and its comment now says that there are several.

**Cost.** None. It reads less.

**Test.** `LargeVerificationTest.deletesThatTakeSeveralStretchesCountNoFileTwice`.
