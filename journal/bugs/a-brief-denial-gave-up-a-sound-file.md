# A brief denial let a sound file be given up

**Found by** an outside test of operations. During a 403 of a moment, `--give-up` dropped an imported file. A lone worker's word that a file was corrupt did the same.

**Cause.** A denial of an imported file is damage to readers, and one look by any worker decided.

**Fix.** `GiveUp` has the sequencer examine the file too. A read error must last 30 s and a denial a minute, while the store serves others. A denial of the whole store needs `--trust`.

**Cost** (by reading, not timed). The sequencer reads and decodes a file that is present, and giving up a denied one takes a minute.

**Test.** `UnreadableObjectTest`: `noFileIsGivenUpInAnOutageOrABriefDenial`, `aLoneWorkerCannotHaveASoundFileGivenUp`.

Remembering a denial between two requests was dropped, since an idle table rests and forgets. A denial of one file for over a minute passes for a lasting one.
