# A repair reported a key set that had just been made again

**Found by** an outside test of the operator's tools, which saw it once.

**How it showed.** `repair` called a key set lost, though it was back. With four repairs at once after such a loss, 11 of 100 failed. The one error that was read came from trying to make vectors in the key set's place. After the fix none failed.

**Cause.** `LostKeys.remake` returns false both if it cannot make the key set and if another job has just done so.

**Fix.** The repair then reads the key set once more.

**Cost.** One more read of a key set that cannot be made again.

**Test.** `GiveUpTest.aKeySetThatIsMadeAgainDuringARepairIsNotReported`.
