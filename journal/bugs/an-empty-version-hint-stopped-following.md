# An empty version hint stopped following

A tester emptied a Hadoop table's `version-hint.text`, as a power cut can, and reads failed.

**Cause.** Only a missing hint led to a listing of the folder.

**Fix.** A hint that is no number counts as missing. It costs a listing for each look while that lasts.

**Test.** `FollowTest.aHadoopTableIsReadWhileItsHintIsEmpty`.
